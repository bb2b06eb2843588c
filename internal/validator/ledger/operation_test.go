package ledger

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestApprovalCannotBeReplayed(t *testing.T) {
	f := newFixture(t, smallLimits)
	governance := f.ApproveProposal(f.BuildProposal(ledgertest.BuildAdjustment(protocol.ActionFund, ledgertest.NewAccount(1, 0), 5)), 6)
	governance.Approvals[2].Signature[0]++
	first := f.WrapGovernance(governance)
	if results := f.CommitTransactions(first, first, f.WrapGovernance(governance)); !slices.Equal(results, []protocol.Result{protocol.ResultSettled, protocol.ResultWrongSequence}) {
		t.Fatalf("results are %v, expected settled and wrong_sequence", results)
	}
	f.CommitUntil(6)
	f.reopen()
	f.RequireResult(protocol.ResultWrongSequence, f.WrapGovernance(governance))
	f.RequireBalance(ledgertest.NewAccount(1, 0), ledgertest.InitialBalance+5)
}

func TestRegistryChangeReachesTheSnapshotTwoEpochsLater(t *testing.T) {
	f := newFixture(t, smallLimits)
	f.CommitUntil(ledgertest.EpochRounds - 1)
	stakes := f.genesis.Snapshot.SumFirmStakes()
	stakes[5] = 9000
	f.RequireResult(protocol.ResultSettled, f.BuildGovernance(protocol.Action{Type: protocol.ActionSetStake, Validator: 5, Stake: 9000}, f.BuildBeaconChange(stakes)))
	// Approvals count the stake in force, in which firms 0 to 4 still hold five sixths.
	f.RequireResult(protocol.ResultSettled, f.BuildGovernance())
	f.RequireResult(protocol.ResultSettled, f.BuildValidRotation(2))
	var changes []string
	for _, change := range f.Head().Registry.ListPendingChanges(1) {
		changes = append(changes, fmt.Sprint(change.Epoch, change.Type, change.Validator.ID))
	}
	if expected := []string{"2 set_stake 5", "2 set_beacon_key 0", "3 rotate_validator_keys 2"}; !slices.Equal(changes, expected) {
		t.Errorf("pending changes are %q, expected %q", changes, expected)
	}
	f.CommitUntil(2 * ledgertest.EpochRounds)
	f.RequireResult(protocol.ResultInsufficientApproval, f.BuildGovernance())
	f.CommitUntil(7 * ledgertest.EpochRounds)
	f.reopen()
	for height := uint64(1); height <= 7*ledgertest.EpochRounds; height++ {
		epoch := f.genesis.Parameters.GetEpoch(height)
		block, blockErr := f.GetBlock(height)
		current, currentErr := f.GetSnapshot(epoch)
		next, nextErr := f.GetSnapshot(epoch + 1)
		require.NoError(t, errors.Join(blockErr, currentErr, nextErr))
		if block.Header.SnapshotHash != current.Hash(f.network) || block.Header.NextSnapshotHash != next.Hash(f.network) {
			t.Errorf("header %d does not commit to the snapshots of epochs %d and %d", height, epoch, epoch+1)
		}
		if (current.Validators[5].Stake == 9000) != (epoch >= 2) || (current.Validators[2] != f.genesis.Snapshot.Validators[2]) != (epoch >= 3) {
			t.Errorf("epoch %d has the changes at the wrong time", epoch)
		}
	}
	if _, err := f.GetSnapshot(9); !errors.Is(err, blocklog.ErrNotFound) {
		t.Errorf("a snapshot that is not yet fixed gives %v, expected blocklog.ErrNotFound", err)
	}
}

