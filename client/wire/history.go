package wire

import (
	"fmt"
	"strconv"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// Cursor is a point in a firm's feed. It is valid at every validator. Cursors ascend but are not
// consecutive, and 0 is the start. The JSON form is a decimal string.
type Cursor uint64

func (c Cursor) String() string { return strconv.FormatUint(uint64(c), 10) }

// MarshalText implements encoding.TextMarshaler.
func (c Cursor) MarshalText() ([]byte, error) { return strconv.AppendUint(nil, uint64(c), 10), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Cursor) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 10, 63)
	if err != nil {
		return fmt.Errorf("cursor %.40q is not a decimal number from a feed", text)
	}
	*c = Cursor(value)
	return nil
}

// Movement is one debit or credit of one account, from a settled transfer, a settlement agent or governance.
type Movement struct {
	// Next resumes the feed after this movement.
	Next      Cursor             `json:"next"`
	Position  protocol.Position  `json:"position"`
	Timestamp protocol.Time      `json:"timestamp_ms"`
	Account   protocol.AccountID `json:"account"`
	Currency  protocol.Currency  `json:"currency"`
	// Amount is negative for a debit and positive for a credit.
	Amount protocol.Amount `json:"amount"`
	// Balance is that of Account after this movement.
	Balance protocol.Amount `json:"balance"`
	// Transfer is nil for funding and defunding. Its ID belongs to the firm of its debit account, but a post's to the payee:
	// Transfer.GetPaymentKey has the payer's.
	Transfer *protocol.Transfer `json:"transfer,omitempty"`
	// Funding is set for the funding and defunding of a settlement agent.
	Funding *Funding `json:"funding,omitempty"`
}

// Funding names a settlement agent's transfer.
type Funding struct {
	// Firm is the agent, to which ID belongs.
	Firm      protocol.FirmID     `json:"firm"`
	ID        protocol.TransferID `json:"id"`
	Reference []byte              `json:"reference,omitempty"`
}

// Checkpoint says that a reader has every movement before Next.
type Checkpoint struct {
	Next Cursor `json:"next"`
	// Height is the validator's head.
	Height uint64 `json:"height"`
	// HasMore is false if no movement follows Next up to Height.
	HasMore bool `json:"has_more"`
	// StaleMillis is as in Status.
	StaleMillis int64 `json:"stale_ms,omitzero"`
}

// FeedPage has all of a firm's movements from the requested cursor up to Next.
type FeedPage struct {
	Checkpoint
	Movements []Movement `json:"movements"`
}

// Event names of the feed's server-sent events. The ID of each event is the cursor that resumes after it.
const (
	EventMovement   = "movement"   // the data is a Movement
	EventCheckpoint = "checkpoint" // the data is a Checkpoint
	EventProblem    = "problem"    // the data is a retryable Problem, and the stream ends
)

// StatementSummary is a Statement without its entries.
type StatementSummary struct {
	Account  protocol.AccountID `json:"account"`
	Currency protocol.Currency  `json:"currency"`
	// FromHeight and ToHeight are both included. The range is empty if ToHeight is FromHeight - 1.
	FromHeight     uint64          `json:"from_height"`
	ToHeight       uint64          `json:"to_height"`
	OpeningBalance protocol.Amount `json:"opening_balance"`
	ClosingBalance protocol.Amount `json:"closing_balance"`
}

// Statement lists every movement of an account in a range of blocks.
type Statement struct {
	StatementSummary
	Entries []Movement `json:"entries"`
}
