package registry

import (
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// delayedSetting has the settled changes of one setting, in ascending epoch order. They are delayed like a snapshot,
// so a proposer knows the value at a height before it has applied the parent.
type delayedSetting[T any] []settingChange[T]

type settingChange[T any] struct {
	firstEpoch uint64
	value      T
}

// maxSettingChanges are kept: one for each pending epoch, and the one in force before them.
const maxSettingChanges = protocol.ChangeDelayEpochs + 1

// getValue returns the value in epoch, or initial before the first change.
func (s delayedSetting[T]) getValue(epoch uint64, initial T) T {
	for _, change := range slices.Backward(s) {
		if change.firstEpoch <= epoch {
			return change.value
		}
	}
	return initial
}

// addChange returns the setting after a change to value settles in epoch. It does not modify s.
func (s delayedSetting[T]) addChange(epoch uint64, value T) delayedSetting[T] {
	added := settingChange[T]{firstEpoch: epoch + protocol.ChangeDelayEpochs, value: value}
	changes := slices.DeleteFunc(slices.Clone(s), func(change settingChange[T]) bool { return change.firstEpoch == added.firstEpoch })
	changes = append(changes, added)
	return changes[max(len(changes)-maxSettingChanges, 0):]
}

// listPending returns the changes that take effect after epoch.
func (s delayedSetting[T]) listPending(epoch uint64, actionType protocol.ActionType) (changes []PendingChange) {
	for _, change := range s {
		if change.firstEpoch > epoch {
			changes = append(changes, PendingChange{Epoch: change.firstEpoch, Type: actionType})
		}
	}
	return changes
}

func (s *delayedSetting[T]) code(c *codec.Coder, name string, codeValue func(*T, *codec.Coder)) {
	codec.List(c, name, (*[]settingChange[T])(s), maxSettingChanges, func(change *settingChange[T], c *codec.Coder) {
		codec.Uint64(c, &change.firstEpoch)
		codeValue(&change.value, c)
	})
}

// GetBlockLimits returns the limits in epoch. They are final for the epoch of the following block and the next one.
func (r *Registry) GetBlockLimits(epoch uint64) protocol.BlockLimits {
	return r.blockLimits.getValue(epoch, r.Schedule.GetVersion(epoch).Rules().DefaultBlockLimits)
}

// GetMaxEntries returns the limit on a block's entries in epoch. It is final when GetBlockLimits is.
func (r *Registry) GetMaxEntries(epoch uint64) int {
	return r.GetBlockLimits(epoch).GetMaxEntries(r.Schedule.GetVersion(epoch).Rules())
}

// GetRoundIntervalMillis returns Header.RoundIntervalMillis in epoch, which is 0 before the first change. It is final
// when GetBlockLimits is.
func (r *Registry) GetRoundIntervalMillis(epoch uint64) uint32 {
	return r.roundIntervalMillis.getValue(epoch, 0)
}

func (d *draft) setBlockLimits(action *protocol.Action) protocol.Result {
	if action.BlockLimits.Validate() != nil {
		return protocol.ResultInvalidAction
	}
	d.registry.blockLimits = d.registry.blockLimits.addChange(d.Epoch, action.BlockLimits)
	return protocol.ResultSettled
}

func (d *draft) setRoundInterval(action *protocol.Action) protocol.Result {
	if protocol.CheckRoundInterval(action.RoundIntervalMillis) != nil {
		return protocol.ResultInvalidAction
	}
	d.registry.roundIntervalMillis = d.registry.roundIntervalMillis.addChange(d.Epoch, action.RoundIntervalMillis)
	return protocol.ResultSettled
}
