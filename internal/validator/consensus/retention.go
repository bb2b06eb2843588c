package consensus

import (
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// Faulty stake can complete a prepare quorum in secret and reveal it any number of periods later. Its block
// must then still be available, although a validator's storage for one round is bounded. Three rules
// achieve both; see journal/decisions/withheld-quorums.md.
//
//  1. A validator retains the first firstEmptyPeriod blocks that it prepares until the round is applied.
//  2. From firstEmptyPeriod on, a block without a PrepareQuorum must be empty.
//  3. A PrepareQuorum of such a period becomes a lock only together with its body, which the record keeps.
const (
	firstEmptyPeriod = protocol.FirstEmptyPeriod
	// maxRetainedBlocks adds the latest prepared block, for its committee quorum, and the locked one.
	maxRetainedBlocks = firstEmptyPeriod + 2
	// From firstReducedPeriod on, each period halves a new block, in case its size made the earlier ones fail.
	// The restart fence alone can cost two periods, so the third still has a full block.
	firstReducedPeriod = 3
)

// LimitManifest returns the prefix of the selected batches that the requested block may list.
func (b BuildBlock) LimitManifest(selected protocol.Manifest) protocol.Manifest {
	if b.Period >= firstEmptyPeriod {
		return nil
	}
	for period := uint32(firstReducedPeriod); period <= b.Period; period++ {
		selected = selected[:(len(selected)+1)/2]
	}
	return selected
}

// retainBlock adds a block that the validator prepares. If a CommitQuorum exists, every block prepared later
// is the committed one, so the latest block is enough beyond the first ones.
func (r *round) retainBlock(block *blockState) {
	if !slices.Contains(r.retained, block) {
		r.retained = append(r.retained[:min(len(r.retained), firstEmptyPeriod)], block)
	}
}

// listRecordedBlocks returns the blocks of the vote record.
func (r *round) listRecordedBlocks() (recorded []retainedBlock) {
	for _, block := range r.retained {
		recorded = append(recorded, block.buildRecordEntry())
	}
	if r.lock == nil {
		return recorded
	}
	block := r.findBlock(r.lock.Block)
	if block.isEmpty() && !slices.Contains(r.retained, block) {
		recorded = append(recorded, retainedBlock{*block.body, CommitteeQuorum{Block: block.hash}})
	}
	return recorded
}

// buildRecordEntry allows for a decided round, which discards a committee quorum that its certificate cannot use.
func (b *blockState) buildRecordEntry() retainedBlock {
	if b.committee == nil {
		return retainedBlock{*b.body, CommitteeQuorum{Block: b.hash}}
	}
	return retainedBlock{*b.body, *b.committee}
}

func (b *blockState) isEmpty() bool { return b.body != nil && len(b.body.Manifest) == 0 }

// isLockable reports whether the PrepareQuorum of b may become the lock.
func (b *blockState) isLockable() bool {
	return b.prepared != nil && (b.prepared.Period < firstEmptyPeriod || b.body != nil)
}

// releaseBlocks forgets the blocks that no later period needs. A proposal brings its own body and quorum.
func (r *round) releaseBlocks() {
	r.blocks = slices.DeleteFunc(r.blocks, func(block *blockState) bool {
		isLocked := r.lock != nil && r.lock.Block == block.hash
		return !isLocked && !slices.Contains(r.retained, block)
	})
}
