package registry

import (
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// blockLimitChange is a settled set_block_limits. It is delayed like a snapshot, so a proposer knows the limits of
// a height before it has applied the parent.
type blockLimitChange struct {
	firstEpoch uint64
	limits     protocol.BlockLimits
}

// maxBlockLimitChanges are kept: one for each pending epoch, and the one in force before them.
const maxBlockLimitChanges = protocol.ChangeDelayEpochs + 1

func (b *blockLimitChange) Code(c *codec.Coder) {
	codec.Uint64(c, &b.firstEpoch)
	b.limits.Code(c)
}

// GetBlockLimits returns the limits in epoch. They are final for the epoch of the following block and the next one.
func (r *Registry) GetBlockLimits(epoch uint64) protocol.BlockLimits {
	for _, change := range slices.Backward(r.blockLimitChanges) {
		if change.firstEpoch <= epoch {
			return change.limits
		}
	}
	return r.Schedule.GetVersion(epoch).Rules().DefaultBlockLimits
}

// GetMaxEntries returns the limit on a block's entries in epoch. It is final when GetBlockLimits is.
func (r *Registry) GetMaxEntries(epoch uint64) int {
	return r.GetBlockLimits(epoch).GetMaxEntries(r.Schedule.GetVersion(epoch).Rules())
}

func (d *draft) setBlockLimits(action *protocol.Action) protocol.Result {
	if action.BlockLimits.Validate() != nil {
		return protocol.ResultInvalidAction
	}
	added := blockLimitChange{firstEpoch: d.Epoch + protocol.ChangeDelayEpochs, limits: action.BlockLimits}
	changes := slices.DeleteFunc(slices.Clone(d.registry.blockLimitChanges), func(change blockLimitChange) bool { return change.firstEpoch == added.firstEpoch })
	changes = append(changes, added)
	d.registry.blockLimitChanges = changes[max(len(changes)-maxBlockLimitChanges, 0):]
	return protocol.ResultSettled
}