func TestFirmIsAdmittedSuspendedAndRemoved(t *testing.T) {
	f := newFixture(t, smallLimits)
	administration, administrationKey := f.GenerateFirmKey(protocol.RoleAdministration)
	payment, paymentKey := f.GenerateFirmKey(protocol.RolePayment)
	secrets := *f.Secrets
	secrets.Firms = append(slices.Clone(secrets.Firms), devnet.Firm{Payment: payment, Administration: administration})
	f.Secrets = &secrets
	const firm = ledgertest.FirmCount
	account, other := ledgertest.NewAccount(firm, 3), ledgertest.NewAccount(1, 0)
	stakes := f.genesis.Snapshot.SumFirmStakes()
	stakes[firm] = 100
	f.RequireResult(protocol.ResultSettled, f.BuildGovernance(
		protocol.Action{Type: protocol.ActionAdmitFirm, Firm: firm, Name: "new", FirmKeys: []protocol.FirmKey{administrationKey, paymentKey}},
		ledgertest.BuildAddition(firm, 100, f.GenerateValidator()), f.BuildBeaconChange(stakes)))
	f.RequireResult(protocol.ResultSettled, f.BuildAdministration(firm, ledgertest.BuildOpening(account-1, 1), ledgertest.BuildOpening(account, math.MaxUint32-1),
		protocol.Action{Type: protocol.ActionSetAddress, Validator: ledgertest.FirmCount, Address: "[::1]:9"}))
	if registry := f.Head().Registry; len(registry.Firms[firm].Accounts) != 1 || registry.Validators[ledgertest.FirmCount].Address != "[::1]:9" {
		t.Errorf("ranges are %v and the address is %s, expected one range and [::1]:9", registry.Firms[firm].Accounts, registry.Validators[ledgertest.FirmCount].Address)
	}
	f.RequireResult(protocol.ResultSettled, f.BuildGovernance(ledgertest.BuildAdjustment(protocol.ActionFund, account, 30), ledgertest.BuildAdjustment(protocol.ActionSetCreditLimit, account, 20)))
	f.reopen()
	f.RequireResult(protocol.ResultInsufficientFunds, f.BuildPayment(f.NewTransfer(account, other, 51)))
	f.RequireResult(protocol.ResultSettled, f.BuildPayment(f.NewTransfer(account, other, 50)))
	f.RequireResult(protocol.ResultSettled, f.BuildGovernance(protocol.Action{Type: protocol.ActionSuspendFirm, Firm: firm}))
	f.RequireResult(protocol.ResultFirmSuspended, f.BuildPayment(f.NewTransfer(account, other, 1)))
	f.RequireResult(protocol.ResultFirmSuspended, f.BuildPayment(f.NewTransfer(other, account, 1)))
	f.RequireResult(protocol.ResultSettled, f.BuildGovernance(protocol.Action{Type: protocol.ActionResumeFirm, Firm: firm}))
	f.RequireResult(protocol.ResultSettled, f.BuildPayment(f.NewTransfer(other, account, 25)))
	delete(stakes, firm)
	f.RequireResult(protocol.ResultSettled, f.BuildGovernance(protocol.Action{Type: protocol.ActionRemoveFirm, Firm: firm}, f.BuildBeaconChange(stakes)))
	f.RequireNoPosition(f.BuildPayment(f.NewTransfer(account, other, 1)))
	f.RequireResult(protocol.ResultFirmSuspended, f.BuildPayment(f.NewTransfer(other, account, 1)))
	f.RequireResult(protocol.ResultSettled, f.BuildGovernance(ledgertest.BuildAdjustment(protocol.ActionDefund, account, 5)))
	f.RequireResult(protocol.ResultUnknownValidator, f.BuildGovernance(protocol.Action{Type: protocol.ActionRemoveValidator, Validator: ledgertest.FirmCount}))
	f.RequireBalance(account, 0)
	f.CommitUntil(6 * ledgertest.EpochRounds)
	if count := len(f.Head().Registry.Snapshot.Validators); count != ledgertest.FirmCount {
		t.Errorf("the snapshot has %d validators, expected %d", count, ledgertest.FirmCount)
	}
}

func TestLargeProposalSettlesButItsFailuresCannotBeRepeated(t *testing.T) {
	f := newFixture(t, smallLimits)
	actions := slices.Repeat([]protocol.Action{ledgertest.BuildAdjustment(protocol.ActionFund, ledgertest.NewAccount(1, 0), 1)}, 2*ledgertest.MaxFirmWork)
	failing := append(slices.Clone(actions), protocol.Action{Type: protocol.ActionRemoveValidator, Validator: 77})
	if results := f.CommitTransactions(f.BuildGovernance(failing...), f.BuildGovernance(failing...)); !slices.Equal(results, []protocol.Result{protocol.ResultUnknownValidator, protocol.ResultLimitExceeded}) {
		t.Fatalf("results are %v, expected unknown_validator and limit_exceeded", results)
	}
	f.RequireResult(protocol.ResultSettled, f.BuildGovernance(actions...))
	f.RequireBalance(ledgertest.NewAccount(1, 0), ledgertest.InitialBalance+2*ledgertest.MaxFirmWork)
	if page, err := f.ReadFeed(1, 0, query.MaxPageMovements); err != nil || len(page.Movements) != len(actions) {
		t.Fatalf("the feed has error %v, expected %d movements", err, len(actions))
	}
}
