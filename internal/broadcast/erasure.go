package broadcast

import (
	"errors"
	"fmt"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// ErrNotCodeword reports signed shards that are not the encoding of one payload.
var ErrNotCodeword = errors.New("shards under one Merkle root are not one codeword")

// dataCountStep is the multiple to which all-zero shards, which are never sent, pad the data shards.
// With the parity count rounded to a power of two, 64 encoders serve every shape.
const dataCountStep = 16

var (
	encoders  sync.Map // [2]int{data count, parity count} to reedsolomon.Encoder
	zeroShard [maxShardBytes]byte
	// scratchBuffers hold *[]byte for parity shards that the codec produces and no one retains.
	scratchBuffers = sync.Pool{New: func() any { return new([]byte) }}
)

// codeword is the shards of one broadcast and their Merkle tree.
type codeword struct {
	header
	tree   merkleTree
	data   []byte // the payload, padded to a whole number of shards
	parity []byte
}

func newCodeword(h header) codeword {
	dataCount, shardBytes := h.countDataShards(), h.computeShardBytes()
	return codeword{
		header: h,
		tree:   newMerkleTree(h.shardCount),
		data:   make([]byte, dataCount*shardBytes),
		parity: make([]byte, (h.shardCount-dataCount)*shardBytes),
	}
}

func (c *codeword) getShard(index int) []byte {
	buffer, shardBytes := c.data, c.computeShardBytes()
	if dataCount := c.countDataShards(); index >= dataCount {
		buffer, index = c.parity, index-dataCount
	}
	return buffer[index*shardBytes : (index+1)*shardBytes : (index+1)*shardBytes]
}

func (c *codeword) appendShard(buffer []byte, kind byte, index int) []byte {
	return appendShard(buffer, kind, &c.header, c.tree, index, c.getShard(index))
}

func getEncoder(dataCount, parityCount int) (reedsolomon.Encoder, error) {
	key := [2]int{dataCount, parityCount}
	if encoder, isCached := encoders.Load(key); isCached {
		return encoder.(reedsolomon.Encoder), nil
	}
	// The inversion cache would grow with every loss pattern.
	encoder, err := reedsolomon.New(dataCount, parityCount, reedsolomon.WithLeopardGF(true), reedsolomon.WithInversionCache(false),
		reedsolomon.WithWorkAllocator(sharedWorkAllocator))
	if err != nil {
		return nil, fmt.Errorf("create a Reed-Solomon encoder for %d+%d shards: %w", dataCount, parityCount, err)
	}
	encoders.Store(key, encoder)
	return encoder, nil
}

// complete computes all other shards from those in held, fills the tree and returns its root. held
// must have at least the data shard count, and the leaves of its data shards must be set. Parity is
// always recomputed, so the root equals the signed one exactly if the signed shards are one codeword.
func (c *codeword) complete(network protocol.Network, held indexSet) (node, error) {
	dataCount, shardBytes := c.countDataShards(), c.computeShardBytes()
	parityCount := c.shardCount - dataCount
	paddedDataCount := (dataCount + dataCountStep - 1) / dataCountStep * dataCountStep
	paddedParityCount := 1 << computeTreeDepth(parityCount)
	encoder, err := getEncoder(paddedDataCount, paddedParityCount)
	if err != nil {
		return node{}, err
	}
	shards := make([][]byte, paddedDataCount+paddedParityCount)
	dataShards, parityShards := shards[:paddedDataCount], shards[paddedDataCount:]
	isDataMissing := false
	for index := range dataShards {
		switch {
		case index >= dataCount:
			dataShards[index] = zeroShard[:shardBytes:shardBytes]
		case held.has(index):
			dataShards[index] = c.getShard(index)
		default:
			// The codec reconstructs into the capacity of an empty shard.
			dataShards[index], isDataMissing = c.getShard(index)[:0], true
		}
	}
	if isDataMissing {
		for index := range parityCount {
			if held.has(dataCount + index) {
				parityShards[index] = c.getShard(dataCount + index)
			}
		}
		if err := encoder.ReconstructData(shards); err != nil {
			return node{}, fmt.Errorf("reconstruct %d data shards: %w", dataCount, err)
		}
	}

	scratch := scratchBuffers.Get().(*[]byte)
	defer scratchBuffers.Put(scratch)
	if length := (paddedParityCount - parityCount) * shardBytes; len(*scratch) < length {
		*scratch = make([]byte, length)
	}
	for index := range parityShards {
		if index < parityCount {
			parityShards[index] = c.getShard(dataCount + index)
		} else {
			parityShards[index] = (*scratch)[(index-parityCount)*shardBytes:][:shardBytes]
		}
	}
	if err := encoder.Encode(shards); err != nil {
		return node{}, fmt.Errorf("encode %d parity shards: %w", parityCount, err)
	}
	for index := range c.shardCount {
		if index >= dataCount || !held.has(index) {
			c.tree.setLeaf(index, hashLeaf(network, &c.header, index, c.getShard(index)))
		}
	}
	return c.tree.computeRoot(network, c.broadcastID), nil
}

// encodePayload returns the unsigned codeword of payload and its root.
func encodePayload(network protocol.Network, h header, payload []byte) (codeword, node, error) {
	c := newCodeword(h)
	copy(c.data, payload)
	var held indexSet
	for index := range c.countDataShards() {
		held.add(index)
		c.tree.setLeaf(index, hashLeaf(network, &c.header, index, c.getShard(index)))
	}
	root, err := c.complete(network, held)
	return c, root, err
}
