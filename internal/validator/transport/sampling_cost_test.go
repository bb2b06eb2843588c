package transport_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport/transporttest"
)

// The load is that of 20,000 transfers/s, at which a validator sends about 1,250 shards a second to other sites.
func TestLinkFarBelowItsRateGetsFewPings(t *testing.T) {
	t.Parallel()
	for jitter, maxPingsPerSecond := range map[time.Duration]int{10 * time.Millisecond: 90, 40 * time.Millisecond: 250} {
		synctest.Test(t, func(t *testing.T) {
			const seconds = 8
			l := newLinkLoad(t, 8, transporttest.Conditions{Delay: 40 * time.Millisecond, Jitter: jitter, SendBytesPerSecond: 125 * megabyte})
			countPings := func() int {
				stats := l.Transports[0].GetStats()
				return int(stats.SentPackets - stats.Channels[transport.Data].SentMessages - stats.Channels[transport.Consensus].SentMessages)
			}
			l.offerLoad(14, 3*time.Second)
			earlierCount := countPings()
			l.offerLoad(14, seconds*time.Second)
			rate := (countPings() - earlierCount) / seconds
			if t.Logf("jitter=%v: %d pings a second, at a rate of %d", jitter, rate, l.Transports[0].GetSendRate()); rate > maxPingsPerSecond {
				t.Errorf("expected at most %d", maxPingsPerSecond)
			}
		})
	}
}
