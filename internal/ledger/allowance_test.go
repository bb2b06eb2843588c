package ledger

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func buildAllowanceChange(firm protocol.FirmID, rate, burst uint32) protocol.Action {
	return protocol.Action{Type: protocol.ActionSetAllowance, Firm: firm, Allowance: protocol.Allowance{TransfersPerSecond: rate, Burst: burst}}
}

// buildBulkPayment returns count transfers of firm without references.
func (f *fixture) buildBulkPayment(firm protocol.FirmID, count int) *protocol.Transaction {
	transfers := make([]protocol.Transfer, count)
	for index := range transfers {
		transfers[index] = f.newTransfer(newAccount(firm, 0), newAccount(firm, 1), 1)
	}
	return f.buildPayment(transfers...)
}

func (f *fixture) requireRemaining(key AllowanceKey, expected int64) {
	f.t.Helper()
	if actual := f.GetAllowances().Get(key).CountRemaining(); actual != expected {
		f.t.Fatalf("at height %d, %+v has %d transfers left, expected %d", f.Head().Header.Height, key, actual, expected)
	}
}

// A block of the fixture lasts one second.
func TestAllowanceIsChargedForPositionsAndRefills(t *testing.T) {
	f, key := newFixture(t, smallLimits), AllowanceKey{Firm: 1}
	f.requireRemaining(key, 5_000_000)
	f.requireResult(protocol.ResultSettled, f.buildGovernance(buildAllowanceChange(1, 10, 100)))
	first := f.buildBulkPayment(1, 60)
	f.commitTransactions(first, first)
	f.requireRemaining(key, 40)

	expired := f.finishTransaction(protocol.Transaction{Firm: 1, Expiry: 1, Transfers: f.buildBulkPayment(1, 9).Transfers}, f.secrets.Firms[1].Payment)
	forged := f.finishTransaction(protocol.Transaction{Firm: 1, Transfers: f.buildBulkPayment(1, 9).Transfers}, f.secrets.Firms[2].Payment)
	partialRetry := f.buildPayment(append(slices.Clone(first.Transfers[:8]), f.buildBulkPayment(1, 2).Transfers...)...)
	f.commitTransactions(first, expired, forged, partialRetry)
	f.requireRemaining(key, 40+10-2)

	large := f.newTransfer(newAccount(1, 0), newAccount(1, 1), 1)
	large.Reference = make([]byte, protocol.MaxReferenceBytes)
	// Three transfers in a transaction of 4 KiB cost 4.
	f.commitTransactions(f.buildPayment(append(f.buildBulkPayment(1, 2).Transfers, large)...), f.buildBulkPayment(1, 74))
	f.reopen()
	f.requireRemaining(key, 48+10-4-74)
	if state := f.GetAllowances().Get(key); !state.IsExhausted(StageSubmission) || state.ComputeDelay() != 2001*time.Millisecond {
		t.Errorf("an overdraft of 20 at 10 a second gives %+v and a delay of %v, expected 2.001 s", state, state.ComputeDelay())
	}
	f.requireRemaining(AllowanceKey{Firm: 2}, 5_000_000)
	f.requireRemaining(AllowanceKey{Firm: 1, IsOperation: true}, 100_000)
	f.commitUntil(f.Head().Header.Height + 20)
	f.requireRemaining(key, 100)
}

func TestOverdrawnFirmIsStoppedAtEachStageInTurn(t *testing.T) {
	f, key := newFixture(t, largeLimits), AllowanceKey{Firm: 1}
	f.requireResult(protocol.ResultSettled, f.buildGovernance(buildAllowanceChange(1, 1, 10), buildLimitChange(protocol.LowestBlockBytes, 64)))
	f.commitUntil(2 * testEpochRounds)
	mixed := f.buildBatch(f.buildBulkPayment(2, 1), f.buildBulkPayment(1, 1))
	require.NoError(t, f.AddBatch(mixed))
	// A block holds at most 23,301 entries, and each of these has 20,480.
	for stage := range stageExecution + 1 {
		var batches []*protocol.Batch
		for range 20 {
			batches = append(batches, f.buildBatch(f.buildBulkPayment(1, protocol.MaxTransactionTransfers)))
		}
		if count := f.commitBatches(batches...).Header.EntryCount; count != 20*protocol.MaxTransactionTransfers {
			t.Fatalf("block %d of the flood has %d positions, expected one for each transfer", stage, count)
		}
		if state := f.GetAllowances().Get(key); !state.IsExhausted(stage) || state.IsExhausted(stage+1) {
			t.Fatalf("with %d transfers left, expected stage %d to be the last that refuses", state.CountRemaining(), stage)
		}
		if actual, expected := f.HasNewTransfer(mixed.Hash, getTimestamp(100)), stage < stageProposal; actual != expected {
			t.Errorf("at stage %d, HasNewTransfer is %t for a batch with the firm, expected %t", stage, actual, expected)
		}
	}
	remaining, skipped := f.GetAllowances().Get(key).CountRemaining(), f.buildBulkPayment(1, 1)
	revocation := f.buildAdministration(1, protocol.Action{Type: protocol.ActionRevokeKey, Key: protocol.FirmKey{Role: protocol.RolePayment, PublicKey: skipped.PublicKey}})
	f.requireNoPosition(skipped)
	f.requireRemaining(key, remaining+1)
	if results := f.commitTransactions(skipped, f.buildBulkPayment(2, 1)); len(results) != 1 {
		t.Errorf("results are %v, expected only that of the other firm", results)
	}
	execution := require.Value(f.executeBlock(nil, f.buildBatch(revocation)))
	if len(execution.outcomes) != 1 || execution.outcomes[0].Result != protocol.ResultSettled {
		t.Errorf("the revocation has outcomes %v, expected it to settle", execution.outcomes)
	}
	f.requireResult(protocol.ResultSettled, f.buildGovernance(buildAllowanceChange(1, math.MaxUint32/10, math.MaxUint32)))
	if results := f.commitTransactions(skipped); len(results) != 1 {
		t.Errorf("after a raise, results are %v, expected a position", results)
	}
}

func TestInvalidAllowanceIsRejected(t *testing.T) {
	f := newFixture(t, smallLimits)
	f.requireResult(protocol.ResultInvalidAction, f.buildGovernance(buildAllowanceChange(1, 0, 100)))
	f.requireResult(protocol.ResultInvalidAction, f.buildGovernance(buildAllowanceChange(1, 11, 100)))
	f.requireResult(protocol.ResultUnknownFirm, f.buildGovernance(buildAllowanceChange(testFirmCount, 10, 100)))
	f.requireResult(protocol.ResultActionNotPermitted, f.buildAdministration(1, buildAllowanceChange(1, 10, 100)))
}

func TestVersion1HasNoAllowance(t *testing.T) {
	f := newFixtureOfVersion(t, protocol.Version1, smallLimits)
	f.requireResult(protocol.ResultMalformedOperation, f.buildGovernance(buildAllowanceChange(1, 10, 100)))
	if f.GetAllowances().Get(AllowanceKey{Firm: 1}).WithCost(1 << 30).IsExhausted(StageSubmission) {
		t.Error("a bucket of protocol version 1 is exhausted")
	}
}
