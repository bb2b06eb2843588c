package ledger

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/devnet"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/require"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// maxFirmWork is the work limit of protocol version 1.
const maxFirmWork = 1000

func generateValidator(f *fixture) *keys.Validator {
	validator, err := keys.GenerateValidator(f.source)
	require.NoError(f.t, err)
	return validator
}

func generateFirmKey(f *fixture, role protocol.KeyRole) (ed25519.PrivateKey, protocol.FirmKey) {
	key, err := keys.GenerateSigner(f.source)
	require.NoError(f.t, err)
	return key, protocol.FirmKey{Role: role, PublicKey: keys.GetPublicKey(key)}
}

func getFirmKey(role protocol.KeyRole, key ed25519.PrivateKey) protocol.FirmKey {
	return protocol.FirmKey{Role: role, PublicKey: keys.GetPublicKey(key)}
}

func buildRotation(id protocol.ValidatorID, validator *keys.Validator) protocol.Action {
	registration := validator.BuildRegistration(getTestNetwork().Genesis.Parameters.NetworkName)
	return protocol.Action{Type: protocol.ActionRotateValidatorKeys, Validator: id, Keys: registration.Keys, Possession: registration.Possession}
}

func buildAddition(firm protocol.FirmID, stake uint64, validator *keys.Validator) protocol.Action {
	action := buildRotation(testFirmCount, validator)
	action.Type, action.Firm, action.Stake, action.Address = protocol.ActionAddValidator, firm, stake, "validator.example:7000"
	return action
}

func buildBeaconChange(f *fixture, stakes map[protocol.FirmID]uint64) protocol.Action {
	beacon, _, err := devnet.DealBeaconKey(stakes, f.source)
	require.NoError(f.t, err)
	return protocol.Action{Type: protocol.ActionSetBeaconKey, Beacon: beacon}
}

func buildAdjustment(actionType protocol.ActionType, account protocol.AccountID, amount protocol.Amount) protocol.Action {
	return protocol.Action{Type: actionType, Account: account, Currency: dollar, Amount: amount}
}

func buildOpening(first protocol.AccountID, count uint32) protocol.Action {
	return protocol.Action{Type: protocol.ActionOpenAccounts, Account: first, Count: count, Currency: dollar}
}

type rejection struct {
	name        string
	expected    protocol.Result
	transaction *protocol.Transaction
}

