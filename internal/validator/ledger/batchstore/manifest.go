package batchstore

import (
	"errors"
	"fmt"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// MissingBatchesError lists batches that need AddBatch first.
type MissingBatchesError struct {
	Hashes []protocol.Hash
}

func (e *MissingBatchesError) Error() string {
	return fmt.Sprintf("%d batches are missing, the first is %s", len(e.Hashes), e.Hashes[0])
}

// TrimManifest returns the longest prefix of manifest that has at most maxEntries entries.
func (s *Store) TrimManifest(manifest protocol.Manifest, maxEntries int) protocol.Manifest {
	remainingCount := maxEntries
	for index, hash := range manifest {
		entryCount := protocol.MaxBatchBytes / execution.OperationFixedBytes // bounds a batch that is only on disk
		if pending := s.table.findBatch(hash).pending; pending != nil {
			entryCount = len(pending.Entries)
		}
		if remainingCount -= entryCount; remainingCount < 0 {
			return manifest[:index]
		}
	}
	return manifest
}

// CollectBatches returns the batches of manifest, a *MissingBatchesError, or execution.ErrInvalidBlock if it repeats a batch or
// exceeds limits or maxEntries.
func (s *Store) CollectBatches(manifest protocol.Manifest, limits protocol.BlockLimits, maxEntries int) ([]*execution.Batch, error) {
	if len(manifest) > int(limits.BatchCount) {
		return nil, fmt.Errorf("%w: manifest has %d batches, above the limit of %d", execution.ErrInvalidBlock, len(manifest), limits.BatchCount)
	}
	batches := make([]*execution.Batch, len(manifest))
	isListed := make(map[protocol.Hash]bool, len(manifest))
	var missing []protocol.Hash
	byteCount, entryCount := 0, 0
	for index, hash := range manifest {
		if isListed[hash] {
			return nil, fmt.Errorf("%w: manifest lists batch %s twice", execution.ErrInvalidBlock, hash)
		}
		isListed[hash] = true
		batch, err := s.findOrLoadBatch(hash)
		if err != nil {
			return nil, err
		}
		if batches[index] = batch; batch == nil {
			missing = append(missing, hash)
			continue
		}
		if entryCount += len(batch.Entries); entryCount > maxEntries {
			return nil, fmt.Errorf("%w: batches exceed the limit of %d entries", execution.ErrInvalidBlock, maxEntries)
		}
		if byteCount += len(batch.Encoded); byteCount > int(limits.Bytes) {
			return nil, fmt.Errorf("%w: batches exceed the limit of %d bytes", execution.ErrInvalidBlock, limits.Bytes)
		}
	}
	if missing != nil {
		return nil, &MissingBatchesError{Hashes: missing}
	}
	return batches, nil
}

// findOrLoadBatch returns nil if the batch needs AddBatch.
func (s *Store) findOrLoadBatch(hash protocol.Hash) (*execution.Batch, error) {
	held := s.table.findBatch(hash)
	if held.pending != nil || held.record == nil {
		return held.pending, nil
	}
	batch, err := s.loadBatch(held.record)
	if err = s.reportRecordDamage(held.record, err); errors.Is(err, store.ErrDamaged) {
		return nil, nil
	}
	return batch, err
}

func (s *Store) loadBatch(record *batchRecord) (*execution.Batch, error) {
	batch, err := s.parseStoredBatch(record)
	if err != nil {
		return nil, err
	}
	return s.config.PrepareBatch(batch), nil
}
