package transport_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport/transporttest"
	"github.com/dovetail-clearing/dovetail/protocol"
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

// The offered load is above the link's rate and below the sending rate, so no backlog starts a probe burst.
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

// Each burst is three times the link's queue, and together they use a quarter of the link.
func TestBurstsDoNotOverflowAShortQueue(t *testing.T) {
	t.Parallel()
	for _, channel := range []transport.Channel{transport.Data, transport.Consensus} {
		synctest.Test(t, func(t *testing.T) {
			const peerCount, burstCount, burstShardCount = 8, 40, 10
			l := newLinkLoad(t, peerCount, transporttest.Conditions{Delay: 40 * time.Millisecond, Jitter: 10 * time.Millisecond, SendBytesPerSecond: 8 * megabyte, QueueTime: 5 * time.Millisecond})
			l.offerLoad(0, 3*time.Second)
			for _, receiver := range l.Transports[1:] {
				receiver.Handle(channel, func(protocol.ValidatorID, []byte) { l.shardCount.Add(1) })
			}
			for range burstCount {
				for range burstShardCount {
					l.Transports[0].Broadcast(channel, make([]byte, transport.MaxPayload))
				}
				time.Sleep(60 * time.Millisecond)
			}
			time.Sleep(100 * time.Millisecond)
			if count := l.shardCount.Load(); count < peerCount*burstCount*burstShardCount {
				t.Errorf("%d messages arrived on the %s channel, expected %d", count, channel, peerCount*burstCount*burstShardCount)
			}
		})
	}
}

// Two validators that calibrate together send each other the pings of one probe burst and the pongs of another, all within one limit.
func TestSimultaneousCalibrationsLoseNoPing(t *testing.T) {
	t.Parallel()
	for range 30 {
		synctest.Test(t, func(t *testing.T) {
			cluster := transporttest.NewCluster(t, 4, transporttest.Conditions{Delay: 40 * time.Millisecond, SendBytesPerSecond: 125 * megabyte})
			for range 30 {
				for _, member := range cluster.Transports {
					member.Broadcast(transport.Consensus, []byte("vote"))
				}
				time.Sleep(100 * time.Millisecond)
			}
			for id, member := range cluster.Transports {
				if megabytes := member.GetSendRate() / megabyte; megabytes < 80 {
					t.Errorf("validator %d has a rate of %d MB/s, expected at least 80", id, megabytes)
				}
			}
		})
	}
}
