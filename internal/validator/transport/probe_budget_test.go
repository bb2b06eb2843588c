package transport_test

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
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

var meshSize = flag.Int("mesh-size", 300, "number of validators in TestOverloadedLinkCausesBoundedControlTraffic")

// queuedSocket holds each packet for delay nanoseconds before it sends it.
type queuedSocket struct {
	transport.Socket
	delay *atomic.Int64
}

func (s queuedSocket) Write(packets []transport.Packet) error {
	packets = slices.Clone(packets)
	for index := range packets {
		packets[index].Data = bytes.Clone(packets[index].Data)
	}
	time.AfterFunc(time.Duration(s.delay.Load()), func() { _ = s.Socket.Write(packets) })
	return nil
}

// newMesh returns count transports of stake 1 with sessions to each other. The first has a queuedSocket with delay.
func newMesh(t *testing.T, network *transporttest.Network, count int, delay *atomic.Int64) (members []*transport.Transport) {
	var peers []transport.Peer
	for index := range count {
		peers = append(peers, newPeer(protocol.ValidatorID(index), index, index))
		peers[index].Stake = 1
	}
	for index := range count {
		config := newConfig(network, index, index)
		config.SendBytesPerSecond = 10 * megabyte
		if index == 0 {
			config.Socket = queuedSocket{config.Socket, delay}
		}
		members = append(members, startTransport(t, config))
		members[index].SetConnectedPeers(peers, protocol.ValidatorID(index), transporttest.DeriveKey(0))
	}
	return members
}

func TestOverloadedLinkCausesBoundedControlTraffic(t *testing.T) {
	require.SkipInShortMode(t)
	const shardBytes, measuredSeconds, maxPacketsPerSecond = 1000, 30, 600
	for _, link := range []struct {
		lossRate   float64
		queueDelay time.Duration
	}{{0.3, 3 * time.Second}, {0.3, 12 * time.Second}} {
		t.Run(fmt.Sprint("loss ", link.lossRate, " behind a queue of ", link.queueDelay), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := transporttest.NewNetwork(wanConditions)
				var queueDelay atomic.Int64
				queueDelay.Store(int64(link.queueDelay))
				members := newMesh(t, network, *meshSize, &queueDelay)
				victim, random := members[0], rand.New(rand.NewPCG(1, 2))
				runSteps := func(stepCount int) {
					for step := range stepCount {
						victim.Send(transport.Consensus, 1, []byte("vote"))
						for index := 1 + step%5; index < len(members); index += 5 {
							members[index].Send(transport.Data, 0, make([]byte, shardBytes))
						}
						time.Sleep(100 * time.Millisecond)
					}
				}
				var sentCount, receivedCount atomic.Int64
				network.SetFilter(func(from, to int, packet []byte) bool {
					if from == 0 {
						sentCount.Add(1)
						return random.Float64() >= link.lossRate
					}
					if to == 0 && len(packet) < shardBytes {
						receivedCount.Add(1)
					}
					return to != 0 || random.Float64() >= link.lossRate
				})
				runSteps(200)
				sentCount.Store(0)
				receivedCount.Store(0)
				runSteps(10 * measuredSeconds)
				sentRate, receivedRate := sentCount.Load()/measuredSeconds, receivedCount.Load()/measuredSeconds
				t.Logf("%d control packets/s from the validator and %d to it; %d peers are unreachable", sentRate, receivedRate, victim.GetUnreachableStake())
				if max(sentRate, receivedRate) > maxPacketsPerSecond {
					t.Errorf("expected at most %d packets/s in each direction", maxPacketsPerSecond)
				}
				network.SetFilter(nil)
				queueDelay.Store(0)
				runSteps(20)
				if stake := victim.GetUnreachableStake(); 3*stake >= uint64(len(members)) {
					t.Errorf("%d of %d peers are unreachable 2 s after the loss, expected under a third", stake, len(members))
				}
			})
		})
	}
}

func TestSlowRoundTripStaysKnownAmongManyPeers(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := transporttest.NewNetwork(wanConditions)
		hub, runUntil := newStar(t, network, 2000)
		isUnknown := func() bool { return hub.GetSlowRoundTrip() == 0 }
		network.SetConditions(transporttest.Conditions{Delay: 1500 * time.Millisecond, LossRate: 0.3})
		runUntil(func() bool { return false })
		for range 2 {
			if runUntil(isUnknown); isUnknown() {
				t.Fatal("GetSlowRoundTrip returned 0 while the round trip is 3 s")
			}
		}
		network.SetConditions(wanConditions)
		if recoveryTime := runUntil(isUnknown); recoveryTime > 25*time.Second {
			t.Errorf("GetSlowRoundTrip was above 0 for %s after the recovery, expected at most 25 s", recoveryTime)
		}
	})
}
