package transport

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// takeLengths builds the packets that may leave now, and returns their lengths and the sender's next deadline.
func (m *manualTransport) takeLengths() (lengths []int, timeout time.Duration) {
	packets := NewPackets(writeBatchPackets)
	count, due := m.buildPackets(packets)
	for _, packet := range packets[:count] {
		lengths = append(lengths, len(packet.Data))
	}
	return lengths, due - m.readClock()
}

// newDenseSender returns a sender at the start of a holdInterval, which has sent to peer 1 in each of the last minDenseIntervals.
func newDenseSender(t *testing.T) *manualTransport {
	sender := newStakedSender(t, 4)
	sender.findPeer(1).path.confirmedAt = sender.readClock()
	for range minDenseIntervals {
		sender.Send(Data, 1, []byte("shard"))
		sender.expectRecipients(t, 1)
		time.Sleep(holdInterval)
	}
	return sender
}

func TestDenseDataLeavesTogetherWithOneLength(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender := newDenseSender(t)
		for _, length := range []int{1300, 1400, 1350} {
			sender.Send(Data, 1, make([]byte, length))
		}
		lengths, timeout := sender.takeLengths()
		if len(lengths) > 0 || timeout != holdInterval+maxReleaseDelay || sender.GetQueuedBytes(Data) > 0 {
			t.Fatalf("%d packets left at once, and the next are due in %v; expected none, and no backlog", len(lengths), timeout)
		}
		time.Sleep(holdInterval)
		expected := []int{MaxDatagram, MaxDatagram, 1350 + packetOverheadBytes}
		if lengths, _ = sender.takeLengths(); !slices.Equal(lengths, expected) {
			t.Errorf("the packets have %v bytes, expected %v", lengths, expected)
		}
	})
}

func TestFirstHeldMessageWakesTheSenderToSetItsTimer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender := newDenseSender(t)
		<-sender.wakeSender
		if sender.Send(Data, 1, []byte("shard")); len(sender.wakeSender) == 0 {
			t.Error("the sender would sleep until its next maintenance")
		}
	})
}

func TestHoldDelaysNoVoteNoOtherPeerAndNoFullTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender, shard := newDenseSender(t), make([]byte, MaxPayload)
		sender.Send(Data, 1, shard)
		for range 2 {
			sender.Send(Consensus, 1, []byte("vote"))
			sender.Send(Data, 2, shard)
			sender.expectRecipients(t, 1, 2)
			time.Sleep(time.Millisecond)
		}
		for range bulkTurnPackets - 1 {
			sender.Send(Data, 1, shard)
		}
		if lengths, _ := sender.takeLengths(); len(lengths) != bulkTurnPackets {
			t.Errorf("%d packets left, expected a turn of %d", len(lengths), bulkTurnPackets)
		}
		time.Sleep(2 * holdInterval)
		sender.Send(Data, 1, shard)
		sender.expectRecipients(t, 1)
	})
}
