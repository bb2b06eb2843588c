package execution

import (
	"math"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// A revoked or replaced key is retired, and can never be registered again. It is stored like the ID of an
// impossible firm, so the ID index finds it and the registry does not grow with rotations.
const RetiredKeyFirm protocol.FirmID = math.MaxUint16

// GetRetiredKeyID returns the index key of an encoded public key of any type.
func GetRetiredKeyID(network protocol.Network, key []byte) protocol.TransferKey {
	digest := network.Digest("retired-key", key)
	return protocol.TransferKey{Firm: RetiredKeyFirm, ID: protocol.TransferID(digest[:len(protocol.TransferID{})])}
}

// isKeyRetired reports whether an earlier operation retired key.
func (x *blockRun) isKeyRetired(key []byte) bool {
	id := GetRetiredKeyID(x.network, key)
	hash := x.HashTransferKey(id)
	if _, exists := x.Keys.FindValue(hash, id); exists || x.ancestors.hasKey(hash, id) {
		return true
	}
	exists, err := x.state.HasKey(hash, id)
	x.recordError(err)
	return exists
}

// retireKey adds the row of key to the operation in progress.
func (x *blockRun) retireKey(key []byte) {
	id := GetRetiredKeyID(x.network, key)
	x.Keys.SetValue(x.HashTransferKey(id), id, uint64(len(x.Rows)))
	x.Rows = append(x.Rows, Row{EntryRow: EntryRow{
		ID: id.ID, Firms: [2]protocol.FirmID{id.Firm}, Index: x.getLastPosition(), Kind: kindRetiredKey, Result: protocol.ResultSettled,
	}})
}
