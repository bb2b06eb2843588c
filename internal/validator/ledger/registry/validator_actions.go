package registry

import (
	"bytes"
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

func (d *draft) copyValidators() {
	if !d.ownsValidators {
		d.registry.Validators, d.ownsValidators = slices.Clone(d.registry.Validators), true
	}
}

// editValidator returns a writable record of the action's validator, if the signer may change it.
func (d *draft) editValidator(action *protocol.Action) (*Validator, protocol.Result) {
	if int(action.Validator) >= len(d.registry.Validators) || d.registry.Validators[action.Validator].IsRemoved {
		return nil, protocol.ResultUnknownValidator
	}
	if !action.Type.NeedsGovernance() && d.registry.Validators[action.Validator].Firm != d.Signer {
		return nil, protocol.ResultActionNotPermitted
	}
	d.copyValidators()
	d.changesSnapshot = d.changesSnapshot || action.Type != protocol.ActionSetAddress
	return &d.registry.Validators[action.Validator], protocol.ResultSettled
}

func (d *draft) setAddress(action *protocol.Action) protocol.Result {
	validator, result := d.editValidator(action)
	if validator == nil {
		return result
	}
	if protocol.CheckAddress(action.Address) != nil {
		return protocol.ResultInvalidAction
	}
	validator.Address = action.Address
	return protocol.ResultSettled
}

func (d *draft) checkPossession(action *protocol.Action, current *protocol.ValidatorKeys) error {
	switch {
	case action.Type == protocol.ActionReplaceValidatorKeys:
		return verify.CheckRotation(d.NetworkName, current.Signing, &action.Keys, action.Rotation)
	case action.Type == protocol.ActionRotateValidatorKeys && d.rules.RequiresKeyProofs:
		return verify.ErrInvalidPossession
	default:
		return verify.CheckRegistration(d.NetworkName, &action.Keys, action.Possession)
	}
}

// checkNewKeys checks the action's keys. Each must be unused, unless it stays in its role in current.
func (d *draft) checkNewKeys(action *protocol.Action, current *protocol.ValidatorKeys) protocol.Result {
	keys := &action.Keys
	if err := d.checkPossession(action, current); err != nil {
		return convertVerifyError(err)
	}
	if *keys == *current {
		return protocol.ResultDuplicateKey
	}
	currentKeys := listValidatorKeys(current)
	for role, key := range listValidatorKeys(keys) {
		if !bytes.Equal(key, currentKeys[role]) && d.isKeyUsed(key) {
			return protocol.ResultDuplicateKey
		}
	}
	return protocol.ResultSettled
}

func listValidatorKeys(keys *protocol.ValidatorKeys) [4][]byte {
	return [4][]byte{keys.Signing[:], keys.VRF[:], keys.Transport[:], keys.BLS[:]}
}

func (d *draft) rotateValidatorKeys(action *protocol.Action) protocol.Result {
	validator, result := d.editValidator(action)
	if validator == nil {
		return result
	}
	if result := d.checkNewKeys(action, &validator.Keys); result != protocol.ResultSettled {
		return result
	}
	newKeys := listValidatorKeys(&action.Keys)
	for role, key := range listValidatorKeys(&validator.Keys) {
		if !bytes.Equal(key, newKeys[role]) {
			d.retiredKeys = append(d.retiredKeys, bytes.Clone(key))
		}
	}
	validator.Keys = action.Keys
	return protocol.ResultSettled
}

func isValidStake(stake uint64) bool { return stake > 0 && stake <= protocol.MaxTotalStake }

func (d *draft) addValidator(action *protocol.Action) protocol.Result {
	switch {
	case d.getMember(action.Firm) == nil:
		return protocol.ResultUnknownFirm
	case int(action.Validator) != len(d.registry.Validators) || !isValidStake(action.Stake) || protocol.CheckAddress(action.Address) != nil:
		return protocol.ResultInvalidAction
	case len(d.registry.Validators) >= protocol.MaxValidators:
		return protocol.ResultLimitExceeded
	}
	if result := d.checkNewKeys(action, &protocol.ValidatorKeys{}); result != protocol.ResultSettled {
		return result
	}
	d.copyValidators()
	d.changesSnapshot = true
	d.registry.Validators = append(d.registry.Validators, Validator{
		Validator: protocol.Validator{ID: action.Validator, Firm: action.Firm, Stake: action.Stake, Keys: action.Keys},
		Address:   action.Address,
	})
	return protocol.ResultSettled
}

func (d *draft) removeValidator(action *protocol.Action) protocol.Result {
	validator, result := d.editValidator(action)
	if validator != nil {
		validator.IsRemoved = true
	}
	return result
}

func (d *draft) setStake(action *protocol.Action) protocol.Result {
	validator, result := d.editValidator(action)
	if validator == nil {
		return result
	}
	if !isValidStake(action.Stake) {
		return protocol.ResultInvalidAction
	}
	validator.Stake = action.Stake
	return protocol.ResultSettled
}

func (d *draft) setBeaconKey(action *protocol.Action) protocol.Result {
	if err := verify.CheckBeaconKey(&action.Beacon); err != nil {
		return convertVerifyError(err)
	}
	if slices.ContainsFunc(action.Beacon.ShareFirms, func(firm protocol.FirmID) bool { return d.registry.GetFirm(firm) == nil }) {
		return protocol.ResultUnknownFirm
	}
	d.registry.Beacon, d.changesSnapshot = action.Beacon, true
	return protocol.ResultSettled
}
