// Package accumulator computes the Merkle tree over all block hashes, whose root is Header.HistoryRoot.
//
// It keeps the nodes that cover whole chunks of blocks, 1 MB for a year, and computes the lower ones from the
// block hashes. Its file is only a cache, which saves a start from reading every block hash.
package accumulator

import (
	"math"
	"math/bits"
	"slices"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/parallel"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// ChunkBlocks is the number of blocks under the lowest nodes that are kept. It is a power of two.
const ChunkBlocks = 1024

// HashReader returns the hashes of count applied blocks from firstHeight on. It is called concurrently.
type HashReader func(firstHeight, count uint64) ([]protocol.Hash, error)

// Tree is safe for concurrent use. Each blockCount that it is given is at most the height of the applied head.
type Tree struct {
	network    protocol.Network
	readHashes HashReader
	fileSystem vfs.FS
	path       string

	mutex sync.Mutex
	// levels[k][i] covers ChunkBlocks<<k blocks. A level only grows, so a reader may keep it after it unlocks.
	levels   [][]protocol.Hash
	frontier protocol.HistoryFrontier // the last that GetFrontier returned
}

// NewTree returns a tree whose cache is the file at path.
func NewTree(network protocol.Network, readHashes HashReader, fileSystem vfs.FS, path string) *Tree {
	return &Tree{network: network, readHashes: readHashes, fileSystem: fileSystem, path: path, levels: make([][]protocol.Hash, 1)}
}

type chunkRoots []protocol.Hash

func (r *chunkRoots) Code(c *codec.Coder) {
	codec.List(c, "chunk roots", (*[]protocol.Hash)(r), math.MaxInt32, (*protocol.Hash).Code)
}

// appendNode needs t.mutex.
func (t *Tree) appendNode(level int, node protocol.Hash) {
	if level == len(t.levels) {
		t.levels = append(t.levels, nil)
	}
	nodes := append(t.levels[level], node)
	t.levels[level] = nodes
	if len(nodes)%2 == 0 {
		t.appendNode(level+1, protocol.ComputeMerkleRoot(t.network, nodes[len(nodes)-2:]))
	}
}

// extendLevels returns the levels with every whole chunk of blockCount blocks.
func (t *Tree) extendLevels(blockCount uint64) (subtrees, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	chunkCount := int(blockCount / ChunkBlocks)
	var cached chunkRoots
	if len(t.levels[0]) == 0 && chunkCount > 0 && store.ReadSealedFile(t.fileSystem, t.path, &cached) == nil {
		for _, root := range cached {
			t.appendNode(0, root)
		}
	}
	firstChunk := len(t.levels[0])
	roots := make([]protocol.Hash, max(chunkCount-firstChunk, 0))
	err := parallel.RunChunks(len(roots), 1, func(index, _ int) error {
		hashes, err := t.readHashes(uint64(firstChunk+index)*ChunkBlocks+1, ChunkBlocks)
		roots[index] = protocol.ComputeMerkleRoot(t.network, hashes)
		return err
	})
	if err != nil {
		return subtrees{}, err
	}
	for _, root := range roots {
		t.appendNode(0, root)
	}
	return subtrees{tree: t, levels: slices.Clone(t.levels)}, nil
}

// SaveCache writes the roots of the whole chunks of blockCount blocks. Calls must not overlap.
func (t *Tree) SaveCache(blockCount uint64) error {
	known, err := t.extendLevels(blockCount)
	if err != nil {
		return err
	}
	return store.WriteSealedFile(t.fileSystem, t.path, new(chunkRoots(known.levels[0])))
}

// subtrees is a Tree at one time.
type subtrees struct {
	tree   *Tree
	levels [][]protocol.Hash
}

// getLeftCount returns the leaves of the left child of a node with count leaves, which is at least 2.
func getLeftCount(count uint64) uint64 { return 1 << (bits.Len64(count-1) - 1) }

// computeNode returns the node over count leaves from index first on.
func (s subtrees) computeNode(first, count uint64) (protocol.Hash, error) {
	if count < ChunkBlocks {
		hashes, err := s.tree.readHashes(first+1, count)
		return protocol.ComputeMerkleRoot(s.tree.network, hashes), err
	}
	if bits.OnesCount64(count) == 1 {
		return s.levels[bits.TrailingZeros64(count/ChunkBlocks)][first/count], nil
	}
	leftCount := getLeftCount(count)
	left := s.levels[bits.TrailingZeros64(leftCount/ChunkBlocks)][first/leftCount]
	right, err := s.computeNode(first+leftCount, count-leftCount)
	return protocol.ComputeMerkleRoot(s.tree.network, []protocol.Hash{left, right}), err
}

// GetFrontier returns the frontier of the first blockCount blocks.
func (t *Tree) GetFrontier(blockCount uint64) (protocol.HistoryFrontier, error) {
	t.mutex.Lock()
	frontier := t.frontier
	t.mutex.Unlock()
	if frontier.BlockCount == blockCount {
		return frontier, nil
	}
	if chunkStart := blockCount &^ (ChunkBlocks - 1); frontier.BlockCount < chunkStart || frontier.BlockCount > blockCount {
		known, err := t.extendLevels(blockCount)
		if err != nil {
			return frontier, err
		}
		frontier = protocol.HistoryFrontier{BlockCount: chunkStart}
		for level, nodes := range slices.Backward(known.levels) {
			if nodeCount := chunkStart / ChunkBlocks >> level; nodeCount%2 == 1 {
				frontier.Peaks = append(frontier.Peaks, nodes[nodeCount-1])
			}
		}
	}
	hashes, err := t.readHashes(frontier.BlockCount+1, blockCount-frontier.BlockCount)
	if err != nil {
		return frontier, err
	}
	for _, hash := range hashes {
		frontier = frontier.AddBlock(t.network, hash)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.frontier = frontier
	return frontier, nil
}

// BuildPath returns the Merkle path of the block at height, from 1 to blockCount, among the first blockCount blocks.
func (t *Tree) BuildPath(height, blockCount uint64) ([]protocol.Hash, error) {
	known, err := t.extendLevels(blockCount)
	if err != nil {
		return nil, err
	}
	path := []protocol.Hash{}
	for first, count := uint64(0), blockCount; count > 1; {
		leftCount := getLeftCount(count)
		siblingFirst, siblingCount := first, leftCount
		if height <= first+leftCount {
			siblingFirst, siblingCount, count = first+leftCount, count-leftCount, leftCount
		} else {
			first, count = first+leftCount, count-leftCount
		}
		sibling, err := known.computeNode(siblingFirst, siblingCount)
		if err != nil {
			return nil, err
		}
		path = append(path, sibling)
	}
	slices.Reverse(path)
	return path, nil
}
