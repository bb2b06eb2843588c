package auditlog

import (
	"math/big"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	dayLength = 24 * time.Hour
	// maxOpenCharges bounds memory. A charge beyond it stays in the total, whatever its outcome.
	maxOpenCharges = 1 << 18
)

// Total is the sum of a token's payments in one currency that were accepted today, and that settled or still can.
type Total struct {
	Token    string            `json:"token"`
	Currency protocol.Currency `json:"currency"`
	Amount   client.Total      `json:"amount_minor"`
}

// LimitError reports that Requested would take a token's total above its daily limit.
type LimitError struct {
	Currency         protocol.Currency
	Total, Requested client.Total
}

type totalKey struct {
	token    string
	currency protocol.Currency
}

// charge is a payment that is in a total, and that has no final outcome.
type charge struct {
	Currency    protocol.Currency `json:"currency"`
	Amount      protocol.Amount   `json:"amount_minor"`
	KnownHeight uint64            `json:"known_height"`
	// isRetried is set if the charge covers several attempts, so that one without effect does not release it.
	isRetried bool
}

// totals is the state that the records of one day give.
type totals struct {
	day         string
	startTime   time.Time
	amounts     map[totalKey]client.Total
	openCharges map[Key]charge
}

func formatDay(instant time.Time) string { return instant.UTC().Format(time.DateOnly) }

// isCurrentDay includes the next day, so that a clock that steps back across midnight does not reset the totals.
func isCurrentDay(day string, now time.Time) bool {
	return day == formatDay(now) || day == formatDay(now.Add(dayLength))
}

func newTotals(day string) *totals {
	startTime, _ := time.Parse(time.DateOnly, day) // day equals a result of formatDay.
	return &totals{day: day, startTime: startTime, amounts: make(map[totalKey]client.Total), openCharges: make(map[Key]charge)}
}

func (t *totals) listAmounts() (list []Total) {
	for key, amount := range t.amounts {
		list = append(list, Total{Token: key.token, Currency: key.currency, Amount: amount})
	}
	return list
}

func (t *totals) checkLimits(records []Record, limits map[protocol.Currency]protocol.Amount) *LimitError {
	for currency, limit := range limits {
		var requested client.Total
		for index := range records {
			if _, isCharged := t.openCharges[records[index].Key]; !isCharged && records[index].Currency == currency && !records[index].Kind.IsSignedEnding() {
				requested = requested.Add(records[index].Amount)
			}
		}
		if sum := requested.Int(); sum.Sign() > 0 {
			if total := t.amounts[totalKey{records[0].Token, currency}]; sum.Add(sum, total.Int()).Cmp(big.NewInt(int64(limit))) > 0 {
				return &LimitError{Currency: currency, Total: total, Requested: requested}
			}
		}
	}
	return nil
}

// shouldRelease reports whether outcome proves that no attempt which the charge of key covers moves money.
func (t *totals) shouldRelease(key Key, outcome *Outcome) bool {
	open, isOpen := t.openCharges[key]
	switch {
	case !isOpen:
		return false
	case outcome.Status == client.StatusRejected, outcome.Status == client.StatusRefused:
		return true
	case (outcome.Status == client.StatusSettled || outcome.Status.HasEnding()) && outcome.Position.Height <= open.KnownHeight:
		return true
	}
	return outcome.HasNoEffect && !open.isRetried
}

func (t *totals) applyRecord(record *Record) {
	open, isOpen := t.openCharges[record.Key]
	switch {
	case record.Kind.IsSignedEnding(), record.Kind == protocol.TransferMessage: // It spends none of the firm's money.
	case record.Event == EventAccepted && isOpen:
		open.isRetried = true
		t.openCharges[record.Key] = open
	case record.Event == EventAccepted:
		t.addAmount(totalKey{record.Token, record.Currency}, record.Amount)
		if len(t.openCharges) < maxOpenCharges {
			t.openCharges[record.Key] = charge{Currency: record.Currency, Amount: record.Amount, KnownHeight: record.KnownHeight}
		}
	case record.IsReleased && isOpen:
		t.addAmount(totalKey{record.Token, open.Currency}, -open.Amount)
		delete(t.openCharges, record.Key)
	case record.Event == EventEnded && isOpen:
		t.addAmount(totalKey{record.Token, open.Currency}, min(max(record.Amount, 0), open.Amount)-open.Amount)
		delete(t.openCharges, record.Key)
	case record.Status == client.StatusSettled:
		delete(t.openCharges, record.Key)
	}
}

func (t *totals) addAmount(key totalKey, amount protocol.Amount) {
	t.amounts[key] = t.amounts[key].Add(amount)
}
