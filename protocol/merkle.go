package protocol

import (
	"fmt"
	"slices"
)

// A Merkle tree pairs adjacent nodes level by level and promotes an unpaired last node unchanged,
// which gives the tree shape of RFC 6962.

func hashMerkleNode(network Network, left, right Hash) Hash {
	return network.Digest("node", left[:], right[:])
}

// reduceMerkleLevel overwrites the start of level with the next level and returns it.
func reduceMerkleLevel(network Network, level []Hash) []Hash {
	for index := 0; index < len(level); index += 2 {
		if index+1 < len(level) {
			level[index/2] = hashMerkleNode(network, level[index], level[index+1])
		} else {
			level[index/2] = level[index]
		}
	}
	return level[:(len(level)+1)/2]
}

// ComputeMerkleRoot returns the root over leaves, or the zero hash if there are none.
func ComputeMerkleRoot(network Network, leaves []Hash) Hash {
	if len(leaves) == 0 {
		return Hash{}
	}
	level := slices.Clone(leaves)
	for len(level) > 1 {
		level = reduceMerkleLevel(network, level)
	}
	return level[0]
}

// MerkleTree holds every level below the root, from the leaves up.
type MerkleTree [][]Hash

// NewMerkleTree returns the tree over leaves, which it keeps.
func NewMerkleTree(network Network, leaves []Hash) (tree MerkleTree) {
	scratch := slices.Clone(leaves)
	for level := leaves; len(level) > 1; level = slices.Clone(scratch) {
		tree, scratch = append(tree, level), reduceMerkleLevel(network, scratch)
	}
	return tree
}

// GetPath returns the siblings of the leaf at index, from the bottom up.
func (t MerkleTree) GetPath(index int) []Hash {
	path := []Hash{}
	for _, level := range t {
		if sibling := index ^ 1; sibling < len(level) {
			path = append(path, level[sibling])
		}
		index /= 2
	}
	return path
}

// ComputeMerklePath returns the path of one leaf.
func ComputeMerklePath(network Network, leaves []Hash, index int) []Hash {
	return NewMerkleTree(network, leaves).GetPath(index)
}

// VerifyMerklePath checks that leaf is at index among leafCount leaves under root.
func VerifyMerklePath(network Network, root, leaf Hash, index, leafCount uint32, path []Hash) error {
	return verifyMerklePath(network, root, leaf, uint64(index), uint64(leafCount), path)
}

func verifyMerklePath(network Network, root, leaf Hash, index, leafCount uint64, path []Hash) error {
	if index >= leafCount {
		return fmt.Errorf("index %d is outside a tree of %d leaves", index, leafCount)
	}
	node, remaining := leaf, path
	for width := leafCount; width > 1; width, index = width-width/2, index/2 {
		if index^1 >= width {
			continue
		}
		if len(remaining) == 0 {
			return fmt.Errorf("path of %d hashes is too short", len(path))
		}
		if index%2 == 0 {
			node = hashMerkleNode(network, node, remaining[0])
		} else {
			node = hashMerkleNode(network, remaining[0], node)
		}
		remaining = remaining[1:]
	}
	if len(remaining) != 0 {
		return fmt.Errorf("path of %d hashes is too long", len(path))
	}
	if node != root {
		return fmt.Errorf("path leads to root %s, expected %s", node, root)
	}
	return nil
}
