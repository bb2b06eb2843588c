package execution_test

import (
	"fmt"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestLoweredAllowanceKeepsTheEarlierRefill(t *testing.T) {
	const burst = 100
	f, key := newFixture(t), registry.AllowanceKey{Firm: 1}
	f.CommitTransactions(f.BuildBulkPayment(1, 1000))
	f.CommitUntil(5)
	if state := f.GetAllowances().Get(key); state.CountRemaining() != int64(state.Burst) {
		t.Fatalf("%d transfers remain before the change, expected %d", state.CountRemaining(), state.Burst)
	}
	f.CommitTransactions(f.BuildGovernance(ledgertest.BuildAllowanceChange(1, 1, burst)))
	state := f.GetAllowances().Get(key)
	if state.Allowance != (protocol.Allowance{TransfersPerSecond: 1, Burst: burst}) {
		t.Fatalf("the allowance is %+v, expected the change", state.Allowance)
	}
	var violation error
	if state.CountRemaining() != burst {
		violation = fmt.Errorf("%d transfers remain in a bucket that was full, expected %d", state.CountRemaining(), burst)
	}
	require.ExpectFailure(t, "consensus-lowered-allowance-undoes-refill", violation)
}
