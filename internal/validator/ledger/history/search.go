package history

import (
	"context"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const allChildren = 1<<fanOut - 1

// Range is some cursors of the archived history.
type Range struct {
	Start, End index.Cursor
	// The cursors are in the blocks from FirstHeight to LastHeight. FloorHeight is the last archived block.
	FirstHeight, LastHeight, FloorHeight uint64
}

// search finds the postings of one key.
type search struct {
	*History
	query
	firstSegment, endSegment, segmentCount uint64
	cursors                                []index.Cursor
}

// ListCursors returns the first limit postings of key in cursors, or the last limit in descending order.
func (h *History) ListCursors(ctx context.Context, key protocol.AccountID, cursors Range, limit int, isDescending bool) ([]index.Cursor, error) {
	s := &search{
		History: h, query: query{key: uint64(key), start: uint64(cursors.Start), end: uint64(cursors.End), limit: limit, isDescending: isDescending},
		firstSegment: h.GetSegment(cursors.FirstHeight).Number, endSegment: h.GetSegment(cursors.LastHeight).Number + 1, segmentCount: cursors.FloorHeight / h.SegmentBlocks,
	}
	err := s.visitChildren(ctx, ObjectID{Level: uint8(bits.Len64(s.segmentCount)/fanOutBits + 1)}, allChildren)
	return s.cursors, err
}

// visitChildren searches the children of parent that have a bit in childMask.
func (s *search) visitChildren(ctx context.Context, parent ObjectID, childMask uint64) error {
	var children []ObjectID
	for childIndex := range fanOut {
		child := parent.getChild(childIndex)
		if first, end := child.GetSegmentRange(); childMask&(1<<childIndex) != 0 && first < s.endSegment && end > s.firstSegment {
			children = append(children, child)
		}
	}
	if s.isDescending {
		slices.Reverse(children)
	}
	// The first child often fills a page. The others are read at once, which saves their round trips.
	for _, group := range [][]ObjectID{children[:min(1, len(children))], children[min(1, len(children)):]} {
		if len(s.cursors) >= s.limit {
			break
		}
		if err := s.visitObjects(ctx, group); err != nil {
			return err
		}
	}
	return nil
}

func (s *search) visitObjects(ctx context.Context, ids []ObjectID) error {
	values, errs := make([][]uint64, len(ids)), make([]error, len(ids))
	var lookups sync.WaitGroup
	for index, id := range ids {
		lookups.Go(func() { values[index], errs[index] = s.lookUpObject(ctx, id) })
	}
	lookups.Wait()
	for position := 0; position < len(ids) && len(s.cursors) < s.limit; position++ {
		if errs[position] != nil {
			return errs[position]
		}
		for _, value := range values[position] {
			if ids[position].Level > 0 {
				errs[position] = s.visitChildren(ctx, ids[position], value)
			} else if len(s.cursors) < s.limit {
				s.cursors = append(s.cursors, index.Cursor(value))
			}
		}
		if errs[position] != nil {
			return errs[position]
		}
	}
	return nil
}

// lookUpObject returns the cursors in a segment, or a summary's mask of the children that may have any.
func (s *search) lookUpObject(ctx context.Context, id ObjectID) ([]uint64, error) {
	if id.Level == 0 {
		if id.Number >= s.segmentCount {
			return nil, fmt.Errorf("the block table does not have the last block of %s yet", id)
		}
		return s.readValues(ctx, id, s.query)
	}
	// A summary exists only once all of its segments do, and saves nothing if the search covers one of its children.
	first, end := id.GetSegmentRange()
	childShift := fanOutBits * (id.Level - 1)
	if end > s.segmentCount || max(first, s.firstSegment)>>childShift == (min(end, s.endSegment)-1)>>childShift {
		return []uint64{allChildren}, nil
	}
	masks, err := s.readValues(ctx, id, query{key: s.key, end: math.MaxUint64, limit: 1})
	if archive.NeedsReplacement(err) {
		return []uint64{allChildren}, nil
	}
	return masks, err
}

func (h *History) readValues(ctx context.Context, id ObjectID, q query) ([]uint64, error) {
	return readObject(ctx, h, id, func(source *object) (values []uint64, err error) {
		err = source.historyErr
		for position := 0; position < len(source.tables) && err == nil; position++ {
			tableIndex := position
			if q.isDescending {
				tableIndex = len(source.tables) - 1 - position
			}
			values, err = h.appendValues(ctx, values, source, &source.tables[tableIndex], q)
		}
		return values, err
	})
}
