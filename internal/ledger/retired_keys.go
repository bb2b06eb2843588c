package ledger

import (
	"math"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// A revoked or replaced key is retired, and can never be registered again. It is stored like the ID of an
// impossible firm, so the ID index finds it and the registry does not grow with rotations.
const retiredKeyFirm protocol.FirmID = math.MaxUint16

// getRetiredKeyID returns the index key of an encoded public key of any type.
func getRetiredKeyID(network protocol.Network, key []byte) protocol.TransferKey {
	digest := network.Digest("retired-key", key)
	return protocol.TransferKey{Firm: retiredKeyFirm, ID: protocol.TransferID(digest[:len(protocol.TransferID{})])}
}

// isKeyRetired reports whether an earlier operation retired key.
func (x *executor) isKeyRetired(key []byte) bool {
	id := getRetiredKeyID(x.ledger.network, key)
	hash := x.ledger.index.hashTransferKey(id)
	if _, exists := x.keys.findValue(hash, id); exists || x.ancestors.hasKey(hash, id) {
		return true
	}
	_, exists, err := x.ledger.findRowNumber(hash, id)
	if x.err == nil {
		x.err = err
	}
	return exists
}

// retireKey adds the row of key to the operation in progress.
func (x *executor) retireKey(key []byte) {
	id := getRetiredKeyID(x.ledger.network, key)
	x.keys.setValue(x.ledger.index.hashTransferKey(id), id, uint64(len(x.rows)))
	x.rows = append(x.rows, executedRow{entryRow: entryRow{
		id: id.ID, firms: [2]protocol.FirmID{id.Firm}, index: uint32(len(x.leaves)), kind: kindRetiredKey, result: protocol.ResultSettled,
	}})
}
