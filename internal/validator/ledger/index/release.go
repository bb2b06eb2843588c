package index

import (
	"errors"
	"sync/atomic"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
)

// ErrReleased reports a read of rows or postings that ReleaseHistory has covered, perhaps during that read.
var ErrReleased = errors.New("history is no longer in the index")

// ReleaseHistory frees the entry rows and postings of the block with the row last and of all earlier ones, and the batch rows
// before that block's.
func (x *Index) ReleaseHistory(last *BlockRow) {
	x.releasedCursor.Store(uint64(NewCursor(last.EndRow, execution.SideDebit)))
	x.releasedBatchRows.Store(last.FirstBatchRow)
	x.entries.DiscardRows(last.EndRow)
	x.batches.DiscardRows(last.FirstBatchRow)
	x.requestMerges()
}

// checkHistoryRead follows a read of entry rows or postings from start on, whose error is err.
func (x *Index) checkHistoryRead(start Cursor, err error) error {
	return x.checkReleasableRead(uint64(start), &x.releasedCursor, err)
}

// checkReleasableRead follows each read of data that ReleaseHistory frees up to releasedEnd. Freed rows fail their checksum, and are no damage.
func (x *Index) checkReleasableRead(start uint64, releasedEnd *atomic.Uint64, err error) error {
	if start < releasedEnd.Load() {
		return ErrReleased
	}
	return x.checkError(err)
}
