package execution_test

import (
	"bytes"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
	"github.com/dovetail-clearing/dovetail/verify"
)

// hasUnprovenKey reports whether transaction has an action that protocol version 2 replaces.
func hasUnprovenKey(transaction *protocol.Transaction) bool {
	var administration protocol.Administration
	if transaction.Operation == nil || codec.Decode(transaction.Operation.Payload, &administration) != nil {
		return false
	}
	return slices.ContainsFunc(administration.Actions, func(action protocol.Action) bool {
		return action.Type == protocol.ActionAddKey || action.Type == protocol.ActionRotateValidatorKeys
	})
}

func TestRejectedEntryChangesNothing(t *testing.T) {
	for _, version := range []protocol.Version{protocol.Version1, protocol.Version2} {
		t.Run(version.String(), func(t *testing.T) { checkRejections(t, version) })
	}
}

func checkRejections(t *testing.T, version protocol.Version) {
	f := newFixtureOfVersion(t, version)
	before := codec.Encode(f.Head().Registry)
	for _, rejection := range f.BuildRejections() {
		if version.Rules().RequiresKeyProofs && hasUnprovenKey(rejection.Transaction) {
			continue
		}
		if results := f.CommitTransactions(rejection.Transaction); !slices.Equal(results, []protocol.Result{rejection.Expected}) {
			t.Errorf("%s gives %v, expected %v", rejection.Name, results, rejection.Expected)
		}
		if !slices.Equal(before, codec.Encode(f.Head().Registry)) {
			t.Fatalf("%s changed the registry", rejection.Name)
		}
	}
	f.RequireBalance(ledgertest.NewAccount(1, 0), ledgertest.InitialBalance)
	for account := range f.state.balances {
		t.Errorf("account %s has a movement, expected none", account)
	}
}

func TestOpeningAccountsCopiesTheRangesOnceForEachOperation(t *testing.T) {
	f := newFixtureOfVersion(t, protocol.Version1)
	const actionCount = ledgertest.MaxFirmWork - execution.OperationWork
	nextNumber := uint64(1 << 30)
	buildOpenings := func() *protocol.Batch {
		actions := make([]protocol.Action, actionCount)
		for index := range actions {
			nextNumber -= 2
			actions[index] = ledgertest.BuildOpening(ledgertest.NewAccount(1, nextNumber), 1)
		}
		return f.BuildBatch(f.BuildAdministration(1, actions...))
	}
	for range registry.MaxFirmAccountRanges/actionCount - 1 {
		f.commitBatches(buildOpenings())
	}
	batch, rangesBefore := buildOpenings(), slices.Clone(f.Head().Registry.Firms[1].Accounts)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	executed, err := f.executeBlock(nil, batch)
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	if count := len(executed.Registry.Firms[1].Accounts); count != len(rangesBefore)+actionCount || !slices.Equal(f.Head().Registry.Firms[1].Accounts, rangesBefore) {
		t.Fatalf("the execution has %d ranges, expected %d and an unchanged head", count, len(rangesBefore)+actionCount)
	}
	if byteCount := after.TotalAlloc - before.TotalAlloc; byteCount > 16<<20 {
		t.Errorf("one operation allocated %d bytes, expected under 16 MiB", byteCount)
	}
}

func TestVersion1LacksTheActionsOfVersion2(t *testing.T) {
	f := newFixtureOfVersion(t, protocol.Version1)
	secret, _ := f.GenerateFirmKey(protocol.RolePayment)
	replacement, _ := f.BuildReplacement(1, 1)
	for _, action := range []protocol.Action{f.BuildProvenAddition(1, protocol.RolePayment, secret), replacement, ledgertest.BuildClosure(ledgertest.NewAccount(1, ledgertest.FirstEuroAccount), 1)} {
		f.RequireResult(protocol.ResultMalformedOperation, f.BuildAdministration(1, action))
		f.RequireResult(protocol.ResultMalformedOperation, f.BuildGovernance(action))
	}
}

func TestOtherProposalsActivateNothing(t *testing.T) {
	f := newFixtureOfVersion(t, protocol.Version1)
	description := f.DescribeUpgrade(protocol.Version2)
	sentence, _, _ := strings.Cut(description, "Check")
	f.RequireResult(protocol.ResultInsufficientApproval, f.BuildDescribedProposal(description, 4))
	f.RequireResult(protocol.ResultSettled, f.BuildDescribedProposal(description, 5, ledgertest.BuildAdjustment(protocol.ActionFund, ledgertest.NewAccount(1, 0), 5)))
	for _, text := range []string{
		sentence, description + " ", strings.Replace(description, "v9.1.0", "v9.2.0", 1),
		protocol.Upgrade{Version: protocol.Version2, Release: "v9.1.0"}.Describe(protocol.Network{1}),
		f.DescribeUpgrade(protocol.Version1), f.DescribeUpgrade(protocol.Version2.Next()),
	} {
		f.RequireResult(protocol.ResultSettled, f.BuildDescribedProposal(text, 5))
	}
	if activations := f.Head().Registry.Schedule.Activations; len(activations) > 0 {
		t.Errorf("activations are %+v, expected none", activations)
	}
}

// FuzzOperation executes any payload, with valid approvals if it is a proposal. The ledger must be able to go on.
func FuzzOperation(f *testing.F) {
	seeds := newFixture(f)
	for _, rejection := range seeds.BuildRejections() {
		if operation := rejection.Transaction.Operation; operation != nil {
			f.Add(uint8(operation.Kind), operation.Payload)
		}
	}
	base := codec.Encode(seeds.Head().Registry)
	f.Fuzz(func(t *testing.T, kind uint8, payload []byte) {
		ledger := *seeds
		ledger.T = t
		var governance protocol.Governance
		if codec.Decode(payload, &governance) == nil {
			payload = codec.Encode(ledger.ApproveProposal(governance.Proposal, 5))
		}
		if len(payload) > protocol.MaxTransactionBytes-256 {
			return
		}
		batch := ledger.BuildBatch(ledger.BuildOperation(1, protocol.OperationKind(kind), payload))
		executed, err := ledger.executeBlock(nil, batch)
		require.NoError(t, err)
		require.NoError(t, verify.CheckSnapshot(executed.Registry.BuildSnapshot()))
		require.NoError(t, codec.Decode(codec.Encode(executed.Registry), new(registry.Registry)))
		if !bytes.Equal(base, codec.Encode(ledger.Head().Registry)) {
			t.Fatal("execution changed the head's registry")
		}
		const allowanceCounterCount = 3
		isChanged := executed.Registry != ledger.Head().Registry || len(executed.Balances.Entries) > 0 || executed.StateChanges.CountRows() != allowanceCounterCount
		if result := executed.Outcomes[0].Result; result != protocol.ResultSettled && isChanged {
			t.Fatalf("an operation with result %s changed more state than its allowance", result)
		}
	})
}