// listRejections returns transactions that fail at genesis, with every result but firm_suspended.
func listRejections(f *fixture) []rejection {
	firm := f.secrets.Firms[1]
	account, other, unknown := newAccount(1, 0), newAccount(2, 0), newAccount(1, 9999)
	fund := buildAdjustment(protocol.ActionFund, account, 5)
	own := func(actions ...protocol.Action) *protocol.Transaction { return f.buildAdministration(1, actions...) }
	pay := func(debit, credit protocol.AccountID, amount protocol.Amount) *protocol.Transaction {
		return f.buildPayment(f.newTransfer(debit, credit, amount))
	}
	edit := func(change func(*protocol.Governance)) *protocol.Transaction {
		governance := f.approveProposal(f.buildProposal(fund), 5)
		change(governance)
		return f.wrapGovernance(governance)
	}
	_, paymentKey := generateFirmKey(f, protocol.RolePayment)
	_, administrationKey := generateFirmKey(f, protocol.RoleAdministration)
	overflow := protocol.Transfer{ID: f.newID(), Debit: newAccount(0, fullAccount+1), Credit: newAccount(0, fullAccount), Currency: pound, Amount: 11}
	reusedSigning, reusedBLS, sharedKey := generateValidator(f), generateValidator(f), generateValidator(f)
	reusedSigning.Signing, reusedBLS.BLS, sharedKey.VRF = firm.Payment, f.secrets.Validators[2].BLS, sharedKey.Signing
	var manyKeys []protocol.Action
	for range protocol.MaxFirmKeys {
		_, key := generateFirmKey(f, protocol.RoleAccess)
		manyKeys = append(manyKeys, protocol.Action{Type: protocol.ActionAddKey, Key: key})
	}
	invalidBeacon := protocol.BeaconKey{Commitments: make([]protocol.BLSPublicKey, 1), ShareFirms: []protocol.FirmID{0}}
	return []rejection{
		{"overdraft", protocol.ResultInsufficientFunds, pay(account, other, initialBalance+1)},
		{"unknown debit", protocol.ResultUnknownDebitAccount, pay(unknown, other, 1)},
		{"credit of an unknown firm", protocol.ResultUnknownCreditAccount, pay(account, newAccount(math.MaxUint16, 1), 1)},
		{"other currency", protocol.ResultCurrencyMismatch, pay(account, newAccount(2, firstEuroAccount), 1)},
		{"credit overflow", protocol.ResultBalanceOverflow, f.buildPayment(overflow)},
		{"undecodable payload", protocol.ResultMalformedOperation, f.buildOperation(1, protocol.OperationAdministration, []byte{0, 1, 99})},
		{"unknown kind", protocol.ResultMalformedOperation, f.buildOperation(1, 9, []byte{0, 0})},
		{"repeated approval", protocol.ResultMalformedOperation, edit(func(g *protocol.Governance) { g.Approvals[4] = g.Approvals[3] })},
		{"funding without governance", protocol.ResultActionNotPermitted, own(fund)},
		{"administration by governance", protocol.ResultActionNotPermitted, f.buildGovernance(buildOpening(newAccount(0, 5000), 1))},
		{"accounts of another firm", protocol.ResultActionNotPermitted, own(buildOpening(newAccount(2, 5000), 1))},
		{"validator of another firm", protocol.ResultActionNotPermitted, own(buildRotation(2, generateValidator(f)))},
		{"exactly two thirds", protocol.ResultInsufficientApproval, f.wrapGovernance(f.approveProposal(f.buildProposal(fund), 4))},
		{"invalid signature", protocol.ResultInsufficientApproval, edit(func(g *protocol.Governance) { g.Approvals[0].Signature[3]++ })},
		{"altered proposal", protocol.ResultInsufficientApproval, edit(func(g *protocol.Governance) { g.Proposal.Actions[0].Amount++ })},
		{"approval with another firm's key", protocol.ResultInsufficientApproval, edit(func(g *protocol.Governance) { g.Approvals[4], g.Approvals[4].Firm = g.Approvals[3], 4 })},
		{"approval with a payment key", protocol.ResultInsufficientApproval, edit(func(g *protocol.Governance) {
			g.Approvals[1].PublicKey, g.Approvals[1].Signature = keys.GetPublicKey(firm.Payment), signature.Sign(firm.Payment, g.Proposal.Digest(f.network))
		})},
		{"future sequence", protocol.ResultWrongSequence, f.wrapGovernance(f.approveProposal(protocol.Proposal{Sequence: 7, Expiry: math.MaxInt64}, 6))},
		{"expired proposal", protocol.ResultProposalExpired, f.wrapGovernance(f.approveProposal(protocol.Proposal{Expiry: 999}, 6))},
		{"unknown firm", protocol.ResultUnknownFirm, f.buildGovernance(fund, protocol.Action{Type: protocol.ActionSuspendFirm, Firm: 77})},
		{"validator of an unknown firm", protocol.ResultUnknownFirm, f.buildGovernance(buildAddition(77, 1, generateValidator(f)))},
		{"unknown validator", protocol.ResultUnknownValidator, f.buildGovernance(protocol.Action{Type: protocol.ActionSetStake, Validator: 77, Stake: 1})},
		{"funding an unknown account", protocol.ResultUnknownAccount, f.buildGovernance(buildAdjustment(protocol.ActionFund, unknown, 1))},
		{"defunding too much", protocol.ResultInsufficientFunds, f.buildGovernance(fund, buildAdjustment(protocol.ActionDefund, account, initialBalance+6))},
		{"funding overflow", protocol.ResultBalanceOverflow, f.buildGovernance(buildAdjustment(protocol.ActionFund, account, math.MaxInt64))},
		{"funding another currency", protocol.ResultCurrencyMismatch, f.buildGovernance(buildAdjustment(protocol.ActionFund, newAccount(1, firstEuroAccount), 1))},
		{"negative funding", protocol.ResultInvalidAction, f.buildGovernance(buildAdjustment(protocol.ActionFund, account, -1))},
		{"negative credit limit", protocol.ResultInvalidAction, f.buildGovernance(buildAdjustment(protocol.ActionSetCreditLimit, account, -1))},
		{"unknown key", protocol.ResultUnknownKey, own(protocol.Action{Type: protocol.ActionRevokeKey, Key: paymentKey})},
		{"range that ends in existing accounts", protocol.ResultAccountExists, own(buildOpening(newAccount(1, 50), 51))},
		{"range around existing accounts", protocol.ResultAccountExists, own(buildOpening(newAccount(1, 50), 1000))},
		{"range that starts in existing accounts", protocol.ResultAccountExists, own(buildOpening(newAccount(1, dollarAccountCount-1), 2))},
		{"range into the next firm", protocol.ResultInvalidAction, own(buildOpening(newAccount(1, protocol.MaxAccountNumber), 2))},
		{"empty range", protocol.ResultInvalidAction, own(buildOpening(unknown, 0))},
		{"key of another firm", protocol.ResultDuplicateKey, own(protocol.Action{Type: protocol.ActionAddKey, Key: getFirmKey(protocol.RoleAccess, f.secrets.Firms[2].Payment)})},
		{"validator key as firm key", protocol.ResultDuplicateKey, own(protocol.Action{Type: protocol.ActionAddKey, Key: getFirmKey(protocol.RolePayment, f.secrets.Validators[1].Signing)})},
		{"revoked key", protocol.ResultDuplicateKey, own(protocol.Action{Type: protocol.ActionAddKey, Key: paymentKey}, protocol.Action{Type: protocol.ActionRevokeKey, Key: paymentKey}, protocol.Action{Type: protocol.ActionAddKey, Key: paymentKey})},
		{"firm key as validator key", protocol.ResultDuplicateKey, own(buildRotation(1, reusedSigning))},
		{"BLS key of another validator", protocol.ResultDuplicateKey, own(buildRotation(1, reusedBLS))},
		{"one key in two roles", protocol.ResultDuplicateKey, own(buildRotation(1, sharedKey))},
		{"unchanged keys", protocol.ResultDuplicateKey, own(buildRotation(1, f.secrets.Validators[1]))},
		{"small-order key", protocol.ResultInvalidKey, own(protocol.Action{Type: protocol.ActionAddKey, Key: protocol.FirmKey{Role: protocol.RolePayment}})},
		{"zero validator keys", protocol.ResultInvalidKey, own(protocol.Action{Type: protocol.ActionRotateValidatorKeys, Validator: 1})},
		{"invalid beacon commitment", protocol.ResultInvalidKey, f.buildGovernance(protocol.Action{Type: protocol.ActionSetBeaconKey, Beacon: invalidBeacon})},
		{"missing possession proof", protocol.ResultInvalidPossessionProof, own(protocol.Action{Type: protocol.ActionRotateValidatorKeys, Validator: 1, Keys: generateValidator(f).Public()})},
		{"stake without a new beacon key", protocol.ResultBeaconBoundViolated, f.buildGovernance(protocol.Action{Type: protocol.ActionSetStake, Validator: 1, Stake: 1_000_000})},
		{"beacon key of one firm", protocol.ResultBeaconBoundViolated, f.buildGovernance(buildBeaconChange(f, map[protocol.FirmID]uint64{1: 1}))},
		{"last administration key", protocol.ResultLastAdministrationKey, own(protocol.Action{Type: protocol.ActionRevokeKey, Key: getFirmKey(protocol.RoleAdministration, firm.Administration)})},
		{"firm without administration key", protocol.ResultLastAdministrationKey, f.buildGovernance(protocol.Action{Type: protocol.ActionAdmitFirm, Firm: testFirmCount, Name: "new", FirmKeys: []protocol.FirmKey{paymentKey}})},
		{"used firm ID", protocol.ResultInvalidAction, f.buildGovernance(protocol.Action{Type: protocol.ActionAdmitFirm, Firm: 1, Name: "new", FirmKeys: []protocol.FirmKey{administrationKey}})},
		{"too many keys", protocol.ResultLimitExceeded, f.buildAdministration(3, manyKeys...)},
		{"address without port", protocol.ResultInvalidAction, own(protocol.Action{Type: protocol.ActionSetAddress, Validator: 1, Address: "example.com"})},
		{"zero stake", protocol.ResultInvalidAction, f.buildGovernance(protocol.Action{Type: protocol.ActionSetStake, Validator: 1})},
		{"total stake overflow", protocol.ResultInvalidAction, f.buildGovernance(protocol.Action{Type: protocol.ActionSetStake, Validator: 1, Stake: protocol.MaxTotalStake})},
	}
}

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
	f := newFixtureOfVersion(t, version, smallLimits)
	before := codec.Encode(f.Head().Registry)
	for _, rejection := range listRejections(f) {
		if version.Rules().RequiresKeyProofs && hasUnprovenKey(rejection.transaction) {
			continue
		}
		if results := f.commitTransactions(rejection.transaction); !slices.Equal(results, []protocol.Result{rejection.expected}) {
			t.Errorf("%s gives %v, expected %v", rejection.name, results, rejection.expected)
		}
		if !slices.Equal(before, codec.Encode(f.Head().Registry)) {
			t.Fatalf("%s changed the registry", rejection.name)
		}
	}
	f.requireBalance(newAccount(1, 0), initialBalance)
	for firm := range protocol.FirmID(testFirmCount) {
		if page, err := f.ReadFeed(firm, 0, 10); err != nil || len(page.Movements) > 0 {
			t.Errorf("the feed of firm %d is %+v with error %v, expected no movement", firm, page, err)
		}
	}
}

