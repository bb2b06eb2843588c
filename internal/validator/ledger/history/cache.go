package history

import (
	"container/list"
	"sync"
)

// cacheBytes holds the batches of 8 blocks at the peak load.
const cacheBytes = 32 << 20

// cacheKey names an object, or one of its parts. A part's plaintext is the same in every valid upload.
type cacheKey struct {
	id     ObjectID
	isPart bool
	offset uint64
}

type cacheEntry struct {
	key       cacheKey
	value     any
	byteCount int
}

// cache keeps the most recently used values.
type cache struct {
	mutex     sync.Mutex
	elements  map[cacheKey]*list.Element
	order     list.List // of cacheEntry, most recent first
	byteCount int
}

func (c *cache) findValue(key cacheKey) any {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element := c.elements[key]
	if element == nil {
		return nil
	}
	c.order.MoveToFront(element)
	return element.Value.(cacheEntry).value
}

func (c *cache) addValue(key cacheKey, value any, byteCount int) {
	const overheadBytes = 256
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.elements == nil {
		c.elements = make(map[cacheKey]*list.Element)
	}
	c.removeElement(c.elements[key])
	c.elements[key] = c.order.PushFront(cacheEntry{key: key, value: value, byteCount: byteCount + overheadBytes})
	for c.byteCount += byteCount + overheadBytes; c.byteCount > cacheBytes; {
		c.removeElement(c.order.Back())
	}
}

// removeObject removes an object and its parts.
func (c *cache) removeObject(id ObjectID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for key, element := range c.elements {
		if key.id == id {
			c.removeElement(element)
		}
	}
}

func (c *cache) removeElement(element *list.Element) {
	if element != nil {
		entry := c.order.Remove(element).(cacheEntry)
		c.byteCount -= entry.byteCount
		delete(c.elements, entry.key)
	}
}
