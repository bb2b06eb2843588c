package consensus

import (
	"errors"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

func TestFirstPriorityTimeoutIsBelowTheMessageDelay(t *testing.T) {
	measured := newTiming(2 * time.Second)
	for sample := range 50 {
		measured.priorityDelays.Add(time.Duration(sample) * 4 * time.Millisecond)
	}
	// p10 is 20 ms and p60 is 120 ms, so the message delay is 230 ms.
	if timers := measured.computeTimers(0); timers.priority != 180*time.Millisecond || timers.step != 395*time.Millisecond || !measured.copiesVotes() {
		t.Errorf("timers are %+v and copiesVotes is %t, expected a priority timeout of 180 ms, a step of 395 ms and copies", timers, measured.copiesVotes())
	}
}

func TestLaterTimersDoNotFollowThePeriod(t *testing.T) {
	measured := newTiming(2 * time.Second)
	expected := periodTimers{priority: 400 * time.Millisecond, step: 350 * time.Millisecond, stakeVote: 1400 * time.Millisecond, validation: 2 * time.Second}
	for _, period := range []uint32{1, 1000} {
		if timers := measured.computeTimers(period); timers != expected {
			t.Errorf("timers are %+v in period %d, expected %+v", timers, period, expected)
		}
	}
}

func TestTimeoutsGrowWhileTimersAreLate(t *testing.T) {
	measured := newTiming(2 * time.Second)
	normal := measured.computeTimers(0)
	contended := periodTimers{priority: normal.priority * 3 / 2, step: 2 * normal.step, stakeVote: 2 * normal.stakeVote, validation: 2 * normal.validation}
	for delay, expected := range map[time.Duration]periodTimers{time.Millisecond: normal, 10 * time.Millisecond: contended} {
		for range 32 {
			measured.contention.RecordDelay(delay)
		}
		if timers := measured.computeTimers(0); timers != expected {
			t.Errorf("timers are %+v when they run %s late, expected %+v", timers, delay, expected)
		}
	}
}

func TestOnlyLateMessagesInOrderCountAsAQueue(t *testing.T) {
	for _, test := range []struct {
		delay                    time.Duration
		overtakeCount            int
		copiesVotes, isSaturated bool
	}{
		{100 * time.Millisecond, 0, false, false},
		{300 * time.Millisecond, 0, false, false},
		{500 * time.Millisecond, 2, false, true},
		{500 * time.Millisecond, 20, true, false},
	} {
		measured := newTiming(250 * time.Millisecond)
		for index := range 50 {
			measured.addPriorityDelay(test.delay)
			measured.addProposalOrder(index < test.overtakeCount)
		}
		if measured.copiesVotes() != test.copiesVotes || measured.isSaturated() != test.isSaturated {
			t.Errorf("copiesVotes is %t and isSaturated is %t, expected %+v", measured.copiesVotes(), measured.isSaturated(), test)
		}
	}
}

// The proposals of the later rounds are too large to give a sample of their order.
func TestOrderOfProposalsBeforeAnyDelayShowsNoQueue(t *testing.T) {
	measured := newTiming(250 * time.Millisecond)
	for range minDelaySampleCount {
		measured.addProposalOrder(false)
	}
	for range roundSampleCount {
		measured.addPriorityDelay(500 * time.Millisecond)
	}
	var violation error
	if measured.isQueueing() {
		violation = errors.New("isQueueing is true, although no late proposal has arrived in order")
	}
	require.ExpectFailure(t, "consensus-start-under-load-finds-a-queue", violation)
}

func TestShortRoundsSlowDownOnlyForMuchLaterTimers(t *testing.T) {
	measured := newTiming(250 * time.Millisecond)
	normal := measured.computeTimers(0)
	for delay, isExpected := range map[time.Duration]bool{10 * time.Millisecond: false, 30 * time.Millisecond: true} {
		for range 32 {
			measured.contention.RecordDelay(delay)
		}
		if isSlower := measured.computeTimers(0) != normal; isSlower != isExpected || measured.isSaturated() != isExpected {
			t.Errorf("with timers %s late, longer timeouts are %v and isSaturated is %v, expected %v", delay, isSlower, measured.isSaturated(), isExpected)
		}
	}
}
