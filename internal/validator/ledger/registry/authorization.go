package registry

import (
	"fmt"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// SupportsTransaction reports whether the protocol version of the following block has the transaction's kind.
func (r *Registry) SupportsTransaction(transaction *protocol.Transaction) bool {
	return transaction.IsSupportedBy(r.Version.Rules())
}

// IsAuthorized reports whether the following block accepts the transaction's kind from the keys that it names. It
// verifies no signature. Each transfer must also satisfy Transaction.MayDebit.
func (r *Registry) IsAuthorized(transaction *protocol.Transaction) bool {
	if transaction.GetKind() == protocol.TransferPlain && transaction.Predecessor == nil {
		return r.HasKey(transaction.Firm, getRole(transaction), transaction.PublicKey)
	}
	return r.SupportsTransaction(transaction) && r.CheckKeys(transaction) == nil
}

func getRole(transaction *protocol.Transaction) protocol.KeyRole {
	if transaction.Operation != nil {
		return protocol.RoleAdministration
	}
	return protocol.RolePayment
}

func (r *Registry) checkKey(firm protocol.FirmID, role protocol.KeyRole, key protocol.PublicKey) error {
	if !r.HasKey(firm, role, key) {
		return fmt.Errorf("key %s is not a current %s key of firm %d", key, role, firm)
	}
	return nil
}

// CheckKeys returns an error that names the first key of the transaction that may not sign it.
func (r *Registry) CheckKeys(transaction *protocol.Transaction) error {
	if err := r.checkKey(transaction.Firm, getRole(transaction), transaction.PublicKey); err != nil {
		return err
	}
	switch kind := transaction.GetKind(); {
	case kind == protocol.TransferLeg:
		for _, approval := range transaction.Attachments.Approvals {
			if err := r.checkKey(approval.Firm, protocol.RolePayment, approval.PublicKey); err != nil {
				return err
			}
		}
	case kind.NeedsAgent():
		// The transfers have one currency, and a key belongs to one firm.
		currency := transaction.Transfers[0].Currency
		if agent := r.FindSettlementAgent(currency); agent == nil || agent.PublicKey != transaction.PublicKey {
			return fmt.Errorf("key %s is not the settlement agent's key for %s", transaction.PublicKey, currency)
		}
	}
	return nil
}
