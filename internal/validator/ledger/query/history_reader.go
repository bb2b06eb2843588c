package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/history"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// Beyond historyReadsPerRequest for each request that may be in flight, a read of history segments fails, so that a slow archive
	// holds bounded resources.
	historyReadsPerRequest = 4
	historyReadTimeout     = 10 * time.Second
	slowHistoryReadTime    = 100 * time.Millisecond
	// parallelHistoryReads overlap the round trips of one page.
	parallelHistoryReads = 16
)

// historyReader reads rows and postings at one head: from history segments up to the floor, and from the index above it
// and for retained blocks.
// One goroutine uses it, and a copy serves another.
type historyReader struct {
	*index.View
	config      *Config
	reader      *Reader
	head        *execution.Head
	floor       Floor
	floorHeight uint64
	floorCursor Cursor // at which the block after the floor starts
	readAhead   history.ReadAhead
	// block is the row of blockHeight, which was read last.
	blockHeight uint64
	block       *index.BlockRow
}

// readHistory returns the result of read. It repeats a call that fails while the floor changes, which releases local data.
func readHistory[Result any](q *Reader, read func(*historyReader) (Result, error)) (result Result, err error) {
	for {
		r := &historyReader{config: &q.config, reader: q, floor: q.config.GetFloor()}
		r.View, r.head = q.config.GetView()
		if r.floorHeight = min(r.floor.Height, r.Height); r.floorHeight > 0 {
			if _, err := r.readBlockRow(r.floorHeight); err != nil {
				return result, err
			}
			r.floorCursor = index.NewCursor(r.block.EndRow, execution.SideDebit)
		}
		if result, err = read(r); err == nil || errors.Is(err, ErrHistoryUnavailable) {
			return result, err
		}
		if current := q.config.GetFloor(); current.Height == r.floor.Height && slices.Equal(current.Retained, r.floor.Retained) {
			return result, err
		}
	}
}

// HandleSlowArchiveReads has handle called for each read that waits long for the archive, and its result after that read.
func (q *Reader) HandleSlowArchiveReads(handle func() (finish func())) {
	q.slowReadHandler.Store(&handle)
}

