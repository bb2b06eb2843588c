package signature

import (
	"github.com/dovetail-clearing/dovetail/protocol"
)

// VerifyApprovals reports whether every approval of a valid transaction of legs verifies under the key that it names.
// It is true for any other transaction.
func VerifyApprovals(network protocol.Network, transaction *protocol.Transaction) bool {
	if transaction.GetKind() != protocol.TransferLeg {
		return true
	}
	var items []Item
	for _, approval := range transaction.Attachments.Approvals {
		digest := network.DigestGroupApproval(approval.Firm, transaction.Transfers[0].Group.Hash, transaction.Expiry)
		items = append(items, Item{Key: approval.PublicKey, Digest: digest, Signature: approval.Signature})
	}
	return VerifyBatch(items)
}
