package timeline

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// A stage is a delay if it takes over minDelay. One that waits for a round must also take over delayRoundCount intervals.
const minDelay, delayRoundCount = protocol.Time(1000), 2

// Context is what an explanation needs besides the Log.
type Context struct {
	// Now is the time on which validators agree. The Log itself has only monotonic times.
	Now           time.Time
	RoundInterval time.Duration
	// IsObserver is set for a process that has no queue and no batches.
	IsObserver bool
}

// analysis completes one trace.
type analysis struct {
	*wire.Trace
	snapshot
	// origin is the time of offset 0.
	origin, maxRoundWait protocol.Time

	// attemptTime is the first acceptance after the latest drop, or 0. dropTime is the latest drop.
	attemptTime, dropTime protocol.Time
	// These describe that attempt. batchTime is 0 while no batch has the transfer.
	firstForwardTime, lastForwardTime, firstBatchTime, batchTime, requeueTime protocol.Time
	forwardCount, requeueCount                                                int

	stalls []interval
}

type interval struct{ start, end protocol.Time }

func (i interval) computeOverlap(other interval) protocol.Time {
	return max(min(i.end, other.end)-max(i.start, other.start), 0)
}

// CompleteTrace adds the times, the delays and the note to trace, which has what the ledger and the pool know.
func (l *Log) CompleteTrace(trace *wire.Trace, context Context) {
	a := analysis{
		Trace: trace, origin: protocol.Time(context.Now.Add(-time.Since(l.startTime)).UnixMilli()), snapshot: l.takeSnapshot(),
		maxRoundWait: max(minDelay, delayRoundCount*protocol.Time(context.RoundInterval.Milliseconds())),
	}
	trace.RecordedSince = a.convertOffset(a.discardedOffset)
	a.readStages(l.hashKey(protocol.TransferKey{Firm: trace.Firm, ID: trace.ID}))
	if wait := a.getWait(); wait.start > 0 && wait.end > 0 {
		a.explainStalls(wait)
		if !context.IsObserver {
			a.explainBatching(wait.end)
		}
		a.explainBlock()
	}
	slices.SortStableFunc(trace.Delays, func(a, b wire.Delay) int { return cmp.Compare(b.DurationMillis, a.DurationMillis) })
	trace.Note = a.describeGaps(context.IsObserver)
}

func (a *analysis) convertOffset(offset int64) protocol.Time { return a.origin + protocol.Time(offset) }

func (a *analysis) readStages(keyHash uint64) {
	for offset, next := range a.listRecords(0) {
		if value := next.getValue(); value == keyHash && next.getEvent() <= Answered {
			a.readTransferEvent(next.getEvent(), a.convertOffset(offset))
		} else if value == a.Position.Height && next.getEvent() == blockCertified {
			a.Certified = cmp.Or(a.Certified, a.convertOffset(offset))
		} else if value == a.Position.Height && next.getEvent() == blockApplied {
			a.Applied = a.convertOffset(offset)
		}
	}
}

func (a *analysis) readTransferEvent(event Event, eventTime protocol.Time) {
	switch {
	case event == Answered:
		a.Answered = cmp.Or(a.Answered, eventTime)
	case event == Accepted:
		// Its record follows the submission, so those of the pool may precede it.
		a.Accepted, a.attemptTime = cmp.Or(a.Accepted, eventTime), cmp.Or(a.attemptTime, eventTime)
	case a.Applied > 0:
		// The pool is only discarding a copy.
	case event == Forwarded:
		a.firstForwardTime, a.lastForwardTime = cmp.Or(a.firstForwardTime, eventTime), eventTime
		a.forwardCount++
	case event == Batched:
		a.Batched, a.firstBatchTime, a.batchTime = cmp.Or(a.Batched, eventTime), cmp.Or(a.firstBatchTime, eventTime), cmp.Or(a.batchTime, eventTime)
	case event == Requeued:
		a.batchTime, a.requeueTime = 0, eventTime
		a.requeueCount++
	case event == Dropped:
		a.dropTime, a.attemptTime, a.firstForwardTime, a.firstBatchTime, a.batchTime, a.forwardCount, a.requeueCount = eventTime, 0, 0, 0, 0, 0, 0
	}
}

// getWait returns the time in which the transfer is known to have waited. A bound that is unknown is 0.
func (a *analysis) getWait() interval {
	switch a.Status {
	case wire.StatusPending:
		return interval{cmp.Or(a.Accepted, a.convertOffset(a.nowOffset)), a.convertOffset(a.nowOffset)}
	case wire.StatusUnknown:
		return interval{a.Accepted, a.dropTime}
	}
	return interval{cmp.Or(a.Accepted, a.Proposed), a.Applied}
}

func (a *analysis) addDelay(cause wire.DelayCause, duration protocol.Time, format string, arguments ...any) {
	a.Delays = append(a.Delays, wire.Delay{Cause: cause, DurationMillis: int64(max(duration, 0)), Detail: fmt.Sprintf(format, arguments...)})
}

