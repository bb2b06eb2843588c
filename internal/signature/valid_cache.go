package signature

import (
	"crypto/sha256"

	"github.com/dovetail-clearing/dovetail/internal/recent"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// validCacheLength is 10 s of 20,000 signatures a second. Two generations of it take 24 MB.
const validCacheLength = 200_000

// ValidCache holds the hashes of the latest items that passed verification. It records nothing about a key's
// authorization, so a revocation does not affect it. It is safe for concurrent use.
type ValidCache struct {
	hashes *recent.Map[protocol.Hash, struct{}]
}

// NewValidCache returns an empty cache.
func NewValidCache() *ValidCache {
	return &ValidCache{hashes: recent.NewMap[protocol.Hash, struct{}](validCacheLength)}
}

func hashItem(item Item) protocol.Hash {
	buffer := make([]byte, 0, len(item.Key)+len(item.Digest)+len(item.Signature))
	return sha256.Sum256(append(append(append(buffer, item.Key[:]...), item.Digest[:]...), item.Signature[:]...))
}

// AddVerified records items, all of which the caller has verified. It costs nothing unless the cache was recently read.
func (c *ValidCache) AddVerified(items []Item) {
	if !c.hashes.IsActive() {
		return
	}
	c.hashes.PutAll(len(items), func(index int) (protocol.Hash, struct{}) { return hashItem(items[index]), struct{}{} })
}

// Contains reports whether item is known to be valid.
func (c *ValidCache) Contains(item Item) bool {
	_, exists := c.hashes.Get(hashItem(item))
	return exists
}

// FindInvalid has the result of the function FindInvalid. It verifies only the items that the cache lacks, and records the valid ones.
func (c *ValidCache) FindInvalid(items []Item) (invalidIndexes []int) {
	unknown, unknownIndexes := make([]Item, 0, len(items)), make([]int, 0, len(items))
	for index, item := range items {
		if !c.Contains(item) {
			unknown, unknownIndexes = append(unknown, item), append(unknownIndexes, index)
		}
	}
	start := 0
	for _, index := range FindInvalid(unknown) {
		invalidIndexes = append(invalidIndexes, unknownIndexes[index])
		c.AddVerified(unknown[start:index])
		start = index + 1
	}
	c.AddVerified(unknown[start:])
	return invalidIndexes
}