func TestRegistrationAndRotationRejectMissingOrMismatchedPossessionProof(t *testing.T) {
	f := newFixtureOfVersion(t, protocol.Version1, smallLimits)
	added, rotated := generateValidator(f), generateValidator(f)
	stakes := f.genesis.Snapshot.SumFirmStakes()
	stakes[1]++
	submit := map[*keys.Validator]func(protocol.BLSSignature) *protocol.Transaction{
		added: func(proof protocol.BLSSignature) *protocol.Transaction {
			action := buildAddition(1, 1, added)
			action.Possession = proof
			return f.buildGovernance(action, buildBeaconChange(f, stakes))
		},
		rotated: func(proof protocol.BLSSignature) *protocol.Transaction {
			action := buildRotation(1, rotated)
			action.Possession = proof
			return f.buildAdministration(1, action)
		},
	}
	for _, validator := range []*keys.Validator{added, rotated} {
		otherKeys := *validator
		otherKeys.Signing = generateValidator(f).Signing
		for _, proof := range []protocol.BLSSignature{
			{}, {0xc0}, // missing, and the identity
			buildRotation(1, generateValidator(f)).Possession,
			buildRotation(1, &otherKeys).Possession,
			validator.BuildRegistration("another network").Possession,
		} {
			f.requireResult(protocol.ResultInvalidPossessionProof, submit[validator](proof))
		}
		f.requireResult(protocol.ResultSettled, submit[validator](buildRotation(1, validator).Possession))
	}
}

