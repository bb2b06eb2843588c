package ledger

import (
	"crypto/ed25519"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"github.com/dovetail-clearing/dovetail/internal/devnet"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/require"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

func (f *fixture) buildProvenAddition(firm protocol.FirmID, role protocol.KeyRole, secret ed25519.PrivateKey) protocol.Action {
	key := getFirmKey(role, secret)
	return protocol.Action{Type: protocol.ActionAddProvenKey, Key: key, KeyProof: signature.Sign(secret, f.network.DigestKeyPossession(firm, key))}
}

// buildReplacement returns new keys for the validator id, with a registration made for the validator intended.
func (f *fixture) buildReplacement(id, intended protocol.ValidatorID) (protocol.Action, *keys.Validator) {
	validator, file, err := keys.GenerateRegistration(f.source, f.genesis.Parameters.NetworkName, f.Head().Registry.Validators[intended].Keys.Signing)
	require.NoError(f.t, err)
	return protocol.Action{Type: protocol.ActionReplaceValidatorKeys, Validator: id, Keys: file.Keys, Rotation: &file.Rotations[0].Proof}, validator
}

// buildValidRotation rotates the keys of firm's only validator.
func (f *fixture) buildValidRotation(firm protocol.FirmID) *protocol.Transaction {
	action, _ := f.buildReplacement(protocol.ValidatorID(firm), protocol.ValidatorID(firm))
	return f.buildAdministration(firm, action)
}

func buildClosure(first protocol.AccountID, count uint32) protocol.Action {
	return protocol.Action{Type: protocol.ActionCloseAccounts, Account: first, Count: count}
}

func (f *fixture) requireResults(expected []protocol.Result, transactions ...*protocol.Transaction) {
	f.t.Helper()
	if results := f.commitTransactions(transactions...); !slices.Equal(results, expected) {
		f.t.Fatalf("results are %v, expected %v", results, expected)
	}
}

func TestVersion1LacksTheActionsOfVersion2(t *testing.T) {
	f := newFixtureOfVersion(t, protocol.Version1, smallLimits)
	secret, _ := generateFirmKey(f, protocol.RolePayment)
	replacement, _ := f.buildReplacement(1, 1)
	for _, action := range []protocol.Action{f.buildProvenAddition(1, protocol.RolePayment, secret), replacement, buildClosure(newAccount(1, firstEuroAccount), 1)} {
		f.requireResult(protocol.ResultMalformedOperation, f.buildAdministration(1, action))
		f.requireResult(protocol.ResultMalformedOperation, f.buildGovernance(action))
	}
}

func TestAnotherFirmCannotRegisterAPendingFirmKey(t *testing.T) {
	const unproven = protocol.ResultInvalidPossessionProof
	f := newFixtureOfVersion(t, protocol.Version1, smallLimits)
	secret, key := generateFirmKey(f, protocol.RolePayment)
	addition := buildKeyAction(protocol.ActionAddKey, key)
	revocation := buildKeyAction(protocol.ActionRevokeKey, getFirmKey(protocol.RolePayment, f.secrets.Firms[1].Payment))
	f.requireResults([]protocol.Result{protocol.ResultSettled, protocol.ResultDuplicateKey}, f.buildAdministration(2, addition), f.buildAdministration(1, addition, revocation))

	f = newFixtureOfVersion(t, protocol.Version2, smallLimits)
	proven := f.buildProvenAddition(1, protocol.RolePayment, secret)
	otherRole := proven
	otherRole.Key.Role = protocol.RoleAccess
	f.requireResults([]protocol.Result{unproven, unproven, unproven, protocol.ResultSettled},
		f.buildAdministration(2, addition), f.buildAdministration(2, proven), f.buildAdministration(1, otherRole), f.buildAdministration(1, proven, revocation))
	f.requireNoPosition(f.buildPayment(f.newTransfer(newAccount(1, 0), newAccount(2, 0), 1)))
	f.requireResult(protocol.ResultSettled, f.finishTransaction(protocol.Transaction{Firm: 1, Transfers: []protocol.Transfer{f.newTransfer(newAccount(1, 0), newAccount(2, 0), 1)}}, secret))
	// A proof does not make a used or revoked key available.
	f.requireResult(protocol.ResultDuplicateKey, f.buildAdministration(2, f.buildProvenAddition(2, protocol.RolePayment, secret)))
	f.requireResult(protocol.ResultDuplicateKey, f.buildAdministration(1, f.buildProvenAddition(1, protocol.RolePayment, f.secrets.Firms[1].Payment)))
}

func TestAnotherFirmCannotRegisterAnyPendingValidatorKey(t *testing.T) {
	f := newFixtureOfVersion(t, protocol.Version2, smallLimits)
	pending, pendingSecrets := f.buildReplacement(1, 1)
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
		action, secrets := f.buildReplacement(2, 2)
		transportSigner, transportKey := generateTransportKey(f)
		action.Keys.Transport, action.Rotation.TransportSigner = transportKey, keys.GetPublicKey(transportSigner)
		expected := protocol.ResultSettled
		if copyKey != nil {
			copyKey(&action)
			expected = protocol.ResultInvalidPossessionProof
		}
		digest := action.Keys.DigestRotation(f.genesis.Parameters.NetworkName, f.Head().Registry.Validators[2].Keys.Signing)
		action.Rotation.Signing, action.Rotation.VRF = signature.Sign(secrets.Signing, digest), signature.Sign(secrets.VRF, digest)
		action.Rotation.Transport, action.Rotation.BLS = signature.Sign(transportSigner, digest), secrets.BLS.ProvePossession(digest)
		f.requireResult(expected, f.buildAdministration(2, action))
	}
	f.requireResult(protocol.ResultInvalidPossessionProof, f.buildAdministration(2, buildRotation(2, pendingSecrets)))
	f.requireResult(protocol.ResultSettled, f.buildAdministration(1, pending))
	if actual := f.Head().Registry.Validators[1].Keys; actual != pendingSecrets.Public() {
		t.Errorf("validator 1 has keys %v, expected %v", actual, pendingSecrets.Public())
	}
	f.requireResult(protocol.ResultDuplicateKey, f.buildAdministration(2, f.buildProvenAddition(2, protocol.RolePayment, f.secrets.Validators[1].Signing)))
}

