package transport

import (
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestStaleDataIsDiscardedUntilTheSocketIsDrained(t *testing.T) {
	sender, receiver := newConnectedPair(t, listTestPeers(2))
	var received []Channel
	for _, channel := range []Channel{Consensus, Data, Fetch} {
		receiver.Handle(channel, func(protocol.ValidatorID, []byte) { received = append(received, channel) })
	}
	for _, step := range []struct {
		delay   time.Duration
		hasData bool
	}{{time.Second, true}, {3 * time.Second, false}, {time.Second, false}, {0, true}, {time.Second, true}} {
		received = nil
		for _, channel := range []Channel{Consensus, Data, Fetch} {
			sender.Send(channel, 1, []byte{1})
		}
		sender.scheduler.pacer = NewPacer(0)
		count, _ := sender.buildPackets(sender.packets)
		for _, packet := range sender.packets[:count] {
			packet.Address, packet.ArrivalTime = sender.address, time.Now().Add(-step.delay)
			receiver.receivePackets(&receiver.inbound, packet)
		}
		if !slices.Contains(received, Consensus) || !slices.Contains(received, Fetch) || slices.Contains(received, Data) != step.hasData {
			t.Errorf("after %v in the socket, the channels %v were delivered; expected Consensus, Fetch, and Data: %t", step.delay, received, step.hasData)
		}
	}
}
