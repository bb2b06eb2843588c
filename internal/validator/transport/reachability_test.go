package transport_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport/transporttest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// newStar returns a hub with sessions to count peers of stake 1, which send it a message each 2 s.
func newStar(t *testing.T, network *transporttest.Network, count int) (hub *transport.Transport, runUntil func(isMet func() bool) time.Duration) {
	var peers []transport.Peer
	var members []*transport.Transport
	for index := 1; index <= count; index++ {
		peers = append(peers, newPeer(protocol.ValidatorID(index), index, index))
		peers[index-1].Stake = 1
		config := newConfig(network, index, index)
		config.SendBytesPerSecond = megabyte // Thousands of padding probe bursts would only slow the test.
		members = append(members, startTransport(t, config, newPeer(0, 0, 0)))
	}
	hub = startTransport(t, newConfig(network, 0, 0), peers...)
	runUntil = func(isMet func() bool) time.Duration {
		start := time.Now()
		for step := 0; !isMet() && step < 300; step++ {
			hub.Send(transport.Consensus, 1, []byte("vote"))
			for index := step % 20; index < count; index += 20 {
				members[index].Send(transport.Data, 0, []byte("shard"))
			}
			time.Sleep(100 * time.Millisecond)
		}
		return time.Since(start)
	}
	runUntil(func() bool { return hub.GetUnreachableStake() == 0 })
	return hub, runUntil
}

func TestVerdictOnAQuorumDoesNotSlowWithPeerCount(t *testing.T) {
	require.SkipInShortMode(t)
	for _, count := range []int{6, 2000} {
		for name, isDropped := range map[string]func(from, to int) bool{
			"cut off":           func(int, int) bool { return true },
			"outbound-isolated": func(from, _ int) bool { return from == 0 },
		} {
			t.Run(fmt.Sprint(name, " among ", count), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					network := transporttest.NewNetwork(wanConditions)
					hub, runUntil := newStar(t, network, count)
					network.SetFilter(func(from, to int, _ []byte) bool { return !isDropped(from, to) })
					detectionTime := runUntil(func() bool { return 3*hub.GetUnreachableStake() > 2*uint64(count) })
					network.SetFilter(nil)
					recoveryTime := runUntil(func() bool { return 3*hub.GetUnreachableStake() < uint64(count) })
					if t.Logf("detected in %s, and recovered in %s", detectionTime, recoveryTime); detectionTime > 4*time.Second || recoveryTime > 2*time.Second {
						t.Error("expected at most 4 s and 2 s")
					}
				})
			})
		}
	}
}

// The first partitions use up the peers' token buckets, so only sweeps can find the later ones.
func TestVerdictOnAQuorumFollowsAFlappingPartition(t *testing.T) {
	require.SkipInShortMode(t)
	const count, partitionCount = 2000, 4
	for _, cutCount := range []int{count * 45 / 100, count} {
		t.Run(fmt.Sprint(cutCount, " peers"), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				network := transporttest.NewNetwork(wanConditions)
				hub, runUntil := newStar(t, network, count)
				runFor := func(duration time.Duration) {
					end := time.Now().Add(duration)
					runUntil(func() bool { return time.Now().After(end) })
				}
				for index := range partitionCount {
					network.SetFilter(func(from, to int, _ []byte) bool { return max(from, to) > cutCount })
					detectionTime := runUntil(func() bool { return 3*hub.GetUnreachableStake() > count })
					runFor(time.Second)
					network.SetFilter(nil)
					recoveryTime := runUntil(func() bool { return 3*hub.GetUnreachableStake() < count })
					runFor(2 * time.Second)
					if t.Logf("partition %d: detected in %s, and recovered in %s", index, detectionTime, recoveryTime); detectionTime > 6*time.Second || recoveryTime > 3*time.Second {
						t.Error("expected at most 6 s and 3 s")
					}
				}
			})
		})
	}
}

func TestLossOfAQuorumIsNoticedWhileMostPeersAnswer(t *testing.T) {
	const count = 200
	synctest.Test(t, func(t *testing.T) {
		network := transporttest.NewNetwork(wanConditions)
		hub, runUntil := newStar(t, network, count)
		network.SetFilter(func(from, to int, _ []byte) bool { return from != 0 || to > count*2/5 })
		if detectionTime := runUntil(func() bool { return 3*hub.GetUnreachableStake() > count }); detectionTime > 4*time.Second {
			t.Errorf("detected in %s, expected at most 4 s", detectionTime)
		}
	})
}

func TestDataStopsForADeadMinorityOnly(t *testing.T) {
	const peerCount = 9
	for deadCount, expectsData := range map[int]bool{2: false, 4: true} {
		synctest.Test(t, func(t *testing.T) {
			network := transporttest.NewNetwork(transporttest.Conditions{})
			hub, runUntil := newStar(t, network, peerCount)
			var isDead atomic.Bool
			var shardCount atomic.Int64
			shard := make([]byte, 1000)
			network.SetFilter(func(from, to int, packet []byte) bool {
				if to == 1 && len(packet) > len(shard) {
					shardCount.Add(1)
				}
				return !isDead.Load() || max(from, to) > deadCount
			})
			countSentShards := func(broadcastCount int) int64 {
				shardCount.Store(0)
				runUntil(func() bool {
					if broadcastCount--; broadcastCount >= 0 {
						hub.Broadcast(transport.Data, shard)
					}
					return broadcastCount < 0
				})
				return shardCount.Load()
			}
			countSentShards(100)
			isDead.Store(true)
			countSentShards(40)
			if count := countSentShards(20); (count >= 20) != expectsData || !expectsData && count > 0 {
				t.Errorf("4 s after the death of %d of %d peers, one of them got %d of 20 shards", deadCount, peerCount, count)
			}
			isDead.Store(false)
			countSentShards(20)
			if count := countSentShards(20); count < 20 {
				t.Errorf("a peer that has been heard again got %d of 20 shards", count)
			}
		})
	}
}
