package transport_test

import (
	"cmp"
	"encoding/binary"
	"flag"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport/transporttest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const megabyte = 1_000_000

var hasFastLinks = flag.Bool("fast-links", false, "also test the sending rate on links of 10 Gbit/s, which takes minutes")

// linkLoad is a cluster whose first transport sends shards to all others, and votes to the second.
type linkLoad struct {
	*transporttest.Cluster
	conditions transporttest.Conditions
	shardCount atomic.Int64
	// voteDelays are beyond the path's delay and its greatest jitter.
	voteDelays chan time.Duration
	start      time.Time
}

func newLinkLoad(t *testing.T, peerCount int, conditions transporttest.Conditions) *linkLoad {
	l := &linkLoad{Cluster: transporttest.NewCluster(t, peerCount+1, conditions), conditions: conditions, voteDelays: make(chan time.Duration, 10_000), start: time.Now()}
	time.Sleep(time.Second)
	for _, receiver := range l.Transports[1:] {
		receiver.Handle(transport.Data, func(protocol.ValidatorID, []byte) { l.shardCount.Add(1) })
	}
	l.Transports[1].Handle(transport.Consensus, func(_ protocol.ValidatorID, vote []byte) {
		l.voteDelays <- time.Since(l.start) - time.Duration(binary.BigEndian.Uint64(vote)) - conditions.Delay - conditions.Jitter
	})
	return l
}

// offerLoad offers megabytes a second for duration, and returns the rate at which shards arrived meanwhile.
func (l *linkLoad) offerLoad(megabytes int, duration time.Duration) float64 {
	shard, earlierCount := make([]byte, transport.MaxPayload), l.shardCount.Load()
	for range duration / (10 * time.Millisecond) {
		for range megabytes * megabyte / 100 / (len(l.Transports) - 1) / len(shard) {
			l.Transports[0].Broadcast(transport.Data, shard)
		}
		l.Transports[0].Send(transport.Consensus, 1, binary.BigEndian.AppendUint64(nil, uint64(time.Since(l.start))))
		time.Sleep(10 * time.Millisecond)
	}
	return float64(l.shardCount.Load()-earlierCount) * float64(len(shard)) / megabyte / duration.Seconds()
}

// collectResults waits for the queues to empty. dropCount counts the lost shards beyond 1.2 times the loss rate.
func (l *linkLoad) collectResults() (medianDelay, longestDelay time.Duration, dropCount int64) {
	time.Sleep(2 * time.Second)
	var delays []time.Duration
	for len(l.voteDelays) > 0 {
		delays = append(delays, <-l.voteDelays)
	}
	slices.Sort(delays)
	sentCount := float64(l.Transports[0].GetStats().Channels[transport.Data].SentMessages)
	return delays[len(delays)/2], delays[len(delays)-1], max(int64(sentCount*(1-1.2*l.conditions.LossRate))-l.shardCount.Load(), 0)
}

func newJitteryLink(megabytes int, isInOrder bool) transporttest.Conditions {
	return transporttest.Conditions{Delay: 50 * time.Millisecond, Jitter: 300 * time.Millisecond, LossRate: 0.01, IsInOrder: isInOrder, SendBytesPerSecond: megabytes * megabyte}
}

func TestSendingRateFollowsTheLinkAndKeepsVotesAhead(t *testing.T) {
	require.SkipInShortMode(t)
	for _, testCase := range []struct {
		name                                string
		conditions                          transporttest.Conditions
		offeredMegabytes, expectedMegabytes int
		// The rate is measured for 2 s after rampTime. The defaults are 3 s and 4 peers.
		rampTime  time.Duration
		peerCount int
	}{
		{"fast link", transporttest.Conditions{Delay: 40 * time.Millisecond, Jitter: 10 * time.Millisecond}, 100, 99, 0, 0},
		{"400 Mbit link", transporttest.Conditions{Delay: 40 * time.Millisecond, Jitter: 10 * time.Millisecond, SendBytesPerSecond: 50 * megabyte}, 70, 42, 0, 0},
		{"200 Mbit link", transporttest.Conditions{Delay: 80 * time.Millisecond, SendBytesPerSecond: 25 * megabyte}, 50, 21, 0, 0},
		{"200 Mbit link with jitter", transporttest.Conditions{Delay: 50 * time.Millisecond, Jitter: 300 * time.Millisecond, SendBytesPerSecond: 25 * megabyte}, 50, 21, 0, 0},
		{"100 Mbit link", transporttest.Conditions{Delay: 40 * time.Millisecond, Jitter: 10 * time.Millisecond, SendBytesPerSecond: 12_500_000}, 30, 11, 0, 0},
		{"100 Mbit link with jitter and loss", newJitteryLink(12, false), 30, 10, 0, 12},
		{"250 Mbit link with in-order jitter and loss", newJitteryLink(31, true), 50, 22, 0, 23},
		{"1 Gbit link with jitter and loss", newJitteryLink(125, false), 140, 85, 5 * time.Second, 8},
		{"10 Gbit link", transporttest.Conditions{Delay: 40 * time.Millisecond, Jitter: 10 * time.Millisecond, SendBytesPerSecond: 1250 * megabyte}, 1400, 1050, 0, 8},
		{"10 Gbit link with jitter and loss", newJitteryLink(1250, false), 1400, 950, 6 * time.Second, 8},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			if t.Parallel(); testCase.offeredMegabytes > 1000 && !*hasFastLinks {
				t.Skip("-fast-links is not set")
			}
			synctest.Test(t, func(t *testing.T) {
				l := newLinkLoad(t, cmp.Or(testCase.peerCount, 4), testCase.conditions)
				earlyMegabytes := l.offerLoad(testCase.offeredMegabytes, cmp.Or(testCase.rampTime, 3*time.Second))
				megabytes := l.offerLoad(testCase.offeredMegabytes, 2*time.Second)
				median, longest, dropCount := l.collectResults()
				t.Logf("%.1f and then %.1f MB/s arrived; votes waited %s at the median and at most %s; the link dropped %d shards", earlyMegabytes, megabytes, median, longest, dropCount)
				if megabytes < float64(testCase.expectedMegabytes) || median > 40*time.Millisecond || longest > 150*time.Millisecond || dropCount > 0 {
					t.Errorf("expected at least %d MB/s, at most 40 ms and 150 ms, and no drop", testCase.expectedMegabytes)
				}
			})
		})
	}
}

