package catchup

import (
	"bytes"
	"context"
	"fmt"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// repairAttempts bounds the peers that FetchBlock and FetchBatch ask.
const repairAttempts = 32

func (s *Syncer) serveBlock(key []byte) []byte {
	if height, isValid := ParseBlockKey(key); isValid {
		if block, err := s.config.ReadBlock(height); err == nil {
			return codec.Encode(block)
		}
	}
	return nil
}

// serveBatch also serves a batch that is still pending here, because its block is not applied yet.
func (s *Syncer) serveBatch(key []byte) []byte {
	height, hash, isValid := ParseBatchKey(key)
	if !isValid {
		return nil
	}
	if batch, err := s.config.ReadBatch(height, hash); err == nil {
		return batch
	}
	return s.config.ReadLocalBatch(hash)
}

func (s *Syncer) loadBatch(load LoadBatch) ObjectChecked {
	batch := s.config.LoadLocalBatch(load.Hash)
	return ObjectChecked{Task: load.Task, IsValid: batch != nil && batch.Hash == load.Hash, Batch: batch}
}

func (s *Syncer) checkObject(check CheckObject) ObjectChecked {
	data := bytes.Join(check.Chunks, nil)
	if height, isBlock := ParseBlockKey(check.Key); isBlock {
		block, err := decodeBlock(s.config.Network, height, data)
		return ObjectChecked{Task: check.Task, IsValid: err == nil, Block: block}
	}
	_, hash, _ := ParseBatchKey(check.Key)
	batch, err := decodeBatch(s.config.Network, hash, data)
	return ObjectChecked{Task: check.Task, IsValid: err == nil, Batch: batch}
}

// FetchBlock downloads the block at height, to repair a damaged record. verify, unless nil, must check
// its header and certificate; the manifest has been checked against the header.
func (d *Downloader) FetchBlock(ctx context.Context, height uint64, verify func(*protocol.CertifiedBlock) error) (*protocol.CertifiedBlock, error) {
	return d.fetchBlock(ctx, height, PriorityRequired, verify)
}

func (d *Downloader) fetchBlock(ctx context.Context, height uint64, priority Priority, verify func(*protocol.CertifiedBlock) error) (block *protocol.CertifiedBlock, err error) {
	request := newBlockRequest(height)
	request.Priority, request.MaxAttempts = priority, repairAttempts
	request.Verify = func(data []byte) (err error) {
		if block, err = decodeBlock(d.network, height, data); err != nil || verify == nil {
			return err
		}
		return verify(block)
	}
	if _, err := d.source.Fetch(ctx, request); err != nil {
		return nil, fmt.Errorf("fetch block %d: %w", height, err)
	}
	return block, nil
}

// FetchBatch downloads a batch of the block at height, to repair a damaged record.
func (d *Downloader) FetchBatch(ctx context.Context, height uint64, hash protocol.Hash) (*protocol.Batch, error) {
	return d.fetchBatch(ctx, batchKey{height, hash}, PriorityRequired)
}

func (d *Downloader) fetchBatch(ctx context.Context, key batchKey, priority Priority) (batch *protocol.Batch, err error) {
	request := key.newRequest()
	request.Priority, request.MaxAttempts = priority, repairAttempts
	request.Verify = func(data []byte) (err error) {
		batch, err = decodeBatch(d.network, key.hash, data)
		return err
	}
	if _, err := d.source.Fetch(ctx, request); err != nil {
		return nil, fmt.Errorf("fetch batch %s of block %d: %w", key.hash, key.height, err)
	}
	return batch, nil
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

func decodeBatch(network protocol.Network, hash protocol.Hash, data []byte) (*protocol.Batch, error) {
	batch, err := protocol.ParseBatch(network, data)
	if err == nil && batch.Hash != hash {
		return nil, fmt.Errorf("batch has hash %s, expected %s", batch.Hash, hash)
	}
	return batch, err
}
