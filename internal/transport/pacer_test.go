package transport_test

import (
	"encoding/binary"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/transport"
	"github.com/dovetail-clearing/dovetail/internal/transport/transporttest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestSendingRateFollowsTheLinkAndKeepsVotesAhead(t *testing.T) {
	const megabyte, duration = 1_000_000, 5 * time.Second
	for _, testCase := range []struct {
		name                                string
		conditions                          transporttest.Conditions
		offeredMegabytes, expectedMegabytes int
	}{
		{"fast link", transporttest.Conditions{Delay: 40 * time.Millisecond, Jitter: 10 * time.Millisecond}, 100, 99},
		{"400 Mbit link", transporttest.Conditions{Delay: 40 * time.Millisecond, Jitter: 10 * time.Millisecond, SendBytesPerSecond: 50 * megabyte}, 70, 40},
		{"200 Mbit link", transporttest.Conditions{Delay: 80 * time.Millisecond, SendBytesPerSecond: 25 * megabyte}, 50, 21},
		{"200 Mbit link with jitter", transporttest.Conditions{Delay: 50 * time.Millisecond, Jitter: 300 * time.Millisecond, SendBytesPerSecond: 25 * megabyte}, 50, 21},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := transporttest.NewCluster(t, 5, testCase.conditions)
				time.Sleep(time.Second)
				sender, start := cluster.Transports[0], time.Now()
				var shardCount atomic.Int64
				for _, receiver := range cluster.Transports[1:] {
					receiver.Handle(transport.Data, func(protocol.ValidatorID, []byte) { shardCount.Add(1) })
				}
				voteDelays := make(chan time.Duration, duration/time.Millisecond)
				cluster.Transports[1].Handle(transport.Consensus, func(_ protocol.ValidatorID, vote []byte) {
					voteDelays <- time.Since(start) - time.Duration(binary.BigEndian.Uint64(vote)) - testCase.conditions.Delay - testCase.conditions.Jitter
				})
				shard, earlyCount := make([]byte, transport.MaxPayload), int64(0)
				for elapsed := time.Duration(0); elapsed < duration; elapsed += 10 * time.Millisecond {
					for range testCase.offeredMegabytes * megabyte / 100 / 4 / len(shard) {
						sender.Broadcast(transport.Data, shard)
					}
					sender.Send(transport.Consensus, 1, binary.BigEndian.AppendUint64(nil, uint64(elapsed)))
					if elapsed == duration-2*time.Second {
						earlyCount = shardCount.Load()
					}
					time.Sleep(10 * time.Millisecond)
				}
				megabytes := int(shardCount.Load()-earlyCount) * len(shard) / megabyte / 2
				time.Sleep(2 * time.Second)
				var delays []time.Duration
				for len(voteDelays) > 0 {
					delays = append(delays, <-voteDelays)
				}
				slices.Sort(delays)
				median, longest := delays[len(delays)/2], delays[len(delays)-1]
				lostCount := int64(sender.GetStats().Channels[transport.Data].SentMessages) - shardCount.Load()
				t.Logf("%d MB/s arrived; votes waited %s at the median and at most %s; the link dropped %d shards", megabytes, median, longest, lostCount)
				if megabytes < testCase.expectedMegabytes || median > 40*time.Millisecond || longest > 180*time.Millisecond || lostCount > 0 {
					t.Errorf("expected at least %d MB/s, at most 40 ms and 180 ms, and no drop", testCase.expectedMegabytes)
				}
			})
		})
	}
}
