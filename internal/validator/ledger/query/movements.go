package query

import (
	"fmt"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// MaxPageMovements bounds the limit of a page.
const MaxPageMovements = 10_000

func (r *historyReader) buildMovement(cursor Cursor, row *execution.EntryRow) (Movement, error) {
	timestamp, err := r.readTimestamp(row.Height)
	if err != nil {
		return Movement{}, err
	}
	movement := Movement{Cursor: cursor, Position: row.GetPosition(), Timestamp: timestamp, Balance: row.Balances[cursor.GetSide()]}
	if !row.IsPayment() && row.Kind != execution.KindSettlementMovement {
		movement.Account, movement.Amount = row.GetAdjustment()
		movement.Currency = r.head.Registry.FindAccountRange(movement.Account).Currency
		if row.Content.Length == 0 {
			return movement, nil
		}
		agentRow, err := r.readRow(cursor.GetRowNumber() - 1)
		if err != nil {
			return Movement{}, err
		}
		movement.AgentFirm, movement.AgentTransfer = agentRow.GetKey().Firm, new(protocol.Transfer)
		return movement, r.readTransfer(row, movement.AgentTransfer)
	}
	transfer, err := r.readPayment(row)
	if err != nil {
		return Movement{}, err
	}
	movement.Transfer, movement.Currency = transfer, transfer.Currency
	movement.Account, movement.Amount = transfer.Debit, -transfer.Amount
	if cursor.GetSide() == execution.SideCredit {
		movement.Account, movement.Amount = transfer.Credit, transfer.Amount
	}
	return movement, nil
}

// readPayment returns the transfer of a row that moved money between two accounts. A payee does not choose whether a payment is
// queueable, so it gets that as a plain one, with the payer's reference.
func (r *historyReader) readPayment(row *execution.EntryRow) (_ *protocol.Transfer, err error) {
	if row.Kind == execution.KindSettlementMovement {
		if row, _, err = r.findEntryRow(row.GetKey()); err != nil {
			return nil, fmt.Errorf("read the queued payment of a settlement: %w", err)
		}
	}
	transfer := new(protocol.Transfer)
	if err = r.readTransfer(row, transfer); transfer.Kind == protocol.TransferQueueable {
		transfer.Kind, transfer.QueueUntil, transfer.Priority = protocol.TransferPlain, 0, protocol.PriorityNormal
	}
	return transfer, err
}

func (r *historyReader) readMovement(cursor Cursor) (Movement, error) {
	row, err := r.readRow(cursor.GetRowNumber())
	if err != nil {
		return Movement{}, err
	}
	return r.buildMovement(cursor, row)
}

func (r *historyReader) readAccountPage(account protocol.AccountID, start, end Cursor, limit int) (MovementPage, error) {
	cursors, next, err := r.listPageCursors(account, start, end, limit)
	if err != nil {
		return MovementPage{}, err
	}
	return r.readMovementPage(cursors, next, end, func(r *historyReader, index int) (Movement, error) { return r.readMovement(cursors[index]) })
}

// ReadStatement returns one page of a statement. An unknown account, or a ToHeight above the head, gives ErrNotFound.
func (q *Reader) ReadStatement(query StatementQuery) (*Statement, error) {
	return readHistory(q, func(reader *historyReader) (*Statement, error) { return reader.readStatement(query) })
}

func (r *historyReader) readStatement(query StatementQuery) (*Statement, error) {
	accounts := r.head.Registry.FindAccountRange(query.Account)
	switch {
	case accounts == nil:
		return nil, fmt.Errorf("account %s: %w", query.Account, ErrNotFound)
	case query.ToHeight > r.head.Header.Height:
		return nil, fmt.Errorf("block %d: %w", query.ToHeight, ErrNotFound)
	case query.FromHeight > query.ToHeight+1:
		return nil, fmt.Errorf("statement starts at height %d, after its end at height %d", query.FromHeight, query.ToHeight)
	}
	start, err := r.reader.GetCursor(query.FromHeight)
	if err != nil {
		return nil, err
	}
	end, err := r.reader.GetCursor(query.ToHeight + 1)
	if err != nil {
		return nil, err
	}
	statement := &Statement{Currency: accounts.Currency}
	if statement.OpeningBalance, err = r.readBalanceBefore(query.Account, accounts, start); err != nil {
		return nil, err
	}
	if statement.ClosingBalance, err = r.readBalanceBefore(query.Account, accounts, end); err != nil {
		return nil, err
	}
	if statement.MovementPage, err = r.readAccountPage(query.Account, max(start, query.Start), end, min(max(query.Limit, 1), MaxPageMovements)); err != nil {
		return nil, err
	}
	return statement, nil
}
