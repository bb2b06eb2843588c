package protocol

import (
	"cmp"
	"maps"
	"slices"
)

// SnapshotChange carries a verifier to the next snapshot that differs. It has the last header under the earlier
// snapshot, the quorum that made it final, and the difference.
type SnapshotChange struct {
	Header       Header      `json:"header"`
	CommitPeriod uint32      `json:"commit_period"`
	Commit       StakeQuorum `json:"commit"`
	// Removed and Validators are in ascending ID order. Validators has the added and the changed ones.
	Removed    []ValidatorID `json:"removed,omitempty"`
	Validators []Validator   `json:"validators,omitempty"`
	// Beacon is nil if the key is unchanged.
	Beacon *BeaconKey `json:"beacon,omitempty"`
}

// NewSnapshotChange returns the change from before, the snapshot of block, to after.
func NewSnapshotChange(block *CertifiedHeader, before, after *Snapshot) SnapshotChange {
	change := SnapshotChange{Header: block.Header, CommitPeriod: block.Certificate.CommitPeriod, Commit: block.Certificate.Commit}
	remaining := before.indexValidators()
	for _, validator := range after.Validators {
		if remaining[validator.ID] != validator {
			change.Validators = append(change.Validators, validator)
		}
		delete(remaining, validator.ID)
	}
	change.Removed = slices.Sorted(maps.Keys(remaining))
	if !before.Beacon.IsEqual(&after.Beacon) {
		change.Beacon = new(after.Beacon)
	}
	return change
}

// Apply returns the snapshot that follows before. The caller compares its hash with Header.NextSnapshotHash.
func (c *SnapshotChange) Apply(before *Snapshot) *Snapshot {
	validators := before.indexValidators()
	for _, id := range c.Removed {
		delete(validators, id)
	}
	for _, validator := range c.Validators {
		validators[validator.ID] = validator
	}
	after := &Snapshot{Beacon: *cmp.Or(c.Beacon, &before.Beacon), Validators: make([]Validator, 0, len(validators))}
	for _, id := range slices.Sorted(maps.Keys(validators)) {
		after.Validators = append(after.Validators, validators[id])
	}
	return after
}

func (s *Snapshot) indexValidators() map[ValidatorID]Validator {
	validators := make(map[ValidatorID]Validator, len(s.Validators))
	for _, validator := range s.Validators {
		validators[validator.ID] = validator
	}
	return validators
}
