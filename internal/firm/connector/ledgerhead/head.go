package ledgerhead

import (
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// commitMargin and one round bound the usual time from a block's timestamp until a validator has applied it.
	commitMargin = 2 * time.Second
	// A validator states a timestamp's age, less ageMargin, only above ageRoundCount rounds and ageMargin.
	ageMargin     = 5 * time.Second
	ageRoundCount = 4
	// An earlier lower bound of the time loses 1/decayDivisor of its age, which exceeds the drift of a monotonic clock.
	decayDivisor = 100
)

// Head is what the statuses of a validator have shown. Its times hold at readTime, of which only the monotonic reading is used.
type Head struct {
	Version       protocol.Version
	RoundInterval time.Duration

	readTime time.Time
	// timestamp is that of the latest block, and blockTime adds the monotonic time since the validator applied it.
	timestamp, blockTime time.Time
	// minTime is the greatest blockTime of the recent statuses, because a block can be applied long after its timestamp.
	minTime time.Time
	// maxTime is the latest wall clock time that the status explains.
	maxTime time.Time
	// hasAdvanced is set once the statuses have shown two blocks.
	hasAdvanced bool
}

// newHead takes a previous that is nil for the first status.
func newHead(status *client.Status, previous *Head) *Head {
	h := &Head{
		Version: status.ProtocolVersion, RoundInterval: time.Duration(status.RoundIntervalMillis) * time.Millisecond,
		readTime: time.Now(), timestamp: time.UnixMilli(int64(status.LedgerTime)),
	}
	if h.blockTime = h.timestamp; status.Node != nil {
		h.blockTime = h.timestamp.Add(time.Duration(status.Node.BlockAgeMillis) * time.Millisecond)
	}
	if h.minTime = h.blockTime; previous != nil {
		age := h.readTime.Sub(previous.readTime)
		h.minTime = selectLaterTime(h.minTime, previous.minTime.Add(age-age/decayDivisor))
		h.hasAdvanced = previous.hasAdvanced || h.timestamp.After(previous.timestamp)
	}
	// StaleMillis depends on the validator's wall clock, so it can only confirm the connector's.
	if status.StaleMillis > 0 {
		h.maxTime = h.timestamp.Add(time.Duration(status.StaleMillis)*time.Millisecond + ageMargin + commitMargin)
	}
	return h
}

func selectLaterTime(left, right time.Time) time.Time {
	if left.Before(right) {
		return right
	}
	return left
}

// GetTime estimates the timestamp that a block would get now. That advances during a halt, so it proves nothing about a deadline.
// It is the wall clock if the delay of a commit explains its lead, and otherwise the lower bound that the blocks give.
func (h *Head) GetTime() time.Time {
	maxLead := h.RoundInterval + commitMargin
	if !h.hasAdvanced {
		maxLead = ageRoundCount*h.RoundInterval + 2*ageMargin // The only block may have been certified late.
	}
	age, wallTime := time.Since(h.readTime), time.Now()
	if wallTime.After(h.minTime.Add(age)) && !wallTime.After(selectLaterTime(h.minTime.Add(maxLead), h.maxTime).Add(age)) {
		return wallTime
	}
	return h.minTime.Add(age)
}

// HasReached reports whether a certified timestamp is at least start, or else both the latest block's age and the wall clock say so.
func (h *Head) HasReached(start time.Time) bool {
	return !h.timestamp.Before(start) || !h.blockTime.Add(time.Since(h.readTime)).Before(start) && !time.Now().Before(start)
}