// About 1 run in 50 misses these rates. See journal/measurements/loosened-tests.md.
func TestMedianSendingRateUnderJitter(t *testing.T) {
	require.SkipInShortMode(t)
	for name, testCase := range map[string]struct {
		conditions                                     transporttest.Conditions
		peerCount, offeredMegabytes, expectedMegabytes int
		rampTime                                       time.Duration
	}{
		"250 Mbit link in order": {newJitteryLink(31, true), 23, 50, 23, 3 * time.Second},
		"1 Gbit link":            {newJitteryLink(125, false), 8, 140, 95, 4 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rates := make([]float64, 5)
			for index := range rates {
				synctest.Test(t, func(t *testing.T) {
					l := newLinkLoad(t, testCase.peerCount, testCase.conditions)
					l.offerLoad(testCase.offeredMegabytes, testCase.rampTime)
					rates[index] = l.offerLoad(testCase.offeredMegabytes, 2*time.Second)
					l.collectResults()
				})
			}
			if slices.Sort(rates); rates[len(rates)/2] < float64(testCase.expectedMegabytes) {
				t.Errorf("the rates are %.1f MB/s, expected a median of at least %d", rates, testCase.expectedMegabytes)
			}
		})
	}
}

func TestRateIsKnownBeforeTheFirstBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLinkLoad(t, 8, newJitteryLink(31, true))
		l.offerLoad(1, 15*time.Second)
		megabytes := l.Transports[0].GetStats().SendBytesPerSecond / megabyte
		if t.Logf("the rate is %d MB/s", megabytes); megabytes < 16 || megabytes > 35 {
			t.Error("expected 16 to 35")
		}
	})
}