// readSegments returns the result of read, whose errors become ErrHistoryUnavailable.
func readSegments[Result any](q *Reader, read func(context.Context, *history.History) (Result, error)) (result Result, err error) {
	if q.archiveHook != nil {
		if err := q.archiveHook(); err != nil {
			return result, err
		}
	}
	defer q.readCount.Add(-1)
	maxHistoryReads := historyReadsPerRequest * archive.GetReadClass(q.config.Context).GetMaxConcurrentReads()
	if q.readCount.Add(1) > int64(maxHistoryReads) {
		return result, fmt.Errorf("%w: %d reads wait for it", ErrHistoryUnavailable, maxHistoryReads)
	}
	ctx, cancel := context.WithTimeout(q.config.Context, historyReadTimeout)
	defer cancel()
	if handle := q.slowReadHandler.Load(); handle != nil {
		defer time.AfterFunc(slowHistoryReadTime, func() { context.AfterFunc(ctx, (*handle)()) }).Stop()
	}
	var firstErr error
	for _, segments := range q.config.ListSegmentStores() {
		if result, err = read(ctx, segments); err == nil {
			return result, nil
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return result, fmt.Errorf("%w: %w", ErrHistoryUnavailable, firstErr)
}

func (r *historyReader) readBlockRow(height uint64) (row *index.BlockRow, err error) {
	if height != r.blockHeight {
		if row, err = r.config.Index.ReadBlockRow(height); err != nil {
			return nil, err
		}
		r.blockHeight, r.block = height, row
	}
	return r.block, nil
}

func (r *historyReader) readTimestamp(height uint64) (protocol.Time, error) {
	if height == r.Height {
		return r.head.Header.Timestamp, nil
	}
	row, err := r.readBlockRow(height)
	if err != nil {
		return 0, err
	}
	return row.Timestamp, nil
}

// findArchivedHeight returns the height of the block that has a row below the floor, and leaves its row in r.block.
func (r *historyReader) findArchivedHeight(rowNumber uint64) (height uint64, err error) {
	if r.block.FirstRow <= rowNumber && rowNumber < r.block.EndRow {
		return r.blockHeight, nil
	}
	height = 1 + uint64(sort.Search(int(r.floorHeight), func(blockCount int) bool {
		row, readErr := r.readBlockRow(uint64(blockCount) + 1)
		err = errors.Join(err, readErr)
		return readErr != nil || row.EndRow > rowNumber
	}))
	if err == nil {
		_, err = r.readBlockRow(height)
	}
	return height, err
}

// readRows returns the entry rows from firstRow to before endRow. Those of history segments have relative addresses.
func (r *historyReader) readRows(firstRow, endRow uint64) (rows []execution.EntryRow, err error) {
	for firstRow < min(endRow, r.floorCursor.GetRowNumber()) {
		height, err := r.findArchivedHeight(firstRow)
		if err != nil {
			return nil, err
		}
		if !r.isArchived(height) {
			retained, err := r.config.Index.ReadEntryRows(firstRow, min(endRow, r.block.EndRow))
			if err != nil {
				return nil, err
			}
			rows, firstRow = append(rows, retained...), firstRow+uint64(len(retained))
			continue
		}
		archived, err := readSegments(r.reader, func(ctx context.Context, segments *history.History) ([]execution.Row, error) {
			return segments.ReadRows(ctx, height, int(firstRow-r.block.FirstRow), int(min(endRow, r.block.EndRow)-r.block.FirstRow), r.readAhead)
		})
		if err != nil {
			return nil, err
		}
		for _, row := range archived {
			row.Content.Address += blocklog.GetRelativeAddress(int(row.BatchIndex)) + store.RecordHeaderBytes
			rows = append(rows, row.EntryRow)
		}
		firstRow += uint64(len(archived))
	}
	if firstRow >= endRow {
		return rows, nil
	}
	local, err := r.config.Index.ReadEntryRows(firstRow, endRow)
	if rows == nil {
		return local, err
	}
	return append(rows, local...), err
}

func (r *historyReader) readRow(rowNumber uint64) (*execution.EntryRow, error) {
	rows, err := r.readRows(rowNumber, rowNumber+1)
	if err != nil {
		return nil, err
	}
	return &rows[0], nil
}

// visitFirmRows is that of the index, for the rows of one block.
func (r *historyReader) visitFirmRows(firm protocol.FirmID, start, last Cursor, visit func(Cursor, *execution.EntryRow) bool) error {
	if last >= r.floorCursor {
		return r.config.Index.VisitFirmRows(firm, max(start, r.floorCursor), last, visit)
	}
	height, err := r.findArchivedHeight(last.GetRowNumber())
	if err != nil {
		return fmt.Errorf("find block %d: %w", height, err)
	}
	// The firm's movements in an earlier block have their own posting, and that block's segment may not be needed.
	start = max(start, index.NewCursor(r.block.FirstRow, execution.SideDebit))
	rows, err := r.readRows(start.GetRowNumber(), last.GetRowNumber()+1)
	for cursor := start; cursor <= last && err == nil; cursor++ {
		row := &rows[cursor.GetRowNumber()-start.GetRowNumber()]
		if row.Firms[cursor.GetSide()] == firm && row.HasMovement(cursor.GetSide()) && !visit(cursor, row) {
			break
		}
	}
	return err
}

// cursorRange is the cursors from start to before end.
type cursorRange struct {
	start, end Cursor
	isRetained bool
}

// splitCursors returns those cursors from start to before end that are below the floor, in ascending ranges of one source each.
func (r *historyReader) splitCursors(start, end Cursor) (ranges []cursorRange, _ error) {
	end = min(end, r.floorCursor)
	addRange := func(rangeEnd Cursor, isRetained bool) {
		if rangeEnd = min(rangeEnd, end); start < rangeEnd {
			ranges, start = append(ranges, cursorRange{start: start, end: rangeEnd, isRetained: isRetained}), rangeEnd
		}
	}
	for index := 0; index < len(r.floor.Retained) && start < end; index++ {
		first, firstErr := r.reader.GetCursor(r.floor.Retained[index].First)
		next, nextErr := r.reader.GetCursor(r.floor.Retained[index].Last + 1)
		if err := errors.Join(firstErr, nextErr); err != nil {
			return nil, err
		}
		addRange(first, false)
		addRange(next, true)
	}
	addRange(end, false)
	return ranges, nil
}

// findLastArchivedCursor returns the last posting of account that is before end and below the floor.
func (r *historyReader) findLastArchivedCursor(account protocol.AccountID, end Cursor) (_ Cursor, exists bool, _ error) {
	ranges, err := r.splitCursors(0, end)
	for _, searched := range slices.Backward(ranges) {
		if searched.isRetained {
			cursors, err := r.FindLastCursors([]protocol.AccountID{account}, searched.start, searched.end)
			if cursor, exists := cursors[account]; exists || err != nil {
				return cursor, exists, err
			}
		} else if cursors, err := r.listSegmentCursors(account, searched, 1, true); err != nil {
			return 0, false, err
		} else if len(cursors) > 0 {
			return cursors[0], true, nil
		}
	}
	return 0, false, err
}

// listSegmentCursors is History.ListCursors.
func (r *historyReader) listSegmentCursors(key protocol.AccountID, searched cursorRange, limit int, isDescending bool) (_ []Cursor, err error) {
	cursors := history.Range{Start: searched.start, End: searched.end, FloorHeight: r.floorHeight}
	if cursors.FirstHeight, err = r.findArchivedHeight(cursors.Start.GetRowNumber()); err != nil {
		return nil, err
	}
	if cursors.LastHeight, err = r.findArchivedHeight((cursors.End - 1).GetRowNumber()); err != nil {
		return nil, err
	}
	return readSegments(r.reader, func(ctx context.Context, segments *history.History) ([]Cursor, error) {
		return segments.ListCursors(ctx, key, cursors, limit, isDescending)
	})
}

// listCursors returns the first limit postings of key from start to before end.
func (r *historyReader) listCursors(key protocol.AccountID, start, end Cursor, limit int) ([]Cursor, error) {
	var cursors []Cursor
	ranges, err := r.splitCursors(start, end)
	for index := 0; index < len(ranges) && len(cursors) < limit && err == nil; index++ {
		var found []Cursor
		if searched := ranges[index]; searched.isRetained {
			found, err = r.ListCursors(key, searched.start, searched.end, limit-len(cursors))
		} else {
			found, err = r.listSegmentCursors(key, searched, limit-len(cursors), false)
		}
		cursors = append(cursors, found...)
	}
	if err != nil || len(cursors) == limit {
		return cursors, err
	}
	local, err := r.ListCursors(key, max(start, r.floorCursor), end, limit-len(cursors))
	return append(cursors, local...), err
}

func refuseArchive() error { return ErrArchived }

// readLocalPrefix calls read for each index below count until one needs a history segment, and returns the number that have succeeded.
func (r *historyReader) readLocalPrefix(count int, read func(r *historyReader, index int) error) (int, error) {
	local := *r
	local.reader = r.reader.WithArchiveHook(refuseArchive)
	for index := range count {
		if err := read(&local, index); errors.Is(err, ErrArchived) {
			return index, nil
		} else if err != nil {
			return 0, err
		}
	}
	return count, nil
}

// readEach calls read for each index from first to before end. The calls overlap, each with its own reader.
func (r *historyReader) readEach(first, end int, read func(r *historyReader, index int) error) error {
	reads, ctx := errgroup.WithContext(r.config.Context)
	reads.SetLimit(parallelHistoryReads)
	for index := first; index < end; index++ {
		reads.Go(func() error {
			if ctx.Err() != nil {
				return ErrClosed
			}
			own := *r
			own.readAhead = history.RandomAccess
			return read(&own, index)
		})
	}
	return reads.Wait()
}

// readArchivedBatch returns the encoding of a batch of a block up to the floor.
func (r *historyReader) readArchivedBatch(height uint64, batchIndex int) ([]byte, error) {
	return readSegments(r.reader, func(ctx context.Context, segments *history.History) ([]byte, error) {
		return segments.ReadBatch(ctx, height, batchIndex, r.readAhead)
	})
}

func (r *historyReader) readArchivedManifest(height uint64) (protocol.Manifest, error) {
	return readSegments(r.reader, func(ctx context.Context, segments *history.History) (protocol.Manifest, error) {
		return segments.ReadManifest(ctx, height)
	})
}
