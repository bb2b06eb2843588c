package ledger

import (
	"errors"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func buildKeyAction(actionType protocol.ActionType, key protocol.FirmKey) protocol.Action {
	return protocol.Action{Type: actionType, Key: key}
}

func TestRevokedKeyIsNeverRegisteredAgain(t *testing.T) {
	f := newFixtureOfVersion(t, protocol.Version1, smallLimits)
	revoked := getFirmKey(protocol.RolePayment, f.secrets.Firms[1].Payment)
	f.requireResult(protocol.ResultSettled, f.buildAdministration(1, buildKeyAction(protocol.ActionRevokeKey, revoked)))
	for range 5 {
		var actions []protocol.Action
		for range 100 {
			_, key := generateFirmKey(f, protocol.RolePayment)
			actions = append(actions, buildKeyAction(protocol.ActionAddKey, key), buildKeyAction(protocol.ActionRevokeKey, key))
		}
		f.requireResult(protocol.ResultSettled, f.buildAdministration(1, actions...))
	}
	f.reopen()
	for _, firm := range []protocol.FirmID{1, 2} {
		f.requireResult(protocol.ResultDuplicateKey, f.buildAdministration(firm, buildKeyAction(protocol.ActionAddKey, revoked)))
	}
}

func TestReplacedValidatorKeyIsNeverRegisteredAgain(t *testing.T) {
	f := newFixtureOfVersion(t, protocol.Version1, smallLimits)
	replaced := generateValidator(f)
	f.requireResult(protocol.ResultSettled, f.buildAdministration(1, buildRotation(1, replaced)))
	f.requireResult(protocol.ResultSettled, f.buildAdministration(1, buildRotation(1, generateValidator(f))))
	f.commitUntil(4 * testEpochRounds)
	f.reopen()
	for index := range 4 {
		mixed := generateValidator(f)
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
		f.requireResult(protocol.ResultDuplicateKey, f.buildAdministration(2, buildRotation(2, mixed)))
	}
	f.requireResult(protocol.ResultDuplicateKey, f.buildAdministration(2, buildKeyAction(protocol.ActionAddKey, getFirmKey(protocol.RoleAccess, replaced.Signing))))
}

func TestRetiredKeyIsVisibleBeforeItsBlockIsCommitted(t *testing.T) {
	f := newFixtureOfVersion(t, protocol.Version1, smallLimits)
	_, key := generateFirmKey(f, protocol.RolePayment)
	add, revoke := buildKeyAction(protocol.ActionAddKey, key), buildKeyAction(protocol.ActionRevokeKey, key)
	// The first operation is rejected, so it must not retire the key.
	parent, err := f.executeBlock(nil, f.buildBatch(f.buildAdministration(1, add, revoke, add), f.buildAdministration(1, add, revoke), f.buildAdministration(2, add)))
	require.NoError(t, err)
	child, err := f.executeBlock(parent, f.buildBatch(f.buildAdministration(3, add)))
	require.NoError(t, err)
	outcomes := append(parent.outcomes[:3:3], child.outcomes...)
	for index, expected := range []protocol.Result{protocol.ResultDuplicateKey, protocol.ResultSettled, protocol.ResultDuplicateKey, protocol.ResultDuplicateKey} {
		if actual := outcomes[index].Result; actual != expected {
			t.Errorf("operation %d has result %s, expected %s", index, actual, expected)
		}
	}
	require.NoError(t, f.Commit(f.buildBlock(parent), parent))
	if _, _, err := f.GetEntry(getRetiredKeyID(f.network, key.PublicKey[:])); !errors.Is(err, ErrNotFound) {
		t.Errorf("the lookup of a retired key as an entry has error %v, expected %v", err, ErrNotFound)
	}
}

func TestCopiedKeyFailsAnAdmissionUntilItsCopierIsRemoved(t *testing.T) {
	f := newFixtureOfVersion(t, protocol.Version1, smallLimits)
	buildAdmission := func(key protocol.FirmKey) *protocol.Transaction {
		return f.buildGovernance(protocol.Action{Type: protocol.ActionAdmitFirm, Firm: testFirmCount, Name: "newcomer", FirmKeys: []protocol.FirmKey{key}})
	}
	_, copied := generateFirmKey(f, protocol.RoleAdministration)
	f.requireResult(protocol.ResultSettled, f.buildAdministration(5, buildKeyAction(protocol.ActionAddKey, copied)))
	f.requireResult(protocol.ResultDuplicateKey, buildAdmission(copied))

	stakes := f.genesis.Snapshot.SumFirmStakes()
	delete(stakes, 5)
	f.requireResult(protocol.ResultSettled, f.buildGovernance(protocol.Action{Type: protocol.ActionRemoveFirm, Firm: 5}, buildBeaconChange(f, stakes)))
	f.requireResult(protocol.ResultDuplicateKey, buildAdmission(copied))
	_, fresh := generateFirmKey(f, protocol.RoleAdministration)
	f.requireNoPosition(f.buildAdministration(5, buildKeyAction(protocol.ActionAddKey, fresh)))
	f.requireResult(protocol.ResultSettled, buildAdmission(fresh))
}
