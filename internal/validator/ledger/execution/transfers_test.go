package execution_test

import (
	"errors"
	"math"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestGroupWithAnIneligibleLegTakesNoPosition(t *testing.T) {
	f := newFixture(t)
	legs := f.BuildExchange(100, 90)
	approve := func(group protocol.Group, signer protocol.FirmID) func(*protocol.Transaction) {
		return func(transaction *protocol.Transaction) {
			transaction.Attachments.Approvals[0] = require.Value(group.Approve(f.NetworkHash, 2, f.Secrets.Firms[signer].Payment))
		}
	}
	for name, alter := range map[string]func(*protocol.Transaction){
		"another firm's key": approve(protocol.Group{Expiry: math.MaxInt64, Legs: legs}, 1),
		"other legs":         approve(protocol.Group{Expiry: math.MaxInt64, Legs: []protocol.Transfer{f.BuildExchange(200, 90)[0], legs[1]}}, 2),
		"an earlier expiry":  approve(protocol.Group{Expiry: 1, Legs: legs}, 2),
		"expired": func(transaction *protocol.Transaction) {
			approve(protocol.Group{Expiry: 1, Legs: legs}, 2)(transaction)
			transaction.Expiry = 1
		},
	} {
		batch := f.BuildBatch(f.BuildGroup(alter, legs...))
		if f.prepareBatch(batch).HasNewEntry(f.state, ledgertest.GetTimestamp(99)) || f.commitBatches(batch).EntryCount != 0 {
			t.Errorf("%s: the group counts as new, or took a position", name)
		}
	}

	// The second leg's ID is used in the same block, and then in an earlier one.
	group := f.BuildGroup(nil, legs...)
	f.RequireResults([]protocol.Result{protocol.ResultSettled}, f.BuildPayment(legs[1]), group)
	f.RequireNoPosition(group)
	f.RequireBalance(ledgertest.NewAccount(1, 0), ledgertest.InitialBalance)
	f.RequireResult(protocol.ResultSettled, f.BuildPayment(legs[0]))
}

func TestAgentLosesItsAuthority(t *testing.T) {
	f, account := newFixture(t), ledgertest.NewAccount(1, 0)
	removal := protocol.Action{Type: protocol.ActionRemoveSettlementAgent, Currency: ledgertest.Dollar}
	foreignKey := f.BuildAppointment(1, 1)
	foreignKey.Agent.Firm = 4
	f.RequireResult(protocol.ResultUnknownKey, f.BuildGovernance(foreignKey))
	f.RequireResult(protocol.ResultInvalidAction, f.BuildGovernance(f.BuildAppointment(2, 1)))
	f.RequireResult(protocol.ResultInvalidAction, f.BuildGovernance(removal))
	f.RequireResult(protocol.ResultActionNotPermitted, f.BuildAdministration(ledgertest.AgentFirm, f.BuildAppointment(1, 1)))

	f.RequireResult(protocol.ResultSettled, f.BuildGovernance(f.BuildAppointment(1, 1), removal))
	f.RequireNoPosition(f.BuildFunding(account, 1))
	f.RequireResult(protocol.ResultSettled, f.BuildGovernance(f.BuildAppointment(1, 1), f.BuildAppointment(5, 100), protocol.Action{Type: protocol.ActionSuspendFirm, Firm: 2}))
	f.RequireResults([]protocol.Result{protocol.ResultSettled, protocol.ResultFirmSuspended}, f.BuildFunding(account, 5), f.BuildFunding(ledgertest.NewAccount(2, 0), 5))
	revocation := ledgertest.BuildKeyAction(protocol.ActionRevokeKey, ledgertest.GetFirmKey(protocol.RolePayment, f.Secrets.Firms[ledgertest.AgentFirm].Payment))
	f.RequireResults([]protocol.Result{protocol.ResultSettled}, f.BuildAdministration(ledgertest.AgentFirm, revocation), f.BuildFunding(account, 1))
}

func TestStateHashDependsOnSecretBatchHashes(t *testing.T) {
	// Version 2 stores a batch without a position, so nothing else differs between the blocks.
	f := newFixtureOfVersion(t, protocol.Version2)
	expired := protocol.Transaction{Firm: 1, Expiry: 1, Transfers: []protocol.Transfer{f.NewTransfer(ledgertest.NewAccount(1, 0), ledgertest.NewAccount(2, 0), 1)}}
	first, firstErr := f.executeBlock(nil, f.BuildBatch(f.FinishTransaction(expired, f.Secrets.Firms[1].Payment)))
	second, secondErr := f.executeBlock(nil, f.BuildBatch(f.FinishTransaction(expired, f.Secrets.Firms[1].Payment)))
	require.NoError(t, errors.Join(firstErr, secondErr))
	if first.EntryCount != 0 || first.StateHash == second.StateHash {
		t.Fatalf("blocks with %d entries and different batches have state hashes %s and %s", first.EntryCount, first.StateHash, second.StateHash)
	}
}
