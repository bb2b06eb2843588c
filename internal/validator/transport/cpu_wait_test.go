package transport_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport/transporttest"
)

// The sender and its peers each wait for a core half of the time, from the start, on a link that carries eight times the load.
func TestCPUWaitsDoNotLowerTheSendingRate(t *testing.T) {
	require.SkipInShortMode(t)
	for _, maxWait := range []time.Duration{50 * time.Millisecond, 200 * time.Millisecond, 600 * time.Millisecond} {
		t.Run(fmt.Sprint(maxWait), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				const offeredMegabytes, seconds, rampSeconds = 15, 12, 4
				l := newLinkLoad(t, 8, transporttest.Conditions{Delay: 40 * time.Millisecond, Jitter: 10 * time.Millisecond, SendBytesPerSecond: 125 * megabyte, MaxCPUWait: maxWait})
				var rates []int
				for range seconds {
					l.offerLoad(offeredMegabytes, time.Second)
					rates = append(rates, l.Transports[0].GetSendRate()/megabyte)
				}
				l.collectResults()
				if t.Logf("the rates are %v MB/s", rates); slices.Min(rates[rampSeconds:]) < 2*offeredMegabytes {
					t.Errorf("expected at least %d from %d s on", 2*offeredMegabytes, rampSeconds)
				}
			})
		})
	}
}