func generateTransportKey(f *fixture) (ed25519.PrivateKey, protocol.PublicKey) {
	signer := require.Value(keys.GenerateSigner(f.source))
	public, _ := x25519.EdPublicKeyToX25519([]byte(signer[ed25519.SeedSize:]))
	return signer, protocol.PublicKey(public)
}

func TestRegistrationRotatesOnlyTheValidatorThatItNames(t *testing.T) {
	for version, expected := range map[protocol.Version]protocol.Result{protocol.Version1: protocol.ResultSettled, protocol.Version2: protocol.ResultInvalidPossessionProof} {
		f := newFixtureOfVersion(t, version, smallLimits)
		f.requireResult(protocol.ResultSettled, f.buildGovernance(buildAddition(1, 1, generateValidator(f))))
		action, secrets := f.buildReplacement(testFirmCount, 1)
		if !version.Rules().RequiresKeyProofs {
			action = buildRotation(testFirmCount, secrets)
		}
		f.requireResult(expected, f.buildAdministration(1, action))
	}
}

func TestClosedAccountTakesNoPaymentAndKeepsItsHistory(t *testing.T) {
	f := newFixtureOfVersion(t, protocol.Version2, smallLimits)
	account, other := newAccount(1, 3), newAccount(2, 0)
	closeRange := func(first protocol.AccountID, count uint32) *protocol.Transaction {
		return f.buildAdministration(1, buildClosure(first, count))
	}
	overdraft := f.newTransfer(newAccount(1, firstEuroAccount+4), newAccount(2, firstEuroAccount), 1)
	overdraft.Currency = euro
	f.requireResult(protocol.ResultSettled, f.buildPayment(overdraft))
	before := codec.Encode(f.Head().Registry)
	f.requireResult(protocol.ResultAccountNotEmpty, closeRange(account, 1))
	f.requireResult(protocol.ResultAccountNotEmpty, closeRange(newAccount(1, firstEuroAccount), 5))
	f.requireResult(protocol.ResultUnknownAccount, closeRange(newAccount(1, firstEuroAccount-1), 2))
	f.requireResult(protocol.ResultActionNotPermitted, closeRange(newAccount(2, firstEuroAccount+1), 1))
	f.requireResult(protocol.ResultInvalidAction, closeRange(account, 0))
	f.requireResult(protocol.ResultLimitExceeded, closeRange(account, math.MaxUint32))
	f.requireResult(protocol.ResultAccountNotEmpty, f.buildAdministration(1, buildClosure(newAccount(1, firstEuroAccount), 1), buildClosure(account, 1)))
	if !slices.Equal(before, codec.Encode(f.Head().Registry)) {
		t.Fatal("a rejected closure changed the registry")
	}

	f.requireResults([]protocol.Result{protocol.ResultSettled, protocol.ResultSettled, protocol.ResultUnknownCreditAccount},
		f.buildPayment(f.newTransfer(account, other, initialBalance)), closeRange(account, 1), f.buildPayment(f.newTransfer(other, account, 1)))
	f.commitUntil(f.Head().Header.Height + 2*testEpochRounds)
	f.reopen()
	f.requireResult(protocol.ResultUnknownDebitAccount, f.buildPayment(f.newTransfer(account, other, 1)))
	f.requireResult(protocol.ResultUnknownAccount, f.buildGovernance(buildAdjustment(protocol.ActionFund, account, 1)))
	f.requireResult(protocol.ResultAccountExists, f.buildAdministration(1, buildOpening(account, 1)))
	f.requireResult(protocol.ResultSettled, closeRange(account, 1))
	f.requireResult(protocol.ResultSettled, f.buildPayment(f.newTransfer(account-1, account+1, 1)))
	if state, _, err := f.GetAccount(account); err != nil || !state.IsClosed || state.Balance != 0 {
		t.Errorf("account is %+v with error %v, expected closed and empty", state, err)
	}
	if page := require.Value(f.ReadFeed(1, 0, 10)); !slices.ContainsFunc(page.Movements, func(movement Movement) bool { return movement.Account == account }) {
		t.Errorf("the feed %+v lacks the movement of the closed account", page)
	}
}