func TestSendingRateAfterAChange(t *testing.T) {
	require.SkipInShortMode(t)
	base := transporttest.Conditions{Delay: 40 * time.Millisecond, Jitter: 10 * time.Millisecond, SendBytesPerSecond: 40 * megabyte}
	for _, testCase := range []struct {
		name   string
		change func(*transporttest.Conditions)
		// The sender is idle for idleTime, and then has adaptationTime.
		idleTime, adaptationTime time.Duration
		minRate, maxRate         int
	}{
		{"the rate survives idle time", func(*transporttest.Conditions) {}, 10 * time.Minute, 0, 34, 41},
		{"a slower link", func(c *transporttest.Conditions) { c.SendBytesPerSecond = 6 * megabyte }, 0, 6 * time.Second, 4, 7},
		{"a slower link and waits for a core", func(c *transporttest.Conditions) {
			c.SendBytesPerSecond, c.MaxCPUWait = 6*megabyte, 30*time.Millisecond
		}, 0, 8 * time.Second, 2, 7},
		{"a longer path", func(c *transporttest.Conditions) { c.Delay += 100 * time.Millisecond }, 0, 2 * time.Second, 34, 41},
		{"in-order jitter", func(c *transporttest.Conditions) { c.Jitter, c.IsInOrder = 300*time.Millisecond, true }, 0, 4 * time.Second, 28, 44},
		// A queue that is shorter than the jitter gives too weak a signal to bound the rate.
		{"a faster link with a short queue", func(c *transporttest.Conditions) {
			c.SendBytesPerSecond, c.QueueTime = 70*megabyte, 10*time.Millisecond
		}, 0, 8 * time.Second, 44, math.MaxInt},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				l, changed := newLinkLoad(t, 4, base), base
				l.offerLoad(60, time.Second)
				testCase.change(&changed)
				l.Network.SetConditions(changed)
				time.Sleep(testCase.idleTime)
				l.offerLoad(60, testCase.adaptationTime+10*time.Millisecond)
				megabytes := l.Transports[0].GetSendRate() / megabyte
				if t.Logf("the rate is %d MB/s", megabytes); megabytes < testCase.minRate || megabytes > testCase.maxRate {
					t.Errorf("expected %d to %d", testCase.minRate, testCase.maxRate)
				}
			})
		})
	}
}

// A tunnel that waits for a core delays pings as a queue does, for one sample or for several pauses.
func TestBriefDelaysDoNotLowerTheRateBelowTheInitialOne(t *testing.T) {
	const offeredMegabytes, initialMegabytes, stallCount = 9, 11, 12
	for _, stallTime := range []time.Duration{100 * time.Millisecond, 1300 * time.Millisecond, 1600 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			usual := transporttest.Conditions{Delay: 40 * time.Millisecond, Jitter: 10 * time.Millisecond, SendBytesPerSecond: 15 * megabyte}
			stalled, l, lowCount := usual, newLinkLoad(t, 4, usual), 0
			stalled.Delay += 150 * time.Millisecond
			for range stallCount {
				l.Network.SetConditions(stalled)
				l.offerLoad(offeredMegabytes, stallTime)
				l.Network.SetConditions(usual)
				if l.offerLoad(offeredMegabytes, 400*time.Millisecond); l.Transports[0].GetSendRate() < initialMegabytes*megabyte {
					lowCount++
				}
				l.offerLoad(offeredMegabytes, 800*time.Millisecond)
			}
			if lowCount > 0 {
				t.Errorf("the rate was under %d MB/s after %d of %d delays of %v, expected none", initialMegabytes, lowCount, stallCount, stallTime)
			}
		})
	}
}

// Each receiver's link is the limit, so the padding probe burst, which one validator sends at a time, measures three times the share of a sender.
func TestSuddenOverloadOfSharedLinksLosesFewShards(t *testing.T) {
	t.Parallel()
	const validatorCount, shardsPerPeer, tickCount = 4, 35, 150
	const maxLostCount = validatorCount * (validatorCount - 1) * shardsPerPeer * tickCount / 100
	lostCounts := make([]int64, 5)
	for index := range lostCounts {
		synctest.Test(t, func(t *testing.T) {
			cluster := transporttest.NewCluster(t, validatorCount, transporttest.Conditions{Delay: 25 * time.Millisecond, Jitter: 5 * time.Millisecond, BytesPerSecond: 12_500_000})
			var lostCount atomic.Int64
			for _, member := range cluster.Transports {
				member.Handle(transport.Data, func(protocol.ValidatorID, []byte) { lostCount.Add(-1) })
			}
			offerLoad := func(shardCount, tickCount int) {
				for range tickCount {
					for _, member := range cluster.Transports {
						for range shardCount {
							member.Broadcast(transport.Data, make([]byte, transport.MaxPayload))
						}
					}
					time.Sleep(10 * time.Millisecond)
				}
			}
			offerLoad(1, 300)
			offerLoad(shardsPerPeer, tickCount)
			time.Sleep(2 * time.Second)
			for _, member := range cluster.Transports {
				lostCount.Add(int64(member.GetStats().Channels[transport.Data].SentMessages))
			}
			lostCounts[index] = lostCount.Load()
		})
	}
	if slices.Sort(lostCounts); lostCounts[len(lostCounts)/2] > maxLostCount {
		t.Errorf("the links dropped %d shards, expected a median of at most %d", lostCounts, maxLostCount)
	}
}
