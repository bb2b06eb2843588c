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

// computeRoot returns the root to which the shard's proof leads from leaf.
func (s *Shard) computeRoot(network protocol.Network, leaf node) node {
	current, position := leaf, 1<<computeTreeDepth(s.ShardCount)+s.Index
	for proof := s.Proof; len(proof) > 0; proof, position = proof[nodeBytes:], position/2 {
		if position%2 == 0 {
			current = hashNode(network, s.ID, position/2, current[:], proof[:nodeBytes])
		} else {
			current = hashNode(network, s.ID, position/2, proof[:nodeBytes], current[:])
		}
	}
	return current
}
