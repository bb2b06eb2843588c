package erasure

import (
	"crypto"
	"errors"
	"fmt"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/dovetail-clearing/dovetail/internal/signature"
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

// Codeword is the shards under one signed Merkle root. Verify and Decode may run concurrently with Decode.
type Codeword struct {
	Header
	network protocol.Network
	root    node
	held    IndexSet
	tree    merkleTree
	data    []byte // the payload, padded to a whole number of shards
	parity  []byte

	decodeOnce sync.Once
	decodeErr  error
}

// Encode returns the codeword of payload, and sets the Length and Signature of header. The codeword shares the
// memory of a payload that has MaxPaddingBytes of spare capacity.
func Encode(network protocol.Network, header Header, payload []byte, signer crypto.Signer) (*Codeword, error) {
	if len(payload) == 0 || len(payload) > MaxPayloadBytes {
		return nil, fmt.Errorf("payload has %d bytes, expected 1 to %d", len(payload), MaxPayloadBytes)
	}
	header.Length = len(payload)
	c := &Codeword{Header: header, network: network}
	c.allocateBuffers(payload)
	for index := range c.CountDataShards() {
		c.held.Add(index)
		c.tree.setLeaf(index, hashLeaf(network, &c.Header, index, c.getData(index)))
	}
	var err error
	if c.root, err = c.computeMissingShards(); err != nil {
		return nil, err
	}
	c.Signature, err = protocol.SignDigest(signer, c.computeDigest(network, c.root))
	return c, err
}

// Open returns the codeword that shard belongs to, with no shard held. It returns nil unless key signed the
// root to which the shard's proof leads.
func Open(network protocol.Network, key protocol.PublicKey, shard *Shard) *Codeword {
	root := shard.computeRoot(network, hashLeaf(network, &shard.Header, shard.Index, shard.Data))
	if !signature.Verify(key, shard.computeDigest(network, root), shard.Signature) {
		return nil
	}
	return &Codeword{Header: shard.Header, network: network, root: root}
}

func (c *Codeword) allocateBuffers(payload []byte) {
	dataCount, shardBytes := c.CountDataShards(), c.ComputeShardBytes()
	c.tree = newMerkleTree(c.ShardCount)
	c.data = append(payload, make([]byte, dataCount*shardBytes-len(payload))...)
	c.parity = make([]byte, (c.ShardCount-dataCount)*shardBytes)
}

// Verify reports whether shard, which has the codeword's header, is under its root.
func (c *Codeword) Verify(shard *Shard) bool {
	return shard.computeRoot(c.network, hashLeaf(c.network, &c.Header, shard.Index, shard.Data)) == c.root
}

// Add stores shard if Verify accepts it, and reports that.
func (c *Codeword) Add(shard *Shard) bool {
	if c.tree == nil {
		c.allocateBuffers(nil)
		c.tree[1] = c.root
	}
	if !c.tree.addPath(c.network, shard) {
		return false
	}
	copy(c.getData(shard.Index), shard.Data)
	c.held.Add(shard.Index)
	return true
}

// Decode returns the payload, which the caller must not modify, or ErrNotCodeword. It needs CountDataShards
// shards, and every such subset gives the same result. Afterwards only the data shards are held.
func (c *Codeword) Decode() ([]byte, error) {
	c.decodeOnce.Do(func() {
		var root node
		if root, c.decodeErr = c.computeMissingShards(); c.decodeErr == nil && root != c.root {
			c.decodeErr = ErrNotCodeword
		}
		c.parity = nil
	})
	if c.decodeErr != nil {
		return nil, c.decodeErr
	}
	return c.data[:c.Length:c.Length], nil
}

// GetShard returns any shard after Encode, and a data shard after Decode.
func (c *Codeword) GetShard(index int) Shard {
	proof := c.tree.appendProof(make([]byte, 0, computeTreeDepth(c.ShardCount)*nodeBytes), index)
	return Shard{Header: c.Header, Index: index, Proof: proof, Data: c.getData(index)}
}

func (c *Codeword) getData(index int) []byte {
	buffer, shardBytes := c.data, c.ComputeShardBytes()
	if dataCount := c.CountDataShards(); index >= dataCount {
		buffer, index = c.parity, index-dataCount
	}
	return buffer[index*shardBytes : (index+1)*shardBytes : (index+1)*shardBytes]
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

// computeMissingShards computes all other shards from the held ones, fills the tree and returns its root.
// Parity is always recomputed, so the root equals the signed one exactly if the signed shards are one codeword.
func (c *Codeword) computeMissingShards() (node, error) {
	dataCount, shardBytes := c.CountDataShards(), c.ComputeShardBytes()
	parityCount := c.ShardCount - dataCount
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
		case c.held.Has(index):
			dataShards[index] = c.getData(index)
		default:
			// The codec reconstructs into the capacity of an empty shard.
			dataShards[index], isDataMissing = c.getData(index)[:0], true
		}
	}
	if isDataMissing {
		for index := range parityCount {
			if c.held.Has(dataCount + index) {
				parityShards[index] = c.getData(dataCount + index)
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
			parityShards[index] = c.getData(dataCount + index)
		} else {
			parityShards[index] = (*scratch)[(index-parityCount)*shardBytes:][:shardBytes]
		}
	}
	if err := encoder.Encode(shards); err != nil {
		return node{}, fmt.Errorf("encode %d parity shards: %w", parityCount, err)
	}
	for index := range c.ShardCount {
		if index >= dataCount || !c.held.Has(index) {
			c.tree.setLeaf(index, hashLeaf(c.network, &c.Header, index, c.getData(index)))
		}
	}
	// The last shard's proof can hold an unused leaf, so the verdict would depend on the subset.
	clear(c.tree[len(c.tree)/2+c.ShardCount:])
	return c.tree.computeRoot(c.network, c.ID), nil
}
