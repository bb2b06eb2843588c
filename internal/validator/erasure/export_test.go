package erasure

import (
	"crypto/ed25519"

	"github.com/dovetail-clearing/dovetail/internal/signature"
)

// AlterShard changes the shard at index and signs the new root, so the shards are no longer one codeword.
func (c *Codeword) AlterShard(index int, key ed25519.PrivateKey) {
	c.getData(index)[0] ^= 1
	c.tree.setLeaf(index, hashLeaf(c.network, &c.Header, index, c.getData(index)))
	c.Signature = signature.Sign(key, c.computeDigest(c.network, c.tree.computeRoot(c.network, c.ID)))
}

// SetUnusedLeaf fills the leaf after the last shard, which an honest sender leaves zero, and signs the new root.
func (c *Codeword) SetUnusedLeaf(key ed25519.PrivateKey) {
	c.tree.setLeaf(c.ShardCount, node{1})
	c.Signature = signature.Sign(key, c.computeDigest(c.network, c.tree.computeRoot(c.network, c.ID)))
}
