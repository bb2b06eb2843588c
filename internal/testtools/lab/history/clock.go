package history

import (
	"context"
	"time"
)

// Clock gives the time from the start of the warm-up. Later changes to the wall clock do not move it.
type Clock struct{ origin time.Time }

// NewClock returns the clock of a warm-up that begins at the wall time startTime.
func NewClock(startTime time.Time) Clock {
	now := time.Now()
	return Clock{origin: now.Add(startTime.Round(0).Sub(now))}
}

// GetTime returns the instant at which the clock shows offset.
func (c Clock) GetTime(offset time.Duration) time.Time { return c.origin.Add(offset) }

// GetElapsed returns the time since the start of the warm-up, which is negative before it.
func (c Clock) GetElapsed() time.Duration { return time.Since(c.origin) }

// GetMillis is GetElapsed in a history's unit.
func (c Clock) GetMillis() Millis { return ToMillis(c.GetElapsed()) }

// SleepUntil waits until the clock shows offset, and reports false if ctx ended first.
func (c Clock) SleepUntil(ctx context.Context, offset time.Duration) bool {
	return Sleep(ctx, offset-c.GetElapsed())
}

// Sleep waits for duration, and reports false if ctx ended first.
func Sleep(ctx context.Context, duration time.Duration) bool {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
