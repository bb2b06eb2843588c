package execution_test

import (
	"reflect"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func (f *fixture) buildSuccessor(predecessor protocol.TransferID, transfer protocol.Transfer) *protocol.Transaction {
	firm := transfer.GetOwner()
	return f.FinishTransaction(protocol.Transaction{Firm: firm, Transfers: []protocol.Transfer{transfer}, Predecessor: &protocol.Predecessor{ID: predecessor}}, f.Secrets.Firms[firm].Payment)
}

func TestShuffledChainExecutesInOrderAndItsPrunedBlockIsEquivalent(t *testing.T) {
	for seed := range uint64(30) {
		f := newFixture(t)
		f.SetSeed(seed)
		const chainLength = 40
		lostIndex := 1 + f.Random.IntN(chainLength)
		var ids []protocol.TransferID
		var transactions []*protocol.Transaction
		for index := range chainLength {
			transfer := f.NewTransfer(ledgertest.NewAccount(1, 0), ledgertest.NewAccount(2, 0), ledgertest.InitialBalance/10)
			if f.Random.IntN(3) == 0 {
				transfer = protocol.NewReservation(transfer, ledgertest.GetTimestamp(99), nil)
			}
			if ids = append(ids, transfer.ID); index == 0 {
				transactions = append(transactions, f.BuildPayment(transfer))
			} else if index != lostIndex {
				transactions = append(transactions, f.buildSuccessor(ids[index-1], transfer), f.buildSuccessor(ids[index-1], transfer))
			}
			transactions = append(transactions, f.BuildPayment(f.NewTransfer(ledgertest.NewAccount(3, 0), ledgertest.NewAccount(2, 0), 1)))
		}
		f.Random.Shuffle(len(transactions), reflect.Swapper(transactions))
		var batches []*protocol.Batch
		for chunk := range slices.Chunk(transactions, 1+f.Random.IntN(9)) {
			batches = append(batches, f.BuildBatch(chunk...))
		}
		executed := require.Value(f.executeBlock(nil, batches...))
		outcomes := executed.Outcomes[chainLength:] // after those of firm 3
		if len(outcomes) != lostIndex {
			t.Fatalf("seed %d: %d transfers of the chain have positions, expected %d", seed, len(outcomes), lostIndex)
		}
		index := 0
		for _, outcome := range executed.Outcomes {
			if outcome.Key.Firm != 1 {
				continue
			}
			if outcome.Key.ID != ids[index] || outcome.Result.IsRejection() != (index >= 10) {
				t.Fatalf("seed %d: outcome %d of the chain is %+v, expected ID %s, and funds for only the first 10", seed, index, outcome, ids[index])
			}
			index++
		}
		if stored := require.Value(f.executeBlock(nil, executed.Batches...)); stored.StateHash != executed.StateHash || !reflect.DeepEqual(stored.Rows, executed.Rows) {
			t.Fatalf("seed %d: the pruned block has another state hash or other rows", seed)
		}
	}
}

func TestPredecessorNeedsAPositionOfTheSameFirmAndVersion5(t *testing.T) {
	for _, version := range []protocol.Version{protocol.Version4, protocol.Version5} {
		f := newFixtureOfVersion(t, version)
		newTransfer := func(firm protocol.FirmID, amount protocol.Amount) protocol.Transfer {
			return f.NewTransfer(ledgertest.NewAccount(firm, 0), ledgertest.NewAccount(2, 0), amount)
		}
		rejected, left, right := newTransfer(1, 1<<60), newTransfer(1, 1), newTransfer(1, 1)
		successor := f.buildSuccessor(rejected.ID, newTransfer(1, 1))
		f.RequireNoPosition(successor)
		f.RequireResult(protocol.ResultInsufficientFunds, f.BuildPayment(rejected))
		f.RequireNoPosition(f.buildSuccessor(rejected.ID, newTransfer(3, 1)))
		if cycle := f.BuildBatch(f.buildSuccessor(left.ID, right), f.buildSuccessor(right.ID, left), f.buildSuccessor(left.ID, left)); f.commitBatches(cycle).EntryCount != 0 {
			t.Errorf("version %s: a cycle of predecessors took a position", version)
		}
		if version == protocol.Version4 {
			f.RequireNoPosition(successor)
		} else {
			f.RequireResult(protocol.ResultSettled, successor)
		}
	}
}
