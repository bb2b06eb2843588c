package transport

import (
	"testing"
	"testing/synctest"
	"time"
)

// countingSocket discards what is written.
type countingSocket struct {
	Socket
	packetCount int
}

func (s *countingSocket) Write(packets []Packet) error {
	s.packetCount += len(packets)
	return nil
}

// expectInlineSend calls send as a handler would, and checks what the receive goroutine then writes and leaves to the sender.
func (m *manualTransport) expectInlineSend(t *testing.T, send func(), expectedCount int, expectsWake bool) {
	t.Helper()
	socket := new(countingSocket)
	m.socket, m.wakeSender, m.lastReceive = socket, make(chan struct{}, 1), m.readClock()
	m.deferSenderWakes()
	send()
	m.sendInline()
	if isWoken := len(m.wakeSender) > 0; socket.packetCount != expectedCount || isWoken != expectsWake || m.defersWakes {
		t.Errorf("%d packets left, the sender's wake-up is %t and defersWakes %t; expected %d, %t and false", socket.packetCount, isWoken, m.defersWakes, expectedCount, expectsWake)
	}
}

func TestReceiverSendsRepliesAndHeldDataItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender := newDenseSender(t)
		sender.expectInlineSend(t, func() { sender.Send(Fetch, 2, []byte("reply")) }, 1, false)
		sender.expectInlineSend(t, func() { sender.Send(Data, 1, []byte("shard")) }, 0, false)
		time.Sleep(holdInterval)
		sender.expectInlineSend(t, func() {}, 1, false)
	})
}

func TestReceiverWakesTheSenderForABacklogOrWhileThatWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const inlinePacketCount = maxInlineBatches * writeBatchPackets
		sender := newDenseSender(t)
		writer := <-sender.idleWriter
		sender.expectInlineSend(t, func() { sender.Send(Fetch, 2, []byte("reply")) }, 0, true)
		sender.idleWriter <- writer
		sender.expectInlineSend(t, func() {
			for range inlinePacketCount + 1 {
				sender.Send(Data, 3, make([]byte, MaxPayload))
			}
		}, inlinePacketCount, true)
	})
}

func TestVoteDoesNotWaitForTheReceiver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for name, send := range map[string]func(sender *manualTransport, vote []byte){
			"Send":                  func(sender *manualTransport, vote []byte) { sender.Send(Consensus, 2, vote) },
			"Broadcast":             func(sender *manualTransport, vote []byte) { sender.Broadcast(Consensus, vote) },
			"BroadcastThroughSites": func(sender *manualTransport, vote []byte) { sender.BroadcastThroughSites(vote, SiteBroadcast{}) },
		} {
			sender := newDenseSender(t)
			sender.wakeSender = make(chan struct{}, 1)
			sender.deferSenderWakes()
			if send(sender, []byte("vote")); len(sender.wakeSender) == 0 {
				t.Errorf("%s did not wake the sender", name)
			}
		}
	})
}
