package ledger

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func (f *fixture) requireRemaining(key registry.AllowanceKey, expected int64) {
	f.T.Helper()
	if actual := f.GetAllowances().Get(key).CountRemaining(); actual != expected {
		f.T.Fatalf("at height %d, %+v has %d transfers left, expected %d", f.Head().Header.Height, key, actual, expected)
	}
}

// A block of the fixture lasts one second.
func TestAllowanceIsChargedForPositionsAndRefills(t *testing.T) {
	f, key := newFixture(t, smallLimits), registry.AllowanceKey{Firm: 1}
	f.requireRemaining(key, 10_000_000)
	f.RequireResult(protocol.ResultSettled, f.BuildGovernance(ledgertest.BuildAllowanceChange(1, 10, 100)))
	first := f.BuildBulkPayment(1, 60)
	f.CommitTransactions(first, first)
	f.requireRemaining(key, 40)

	expired := f.FinishTransaction(protocol.Transaction{Firm: 1, Expiry: 1, Transfers: f.BuildBulkPayment(1, 9).Transfers}, f.Secrets.Firms[1].Payment)
	forged := f.FinishTransaction(protocol.Transaction{Firm: 1, Transfers: f.BuildBulkPayment(1, 9).Transfers}, f.Secrets.Firms[2].Payment)
	partialRetry := f.BuildPayment(append(slices.Clone(first.Transfers[:8]), f.BuildBulkPayment(1, 2).Transfers...)...)
	f.CommitTransactions(first, expired, forged, partialRetry)
	f.requireRemaining(key, 40+10-2)

	large := f.NewTransfer(ledgertest.NewAccount(1, 0), ledgertest.NewAccount(1, 1), 1)
	large.Reference = make([]byte, protocol.MaxReferenceBytes)
	// Three transfers in a transaction of 4 KiB cost 4.
	f.CommitTransactions(f.BuildPayment(append(f.BuildBulkPayment(1, 2).Transfers, large)...), f.BuildBulkPayment(1, 74))
	f.reopen()
	f.requireRemaining(key, 48+10-4-74)
	if state := f.GetAllowances().Get(key); !state.IsExhausted(execution.StageSubmission) || state.ComputeDelay() != 2001*time.Millisecond {
		t.Errorf("an overdraft of 20 at 10 a second gives %+v and a delay of %v, expected 2.001 s", state, state.ComputeDelay())
	}
	f.requireRemaining(registry.AllowanceKey{Firm: 2}, 10_000_000)
	f.requireRemaining(registry.AllowanceKey{Firm: 1, IsOperation: true}, 100_000)
	f.CommitUntil(f.Head().Header.Height + 20)
	f.requireRemaining(key, 100)
}

func TestOverdrawnFirmIsStoppedAtEachStageInTurn(t *testing.T) {
	f, key := newFixture(t, largeLimits), registry.AllowanceKey{Firm: 1}
	f.RequireResult(protocol.ResultSettled, f.BuildGovernance(ledgertest.BuildAllowanceChange(1, 1, 10), ledgertest.BuildLimitChange(protocol.LowestBlockBytes, 64)))
	f.CommitUntil(2 * ledgertest.EpochRounds)
	mixed := f.BuildBatch(f.BuildBulkPayment(2, 1), f.BuildBulkPayment(1, 1))
	require.NoError(t, f.AddBatch(mixed))
	// A block holds at most 23,301 entries, and each of these has 20,480.
	for stage := range execution.StageExecution + 1 {
		var batches []*protocol.Batch
		for range 20 {
			batches = append(batches, f.BuildBatch(f.BuildBulkPayment(1, protocol.MaxTransactionTransfers)))
		}
		if count := f.commitBatches(batches...).Header.EntryCount; count != 20*protocol.MaxTransactionTransfers {
			t.Fatalf("block %d of the flood has %d positions, expected one for each transfer", stage, count)
		}
		if state := f.GetAllowances().Get(key); !state.IsExhausted(stage) || state.IsExhausted(stage+1) {
			t.Fatalf("with %d transfers left, expected stage %d to be the last that refuses", state.CountRemaining(), stage)
		}
		if actual, expected := f.HasNewTransfer(mixed.Hash, ledgertest.GetTimestamp(100)), stage < execution.StageProposal; actual != expected {
			t.Errorf("at stage %d, HasNewTransfer is %t for a batch with the firm, expected %t", stage, actual, expected)
		}
	}
	remaining, skipped := f.GetAllowances().Get(key).CountRemaining(), f.BuildBulkPayment(1, 1)
	revocation := f.BuildAdministration(1, protocol.Action{Type: protocol.ActionRevokeKey, Key: protocol.FirmKey{Role: protocol.RolePayment, PublicKey: skipped.PublicKey}})
	f.RequireNoPosition(skipped)
	f.requireRemaining(key, remaining+1)
	if results := f.CommitTransactions(skipped, f.BuildBulkPayment(2, 1)); len(results) != 1 {
		t.Errorf("results are %v, expected only that of the other firm", results)
	}
	execution := require.Value(f.executeBlock(nil, f.BuildBatch(revocation)))
	if len(execution.Outcomes) != 1 || execution.Outcomes[0].Result != protocol.ResultSettled {
		t.Errorf("the revocation has outcomes %v, expected it to settle", execution.Outcomes)
	}
	f.RequireResult(protocol.ResultSettled, f.BuildGovernance(ledgertest.BuildAllowanceChange(1, math.MaxUint32/10, math.MaxUint32)))
	if results := f.CommitTransactions(skipped); len(results) != 1 {
		t.Errorf("after a raise, results are %v, expected a position", results)
	}
}
