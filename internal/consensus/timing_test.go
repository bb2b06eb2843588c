package consensus

import (
	"testing"
	"time"
)

func TestOnlyTheFirstPriorityTimeoutIsBelowTheMessageDelay(t *testing.T) {
	measured := newTiming(2 * time.Second)
	for sample := range 50 {
		measured.priorityDelays.add(int64(time.Duration(sample) * 4 * time.Millisecond))
	}
	// p10 is 20 ms and p60 is 120 ms, so the message delay is 230 ms.
	first, second := measured.computeTimers(0), measured.computeTimers(1)
	if first.priority != 180*time.Millisecond || first.step != 395*time.Millisecond || second.priority != 460*time.Millisecond || measured.getCopyCount() != 2 {
		t.Errorf("timers are %+v and %+v with %d copies, expected priority timeouts of 180 and 460 ms, a first step of 395 ms and 2 copies", first, second, measured.getCopyCount())
	}
}

func TestStepTimeoutDoublesWhileTimersAreLate(t *testing.T) {
	measured := newTiming(2 * time.Second)
	normal := measured.computeTimers(0)
	for delay, expectedFactor := range map[time.Duration]time.Duration{time.Millisecond: 1, 2 * contendedTimerDelay: 2} {
		for range measured.timerDelays.capacity {
			measured.timerDelays.add(int64(delay))
		}
		if timers := measured.computeTimers(0); timers.step != expectedFactor*normal.step || timers.priority != normal.priority {
			t.Errorf("timers are %+v when they run %s late, expected %+v with %d times the step timeout", timers, delay, normal, expectedFactor)
		}
	}
}
