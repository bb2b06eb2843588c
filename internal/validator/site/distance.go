package site

import (
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/contention"
)

// A sibling is remote after remoteCheckCount checks, each with a ping, in which no round trip was within MaxRoundTrip.
// The count lets a busy sibling answer one ping in time.
const MaxRoundTrip, remoteCheckCount = 20 * time.Millisecond, 50

// Distance tells whether a sibling has a round trip that no LAN has.
type Distance struct{ slowCheckCount int }

// IsRemote returns the verdict of the checks so far.
func (d *Distance) IsRemote() bool { return d.slowCheckCount >= remoteCheckCount }

// RecordRoundTrip takes the least round trip so far, or 0, and reports whether it shows a LAN.
func (d *Distance) RecordRoundTrip(minRoundTrip time.Duration) (isLocal bool) {
	if isLocal = minRoundTrip > 0 && minRoundTrip <= MaxRoundTrip; isLocal {
		d.slowCheckCount = 0
	}
	return isLocal
}

// RecordSlowCheck ignores a check while this process waits for the CPU, because its own delay is part of each round trip.
// The direct copies that follow a false verdict would keep it waiting.
func (d *Distance) RecordSlowCheck(cpu *contention.Meter) {
	if !cpu.IsContended() {
		d.slowCheckCount++
	}
}
