package transport_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/transport/transporttest"
)

func TestSendingRateBehindAShortQueue(t *testing.T) {
	for megabytes, queueTime := range map[int]time.Duration{12: 5 * time.Millisecond, 25: 4 * time.Millisecond, 40: 5 * time.Millisecond} {
		t.Run(fmt.Sprintf("%d MB/s with a queue of %v", megabytes, queueTime), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				l := newLinkLoad(t, 4, transporttest.Conditions{Delay: 40 * time.Millisecond, Jitter: 10 * time.Millisecond, SendBytesPerSecond: megabytes * megabyte, QueueTime: queueTime})
				var percentages []int
				for range 20 {
					l.offerLoad(2*megabytes, 250*time.Millisecond)
					percentages = append(percentages, l.Transports[0].GetSendRate()*100/(megabytes*megabyte))
				}
				l.collectResults()
				if t.Logf("the rates are %v%% of the link", percentages); slices.Max(percentages) > 115 || slices.Min(percentages[12:]) < 65 {
					t.Error("expected at most 115%, and from 3 s on at least 65%")
				}
			})
		})
	}
}

// The offered load is above the link's rate and below the sending rate, so no backlog starts a pulse.
func TestOverestimatedRateFallsBehindAShortQueue(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		conditions := transporttest.Conditions{Delay: 20 * time.Millisecond}
		l := newLinkLoad(t, 3, conditions)
		l.offerLoad(30, time.Second)
		conditions.SendBytesPerSecond, conditions.QueueTime = 12*megabyte, 5*time.Millisecond
		l.Network.SetConditions(conditions)
		l.offerLoad(16, 4*time.Second)
		if percentage := l.Transports[0].GetSendRate() * 100 / conditions.SendBytesPerSecond; percentage > 115 {
			t.Errorf("the rate is %d%% of the link, expected at most 115%%", percentage)
		}
		l.collectResults()
	})
}
