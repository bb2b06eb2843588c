package ledger

import (
	"context"
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/history"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

func (l *Ledger) readBlockRecordAt(height uint64, address store.Address) (*blockRecord, error) {
	if address == 0 {
		return nil, fmt.Errorf("%w: the log has no valid record of it", store.ErrDamaged)
	}
	payload, err := l.log.Read(address, getBlockLabel(height))
	if err != nil {
		return nil, err
	}
	record := new(blockRecord)
	if err := codec.Decode(payload, record); err != nil {
		return nil, fmt.Errorf("decode block record at %s: %w", address, err)
	}
	return record, nil
}

func (l *Ledger) readBlockRecord(height uint64) (*blockRecord, error) {
	l.mutex.RLock()
	headHeight, storedHeight, address := l.head.Header.Height, l.storedHeight, l.unapplied.getAddress(height)
	l.mutex.RUnlock()
	if height == 0 || height > storedHeight {
		return nil, fmt.Errorf("block %d: %w", height, ErrNotFound)
	}
	if height <= headHeight {
		row, err := l.index.ReadBlockRow(height)
		if err != nil {
			return nil, err
		}
		if address = row.Address; address == 0 {
			return nil, &MissingBlockError{Height: height}
		}
	}
	record, err := l.readBlockRecordAt(height, address)
	return record, l.reportDamage(Damage{Height: height}, err)
}

func (l *Ledger) readBatchAt(height uint64, hash protocol.Hash, address store.Address) ([]byte, error) {
	encoded, err := l.log.Read(address, getBatchLabel(hash))
	return encoded, l.reportDamage(Damage{Height: height, Batch: hash}, err)
}

// GetBlock returns a certified block, ErrNotFound, or an error for which IsBlockUnavailable holds. Height 0 has no block.
func (l *Ledger) GetBlock(height uint64) (*protocol.CertifiedBlock, error) {
	return readHistory(l, func(r *historyReader) (*protocol.CertifiedBlock, error) {
		if r.isArchived(height) {
			return readSegments(l, func(ctx context.Context, segments *history.History) (*protocol.CertifiedBlock, error) {
				return segments.ReadBlock(ctx, height)
			})
		}
		record, err := l.readBlockRecord(height)
		if err != nil {
			return nil, l.missing.requestBlock(err)
		}
		return &record.CertifiedBlock, nil
	})
}

func (r *historyReader) isArchived(height uint64) bool { return height > 0 && height <= r.floorHeight }

func findInManifest(manifest protocol.Manifest, height uint64, hash protocol.Hash) (int, error) {
	index := slices.Index(manifest, hash)
	if index < 0 {
		return 0, fmt.Errorf("batch %s in block %d: %w", hash, height, ErrNotFound)
	}
	return index, nil
}

func (l *Ledger) findBatchAddress(height uint64, hash protocol.Hash) (store.Address, error) {
	record, err := l.readBlockRecord(height)
	if err != nil {
		return 0, err
	}
	index, err := findInManifest(record.Manifest, height, hash)
	if err != nil {
		return 0, err
	}
	return record.batchAddresses[index], nil
}

// ReadBatch returns the encoding of a batch of the block at height. Its errors are those of GetBlock.
func (l *Ledger) ReadBatch(height uint64, hash protocol.Hash) ([]byte, error) {
	return readHistory(l, func(r *historyReader) ([]byte, error) {
		if !r.isArchived(height) {
			address, err := l.findBatchAddress(height, hash)
			if err != nil {
				return nil, err
			}
			return l.readBatchAt(height, hash, address)
		}
		manifest, err := r.readArchivedManifest(height)
		if err != nil {
			return nil, err
		}
		batchIndex, err := findInManifest(manifest, height, hash)
		if err != nil {
			return nil, err
		}
		r.readAhead = history.SequentialAccess
		return r.readArchivedBatch(height, batchIndex)
	})
}

// GetSnapshot returns the snapshot of epoch. It knows the epochs up to the one after that of the head's
// child, and returns ErrNotFound for later ones.
func (l *Ledger) GetSnapshot(epoch uint64) (*protocol.Snapshot, error) {
	head, parameters := l.Head(), &l.genesis.Parameters
	switch current := parameters.GetEpoch(head.Header.Height + 1); {
	case epoch > current+1:
		return nil, fmt.Errorf("snapshot of epoch %d: %w", epoch, ErrNotFound)
	case epoch == current+1:
		return head.Registry.NextSnapshot, nil
	case epoch == current:
		return head.Registry.Snapshot, nil
	case epoch <= 1:
		return &l.genesis.Snapshot, nil
	}
	row, err := l.index.ReadBlockRow(parameters.GetLastHeight(epoch - 2))
	if err != nil {
		return nil, err
	}
	if row.NextSnapshotEpoch == 0 {
		return &l.genesis.Snapshot, nil
	}
	return l.index.ReadSnapshot(row.NextSnapshotEpoch)
}

// FindHeight returns the highest height with a timestamp of at most timestamp, or 0. The answer is final
// only if the head's timestamp is at least timestamp.
func (l *Ledger) FindHeight(timestamp protocol.Time) (uint64, *Head, error) {
	head := l.Head()
	low, high := uint64(0), head.Header.Height
	for low < high {
		middle := high - (high-low)/2
		row, err := l.index.ReadBlockRow(middle)
		if err != nil {
			return 0, nil, err
		}
		if row.Timestamp <= timestamp {
			low = middle
		} else {
			high = middle - 1
		}
	}
	return low, head, nil
}

// GetCursor returns the cursor at which the block at height starts. height may be the head's plus 1.
func (l *Ledger) GetCursor(height uint64) (Cursor, error) {
	if height <= 1 {
		return 0, nil
	}
	if height-1 > l.Head().Header.Height {
		return 0, fmt.Errorf("block %d: %w", height, ErrNotFound)
	}
	parent, err := l.index.ReadBlockRow(height - 1)
	if err != nil {
		return 0, err
	}
	return index.NewCursor(parent.EndRow, execution.SideDebit), nil
}
