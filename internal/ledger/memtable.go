package ledger

import (
	"github.com/dovetail-clearing/dovetail/internal/store/sortedruns"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// feedChunkRows is the granularity of the feed index. A firm has one posting for each chunk of a block in
// which it has a movement, which costs a small fraction of a posting for each transfer.
const feedChunkRows = 512

// memtable holds the index records of the blocks above baseHeight, until a checkpoint writes them.
type memtable struct {
	baseHeight uint64
	baseRow    uint64
	byteCount  int // of the blocks' batches

	rowNumbers map[protocol.TransferKey]uint64
	balances   map[protocol.AccountID]protocol.Amount
	// The postings only grow, so a reader may keep a slice of them after it unlocks.
	accountPostings []sortedruns.Record          // account ID and cursor, in cursor order
	feedPostings    map[protocol.FirmID][]uint64 // the last cursor of each chunk, ascending
}

// newMemtable takes its initial capacity from its predecessor, to avoid rehashing during commits.
func newMemtable(baseHeight, baseRow uint64, predecessor *memtable) *memtable {
	return &memtable{
		baseHeight: baseHeight, baseRow: baseRow,
		rowNumbers:      make(map[protocol.TransferKey]uint64, len(predecessor.rowNumbers)),
		balances:        make(map[protocol.AccountID]protocol.Amount, len(predecessor.balances)),
		accountPostings: make([]sortedruns.Record, 0, len(predecessor.accountPostings)*9/8),
		feedPostings:    make(map[protocol.FirmID][]uint64),
	}
}

func (m *memtable) addBlock(execution *Execution, firstRow uint64) {
	for _, batch := range execution.batches {
		m.byteCount += len(batch.Encoded)
	}
	for account, balance := range execution.balances {
		m.balances[account] = balance
	}
	for index := range execution.rows {
		row, rowNumber := &execution.rows[index], firstRow+uint64(index)
		if row.isEntry() || row.kind == kindRetiredKey {
			m.rowNumbers[row.getKey()] = rowNumber
		}
		for side := range 2 {
			if !row.hasMovement(side) {
				continue
			}
			cursor := uint64(newCursor(rowNumber, side))
			m.accountPostings = append(m.accountPostings, sortedruns.Record{Key: uint64(row.accounts[side]), Value: cursor})
			feed := m.feedPostings[row.firms[side]]
			if last := len(feed) - 1; last >= 0 && Cursor(feed[last]).getRowNumber() >= max(firstRow, rowNumber-rowNumber%feedChunkRows) {
				feed[last] = cursor
			} else {
				m.feedPostings[row.firms[side]] = append(feed, cursor)
			}
		}
	}
}

// storedBalance is the result of a lookup. An account that no entry has changed has no record.
type storedBalance struct {
	amount protocol.Amount
	exists bool
}

func (b storedBalance) resolve(accounts *protocol.AccountRange) protocol.Amount {
	if b.exists {
		return b.amount
	}
	return accounts.Balance
}

// memtables are listed newest first.
type memtables []*memtable

// listMemtablesAfter returns the memtables with blocks above height. It needs l.mutex for reading.
func (l *Ledger) listMemtablesAfter(height uint64) memtables {
	switch {
	case height >= l.head.Header.Height:
		return nil
	case height >= l.active.baseHeight:
		return memtables{l.active}
	default:
		return memtables{l.active, l.previous}
	}
}

func (tables memtables) findRowNumber(key protocol.TransferKey) (uint64, bool) {
	for _, table := range tables {
		if rowNumber, exists := table.rowNumbers[key]; exists {
			return rowNumber, true
		}
	}
	return 0, false
}

func (tables memtables) hasKey(key protocol.TransferKey) bool {
	_, exists := tables.findRowNumber(key)
	return exists
}

func (tables memtables) findBalance(account protocol.AccountID) storedBalance {
	for _, table := range tables {
		if amount, exists := table.balances[account]; exists {
			return storedBalance{amount: amount, exists: true}
		}
	}
	return storedBalance{}
}

// findRowNumber looks key up at the head. It needs l.mutex for reading.
func (l *Ledger) findRowNumber(key protocol.TransferKey) (uint64, bool, error) {
	if rowNumber, exists := (memtables{l.active, l.previous}).findRowNumber(key); exists || l.previous.baseRow == 0 {
		return rowNumber, exists, nil
	}
	rowNumber, exists, err := l.index.findRowNumber(key)
	return rowNumber, exists, l.checkIndexError(err)
}

// findBalance looks account up at the head. It needs l.mutex for reading.
func (l *Ledger) findBalance(account protocol.AccountID) (storedBalance, error) {
	if balance := (memtables{l.active, l.previous}).findBalance(account); balance.exists || l.previous.baseRow == 0 {
		return balance, nil
	}
	balance, err := l.index.findBalance(account)
	return balance, l.checkIndexError(err)
}
