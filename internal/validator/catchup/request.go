package catchup

import (
	"encoding/binary"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// Kind names a class of objects and its key format.
type Kind uint8

const (
	// KindCertifiedBlock has the height as its key.
	KindCertifiedBlock Kind = iota + 2
	// KindCertifiedBatch has the height of its block and its hash as its key.
	KindCertifiedBatch
	// KindBatch is a pending or recently certified batch, by hash.
	KindBatch
	// The keys of the following kinds are the arguments of a method of HandoffSource or CheckpointSource, in 8 bytes each.

	// KindHeadBlock is the latest certified block.
	KindHeadBlock
	// KindHandoff is the next certified block that hands over to another snapshot.
	KindHandoff
	// KindSnapshotPart is MaxObjectBytes of a snapshot, by epoch and part index.
	KindSnapshotPart
	// KindChunkListing is a changelog.Listing of the change log.
	KindChunkListing
	// KindChunk is a chunk of the change log.
	KindChunk
	// KindManifest is a statesync.Manifest, by the height of its checkpoint.
	KindManifest
	// KindStreamListing is a changelog.Listing of any stream, by its kind and height, and the first and end index.
	KindStreamListing
	// KindStreamChunks has the same key, and is the content of those chunks.
	KindStreamChunks
	// KindRowPart is a part of the rows of a block, by height and part index.
	KindRowPart
)

const (
	// MaxKeyBytes is the longest object key.
	MaxKeyBytes = 64
	// MaxObjectBytes is the largest object. An object is never empty.
	MaxObjectBytes = 1 << 20

	heightBytes = 8
	// maxCertifiedBlockBytes holds the longest manifest and the largest certificate.
	maxCertifiedBlockBytes = 256 << 10
)

// Priority orders the fetches that wait for the congestion window.
type Priority uint8

const (
	// PriorityRequired is for an object that a proposal or a certified block needs.
	PriorityRequired Priority = iota
	// PriorityBackground is sent only while no fetch of PriorityRequired waits.
	PriorityBackground
	priorityCount
)

// Request describes an object to fetch.
type Request struct {
	Kind     Kind
	Key      []byte
	Priority Priority
	// Hints are the peers to ask first, in order. Fetches with different first hints take turns, so one
	// proposal that lists nonexistent batches does not delay another.
	Hints []protocol.ValidatorID
	// AsksOnlyFirstHint excludes every other peer, even while that one is avoided.
	AsksOnlyFirstHint bool
	// MaxBytes bounds what a peer can make this validator allocate; 0 means MaxObjectBytes.
	MaxBytes int
	// MaxAttempts bounds the peers asked; 0 continues until the fetch is canceled.
	MaxAttempts int
	// Verify runs on the goroutine of Fetcher.Fetch and may retain data. An error discards the object.
	// Core does not call it.
	Verify func(data []byte) error
}

// GetHeight returns the height of the certified block to which the object belongs, or 0.
func (r *Request) GetHeight() uint64 {
	if (r.Kind == KindCertifiedBlock || r.Kind == KindCertifiedBatch) && len(r.Key) >= heightBytes {
		return binary.BigEndian.Uint64(r.Key)
	}
	return 0
}

// batchKey names a batch of a certified block.
type batchKey struct {
	height uint64
	hash   protocol.Hash
}

func newBlockRequest(height uint64) Request {
	return Request{Kind: KindCertifiedBlock, Key: binary.BigEndian.AppendUint64(nil, height), MaxBytes: maxCertifiedBlockBytes}
}

func (k batchKey) encodeKey() []byte {
	return append(binary.BigEndian.AppendUint64(nil, k.height), k.hash[:]...)
}

func (k batchKey) newRequest() Request {
	return Request{Kind: KindCertifiedBatch, Key: k.encodeKey(), MaxBytes: protocol.MaxBatchBytes}
}

// ParseBlockKey decodes a key of KindCertifiedBlock.
func ParseBlockKey(key []byte) (height uint64, isValid bool) {
	if len(key) != heightBytes {
		return 0, false
	}
	return binary.BigEndian.Uint64(key), true
}

// ParseBatchKey decodes a key of KindCertifiedBatch.
func ParseBatchKey(key []byte) (height uint64, hash protocol.Hash, isValid bool) {
	if len(key) != heightBytes+len(hash) {
		return 0, hash, false
	}
	return binary.BigEndian.Uint64(key), protocol.Hash(key[heightBytes:]), true
}
