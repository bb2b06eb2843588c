package blocklog

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Kinds of log records.
const (
	KindBatch = iota + 1
	KindBlock
)

// GetBatchLabel returns the label of the record of the batch with hash.
func GetBatchLabel(hash protocol.Hash) store.Label {
	return store.Label{Kind: KindBatch, ID: binary.BigEndian.Uint64(hash[:])}
}

func getBlockLabel(height uint64) store.Label { return store.Label{Kind: KindBlock, ID: height} }

// Record is the payload of a block's log record.
type Record struct {
	protocol.CertifiedBlock
	BatchAddresses []store.Address // in manifest order
}

// Code implements codec.Message.
func (r *Record) Code(c *codec.Coder) {
	r.CertifiedBlock.Code(c)
	if c.IsDecoding() {
		r.BatchAddresses = make([]store.Address, len(r.Manifest))
	}
	for index := range r.BatchAddresses {
		codec.Uint64(c, &r.BatchAddresses[index])
	}
}

// findBatchIndex returns the index of the batch that holds the byte at address, or -1.
func (r *Record) findBatchIndex(address store.Address) int {
	closestIndex, closestAddress := -1, store.Address(0)
	for index, start := range r.BatchAddresses {
		if start < address && start > closestAddress {
			closestIndex, closestAddress = index, start
		}
	}
	return closestIndex
}

// FindInManifest returns the index of hash in the manifest of the block at height, or ErrNotFound.
func FindInManifest(manifest protocol.Manifest, height uint64, hash protocol.Hash) (int, error) {
	index := slices.Index(manifest, hash)
	if index < 0 {
		return 0, fmt.Errorf("batch %s in block %d: %w", hash, height, ErrNotFound)
	}
	return index, nil
}

// ParseBatch parses the payload of the record of the batch with hash, or returns store.ErrDamaged.
func ParseBatch(network protocol.Network, hash protocol.Hash, encoded []byte) (*protocol.Batch, error) {
	batch, err := protocol.ParseBatch(network, encoded)
	if err != nil || batch.Hash != hash {
		return nil, fmt.Errorf("%w: the record of batch %s has other content", store.ErrDamaged, hash)
	}
	return batch, nil
}
