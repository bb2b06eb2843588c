package execution_test

import (
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestRegistrationAndRotationRejectMissingOrMismatchedPossessionProof(t *testing.T) {
	f := newFixtureOfVersion(t, protocol.Version1)
	added, rotated := f.GenerateValidator(), f.GenerateValidator()
	stakes := f.Secrets.Genesis.Snapshot.SumFirmStakes()
	stakes[1]++
	submit := map[*keys.Validator]func(protocol.BLSSignature) *protocol.Transaction{
		added: func(proof protocol.BLSSignature) *protocol.Transaction {
			action := ledgertest.BuildAddition(1, 1, added)
			action.Possession = proof
			return f.BuildGovernance(action, f.BuildBeaconChange(stakes))
		},
		rotated: func(proof protocol.BLSSignature) *protocol.Transaction {
			action := ledgertest.BuildRotation(1, rotated)
			action.Possession = proof
			return f.BuildAdministration(1, action)
		},
	}
	for _, validator := range []*keys.Validator{added, rotated} {
		otherKeys := *validator
		otherKeys.Signing = f.GenerateValidator().Signing
		for _, proof := range []protocol.BLSSignature{
			{}, {0xc0}, // missing, and the identity
			ledgertest.BuildRotation(1, f.GenerateValidator()).Possession,
			ledgertest.BuildRotation(1, &otherKeys).Possession,
			validator.BuildRegistration("another network").Possession,
		} {
			f.RequireResult(protocol.ResultInvalidPossessionProof, submit[validator](proof))
		}
		f.RequireResult(protocol.ResultSettled, submit[validator](ledgertest.BuildRotation(1, validator).Possession))
	}
}

func TestKeyRevocationAppliesInsideTheBlock(t *testing.T) {
	f := newFixture(t)
	newSecret, _ := f.GenerateFirmKey(protocol.RolePayment)
	before, after := f.NewTransfer(ledgertest.NewAccount(1, 0), ledgertest.NewAccount(2, 0), 1), f.NewTransfer(ledgertest.NewAccount(1, 0), ledgertest.NewAccount(2, 0), 10)
	rotation := f.BuildAdministration(1,
		protocol.Action{Type: protocol.ActionRevokeKey, Key: ledgertest.GetFirmKey(protocol.RolePayment, f.Secrets.Firms[1].Payment)},
		f.BuildProvenAddition(1, protocol.RolePayment, newSecret))
	if results := f.CommitTransactions(f.BuildPayment(before), rotation, f.BuildPayment(after)); len(results) != 2 {
		t.Fatalf("results are %v, expected none for the revoked key", results)
	}
	// The unauthorized transfer consumed no ID, and the settled one stays settled under the new key.
	f.RequireResult(protocol.ResultSettled, f.FinishTransaction(protocol.Transaction{Firm: 1, Transfers: []protocol.Transfer{before, after}}, newSecret))
	f.RequireBalance(ledgertest.NewAccount(1, 0), ledgertest.InitialBalance-11)
}

func TestAnotherFirmCannotRegisterAPendingFirmKey(t *testing.T) {
	const unproven = protocol.ResultInvalidPossessionProof
	f := newFixtureOfVersion(t, protocol.Version1)
	secret, key := f.GenerateFirmKey(protocol.RolePayment)
	addition := ledgertest.BuildKeyAction(protocol.ActionAddKey, key)
	revocation := ledgertest.BuildKeyAction(protocol.ActionRevokeKey, ledgertest.GetFirmKey(protocol.RolePayment, f.Secrets.Firms[1].Payment))
	f.RequireResults([]protocol.Result{protocol.ResultSettled, protocol.ResultDuplicateKey}, f.BuildAdministration(2, addition), f.BuildAdministration(1, addition, revocation))

	f = newFixtureOfVersion(t, protocol.Version2)
	proven := f.BuildProvenAddition(1, protocol.RolePayment, secret)
	otherRole := proven
	otherRole.Key.Role = protocol.RoleAccess
	f.RequireResults([]protocol.Result{unproven, unproven, unproven, protocol.ResultSettled},
		f.BuildAdministration(2, addition), f.BuildAdministration(2, proven), f.BuildAdministration(1, otherRole), f.BuildAdministration(1, proven, revocation))
	f.RequireNoPosition(f.BuildPayment(f.NewTransfer(ledgertest.NewAccount(1, 0), ledgertest.NewAccount(2, 0), 1)))
	f.RequireResult(protocol.ResultSettled, f.FinishTransaction(protocol.Transaction{Firm: 1, Transfers: []protocol.Transfer{f.NewTransfer(ledgertest.NewAccount(1, 0), ledgertest.NewAccount(2, 0), 1)}}, secret))
	// A proof does not make a used or revoked key available.
	f.RequireResult(protocol.ResultDuplicateKey, f.BuildAdministration(2, f.BuildProvenAddition(2, protocol.RolePayment, secret)))
	f.RequireResult(protocol.ResultDuplicateKey, f.BuildAdministration(1, f.BuildProvenAddition(1, protocol.RolePayment, f.Secrets.Firms[1].Payment)))
}

func TestAnotherFirmCannotRegisterAnyPendingValidatorKey(t *testing.T) {
	f := newFixtureOfVersion(t, protocol.Version2)
	pending, pendingSecrets := f.BuildReplacement(1, 1)
	for _, copyKey := range []func(*protocol.Action){
		func(a *protocol.Action) { a.Keys.Signing = pending.Keys.Signing },
		func(a *protocol.Action) { a.Keys.VRF = pending.Keys.VRF },
		func(a *protocol.Action) { a.Keys.BLS = pending.Keys.BLS },
		func(a *protocol.Action) { a.Keys.Transport = pending.Keys.Transport },
		func(a *protocol.Action) {
			a.Keys.Transport, a.Rotation.TransportSigner = pending.Keys.Transport, pending.Rotation.TransportSigner
		},
		nil,
	} {
		// The other firm signs with the secrets that it has, so only the proof of the copied key is invalid.
		action, secrets := f.BuildReplacement(2, 2)
		transportSigner, transportKey := f.GenerateTransportKey()
		action.Keys.Transport, action.Rotation.TransportSigner = transportKey, keys.GetPublicKey(transportSigner)
		expected := protocol.ResultSettled
		if copyKey != nil {
			copyKey(&action)
			expected = protocol.ResultInvalidPossessionProof
		}
		digest := action.Keys.DigestRotation(f.Secrets.Genesis.Parameters.NetworkName, f.Head().Registry.Validators[2].Keys.Signing)
		action.Rotation.Signing, action.Rotation.VRF = signature.Sign(secrets.Signing, digest), signature.Sign(secrets.VRF, digest)
		action.Rotation.Transport, action.Rotation.BLS = signature.Sign(transportSigner, digest), secrets.BLS.ProvePossession(digest)
		f.RequireResult(expected, f.BuildAdministration(2, action))
	}
	f.RequireResult(protocol.ResultInvalidPossessionProof, f.BuildAdministration(2, ledgertest.BuildRotation(2, pendingSecrets)))
	f.RequireResult(protocol.ResultSettled, f.BuildAdministration(1, pending))
	if actual := f.Head().Registry.Validators[1].Keys; actual != pendingSecrets.Public() {
		t.Errorf("validator 1 has keys %v, expected %v", actual, pendingSecrets.Public())
	}
	f.RequireResult(protocol.ResultDuplicateKey, f.BuildAdministration(2, f.BuildProvenAddition(2, protocol.RolePayment, f.Secrets.Validators[1].Signing)))
}

func TestRegistrationRotatesOnlyTheValidatorThatItNames(t *testing.T) {
	for version, expected := range map[protocol.Version]protocol.Result{protocol.Version1: protocol.ResultSettled, protocol.Version2: protocol.ResultInvalidPossessionProof} {
		f := newFixtureOfVersion(t, version)
		f.RequireResult(protocol.ResultSettled, f.BuildGovernance(ledgertest.BuildAddition(1, 1, f.GenerateValidator())))
		action, secrets := f.BuildReplacement(ledgertest.FirmCount, 1)
		if !version.Rules().RequiresKeyProofs {
			action = ledgertest.BuildRotation(ledgertest.FirmCount, secrets)
		}
		f.RequireResult(expected, f.BuildAdministration(1, action))
	}
}

func TestCopiedKeyFailsAnAdmissionUntilItsCopierIsRemoved(t *testing.T) {
	f := newFixtureOfVersion(t, protocol.Version1)
	buildAdmission := func(key protocol.FirmKey) *protocol.Transaction {
		return f.BuildGovernance(protocol.Action{Type: protocol.ActionAdmitFirm, Firm: ledgertest.FirmCount, Name: "newcomer", FirmKeys: []protocol.FirmKey{key}})
	}
	_, copied := f.GenerateFirmKey(protocol.RoleAdministration)
	f.RequireResult(protocol.ResultSettled, f.BuildAdministration(5, ledgertest.BuildKeyAction(protocol.ActionAddKey, copied)))
	f.RequireResult(protocol.ResultDuplicateKey, buildAdmission(copied))

	stakes := f.Secrets.Genesis.Snapshot.SumFirmStakes()
	delete(stakes, 5)
	f.RequireResult(protocol.ResultSettled, f.BuildGovernance(protocol.Action{Type: protocol.ActionRemoveFirm, Firm: 5}, f.BuildBeaconChange(stakes)))
	f.RequireResult(protocol.ResultDuplicateKey, buildAdmission(copied))
	_, fresh := f.GenerateFirmKey(protocol.RoleAdministration)
	f.RequireNoPosition(f.BuildAdministration(5, ledgertest.BuildKeyAction(protocol.ActionAddKey, fresh)))
	f.RequireResult(protocol.ResultSettled, buildAdmission(fresh))
}
