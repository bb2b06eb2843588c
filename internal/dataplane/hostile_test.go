package dataplane_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/dataplane"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const hostileStep = 250 * time.Millisecond

func (f *fixture) receiveMessage(from protocol.ValidatorID, message dataplane.Message) {
	f.receiveBytes(from, dataplane.AppendMessage(nil, message))
}

// receiveHeartbeat gives validator id a ticket of term. A higher quality is a better ticket.
func (f *fixture) receiveHeartbeat(id protocol.ValidatorID, term uint64, quality byte) {
	f.receiveMessage(id, &dataplane.Heartbeat{Term: term, Proof: protocol.VRFProof{0xff, quality}})
}

func (f *fixture) submitTransactions(count int) (transactions []*dataplane.Transaction) {
	for index := range uint64(count) {
		transaction := newTransaction(binary.BigEndian.AppendUint64(make([]byte, 400), index))
		transactions = append(transactions, transaction)
		f.handleEvent(dataplane.TransactionSubmitted{Transaction: transaction})
	}
	return transactions
}

func TestZeroCreditOfAnIdleLaneStopsNoForward(t *testing.T) {
	const transactionCount = 20
	f := newFixture(t)
	f.receiveHeartbeat(batcherID, 0, 0xff)
	f.receiveMessage(batcherID, &dataplane.Credit{})
	f.submitTransactions(transactionCount)
	f.advanceTime(hostileStep)
	if count := f.GetStatistics().ForwardedTransactions; count != transactionCount {
		t.Errorf("%d transactions were forwarded, expected %d", count, transactionCount)
	}
}

func TestFormerBatcherCannotHoldForwardsByReturningOneAtATime(t *testing.T) {
	const termBlocks, stepsPerBlock, blockCount = 4, 8, 14
	f := newFixture(t)
	f.receiveHeartbeat(batcherID, 0, 0xff)
	transactions := f.submitTransactions(2 * blockCount)
	for height := uint64(1); height <= blockCount; height++ {
		term := (height - 1) / termBlocks
		for range stepsPerBlock {
			// Its tickets of later terms are invalid, and still keep it live.
			f.receiveMessage(batcherID, &dataplane.Heartbeat{Term: term})
			f.receiveHeartbeat(relayID, term, 1)
			for _, id := range []protocol.ValidatorID{batcherID, relayID} {
				f.receiveMessage(id, &dataplane.QueueReply{Query: dataplane.QueueQuery{SendTime: f.now}, QueueAge: time.Hour})
			}
			f.advanceTime(hostileStep)
		}
		codeword := encodePayload(batcherID, height, transactions[height].Body.Encoded)
		f.receiveShard(relayID, dataplane.KindRelayed, codeword.GetShard(0))
		f.handleEvent(dataplane.BlockApplied{Height: height, NextLimits: testLimits})
	}
	if count := f.GetStatistics().RetriedTransactions; count < blockCount {
		t.Errorf("%d transactions were retried, expected at least the %d that the former batcher still holds", count, blockCount)
	}
}

func TestIncompleteBroadcastsLeaveRetryBudgetForForwards(t *testing.T) {
	const faultyID, attackSteps, retrySteps = 3, 80, 12
	f := newFixture(t)
	payload := make([]byte, 128<<10)
	for step := range uint64(attackSteps + retrySteps) {
		// batcherID dies as soon as it has got the forward.
		if step <= attackSteps {
			f.receiveHeartbeat(batcherID, 0, 0xff)
		}
		if f.receiveHeartbeat(relayID, 0, 1); step == attackSteps {
			f.submitTransactions(1)
		}
		binary.BigEndian.PutUint64(payload, step)
		f.receiveShard(faultyID, dataplane.KindRelayed, encodePayload(faultyID, step+1, payload).GetShard(0))
		f.advanceTime(hostileStep)
	}
	if statistics := f.GetStatistics(); statistics.RetriedTransactions == 0 {
		t.Errorf("the forward to a dead batcher was not retried, and %d retries found the budget empty", statistics.DeferredRetries)
	}
}

func TestOmittedTransactionGoesToAllOtherBatchersAtOnce(t *testing.T) {
	f, batcherIDs := newFixture(t), []protocol.ValidatorID{1, 2, 3, 4}
	for step := 0; f.GetStatistics().RetriedTransactions == 0 && step < 20; step++ {
		for _, id := range batcherIDs {
			f.receiveHeartbeat(id, 0, 0xff-byte(id))
			f.receiveMessage(id, &dataplane.QueueReply{Query: dataplane.QueueQuery{SendTime: f.now}})
		}
		if step == 4 {
			f.submitTransactions(1)
		}
		f.advanceTime(hostileStep)
	}
	f.advanceTime(hostileStep)
	recipients := make(map[protocol.ValidatorID]bool)
	for _, send := range f.sent {
		if _, isForward := send.Message.(*dataplane.Forward); isForward {
			recipients[send.To] = true
		}
	}
	if retryCount := f.GetStatistics().RetriedTransactions; retryCount != 1 || len(recipients) != len(batcherIDs) {
		t.Errorf("%d retries reached the batchers %v, expected one retry and all of %v", retryCount, recipients, batcherIDs)
	}
}
