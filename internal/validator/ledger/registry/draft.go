package registry

import (
	"errors"
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

// Adjustment is a change of a balance by funding or defunding.
type Adjustment struct {
	Account         protocol.AccountID
	Amount, Balance protocol.Amount // Amount is negative for defunding
}

// Environment is what an operation reads outside the registry.
type Environment struct {
	Network     protocol.Network
	NetworkName string
	Epoch       uint64 // of the block
	Signer      protocol.FirmID
	ReadBalance func(protocol.AccountID, *protocol.AccountRange) protocol.Amount
	// ReadReservedAmount returns the sum of the open reservations that debit an account.
	ReadReservedAmount func(protocol.AccountID) protocol.Amount
	// IsKeyRetired reports whether an earlier operation retired an encoded public key.
	IsKeyRetired func([]byte) bool
}

// Effect is what a settled operation changes.
type Effect struct {
	Registry    *Registry
	RetiredKeys [][]byte
	Adjustments []Adjustment
}

// ApplyOperation applies all actions of an authorized operation, or none. It does not modify r. For a firm's own
// administration, proposal has only Actions.
func (r *Registry) ApplyOperation(environment Environment, kind protocol.OperationKind, proposal *protocol.Proposal) (Effect, protocol.Result) {
	next := *r
	next.Firms = slices.Clone(next.Firms)
	d := &draft{Environment: environment, registry: &next, rules: r.Version.Rules(), balances: make(map[protocol.AccountID]protocol.Amount)}
	if result := d.applyActions(proposal.Actions); result != protocol.ResultSettled {
		return Effect{}, result
	}
	if kind == protocol.OperationGovernance {
		next.GovernanceSequence++
		if upgrade, isUpgrade := proposal.FindUpgrade(d.Network); isUpgrade {
			next.Schedule = next.Schedule.AddUpgrade(upgrade, d.Epoch)
		}
	}
	return Effect{Registry: &next, RetiredKeys: d.retiredKeys, Adjustments: d.adjustments}, protocol.ResultSettled
}

// draft is an operation in progress. It copies each part of the registry before changing it, so dropping the
// draft undoes the operation.
type draft struct {
	Environment
	registry *Registry
	rules    *protocol.Rules

	retiredKeys [][]byte
	adjustments []Adjustment
	balances    map[protocol.AccountID]protocol.Amount

	ownsValidators, ownsCreditLimits, ownsAccounts, ownsClosedAccounts bool
	changesSnapshot                                                    bool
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
	protocol.ActionSetRoundInterval:      (*draft).setRoundInterval,
	protocol.ActionSetInstantPayments:    (*draft).setInstantPayments,
	protocol.ActionAddSupervisor:         (*draft).addSupervisor,
	protocol.ActionRemoveSupervisor:      (*draft).removeSupervisor,
}

// applyActions returns the result of the first action that fails. The rules on the whole registry apply
// after the last action, so one operation can change stake together with the beacon key, or replace a key.
func (d *draft) applyActions(actions []protocol.Action) protocol.Result {
	for index := range actions {
		if result := actionFunctions[actions[index].Type](d, &actions[index]); result != protocol.ResultSettled {
			return result
		}
	}
	if signer := &d.registry.Firms[d.Signer]; !signer.IsRemoved && !hasAdministrationKey(signer.Keys) {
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

// getMember returns the firm with id, or nil if it is unknown or removed.
func (d *draft) getMember(id protocol.FirmID) *Firm {
	if firm := d.registry.GetFirm(id); firm != nil && !firm.IsRemoved {
		return firm
	}
	return nil
}
