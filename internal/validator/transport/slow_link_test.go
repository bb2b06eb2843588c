package transport_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport/transporttest"
)

func TestSessionLastsOnALinkWithALongRoundTrip(t *testing.T) {
	for _, delay := range []time.Duration{6 * time.Second, 8 * time.Second, 15 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			const messageCount = 200
			network := transporttest.NewNetwork(transporttest.Conditions{Delay: delay})
			first, second := startTransport(t, newConfig(network, 0, 0), newPeer(1, 1, 1)), startTransport(t, newConfig(network, 1, 1), newPeer(0, 0, 0))
			atFirst, atSecond := recordMessages(first), recordMessages(second)
			time.Sleep(10 * delay)
			handshakeCount := first.GetStats().Handshakes
			for range messageCount {
				first.Send(transport.Consensus, 1, []byte("vote"))
				second.Send(transport.Consensus, 0, []byte("vote"))
				time.Sleep(time.Second)
			}
			time.Sleep(delay)
			if count := first.GetStats().Handshakes - handshakeCount; count > 0 {
				t.Errorf("delay=%v: %d further handshakes, expected none", delay, count)
			}
			if firstCount, secondCount := len(atFirst.listMessages()), len(atSecond.listMessages()); min(firstCount, secondCount) < messageCount {
				t.Errorf("delay=%v: %d and %d messages arrived, expected %d each", delay, firstCount, secondCount, messageCount)
			}
		})
	}
}

func TestSlowRoundTripNeedsAThirdOfStakeAndEndsWithTheDelay(t *testing.T) {
	for peerStake, expected := range map[uint64]time.Duration{33: 0, 34: 6 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			network := transporttest.NewNetwork(transporttest.Conditions{Delay: 3 * time.Second})
			peers := []transport.Peer{newPeer(0, 0, 0), newPeer(1, 1, 1)}
			peers[0].Stake, peers[1].Stake = 100-peerStake, peerStake
			local := startTransport(t, newConfig(network, 0, 0), peers...)
			startTransport(t, newConfig(network, 1, 1), peers...)
			if time.Sleep(time.Minute); local.GetSlowRoundTrip().Round(time.Second) != expected {
				t.Errorf("peerStake=%d: GetSlowRoundTrip is %v, expected %v", peerStake, local.GetSlowRoundTrip(), expected)
			}
			network.SetConditions(wanConditions)
			if time.Sleep(30 * time.Second); local.GetSlowRoundTrip() != 0 {
				t.Errorf("peerStake=%d: GetSlowRoundTrip is %v on a fast link, expected 0", peerStake, local.GetSlowRoundTrip())
			}
		})
	}
}
