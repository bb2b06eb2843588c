package query

import (
	"context"
	"fmt"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/history"
)

// encodedRows are the parts of one block's rows.
type encodedRows struct {
	height uint64
	parts  [][]byte
}

// ReadRowPart returns a part of the rows of the block at height, for a peer that builds a history segment.
func (q *Reader) ReadRowPart(height, partIndex uint64) ([]byte, error) {
	rows := q.servedRows.Load()
	if rows == nil || rows.height != height {
		executed, err := readHistory(q, func(r *historyReader) ([]execution.Row, error) { return r.readPortableRows(height) })
		if err != nil {
			return nil, err
		}
		rows = &encodedRows{height: height, parts: history.EncodeRowParts(q.config.Network, executed)}
		q.servedRows.Store(rows)
	}
	if partIndex >= uint64(len(rows.parts)) {
		return nil, fmt.Errorf("part %d of the rows of block %d: %w", partIndex, height, ErrNotFound)
	}
	return rows.parts[partIndex], nil
}

func (r *historyReader) readPortableRows(height uint64) ([]execution.Row, error) {
	if height == 0 || height > r.Height {
		return nil, fmt.Errorf("block %d: %w", height, ErrNotFound)
	}
	if !r.isArchived(height) {
		block, err := r.config.ReadLocalBlock(r.config.Context, height)
		if err != nil {
			return nil, err
		}
		return block.Rows, nil
	}
	row, err := r.readBlockRow(height)
	if err != nil {
		return nil, err
	}
	return readSegments(r.reader, func(ctx context.Context, segments *history.History) ([]execution.Row, error) {
		return segments.ReadRows(ctx, height, 0, int(row.EndRow-row.FirstRow), history.SequentialAccess)
	})
}
