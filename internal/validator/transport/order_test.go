package transport

import (
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// newStakedSender returns validator 0 with sessions to peerCount validators. Stakes descend as 3, 1, 4, 2,
// and the others have none.
func newStakedSender(t *testing.T, peerCount int) *manualTransport {
	peers := listTestPeers(1 + peerCount)
	for id, stake := range []uint64{1, 30, 10, 40, 20} {
		peers[id].Stake = stake
	}
	sender := newManualTransport(t, 0, peers)
	for id := 1; id < len(peers); id++ {
		connectPair(t, sender, newManualTransport(t, id, peers[:1]), peers[id].ID)
	}
	sender.reachability.due, sender.scheduler.isFixed = sender.readClock()+time.Hour, true // No ping is among the packets.
	return sender
}

// takeRecipients builds up to limit packets and returns their recipients.
func (m *manualTransport) takeRecipients(limit int) (recipients []protocol.ValidatorID) {
	packets := NewPackets(limit)
	count, _ := m.buildPackets(packets)
	for _, packet := range packets[:count] {
		recipients = append(recipients, protocol.ValidatorID(packet.Address.Port()-firstTestPort))
	}
	return recipients
}

func (m *manualTransport) expectRecipients(t *testing.T, expected ...protocol.ValidatorID) {
	t.Helper()
	if actual := m.takeRecipients(len(expected)); !slices.Equal(actual, expected) {
		t.Errorf("recipients are %v, expected %v", actual, expected)
	}
}

func TestConsensusBroadcastCompletesByDescendingStake(t *testing.T) {
	sender := newStakedSender(t, 4)
	sender.Broadcast(Consensus, []byte("priority"))
	sender.expectRecipients(t, 3, 1)
	sender.Broadcast(Consensus, make([]byte, MaxPayload+1))
	sender.expectRecipients(t, 3, 3, 1, 1, 4, 4, 4, 2, 2, 2)
}

func TestLongConsensusQueueEndsItsTurn(t *testing.T) {
	sender := newStakedSender(t, 4)
	sender.Send(Consensus, 3, make([]byte, 5*fragmentBytes))
	sender.Send(Consensus, 2, []byte("vote"))
	sender.expectRecipients(t, 3, 3, 3, 3, 2, 3)
}

func TestDataBroadcastFollowsStakeAndKeepsTurns(t *testing.T) {
	sender, shard := newStakedSender(t, 4), make([]byte, MaxPayload)
	sender.Broadcast(Data, shard)
	sender.expectRecipients(t, 3, 1)
	sender.Broadcast(Data, shard)
	sender.expectRecipients(t, 4, 4, 2, 2, 3, 1)
}

func TestDataForOnePeerOvertakesALongBroadcast(t *testing.T) {
	sender, shard := newStakedSender(t, longBroadcastPeers+20), make([]byte, MaxPayload)
	sender.Broadcast(Data, shard)
	sender.expectRecipients(t, 3, 1)
	sender.Send(Data, 3, shard)
	sender.Send(Data, 100, shard)
	sender.expectRecipients(t, 3, 4, 100, 2, 100, 5, 6)
	if count := len(sender.takeRecipients(2 * longBroadcastPeers)); count != longBroadcastPeers+13 || sender.GetQueuedBytes(Data) != 0 {
		t.Errorf("%d more packets left and %d bytes remain, expected %d and 0", count, sender.GetQueuedBytes(Data), longBroadcastPeers+13)
	}
}

func TestDataForOnePeerOvertakesALongMulticast(t *testing.T) {
	sender, shard := newStakedSender(t, longBroadcastPeers+20), make([]byte, MaxPayload)
	sender.Multicast(Data, sender.ListPeers(), shard)
	sender.Send(Data, 100, shard)
	sender.expectRecipients(t, 100, 1, 100, 2, 3)
}

func TestBulkDataLeavesTheBurstToConsensus(t *testing.T) {
	const now = time.Hour
	pacer := NewPacer(23_000_000)
	pacer.peak = tokenBucket{rate: 1, burst: 1 << 30, tokens: 1 << 30} // The peak rate only spreads a burst.
	sendBurst := func(channel Channel) (byteCount int) {
		for ; pacer.GetReadyTime(channel, MaxDatagram) <= now; byteCount += MaxDatagram {
			pacer.RecordPacket(MaxDatagram, now)
		}
		return byteCount
	}
	// A 200 Mbit/s link carries 25,000 bytes in a millisecond, and queues 200 ms.
	dataBytes, consensusBytes := sendBurst(Data), sendBurst(Consensus)
	if dataBytes > 12*25_000 || consensusBytes < 2_500_000 || dataBytes+consensusBytes > 200*25_000 {
		t.Errorf("bursts are %d bytes of data and then %d of consensus, expected at most 12 ms, and at least 2.5 MB within the link's queue", dataBytes, consensusBytes)
	}
}