// explainStalls finds the times without a block during wait. It reports the longest with a lost quorum, and the longest without.
func (a *analysis) explainStalls(wait interval) {
	const noLoss = 1000
	type stall struct {
		interval
		reachableThousandths uint64
	}
	var longest [2]stall
	var totals [2]protocol.Time
	reachableThousandths := uint64(noLoss)
	endGap := func(gap interval) {
		if gap.end-gap.start > a.maxRoundWait && gap.start < wait.end && gap.end >= wait.start {
			index := min(noLoss-reachableThousandths, 1)
			a.stalls, totals[index] = append(a.stalls, gap), totals[index]+gap.computeOverlap(wait)
			if gap.end-gap.start > longest[index].end-longest[index].start {
				longest[index] = stall{gap, reachableThousandths}
			}
		}
		reachableThousandths = noLoss
	}
	// The quorum may have returned before the wait, and its stall have lasted into it.
	for offset, next := range a.listRecords(int64(wait.start-a.origin) - time.Minute.Milliseconds()) {
		if next.getEvent() == quorumLost {
			reachableThousandths = min(reachableThousandths, next.getValue())
		} else if next.getEvent() == blockGap {
			endGap(interval{a.convertOffset(offset - int64(next.getValue())), a.convertOffset(offset)})
		}
	}
	endGap(interval{a.convertOffset(a.appliedOffset), a.convertOffset(a.nowOffset)})
	const gapFormat = "This validator applied no block for %.1f s from %s. "
	if late := longest[0]; late.end > 0 {
		a.addDelay(wire.CauseLateBlock, totals[0], gapFormat+"A round was slow or failed, or this validator was paused or behind.", float64(late.end-late.start)/1000, wire.FormatTime(late.start))
	}
	if lost := longest[1]; lost.end > 0 {
		a.addDelay(wire.CauseLostQuorum, totals[1], gapFormat+"It reached only %.1f%% of stake, and a block needs more than two thirds.",
			float64(lost.end-lost.start)/1000, wire.FormatTime(lost.start), float64(lost.reachableThousandths)/10)
	}
}

// addStageDelay reports stage if it takes over limit without the stalls, which hold up every stage. A bound of 0 is unknown.
func (a *analysis) addStageDelay(cause wire.DelayCause, stage interval, limit protocol.Time, detail string) {
	duration := stage.end - stage.start
	for _, stall := range a.stalls {
		duration -= stall.computeOverlap(stage)
	}
	if stage.start > 0 && stage.end > 0 && duration > limit {
		a.addDelay(cause, duration, "%s", detail)
	}
}

func (a *analysis) explainBatching(waitEnd protocol.Time) {
	var pendingEnd protocol.Time
	if a.Status == wire.StatusPending {
		pendingEnd = waitEnd
	}
	if a.dropTime > 0 {
		a.addDelay(wire.CauseDropped, a.dropTime-a.Accepted, "This validator dropped a transaction with it at %s, because that had expired or could take no position.", wire.FormatTime(a.dropTime))
	}
	queueEnd := cmp.Or(a.firstBatchTime, pendingEnd)
	if a.forwardCount > 1 {
		queueEnd = min(a.firstForwardTime, cmp.Or(a.firstBatchTime, a.firstForwardTime))
		a.addDelay(wire.CauseRepeatedForward, a.lastForwardTime-a.firstForwardTime, "This validator forwarded it %d times, because no batch with it arrived in time.", a.forwardCount)
	}
	a.addStageDelay(wire.CauseBacklog, interval{a.attemptTime, queueEnd}, minDelay, "It waited for a batch, behind other transfers or for this validator's share of the network.")
	if a.requeueCount > 0 && a.firstBatchTime > 0 {
		a.addDelay(wire.CauseRepeatedBatch, cmp.Or(a.batchTime, pendingEnd, a.requeueTime)-a.firstBatchTime,
			"A batch with it did not reach enough validators, or no block listed it, so this validator sent it again. Repetitions: %d.", a.requeueCount)
	}
	a.addStageDelay(wire.CauseLateProposal, interval{a.batchTime, cmp.Or(a.Proposed, pendingEnd)}, a.maxRoundWait, "Blocks passed without it: they were full, its batch spread slowly, or its predecessor had no position yet.")
}

func (a *analysis) explainBlock() {
	a.addStageDelay(wire.CauseSlowRound, interval{a.Proposed, a.Certified}, a.maxRoundWait, "The votes on its block took long.")
	if a.Certified > 0 && a.Applied-a.Certified > minDelay {
		a.addDelay(wire.CauseSlowCommit, a.Applied-a.Certified, "This validator took long to obtain, execute and sync the certified block.")
	}
	if a.Accepted > 0 && a.Applied > 0 && a.Answered-a.Applied > minDelay {
		a.addDelay(wire.CauseLateAnswer, a.Answered-a.Applied, "The response waited for the request's other transfers, or the outcome went only to a later request.")
	}
}

// describeGaps returns the note.
func (a *analysis) describeGaps(isObserver bool) string {
	since := "its start at "
	if a.discardedOffset > 0 {
		since = "its oldest record, of "
	}
	since += wire.FormatTime(a.RecordedSince)
	switch {
	case a.Proposed > 0 && a.Proposed < a.RecordedSince && a.Accepted == 0:
		return "This validator has no record of the earlier stages, because the block was proposed before " + since + "."
	case a.Status == wire.StatusUnknown && a.Accepted == 0:
		return fmt.Sprintf("It has no position at height %d, and this validator has not accepted it since %s. It may be at another validator or a connector.", a.Height, since)
	case a.Status == wire.StatusUnknown:
		return fmt.Sprintf("It has no position at height %d, and this validator no longer holds it. It may be at another validator.", a.Height)
	case a.Accepted == 0:
		return "This validator has not accepted it since " + since + ". Only the one that did knows the earlier stages."
	case isObserver:
		return "This is an observer. The validator to which it passed the transfer knows the other stages."
	case a.Proposed > 0 && a.Answered == 0:
		return "No submission waited here for the outcome. The client read it, or got it from another validator."
	}
	return ""
}
