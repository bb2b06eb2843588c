package registry

import (
	"cmp"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// AllowanceKey names a bucket. Operations have their own, so a stolen payment key cannot block its revocation.
type AllowanceKey struct {
	Firm        protocol.FirmID
	IsOperation bool
}

// GetAllowanceKey returns the bucket that pays for transaction.
func GetAllowanceKey(transaction *protocol.Transaction) AllowanceKey {
	return AllowanceKey{Firm: transaction.Firm, IsOperation: transaction.Operation != nil}
}

// GetAllowance returns the allowance of a bucket in the following block.
func (r *Registry) GetAllowance(key AllowanceKey) protocol.Allowance {
	firm, rules := r.GetFirm(key.Firm), r.Version.Rules()
	switch {
	case key.IsOperation:
		return rules.OperationAllowance
	case firm == nil:
		return rules.DefaultAllowance
	}
	return cmp.Or(firm.allowance, rules.DefaultAllowance)
}

func (d *draft) setAllowance(action *protocol.Action) protocol.Result {
	firm := d.getMember(action.Firm)
	if firm == nil {
		return protocol.ResultUnknownFirm
	}
	if action.Allowance.Validate() != nil {
		return protocol.ResultInvalidAction
	}
	firm.allowance = action.Allowance
	return protocol.ResultSettled
}
