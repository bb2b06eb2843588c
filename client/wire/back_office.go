package wire

import (
	"fmt"
	"math/big"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// AccountPage is the response of GET /v1/firms/{firm}/accounts. All its accounts are after the block at Height.
type AccountPage struct {
	Height uint64 `json:"height"`
	// Next is the number of the first account of the following page, if HasMore.
	Next     uint64    `json:"next,omitzero"`
	HasMore  bool      `json:"has_more"`
	Accounts []Account `json:"accounts"`
}

// RejectionPage is the response of GET /v1/firms/{firm}/rejections.
type RejectionPage struct {
	Checkpoint
	Transfers []TransferRecord `json:"transfers"`
}

// ProposalRecord is a proposal that took effect, with its approvals as Firm submitted them.
type ProposalRecord struct {
	Firm      protocol.FirmID     `json:"firm"`
	ID        protocol.TransferID `json:"id"`
	Position  protocol.Position   `json:"position"`
	Timestamp protocol.Time       `json:"timestamp_ms"`
	protocol.Governance
}

// ProposalPage is the response of GET /v1/governance/history.
type ProposalPage struct {
	Checkpoint
	Proposals []ProposalRecord `json:"proposals"`
}

// Total is a sum of amounts, which may exceed 63 bits. Its JSON form is a decimal string.
type Total struct{ value *big.Int }

// Add returns t + amount.
func (t Total) Add(amount protocol.Amount) Total {
	sum := big.NewInt(int64(amount))
	if t.value != nil {
		sum.Add(sum, t.value)
	}
	return Total{sum}
}

// AddTotal returns t + other.
func (t Total) AddTotal(other Total) Total {
	sum := t.Int()
	return Total{sum.Add(sum, other.Int())}
}

// Int returns a copy of the value.
func (t Total) Int() *big.Int { return t.Add(0).value }

func (t Total) String() string { return t.Int().String() }

// MarshalText implements encoding.TextMarshaler.
func (t Total) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Total) UnmarshalText(text []byte) error {
	const maxTotalBytes = 64
	if len(text) <= maxTotalBytes {
		if value, isValid := new(big.Int).SetString(string(text), 10); isValid {
			t.value = value
			return nil
		}
	}
	return fmt.Errorf("total %.40q is not a whole number of minor units", text)
}

// Flow sums some of a firm's movements in one currency. Net is Credits - Debits.
type Flow struct {
	Currency    protocol.Currency `json:"currency"`
	Debits      Total             `json:"debits"`
	DebitCount  uint64            `json:"debit_count"`
	Credits     Total             `json:"credits"`
	CreditCount uint64            `json:"credit_count"`
	Net         Total             `json:"net"`
}

// NetPosition is the flow between a firm and Counterparty, which may be the firm itself.
type NetPosition struct {
	Counterparty protocol.FirmID `json:"counterparty"`
	Flow
}

// AccountBalances are an account's balances before and after the blocks of a report.
type AccountBalances struct {
	ID             protocol.AccountID `json:"id"`
	Currency       protocol.Currency  `json:"currency"`
	OpeningBalance protocol.Amount    `json:"opening_balance"`
	ClosingBalance protocol.Amount    `json:"closing_balance"`
}

// ReportSummary is a Report without its accounts.
type ReportSummary struct {
	Firm protocol.FirmID `json:"firm"`
	// FromHeight and ToHeight are as in StatementSummary.
	FromHeight uint64 `json:"from_height"`
	ToHeight   uint64 `json:"to_height"`
	// Positions are ordered by currency and counterparty.
	Positions []NetPosition `json:"positions"`
	// Funding has the funding (credits) and defunding (debits) of each currency, by an agent or by governance.
	Funding []Flow `json:"funding"`
}

// Report is the response of GET /v1/firms/{firm}/report. In each currency, the net amounts of Positions and Funding
// sum to the change of the balances.
type Report struct {
	ReportSummary
	// Accounts omits those with balance 0 and no movement in the range.
	Accounts []AccountBalances `json:"accounts"`
}
