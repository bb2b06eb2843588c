package statetable

import (
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Iterator returns the next row of a sequence with ascending, distinct keys. exists is false at its end, and with an error.
type Iterator func() (row Row, exists bool, err error)

// IterateSlice returns an iterator of the ascending rows.
func IterateSlice(rows []Row) Iterator {
	return func() (Row, bool, error) {
		if len(rows) == 0 {
			return Row{}, false, nil
		}
		row := rows[0]
		rows = rows[1:]
		return row, true, nil
	}
}

// IteratePages returns an iterator of the rows that readPage returns, concatenated and encoded, until it returns none.
func IteratePages(readPage func() ([]byte, error)) Iterator {
	decoder := codec.NewDecoder(nil)
	return func() (row Row, exists bool, _ error) {
		if decoder.Remaining() == 0 {
			page, err := readPage()
			if err != nil || len(page) == 0 {
				return row, false, err
			}
			decoder = codec.NewDecoder(page)
		}
		row.Code(decoder)
		return row, decoder.Err() == nil, decoder.Err()
	}
}

// lookahead is an iterator with its next row.
type lookahead struct {
	readRow          Iterator
	row              Row
	hasRow, hasEnded bool
}

func (l *lookahead) loadRow() (err error) {
	if !l.hasRow && !l.hasEnded {
		l.row, l.hasRow, err = l.readRow()
		l.hasEnded = !l.hasRow
	}
	return err
}

// Merge returns each key of inputs once, with its row in the last input that has it. That may be a tombstone.
func Merge(inputs ...Iterator) Iterator {
	switch len(inputs) {
	case 0:
		return IterateSlice(nil)
	case 1:
		return inputs[0]
	}
	older, newer := lookahead{readRow: Merge(inputs[:len(inputs)/2]...)}, lookahead{readRow: Merge(inputs[len(inputs)/2:]...)}
	return func() (Row, bool, error) {
		if err := older.loadRow(); err != nil {
			return Row{}, false, err
		}
		if err := newer.loadRow(); err != nil {
			return Row{}, false, err
		}
		if older.hasRow && (!newer.hasRow || older.row.Key.Compare(newer.row.Key) < 0) {
			older.hasRow = false
			return older.row, true, nil
		}
		exists := newer.hasRow
		older.hasRow, newer.hasRow = older.hasRow && older.row.Key != newer.row.Key, false
		return newer.row, exists, nil
	}
}

// SkipTombstones returns the rows of i that have a value.
func (i Iterator) SkipTombstones() Iterator {
	return func() (Row, bool, error) {
		for {
			if row, exists, err := i(); !exists || !row.IsTombstone() {
				return row, exists, err
			}
		}
	}
}

// ReadRows returns the next limit rows, or fewer at the end.
func (i Iterator) ReadRows(limit int) (rows []Row, _ error) {
	for len(rows) < limit {
		row, exists, err := i()
		if !exists {
			return rows, err
		}
		if len(rows) == cap(rows) {
			rows = slices.Grow(rows, min(8*len(rows)+1, limit-len(rows))) // append would copy a page five times
		}
		rows = append(rows, row)
	}
	return rows, nil
}
