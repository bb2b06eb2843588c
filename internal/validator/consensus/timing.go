package consensus

import (
	"maps"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/percentile"
	"github.com/dovetail-clearing/dovetail/internal/validator/contention"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// journal/decisions/consensus-timers.md has the measurements behind these values.
const (
	minPriorityTimeout     = 10 * time.Millisecond
	maxPriorityTimeout     = 1500 * time.Millisecond
	initialPriorityTimeout = 400 * time.Millisecond
	minStepTimeout         = 150 * time.Millisecond
	minValidationTimeout   = 2 * time.Second
	maxResendInterval      = time.Second
	// Rounds of an interval below shortIntervalLimit spend more messages to save time. Longer ones keep their interval
	// without that, and would only add load when they are late.
	shortIntervalLimit = time.Second
	// maxStallDelay is the median lateness of timers up to which short rounds keep their pace. A validator that slowed down
	// for less would start each round after its peers, and split their committee. See journal/decisions/round-cost.md.
	maxStallDelay = 20 * time.Millisecond
	// laterPeriodDelay is the message delay after period 0. Ticks lengthen a period on slower links.
	laterPeriodDelay = 200 * time.Millisecond
	// jitterThreshold is the message delay above which small broadcasts are sent in several copies.
	jitterThreshold = 180 * time.Millisecond
	// maxPathDelay is the longest message delay that distance explains.
	maxPathDelay = 400 * time.Millisecond
	// minOvertakePercent of proposals overtake their priority if the delay is jitter. Independent delays give nearly 50.
	minOvertakePercent = 10
	copySpacing        = 15 * time.Millisecond
)

const (
	roundSampleCount = 64
	// minDelaySampleCount spans several rounds, because one disturbed round makes all of its priorities late.
	minDelaySampleCount = 16
	// executionSampleCount is small and the median counts: two slow executions raise the timeout, and one does not.
	executionSampleCount = 3
)

// timing derives every timer from measured arrival times.
type timing struct {
	// interval is the round interval at the head.
	interval time.Duration
	// priorityDelays are the arrival times of the best priorities, from the local start of their round.
	priorityDelays percentile.Window[time.Duration]
	// overtakes has 1 for each recent proposal that arrived before its priority, and 0 for the others.
	overtakes  percentile.Window[int64]
	contention contention.Meter
	// executionDurations are the times from a BuildBlock or a ValidateBlock to its answer.
	executionDurations percentile.Window[time.Duration]
	// executionStarts outlives periods, because an execution can be longer than one.
	executionStarts map[execution]time.Duration
}

// execution identifies a build by its round and period, and a validation by its round and block.
type execution struct {
	RoundPeriod
	block protocol.Hash
}

// periodTimers are set on entry to a period.
type periodTimers struct {
	priority, step, stakeVote time.Duration
	// stepAdvance is the time by which step 0 is shorter than step.
	stepAdvance time.Duration
	// validation is the time from the first priority until the period may end without a committee quorum.
	validation time.Duration
}

func newTiming(interval time.Duration) timing {
	return timing{
		interval:           interval,
		priorityDelays:     percentile.NewWindow[time.Duration](roundSampleCount),
		contention:         contention.NewMeter(),
		overtakes:          percentile.NewWindow[int64](roundSampleCount),
		executionDurations: percentile.NewWindow[time.Duration](executionSampleCount),
		executionStarts:    make(map[execution]time.Duration),
	}
}

func (t *timing) startExecution(key execution, now time.Duration) { t.executionStarts[key] = now }

// finishExecution also forgets the executions that began earlier. They wait for batches, which a faulty proposer can delay.
func (t *timing) finishExecution(key execution, now time.Duration) {
	if start, isPending := t.executionStarts[key]; isPending {
		t.executionDurations.Add(now - start)
		maps.DeleteFunc(t.executionStarts, func(other execution, otherStart time.Duration) bool { return other == key || otherStart < start })
	}
}

// dropExecutions forgets the unanswered executions up to height.
func (t *timing) dropExecutions(height uint64) {
	maps.DeleteFunc(t.executionStarts, func(key execution, _ time.Duration) bool { return key.Round <= height })
}

// getExecutionTimeout returns the time for which ticks wait for a build or a validation. Its limit grows with period.
func (t *timing) getExecutionTimeout(period uint32) time.Duration {
	const maxLimitPeriod = 1 << 16 // prevents an overflow
	if t.executionDurations.Len() == 0 {
		return 0
	}
	return min(3*t.executionDurations.Get(50), maxExtension*time.Duration(1+min(period, maxLimitPeriod)))
}

// getValidationLead returns how long before its vote a validator must begin to validate a block.
func (t *timing) getValidationLead() time.Duration {
	if t.executionDurations.Len() < executionSampleCount {
		return Never
	}
	return 2 * t.executionDurations.Get(50)
}

// addPriorityDelay drops a delay that no timer could cover. It shows a pause or an outage, and not the network.
func (t *timing) addPriorityDelay(delay time.Duration) {
	if delay <= 2*maxPriorityTimeout {
		t.priorityDelays.Add(max(delay, 0))
	}
}

// getPriorityTimeout estimates the time by which most of a committee has the best priority. The rest
// only splits the vote, which costs less than waiting for it.
func (t *timing) getPriorityTimeout() time.Duration { return t.estimateArrival(50) }

// getMessageDelay estimates the time by which nearly every honest priority has arrived.
func (t *timing) getMessageDelay() time.Duration { return t.estimateArrival(100) }

// estimateArrival adds rangePercent of the range from p10 to p60 to p60. It extrapolates from the lower
// quantiles, because faulty proposers can place the upper third anywhere.
func (t *timing) estimateArrival(rangePercent time.Duration) time.Duration {
	if t.priorityDelays.Len() < minDelaySampleCount {
		return min(initialPriorityTimeout, t.interval/2)
	}
	low, high := t.priorityDelays.Get(10), t.priorityDelays.Get(60)
	return min(high+(high-low)*rangePercent/100+minPriorityTimeout, maxPriorityTimeout)
}

// isShortOfCPU reports whether rounds must slow down for the CPU.
func (t *timing) isShortOfCPU() bool {
	return t.contention.IsContended() && (t.interval >= shortIntervalLimit || t.contention.GetMedianDelay() > maxStallDelay)
}

// computeTimers never lengthens a timer because of the period's number: faulty stake can make any number of
// periods fail, and would then decide how long the recovery takes.
func (t *timing) computeTimers(period uint32) periodTimers {
	delay := t.getMessageDelay()
	if period > 0 {
		// The arrival times of earlier rounds may be what made period 0 fail, and differ between validators.
		delay = laterPeriodDelay
	}
	priority, step := t.getPriorityTimeout(), max(delay*3/2+50*time.Millisecond, minStepTimeout)
	if t.isShortOfCPU() {
		// The best proposer may be waiting for the CPU too. So may the votes of step 0, which those of
		// another step would delay further.
		priority, step = delay*3/2, 2*step
	}
	timers := periodTimers{priority: priority, step: step, validation: max(4*step, minValidationTimeout)}
	timers.stakeVote = timers.validation
	if period == 0 && t.interval < shortIntervalLimit && !t.isShortOfCPU() {
		// In short rounds a split decides the longest waits. The block's execution takes a share of the interval.
		timers.stepAdvance = max(step-max(delay, t.interval/3), 0)
	}
	if period > 0 {
		// Validators enter a later period up to one message delay apart.
		timers.priority = 2 * delay
		// A restarted validator's fence can make two periods fail, and a recovery waits for both.
		timers.stakeVote = 4 * step
	}
	return timers
}

// getResendInterval exceeds the usual time from a stake vote to its quorum.
func (t *timing) getResendInterval() time.Duration {
	return min(3*t.getMessageDelay()+100*time.Millisecond, maxResendInterval)
}

// computeResendDelay returns the time until the next resend of a vote that has had resendCount.
func (t *timing) computeResendDelay(resendCount int) time.Duration {
	return min(t.getResendInterval()*time.Duration(1+resendCount/2), maxResendInterval)
}

// isDelayLong reports whether a message can be worth two copies. The first of several independently delayed copies arrives sooner than one.
func (t *timing) isDelayLong() bool { return t.getMessageDelay() > jitterThreshold }

// addProposalOrder notes whether a proposal arrived before the priority that preceded it.
func (t *timing) addProposalOrder(hasOvertaken bool) {
	if hasOvertaken {
		t.overtakes.Add(1)
	} else {
		t.overtakes.Add(0)
	}
}

// isQueueing reports whether messages of short rounds arrive late and in order, as behind a queue. More messages then only lengthen it.
func (t *timing) isQueueing() bool {
	return t.interval < shortIntervalLimit && t.isDelayLong() && t.overtakes.Len() >= minDelaySampleCount && t.overtakes.Get(100-minOvertakePercent) == 0
}

// isSaturated reports whether another round in flight would only wait for the CPU or the links.
func (t *timing) isSaturated() bool {
	return t.isShortOfCPU() || t.isQueueing() && t.getMessageDelay() > maxPathDelay
}

// copiesVotes reports whether committee, prepare and commit votes are sent twice.
func (t *timing) copiesVotes() bool { return t.isDelayLong() && !t.isQueueing() }

// sendsThirdCopy reports whether a message that is sent twice is worth a third time: in short rounds, under jitter, with CPU time to spare.
func (t *timing) sendsThirdCopy() bool {
	return t.interval < shortIntervalLimit && t.overtakes.Len() >= minDelaySampleCount && t.copiesVotes() && !t.contention.IsContended()
}
