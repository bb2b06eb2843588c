package ledger

import (
	"errors"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestRevokedKeyIsNeverRegisteredAgain(t *testing.T) {
	f := newFixtureOfVersion(t, protocol.Version1, smallLimits)
	revoked := ledgertest.GetFirmKey(protocol.RolePayment, f.Secrets.Firms[1].Payment)
	f.RequireResult(protocol.ResultSettled, f.BuildAdministration(1, ledgertest.BuildKeyAction(protocol.ActionRevokeKey, revoked)))
	for range 5 {
		var actions []protocol.Action
		for range 100 {
			_, key := f.GenerateFirmKey(protocol.RolePayment)
			actions = append(actions, ledgertest.BuildKeyAction(protocol.ActionAddKey, key), ledgertest.BuildKeyAction(protocol.ActionRevokeKey, key))
		}
		f.RequireResult(protocol.ResultSettled, f.BuildAdministration(1, actions...))
	}
	f.reopen()
	for _, firm := range []protocol.FirmID{1, 2} {
		f.RequireResult(protocol.ResultDuplicateKey, f.BuildAdministration(firm, ledgertest.BuildKeyAction(protocol.ActionAddKey, revoked)))
	}
}

func TestReplacedValidatorKeyIsNeverRegisteredAgain(t *testing.T) {
	f := newFixtureOfVersion(t, protocol.Version1, smallLimits)
	replaced := f.GenerateValidator()
	f.RequireResult(protocol.ResultSettled, f.BuildAdministration(1, ledgertest.BuildRotation(1, replaced)))
	f.RequireResult(protocol.ResultSettled, f.BuildAdministration(1, ledgertest.BuildRotation(1, f.GenerateValidator())))
	f.CommitUntil(4 * ledgertest.EpochRounds)
	f.reopen()
	for index := range 4 {
		mixed := f.GenerateValidator()
		switch index {
		case 0:
			mixed.Signing = replaced.Signing
		case 1:
			mixed.VRF = replaced.VRF
		case 2:
			mixed.Transport = replaced.Transport
		case 3:
			mixed.BLS = replaced.BLS
		}
		f.RequireResult(protocol.ResultDuplicateKey, f.BuildAdministration(2, ledgertest.BuildRotation(2, mixed)))
	}
	f.RequireResult(protocol.ResultDuplicateKey, f.BuildAdministration(2, ledgertest.BuildKeyAction(protocol.ActionAddKey, ledgertest.GetFirmKey(protocol.RoleAccess, replaced.Signing))))
}

func TestRetiredKeyIsVisibleBeforeItsBlockIsCommitted(t *testing.T) {
	f := newFixtureOfVersion(t, protocol.Version1, smallLimits)
	_, key := f.GenerateFirmKey(protocol.RolePayment)
	add, revoke := ledgertest.BuildKeyAction(protocol.ActionAddKey, key), ledgertest.BuildKeyAction(protocol.ActionRevokeKey, key)
	// The first operation is rejected, so it must not retire the key.
	parent, err := f.executeBlock(nil, f.BuildBatch(f.BuildAdministration(1, add, revoke, add), f.BuildAdministration(1, add, revoke), f.BuildAdministration(2, add)))
	require.NoError(t, err)
	child, err := f.executeBlock(parent, f.BuildBatch(f.BuildAdministration(3, add)))
	require.NoError(t, err)
	outcomes := append(parent.Outcomes[:3:3], child.Outcomes...)
	for index, expected := range []protocol.Result{protocol.ResultDuplicateKey, protocol.ResultSettled, protocol.ResultDuplicateKey, protocol.ResultDuplicateKey} {
		if actual := outcomes[index].Result; actual != expected {
			t.Errorf("operation %d has result %s, expected %s", index, actual, expected)
		}
	}
	require.NoError(t, f.Commit(f.buildBlock(parent), parent))
	if _, _, err := f.GetEntry(execution.GetRetiredKeyID(f.network, key.PublicKey[:])); !errors.Is(err, blocklog.ErrNotFound) {
		t.Errorf("the lookup of a retired key as an entry has error %v, expected %v", err, blocklog.ErrNotFound)
	}
}
