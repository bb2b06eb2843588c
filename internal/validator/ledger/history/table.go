package history

import (
	"cmp"
	"context"
	"encoding/binary"
	"sort"

	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/sortedruns"
)

const (
	recordBytes    = 16
	recordsPerPage = 1024
	// scanPages are read at once by a merge.
	scanPages = 32
)

func compareRecords(left, right sortedruns.Record) int {
	if left.Key != right.Key {
		return cmp.Compare(left.Key, right.Key)
	}
	return cmp.Compare(left.Value, right.Value)
}

// page is encoded records.
type page []byte

func (p page) countRecords() int { return len(p) / recordBytes }

func (p page) getRecord(index int) sortedruns.Record {
	return sortedruns.Record{Key: binary.BigEndian.Uint64(p[index*recordBytes:]), Value: binary.BigEndian.Uint64(p[index*recordBytes+8:])}
}

// tableWriter adds ascending records to a sink.
type tableWriter struct {
	table
	sink archive.Sink
	page page
}

func (w *tableWriter) addRecord(record sortedruns.Record) error {
	if w.page = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(w.page, record.Key), record.Value); w.page.countRecords() < recordsPerPage {
		return nil
	}
	return w.finishPage()
}

func (w *tableWriter) finishPage() error {
	if len(w.page) == 0 {
		return nil
	}
	part, err := w.sink.AddPart(w.page)
	w.pages, w.firstRecords, w.page = append(w.pages, part), append(w.firstRecords, w.page.getRecord(0)), w.page[:0]
	return err
}

// query selects the values of key from start to before end: the first limit, or the last limit in descending order.
type query struct {
	key, start, end uint64
	limit           int
	isDescending    bool
}

// appendValues appends the results of q in source's table t to values, until those are q.limit.
func (h *History) appendValues(ctx context.Context, values []uint64, source *object, t *table, q query) ([]uint64, error) {
	bound, step := sortedruns.Record{Key: q.key, Value: q.start}, 1
	if q.isDescending {
		bound.Value, step = q.end, -1
	}
	pageIndex := sort.Search(len(t.pages), func(index int) bool { return compareRecords(t.firstRecords[index], bound) >= 0 }) - 1
	if !q.isDescending {
		pageIndex = max(pageIndex, 0)
	}
	for ; pageIndex >= 0 && pageIndex < len(t.pages) && t.firstRecords[pageIndex].Key <= q.key && len(values) < q.limit; pageIndex += step {
		data, err := h.readPart(ctx, source, t.pages, pageIndex, RandomAccess, func(int, []byte) error { return nil })
		if err != nil {
			return nil, err
		}
		records := page(data)
		index := sort.Search(records.countRecords(), func(index int) bool { return compareRecords(records.getRecord(index), bound) >= 0 })
		for index += min(step, 0); index >= 0 && index < records.countRecords() && len(values) < q.limit; index += step {
			record := records.getRecord(index)
			if record.Key != q.key || record.Value < q.start || record.Value >= q.end {
				return values, nil
			}
			values = append(values, record.Value)
		}
	}
	return values, nil
}

// tableScanner reads the keys of a table in order, and bypasses the cache.
type tableScanner struct {
	source      *object
	unreadPages []archive.Part
	pages       [][]byte
	childBit    uint64
}

// peekKey returns the first key that skipKey has not passed.
func (s *tableScanner) peekKey(ctx context.Context) (key uint64, exists bool, err error) {
	for len(s.pages) == 0 || len(s.pages[0]) < recordBytes {
		if len(s.pages) > 0 {
			s.pages = s.pages[1:]
			continue
		}
		pageCount := min(scanPages, len(s.unreadPages))
		if pageCount == 0 {
			return 0, false, nil
		}
		if s.pages, err = s.source.ReadParts(ctx, s.unreadPages[:pageCount]); err != nil {
			return 0, false, err
		}
		s.unreadPages = s.unreadPages[pageCount:]
	}
	return binary.BigEndian.Uint64(s.pages[0]), true, nil
}

func (s *tableScanner) skipKey() { s.pages[0] = s.pages[0][recordBytes:] }
