package index

import (
	"math"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// model answers the reads of an index by scanning all rows.
type model struct {
	blocks []BlockRow
	// rows have their heights and absolute addresses.
	rows           []execution.Row
	batchAddresses []store.Address
}

func (m model) addBlock(block BlockRow, batchAddresses []store.Address, rows []execution.Row) model {
	block.FirstRow, block.EndRow, block.FirstBatchRow = uint64(len(m.rows)), uint64(len(m.rows)+len(rows)), uint64(len(m.batchAddresses))
	rows = slices.Clone(rows)
	for index := range rows {
		row := &rows[index]
		row.Height = m.getHeight() + 1
		if row.Content.Length > 0 {
			row.Content.Address += batchAddresses[row.BatchIndex] + store.RecordHeaderBytes
		}
	}
	return model{blocks: append(slices.Clip(m.blocks), block), rows: slices.Concat(m.rows, rows), batchAddresses: slices.Concat(m.batchAddresses, batchAddresses)}
}

func (m model) getHeight() uint64 { return uint64(len(m.blocks)) }

// getEndRow returns the number of rows up to the block at height.
func (m model) getEndRow(height uint64) uint64 {
	if height == 0 {
		return 0
	}
	return m.blocks[height-1].EndRow
}

func (m model) hasKey(key protocol.TransferKey) bool {
	return slices.ContainsFunc(m.rows, func(row execution.Row) bool { return row.HasKey() && row.GetKey() == key })
}

// rowFilter selects one side of a row.
type rowFilter func(row *execution.Row, side int) bool

func selectAccount(account protocol.AccountID) rowFilter {
	return func(row *execution.Row, side int) bool { return row.HasMovement(side) && row.Accounts[side] == account }
}

func selectFirm(firm protocol.FirmID) rowFilter {
	return func(row *execution.Row, side int) bool { return row.HasMovement(side) && row.Firms[side] == firm }
}

func selectRejections(firm protocol.FirmID) rowFilter {
	return func(row *execution.Row, side int) bool {
		return side == execution.SideDebit && row.Kind == execution.KindTransfer && row.Result != protocol.ResultSettled && row.Firms[side] == firm
	}
}

func isSettledProposal(row *execution.Row, side int) bool {
	return side == execution.SideDebit && row.IsProposal && row.Result == protocol.ResultSettled
}

func (m model) listCursors(isSelected rowFilter, start, end Cursor) []Cursor {
	cursors := []Cursor{}
	for cursor := start; cursor < min(end, Cursor(2*len(m.rows))); cursor++ {
		if isSelected(&m.rows[cursor/2], int(cursor%2)) {
			cursors = append(cursors, cursor)
		}
	}
	return cursors
}

// listFeedCursors returns the last movement of firm in each chunk of each block, from start on.
func (m model) listFeedCursors(firm protocol.FirmID, start Cursor) []Cursor {
	cursors := m.listCursors(selectFirm(firm), start, math.MaxUint64)
	slices.Reverse(cursors)
	cursors = slices.CompactFunc(cursors, func(left, right Cursor) bool {
		return left/2/FeedChunkRows == right/2/FeedChunkRows && m.rows[left/2].Height == m.rows[right/2].Height
	})
	slices.Reverse(cursors)
	return cursors
}

func (m model) findBalance(account protocol.AccountID) (balance execution.StoredBalance) {
	for _, cursor := range m.listCursors(selectAccount(account), 0, math.MaxUint64) {
		balance = execution.StoredBalance{Amount: m.rows[cursor/2].Balances[cursor%2], Exists: true}
	}
	return balance
}
