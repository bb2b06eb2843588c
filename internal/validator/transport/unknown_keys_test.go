package transport_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport/transporttest"
)

func TestHandshakeThatPrecedesItsPeerEntryIsNoUnknownKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := transporttest.NewNetwork(wanConditions)
		receiver, sender := startTransport(t, newConfig(network, 0, 0)), startTransport(t, newConfig(network, 1, 1), newPeer(0, 0, 0))
		if time.Sleep(time.Second); receiver.CountUnknownKeySources() != 1 {
			t.Fatal("no handshake has arrived before SetPeers")
		}
		sender.Close()
		time.Sleep(time.Second)
		receiver.SetPeers([]transport.Peer{newPeer(1, 1, 1)})
		if ids, count := receiver.ListPeersWithUnknownKeys(), receiver.CountUnknownKeySources(); len(ids) > 0 || count > 0 {
			t.Errorf("peers %v and %d addresses have unknown keys, expected none", ids, count)
		}
	})
}
