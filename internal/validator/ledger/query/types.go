package query

import (
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Account is the state of an account.
type Account struct {
	ID          protocol.AccountID
	Currency    protocol.Currency
	Balance     protocol.Amount
	CreditLimit protocol.Amount
	IsClosed    bool
	// Reserved is the sum of the open reservations that debit the account. ListAccounts leaves it 0.
	Reserved protocol.Amount
}

// Entry is a certified transfer or operation. Exactly one of Transfer and Operation is set.
type Entry struct {
	execution.Outcome
	Timestamp protocol.Time // of its block
	Transfer  *protocol.Transfer
	Operation *protocol.Operation
}

// GetOwner returns the firm to which the entry's ID belongs. That is the firm of Key, except for an ending that the ledger wrote.
func (e *Entry) GetOwner() protocol.FirmID {
	if e.Transfer != nil && e.Transfer.Kind.IsLedgerEnding() {
		return e.Transfer.GetOwner()
	}
	return e.Key.Firm
}

// Cursor orders movements. It is the same on every validator, and is not consecutive.
type Cursor = index.Cursor

// Movement is one debit or credit of one account, from a settled transfer, a settlement agent or governance.
// It holds nothing that the account's firm may not see.
type Movement struct {
	Cursor    Cursor
	Position  protocol.Position
	Timestamp protocol.Time
	Account   protocol.AccountID
	Currency  protocol.Currency
	Amount    protocol.Amount // negative for a debit
	Balance   protocol.Amount // of Account, after this movement
	// Transfer is nil for funding and defunding. Its ID belongs to Transfer.GetOwner(). A queueable transfer appears as a plain one.
	Transfer *protocol.Transfer
	// AgentTransfer is the funding or defunding of a settlement agent. Its ID belongs to AgentFirm.
	AgentTransfer *protocol.Transfer
	AgentFirm     protocol.FirmID
}

// MovementPage is a part of a feed or statement, in ascending cursor order.
type MovementPage struct {
	Movements []Movement
	// Next is the cursor at which the following page starts.
	Next Cursor
	// HasMore is false if the page reaches the end of the statement, or the head.
	HasMore bool
	// Head is the head at which the page was read.
	Head *execution.Head
}

// StatementQuery selects the movements of Account in blocks FromHeight to ToHeight, inclusive.
type StatementQuery struct {
	Account    protocol.AccountID
	FromHeight uint64
	ToHeight   uint64 // at most the head's height; FromHeight-1 gives an empty statement
	Start      Cursor // 0, or Next of the previous page
	Limit      int    // of movements in the page
}

// Statement is one page of an account statement. The balances cover the whole statement.
type Statement struct {
	Currency       protocol.Currency
	OpeningBalance protocol.Amount // before block FromHeight
	ClosingBalance protocol.Amount // after block ToHeight
	MovementPage
}