func TestApprovalCannotBeReplayed(t *testing.T) {
	f := newFixture(t, smallLimits)
	governance := f.approveProposal(f.buildProposal(buildAdjustment(protocol.ActionFund, newAccount(1, 0), 5)), 6)
	governance.Approvals[2].Signature[0]++
	first := f.wrapGovernance(governance)
	if results := f.commitTransactions(first, first, f.wrapGovernance(governance)); !slices.Equal(results, []protocol.Result{protocol.ResultSettled, protocol.ResultWrongSequence}) {
		t.Fatalf("results are %v, expected settled and wrong_sequence", results)
	}
	f.commitUntil(6)
	f.reopen()
	f.requireResult(protocol.ResultWrongSequence, f.wrapGovernance(governance))
	f.requireBalance(newAccount(1, 0), initialBalance+5)
}

func TestKeyRevocationAppliesInsideTheBlock(t *testing.T) {
	f := newFixture(t, smallLimits)
	newSecret, _ := generateFirmKey(f, protocol.RolePayment)
	before, after := f.newTransfer(newAccount(1, 0), newAccount(2, 0), 1), f.newTransfer(newAccount(1, 0), newAccount(2, 0), 10)
	rotation := f.buildAdministration(1,
		protocol.Action{Type: protocol.ActionRevokeKey, Key: getFirmKey(protocol.RolePayment, f.secrets.Firms[1].Payment)},
		f.buildProvenAddition(1, protocol.RolePayment, newSecret))
	if results := f.commitTransactions(f.buildPayment(before), rotation, f.buildPayment(after)); len(results) != 2 {
		t.Fatalf("results are %v, expected none for the revoked key", results)
	}
	// The unauthorized transfer consumed no ID, and the settled one stays settled under the new key.
	f.requireResult(protocol.ResultSettled, f.finishTransaction(protocol.Transaction{Firm: 1, Transfers: []protocol.Transfer{before, after}}, newSecret))
	f.requireBalance(newAccount(1, 0), initialBalance-11)
}

