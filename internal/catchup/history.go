package catchup

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	heightBytes = 8
	// maxCertifiedBlockBytes holds the longest manifest and the largest certificate.
	maxCertifiedBlockBytes = 256 << 10
	// repairAttempts bounds the peers that FetchBlock and FetchBatch ask.
	repairAttempts = 32
)

func encodeHeight(height uint64) []byte { return binary.BigEndian.AppendUint64(nil, height) }

func (s *Syncer) serveHistory() {
	config := &s.config
	// A height is served only if it exceeds the requester's own, which is the key.
	config.Fetcher.Serve(KindHeight, func(key []byte) []byte {
		if height := config.GetStoredHeight(); len(key) == heightBytes && height > binary.BigEndian.Uint64(key) {
			return encodeHeight(height)
		}
		return nil
	})
	config.Fetcher.Serve(KindCertifiedBlock, func(key []byte) []byte {
		if len(key) == heightBytes {
			if block, err := config.ReadBlock(binary.BigEndian.Uint64(key)); err == nil {
				return codec.Encode(block)
			}
		}
		return nil
	})
	config.Fetcher.Serve(KindCertifiedBatch, func(key []byte) []byte {
		if len(key) == heightBytes+len(protocol.Hash{}) {
			if batch, err := config.ReadBatch(binary.BigEndian.Uint64(key), protocol.Hash(key[heightBytes:])); err == nil {
				return batch
			}
		}
		return nil
	})
}

// FetchBlock downloads the block at height, to repair a damaged record. verify must check its header
// and certificate; the manifest has been checked against the header.
func (s *Syncer) FetchBlock(ctx context.Context, height uint64, verify func(*protocol.CertifiedBlock) error) (*protocol.CertifiedBlock, error) {
	block, _, err := s.fetchBlock(ctx, height, Request{MaxAttempts: repairAttempts}, verify)
	return block, err
}

// FetchBatch downloads a batch of the block at height, to repair a damaged record.
func (s *Syncer) FetchBatch(ctx context.Context, height uint64, hash protocol.Hash) (*protocol.Batch, error) {
	return s.fetchBatch(ctx, height, hash, repairAttempts)
}

// fetchBlock uses the Hints and MaxAttempts of request. verify may be nil.
func (s *Syncer) fetchBlock(ctx context.Context, height uint64, request Request, verify func(*protocol.CertifiedBlock) error) (*protocol.CertifiedBlock, protocol.ValidatorID, error) {
	var block *protocol.CertifiedBlock
	request.Kind, request.Key, request.MaxBytes = KindCertifiedBlock, encodeHeight(height), maxCertifiedBlockBytes
	request.Verify = func(data []byte) (err error) {
		if block, err = decodeBlock(s.config.Network, height, data); err == nil && verify != nil {
			err = verify(block)
		}
		return err
	}
	_, source, err := s.config.Fetcher.fetchWithSource(ctx, request)
	if err != nil {
		return nil, 0, fmt.Errorf("fetch block %d: %w", height, err)
	}
	return block, source, nil
}

func decodeBlock(network protocol.Network, height uint64, data []byte) (*protocol.CertifiedBlock, error) {
	block := &protocol.CertifiedBlock{}
	if err := codec.Decode(data, block); err != nil {
		return nil, err
	}
	if block.Header.Height != height {
		return nil, fmt.Errorf("header has height %d, expected %d", block.Header.Height, height)
	}
	if hash := block.Manifest.Hash(network); hash != block.Header.ManifestHash {
		return nil, fmt.Errorf("manifest has hash %s, expected %s", hash, block.Header.ManifestHash)
	}
	return block, nil
}

func (s *Syncer) fetchBatch(ctx context.Context, height uint64, hash protocol.Hash, maxAttempts int) (batch *protocol.Batch, err error) {
	_, err = s.config.Fetcher.Fetch(ctx, Request{
		Kind: KindCertifiedBatch, Key: append(encodeHeight(height), hash[:]...), MaxBytes: protocol.MaxBatchBytes, MaxAttempts: maxAttempts,
		Verify: func(data []byte) (err error) {
			batch, err = decodeBatch(s.config.Network, hash, data)
			return err
		},
	})
	if err != nil {
		return nil, fmt.Errorf("fetch batch %s of block %d: %w", hash, height, err)
	}
	return batch, nil
}

func decodeBatch(network protocol.Network, hash protocol.Hash, data []byte) (*protocol.Batch, error) {
	batch, err := protocol.ParseBatch(network, data)
	if err == nil && batch.Hash != hash {
		return nil, fmt.Errorf("batch has hash %s, expected %s", batch.Hash, hash)
	}
	return batch, err
}

// fetchHigherHeight asks a few peers for a height above ownHeight. The result is only a claim.
func (s *Syncer) fetchHigherHeight(ctx context.Context, ownHeight uint64) (uint64, protocol.ValidatorID, error) {
	data, source, err := s.config.Fetcher.fetchWithSource(ctx, Request{
		Kind: KindHeight, Key: encodeHeight(ownHeight), MaxBytes: heightBytes, MaxAttempts: pollAttempts,
		Verify: func(data []byte) error {
			if len(data) != heightBytes || binary.BigEndian.Uint64(data) <= ownHeight {
				return fmt.Errorf("reply %x is not a height above %d", data, ownHeight)
			}
			return nil
		},
	})
	if err != nil {
		return 0, 0, err
	}
	return binary.BigEndian.Uint64(data), source, nil
}
