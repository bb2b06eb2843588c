package ledger

import (
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/ledger/hashtable"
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

	rowNumbers execution.KeyTable
	balances   execution.BalanceTable
	// The postings only grow, so a reader may keep a slice of them after it unlocks.
	accountPostings []sortedruns.Record         // account ID or list, and cursor, in cursor order
	feedPostings    [protocol.MaxFirms][]uint64 // by firm: the last cursor of each chunk, ascending
}

// newMemtable takes its initial capacity from its predecessor, to avoid rehashing during commits.
func newMemtable(baseHeight, baseRow uint64, predecessor *memtable) *memtable {
	return &memtable{
		baseHeight: baseHeight, baseRow: baseRow,
		rowNumbers:      hashtable.New[protocol.TransferKey, uint64](len(predecessor.rowNumbers.Entries) * 9 / 8),
		balances:        hashtable.New[protocol.AccountID, protocol.Amount](len(predecessor.balances.Entries) * 9 / 8),
		accountPostings: make([]sortedruns.Record, 0, len(predecessor.accountPostings)*9/8),
	}
}

func (m *memtable) addBlock(executed *Execution, firstRow uint64) {
	for _, batch := range executed.Batches {
		m.byteCount += len(batch.Encoded)
	}
	// The parts share no memory, and every read of the ledger waits for them.
	var parts sync.WaitGroup
	defer parts.Wait()
	parts.Go(func() { hashtable.MergeTable(&m.balances, &executed.Balances, 0) })
	parts.Go(func() { hashtable.MergeTable(&m.rowNumbers, &executed.Keys, firstRow) })
	for index := range executed.Rows {
		row, rowNumber := &executed.Rows[index], firstRow+uint64(index)
		if list, isListed := findList(row); isListed {
			m.accountPostings = append(m.accountPostings, sortedruns.Record{Key: uint64(list), Value: uint64(newCursor(rowNumber, execution.SideDebit))})
		}
		for side := range 2 {
			if !row.HasMovement(side) {
				continue
			}
			cursor := uint64(newCursor(rowNumber, side))
			m.accountPostings = append(m.accountPostings, sortedruns.Record{Key: uint64(row.Accounts[side]), Value: cursor})
			feed := m.feedPostings[row.Firms[side]]
			if last := len(feed) - 1; last >= 0 && Cursor(feed[last]).getRowNumber() >= max(firstRow, rowNumber-rowNumber%feedChunkRows) {
				feed[last] = cursor
			} else {
				m.feedPostings[row.Firms[side]] = append(feed, cursor)
			}
		}
	}
}

// getFeedPostings accepts any firm that a request names.
func (m *memtable) getFeedPostings(firm protocol.FirmID) []uint64 {
	if int(firm) >= len(m.feedPostings) {
		return nil
	}
	return m.feedPostings[firm]
}

func (m *memtable) getChanges() execution.BlockChanges {
	return execution.BlockChanges{Keys: &m.rowNumbers, Balances: &m.balances}
}

// listMemtablesAfter returns the memtables with blocks above height. It needs l.mutex for reading.
func (l *Ledger) listMemtablesAfter(height uint64) execution.Overlay {
	switch {
	case height >= l.head.Header.Height:
		return nil
	case height >= l.active.baseHeight:
		return execution.Overlay{l.active.getChanges()}
	default:
		return execution.Overlay{l.active.getChanges(), l.previous.getChanges()}
	}
}

// findRowNumber looks key up at the head. It needs l.mutex for reading.
func (l *Ledger) findRowNumber(hash uint64, key protocol.TransferKey) (uint64, bool, error) {
	if rowNumber, exists := (execution.Overlay{l.active.getChanges(), l.previous.getChanges()}).FindKey(hash, key); exists || l.previous.baseRow == 0 {
		return rowNumber, exists, nil
	}
	rowNumber, exists, err := l.index.findRowNumber(hash, key)
	return rowNumber, exists, l.checkIndexError(err)
}

// FindBalance looks account up at the head. It needs l.mutex for reading.
func (l *Ledger) findBalance(account protocol.AccountID) (execution.StoredBalance, error) {
	hash := l.index.HashAccount(account)
	if balance := l.balanceCache.findBalance(hash); balance.Exists {
		return balance, nil
	}
	if balance := (execution.Overlay{l.active.getChanges(), l.previous.getChanges()}).FindBalance(hash, account, execution.StoredBalance{}); balance.Exists || l.previous.baseRow == 0 {
		return balance, nil
	}
	balance, err := l.index.findBalance(hash)
	return balance, l.checkIndexError(err)
}
