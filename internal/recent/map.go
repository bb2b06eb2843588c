// Package recent provides a bounded cache of the latest entries, which uses no memory while nothing reads it.
package recent

import (
	"hash/maphash"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/hashtable"
)

// IdleTimeout is the time without a Get after which a Map is inactive.
const IdleTimeout = time.Minute

// Map keeps at least the latest generationLength entries, and at most twice as many. It is safe for concurrent use.
type Map[K comparable, V any] struct {
	generationLength int
	seed             maphash.Seed

	mutex             sync.Mutex
	current, previous hashtable.Table[K, V]
	// hasNewRead reports a Get since the last IsActive, which reads the clock so that Get need not.
	hasNewRead   bool
	lastReadTime time.Time
}

// NewMap returns an inactive Map.
func NewMap[K comparable, V any](generationLength int) *Map[K, V] {
	m := &Map[K, V]{generationLength: generationLength, seed: maphash.MakeSeed()}
	m.freeEntries()
	return m
}

func (m *Map[K, V]) freeEntries() {
	m.current, m.previous = hashtable.New[K, V](0), hashtable.New[K, V](0)
}

// Get returns the value of key, and activates the Map.
func (m *Map[K, V]) Get(key K) (value V, exists bool) {
	hash := maphash.Comparable(m.seed, key)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hasNewRead = true
	value, exists = m.current.FindValue(hash, key)
	if !exists {
		value, exists = m.previous.FindValue(hash, key)
	}
	return value, exists
}

// putChunkLength entries are added under one lock, and their cache misses overlap.
const putChunkLength = 64

// PutAll adds the entries that getEntry returns for the indexes below count. Whenever the current generation is full, it evicts the previous one.
func (m *Map[K, V]) PutAll(count int, getEntry func(index int) (K, V)) {
	var entries [putChunkLength]hashtable.Entry[K, V]
	var hashes [putChunkLength]uint64
	for start := 0; start < count; start += putChunkLength {
		length := min(count-start, putChunkLength)
		for offset := range length {
			entries[offset].Key, entries[offset].Value = getEntry(start + offset)
			hashes[offset] = maphash.Comparable(m.seed, entries[offset].Key)
		}
		m.mutex.Lock()
		m.current.WarmSlots(hashes[:length])
		for offset, hash := range hashes[:length] {
			if len(m.current.Entries) >= m.generationLength {
				m.current, m.previous = hashtable.New[K, V](m.generationLength), m.current
			}
			m.current.SetValue(hash, entries[offset].Key, entries[offset].Value)
		}
		m.mutex.Unlock()
	}
}

// IsActive reports whether Get was called within IdleTimeout, and otherwise frees all entries. Writers call it before PutAll.
func (m *Map[K, V]) IsActive() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.hasNewRead {
		m.hasNewRead, m.lastReadTime = false, time.Now()
	}
	if time.Since(m.lastReadTime) > IdleTimeout {
		m.freeEntries()
		return false
	}
	return true
}
