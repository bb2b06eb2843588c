package ledger

import (
	"slices"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/store/sortedruns"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// feedChunkRows is the granularity of the feed index. A firm has one posting for each chunk of a block in
// which it has a movement, which costs a small fraction of a posting for each transfer.
const feedChunkRows = 512

// The hashes of these tables are index.hashTransferKey and index.hashAccount.
type (
	keyTable     = hashTable[protocol.TransferKey, uint64]
	balanceTable = hashTable[protocol.AccountID, protocol.Amount]
)

// memtable holds the index records of the blocks above baseHeight, until a checkpoint writes them.
type memtable struct {
	baseHeight uint64
	baseRow    uint64
	byteCount  int // of the blocks' batches

	rowNumbers keyTable
	balances   balanceTable
	// The postings only grow, so a reader may keep a slice of them after it unlocks.
	accountPostings []sortedruns.Record         // account ID or list, and cursor, in cursor order
	feedPostings    [protocol.MaxFirms][]uint64 // by firm: the last cursor of each chunk, ascending
}

// newMemtable takes its initial capacity from its predecessor, to avoid rehashing during commits.
func newMemtable(baseHeight, baseRow uint64, predecessor *memtable) *memtable {
	return &memtable{
		baseHeight: baseHeight, baseRow: baseRow,
		rowNumbers:      newHashTable[protocol.TransferKey, uint64](len(predecessor.rowNumbers.entries) * 9 / 8),
		balances:        newHashTable[protocol.AccountID, protocol.Amount](len(predecessor.balances.entries) * 9 / 8),
		accountPostings: make([]sortedruns.Record, 0, len(predecessor.accountPostings)*9/8),
	}
}

// mergeTable sets each key of source in target, to its value plus offset.
func mergeTable[Key comparable, Value ~uint64 | ~int64](target, source *hashTable[Key, Value], offset Value) {
	var hashes [256]uint64
	for chunk := range slices.Chunk(source.entries, len(hashes)) {
		for index := range chunk {
			hashes[index] = chunk[index].hash
		}
		target.warmSlots(hashes[:len(chunk)])
		for index := range chunk {
			target.setValue(chunk[index].hash, chunk[index].key, chunk[index].value+offset)
		}
	}
}

func (m *memtable) addBlock(execution *Execution, firstRow uint64) {
	for _, batch := range execution.batches {
		m.byteCount += len(batch.Encoded)
	}
	// The parts share no memory, and every read of the ledger waits for them.
	var parts sync.WaitGroup
	defer parts.Wait()
	parts.Go(func() { mergeTable(&m.balances, &execution.balances, 0) })
	parts.Go(func() { mergeTable(&m.rowNumbers, &execution.keys, firstRow) })
	for index := range execution.rows {
		row, rowNumber := &execution.rows[index], firstRow+uint64(index)
		if list, isListed := row.findList(); isListed {
			m.accountPostings = append(m.accountPostings, sortedruns.Record{Key: uint64(list), Value: uint64(newCursor(rowNumber, sideDebit))})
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

// getFeedPostings accepts any firm that a request names.
func (m *memtable) getFeedPostings(firm protocol.FirmID) []uint64 {
	if int(firm) >= len(m.feedPostings) {
		return nil
	}
	return m.feedPostings[firm]
}

func (m *memtable) getChanges() blockChanges { return blockChanges{&m.rowNumbers, &m.balances} }

// listMemtablesAfter returns the memtables with blocks above height. It needs l.mutex for reading.
func (l *Ledger) listMemtablesAfter(height uint64) overlay {
	switch {
	case height >= l.head.Header.Height:
		return nil
	case height >= l.active.baseHeight:
		return overlay{l.active.getChanges()}
	default:
		return overlay{l.active.getChanges(), l.previous.getChanges()}
	}
}

// findRowNumber looks key up at the head. It needs l.mutex for reading.
func (l *Ledger) findRowNumber(hash uint64, key protocol.TransferKey) (uint64, bool, error) {
	if rowNumber, exists := (overlay{l.active.getChanges(), l.previous.getChanges()}).findKey(hash, key); exists || l.previous.baseRow == 0 {
		return rowNumber, exists, nil
	}
	rowNumber, exists, err := l.index.findRowNumber(hash, key)
	return rowNumber, exists, l.checkIndexError(err)
}

// findBalance looks account up at the head. It needs l.mutex for reading.
func (l *Ledger) findBalance(account protocol.AccountID) (storedBalance, error) {
	hash := l.index.hashAccount(account)
	if balance := l.balanceCache.findBalance(hash); balance.exists {
		return balance, nil
	}
	if balance := (overlay{l.active.getChanges(), l.previous.getChanges()}).findBalance(hash, account, storedBalance{}); balance.exists || l.previous.baseRow == 0 {
		return balance, nil
	}
	balance, err := l.index.findBalance(hash)
	return balance, l.checkIndexError(err)
}
