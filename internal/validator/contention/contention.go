// Package contention tells from the lateness of timers whether this process usually waits for the CPU.
package contention

import (
	"time"

	"github.com/dovetail-clearing/dovetail/internal/percentile"
)

const (
	sampleCount, minSampleCount = 32, 5
	// contendedDelay is the median lateness from which the CPU counts as contended.
	contendedDelay = 5 * time.Millisecond
)

// Meter has the lateness of the latest timers.
type Meter struct {
	delays percentile.Window[time.Duration]
}

// NewMeter returns a Meter without samples.
func NewMeter() Meter { return Meter{percentile.NewWindow[time.Duration](sampleCount)} }

// RecordDelay takes the time from a deadline to the event that found it expired.
func (m *Meter) RecordDelay(delay time.Duration) { m.delays.Add(delay) }

// IsContended reports whether this process usually waits for the CPU.
func (m *Meter) IsContended() bool {
	return m.delays.Len() >= minSampleCount && m.GetMedianDelay() >= contendedDelay
}

// GetMedianDelay returns the lateness that half of the timers exceed. The Meter must have a sample.
func (m *Meter) GetMedianDelay() time.Duration { return m.delays.Get(50) }

// GetHighDelay returns the lateness that a quarter of the timers exceed. The Meter must have a sample.
func (m *Meter) GetHighDelay() time.Duration { return m.delays.Get(75) }
