package ledger

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Repairer replaces the damaged and missing objects of applied blocks by copies that its caller fetches from peers.
// It is safe for concurrent use.
type Repairer struct {
	lifecycle *lifecycle
	heads     *headTracker
	floor     *floorFile
	network   protocol.Network
	log       *store.Log
	blocks    *blocklog.Log
	index     *index.Index

	restoreMutex    *sync.RWMutex
	commitMutex     *sync.Mutex
	markSegmentUsed func(store.Address) error
}

// ListDamage returns the known damaged objects at or below the head, in ascending height order, each
// block before its batches.
func (r *Repairer) ListDamage() []blocklog.Damage { return r.blocks.Damaged.ListObjects() }

// DamageFound receives a value after ListDamage has grown. It is for one receiver.
func (r *Repairer) DamageFound() <-chan struct{} { return r.blocks.Damaged.Found() }

// GetMissingRange returns a range that includes every applied block that the log lacks. Only Open widens it.
func (r *Repairer) GetMissingRange() blocklog.HeightRange { return r.blocks.Missing.GetRange() }

// TakeMissingBlocks returns the heights that RestoreBlock should get next, as blocklog.MissingBlocks.TakeHeights.
func (r *Repairer) TakeMissingBlocks(count int) ([]uint64, error) {
	return r.blocks.Missing.TakeHeights(count)
}

func (r *Repairer) checkRepairable(height uint64) error {
	if height <= r.floor.getHeight() || height > r.heads.Head().Header.Height {
		r.blocks.Damaged.RemoveUpTo(r.floor.getHeight())
		return fmt.Errorf("block %d: %w", height, blocklog.ErrNotFound)
	}
	return r.lifecycle.checkWritable()
}

// RepairBlock replaces the record of an applied block, and then checks its batches. It returns execution.ErrInvalidBlock
// unless the header and manifest are the applied ones. The caller verifies the certificate, which may
// differ from the lost one.
func (r *Repairer) RepairBlock(block *protocol.CertifiedBlock) error {
	if err := r.replaceBlockRecord(block); err != nil {
		return err
	}
	r.blocks.Damaged.RemoveObject(blocklog.Damage{Height: block.Header.Height})
	r.blocks.ScrubBlock(block.Header.Height)
	return nil
}

func (r *Repairer) checkReplacement(block *protocol.CertifiedBlock, row *index.BlockRow) error {
	if block.Header.Hash(r.network) != row.Hash || block.Manifest.Hash(r.network) != block.Header.ManifestHash {
		return fmt.Errorf("%w: the replacement is not block %d with hash %s", execution.ErrInvalidBlock, block.Header.Height, row.Hash)
	}
	return nil
}

func (r *Repairer) replaceBlockRecord(block *protocol.CertifiedBlock) error {
	r.commitMutex.Lock()
	defer r.commitMutex.Unlock()
	height := block.Header.Height
	if err := r.checkRepairable(height); err != nil {
		return err
	}
	row, err := r.index.ReadBlockRow(height)
	if err != nil {
		return err
	}
	if row.Address == 0 {
		return &blocklog.MissingBlockError{Height: height}
	}
	if err := r.checkReplacement(block, row); err != nil {
		return err
	}
	record := &blocklog.Record{CertifiedBlock: *block}
	if record.BatchAddresses, err = r.index.ReadBatchAddresses(row.FirstBatchRow, row.FirstBatchRow+uint64(len(block.Manifest))); err != nil {
		return err
	}
	if row.Address, err = r.blocks.AppendRecord(record); err == nil {
		err = errors.Join(r.index.WriteBlockRow(height, row), r.index.SyncBlockRows())
	}
	if err != nil {
		return r.lifecycle.fail(fmt.Errorf("repair block %d: %w", height, err))
	}
	return nil
}

// RepairBatch rewrites a batch of an applied block in place. It returns blocklog.ErrNotFound unless the block's
// manifest lists the hash of encoded.
func (r *Repairer) RepairBatch(height uint64, encoded []byte) error {
	r.commitMutex.Lock()
	defer r.commitMutex.Unlock()
	if err := r.checkRepairable(height); err != nil {
		return err
	}
	hash := protocol.HashBatch(r.network, encoded)
	address, err := r.blocks.FindBatchAddress(height, hash)
	if err != nil {
		return err
	}
	if err = r.log.Rewrite(address, blocklog.GetBatchLabel(hash), encoded); err == nil {
		err = r.log.Sync()
	}
	if err != nil {
		return r.lifecycle.fail(fmt.Errorf("repair batch %s of block %d: %w", hash, height, err))
	}
	r.blocks.Damaged.RemoveObject(blocklog.Damage{Height: height, Batch: hash})
	return nil
}

// RestoreBlock stores a missing block with its batches, in manifest order. It returns execution.ErrInvalidBlock unless they are the
// applied ones. The caller verifies the certificate, and restores one height at most once at a time.
func (r *Repairer) RestoreBlock(block *protocol.CertifiedBlock, batches []*protocol.Batch) error {
	height := block.Header.Height
	if err := r.checkRepairable(height); err != nil {
		return err
	}
	row, err := r.index.ReadBlockRow(height)
	if err != nil || row.Address != 0 {
		return err
	}
	if err := r.checkReplacement(block, row); err != nil {
		return err
	}
	if !slices.EqualFunc(block.Manifest, batches, func(hash protocol.Hash, batch *protocol.Batch) bool { return hash == batch.Hash }) {
		return fmt.Errorf("%w: the batches are not those of block %d", execution.ErrInvalidBlock, height)
	}
	if err := r.writeRestoredBlock(block, batches, row); err != nil {
		return r.lifecycle.fail(fmt.Errorf("restore block %d: %w", height, err))
	}
	return nil
}

// writeRestoredBlock writes the block's row last, because that makes readers follow the other writes.
func (r *Repairer) writeRestoredBlock(block *protocol.CertifiedBlock, batches []*protocol.Batch, row *index.BlockRow) (err error) {
	r.restoreMutex.RLock()
	defer r.restoreMutex.RUnlock()
	record := &blocklog.Record{CertifiedBlock: *block, BatchAddresses: make([]store.Address, len(batches))}
	for index, batch := range batches {
		if record.BatchAddresses[index], err = r.log.Append(blocklog.GetBatchLabel(batch.Hash), batch.Encoded); err != nil {
			return err
		}
	}
	// An import that is repeated after a power loss takes the block's record without reading its batches.
	if err := r.log.Sync(); err != nil {
		return err
	}
	if row.Address, err = r.blocks.AppendRecord(record); err != nil {
		return err
	}
	if err := r.markSegmentUsed(row.Address); err != nil {
		return err
	}
	if err := r.index.ReplaceBatchAddresses(row.FirstBatchRow, record.BatchAddresses); err != nil {
		return err
	}
	return errors.Join(r.index.WriteBlockRow(block.Header.Height, row), r.index.SyncBlockRows())
}
