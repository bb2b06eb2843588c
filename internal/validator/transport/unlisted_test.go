package transport_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport/transporttest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestUnlistedPeerUsesOnlyItsOwnFetchHandler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := transporttest.NewNetwork(wanConditions)
		receiver, sender := startTransport(t, newConfig(network, 0, 0)), startTransport(t, newConfig(network, 1, 1), newPeer(0, 0, 0))
		atReceiver, atSender, messenger := recordMessages(receiver), recordMessages(sender), receiver.GetUnlistedMessenger()
		var fetchCount atomic.Int64
		messenger.Handle(transport.Fetch, func(protocol.ValidatorID, []byte) { fetchCount.Add(1) })
		exchangeMessages := func() {
			time.Sleep(3 * time.Second)
			for channel := range transport.Channel(transport.ChannelCount) {
				sender.Send(channel, 0, []byte("request"))
				receiver.Broadcast(channel, []byte("broadcast"))
				receiver.Send(channel, transport.FirstUnlistedID, []byte("message"))
			}
			time.Sleep(3 * time.Second)
		}
		if exchangeMessages(); receiver.GetStats().SentPackets > 0 {
			t.Fatal("an unknown key got a reply before AcceptUnlistedPeers")
		}
		for _, isAccepting := range []bool{true, false} {
			receiver.AcceptUnlistedPeers(isAccepting)
			exchangeMessages()
			if received := atSender.listMessages(); len(received) != 1 || received[0].channel != transport.Fetch || string(received[0].data) != "message" {
				t.Errorf("isAccepting=%t: the unlisted peer received %v, expected one Fetch message", isAccepting, received)
			}
			if count, others := fetchCount.Load(), atReceiver.listMessages(); count != 1 || len(others) > 0 || len(receiver.ListPeers()) > 0 {
				t.Errorf("isAccepting=%t: the unlisted handler got %d messages and the others %v, expected 1 and none", isAccepting, count, others)
			}
		}
	})
}

func TestUnlistedPeersAreBoundedAndTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const senderCount = 2 * transport.MaxUnlistedPeers
		network := transporttest.NewNetwork(wanConditions)
		receiver := startTransport(t, newConfig(network, 0, 0))
		receiver.AcceptUnlistedPeers(true)
		for index := 1; index <= senderCount; index++ {
			startTransport(t, newConfig(network, index, index), newPeer(0, 0, 0))
		}
		seenKeys := make(map[protocol.PublicKey]bool)
		for range 15 {
			time.Sleep(time.Second)
			addresses := receiver.GetUnlistedAddresses()
			if len(addresses) > transport.MaxUnlistedPeers {
				t.Fatalf("%d unlisted peers have a session, expected at most %d", len(addresses), transport.MaxUnlistedPeers)
			}
			for key := range addresses {
				seenKeys[key] = true
			}
		}
		if len(seenKeys) != senderCount {
			t.Errorf("%d senders had a session within 15 s, expected %d", len(seenKeys), senderCount)
		}
	})
}

func TestListedPeerLeavesASessionUnderItsUnlistedKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := transporttest.NewNetwork(wanConditions)
		receiver, sender := startTransport(t, newConfig(network, 0, 0), newPeer(1, 1, 1)), startTransport(t, newConfig(network, 1, 1), newPeer(0, 0, 0))
		requireExchange(t, receiver, sender, 0, 1, time.Second)
		receiver.AcceptUnlistedPeers(true)
		_ = sender.Close()
		sender = startTransport(t, newConfig(network, 1, 2, 1), newPeer(0, 0, 0))
		time.Sleep(time.Second)
		requireExchange(t, receiver, sender, 0, 1, time.Second)
	})
}

func TestRefusingUnlistedInitiationsKeepsOnlyExistingSessions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := transporttest.NewNetwork(wanConditions)
		receiver := startTransport(t, newConfig(network, 0, 0))
		receiver.AcceptUnlistedPeers(true)
		startTransport(t, newConfig(network, 1, 1), newPeer(0, 0, 0))
		time.Sleep(3 * time.Second)
		receiver.RefuseUnlistedInitiations()
		startTransport(t, newConfig(network, 2, 2), newPeer(0, 0, 0))
		time.Sleep(3 * time.Second)
		addresses := receiver.GetUnlistedAddresses()
		if len(addresses) != 1 || addresses[newPeer(1, 1, 1).Keys[0]] != transporttest.GetAddress(1) {
			t.Errorf("the unlisted sessions are %v, expected only that of sender 1", addresses)
		}
	})
}
