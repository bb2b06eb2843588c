package dataplane

import (
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/hashtable"
)

// entryIndex finds the batch of an entry. It has one generation for each height at which batches arrived, and
// drops a generation whole once none of its batches is held. Certifying a block therefore costs no work for
// each entry, and the index also finds the entries of recently certified batches.
type entryIndex struct {
	generations []*generation
	hashes      []uint64 // a buffer of indexBatch
}

type generation struct {
	height    uint64
	entries   hashtable.Table[uint64, indexedEntry] // by key hash
	batches   []*heldBatch
	heldCount int
}

// indexedEntry has no pointer, so the garbage collector skips the table.
type indexedEntry struct {
	fingerprint uint64
	batchIndex  int32
}

func (x *entryIndex) indexBatch(held *heldBatch, entries []Entry) {
	if count := len(x.generations); count == 0 || x.generations[count-1].height != held.arrivalHeight {
		capacity := 0
		if count > 0 {
			capacity = len(x.generations[count-1].entries.Entries) * 9 / 8
		}
		x.generations = append(x.generations, &generation{height: held.arrivalHeight, entries: hashtable.New[uint64, indexedEntry](capacity)})
	}
	g := x.generations[len(x.generations)-1]
	x.hashes = x.hashes[:0]
	for _, entry := range entries {
		x.hashes = append(x.hashes, entry.KeyHash)
	}
	g.entries.WarmSlots(x.hashes)
	for _, entry := range entries {
		g.entries.SetValue(entry.KeyHash, entry.KeyHash, indexedEntry{entry.Fingerprint, int32(len(g.batches))})
	}
	held.generation, g.batches = g, append(g.batches, held)
	g.heldCount++
}

// dropEmptyGenerations keeps the one that batches at height still join.
func (x *entryIndex) dropEmptyGenerations(height uint64) {
	x.generations = slices.DeleteFunc(x.generations, func(g *generation) bool { return g.heldCount == 0 && g.height < height })
}

// findTransaction returns the latest held or certified batch with the transaction whose first entry is entry, or nil.
func (x *entryIndex) findTransaction(entry Entry) *heldBatch {
	for _, g := range slices.Backward(x.generations) {
		if indexed, isFound := g.entries.FindValue(entry.KeyHash, entry.KeyHash); isFound && indexed.fingerprint == entry.Fingerprint && !g.batches[indexed.batchIndex].isEvicted {
			return g.batches[indexed.batchIndex]
		}
	}
	return nil
}

func (x *entryIndex) hasHeldKey(keyHash uint64) bool {
	for _, g := range x.generations {
		if indexed, isFound := g.entries.FindValue(keyHash, keyHash); isFound && g.batches[indexed.batchIndex].isHeld() {
			return true
		}
	}
	return false
}
