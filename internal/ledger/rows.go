package ledger

import (
	"encoding/binary"

	"github.com/dovetail-clearing/dovetail/internal/store"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Row sizes divide the sector size, so a torn write never splits a row.
const (
	entryRowBytes = 64
	blockRowBytes = 128
	batchRowBytes = 16
)

// The sides of an entry row. A Cursor is twice the row number plus the side.
const (
	sideDebit = iota
	sideCredit
)

func newCursor(rowNumber uint64, side int) Cursor { return Cursor(2*rowNumber) + Cursor(side) }

func (c Cursor) getRowNumber() uint64 { return uint64(c / 2) }

func (c Cursor) getSide() int { return int(c % 2) }

type rowKind uint8

const (
	kindTransfer rowKind = iota + 1
	kindOperation
	// The rows of a settled operation's funding and defunding follow its own, and share its position.
	kindDefunding
	kindFunding
	// The rows of the keys that a settled operation retired also follow its own.
	kindRetiredKey
	kindExtendedTransfer // a return or a leg
	// A settled transfer of a settlement agent is followed by a row of kindDefunding or kindFunding with its content.
	kindAgentTransfer
)

// contentRange locates the encoding of a transfer or operation, so that it is read without its batch.
type contentRange struct {
	address  store.Address
	checksum uint32
	length   uint16
}

// entryRow is a row of the entry table.
type entryRow struct {
	id       protocol.TransferID // for funding and defunding: the account and the signed amount
	balances [2]protocol.Amount  // by side, after the entry
	content  contentRange
	height   uint64 // stored in 40 bits
	index    uint32 // stored in 24 bits, which exceeds what protocol.HighestBlockBytes allows
	firms    [2]protocol.FirmID
	kind     rowKind
	result   protocol.Result
}

func newAdjustmentRow(index uint32, change adjustment) executedRow {
	row := executedRow{entryRow: entryRow{kind: kindFunding, result: protocol.ResultSettled, index: index}}
	side := sideCredit
	if change.amount < 0 {
		row.kind, side = kindDefunding, sideDebit
	}
	row.accounts[side], row.firms[side], row.balances[side] = change.account, change.account.Firm(), change.balance
	binary.BigEndian.PutUint64(row.id[:], uint64(change.account))
	binary.BigEndian.PutUint64(row.id[8:], uint64(change.amount))
	return row
}

func (r *entryRow) getAdjustment() (protocol.AccountID, protocol.Amount) {
	return protocol.AccountID(binary.BigEndian.Uint64(r.id[:])), protocol.Amount(binary.BigEndian.Uint64(r.id[8:]))
}

// isEntry reports whether the row has a position of its own.
func (r *entryRow) isEntry() bool {
	return r.isPayment() || r.kind == kindOperation || r.kind == kindAgentTransfer
}

// isPayment reports whether the row is of a transfer between two accounts.
func (r *entryRow) isPayment() bool { return r.kind == kindTransfer || r.kind == kindExtendedTransfer }

func (r *entryRow) hasMovement(side int) bool {
	return r.isPayment() && r.result == protocol.ResultSettled || r.kind == kindDefunding+rowKind(side)
}

func (r *entryRow) getKey() protocol.TransferKey {
	return protocol.TransferKey{Firm: r.firms[sideDebit], ID: r.id}
}

func (r *entryRow) getPosition() protocol.Position {
	return protocol.Position{Height: r.height, Index: r.index}
}

func (r *entryRow) Code(c *codec.Coder) {
	c.Fixed(r.id[:])
	position := r.height<<24 | uint64(r.index)
	codec.Uint64(c, &position)
	if c.IsDecoding() {
		r.height, r.index = position>>24, uint32(position&(1<<24-1))
	}
	codec.Uint8(c, &r.kind)
	codec.Uint8(c, &r.result)
	for side := range 2 {
		codec.Uint16(c, &r.firms[side])
		codec.Uint64(c, &r.balances[side])
	}
	codec.Uint64(c, &r.content.address)
	codec.Uint16(c, &r.content.length)
	codec.Uint32(c, &r.content.checksum)
}

// entryRowFirmOffsets are the offsets of entryRow.firms in the encoding.
var entryRowFirmOffsets = [2]int{26, 36}

// getEncodedFirm lets a feed skip the rows of other firms, which are most, without decoding them.
func getEncodedFirm(encodedRow []byte, side int) protocol.FirmID {
	return protocol.FirmID(binary.BigEndian.Uint16(encodedRow[entryRowFirmOffsets[side]:]))
}

// blockRow is a row of the block table. Its row number is the height minus 1.
type blockRow struct {
	hash              protocol.Hash
	timestamp         protocol.Time
	address           store.Address // of the block record, or 0 while the block is missing
	firstRow, endRow  uint64        // in the entry table
	firstBatchRow     uint64
	nextSnapshotEpoch uint64 // of the registry after the block
}

func (r *blockRow) Code(c *codec.Coder) {
	r.hash.Code(c)
	codec.Uint64(c, &r.timestamp)
	codec.Uint64(c, &r.address)
	codec.Uint64(c, &r.firstRow)
	codec.Uint64(c, &r.endRow)
	codec.Uint64(c, &r.firstBatchRow)
	codec.Uint64(c, &r.nextSnapshotEpoch)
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
