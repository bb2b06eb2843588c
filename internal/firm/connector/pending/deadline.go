package pending

import (
	"errors"
	"fmt"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// maxLedgerTimeLead is the time by which a faulty proposer can move ledger time ahead of the clocks.
const maxLedgerTimeLead = 5 * time.Second

// ErrDeadlineTooNear marks a deadline that an earlier attempt, with the same content, may have met.
var ErrDeadlineTooNear = errors.New("the deadline is too near")

// Deadline is a time in JSON, in the form of RFC 3339.
type Deadline protocol.Time

// MarshalText implements encoding.TextMarshaler.
func (d Deadline) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

func (d Deadline) String() string {
	return time.UnixMilli(int64(d)).UTC().Format("2006-01-02T15:04:05.000Z")
}

// UnmarshalText implements encoding.TextUnmarshaler. It drops any part of a millisecond.
func (d *Deadline) UnmarshalText(text []byte) error {
	value, err := time.Parse(time.RFC3339, string(text))
	if err != nil || value.UnixMilli() <= 0 {
		return fmt.Errorf("the deadline is %.40q, expected a time after 1970 with its offset from UTC, such as 2027-01-31T12:00:00Z", text)
	}
	*d = Deadline(value.UnixMilli())
	return nil
}

// CheckDeadline refuses a deadline that may pass before the transfer's start and its answer have had a round each, or that the ledger would reject as too late.
// It accepts one that has passed: only the ledger's rejection is then final, because an earlier attempt can still take a position.
func CheckDeadline(kind protocol.TransferKind, deadline protocol.Time, now time.Time, roundInterval time.Duration) error {
	minDuration, maxDuration := maxLedgerTimeLead+2*roundInterval, time.Duration(kind.GetMaxPendingMillis())*time.Millisecond
	switch duration := time.UnixMilli(int64(deadline)).Sub(now); {
	case duration >= 0 && duration < minDuration:
		return fmt.Errorf("%w: it is %s, expected at least %s from now, which is %s and two rounds", ErrDeadlineTooNear, Deadline(deadline), minDuration, maxLedgerTimeLead)
	case duration > maxDuration && kind == protocol.TransferQueueable:
		return fmt.Errorf("the deadline is %s, expected at most %d hours from now", Deadline(deadline), maxDuration/time.Hour)
	case duration > maxDuration:
		return fmt.Errorf("the deadline is %s, expected at most %d days from now", Deadline(deadline), maxDuration/(24*time.Hour))
	}
	return nil
}
