package execution_test

import (
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestLoweredAllowanceKeepsTheEarlierRefill(t *testing.T) {
	const burst = 100
	for version, keepsRefill := range map[protocol.Version]bool{protocol.Version3: false, protocol.GetLatestVersion(): true} {
		f, key := newFixtureOfVersion(t, version), registry.AllowanceKey{Firm: 1}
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
		if (state.CountRemaining() == burst) != keepsRefill {
			t.Errorf("in version %s, %d of %d transfers remain in a bucket that was full", version, state.CountRemaining(), burst)
		}
	}
}

func TestRaisedAllowanceRefillsOnlyFromTheChange(t *testing.T) {
	const burst, transferCount = 2000, 1000
	f, key := newFixture(t), registry.AllowanceKey{Firm: 1}
	f.CommitTransactions(f.BuildGovernance(ledgertest.BuildAllowanceChange(1, 1, burst)))
	f.CommitTransactions(f.BuildBulkPayment(1, transferCount))
	chargeTime := f.GetAllowances().Head.Header.Timestamp
	f.CommitUntil(5)
	f.CommitTransactions(f.BuildGovernance(ledgertest.BuildAllowanceChange(1, burst/10, burst)))
	allowances := f.GetAllowances()
	expected := burst - transferCount + int64(allowances.Head.Header.Timestamp-chargeTime)/1000
	if actual := allowances.Get(key).CountRemaining(); actual != expected {
		t.Errorf("%d transfers remain, expected %d", actual, expected)
	}
}
