package registry

import (
	"bytes"
	"maps"
	"math"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

// MaxFirmAccountRanges bounds what one firm adds to the registry. It is a consensus rule.
const MaxFirmAccountRanges = 16384

func hasAdministrationKey(keys []protocol.FirmKey) bool {
	return slices.ContainsFunc(keys, func(key protocol.FirmKey) bool { return key.Role == protocol.RoleAdministration })
}

// checkOwnRange checks that the action's accounts are at least one, and all the signer's.
func (d *draft) checkOwnRange(action *protocol.Action) protocol.Result {
	if action.Account.Firm() != d.Signer {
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
	firm := &d.registry.Firms[d.Signer]
	added := protocol.AccountRange{First: action.Account, Count: action.Count, Currency: action.Currency}
	index := CountRangesUpTo(firm.Accounts, added.First+protocol.AccountID(added.Count-1))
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
	if firstReplaced == index && len(firm.Accounts) >= MaxFirmAccountRanges {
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
		if _, _, exists := d.registry.FindKey(protocol.PublicKey(key)); exists || d.registry.IsSupervisor(protocol.PublicKey(key)) {
			return true
		}
	}
	// A removed validator keeps its record, so its keys are not retired.
	for index := range d.registry.Validators {
		if keys := listValidatorKeys(&d.registry.Validators[index].Keys); slices.ContainsFunc(keys[:], isEqual) {
			return true
		}
	}
	return slices.ContainsFunc(d.retiredKeys, isEqual) || d.IsKeyRetired(key)
}

func (d *draft) addUnprovenKey(action *protocol.Action) protocol.Result {
	if d.rules.RequiresKeyProofs {
		return protocol.ResultInvalidPossessionProof
	}
	return d.addFirmKey(d.Signer, action.Key)
}

func (d *draft) addProvenKey(action *protocol.Action) protocol.Result {
	if !signature.Verify(action.Key.PublicKey, d.Network.DigestKeyPossession(d.Signer, action.Key), action.KeyProof) {
		return protocol.ResultInvalidPossessionProof
	}
	return d.addFirmKey(d.Signer, action.Key)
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
	firm := &d.registry.Firms[d.Signer]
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
		balance = d.ReadBalance(action.Account, accounts)
	}
	amount := action.Amount
	if action.Type == protocol.ActionDefund {
		if !CanDebit(balance-d.ReadReservedAmount(action.Account), amount, 0) {
			return protocol.ResultInsufficientFunds
		}
		amount = -amount
	} else if !CanCredit(balance, amount) {
		return protocol.ResultBalanceOverflow
	}
	d.balances[action.Account] = balance + amount
	d.adjustments = append(d.adjustments, Adjustment{Account: action.Account, Amount: amount, Balance: balance + amount})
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

// CanDebit reports whether balance-amount is at least -creditLimit. amount is positive and creditLimit
// is not negative, so their difference cannot overflow.
func CanDebit(balance, amount, creditLimit protocol.Amount) bool {
	return balance >= amount-creditLimit
}

// CanCredit reports whether balance+amount fits an Amount. amount is positive.
func CanCredit(balance, amount protocol.Amount) bool { return balance <= math.MaxInt64-amount }
