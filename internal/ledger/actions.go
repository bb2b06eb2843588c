package ledger

import (
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

// Limits on what one firm adds to the registry. They are consensus rules.
const (
	maxFirmAccountRanges = 16384
	maxRevokedKeys       = 256
)

// adjustment is a change of a balance by funding or defunding.
type adjustment struct {
	account         protocol.AccountID
	amount, balance protocol.Amount // amount is negative for defunding
}

// draft is the effect of one operation. It copies each part of the registry before changing it, so
// dropping the draft undoes the operation.
type draft struct {
	registry    *Registry
	networkName string
	signer      protocol.FirmID
	readBalance func(protocol.AccountID, *protocol.AccountRange) protocol.Amount

	adjustments []adjustment
	balances    map[protocol.AccountID]protocol.Amount

	ownsValidators, ownsCreditLimits bool
	changesSnapshot                  bool
}

func newDraft(base *Registry, networkName string, signer protocol.FirmID, readBalance func(protocol.AccountID, *protocol.AccountRange) protocol.Amount) *draft {
	registry := *base
	registry.Firms = slices.Clone(base.Firms)
	return &draft{
		registry: &registry, networkName: networkName, signer: signer, readBalance: readBalance,
		balances: make(map[protocol.AccountID]protocol.Amount),
	}
}

var actionFunctions = map[protocol.ActionType]func(*draft, *protocol.Action) protocol.Result{
	protocol.ActionOpenAccounts:        (*draft).openAccounts,
	protocol.ActionAddKey:              func(d *draft, a *protocol.Action) protocol.Result { return d.addFirmKey(d.signer, a.Key) },
	protocol.ActionRevokeKey:           (*draft).revokeKey,
	protocol.ActionSetAddress:          (*draft).setAddress,
	protocol.ActionRotateValidatorKeys: (*draft).rotateValidatorKeys,
	protocol.ActionAdmitFirm:           (*draft).admitFirm,
	protocol.ActionRemoveFirm:          (*draft).removeFirm,
	protocol.ActionAddValidator:        (*draft).addValidator,
	protocol.ActionRemoveValidator:     (*draft).removeValidator,
	protocol.ActionSetStake:            (*draft).setStake,
	protocol.ActionSetBeaconKey:        (*draft).setBeaconKey,
	protocol.ActionFund:                (*draft).adjustBalance,
	protocol.ActionDefund:              (*draft).adjustBalance,
	protocol.ActionSetCreditLimit:      (*draft).setCreditLimit,
	protocol.ActionSuspendFirm:         (*draft).setSuspension,
	protocol.ActionResumeFirm:          (*draft).setSuspension,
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

func (d *draft) openAccounts(action *protocol.Action) protocol.Result {
	if action.Account.Firm() != d.signer {
		return protocol.ResultActionNotPermitted
	}
	if action.Count == 0 || action.Account.Number()+uint64(action.Count)-1 > protocol.MaxAccountNumber || !action.Currency.IsValid() {
		return protocol.ResultInvalidAction
	}
	firm := &d.registry.Firms[d.signer]
	added := protocol.AccountRange{First: action.Account, Count: action.Count, Currency: action.Currency}
	index := countRangesUpTo(firm.Accounts, added.First+protocol.AccountID(added.Count-1))
	before, after := firm.Accounts[:index], firm.Accounts[index:]
	if index > 0 {
		previous := before[index-1]
		end := previous.First + protocol.AccountID(previous.Count)
		if end > added.First {
			return protocol.ResultAccountExists
		}
		// Accounts opened one by one in order share a range.
		if end == added.First && previous.Currency == added.Currency && previous.Balance == 0 && previous.CreditLimit == 0 && previous.Count <= math.MaxUint32-added.Count {
			before, added.First, added.Count = before[:index-1], previous.First, previous.Count+added.Count
		}
	}
	if len(before) == index && len(firm.Accounts) >= maxFirmAccountRanges {
		return protocol.ResultLimitExceeded
	}
	firm.Accounts = slices.Concat(before, []protocol.AccountRange{added}, after)
	return protocol.ResultSettled
}

// hasValidatorKeys reports whether matches accepts the keys of a validator, removed or not, in the
// registry or in a snapshot that is still to be used.
func (r *Registry) hasValidatorKeys(matches func(*protocol.ValidatorKeys) bool) bool {
	for index := range r.Validators {
		if matches(&r.Validators[index].Keys) {
			return true
		}
	}
	for _, snapshot := range []*protocol.Snapshot{r.Snapshot, r.NextSnapshot} {
		for index := range snapshot.Validators {
			if matches(&snapshot.Validators[index].Keys) {
				return true
			}
		}
	}
	return false
}

// isKeyUsed reports whether key is registered in any role, or is among a firm's revoked keys.
func (r *Registry) isKeyUsed(key protocol.PublicKey) bool {
	if _, _, exists := r.FindKey(key); exists {
		return true
	}
	for index := range r.Firms {
		if slices.Contains(r.Firms[index].revokedKeys, key) {
			return true
		}
	}
	return r.hasValidatorKeys(func(keys *protocol.ValidatorKeys) bool {
		return keys.Signing == key || keys.VRF == key || keys.Transport == key
	})
}

func (d *draft) addFirmKey(id protocol.FirmID, key protocol.FirmKey) protocol.Result {
	firm := &d.registry.Firms[id]
	switch {
	case verify.CheckFirmKey(key) != nil:
		return protocol.ResultInvalidKey
	case d.registry.isKeyUsed(key.PublicKey):
		return protocol.ResultDuplicateKey
	case len(firm.Keys) >= protocol.MaxFirmKeys:
		return protocol.ResultLimitExceeded
	}
	firm.Keys = append(slices.Clip(firm.Keys), key)
	return protocol.ResultSettled
}

func (f *Firm) revokeKeyAt(index int) {
	f.revokedKeys = append(slices.Clip(f.revokedKeys[max(0, len(f.revokedKeys)+1-maxRevokedKeys):]), f.Keys[index].PublicKey)
	f.Keys = slices.Concat(f.Keys[:index], f.Keys[index+1:])
}

func (d *draft) revokeKey(action *protocol.Action) protocol.Result {
	firm := &d.registry.Firms[d.signer]
	index := slices.Index(firm.Keys, action.Key)
	if index < 0 {
		return protocol.ResultUnknownKey
	}
	firm.revokeKeyAt(index)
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
		firm.revokeKeyAt(0)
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
	accounts := d.registry.FindAccountRange(action.Account)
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
