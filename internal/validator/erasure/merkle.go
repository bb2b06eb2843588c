package erasure

import (
	"math/bits"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// nodeBytes is the length to which SHA-256 is truncated. Forging a shard needs a second preimage
// (2^128 work). A collision (2^64) lets a batcher spread two payloads under one signature, which it
// can also do with two signatures: blocks name batches by their full hash.
const nodeBytes = 16

type node [nodeBytes]byte

// merkleTree is a complete binary tree in heap order. Element 1 is the root, and unused leaves are zero.
type merkleTree []node

// maxTreeDepth is that of the 256 shards that GF(2^8) allows.
const maxTreeDepth = 8

func computeTreeDepth(leafCount int) int { return bits.Len(uint(leafCount - 1)) }

func newMerkleTree(leafCount int) merkleTree {
	return make(merkleTree, 2<<computeTreeDepth(leafCount))
}

// hashNode covers the broadcast and the heap position, so a preimage search has one target and a
// shard verifies under one index only.
func hashNode(network protocol.Network, id ID, position int, first, second []byte) node {
	prefix := append(id.appendTo(make([]byte, 0, idBytes+2)), byte(position>>8), byte(position))
	digest := network.Digest("shard", prefix, first, second)
	return node(digest[:nodeBytes])
}

func hashLeaf(network protocol.Network, h *Header, index int, data []byte) node {
	return hashNode(network, h.ID, 1<<computeTreeDepth(h.ShardCount)+index, data, nil)
}

func (t merkleTree) setLeaf(index int, leaf node) { t[len(t)/2+index] = leaf }

func (t merkleTree) getLeaf(index int) node { return t[len(t)/2+index] }

// computeRoot fills the inner nodes from the leaves.
func (t merkleTree) computeRoot(network protocol.Network, id ID) node {
	for position := len(t)/2 - 1; position >= 1; position-- {
		t[position] = hashNode(network, id, position, t[2*position][:], t[2*position+1][:])
	}
	return t[1]
}

func (t merkleTree) appendProof(buffer []byte, index int) []byte {
	for position := len(t)/2 + index; position > 1; position /= 2 {
		buffer = append(buffer, t[position^1][:]...)
	}
	return buffer
}

// hashParent returns the parent of current, which is at position.
func hashParent(network protocol.Network, id ID, position int, current node, sibling []byte) node {
	if position%2 == 0 {
		return hashNode(network, id, position/2, current[:], sibling)
	}
	return hashNode(network, id, position/2, sibling, current[:])
}

// computeRoot returns the root to which the shard's proof leads from leaf.
func (s *Shard) computeRoot(network protocol.Network, leaf node) node {
	current, position := leaf, 1<<computeTreeDepth(s.ShardCount)+s.Index
	for proof := s.Proof; len(proof) > 0; proof, position = proof[nodeBytes:], position/2 {
		current = hashParent(network, s.ID, position, current, proof[:nodeBytes])
	}
	return current
}

// addPath reports whether the shard's proof leads to t[1], and then stores its path and the siblings. It hashes
// only up to the first stored node. It compares the rest of the proof, because the shard may be relayed with it.
func (t merkleTree) addPath(network protocol.Network, shard *Shard) bool {
	path := make([]node, 0, maxTreeDepth)
	current, position, proof := hashLeaf(network, &shard.Header, shard.Index, shard.Data), len(t)/2+shard.Index, shard.Proof
	for ; current != t[position]; position, proof = position/2, proof[nodeBytes:] {
		if position == 1 {
			return false
		}
		path = append(path, current)
		current = hashParent(network, shard.ID, position, current, proof[:nodeBytes])
	}
	for ; position > 1; position, proof = position/2, proof[nodeBytes:] {
		if node(proof) != t[position^1] {
			return false
		}
	}
	for level, hash := range path {
		position = (len(t)/2 + shard.Index) >> level
		t[position], t[position^1] = hash, node(shard.Proof[level*nodeBytes:])
	}
	return true
}
