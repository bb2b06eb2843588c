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

// FindInvalid has the result of findInvalid, which must be that of the function FindInvalid. It passes on only the items that the cache
// lacks, and records the valid ones.
func (c *ValidCache) FindInvalid(items []Item, findInvalid func([]Item) []int) (invalidIndexes []int) {
	var unknown []Item
	var unknownIndexes []int
	var hashes []protocol.Hash
	for index, item := range items {
		hash := hashItem(item)
		if _, isKnown := c.hashes.Get(hash); !isKnown {
			if unknown == nil {
				restCount := len(items) - index
				unknown, unknownIndexes, hashes = make([]Item, 0, restCount), make([]int, 0, restCount), make([]protocol.Hash, 0, restCount)
			}
			unknown, unknownIndexes, hashes = append(unknown, item), append(unknownIndexes, index), append(hashes, hash)
		}
	}
	addHashes := func(valid []protocol.Hash) {
		c.hashes.PutAll(len(valid), func(index int) (protocol.Hash, struct{}) { return valid[index], struct{}{} })
	}
	start := 0
	for _, index := range findInvalid(unknown) {
		invalidIndexes = append(invalidIndexes, unknownIndexes[index])
		addHashes(hashes[start:index])
		start = index + 1
	}
	addHashes(hashes[start:])
	return invalidIndexes
}