func TestClosedIntervalsMatchASet(t *testing.T) {
	f := newFixture(t, smallLimits)
	for range 200 {
		registry, expected := Registry{Firms: make([]Firm, 1)}, make(map[protocol.AccountID]bool)
		closed := &registry.Firms[0].closedAccounts
		for range 8 {
			first, count := protocol.AccountID(f.random.IntN(30)), protocol.AccountID(1+f.random.IntN(5))
			*closed = mergeInterval(*closed, accountInterval{first, first + count - 1})
			for offset := range count {
				expected[first+offset] = true
			}
		}
		runCount := 0
		for account := range protocol.AccountID(40) {
			if registry.IsAccountClosed(account) != expected[account] {
				t.Fatalf("intervals are %v, but account %d has closed %t", *closed, account, expected[account])
			}
			if expected[account] && !expected[account+1] {
				runCount++
			}
		}
		if len(*closed) != runCount {
			t.Fatalf("intervals are %v, expected %d", *closed, runCount)
		}
	}
}

// newUnevenFixture has 80 firms. The last 40 share about a fifth of the stake equally.
func newUnevenFixture(t testing.TB, version protocol.Version, validatorCount int) *fixture {
	spec := devnet.NewSpec(validatorCount)
	spec.Seed, spec.ProtocolVersion, spec.FirmCount = 1, version, 80
	for index := range spec.Validators {
		spec.Validators[index].Firm = protocol.FirmID(index % 80)
		spec.Validators[index].Stake = []uint64{400, 100}[index%80/40]
	}
	secrets, disk := require.Value(devnet.Generate(spec)), memfs.New()
	require.NoError(t, Init(disk, testDirectory, secrets.Genesis))
	return openFixtureAt(t, disk, testDirectory, secrets, largeLimits)
}

