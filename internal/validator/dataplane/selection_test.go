package dataplane

import (
	"slices"
	"testing"
)

func TestProposalListsFewerBatchesAmongMoreValidators(t *testing.T) {
	const heldCount = 400
	for validatorCount, expected := range map[int]int{100: heldCount + 1, 1000: 320, 2000: 160} {
		c := newTestCore(validatorCount, 10)
		for range heldCount {
			c.holdTestBatch(10)
		}
		quiet := c.holdTestBatch(20)
		manifest := c.SelectBatches(c.now)
		if len(manifest) != expected || !slices.Contains(manifest, quiet.hash) {
			t.Errorf("among %d validators the manifest has %d batches, expected %d with that of the quiet sender", validatorCount, len(manifest), expected)
		}
		// The censorship rule must accept what an honest proposer omits.
		if isFull := c.isBlockFull(manifest); isFull != (expected <= heldCount) {
			t.Errorf("among %d validators isBlockFull is %t", validatorCount, isFull)
		}
	}
}
