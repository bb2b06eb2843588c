package consensus

import (
	"testing"
	"time"
)

func TestOnlyTheFirstPriorityTimeoutIsBelowTheMessageDelay(t *testing.T) {
	measured := newTiming(2 * time.Second)
	for sample := range 50 {
		measured.priorityDelays.Add(time.Duration(sample) * 4 * time.Millisecond)
	}
	// p10 is 20 ms and p60 is 120 ms, so the message delay is 230 ms.
	first, second := measured.computeTimers(0), measured.computeTimers(1)
	if first.priority != 180*time.Millisecond || first.step != 395*time.Millisecond || second.priority != 460*time.Millisecond || measured.getCopyCount() != 2 {
		t.Errorf("timers are %+v and %+v with %d copies, expected priority timeouts of 180 and 460 ms, a first step of 395 ms and 2 copies", first, second, measured.getCopyCount())
	}
}

func TestTimeoutsGrowWhileTimersAreLate(t *testing.T) {
	measured := newTiming(2 * time.Second)
	normal := measured.computeTimers(0)
	contended := periodTimers{priority: normal.priority * 3 / 2, step: 2 * normal.step, stakeVote: 2 * normal.stakeVote}
	for delay, expected := range map[time.Duration]periodTimers{time.Millisecond: normal, 2 * contendedTimerDelay: contended} {
		for range timerDelaySampleCount {
			measured.timerDelays.Add(delay)
		}
		if timers := measured.computeTimers(0); timers != expected {
			t.Errorf("timers are %+v when they run %s late, expected %+v", timers, delay, expected)
		}
	}
}