func TestWorkLimitFollowsStakeFromVersion2(t *testing.T) {
	// An opening takes 5 units. Firm 0 has 2% of stake, and firm 79 has 0.5%.
	for version, expectedCounts := range map[protocol.Version][2]int{protocol.Version1: {200, 200}, protocol.Version2: {(64 + 20) / 5, (64 + 5) / 5}} {
		f := newUnevenFixture(t, version, 80)
		for index, firm := range []protocol.FirmID{0, 79} {
			var flood []*protocol.Transaction
			for number := range uint64(210) {
				flood = append(flood, f.buildAdministration(firm, buildOpening(newAccount(firm, 5000+number), 1)))
			}
			if count := slices.Index(f.commitTransactions(flood...), protocol.ResultLimitExceeded); count != expectedCounts[index] {
				t.Errorf("version %s: %d operations of firm %d settled, expected %d", version, count, firm, expectedCounts[index])
			}
		}
	}
}

func TestSmallestFirmCanStillRotateAndSubmitAProposal(t *testing.T) {
	f := newUnevenFixture(t, protocol.Version2, 80)
	f.requireResult(protocol.ResultSettled, f.buildValidRotation(79))
	governance := f.approveProposal(f.buildProposal(buildAdjustment(protocol.ActionFund, newAccount(1, 0), 1)), 80)
	f.requireResult(protocol.ResultSettled, f.buildOperation(79, protocol.OperationGovernance, codec.Encode(governance)))
}

func TestFailingProposalRunsOnceInABlockFromVersion2(t *testing.T) {
	const failure = protocol.ResultUnknownValidator
	for version, repetition := range map[protocol.Version]protocol.Result{protocol.Version1: failure, protocol.Version2: protocol.ResultLimitExceeded} {
		f := newFixtureOfVersion(t, version, smallLimits)
		proposal := f.buildProposal(protocol.Action{Type: protocol.ActionRemoveValidator, Validator: 77})
		submit := func(firm protocol.FirmID, approvalCount int) *protocol.Transaction {
			return f.buildOperation(firm, protocol.OperationGovernance, codec.Encode(f.approveProposal(proposal, approvalCount)))
		}
		// Neither a copy without approvals, nor another proposal's failure, blocks a proposal.
		f.requireResults([]protocol.Result{protocol.ResultInsufficientApproval, failure, repetition, protocol.ResultSettled},
			submit(1, 1), submit(2, 5), submit(3, 5), f.buildGovernance(buildAdjustment(protocol.ActionFund, newAccount(1, 0), 1)))
	}
}

// BenchmarkFortySmallFirmsAtTheWorkLimit executes one block in which each of them sends the most costly
// operation, a valid key rotation, 25 times.
func BenchmarkFortySmallFirmsAtTheWorkLimit(b *testing.B) {
	for _, version := range []protocol.Version{protocol.Version1, protocol.Version2} {
		b.Run(fmt.Sprint("version=", version), func(b *testing.B) {
			f := newUnevenFixture(b, version, 2000)
			var batches []*protocol.Batch
			for firm := protocol.FirmID(40); firm < 80; firm++ {
				var flood []*protocol.Transaction
				for id := protocol.ValidatorID(firm); id < 2000; id += 80 {
					action, secrets := f.buildReplacement(id, id)
					if !version.Rules().RequiresKeyProofs {
						action = buildRotation(id, secrets)
					}
					flood = append(flood, f.buildAdministration(firm, action))
				}
				batches = append(batches, f.buildBatch(flood...))
			}
			for b.Loop() {
				require.Value(f.executeBlock(nil, batches...))
			}
		})
	}
}
