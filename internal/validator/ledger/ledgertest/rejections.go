package ledgertest

import (
	"math"

	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/protocol"
)

type rejection struct {
	Name        string
	Expected    protocol.Result
	Transaction *protocol.Transaction
}

// BuildRejections returns transactions that fail at genesis, with every result but firm_suspended.
func (b *Builder) BuildRejections() []rejection {
	firm := b.Secrets.Firms[1]
	account, other, unknown := NewAccount(1, 0), NewAccount(2, 0), NewAccount(1, 9999)
	fund := BuildAdjustment(protocol.ActionFund, account, 5)
	own := func(actions ...protocol.Action) *protocol.Transaction { return b.BuildAdministration(1, actions...) }
	pay := func(debit, credit protocol.AccountID, amount protocol.Amount) *protocol.Transaction {
		return b.BuildPayment(b.NewTransfer(debit, credit, amount))
	}
	edit := func(change func(*protocol.Governance)) *protocol.Transaction {
		governance := b.ApproveProposal(b.BuildProposal(fund), 5)
		change(governance)
		return b.WrapGovernance(governance)
	}
	_, paymentKey := b.GenerateFirmKey(protocol.RolePayment)
	_, administrationKey := b.GenerateFirmKey(protocol.RoleAdministration)
	overflow := protocol.Transfer{ID: b.newID(), Debit: NewAccount(0, FullAccount+1), Credit: NewAccount(0, FullAccount), Currency: Pound, Amount: 11}
	reusedSigning, reusedBLS, sharedKey := b.GenerateValidator(), b.GenerateValidator(), b.GenerateValidator()
	reusedSigning.Signing, reusedBLS.BLS, sharedKey.VRF = firm.Payment, b.Secrets.Validators[2].BLS, sharedKey.Signing
	var manyKeys []protocol.Action
	for range protocol.MaxFirmKeys {
		_, key := b.GenerateFirmKey(protocol.RoleAccess)
		manyKeys = append(manyKeys, protocol.Action{Type: protocol.ActionAddKey, Key: key})
	}
	invalidBeacon := protocol.BeaconKey{Commitments: make([]protocol.BLSPublicKey, 1), ShareFirms: []protocol.FirmID{0}}
	return []rejection{
		{"overdraft", protocol.ResultInsufficientFunds, pay(account, other, InitialBalance+1)},
		{"unknown debit", protocol.ResultUnknownDebitAccount, pay(unknown, other, 1)},
		{"credit of an unknown firm", protocol.ResultUnknownCreditAccount, pay(account, NewAccount(math.MaxUint16, 1), 1)},
		{"other currency", protocol.ResultCurrencyMismatch, pay(account, NewAccount(2, FirstEuroAccount), 1)},
		{"credit overflow", protocol.ResultBalanceOverflow, b.BuildPayment(overflow)},
		{"undecodable payload", protocol.ResultMalformedOperation, b.BuildOperation(1, protocol.OperationAdministration, []byte{0, 1, 99})},
		{"unknown kind", protocol.ResultMalformedOperation, b.BuildOperation(1, 9, []byte{0, 0})},
		{"repeated approval", protocol.ResultMalformedOperation, edit(func(g *protocol.Governance) { g.Approvals[4] = g.Approvals[3] })},
		{"funding without governance", protocol.ResultActionNotPermitted, own(fund)},
		{"administration by governance", protocol.ResultActionNotPermitted, b.BuildGovernance(BuildOpening(NewAccount(0, 5000), 1))},
		{"accounts of another firm", protocol.ResultActionNotPermitted, own(BuildOpening(NewAccount(2, 5000), 1))},
		{"validator of another firm", protocol.ResultActionNotPermitted, own(BuildRotation(2, b.GenerateValidator()))},
		{"exactly two thirds", protocol.ResultInsufficientApproval, b.WrapGovernance(b.ApproveProposal(b.BuildProposal(fund), 4))},
		{"invalid signature", protocol.ResultInsufficientApproval, edit(func(g *protocol.Governance) { g.Approvals[0].Signature[3]++ })},
		{"altered proposal", protocol.ResultInsufficientApproval, edit(func(g *protocol.Governance) { g.Proposal.Actions[0].Amount++ })},
		{"approval with another firm's key", protocol.ResultInsufficientApproval, edit(func(g *protocol.Governance) { g.Approvals[4], g.Approvals[4].Firm = g.Approvals[3], 4 })},
		{"approval with a payment key", protocol.ResultInsufficientApproval, edit(func(g *protocol.Governance) {
			g.Approvals[1].PublicKey, g.Approvals[1].Signature = keys.GetPublicKey(firm.Payment), signature.Sign(firm.Payment, g.Proposal.Digest(b.NetworkHash))
		})},
		{"future sequence", protocol.ResultWrongSequence, b.WrapGovernance(b.ApproveProposal(protocol.Proposal{Sequence: 7, Expiry: math.MaxInt64}, 6))},
		{"expired proposal", protocol.ResultProposalExpired, b.WrapGovernance(b.ApproveProposal(protocol.Proposal{Expiry: 999}, 6))},
		{"unknown firm", protocol.ResultUnknownFirm, b.BuildGovernance(fund, protocol.Action{Type: protocol.ActionSuspendFirm, Firm: 77})},
		{"validator of an unknown firm", protocol.ResultUnknownFirm, b.BuildGovernance(BuildAddition(77, 1, b.GenerateValidator()))},
		{"unknown validator", protocol.ResultUnknownValidator, b.BuildGovernance(protocol.Action{Type: protocol.ActionSetStake, Validator: 77, Stake: 1})},
		{"funding an unknown account", protocol.ResultUnknownAccount, b.BuildGovernance(BuildAdjustment(protocol.ActionFund, unknown, 1))},
		{"defunding too much", protocol.ResultInsufficientFunds, b.BuildGovernance(fund, BuildAdjustment(protocol.ActionDefund, account, InitialBalance+6))},
		{"funding overflow", protocol.ResultBalanceOverflow, b.BuildGovernance(BuildAdjustment(protocol.ActionFund, account, math.MaxInt64))},
		{"funding another currency", protocol.ResultCurrencyMismatch, b.BuildGovernance(BuildAdjustment(protocol.ActionFund, NewAccount(1, FirstEuroAccount), 1))},
		{"negative funding", protocol.ResultInvalidAction, b.BuildGovernance(BuildAdjustment(protocol.ActionFund, account, -1))},
		{"negative credit limit", protocol.ResultInvalidAction, b.BuildGovernance(BuildAdjustment(protocol.ActionSetCreditLimit, account, -1))},
		{"unknown key", protocol.ResultUnknownKey, own(protocol.Action{Type: protocol.ActionRevokeKey, Key: paymentKey})},
		{"range that ends in existing accounts", protocol.ResultAccountExists, own(BuildOpening(NewAccount(1, 50), 51))},
		{"range around existing accounts", protocol.ResultAccountExists, own(BuildOpening(NewAccount(1, 50), 1000))},
		{"range that starts in existing accounts", protocol.ResultAccountExists, own(BuildOpening(NewAccount(1, DollarAccountCount-1), 2))},
		{"range into the next firm", protocol.ResultInvalidAction, own(BuildOpening(NewAccount(1, protocol.MaxAccountNumber), 2))},
		{"empty range", protocol.ResultInvalidAction, own(BuildOpening(unknown, 0))},
		{"key of another firm", protocol.ResultDuplicateKey, own(protocol.Action{Type: protocol.ActionAddKey, Key: GetFirmKey(protocol.RoleAccess, b.Secrets.Firms[2].Payment)})},
		{"validator key as firm key", protocol.ResultDuplicateKey, own(protocol.Action{Type: protocol.ActionAddKey, Key: GetFirmKey(protocol.RolePayment, b.Secrets.Validators[1].Signing)})},
		{"revoked key", protocol.ResultDuplicateKey, own(protocol.Action{Type: protocol.ActionAddKey, Key: paymentKey}, protocol.Action{Type: protocol.ActionRevokeKey, Key: paymentKey}, protocol.Action{Type: protocol.ActionAddKey, Key: paymentKey})},
		{"firm key as validator key", protocol.ResultDuplicateKey, own(BuildRotation(1, reusedSigning))},
		{"BLS key of another validator", protocol.ResultDuplicateKey, own(BuildRotation(1, reusedBLS))},
		{"one key in two roles", protocol.ResultDuplicateKey, own(BuildRotation(1, sharedKey))},
		{"unchanged keys", protocol.ResultDuplicateKey, own(BuildRotation(1, b.Secrets.Validators[1]))},
		{"small-order key", protocol.ResultInvalidKey, own(protocol.Action{Type: protocol.ActionAddKey, Key: protocol.FirmKey{Role: protocol.RolePayment}})},
		{"zero validator keys", protocol.ResultInvalidKey, own(protocol.Action{Type: protocol.ActionRotateValidatorKeys, Validator: 1})},
		{"invalid beacon commitment", protocol.ResultInvalidKey, b.BuildGovernance(protocol.Action{Type: protocol.ActionSetBeaconKey, Beacon: invalidBeacon})},
		{"missing possession proof", protocol.ResultInvalidPossessionProof, own(protocol.Action{Type: protocol.ActionRotateValidatorKeys, Validator: 1, Keys: b.GenerateValidator().Public()})},
		{"stake without a new beacon key", protocol.ResultBeaconBoundViolated, b.BuildGovernance(protocol.Action{Type: protocol.ActionSetStake, Validator: 1, Stake: 1_000_000})},
		{"beacon key of one firm", protocol.ResultBeaconBoundViolated, b.BuildGovernance(b.BuildBeaconChange(map[protocol.FirmID]uint64{1: 1}))},
		{"last administration key", protocol.ResultLastAdministrationKey, own(protocol.Action{Type: protocol.ActionRevokeKey, Key: GetFirmKey(protocol.RoleAdministration, firm.Administration)})},
		{"firm without administration key", protocol.ResultLastAdministrationKey, b.BuildGovernance(protocol.Action{Type: protocol.ActionAdmitFirm, Firm: FirmCount, Name: "new", FirmKeys: []protocol.FirmKey{paymentKey}})},
		{"used firm ID", protocol.ResultInvalidAction, b.BuildGovernance(protocol.Action{Type: protocol.ActionAdmitFirm, Firm: 1, Name: "new", FirmKeys: []protocol.FirmKey{administrationKey}})},
		{"too many keys", protocol.ResultLimitExceeded, b.BuildAdministration(3, manyKeys...)},
		{"address without port", protocol.ResultInvalidAction, own(protocol.Action{Type: protocol.ActionSetAddress, Validator: 1, Address: "example.com"})},
		{"zero stake", protocol.ResultInvalidAction, b.BuildGovernance(protocol.Action{Type: protocol.ActionSetStake, Validator: 1})},
		{"total stake overflow", protocol.ResultInvalidAction, b.BuildGovernance(protocol.Action{Type: protocol.ActionSetStake, Validator: 1, Stake: protocol.MaxTotalStake})},
	}
}
