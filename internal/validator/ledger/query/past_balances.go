package query

import (
	"github.com/dovetail-clearing/dovetail/protocol"
)

func (r *historyReader) readBalanceBefore(account protocol.AccountID, accounts *protocol.AccountRange, end Cursor) (protocol.Amount, error) {
	described := []Account{{ID: account, Balance: accounts.Balance}}
	_, err := r.fillBalances(described, end)
	return described[0].Balance, err
}

// fillBalances replaces the initial balance of each of the ascending accounts by that before end. It needs the archive only if
// end is below the floor, and then fills only the leading accounts, whose number it returns, once the page is overdue.
func (r *historyReader) fillBalances(accounts []Account, end Cursor) (int, error) {
	if end < r.floorCursor {
		return r.readPageElements(len(accounts), func(r *historyReader, index int) error {
			// An account that has never moved needs no read of the archive.
			if current, _, err := r.config.FindBalance(accounts[index].ID); err != nil || !current.Exists {
				return err
			}
			cursor, exists, err := r.findLastArchivedCursor(accounts[index].ID, end)
			if !exists || err != nil {
				return err
			}
			return r.fillBalanceAfter(&accounts[index], cursor)
		})
	}
	ids := make([]protocol.AccountID, len(accounts))
	for index := range accounts {
		ids[index] = accounts[index].ID
	}
	cursors, err := r.FindLastCursors(ids, r.floorCursor, end)
	for index := 0; index < len(accounts) && err == nil; index++ {
		if cursor, exists := cursors[ids[index]]; exists {
			err = r.fillBalanceAfter(&accounts[index], cursor)
		} else if r.floorCursor > 0 {
			err = r.fillBalanceFromLater(&accounts[index], end)
		}
	}
	return len(accounts), err
}

func (r *historyReader) fillBalanceAfter(account *Account, cursor Cursor) error {
	row, err := r.readRow(cursor.GetRowNumber())
	if err == nil {
		account.Balance = row.Balances[cursor.GetSide()]
	}
	return err
}

// fillBalanceFromLater sets the balance before end from the account's next movement, or from its current balance if it has none.
func (r *historyReader) fillBalanceFromLater(account *Account, end Cursor) error {
	current, _, err := r.config.FindBalance(account.ID)
	if err != nil {
		return err
	}
	if !current.Exists {
		return r.verifyIdleBalance(account.ID, account.Balance, account.Balance)
	}
	// This state includes every movement that the current balance does.
	latest := *r
	latest.View, latest.head = r.config.GetView()
	cursors, err := latest.ListCursors(account.ID, end, latest.GetEndCursor(), 1)
	if err != nil {
		return err
	}
	if len(cursors) == 0 {
		initialBalance := account.Balance
		account.Balance = current.Amount
		return r.verifyIdleBalance(account.ID, current.Amount, initialBalance)
	}
	movement, err := latest.readMovement(cursors[0])
	account.Balance = movement.Balance - movement.Amount
	return err
}
