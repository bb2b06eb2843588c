package dataplane_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// A record of the fuzzer's input has a sender, a delay in delayUnit, a length of two bytes and a message.
const recordHeaderBytes, delayUnit = 4, 20 * time.Millisecond

func appendRecord(records []byte, from protocol.ValidatorID, message dataplane.Message) []byte {
	encoded := dataplane.AppendMessage(nil, message)
	return append(binary.BigEndian.AppendUint16(append(records, byte(from), 10), uint16(len(encoded))), encoded...)
}

// FuzzHandleMessages sends a sequence of messages to a validator that is a batcher and has submissions.
func FuzzHandleMessages(f *testing.F) {
	codeword := encodePayload(batcherID, 1, []byte{1})
	acknowledgment := &dataplane.Acknowledgment{HashPrefixes: []uint64{codeword.HashPrefix}}
	var records []byte
	for _, message := range []dataplane.Message{
		&dataplane.Probe{HashPrefixes: acknowledgment.HashPrefixes},
		&dataplane.ShardMessage{Kind: dataplane.KindAssigned, Shard: codeword.GetShard(0)},
		&dataplane.ShardMessage{Kind: dataplane.KindRelayed, Shard: codeword.GetShard(1)},
		&dataplane.RepairRequest{ID: codeword.ID, Indexes: erasure.IndexSet{0xff}},
		&dataplane.Forward{Transactions: []*dataplane.Transaction{newTransaction([]byte{7})}},
		&dataplane.AvailabilityQuery{Nonce: 1, HashPrefixes: acknowledgment.HashPrefixes},
		&dataplane.AvailabilityReply{Nonce: 1, Held: erasure.IndexSet{1}},
		acknowledgment,
		&dataplane.ShardMessage{Kind: dataplane.KindRelayed, Hop: dataplane.HopIntoSite, Shard: codeword.GetShard(2)},
		&dataplane.ShardMessage{Kind: dataplane.KindRepaired, Hop: dataplane.HopWithinSite, Relay: validatorCount - 1, Shard: codeword.GetShard(0)},
		&dataplane.SuspectList{Sequence: 1, Suspects: []protocol.ValidatorID{0, relayID, 0xffff}},
		&dataplane.BatchNotice{Hash: describeBatch([]byte{1}).Hash, IsHeld: true},
		&dataplane.Heartbeat{},
		&dataplane.Unsubscribe{},
		&dataplane.DelayNotice{DelayMillis: 80},
	} {
		f.Add(appendRecord(nil, batcherID, message))
		records = appendRecord(records, batcherID, message)
	}
	f.Add(records)
	f.Fuzz(func(t *testing.T, records []byte) {
		core := newFixture(t)
		for count := 0; len(records) >= recordHeaderBytes && count < 64; count++ {
			core.handleEvent(dataplane.TransactionSubmitted{Transaction: newTransaction([]byte{byte(count)})})
			end := min(recordHeaderBytes+int(binary.BigEndian.Uint16(records[2:])), len(records))
			// The transport delivers no message from the validator itself, and may deliver one from a former member.
			core.receiveBytes(1+protocol.ValidatorID(records[0]-1)%validatorCount, records[recordHeaderBytes:end])
			core.advanceTime(time.Duration(records[1]) * delayUnit)
			records = records[end:]
		}
		// Every transaction expires with the first block, and the last ones evict what no block lists.
		for height := range uint64(40) {
			core.handleEvent(dataplane.BlockApplied{Height: height + 1, Timestamp: newTransaction(nil).Expiry, Manifest: core.SelectBatches(core.now), RoundInterval: roundInterval, NextLimits: testLimits})
			core.advanceTime(2 * time.Second)
		}
		if s := core.GetStatistics(); s.HeldBatchCount+s.SubmissionCount+s.QueuedBytes+s.FlightBytes+s.ValidationBytes != 0 {
			t.Errorf("the Core is not idle: %+v", s)
		}
	})
}
