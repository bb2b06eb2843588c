package ledger

import (
	"bytes"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

// maxFirmAccountRanges bounds what one firm adds to the registry. It is a consensus rule.
const maxFirmAccountRanges = 16384

// adjustment is a change of a balance by funding or defunding.
type adjustment struct {
	account         protocol.AccountID
	amount, balance protocol.Amount // amount is negative for defunding
}

// draft is the effect of one operation. It copies each part of the registry before changing it, so
// dropping the draft undoes the operation.
type draft struct {
	registry    *Registry
	rules       *protocol.Rules
	epoch       uint64 // of the block
	network     protocol.Network
	networkName string
	signer      protocol.FirmID
	readBalance func(protocol.AccountID, *protocol.AccountRange) protocol.Amount

	isKeyRetired func([]byte) bool
	retiredKeys  [][]byte
	adjustments  []adjustment
	balances     map[protocol.AccountID]protocol.Amount

	ownsValidators, ownsCreditLimits, ownsAccounts, ownsClosedAccounts bool
	changesSnapshot                                                    bool
}

func newDraft(x *executor, signer protocol.FirmID) *draft {
	registry := *x.Registry
	registry.Firms = slices.Clone(registry.Firms)
	return &draft{
		registry: &registry, rules: x.rules, epoch: x.ledger.genesis.Parameters.GetEpoch(x.Height),
		network: x.ledger.network, networkName: x.ledger.genesis.Parameters.NetworkName, signer: signer,
		readBalance: x.readBalance, isKeyRetired: x.isKeyRetired,
		balances: make(map[protocol.AccountID]protocol.Amount),
	}
}

var actionFunctions = map[protocol.ActionType]func(*draft, *protocol.Action) protocol.Result{
	protocol.ActionOpenAccounts:          (*draft).openAccounts,
	protocol.ActionAddKey:                (*draft).addUnprovenKey,
	protocol.ActionRevokeKey:             (*draft).revokeKey,
	protocol.ActionSetAddress:            (*draft).setAddress,
	protocol.ActionRotateValidatorKeys:   (*draft).rotateValidatorKeys,
	protocol.ActionAdmitFirm:             (*draft).admitFirm,
	protocol.ActionRemoveFirm:            (*draft).removeFirm,
	protocol.ActionAddValidator:          (*draft).addValidator,
	protocol.ActionRemoveValidator:       (*draft).removeValidator,
	protocol.ActionSetStake:              (*draft).setStake,
	protocol.ActionSetBeaconKey:          (*draft).setBeaconKey,
	protocol.ActionFund:                  (*draft).adjustBalance,
	protocol.ActionDefund:                (*draft).adjustBalance,
	protocol.ActionSetCreditLimit:        (*draft).setCreditLimit,
	protocol.ActionSuspendFirm:           (*draft).setSuspension,
	protocol.ActionResumeFirm:            (*draft).setSuspension,
	protocol.ActionSetBlockLimits:        (*draft).setBlockLimits,
	protocol.ActionAddProvenKey:          (*draft).addProvenKey,
	protocol.ActionReplaceValidatorKeys:  (*draft).rotateValidatorKeys,
	protocol.ActionCloseAccounts:         (*draft).closeAccounts,
	protocol.ActionSetEncryptionKey:      (*draft).setEncryptionKey,
	protocol.ActionSetSettlementAgent:    (*draft).setSettlementAgent,
	protocol.ActionRemoveSettlementAgent: (*draft).removeSettlementAgent,
	protocol.ActionSetAllowance:          (*draft).setAllowance,
}

// applyActions returns the result of the first action that fails. The rules on the whole registry apply
// after the last action, so one operation can change stake together with the beacon key, or replace a key.
func (d *draft) applyActions(actions []protocol.Action) protocol.Result {
	for index := range actions {
		if result := actionFunctions[actions[index].Type](d, &actions[index]); result != protocol.ResultSettled {
			return result
		}
	}
	if signer := &d.registry.Firms[d.signer]; !signer.IsRemoved && !hasAdministrationKey(signer.Keys) {
		return protocol.ResultLastAdministrationKey
	}
	if d.changesSnapshot {
		return convertVerifyError(verify.CheckSnapshot(d.registry.BuildSnapshot()))
	}
	return protocol.ResultSettled
}

func convertVerifyError(err error) protocol.Result {
	switch {
	case err == nil:
		return protocol.ResultSettled
	case errors.Is(err, verify.ErrBeaconBound):
		return protocol.ResultBeaconBoundViolated
	case errors.Is(err, verify.ErrInvalidPossession):
		return protocol.ResultInvalidPossessionProof
	case errors.Is(err, verify.ErrDuplicateKey):
		return protocol.ResultDuplicateKey
	case errors.Is(err, verify.ErrInvalidKey):
		return protocol.ResultInvalidKey
	default:
		return protocol.ResultInvalidAction
	}
}

func hasAdministrationKey(keys []protocol.FirmKey) bool {
	return slices.ContainsFunc(keys, func(key protocol.FirmKey) bool { return key.Role == protocol.RoleAdministration })
}

// getMember returns the firm with id, or nil if it is unknown or removed.
func (d *draft) getMember(id protocol.FirmID) *Firm {
	if firm := d.registry.GetFirm(id); firm != nil && !firm.IsRemoved {
		return firm
	}
	return nil
}

// checkOwnRange checks that the action's accounts are at least one, and all the signer's.
func (d *draft) checkOwnRange(action *protocol.Action) protocol.Result {
	if action.Account.Firm() != d.signer {
		return protocol.ResultActionNotPermitted
	}
	if action.Count == 0 || action.Account.Number()+uint64(action.Count)-1 > protocol.MaxAccountNumber {
		return protocol.ResultInvalidAction
	}
	return protocol.ResultSettled
}

func (d *draft) openAccounts(action *protocol.Action) protocol.Result {
	if result := d.checkOwnRange(action); result != protocol.ResultSettled {
		return result
	}
	if !action.Currency.IsValid() {
		return protocol.ResultInvalidAction
	}
	firm := &d.registry.Firms[d.signer]
	added := protocol.AccountRange{First: action.Account, Count: action.Count, Currency: action.Currency}
	index := countRangesUpTo(firm.Accounts, added.First+protocol.AccountID(added.Count-1))
	firstReplaced := index
	if index > 0 {
		previous := firm.Accounts[index-1]
		end := previous.First + protocol.AccountID(previous.Count)
		if end > added.First {
			return protocol.ResultAccountExists
		}
		// Accounts opened one by one in order share a range.
		if end == added.First && previous.Currency == added.Currency && previous.Balance == 0 && previous.CreditLimit == 0 && previous.Count <= math.MaxUint32-added.Count {
			firstReplaced, added.First, added.Count = index-1, previous.First, previous.Count+added.Count
		}
	}
	if firstReplaced == index && len(firm.Accounts) >= maxFirmAccountRanges {
		return protocol.ResultLimitExceeded
	}
	if !d.ownsAccounts {
		firm.Accounts, d.ownsAccounts = append(make([]protocol.AccountRange, 0, len(firm.Accounts)+1), firm.Accounts...), true
	}
	firm.Accounts = slices.Replace(firm.Accounts, firstReplaced, index, added)
	return protocol.ResultSettled
}

// isKeyUsed reports whether an encoded public key of any type is, or ever was, registered in any role.
func (d *draft) isKeyUsed(key []byte) bool {
	isEqual := func(other []byte) bool { return bytes.Equal(other, key) }
	if len(key) == len(protocol.PublicKey{}) {
		if _, _, exists := d.registry.FindKey(protocol.PublicKey(key)); exists {
			return true
		}
	}
	// A removed validator keeps its record, so its keys are not retired.
	for index := range d.registry.Validators {
		if keys := listValidatorKeys(&d.registry.Validators[index].Keys); slices.ContainsFunc(keys[:], isEqual) {
			return true
		}
	}
	return slices.ContainsFunc(d.retiredKeys, isEqual) || d.isKeyRetired(key)
}

func (d *draft) addUnprovenKey(action *protocol.Action) protocol.Result {
	if d.rules.RequiresKeyProofs {
		return protocol.ResultInvalidPossessionProof
	}
	return d.addFirmKey(d.signer, action.Key)
}

func (d *draft) addProvenKey(action *protocol.Action) protocol.Result {
	if !signature.Verify(action.Key.PublicKey, d.network.DigestKeyPossession(d.signer, action.Key), action.KeyProof) {
		return protocol.ResultInvalidPossessionProof
	}
	return d.addFirmKey(d.signer, action.Key)
}

func (d *draft) addFirmKey(id protocol.FirmID, key protocol.FirmKey) protocol.Result {
	firm := &d.registry.Firms[id]
	switch {
	case verify.CheckFirmKey(key) != nil:
		return protocol.ResultInvalidKey
	case d.isKeyUsed(key.PublicKey[:]):
		return protocol.ResultDuplicateKey
	case len(firm.Keys) >= protocol.MaxFirmKeys:
		return protocol.ResultLimitExceeded
	}
	firm.Keys = append(slices.Clip(firm.Keys), key)
	return protocol.ResultSettled
}

func (d *draft) revokeKeyAt(firm *Firm, index int) {
	d.retiredKeys = append(d.retiredKeys, bytes.Clone(firm.Keys[index].PublicKey[:]))
	firm.Keys = slices.Concat(firm.Keys[:index], firm.Keys[index+1:])
}

func (d *draft) revokeKey(action *protocol.Action) protocol.Result {
	firm := &d.registry.Firms[d.signer]
	index := slices.Index(firm.Keys, action.Key)
	if index < 0 {
		return protocol.ResultUnknownKey
	}
	d.revokeKeyAt(firm, index)
	return protocol.ResultSettled
}

func (d *draft) admitFirm(action *protocol.Action) protocol.Result {
	isNameUsed := slices.ContainsFunc(d.registry.Firms, func(firm Firm) bool { return !firm.IsRemoved && firm.Name == action.Name })
	switch {
	case int(action.Firm) != len(d.registry.Firms) || action.Name == "" || isNameUsed:
		return protocol.ResultInvalidAction
	case len(d.registry.Firms) >= protocol.MaxFirms:
		return protocol.ResultLimitExceeded
	case !hasAdministrationKey(action.FirmKeys):
		return protocol.ResultLastAdministrationKey
	}
	d.registry.Firms = append(d.registry.Firms, Firm{Firm: protocol.Firm{ID: action.Firm, Name: action.Name}})
	for _, key := range action.FirmKeys {
		if result := d.addFirmKey(action.Firm, key); result != protocol.ResultSettled {
			return result
		}
	}
	return protocol.ResultSettled
}

func (d *draft) removeFirm(action *protocol.Action) protocol.Result {
	firm := d.getMember(action.Firm)
	if firm == nil {
		return protocol.ResultUnknownFirm
	}
	firm.IsRemoved = true
	for len(firm.Keys) > 0 {
		d.revokeKeyAt(firm, 0)
	}
	d.copyValidators()
	for index := range d.registry.Validators {
		if validator := &d.registry.Validators[index]; validator.Firm == action.Firm {
			validator.IsRemoved, d.changesSnapshot = true, true
		}
	}
	return protocol.ResultSettled
}

func (d *draft) setSuspension(action *protocol.Action) protocol.Result {
	firm := d.getMember(action.Firm)
	if firm == nil {
		return protocol.ResultUnknownFirm
	}
	firm.IsSuspended = action.Type == protocol.ActionSuspendFirm
	return protocol.ResultSettled
}

// findAccount returns the range of the action's account, if the account exists in the action's currency.
func (d *draft) findAccount(action *protocol.Action) (*protocol.AccountRange, protocol.Result) {
	accounts := d.registry.FindOpenAccountRange(action.Account)
	switch {
	case accounts == nil:
		return nil, protocol.ResultUnknownAccount
	case accounts.Currency != action.Currency:
		return nil, protocol.ResultCurrencyMismatch
	case action.Amount < 0 || action.Amount == 0 && action.Type != protocol.ActionSetCreditLimit:
		return nil, protocol.ResultInvalidAction
	}
	return accounts, protocol.ResultSettled
}

func (d *draft) adjustBalance(action *protocol.Action) protocol.Result {
	accounts, result := d.findAccount(action)
	if accounts == nil {
		return result
	}
	balance, isAdjusted := d.balances[action.Account]
	if !isAdjusted {
		balance = d.readBalance(action.Account, accounts)
	}
	amount := action.Amount
	if action.Type == protocol.ActionDefund {
		if !canDebit(balance, amount, 0) {
			return protocol.ResultInsufficientFunds
		}
		amount = -amount
	} else if !canCredit(balance, amount) {
		return protocol.ResultBalanceOverflow
	}
	d.balances[action.Account] = balance + amount
	d.adjustments = append(d.adjustments, adjustment{account: action.Account, amount: amount, balance: balance + amount})
	return protocol.ResultSettled
}

func (d *draft) setCreditLimit(action *protocol.Action) protocol.Result {
	accounts, result := d.findAccount(action)
	if accounts == nil {
		return result
	}
	if !d.ownsCreditLimits {
		limits := make(map[protocol.AccountID]protocol.Amount, len(d.registry.creditLimits)+1)
		maps.Copy(limits, d.registry.creditLimits)
		d.registry.creditLimits, d.ownsCreditLimits = limits, true
	}
	if action.Amount == accounts.CreditLimit {
		delete(d.registry.creditLimits, action.Account)
	} else {
		d.registry.creditLimits[action.Account] = action.Amount
	}
	return protocol.ResultSettled
}
