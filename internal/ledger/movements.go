package ledger

import (
	"cmp"
	"fmt"

	"github.com/dovetail-clearing/dovetail/internal/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/ledger/index"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// MaxPageMovements bounds the limit of a page.
const MaxPageMovements = 10_000

// movementReader reads movements at one head.
type movementReader struct {
	*headState
	blockHeight uint64
	blockTime   protocol.Time
}

func (l *Ledger) newMovementReader() *movementReader {
	state := l.getState()
	return &movementReader{headState: state, blockHeight: state.head.Header.Height, blockTime: state.head.Header.Timestamp}
}

func (r *movementReader) readTimestamp(height uint64) (protocol.Time, error) {
	if height != r.blockHeight {
		block, err := r.ledger.index.ReadBlockRow(height)
		if err != nil {
			return 0, err
		}
		r.blockHeight, r.blockTime = height, block.Timestamp
	}
	return r.blockTime, nil
}

func (r *movementReader) buildMovement(cursor Cursor, row *execution.EntryRow) (Movement, error) {
	timestamp, err := r.readTimestamp(row.Height)
	if err != nil {
		return Movement{}, err
	}
	movement := Movement{Cursor: cursor, Position: row.GetPosition(), Timestamp: timestamp, Balance: row.Balances[cursor.GetSide()]}
	if !row.IsPayment() {
		movement.Account, movement.Amount = row.GetAdjustment()
		movement.Currency = r.head.Registry.FindAccountRange(movement.Account).Currency
		if row.Content.Length == 0 {
			return movement, nil
		}
		agentRow, err := r.ledger.readEntryRow(cursor.GetRowNumber() - 1)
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
	if cursor.GetSide() == execution.SideCredit {
		movement.Account, movement.Amount = transfer.Credit, transfer.Amount
	}
	return movement, nil
}

// ReadFeed returns up to limit movements of firm's accounts whose cursor is at least start. Rejected
// transfers move nothing, and are in no feed.
func (l *Ledger) ReadFeed(firm protocol.FirmID, start Cursor, limit int) (*MovementPage, error) {
	limit = min(max(limit, 1), MaxPageMovements)
	reader := l.newMovementReader()
	// Each chunk has a movement, so one chunk more than limit decides HasMore.
	chunkEnds, err := reader.ListCursors(index.GetFeedKey(firm), start, reader.GetEndCursor(), limit+1)
	page := &MovementPage{Next: max(start, reader.GetEndCursor()), Head: reader.head}
	for ; len(chunkEnds) > 0 && err == nil && !page.HasMore; start, chunkEnds = chunkEnds[0]+1, chunkEnds[1:] {
		lastRow := chunkEnds[0].GetRowNumber()
		start = max(start, index.NewCursor(lastRow-lastRow%index.FeedChunkRows, execution.SideDebit))
		visitErr := l.index.VisitFirmRows(firm, start, chunkEnds[0], func(cursor Cursor, row *execution.EntryRow) bool {
			if len(page.Movements) == limit {
				page.Next, page.HasMore = cursor, true
				return false
			}
			var movement Movement
			movement, err = reader.buildMovement(cursor, row)
			page.Movements = append(page.Movements, movement)
			return err == nil
		})
		err = cmp.Or(err, visitErr)
	}
	if err != nil {
		return nil, err
	}
	return page, nil
}

func (r *movementReader) readBalanceBefore(account protocol.AccountID, accounts *protocol.AccountRange, end Cursor) (protocol.Amount, error) {
	described := []Account{{ID: account, Balance: accounts.Balance}}
	err := r.fillBalances(described, end)
	return described[0].Balance, err
}

// readBalanceAt returns the balance after the movement at cursor.
func (r *movementReader) readBalanceAt(cursor Cursor) (protocol.Amount, error) {
	row, err := r.ledger.readEntryRow(cursor.GetRowNumber())
	if err != nil {
		return 0, err
	}
	return row.Balances[cursor.GetSide()], nil
}

func (r *movementReader) readAccountPage(account protocol.AccountID, start, end Cursor, limit int) (MovementPage, error) {
	page := MovementPage{Next: max(start, end), Head: r.head}
	cursors, err := r.ListCursors(account, start, end, limit+1)
	if err != nil {
		return page, err
	}
	if len(cursors) > limit {
		page.Next, page.HasMore, cursors = cursors[limit], true, cursors[:limit]
	}
	page.Movements = make([]Movement, len(cursors))
	for index, cursor := range cursors {
		row, err := r.ledger.readEntryRow(cursor.GetRowNumber())
		if err != nil {
			return page, err
		}
		if page.Movements[index], err = r.buildMovement(cursor, row); err != nil {
			return page, err
		}
	}
	return page, nil
}

// ReadStatement returns one page of a statement. An unknown account, or a ToHeight above the head, gives ErrNotFound.
func (l *Ledger) ReadStatement(query StatementQuery) (*Statement, error) {
	reader := l.newMovementReader()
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
