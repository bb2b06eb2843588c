package report

import (
	"fmt"
	"math"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/checker"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
)

const (
	// A second is slow if its p99 is over slowFactor times the usual one.
	slowFactor = 1.25
	// drainedSecondCount seconds in a row that are not slow end the search for delayed transfers.
	drainedSecondCount = 10
	// caughtUpLag is the greatest number of blocks by which a validator that has caught up is behind.
	caughtUpLag = 2
	// finalSecondCount seconds at the end of the load give the final latency.
	finalSecondCount = 10
)

// computeUsualP99 returns the worst p99 of the seconds that end faultMarginBefore or more before disturbance.
func (r *Report) computeUsualP99(disturbance float64) (worst float64) {
	for _, second := range r.Timeline {
		if float64(second.Second+1) <= disturbance-faultMarginBefore.Seconds() {
			worst = max(worst, second.P99)
		}
	}
	return worst
}

// findNextFaultStart returns the first start of another fault at or after the end of the fault at index.
func (r *Report) findNextFaultStart(index int) float64 {
	start := math.Inf(1)
	for _, other := range r.Faults[index+1:] {
		if other.StartSeconds >= r.Faults[index].EndSeconds {
			start = min(start, other.StartSeconds)
		}
	}
	return start
}

// computeDrain returns the time from the end of the fault at index to the last outcome that it delayed.
func (r *Report) computeDrain(index int) (drain float64) {
	fault, margin := &r.Faults[index], faultMarginBefore.Seconds()
	slowP99, limit := slowFactor*r.computeUsualP99(r.Faults[0].StartSeconds), r.findNextFaultStart(index)-margin
	fastCount := 0
	for _, second := range r.Timeline {
		switch start := float64(second.Second); {
		case start < fault.StartSeconds-margin:
		case start+1 > limit || fastCount == drainedSecondCount:
			return drain
		case second.P99 > slowP99:
			drain, fastCount = max(drain, math.Round(1000*(start+1-fault.EndSeconds)+second.P99)), 0
		case start+1 > fault.EndSeconds:
			fastCount++
		}
	}
	return drain
}

// computeMaxTransferGap returns the longest time without a block that holds transfers, from the second start
// to the second limit. An infinite limit stands for the end of the load or of its backlog.
func (b *builder) computeMaxTransferGap(start, limit float64) (longest float64) {
	previous := start
	for height := 1; height < min(len(b.Chain), len(b.FirstSeen)); height++ {
		if seen := min(b.toWindowSeconds(b.FirstSeen[height]), limit); seen > previous && b.Chain[height].Header.EntryCount > 0 {
			longest, previous = max(longest, seen-previous), seen
		}
	}
	return math.Round(1000 * max(longest, min(limit, (b.end-b.start).Seconds())-previous))
}

// computeCatchUp returns the time from end until each of targets has shown a head within caughtUpLag of
// the highest one that any client had seen by then.
func (b *builder) computeCatchUp(targets []int, end history.Millis) (longest float64) {
	for _, validator := range targets {
		earliest := infinity
		for _, head := range b.Heads[validator] {
			if highest := b.findBlockAfter(head.Time+1) - 1; head.Time >= end && int(head.Height)+caughtUpLag >= highest {
				earliest = min(earliest, float64(head.Time-end))
			}
		}
		longest = max(longest, earliest)
	}
	return longest
}

// computePeakFrozenShare returns the greatest share of stake that freezes held at once.
func (b *builder) computePeakFrozenShare(freezes []history.Freeze) (peak float64) {
	for _, latest := range freezes {
		var frozen []int
		for _, freeze := range freezes {
			if freeze.Start <= latest.Start && latest.Start < freeze.End {
				frozen = append(frozen, freeze.Validator)
			}
		}
		peak = max(peak, b.Plan.Layout.GetStakeShare(frozen))
	}
	return peak
}

func (b *builder) addDrainTimes() {
	for index := range b.report.Faults {
		fault := &b.report.Faults[index]
		fault.DrainMillis, fault.MaxTransferGap = b.report.computeDrain(index), b.computeMaxTransferGap(fault.EndSeconds, b.report.findNextFaultStart(index))
	}
}

// addFinalLatency compares the end of the load with its start. The median second stands for the end, so
// that one slow round is no violation.
func (b *builder) addFinalLatency() {
	r, s := b.report, b.Plan.Scenario
	var finalP99s []float64
	for _, second := range r.Timeline[max(len(r.Timeline)-finalSecondCount, 0):] {
		finalP99s = append(finalP99s, second.P99)
	}
	slices.Sort(finalP99s)
	r.Latency.UsualP99, r.Latency.FinalP99 = r.computeUsualP99(float64(s.GetFirstDisturbance())), finalP99s[len(finalP99s)/2]
	if s.RequiresRecovery && r.Latency.FinalP99 > min(slowFactor*r.Latency.UsualP99, math.Nextafter(infinity, 0)) {
		r.Violations = append(r.Violations, checker.Violation{Promise: checker.PromiseRecovery, Detail: fmt.Sprintf(
			"the median p99 of the last %d seconds of the load is %s, expected at most %v times the usual %s",
			len(finalP99s), formatMillis(r.Latency.FinalP99), slowFactor, formatMillis(r.Latency.UsualP99))})
	}
}

func (b *builder) checkUpgradeInterval() {
	r, upgrade := b.report, b.Plan.Scenario.Upgrade
	if upgrade != nil && r.Rounds.MaxInterval > float64(upgrade.MaxInterval) {
		r.Violations = append(r.Violations, checker.Violation{Promise: checker.PromiseUpgradeInterval, Detail: fmt.Sprintf(
			"the longest time between two blocks is %s, expected at most %s", formatMillis(r.Rounds.MaxInterval), formatMillis(float64(upgrade.MaxInterval)))})
	}
}
