package node

import "time"

// minUnheardDuration lets the transport find the peers that have returned, after a halt that was too short to count as a stall.
const minUnheardDuration = 1500 * time.Millisecond

// unheardDetector tells a validator that no quorum hears from a ledger that halts: blocks keep arriving.
type unheardDetector struct {
	// height is the head's at the previous update.
	height uint64
	// firstBlockTime is when the first block arrived without a reachable quorum, or zero.
	firstBlockTime         time.Time
	lacksQuorum, isUnheard bool
}

// update reports whether the validator is unheard.
func (d *unheardDetector) update(now time.Time, height uint64, hasQuorum, isStalled bool) bool {
	switch {
	case hasQuorum || isStalled:
		*d = unheardDetector{}
	case !d.lacksQuorum || height == d.height:
		d.lacksQuorum = true
	case d.firstBlockTime.IsZero():
		d.firstBlockTime = now
	case now.Sub(d.firstBlockTime) >= minUnheardDuration:
		d.isUnheard = true
	}
	d.height = height
	return d.isUnheard
}
