package query

import (
	"context"
	"fmt"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/history"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// GetBlock returns a certified block, ErrNotFound, or an error for which IsBlockUnavailable holds. Height 0 has no block.
func (q *Reader) GetBlock(height uint64) (*protocol.CertifiedBlock, error) {
	return readHistory(q, func(r *historyReader) (*protocol.CertifiedBlock, error) {
		// The log keeps the record of the block at the floor.
		if r.mayBeLogged(height) || height == r.floorHeight {
			if block, err := q.GetLoggedBlock(height); err == nil || !r.isUpToFloor(height) {
				return block, q.config.Blocks.Missing.RequestBlock(err)
			}
		}
		return readSegments(q, func(ctx context.Context, segments *history.History) (*protocol.CertifiedBlock, error) {
			return segments.ReadBlock(ctx, height)
		})
	})
}

func (r *historyReader) isUpToFloor(height uint64) bool { return height > 0 && height <= r.floorHeight }

// isArchived reports whether the rows of the block at height are read from its history segment.
func (r *historyReader) isArchived(height uint64) bool {
	return r.isUpToFloor(height) && !r.floor.Retained.HasHeight(height)
}

// mayBeLogged reports whether the log is read first for the block at height and its batches.
func (r *historyReader) mayBeLogged(height uint64) bool {
	return !r.isUpToFloor(height) || r.floor.Unchecked.HasHeight(height)
}

func (r *historyReader) readLoggedBatch(height uint64, hash protocol.Hash) ([]byte, error) {
	address, err := r.config.Blocks.FindBatchAddress(height, hash)
	if err != nil {
		return nil, err
	}
	return r.config.Blocks.ReadBatchAt(height, hash, address)
}

// ReadBatch returns the encoding of a batch of the block at height. Its errors are those of GetBlock.
func (q *Reader) ReadBatch(height uint64, hash protocol.Hash) ([]byte, error) {
	return readHistory(q, func(r *historyReader) ([]byte, error) {
		if r.mayBeLogged(height) {
			if batch, err := r.readLoggedBatch(height, hash); err == nil || !r.isUpToFloor(height) {
				return batch, err
			}
		}
		manifest, err := r.readArchivedManifest(height)
		if err != nil {
			return nil, err
		}
		batchIndex, err := blocklog.FindInManifest(manifest, height, hash)
		if err != nil {
			return nil, err
		}
		r.readAhead = history.SequentialAccess
		return r.readArchivedBatch(height, batchIndex)
	})
}

// GetSnapshot returns the snapshot of epoch. It knows the epochs up to the one after that of the head's
// child, and returns ErrNotFound for later ones.
func (q *Reader) GetSnapshot(epoch uint64) (*protocol.Snapshot, error) {
	head, parameters := q.config.GetHead(), &q.config.Genesis.Parameters
	switch current := parameters.GetEpoch(head.Header.Height + 1); {
	case epoch > current+1:
		return nil, fmt.Errorf("snapshot of epoch %d: %w", epoch, ErrNotFound)
	case epoch == current+1:
		return head.Registry.NextSnapshot, nil
	case epoch == current:
		return head.Registry.Snapshot, nil
	case epoch <= 1:
		return &q.config.Genesis.Snapshot, nil
	}
	row, err := q.config.Index.ReadBlockRow(parameters.GetLastHeight(epoch - 2))
	if err != nil {
		return nil, err
	}
	if row.NextSnapshotEpoch == 0 {
		return &q.config.Genesis.Snapshot, nil
	}
	return q.config.Index.ReadSnapshot(row.NextSnapshotEpoch)
}

// FindHeight returns the highest height with a timestamp of at most timestamp, or 0. The answer is final
// only if the head's timestamp is at least timestamp.
func (q *Reader) FindHeight(timestamp protocol.Time) (uint64, *execution.Head, error) {
	head := q.config.GetHead()
	low, high := uint64(0), head.Header.Height
	for low < high {
		middle := high - (high-low)/2
		row, err := q.config.Index.ReadBlockRow(middle)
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
func (q *Reader) GetCursor(height uint64) (Cursor, error) {
	if height <= 1 {
		return 0, nil
	}
	if height-1 > q.config.GetHead().Header.Height {
		return 0, fmt.Errorf("block %d: %w", height, ErrNotFound)
	}
	parent, err := q.config.Index.ReadBlockRow(height - 1)
	if err != nil {
		return 0, err
	}
	return index.NewCursor(parent.EndRow, execution.SideDebit), nil
}

// GetFloorHeight returns the height above which no read of a block needs the archive.
func (q *Reader) GetFloorHeight() uint64 {
	return min(q.config.GetFloor().Height, q.config.GetHead().Header.Height)
}

// GetFloorCursor returns the cursor at which the block after GetFloorHeight starts.
func (q *Reader) GetFloorCursor() (Cursor, error) { return q.GetCursor(q.GetFloorHeight() + 1) }

// GetBlockHash returns the hash of the block at height, from 1 to the head's. It reads no archive.
func (q *Reader) GetBlockHash(height uint64) (protocol.Hash, error) {
	row, err := q.config.Index.ReadBlockRow(height)
	if err != nil {
		return protocol.Hash{}, err
	}
	return row.Hash, nil
}

// GetHeadBlock is GetBlock for the head.
func (q *Reader) GetHeadBlock() (*protocol.CertifiedBlock, error) {
	return q.GetBlock(q.config.GetHead().Header.Height)
}

// GetLoggedBlock is GetBlock without the history segments, so it never waits for an archive.
func (q *Reader) GetLoggedBlock(height uint64) (*protocol.CertifiedBlock, error) {
	record, err := q.config.Blocks.ReadRecord(height)
	if err != nil {
		return nil, err
	}
	return &record.CertifiedBlock, nil
}
