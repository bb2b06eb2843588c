package execution_test

import (
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestInvalidAllowanceIsRejected(t *testing.T) {
	f := newFixture(t)
	f.RequireResult(protocol.ResultInvalidAction, f.BuildGovernance(ledgertest.BuildAllowanceChange(1, 0, 100)))
	f.RequireResult(protocol.ResultInvalidAction, f.BuildGovernance(ledgertest.BuildAllowanceChange(1, 11, 100)))
	f.RequireResult(protocol.ResultUnknownFirm, f.BuildGovernance(ledgertest.BuildAllowanceChange(ledgertest.FirmCount, 10, 100)))
	f.RequireResult(protocol.ResultActionNotPermitted, f.BuildAdministration(1, ledgertest.BuildAllowanceChange(1, 10, 100)))
}

func TestVersion1HasNoAllowance(t *testing.T) {
	f := newFixtureOfVersion(t, protocol.Version1)
	f.RequireResult(protocol.ResultMalformedOperation, f.BuildGovernance(ledgertest.BuildAllowanceChange(1, 10, 100)))
	if f.GetAllowances().Get(registry.AllowanceKey{Firm: 1}).WithCost(1 << 30).IsExhausted(execution.StageSubmission) {
		t.Error("a bucket of protocol version 1 is exhausted")
	}
}

func TestDefaultsLetOneFirmSendThePeakAndTheCapacityScenarios(t *testing.T) {
	rules := protocol.GetLatestVersion().Rules()
	f := newFixture(t)
	// A payment of the connector has its ISO 20022 message as the reference.
	transfer := f.NewTransfer(ledgertest.NewAccount(1, 0), ledgertest.NewAccount(2, 0), 1)
	transfer.Reference = make([]byte, 2500)
	const peakRate = 10_000 // half of the network's
	if rate := int(rules.DefaultAllowance.TransfersPerSecond) / f.BuildPayment(transfer).ComputeAllowanceCost(1); rate < peakRate {
		t.Errorf("a firm that has spent its burst can send %d payments a second, expected %d", rate, peakRate)
	}
	const networkRate, transferBytes = 40_000, 500
	if limits := rules.DefaultBlockLimits; 2*networkRate*transferBytes > int(limits.Bytes) || 2*networkRate > limits.GetMaxEntries(rules) {
		t.Errorf("2 s of %d transfers/s exceed the block limits %+v", networkRate, limits)
	}
	for name, load := range map[string]struct{ rate, seconds int }{"capacity-4": {100_000, 60}, "capacity-4-files": {250_000, 30}} {
		if transferCount := load.rate * load.seconds; transferCount > int(rules.DefaultAllowance.Burst) {
			t.Errorf("%s has %d transfers, above the burst of %d", name, transferCount, rules.DefaultAllowance.Burst)
		}
	}
}
