package client

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// Cursor is a point in the ledger's order: the first position that a reader has not consumed. It is
// valid at every validator. Its text form is "height-index", and the zero value is the start.
type Cursor protocol.Position

// NewCursorAfter returns the cursor that follows position.
func NewCursorAfter(position protocol.Position) Cursor {
	return Cursor{Height: position.Height, Index: position.Index + 1}
}

func (c Cursor) String() string { return fmt.Sprintf("%d-%d", c.Height, c.Index) }

// MarshalText implements encoding.TextMarshaler.
func (c Cursor) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Cursor) UnmarshalText(text []byte) error {
	heightText, indexText, _ := strings.Cut(string(text), "-")
	height, heightErr := strconv.ParseUint(heightText, 10, 63)
	index, indexErr := strconv.ParseUint(indexText, 10, 32)
	if heightErr != nil || indexErr != nil || index == math.MaxUint32 {
		return fmt.Errorf("cursor %.40q is not of the form <height>-<index>, such as 120-0", text)
	}
	*c = Cursor{Height: height, Index: uint32(index)}
	return nil
}

// Posting is one settled change to one account's balance.
type Posting struct {
	Account  protocol.AccountID `json:"account"`
	Currency protocol.Currency  `json:"currency"`
	// Amount is negative for a debit and positive for a credit.
	Amount protocol.Amount `json:"amount"`
	// Counterparty is the other account of a transfer. It is nil for funding and defunding.
	Counterparty *protocol.AccountID `json:"counterparty,omitempty"`
}

// FeedEntry is a settled transfer or operation that changed a balance of the feed's firm.
type FeedEntry struct {
	Position  protocol.Position `json:"position"`
	Timestamp protocol.Time     `json:"timestamp_ms"`
	// Firm is the firm that signed the entry, in whose ID space ID is.
	Firm      protocol.FirmID     `json:"firm"`
	ID        protocol.TransferID `json:"id"`
	Reference []byte              `json:"reference,omitempty"`
	// Postings has the changes to the accounts of the feed's firm.
	Postings []Posting `json:"postings"`
}

// FeedPage is a part of a firm's feed. The entries are all those from the requested cursor up to Next.
type FeedPage struct {
	Entries []FeedEntry `json:"entries"`
	Next    Cursor      `json:"next"`
	// Height is the validator's head. The page reached it if Next.Height is greater.
	Height uint64 `json:"height"`
}

// StatementEntry is one line of a Statement.
type StatementEntry struct {
	Position  protocol.Position   `json:"position"`
	Timestamp protocol.Time       `json:"timestamp_ms"`
	Firm      protocol.FirmID     `json:"firm"`
	ID        protocol.TransferID `json:"id"`
	// Amount is negative for a debit and positive for a credit.
	Amount protocol.Amount `json:"amount"`
	// Balance is the account's balance after this entry.
	Balance      protocol.Amount     `json:"balance"`
	Counterparty *protocol.AccountID `json:"counterparty,omitempty"`
	Reference    []byte              `json:"reference,omitempty"`
}

// StatementHeader is the part of a Statement before its entries.
type StatementHeader struct {
	Account  protocol.AccountID `json:"account"`
	Currency protocol.Currency  `json:"currency"`
	// FromHeight and ToHeight are both included. The range is empty if ToHeight is FromHeight - 1.
	FromHeight     uint64          `json:"from_height"`
	ToHeight       uint64          `json:"to_height"`
	OpeningBalance protocol.Amount `json:"opening_balance"`
}

// Statement lists every change to an account's balance in a range of blocks.
type Statement struct {
	StatementHeader
	Entries        []StatementEntry `json:"entries"`
	ClosingBalance protocol.Amount  `json:"closing_balance"`
}
