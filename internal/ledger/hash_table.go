package ledger

import (
	"math"
	"math/bits"
)

// hashTable is an insert-only map for keys whose keyed 64-bit hash the caller has already. A lookup of an
// absent key reads one cache line, where a built-in map hashes the key again and reads three; see
// journal/ledger-throughput.md. The hash must be uniform, and unknown to clients.
type hashTable[Key comparable, Value any] struct {
	// A slot is 0, or the high half of an entry's hash above the entry's index plus 1. At most half are used.
	slots   []uint64
	entries []hashEntry[Key, Value] // in insertion order
}

type hashEntry[Key comparable, Value any] struct {
	hash  uint64
	value Value
	key   Key
}

const slotIndexMask = math.MaxUint32

func newHashTable[Key comparable, Value any](capacity int) hashTable[Key, Value] {
	return hashTable[Key, Value]{slots: make([]uint64, 2<<bits.Len(uint(capacity))), entries: make([]hashEntry[Key, Value], 0, capacity)}
}

// findSlot returns the slot of key, or the empty slot that it would take.
func (t *hashTable[Key, Value]) findSlot(hash uint64, key Key) *uint64 {
	mask := uint64(len(t.slots) - 1)
	for index := hash; ; index++ {
		slot := &t.slots[index&mask]
		if *slot == 0 || (*slot^hash)&^slotIndexMask == 0 && t.entries[*slot&slotIndexMask-1].key == key {
			return slot
		}
	}
}

func (t *hashTable[Key, Value]) findValue(hash uint64, key Key) (value Value, exists bool) {
	if slot := *t.findSlot(hash, key); slot != 0 {
		return t.entries[slot&slotIndexMask-1].value, true
	}
	return value, false
}

// ensureValue returns the address of key's value, which is valid until the next call, and whether it added key.
func (t *hashTable[Key, Value]) ensureValue(hash uint64, key Key) (value *Value, isNew bool) {
	if 2*len(t.entries) >= len(t.slots) {
		t.growSlots()
	}
	slot := t.findSlot(hash, key)
	if isNew = *slot == 0; isNew {
		t.entries = append(t.entries, hashEntry[Key, Value]{hash: hash, key: key})
		*slot = hash&^slotIndexMask | uint64(len(t.entries))
	}
	return &t.entries[*slot&slotIndexMask-1].value, isNew
}

func (t *hashTable[Key, Value]) setValue(hash uint64, key Key, value Value) {
	target, _ := t.ensureValue(hash, key)
	*target = value
}

func (t *hashTable[Key, Value]) growSlots() {
	t.slots = make([]uint64, 2*len(t.slots))
	for index := range t.entries {
		entry := &t.entries[index]
		*t.findSlot(entry.hash, entry.key) = entry.hash&^slotIndexMask | uint64(index+1)
	}
}

// warmSlots loads the memory that lookups of hashes will read. These loads do not depend on each other, so the
// processor overlaps their cache misses, which it cannot do for the lookups. The result only keeps the compiler
// from removing the loads.
//
//go:noinline
func (t *hashTable[Key, Value]) warmSlots(hashes []uint64) (sum uint64) {
	mask := uint64(len(t.slots) - 1)
	for _, hash := range hashes {
		sum += t.slots[hash&mask]
	}
	for _, hash := range hashes {
		if slot := t.slots[hash&mask]; slot != 0 && (slot^hash)&^slotIndexMask == 0 {
			sum += t.entries[slot&slotIndexMask-1].hash
		}
	}
	return sum
}
