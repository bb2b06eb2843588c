package execution_test

import (
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/ledger/registry"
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
