package ledger

import (
	"fmt"
	"slices"
	"sort"

	"github.com/dovetail-clearing/dovetail/internal/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/store/sortedruns"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// MaxPageMovements bounds the limit of a page.
const MaxPageMovements = 10_000

// movementReader reads movements at one head. It holds no lock, so a slow reader never delays a commit.
type movementReader struct {
	ledger *Ledger
	head   *Head
	// The postings below memoryStart are in the sorted runs, and the others in these slices, oldest first.
	memoryStart, end Cursor
	accountPostings  [2][]sortedruns.Record
	feedPostings     [2][]uint64

	blockHeight uint64
	blockTime   protocol.Time
}

func (l *Ledger) newMovementReader(firm protocol.FirmID) *movementReader {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return &movementReader{
		ledger: l, head: l.head,
		memoryStart: newCursor(l.previous.baseRow, execution.SideDebit), end: newCursor(l.rowCount, execution.SideDebit),
		accountPostings: [2][]sortedruns.Record{l.previous.accountPostings, l.active.accountPostings},
		feedPostings:    [2][]uint64{l.previous.getFeedPostings(firm), l.active.getFeedPostings(firm)},
		blockHeight:     l.head.Header.Height, blockTime: l.head.Header.Timestamp,
	}
}

func (r *movementReader) listStoredCursors(key uint64, start, end Cursor, limit int) ([]uint64, error) {
	cursors, err := r.ledger.index.runs[runsPostings].ListValues(key, uint64(start), uint64(min(end, r.memoryStart)), limit)
	return cursors, r.ledger.checkIndexError(err)
}

func (r *movementReader) readTimestamp(height uint64) (protocol.Time, error) {
	if height != r.blockHeight {
		block, err := r.ledger.readBlockRow(height)
		if err != nil {
			return 0, err
		}
		r.blockHeight, r.blockTime = height, block.timestamp
	}
	return r.blockTime, nil
}

func (r *movementReader) buildMovement(cursor Cursor, row *execution.EntryRow) (Movement, error) {
	timestamp, err := r.readTimestamp(row.Height)
	if err != nil {
		return Movement{}, err
	}
	movement := Movement{Cursor: cursor, Position: row.GetPosition(), Timestamp: timestamp, Balance: row.Balances[cursor.getSide()]}
	if !row.IsPayment() {
		movement.Account, movement.Amount = row.GetAdjustment()
		movement.Currency = r.head.Registry.FindAccountRange(movement.Account).Currency
		if row.Content.Length == 0 {
			return movement, nil
		}
		agentRow, err := r.ledger.readEntryRow(cursor.getRowNumber() - 1)
		if err != nil {
			return Movement{}, err
		}
		movement.AgentFirm, movement.AgentTransfer = agentRow.GetKey().Firm, new(protocol.Transfer)
		return movement, r.ledger.readTransfer(row, movement.AgentTransfer)
	}
	transfer := new(protocol.Transfer)
	if err := r.ledger.readTransfer(row, transfer); err != nil {
		return Movement{}, err
	}
	movement.Transfer, movement.Currency = transfer, transfer.Currency
	movement.Account, movement.Amount = transfer.Debit, -transfer.Amount
	if cursor.getSide() == execution.SideCredit {
		movement.Account, movement.Amount = transfer.Credit, transfer.Amount
	}
	return movement, nil
}

// ReadFeed returns up to limit movements of firm's accounts whose cursor is at least start. Rejected
// transfers move nothing, and are in no feed.
func (l *Ledger) ReadFeed(firm protocol.FirmID, start Cursor, limit int) (*MovementPage, error) {
	limit = min(max(limit, 1), MaxPageMovements)
	reader := l.newMovementReader(firm)
	// Each chunk has a movement, so one chunk more than limit decides HasMore.
	chunkEnds, err := reader.listStoredCursors(l.index.hashFeed(firm), start, reader.end, limit+1)
	if err != nil {
		return nil, err
	}
	for _, postings := range reader.feedPostings {
		first, _ := slices.BinarySearch(postings, uint64(start))
		chunkEnds = append(chunkEnds, postings[first:min(len(postings), first+limit+1-len(chunkEnds))]...)
	}
	page := &MovementPage{Next: max(start, reader.end), Head: reader.head}
	cursor := start
	var chunk []byte
	var row execution.EntryRow
	for _, chunkEnd := range chunkEnds {
		lastRow := Cursor(chunkEnd).getRowNumber()
		cursor = max(cursor, newCursor(lastRow-lastRow%feedChunkRows, execution.SideDebit))
		firstRow := cursor.getRowNumber()
		chunkBytes := int(lastRow+1-firstRow) * entryRowBytes
		chunk = slices.Grow(chunk[:0], chunkBytes)[:chunkBytes]
		if err := l.index.entries.Read(firstRow, chunk); err != nil {
			return nil, l.checkIndexError(err)
		}
		for ; cursor <= Cursor(chunkEnd); cursor++ {
			encodedRow := chunk[(cursor.getRowNumber()-firstRow)*entryRowBytes:]
			if execution.GetEncodedFirm(encodedRow, cursor.getSide()) != firm {
				continue
			}
			if row.Code(codec.NewDecoder(encodedRow)); !row.HasMovement(cursor.getSide()) {
				continue
			}
			if len(page.Movements) == limit {
				page.Next, page.HasMore = cursor, true
				return page, nil
			}
			movement, err := reader.buildMovement(cursor, &row)
			if err != nil {
				return nil, err
			}
			page.Movements = append(page.Movements, movement)
		}
	}
	return page, nil
}

// slicePostings returns the postings from start to before end.
func slicePostings(postings []sortedruns.Record, start, end Cursor) []sortedruns.Record {
	countBefore := func(cursor Cursor) int {
		return sort.Search(len(postings), func(index int) bool { return postings[index].Value >= uint64(cursor) })
	}
	return postings[countBefore(min(start, end)):countBefore(end)]
}

// findLastCursor returns the cursor of the last movement of account before end.
func (r *movementReader) findLastCursor(account protocol.AccountID, end Cursor) (uint64, bool, error) {
	for _, postings := range slices.Backward(r.accountPostings[:]) {
		for _, posting := range slices.Backward(slicePostings(postings, 0, end)) {
			if posting.Key == uint64(account) {
				return posting.Value, true, nil
			}
		}
	}
	return r.findLastStoredCursor(account, end)
}

func (r *movementReader) findLastStoredCursor(account protocol.AccountID, end Cursor) (uint64, bool, error) {
	index := r.ledger.index
	cursor, exists, err := index.runs[runsPostings].FindLastValue(index.HashAccount(account), uint64(min(end, r.memoryStart)))
	return cursor, exists, r.ledger.checkIndexError(err)
}

func (r *movementReader) readBalanceBefore(account protocol.AccountID, accounts *protocol.AccountRange, end Cursor) (protocol.Amount, error) {
	cursor, exists, err := r.findLastCursor(account, end)
	if err != nil || !exists {
		return accounts.Balance, err
	}
	return r.readBalanceAt(Cursor(cursor))
}

// readBalanceAt returns the balance after the movement at cursor.
func (r *movementReader) readBalanceAt(cursor Cursor) (protocol.Amount, error) {
	row, err := r.ledger.readEntryRow(cursor.getRowNumber())
	if err != nil {
		return 0, err
	}
	return row.Balances[cursor.getSide()], nil
}

// listCursors returns up to limit postings of an account or a list, from start to before end.
func (r *movementReader) listCursors(account protocol.AccountID, start, end Cursor, limit int) ([]uint64, error) {
	cursors, err := r.listStoredCursors(r.ledger.index.HashAccount(account), start, end, limit)
	if err != nil {
		return nil, err
	}
	for _, postings := range r.accountPostings {
		for _, posting := range slicePostings(postings, start, end) {
			if len(cursors) >= limit {
				break
			}
			if posting.Key == uint64(account) {
				cursors = append(cursors, posting.Value)
			}
		}
	}
	return cursors, nil
}

func (r *movementReader) readAccountPage(account protocol.AccountID, start, end Cursor, limit int) (MovementPage, error) {
	page := MovementPage{Next: max(start, end), Head: r.head}
	cursors, err := r.listCursors(account, start, end, limit+1)
	if err != nil {
		return page, err
	}
	if len(cursors) > limit {
		page.Next, page.HasMore, cursors = Cursor(cursors[limit]), true, cursors[:limit]
	}
	page.Movements = make([]Movement, len(cursors))
	for index, cursor := range cursors {
		row, err := r.ledger.readEntryRow(Cursor(cursor).getRowNumber())
		if err != nil {
			return page, err
		}
		if page.Movements[index], err = r.buildMovement(Cursor(cursor), row); err != nil {
			return page, err
		}
	}
	return page, nil
}

// ReadStatement returns one page of a statement. An unknown account, or a ToHeight above the head, gives ErrNotFound.
func (l *Ledger) ReadStatement(query StatementQuery) (*Statement, error) {
	reader := l.newMovementReader(query.Account.Firm())
	accounts := reader.head.Registry.FindAccountRange(query.Account)
	switch {
	case accounts == nil:
		return nil, fmt.Errorf("account %s: %w", query.Account, ErrNotFound)
	case query.ToHeight > reader.head.Header.Height:
		return nil, fmt.Errorf("block %d: %w", query.ToHeight, ErrNotFound)
	case query.FromHeight > query.ToHeight+1:
		return nil, fmt.Errorf("statement starts at height %d, after its end at height %d", query.FromHeight, query.ToHeight)
	}
	start, err := l.GetCursor(query.FromHeight)
	if err != nil {
		return nil, err
	}
	end, err := l.GetCursor(query.ToHeight + 1)
	if err != nil {
		return nil, err
	}
	statement := &Statement{Currency: accounts.Currency}
	if statement.OpeningBalance, err = reader.readBalanceBefore(query.Account, accounts, start); err != nil {
		return nil, err
	}
	if statement.ClosingBalance, err = reader.readBalanceBefore(query.Account, accounts, end); err != nil {
		return nil, err
	}
	if statement.MovementPage, err = reader.readAccountPage(query.Account, max(start, query.Start), end, min(max(query.Limit, 1), MaxPageMovements)); err != nil {
		return nil, err
	}
	return statement, nil
}
