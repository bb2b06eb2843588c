// Package batchstore holds the batches that a manifest may list: pending ones, those that consensus or the vote record retains,
// and recently certified ones. It decides when each is written to the log, and when its space is released.
package batchstore

import (
	"errors"
	"fmt"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// A smaller batch is written only when a vote or a block needs it: the file system releases whole pages, so
// most of its space could not be given back.
const minEagerWriteBytes = 16 << 10

// Config is fixed for the life of a Store.
type Config struct {
	Log          *store.Log
	Network      protocol.Network
	PrepareBatch func(*protocol.Batch) *execution.Batch
	// PrefetchState looks up the IDs and accounts of a batch that AddBatch has prepared.
	PrefetchState func(*execution.Batch) error
	// ReportDamage gets the damage of a certified batch, and returns the error for the caller.
	ReportDamage func(blocklog.Damage, error) error
	// CheckWritable precedes each write of AddBatch and DropBatch. Fail gets the error of such a write, and returns that for the caller.
	CheckWritable func() error
	Fail          func(error) error
}

// Store is safe for concurrent use, with one caller that applies blocks and one SaveVotedBatches at a time.
type Store struct {
	config Config
	table  *batchTable
}

// New returns an empty Store.
func New(config Config) *Store { return &Store{config: config, table: newBatchTable()} }

// AddBatch hashes the entries of a batch with valid signatures, looks up their IDs and accounts, and starts
// to write it. It is idempotent. The caller bounds the pending batches; MarkCertified removes those of its block.
func (s *Store) AddBatch(batch *protocol.Batch) error {
	if err := s.config.CheckWritable(); err != nil {
		return err
	}
	if held := s.table.findBatch(batch.Hash); held.isPendingOrCertified() {
		return nil
	}
	prepared := s.config.PrepareBatch(batch)
	if err := s.config.PrefetchState(prepared); err != nil {
		return err
	}
	if record := s.table.addPending(prepared); record != nil && len(batch.Encoded) >= minEagerWriteBytes {
		if _, err := record.writeTo(s.config.Log); err != nil {
			return s.config.Fail(err)
		}
	}
	return nil
}

// DropBatch ends a batch's pending state and frees its memory. A batch that RetainBatches or the vote record
// lists stays available from the disk. The space of any other is released.
func (s *Store) DropBatch(hash protocol.Hash) { s.StartBatchDrop(hash)() }

// StartBatchDrop is the part of DropBatch that does no I/O. The caller calls finish for the rest, before Close.
func (s *Store) StartBatchDrop(hash protocol.Hash) (finish func()) {
	record, isRetained := s.table.dropPending(hash)
	return func() { s.finishDrop(record, isRetained) }
}

func (s *Store) finishDrop(record *batchRecord, isRetained bool) {
	switch {
	case record == nil:
	case !isRetained:
		record.discardFrom(s.config.Log)
	case s.config.CheckWritable() == nil:
		if _, err := record.writeTo(s.config.Log); err != nil {
			_ = s.config.Fail(err)
		}
	}
}

// RetainBatches keeps the batches of manifest until the block at height is applied, including those that
// arrive later. Only damage can remove one before that. It reports whether all are held, or height is applied.
func (s *Store) RetainBatches(height uint64, manifest protocol.Manifest) (isComplete bool) {
	return s.table.retainManifest(height, manifest)
}

// HasBatch reports whether the batch is pending, retained or recently certified, so that CollectBatches finds it.
func (s *Store) HasBatch(hash protocol.Hash) bool { return s.table.findBatch(hash).record != nil }

// FindPending returns nil unless the batch is pending.
func (s *Store) FindPending(hash protocol.Hash) *execution.Batch {
	return s.table.findBatch(hash).pending
}

// GetBatch returns the encoding of a batch for which HasBatch holds, blocklog.ErrNotFound or a *blocklog.DamageError.
func (s *Store) GetBatch(hash protocol.Hash) ([]byte, error) {
	held := s.table.findBatch(hash)
	switch {
	case held.pending != nil:
		return held.pending.Encoded, nil
	case held.record == nil:
		return nil, fmt.Errorf("batch %s: %w", hash, blocklog.ErrNotFound)
	}
	encoded, err := held.record.readFrom(s.config.Log)
	return encoded, s.reportRecordDamage(held.record, err)
}

// LoadBatch is GetBatch for the parsed batch. It does not parse a pending one again.
func (s *Store) LoadBatch(hash protocol.Hash) (*protocol.Batch, error) {
	held := s.table.findBatch(hash)
	switch {
	case held.pending != nil:
		return held.pending.Batch, nil
	case held.record == nil:
		return nil, fmt.Errorf("batch %s: %w", hash, blocklog.ErrNotFound)
	}
	batch, err := s.parseStoredBatch(held.record)
	return batch, s.reportRecordDamage(held.record, err)
}

// reportRecordDamage returns err unless it is damage. The batch then counts as missing, and the result is a
// *blocklog.DamageError for a certified batch, and blocklog.ErrNotFound for any other.
func (s *Store) reportRecordDamage(record *batchRecord, err error) error {
	if !errors.Is(err, store.ErrDamaged) {
		return err
	}
	s.table.forgetRecord(record)
	if record.certifiedHeight == 0 {
		return fmt.Errorf("batch %s: %w: %w", record.hash, blocklog.ErrNotFound, err)
	}
	return s.config.ReportDamage(blocklog.Damage{Height: record.certifiedHeight, Batch: record.hash}, err)
}

// ListPendingBatches returns the pending batches. Right after RestoreVotedBatches they are the latest that the vote record
// retains, up to 32 MiB.
func (s *Store) ListPendingBatches() (batches []*protocol.Batch) {
	for _, held := range s.table.listBatches() {
		if held.pending != nil {
			batches = append(batches, held.pending.Batch)
		}
	}
	return batches
}

// parseStoredBatch reads the batch of record, or returns store.ErrDamaged.
func (s *Store) parseStoredBatch(record *batchRecord) (*protocol.Batch, error) {
	encoded, err := record.readFrom(s.config.Log)
	if err != nil {
		return nil, err
	}
	return blocklog.ParseBatch(s.config.Network, record.hash, encoded)
}

func (s *Store) discardRecords(records []*batchRecord) {
	for _, record := range records {
		record.discardFrom(s.config.Log)
	}
}

// Statistics are the gauges of a Store.
type Statistics struct {
	// TrackedCount is the number of batches that are held or awaited.
	TrackedCount               int
	PendingCount, PendingBytes int
}

// GetStatistics returns the current gauges.
func (s *Store) GetStatistics() (statistics Statistics) {
	for _, held := range s.table.listBatches() {
		statistics.TrackedCount++
		if held.pending != nil {
			statistics.PendingCount++
			statistics.PendingBytes += len(held.pending.Encoded)
		}
	}
	return statistics
}

// Close releases the space of every batch that neither a block nor the vote record lists. It leaves the log open.
func (s *Store) Close() {
	for _, held := range s.table.listBatches() {
		if held.record != nil && !held.isInVoteRecord {
			held.record.discardFrom(s.config.Log)
		}
	}
}
