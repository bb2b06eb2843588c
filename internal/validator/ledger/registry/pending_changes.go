package registry

import (
	"cmp"
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// PendingChange is a difference between two consecutive snapshots, or of a setting, that is not yet in force.
// Type is add_validator, remove_validator, set_stake, rotate_validator_keys, set_beacon_key, set_block_limits or
// set_round_interval.
type PendingChange struct {
	Epoch     uint64 // the first epoch with the change
	Type      protocol.ActionType
	Validator protocol.Validator // the record after the change, or before a removal; zero for a beacon key or a setting
}

// ListPendingChanges returns the changes that take effect after epoch, which must be the epoch of the
// following block.
func (r *Registry) ListPendingChanges(epoch uint64) []PendingChange {
	changes := appendChanges(nil, epoch+1, r.Snapshot, r.NextSnapshot)
	changes = appendChanges(changes, epoch+2, r.NextSnapshot, r.BuildSnapshot())
	changes = append(changes, r.blockLimits.listPending(epoch, protocol.ActionSetBlockLimits)...)
	changes = append(changes, r.roundIntervalMillis.listPending(epoch, protocol.ActionSetRoundInterval)...)
	slices.SortStableFunc(changes, func(a, b PendingChange) int { return cmp.Compare(a.Epoch, b.Epoch) })
	return changes
}

func appendChanges(changes []PendingChange, epoch uint64, before, after *protocol.Snapshot) []PendingChange {
	find := func(snapshot *protocol.Snapshot, id protocol.ValidatorID) (int, bool) {
		return slices.BinarySearchFunc(snapshot.Validators, id, func(v protocol.Validator, id protocol.ValidatorID) int { return cmp.Compare(v.ID, id) })
	}
	for _, validator := range before.Validators {
		if _, remains := find(after, validator.ID); !remains {
			changes = append(changes, PendingChange{epoch, protocol.ActionRemoveValidator, validator})
		}
	}
	for _, validator := range after.Validators {
		index, existed := find(before, validator.ID)
		if !existed {
			changes = append(changes, PendingChange{epoch, protocol.ActionAddValidator, validator})
			continue
		}
		if before.Validators[index].Stake != validator.Stake {
			changes = append(changes, PendingChange{epoch, protocol.ActionSetStake, validator})
		}
		if before.Validators[index].Keys != validator.Keys {
			changes = append(changes, PendingChange{epoch, protocol.ActionRotateValidatorKeys, validator})
		}
	}
	if !before.Beacon.IsEqual(&after.Beacon) {
		changes = append(changes, PendingChange{Epoch: epoch, Type: protocol.ActionSetBeaconKey})
	}
	return changes
}
