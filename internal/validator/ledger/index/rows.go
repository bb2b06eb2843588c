package index

import (
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Row sizes divide the sector size, so a torn write never splits a row.
const (
	entryRowBytes = 64
	blockRowBytes = 128
	batchRowBytes = 16
)

// Cursor orders movements. It is the same on every validator, and is not consecutive.
type Cursor uint64

// NewCursor returns the cursor of one side of an entry row.
func NewCursor(rowNumber uint64, side int) Cursor { return Cursor(2*rowNumber) + Cursor(side) }

// GetRowNumber returns the first argument of NewCursor.
func (c Cursor) GetRowNumber() uint64 { return uint64(c / 2) }

// GetSide returns the second argument of NewCursor.
func (c Cursor) GetSide() int { return int(c % 2) }

// BlockRow is a row of the block table. Its row number is the height minus 1.
type BlockRow struct {
	Hash              protocol.Hash
	Timestamp         protocol.Time
	Address           store.Address // of the block record, or 0 if the log never had it
	FirstRow, EndRow  uint64        // in the entry table
	FirstBatchRow     uint64
	NextSnapshotEpoch uint64 // of the registry after the block
	// RowsHash is HashRows of the block's rows. Storage versions 1 and 2 left it zero.
	RowsHash protocol.Hash
}

// Code implements codec.Message.
func (r *BlockRow) Code(c *codec.Coder) {
	r.Hash.Code(c)
	codec.Uint64(c, &r.Timestamp)
	codec.Uint64(c, &r.Address)
	codec.Uint64(c, &r.FirstRow)
	codec.Uint64(c, &r.EndRow)
	codec.Uint64(c, &r.FirstBatchRow)
	codec.Uint64(c, &r.NextSnapshotEpoch)
	r.RowsHash.Code(c)
}

// batchRow is a row of the batch table: a second copy of a block record's batch addresses, for its repair.
type batchRow store.Address

func (r *batchRow) Code(c *codec.Coder) { codec.Uint64(c, r) }

// writeRows writes the count rows that getRow returns to table, from row number first on.
func writeRows(table *store.Table, first uint64, count int, getRow func(index int) codec.Message) error {
	rowCount := min(count, maxRowsPerCall)
	buffer, padding := make([]byte, 0, rowCount*table.RowBytes), make([]byte, table.RowBytes)
	for start := 0; start < count; start += rowCount {
		data := codec.Append(buffer, codec.Func(func(c *codec.Coder) {
			for index := start; index < min(count, start+rowCount); index++ {
				remainingBefore := c.Remaining()
				getRow(index).Code(c)
				c.Fixed(padding[c.Remaining()-remainingBefore:])
			}
		}))
		if err := table.Write(first+uint64(start), data); err != nil {
			return err
		}
	}
	return nil
}

// maxRowsPerCall bounds the buffer of one read or write of a table.
const maxRowsPerCall = 2048

// readRows decodes the rows of table from first to before end.
func readRows[Row any, Pointer interface {
	*Row
	codec.Message
}](table *store.Table, first, end uint64) ([]Row, error) {
	rows := make([]Row, end-first)
	buffer := make([]byte, min(len(rows), maxRowsPerCall)*table.RowBytes)
	for start := 0; start < len(rows); start += maxRowsPerCall {
		data := buffer[:min(len(rows)-start, maxRowsPerCall)*table.RowBytes]
		if err := table.Read(first+uint64(start), data); err != nil {
			return nil, err
		}
		padding := make([]byte, table.RowBytes)
		for c, index := codec.NewDecoder(data), start; c.Remaining() > 0; index++ {
			Pointer(&rows[index]).Code(c)
			c.Fixed(padding[:c.Remaining()%table.RowBytes])
		}
	}
	return rows, nil
}
