package ledger

import (
	"errors"
	"fmt"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// A smaller batch is written only when a vote or a block needs it: the file system releases whole pages, so
// most of its space could not be given back.
const minEagerWriteBytes = 16 << 10

// AddBatch hashes the entries of a batch with valid signatures, looks up their IDs and accounts, and starts
// to write it. It is idempotent. The caller bounds the pending batches; Commit removes those of its block.
func (l *Ledger) AddBatch(batch *protocol.Batch) error {
	if err := l.checkWritable(); err != nil {
		return err
	}
	if held := l.batches.findBatch(batch.Hash); held.isPendingOrCertified() {
		return nil
	}
	prepared := l.prepareBatch(batch)
	if _, _, err := l.getState().ReadEntries(prepared); err != nil {
		return err
	}
	if record := l.batches.addPending(prepared); record != nil && len(batch.Encoded) >= minEagerWriteBytes {
		if _, err := record.writeTo(l.log); err != nil {
			return l.fail(err)
		}
	}
	return nil
}

// DropBatch ends a batch's pending state and frees its memory. A batch that RetainBatches or the vote record
// lists stays available from the disk. The space of any other is released.
func (l *Ledger) DropBatch(hash protocol.Hash) {
	record, isRetained := l.batches.dropPending(hash)
	switch {
	case record == nil:
	case !isRetained:
		record.discardFrom(l.log)
	case l.checkWritable() == nil:
		if _, err := record.writeTo(l.log); err != nil {
			_ = l.fail(err)
		}
	}
}

// RetainBatches keeps the batches of manifest until the block at height is applied, including those that
// arrive later. Only damage can remove one before that. It reports whether all are held, or height is applied.
func (l *Ledger) RetainBatches(height uint64, manifest protocol.Manifest) (isComplete bool) {
	return l.batches.retainManifest(height, manifest)
}

// HasBatch reports whether the batch is pending, retained or recently certified, so that Execute can use it.
func (l *Ledger) HasBatch(hash protocol.Hash) bool { return l.batches.findBatch(hash).record != nil }

// GetBatch returns the encoding of a batch for which HasBatch holds, ErrNotFound or a *DamageError.
func (l *Ledger) GetBatch(hash protocol.Hash) ([]byte, error) {
	held := l.batches.findBatch(hash)
	switch {
	case held.pending != nil:
		return held.pending.Encoded, nil
	case held.record == nil:
		return nil, fmt.Errorf("batch %s: %w", hash, ErrNotFound)
	}
	encoded, err := held.record.readFrom(l.log)
	return encoded, l.reportRecordDamage(held.record, err)
}

// reportRecordDamage returns err unless it is damage. The batch then counts as missing, and the result is a
// *DamageError for a certified batch, and ErrNotFound for any other.
func (l *Ledger) reportRecordDamage(record *batchRecord, err error) error {
	if !errors.Is(err, store.ErrDamaged) {
		return err
	}
	l.batches.forgetRecord(record)
	if record.certifiedHeight == 0 {
		return fmt.Errorf("batch %s: %w: %w", record.hash, ErrNotFound, err)
	}
	return l.reportDamage(Damage{Height: record.certifiedHeight, Batch: record.hash}, err)
}

// ListPendingBatches returns the pending batches. Right after Open they are the latest that the vote record
// retains, up to 32 MiB.
func (l *Ledger) ListPendingBatches() (batches []*protocol.Batch) {
	for _, held := range l.batches.listBatches() {
		if held.pending != nil {
			batches = append(batches, held.pending.Batch)
		}
	}
	return batches
}

// HasNewTransfer reports whether a pending batch has an entry that would take a position in a child of
// the head with the given timestamp. It is false for a batch with a firm that is far beyond its allowance.
func (l *Ledger) HasNewTransfer(hash protocol.Hash, timestamp protocol.Time) bool {
	batch := l.batches.findBatch(hash).pending
	if batch == nil || l.GetAllowances().HasExhaustedFirm(batch.Batch) {
		return false
	}
	return batch.HasNewEntry(l.getState(), timestamp)
}

// parseStoredBatch reads the batch of record, or returns store.ErrDamaged.
func (l *Ledger) parseStoredBatch(record *batchRecord) (*protocol.Batch, error) {
	encoded, err := record.readFrom(l.log)
	if err != nil {
		return nil, err
	}
	batch, err := protocol.ParseBatch(l.network, encoded)
	if err != nil || batch.Hash != record.hash {
		return nil, fmt.Errorf("%w: the record of batch %s has other content", store.ErrDamaged, record.hash)
	}
	return batch, nil
}

func (l *Ledger) loadBatch(record *batchRecord) (*execution.Batch, error) {
	batch, err := l.parseStoredBatch(record)
	if err != nil {
		return nil, err
	}
	return l.prepareBatch(batch), nil
}

// TrimManifest returns the longest prefix of manifest that is within the entry limit of the block at height.
func (l *Ledger) TrimManifest(height uint64, manifest protocol.Manifest) protocol.Manifest {
	remainingCount := l.GetBlockLimits(height).GetMaxEntries()
	for index, hash := range manifest {
		entryCount := protocol.MaxBatchBytes / execution.OperationFixedBytes // bounds a batch that is only on disk
		if pending := l.batches.findBatch(hash).pending; pending != nil {
			entryCount = len(pending.Entries)
		}
		if remainingCount -= entryCount; remainingCount < 0 {
			return manifest[:index]
		}
	}
	return manifest
}

func (l *Ledger) collectBatches(manifest protocol.Manifest, limits protocol.BlockLimits) ([]*execution.Batch, error) {
	if len(manifest) > int(limits.BatchCount) {
		return nil, fmt.Errorf("%w: manifest has %d batches, above the limit of %d", ErrInvalidBlock, len(manifest), limits.BatchCount)
	}
	batches := make([]*execution.Batch, len(manifest))
	isListed := make(map[protocol.Hash]bool, len(manifest))
	var missing []protocol.Hash
	byteCount, entryCount := 0, 0
	for index, hash := range manifest {
		if isListed[hash] {
			return nil, fmt.Errorf("%w: manifest lists batch %s twice", ErrInvalidBlock, hash)
		}
		isListed[hash] = true
		batch, err := l.findOrLoadBatch(hash)
		if err != nil {
			return nil, err
		}
		if batches[index] = batch; batch == nil {
			missing = append(missing, hash)
			continue
		}
		if entryCount += len(batch.Entries); entryCount > limits.GetMaxEntries() {
			return nil, fmt.Errorf("%w: batches exceed the limit of %d entries", ErrInvalidBlock, limits.GetMaxEntries())
		}
		if byteCount += len(batch.Encoded); byteCount > int(limits.Bytes) {
			return nil, fmt.Errorf("%w: batches exceed the limit of %d bytes", ErrInvalidBlock, limits.Bytes)
		}
	}
	if missing != nil {
		return nil, &MissingBatchesError{Hashes: missing}
	}
	return batches, nil
}

// findOrLoadBatch returns nil if the batch needs AddBatch.
func (l *Ledger) findOrLoadBatch(hash protocol.Hash) (*execution.Batch, error) {
	held := l.batches.findBatch(hash)
	if held.pending != nil || held.record == nil {
		return held.pending, nil
	}
	batch, err := l.loadBatch(held.record)
	if err = l.reportRecordDamage(held.record, err); errors.Is(err, store.ErrDamaged) {
		return nil, nil
	}
	return batch, err
}