func TestRegistryChangeReachesTheSnapshotTwoEpochsLater(t *testing.T) {
	f := newFixture(t, smallLimits)
	f.commitUntil(testEpochRounds - 1)
	stakes := f.genesis.Snapshot.SumFirmStakes()
	stakes[5] = 9000
	f.requireResult(protocol.ResultSettled, f.buildGovernance(protocol.Action{Type: protocol.ActionSetStake, Validator: 5, Stake: 9000}, buildBeaconChange(f, stakes)))
	// Approvals count the stake in force, in which firms 0 to 4 still hold five sixths.
	f.requireResult(protocol.ResultSettled, f.buildGovernance())
	f.requireResult(protocol.ResultSettled, f.buildValidRotation(2))
	var changes []string
	for _, change := range f.Head().Registry.ListPendingChanges(1) {
		changes = append(changes, fmt.Sprint(change.Epoch, change.Type, change.Validator.ID))
	}
	if expected := []string{"2 set_stake 5", "2 set_beacon_key 0", "3 rotate_validator_keys 2"}; !slices.Equal(changes, expected) {
		t.Errorf("pending changes are %q, expected %q", changes, expected)
	}
	f.commitUntil(2 * testEpochRounds)
	f.requireResult(protocol.ResultInsufficientApproval, f.buildGovernance())
	f.commitUntil(7 * testEpochRounds)
	f.reopen()
	for height := uint64(1); height <= 7*testEpochRounds; height++ {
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
	if _, err := f.GetSnapshot(9); !errors.Is(err, ErrNotFound) {
		t.Errorf("a snapshot that is not yet fixed gives %v, expected ErrNotFound", err)
	}
}

func TestFirmIsAdmittedSuspendedAndRemoved(t *testing.T) {
	f := newFixture(t, smallLimits)
	administration, administrationKey := generateFirmKey(f, protocol.RoleAdministration)
	payment, paymentKey := generateFirmKey(f, protocol.RolePayment)
	secrets := *f.secrets
	secrets.Firms = append(slices.Clone(secrets.Firms), devnet.Firm{Payment: payment, Administration: administration})
	f.secrets = &secrets
	const firm = testFirmCount
	account, other := newAccount(firm, 3), newAccount(1, 0)
	stakes := f.genesis.Snapshot.SumFirmStakes()
	stakes[firm] = 100
	f.requireResult(protocol.ResultSettled, f.buildGovernance(
		protocol.Action{Type: protocol.ActionAdmitFirm, Firm: firm, Name: "new", FirmKeys: []protocol.FirmKey{administrationKey, paymentKey}},
		buildAddition(firm, 100, generateValidator(f)), buildBeaconChange(f, stakes)))
	f.requireResult(protocol.ResultSettled, f.buildAdministration(firm, buildOpening(account-1, 1), buildOpening(account, math.MaxUint32-1),
		protocol.Action{Type: protocol.ActionSetAddress, Validator: testFirmCount, Address: "[::1]:9"}))
	if registry := f.Head().Registry; len(registry.Firms[firm].Accounts) != 1 || registry.Validators[testFirmCount].Address != "[::1]:9" {
		t.Errorf("ranges are %v and the address is %s, expected one range and [::1]:9", registry.Firms[firm].Accounts, registry.Validators[testFirmCount].Address)
	}
	f.requireResult(protocol.ResultSettled, f.buildGovernance(buildAdjustment(protocol.ActionFund, account, 30), buildAdjustment(protocol.ActionSetCreditLimit, account, 20)))
	f.reopen()
	f.requireResult(protocol.ResultInsufficientFunds, f.buildPayment(f.newTransfer(account, other, 51)))
	f.requireResult(protocol.ResultSettled, f.buildPayment(f.newTransfer(account, other, 50)))
	f.requireResult(protocol.ResultSettled, f.buildGovernance(protocol.Action{Type: protocol.ActionSuspendFirm, Firm: firm}))
	f.requireResult(protocol.ResultFirmSuspended, f.buildPayment(f.newTransfer(account, other, 1)))
	f.requireResult(protocol.ResultFirmSuspended, f.buildPayment(f.newTransfer(other, account, 1)))
	f.requireResult(protocol.ResultSettled, f.buildGovernance(protocol.Action{Type: protocol.ActionResumeFirm, Firm: firm}))
	f.requireResult(protocol.ResultSettled, f.buildPayment(f.newTransfer(other, account, 25)))
	delete(stakes, firm)
	f.requireResult(protocol.ResultSettled, f.buildGovernance(protocol.Action{Type: protocol.ActionRemoveFirm, Firm: firm}, buildBeaconChange(f, stakes)))
	f.requireNoPosition(f.buildPayment(f.newTransfer(account, other, 1)))
	f.requireResult(protocol.ResultFirmSuspended, f.buildPayment(f.newTransfer(other, account, 1)))
	f.requireResult(protocol.ResultSettled, f.buildGovernance(buildAdjustment(protocol.ActionDefund, account, 5)))
	f.requireResult(protocol.ResultUnknownValidator, f.buildGovernance(protocol.Action{Type: protocol.ActionRemoveValidator, Validator: testFirmCount}))
	f.requireBalance(account, 0)
	f.commitUntil(6 * testEpochRounds)
	if count := len(f.Head().Registry.Snapshot.Validators); count != testFirmCount {
		t.Errorf("the snapshot has %d validators, expected %d", count, testFirmCount)
	}
}

func TestOneFirmsOperationsHaveAWorkLimitInEachBlock(t *testing.T) {
	f := newFixtureOfVersion(t, protocol.Version1, smallLimits)
	invalid := protocol.Action{Type: protocol.ActionRotateValidatorKeys, Validator: 1, Keys: generateValidator(f).Public()}
	var flood []*protocol.Transaction
	for range 500 {
		flood = append(flood, f.buildAdministration(1, invalid))
	}
	results := f.commitTransactions(append(flood, f.buildAdministration(2, buildOpening(newAccount(2, 5000), 1)))...)
	if first := slices.Index(results, protocol.ResultLimitExceeded); first != 18 || results[499] != protocol.ResultLimitExceeded || results[500] != protocol.ResultSettled {
		t.Fatalf("the limit applied from operation %d, expected 18, and another firm got %v", first, results[500])
	}
	f.requireResult(protocol.ResultSettled, f.buildAdministration(1, buildOpening(newAccount(1, 5000), 1)))
}

func TestLargeProposalSettlesButItsFailuresCannotBeRepeated(t *testing.T) {
	f := newFixture(t, smallLimits)
	actions := slices.Repeat([]protocol.Action{buildAdjustment(protocol.ActionFund, newAccount(1, 0), 1)}, 2*maxFirmWork)
	failing := append(slices.Clone(actions), protocol.Action{Type: protocol.ActionRemoveValidator, Validator: 77})
	if results := f.commitTransactions(f.buildGovernance(failing...), f.buildGovernance(failing...)); !slices.Equal(results, []protocol.Result{protocol.ResultUnknownValidator, protocol.ResultLimitExceeded}) {
		t.Fatalf("results are %v, expected unknown_validator and limit_exceeded", results)
	}
	f.requireResult(protocol.ResultSettled, f.buildGovernance(actions...))
	f.requireBalance(newAccount(1, 0), initialBalance+2*maxFirmWork)
	if page, err := f.ReadFeed(1, 0, MaxPageMovements); err != nil || len(page.Movements) != len(actions) {
		t.Fatalf("the feed has error %v, expected %d movements", err, len(actions))
	}
}

func TestDecodingOfARejectedOperationCountsAsWork(t *testing.T) {
	f := newFixture(t, smallLimits)
	actions := slices.Repeat([]protocol.Action{{Type: protocol.ActionSuspendFirm}}, protocol.MaxActions)
	payload := codec.Encode(&protocol.Administration{Actions: actions})
	unapproved := codec.Encode(&protocol.Governance{Proposal: f.buildProposal(actions...)})
	for name, operation := range map[string]protocol.Operation{
		"not permitted":  {Kind: protocol.OperationAdministration, Payload: payload},
		"malformed":      {Kind: protocol.OperationAdministration, Payload: payload[:len(payload)-1]},
		"wrong approval": {Kind: protocol.OperationGovernance, Payload: unapproved},
	} {
		var flood []*protocol.Transaction
		for range 20 {
			flood = append(flood, f.buildOperation(1, operation.Kind, operation.Payload))
		}
		if results := f.commitTransactions(flood...); results[10] != protocol.ResultLimitExceeded {
			t.Errorf("%s: operation 10 with %d bytes has result %s, expected limit_exceeded", name, len(operation.Payload), results[10])
		}
	}
}

func TestOpeningAccountsCopiesTheRangesOnceForEachOperation(t *testing.T) {
	f := newFixtureOfVersion(t, protocol.Version1, largeLimits)
	const actionCount = maxFirmWork - operationWork
	nextNumber := uint64(1 << 30)
	buildOpenings := func() *protocol.Batch {
		actions := make([]protocol.Action, actionCount)
		for index := range actions {
			nextNumber -= 2
			actions[index] = buildOpening(newAccount(1, nextNumber), 1)
		}
		return f.buildBatch(f.buildAdministration(1, actions...))
	}
	for range maxFirmAccountRanges/actionCount - 1 {
		f.commitBatches(buildOpenings())
	}
	batch, rangesBefore := buildOpenings(), slices.Clone(f.Head().Registry.Firms[1].Accounts)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	execution, err := f.executeBlock(nil, batch)
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	if count := len(execution.Registry.Firms[1].Accounts); count != len(rangesBefore)+actionCount || !slices.Equal(f.Head().Registry.Firms[1].Accounts, rangesBefore) {
		t.Fatalf("the execution has %d ranges, expected %d and an unchanged head", count, len(rangesBefore)+actionCount)
	}
	if byteCount := after.TotalAlloc - before.TotalAlloc; byteCount > 16<<20 {
		t.Errorf("one operation allocated %d bytes, expected under 16 MiB", byteCount)
	}
}
