// Package hashtable has the map that execution and the index use for IDs and balances.
package hashtable

import (
	"math"
	"math/bits"
)

// Table is an insert-only map for keys whose keyed 64-bit hash the caller has already. A lookup of an
// absent key reads one cache line, where a built-in map hashes the key again and reads three; see
// journal/decisions/ledger-throughput.md. The hash must be uniform, and unknown to clients.
type Table[Key comparable, Value any] struct {
	// A slot is 0, or the high half of an entry's hash above the entry's index plus 1. At most half are used.
	slots   []uint64
	Entries []Entry[Key, Value] // in insertion order
}

// Entry is one key of a Table.
type Entry[Key comparable, Value any] struct {
	Hash  uint64
	Value Value
	Key   Key
}

const slotIndexMask = math.MaxUint32

// New returns a table with room for capacity keys.
func New[Key comparable, Value any](capacity int) Table[Key, Value] {
	return Table[Key, Value]{slots: make([]uint64, 2<<bits.Len(uint(capacity))), Entries: make([]Entry[Key, Value], 0, capacity)}
}

// TouchMemory makes the operating system provide the memory of an empty table now, rather than during insertions.
func (t *Table[Key, Value]) TouchMemory() {
	const pageBytes = 4096
	for index := 0; index < len(t.slots); index += pageBytes / 8 {
		t.slots[index] = 0
	}
	clear(t.Entries[:cap(t.Entries)])
}

// findSlot returns the slot of key, or the empty slot that it would take.
func (t *Table[Key, Value]) findSlot(hash uint64, key Key) *uint64 {
	mask := uint64(len(t.slots) - 1)
	for index := hash; ; index++ {
		slot := &t.slots[index&mask]
		if *slot == 0 || (*slot^hash)&^slotIndexMask == 0 && t.Entries[*slot&slotIndexMask-1].Key == key {
			return slot
		}
	}
}

// FindValue looks up key, whose hash is hash.
func (t *Table[Key, Value]) FindValue(hash uint64, key Key) (value Value, exists bool) {
	if slot := *t.findSlot(hash, key); slot != 0 {
		return t.Entries[slot&slotIndexMask-1].Value, true
	}
	return value, false
}

// FindAddress returns the address of key's value, which is valid until the next insertion, or nil.
func (t *Table[Key, Value]) FindAddress(hash uint64, key Key) *Value {
	if slot := *t.findSlot(hash, key); slot != 0 {
		return &t.Entries[slot&slotIndexMask-1].Value
	}
	return nil
}

// EnsureValue returns the address of key's value, which is valid until the next call, and whether it added key.
func (t *Table[Key, Value]) EnsureValue(hash uint64, key Key) (value *Value, isNew bool) {
	if 2*len(t.Entries) >= len(t.slots) {
		t.growSlots()
	}
	slot := t.findSlot(hash, key)
	if isNew = *slot == 0; isNew {
		t.Entries = append(t.Entries, Entry[Key, Value]{Hash: hash, Key: key})
		*slot = hash&^slotIndexMask | uint64(len(t.Entries))
	}
	return &t.Entries[*slot&slotIndexMask-1].Value, isNew
}

// SetValue adds key, or replaces its value.
func (t *Table[Key, Value]) SetValue(hash uint64, key Key, value Value) {
	target, _ := t.EnsureValue(hash, key)
	*target = value
}

func (t *Table[Key, Value]) growSlots() {
	t.slots = make([]uint64, 2*len(t.slots))
	for index := range t.Entries {
		entry := &t.Entries[index]
		*t.findSlot(entry.Hash, entry.Key) = entry.Hash&^slotIndexMask | uint64(index+1)
	}
}

// WarmSlots loads the memory that lookups of hashes will read. These loads do not depend on each other, so the
// processor overlaps their cache misses, which it cannot do for the lookups. The result only keeps the compiler
// from removing the loads.
//
//go:noinline
func (t *Table[Key, Value]) WarmSlots(hashes []uint64) (sum uint64) {
	mask := uint64(len(t.slots) - 1)
	for _, hash := range hashes {
		sum += t.slots[hash&mask]
	}
	if len(t.Entries) == 0 {
		return sum
	}
	for _, hash := range hashes {
		// A mispredicted branch would end the overlap, so an absent key loads the first entry instead.
		slot := t.slots[hash&mask]
		difference := (slot ^ hash) >> 32
		matchMask := uint64(int64(difference-1) >> 63)
		sum += t.Entries[max(slot&slotIndexMask&matchMask, 1)-1].Hash
	}
	return sum
}
