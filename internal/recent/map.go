// Package recent provides a bounded cache of the latest entries, which uses no memory while nothing reads it.
package recent

import (
	"sync"
	"time"
)

// IdleTimeout is the time without a Get after which a Map is inactive.
const IdleTimeout = time.Minute

// Map keeps at least the latest generationLength entries, and at most twice as many. It is safe for concurrent use.
type Map[K comparable, V any] struct {
	generationLength int

	mutex             sync.Mutex
	current, previous map[K]V
	// hasNewRead reports a Get since the last IsActive, which reads the clock so that Get need not.
	hasNewRead   bool
	lastReadTime time.Time
}

// NewMap returns an inactive Map.
func NewMap[K comparable, V any](generationLength int) *Map[K, V] {
	return &Map[K, V]{generationLength: generationLength}
}

// Get returns the value of key, and activates the Map.
func (m *Map[K, V]) Get(key K) (value V, exists bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hasNewRead = true
	value, exists = m.current[key]
	if !exists {
		value, exists = m.previous[key]
	}
	return value, exists
}

// Put adds an entry. If the current generation is full, it first evicts the previous one.
func (m *Map[K, V]) Put(key K, value V) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.current) >= m.generationLength {
		clear(m.previous)
		m.current, m.previous = m.previous, m.current
	}
	if m.current == nil {
		m.current = make(map[K]V)
	}
	m.current[key] = value
}

// IsActive reports whether Get was called within IdleTimeout, and otherwise frees all entries. Writers call it before a series of Put.
func (m *Map[K, V]) IsActive() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.hasNewRead {
		m.hasNewRead, m.lastReadTime = false, time.Now()
	}
	if time.Since(m.lastReadTime) > IdleTimeout {
		m.current, m.previous = nil, nil
		return false
	}
	return true
}
