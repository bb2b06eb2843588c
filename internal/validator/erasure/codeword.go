package erasure

import (
	"crypto"
	"errors"
	"fmt"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// ErrNotCodeword reports signed shards that are not the encoding of one payload.
var ErrNotCodeword = errors.New("shards under one Merkle root are not one codeword")

// Codeword is the shards under one signed Merkle root. It is safe for concurrent use, and only Verify never waits for Decode.
type Codeword struct {
	Header
	network protocol.Network
	root    node

	mutex sync.Mutex
	// verified is the part of held that is known to be under root. The tree has its leaves and their proofs.
	held, verified IndexSet
	tree           merkleTree
	data           []byte // the payload, padded to a whole number of shards
	// auxiliary has the parity shards. In a received codeword the proofs of the deferred shards follow, and it is nil once isDecoded.
	auxiliary *[]byte
	isDecoded bool
	decodeErr error
	// isTreeComputed reports that computeTree has run, and isCodeword that it gave root.
	isTreeComputed, isCodeword bool
}

// Encode returns the codeword of payload, and sets the Length and Signature of header. The codeword shares the
// memory of a payload that has MaxPaddingBytes of spare capacity.
func Encode(network protocol.Network, header Header, payload []byte, signer crypto.Signer) (*Codeword, error) {
	if len(payload) == 0 || len(payload) > MaxPayloadBytes {
		return nil, fmt.Errorf("payload has %d bytes, expected 1 to %d", len(payload), MaxPayloadBytes)
	}
	header.Length = len(payload)
	c := &Codeword{Header: header, network: network, isDecoded: true, isTreeComputed: true, isCodeword: true}
	c.allocateData(payload)
	c.auxiliary = new(make([]byte, c.countParityBytes()))
	var err error
	if c.root, err = c.computeTree(); err != nil {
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

func (c *Codeword) countParityBytes() int {
	return (c.ShardCount - c.CountDataShards()) * c.ComputeShardBytes()
}

func (c *Codeword) allocateData(payload []byte) {
	c.tree = newMerkleTree(c.ShardCount)
	c.tree[1] = c.root
	c.data = append(payload, make([]byte, c.CountDataShards()*c.ComputeShardBytes()-len(payload))...)
}

// Verify reports whether shard, which has the codeword's header, is under its root.
func (c *Codeword) Verify(shard *Shard) bool {
	return shard.computeRoot(c.network, hashLeaf(c.network, &c.Header, shard.Index, shard.Data)) == c.root
}

// Add stores shard, which is not held, if Verify accepts it, and reports that.
func (c *Codeword) Add(shard *Shard) bool { return c.addShard(shard, false) }

// AddDeferred is Add for a shard that another validator has verified. It leaves the check to Decode, and so returns true.
func (c *Codeword) AddDeferred(shard *Shard) bool { return c.addShard(shard, true) }

func (c *Codeword) addShard(shard *Shard, isDeferred bool) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isDecoded {
		return isDeferred || c.Verify(shard)
	}
	if c.tree == nil {
		c.allocateData(nil)
		c.auxiliary = acquireBuffer(c.countParityBytes() + c.ShardCount*c.countProofBytes())
	}
	switch {
	case isDeferred:
		copy(c.getDeferredProof(shard.Index), shard.Proof)
	case c.tree.addPath(c.network, shard):
		c.verified.Add(shard.Index)
	default:
		return false
	}
	copy(c.getData(shard.Index), shard.Data)
	c.held.Add(shard.Index)
	c.decodeErr = nil
	return true
}

// verifyHeldShard reports whether the shard at index is held and under the root. It needs auxiliary.
func (c *Codeword) verifyHeldShard(index int) bool {
	if c.held.Has(index) && !c.verified.Has(index) {
		if c.tree.addPath(c.network, &Shard{Header: c.Header, Index: index, Proof: c.getDeferredProof(index), Data: c.getData(index)}) {
			c.verified.Add(index)
		}
	}
	return c.verified.Has(index)
}

// ProveShard reports whether GetShard returns a valid shard for index, which is that of a data shard. After Decode, its
// first call may encode and hash the whole payload.
func (c *Codeword) ProveShard(index int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isDecoded {
		return c.checkCodeword() == nil
	}
	return c.verifyHeldShard(index)
}

// GetShard returns any shard after Encode, and otherwise one that ProveShard has just accepted.
func (c *Codeword) GetShard(index int) Shard {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return Shard{Header: c.Header, Index: index, Proof: c.tree.appendProof(make([]byte, 0, c.countProofBytes()), index), Data: c.getData(index)}
}

func (c *Codeword) getData(index int) []byte {
	buffer, shardBytes := c.data, c.ComputeShardBytes()
	if dataCount := c.CountDataShards(); index >= dataCount {
		buffer, index = *c.auxiliary, index-dataCount
	}
	return getShardData(buffer, index, shardBytes)
}

func (c *Codeword) getDeferredProof(index int) []byte {
	return (*c.auxiliary)[c.countParityBytes()+index*c.countProofBytes():][:c.countProofBytes()]
}

// computeTree fills the tree from the data shards, and returns its root. It keeps the parity if auxiliary is not nil.
// Parity is always recomputed, so the root equals the signed one exactly if the signed shards are one codeword.
func (c *Codeword) computeTree() (node, error) {
	dataCount := c.CountDataShards()
	code, err := getCode(dataCount, c.ShardCount-dataCount)
	if err != nil {
		return node{}, err
	}
	for index := range dataCount {
		if !c.verified.Has(index) {
			c.tree.setLeaf(index, hashLeaf(c.network, &c.Header, index, c.getData(index)))
		}
	}
	err = code.encodeParity(c.data, c.ComputeShardBytes(), func(parity [][]byte) {
		for index := dataCount; index < c.ShardCount; index++ {
			c.tree.setLeaf(index, hashLeaf(c.network, &c.Header, index, parity[index-dataCount]))
			if c.auxiliary != nil {
				copy(c.getData(index), parity[index-dataCount])
			}
		}
	})
	// The last shard's proof can hold an unused leaf, so the verdict would depend on the subset.
	clear(c.tree[len(c.tree)/2+c.ShardCount:])
	return c.tree.computeRoot(c.network, c.ID), err
}

// checkCodeword returns ErrNotCodeword unless the encoding of data has the signed root.
func (c *Codeword) checkCodeword() error {
	if !c.isTreeComputed {
		root, err := c.computeTree()
		if err != nil {
			return err
		}
		c.isTreeComputed, c.isCodeword = true, root == c.root
	}
	if !c.isCodeword {
		return ErrNotCodeword
	}
	return nil
}
