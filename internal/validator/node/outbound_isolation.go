package node

import (
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
)

const (
	// A block may instead end a halt, whose peers the transport has yet to find again. So the verdict waits for
	// minConfirmation, and as long as the block took to follow the loss of the quorum, up to maxConfirmation.
	minConfirmation, maxConfirmation = 500 * time.Millisecond, 3 * time.Second
)

// outboundIsolationDetector tells a validator that no quorum hears from a ledger that halts: a block is proposed and certified
// while no quorum answers.
type outboundIsolationDetector struct {
	// quorumLossTime is when the transport began to reach no quorum, and verdictTime when the validator is outbound-isolated. Both may be zero.
	quorumLossTime, verdictTime time.Time
}

// updateVerdict reports whether the validator is outbound-isolated. headAge is that of the head's timestamp.
func (d *outboundIsolationDetector) updateVerdict(now time.Time, headAge time.Duration, hasQuorum, isStalled bool) bool {
	if hasQuorum {
		*d = outboundIsolationDetector{}
		return false
	}
	if d.quorumLossTime.IsZero() {
		d.quorumLossTime = now
	}
	lossAge := now.Sub(d.quorumLossTime)
	switch {
	case isStalled:
		d.verdictTime = time.Time{}
	case d.verdictTime.IsZero() && headAge < lossAge+transport.ProbeDuration:
		// The head was proposed after the first unanswered ping. An older one may be the last block before a halt.
		d.verdictTime = now.Add(min(minConfirmation+lossAge, maxConfirmation))
	}
	return !d.verdictTime.IsZero() && !now.Before(d.verdictTime)
}
