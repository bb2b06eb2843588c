package dataplane

import (
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// insertSmallTransfers stores a listable batch of entryCount transfers without a reference.
func insertSmallTransfers(c *Core, sender *peer, entryCount int) protocol.Hash {
	index := len(c.store.listHeld())
	batch := &Batch{Hash: protocol.Hash{byte(index), byte(index >> 8), 1}, ByteCount: 45 * entryCount, Entries: make([]Entry, entryCount)}
	for entryIndex := range batch.Entries {
		batch.Entries[entryIndex].KeyHash = c.random.Uint64()
	}
	c.insertBatch(batch, sender, true, c.now)
	return batch.Hash
}

func TestSendersShareTheEntryLimitOfABlock(t *testing.T) {
	c := newTestCore(8, 1)
	const entryLimit, entryCount = 50_000, 5000
	c.chain.head.NextLimits.EntryCount = entryLimit
	for range 3 * entryLimit / entryCount {
		insertSmallTransfers(c, c.current[1], entryCount)
	}
	latestHash := insertSmallTransfers(c, c.current[2], entryCount)
	manifest := c.SelectBatches(c.now)
	if len(manifest) != entryLimit/entryCount || !slices.Contains(manifest, latestHash) {
		t.Errorf("the manifest has %d batches, expected %d that include the second sender's", len(manifest), entryLimit/entryCount)
	}
	if !c.isBlockFull(manifest[:entryLimit/entryCount]) || c.isBlockFull(manifest[:entryLimit/entryCount-2]) {
		t.Error("expected only the manifest at the entry limit to be exempt from the censorship rule")
	}
}

func TestSendersPauseBetweenOneAndThreeBlocksOfSmallTransfers(t *testing.T) {
	for name, limits := range map[string]BlockLimits{
		"version 4":    {ByteCount: 160 << 20, EntryCount: 524_288},
		"long rounds":  {ByteCount: 160 << 20, EntryCount: 507_904},
		"short rounds": {ByteCount: 40 << 20, EntryCount: 65_536},
	} {
		const batchEntryCount = 2000
		c, heldCount := newTestCore(8, 1), 0
		for c.chain.head.NextLimits = limits; !c.limits.exceedsHeldShare(c.self, 1); heldCount += batchEntryCount {
			insertSmallTransfers(c, c.self, batchEntryCount)
		}
		if heldCount <= limits.EntryCount || heldCount >= 3*limits.EntryCount {
			t.Errorf("%s: the sender pauses at %d uncertified entries, expected 1 to 3 blocks of %d", name, heldCount, limits.EntryCount)
		}
	}
}
