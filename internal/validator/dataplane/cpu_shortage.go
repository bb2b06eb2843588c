package dataplane

import (
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/contention"
)

// journal/bugs/collapse-under-cpu-shortage.md has the measurements behind these values.
const (
	// Each slowdownUnit of timer lateness adds the usual length to a timeout, up to maxSlowdown times that in all.
	slowdownUnit, maxSlowdown = 100 * time.Millisecond, 8
)

// cpuShortage tells whether, and how much, this validator waits for the CPU.
//
// What is late is then probably queued and not lost, and each repair, probe or repeated batch would lengthen the queues.
// So timeouts are stretched.
type cpuShortage struct {
	contention contention.Meter
	// extraSlowdown is 0 while the CPU is not contended.
	extraSlowdown float64
}

func (s *cpuShortage) recordTimerDelay(delay time.Duration) {
	s.contention.RecordDelay(delay)
	s.extraSlowdown = 0
	if s.contention.IsContended() {
		s.extraSlowdown = min(float64(s.contention.GetHighDelay())/float64(slowdownUnit), maxSlowdown-1)
	}
}

// getTimerDelay returns the lateness that a quarter of the timers exceed, or 0 while the CPU is not contended.
func (s *cpuShortage) getTimerDelay() time.Duration {
	return scaleDuration(slowdownUnit, s.extraSlowdown)
}

// stretchTimeout returns timeout, or more while the CPU is contended.
func (s *cpuShortage) stretchTimeout(timeout time.Duration) time.Duration {
	return timeout + scaleDuration(timeout, s.extraSlowdown)
}
