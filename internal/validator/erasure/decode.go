package erasure

import (
	"bytes"
	"fmt"
)

// AuthenticPrefixBytes is the length of the payload's start that Decode authenticates before it calls matchesDigest.
const AuthenticPrefixBytes = shardAlignment

// InvalidShardsError lists the shards from AddDeferred that are not under the root. The codeword has dropped them, and
// decodes once it has enough shards again.
type InvalidShardsError struct{ Indexes IndexSet }

func (*InvalidShardsError) Error() string {
	return "shards with a deferred check are not under the signed Merkle root"
}

// Decode returns the payload, which the caller must not modify. It needs CountDataShards shards. Its error is
// ErrNotCodeword or an *InvalidShardsError. Later calls return the same result, until a shard is added after the latter.
//
// matchesDigest reports whether the first AuthenticPrefixBytes of a candidate payload have a collision-resistant digest of
// the rest. That accepts the payload without hashing its shards. Otherwise the payload is encoded again and the roots are
// compared, which gives every subset the same result. matchesDigest is called at most once, and may be nil.
func (c *Codeword) Decode(matchesDigest func(candidate []byte) bool) ([]byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isDecoded && c.decodeErr == nil {
		c.decodeErr = c.decodePayload(matchesDigest)
	}
	if c.decodeErr != nil {
		return nil, c.decodeErr
	}
	return c.data[:c.Length:c.Length], nil
}

func (c *Codeword) decodePayload(matchesDigest func(candidate []byte) bool) error {
	if err := c.recoverMissingData(); err != nil {
		return err
	}
	// The digest does not cover the padding, which the proofs of repairs depend on.
	padding := c.data[c.Length:]
	isAuthentic := matchesDigest != nil && bytes.Count(padding, []byte{0}) == len(padding) && c.isFirstShardAuthentic() && matchesDigest(c.data[:c.Length:c.Length])
	if !isAuthentic {
		if err := c.dropInvalidShards(); err != nil {
			return err
		}
	}
	releaseBuffer(c.auxiliary)
	if c.auxiliary, c.isDecoded = nil, true; isAuthentic {
		return nil
	}
	return c.checkCodeword()
}

func (c *Codeword) recoverMissingData() error {
	dataCount := c.CountDataShards()
	missingIndexes, parityIndexes := make([]int, 0, maxDataShards), make([]int, 0, maxDataShards)
	for index := range c.ShardCount {
		if isHeld := c.held.Has(index); index < dataCount && !isHeld {
			missingIndexes = append(missingIndexes, index)
		} else if index >= dataCount && isHeld && len(parityIndexes) < len(missingIndexes) {
			parityIndexes = append(parityIndexes, index-dataCount)
		}
	}
	if len(parityIndexes) < len(missingIndexes) {
		return fmt.Errorf("codeword lacks %d of the %d shards that decode it", len(missingIndexes)-len(parityIndexes), dataCount)
	}
	if len(missingIndexes) == 0 {
		return nil
	}
	code, err := getCode(dataCount, c.ShardCount-dataCount)
	if err != nil {
		return err
	}
	return code.recoverData(c.data, *c.auxiliary, c.ComputeShardBytes(), missingIndexes, parityIndexes)
}

// isFirstShardAuthentic also covers a recovered first shard, whose leaf is in the proof of the second.
func (c *Codeword) isFirstShardAuthentic() bool {
	return c.verifyHeldShard(0) || c.verifyHeldShard(1) && c.tree.getLeaf(0) == hashLeaf(c.network, &c.Header, 0, c.getData(0))
}

// dropInvalidShards verifies the deferred shards.
func (c *Codeword) dropInvalidShards() error {
	var invalid IndexSet
	for index := range c.ShardCount {
		if c.held.Has(index) && !c.verifyHeldShard(index) {
			invalid.Add(index)
			c.held.Remove(index)
		}
	}
	if invalid == (IndexSet{}) {
		return nil
	}
	return &InvalidShardsError{Indexes: invalid}
}
