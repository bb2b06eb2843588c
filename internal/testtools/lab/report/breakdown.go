package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/checker"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/workload"
)

const (
	// minIntervalSeconds is the shortest interval with a breakdown, because a sample covers a second.
	minIntervalSeconds = 1
	// minSettledSeconds is the least length of the time before the first fault, and of that after each.
	minSettledSeconds = 5
	// The typical transfer is the mean of those between these quantiles of latency.
	typicalLowQuantile, typicalHighQuantile = 0.45, 0.55
)

// TimeBreakdown says where the time went before the first fault, and in other intervals of the run.
type TimeBreakdown struct {
	Interval
	Intervals []Interval `json:"intervals"`
}

// Interval is the breakdown of the transfers scheduled, the blocks proposed and the time spent in a part of the run.
type Interval struct {
	Name         string  `json:"name"`
	StartSeconds float64 `json:"start_s"`
	EndSeconds   float64 `json:"end_s"`
	BlockCount   int     `json:"block_count"`
	// EntriesPerS counts the entries of the blocks first seen in the interval.
	EntriesPerS      float64 `json:"entries_per_s"`
	UncertifiedCount int     `json:"uncertified_transfers"`
	// Typical covers the certified transfers between the p45 and the p55, and SlowestPercent those above the p99.
	Typical        TransferStages `json:"typical_transfer"`
	SlowestPercent TransferStages `json:"slowest_percent_of_transfers"`
	// Phases has times from a block's timestamp, over all validators and blocks. A block that one never applied counts until the run's end.
	Phases []PhaseTimes `json:"phases"`
	// Shares has CPU, run-queue and steal time from /proc, the durations of syncs and tasks, which add up over threads, and the shaper's bytes and drops.
	Shares []Share `json:"shares"`
	// SlowestValidators applied blocks last. Each one's Cause names its faults, and its shares that clearly exceed the median.
	SlowestValidators []SlowValidator `json:"slowest_validators"`
}

// TransferStages is the mean wait of some certified transfers. The stages add up to Total.
type TransferStages struct {
	Total            float64 `json:"total_ms"`
	UntilRequest     float64 `json:"until_first_request_ms"`
	UntilProposal    float64 `json:"until_proposal_ms"`
	UntilCertificate float64 `json:"until_certificate_ms"`
	UntilAnswer      float64 `json:"until_answer_ms"`
}

func (b *builder) addTimeBreakdown() {
	r, loadEnd := b.report, (b.end - b.start).Seconds()
	timelines := b.buildValidatorTimelines()
	// A fault also delays the transfers of the seconds before it.
	if len(r.Faults) > 0 && r.Faults[0].StartSeconds-faultMarginBefore.Seconds() >= minSettledSeconds {
		r.TimeBreakdown.Interval = b.buildInterval(timelines, "Before the first fault", 0, min(r.Faults[0].StartSeconds-faultMarginBefore.Seconds(), loadEnd))
	} else {
		r.TimeBreakdown.Interval = b.buildInterval(timelines, "The whole load", 0, loadEnd)
	}
	r.TimeBreakdown.Intervals = []Interval{}
	addInterval := func(name string, start, end float64) {
		if end-start >= minIntervalSeconds {
			r.TimeBreakdown.Intervals = append(r.TimeBreakdown.Intervals, b.buildInterval(timelines, name, start, end))
		}
	}
	if len(r.LoadPhases) > 1 {
		for index, phase := range r.LoadPhases {
			addInterval(fmt.Sprint("Load phase ", index), phase.StartSeconds, phase.EndSeconds)
		}
	}
	runEnd := loadEnd
	for _, sample := range b.Samples {
		runEnd = max(runEnd, b.toWindowSeconds(sample.End))
	}
	for index, fault := range r.Faults {
		name, limit := fmt.Sprintf("fault %d (%s)", index, fault.formatName()), min(r.findNextFaultStart(index), runEnd)
		addInterval("During "+name, fault.StartSeconds, fault.EndSeconds)
		start := fault.EndSeconds
		if resumption := min(start+fault.ResumeMillis/1000, limit); resumption-start >= minIntervalSeconds {
			addInterval("After "+name+", until the first block", start, resumption)
			start = resumption
		}
		addInterval("After "+name+", until the drain", start, min(max(fault.EndSeconds+fault.DrainMillis/1000, start+minSettledSeconds), limit))
	}
}

// buildInterval takes seconds from the end of the warm-up.
func (b *builder) buildInterval(timelines []validatorTimeline, name string, startSeconds, endSeconds float64) Interval {
	toRunMillis := func(seconds float64) history.Millis {
		return history.ToMillis(b.start) + history.Millis(math.Round(1000*seconds))
	}
	start, end := toRunMillis(startSeconds), toRunMillis(endSeconds)
	interval := Interval{Name: name, StartSeconds: b.toWindowSeconds(start), EndSeconds: b.toWindowSeconds(end)}
	entryCount := 0
	for height := b.findBlockAfter(start); height < min(b.findBlockAfter(end), len(b.Chain)); height++ {
		interval.BlockCount++
		entryCount += int(b.Chain[height].Header.EntryCount)
	}
	interval.EntriesPerS = roundToDigits(float64(entryCount)/(endSeconds-startSeconds), 1)
	b.addTransferStages(&interval, start, end)
	b.addValidatorTimes(&interval, timelines, start, end)
	return interval
}

func (b *builder) addTransferStages(interval *Interval, start, end history.Millis) {
	var waits []TransferStages
	b.visitTransfers(time.Duration(start)*time.Millisecond, time.Duration(end)*time.Millisecond, func(item *workload.Item, transfer *checker.Transfer, latency float32) {
		stages := b.splitLatency(item, transfer)
		if stages == nil {
			interval.UncertifiedCount++
			return
		}
		sendDelay := max(float64(transfer.SentTime)-toMillis(item.Time), 0)
		waits = append(waits, TransferStages{Total: float64(latency), UntilRequest: sendDelay, UntilProposal: stages[0] - sendDelay, UntilCertificate: stages[1], UntilAnswer: stages[2]})
	})
	slices.SortFunc(waits, func(a, b TransferStages) int { return cmp.Compare(a.Total, b.Total) })
	interval.Typical, interval.SlowestPercent = averageStages(waits, typicalLowQuantile, typicalHighQuantile), averageStages(waits, 0.99, 1)
}

// averageStages returns the mean of the part of sorted that lies between two quantiles.
func averageStages(sorted []TransferStages, lowQuantile, highQuantile float64) TransferStages {
	selected := sorted[int(lowQuantile*float64(len(sorted))):int(math.Ceil(highQuantile*float64(len(sorted))))]
	var sum TransferStages
	for _, wait := range selected {
		sum.Total += wait.Total
		sum.UntilRequest += wait.UntilRequest
		sum.UntilProposal += wait.UntilProposal
		sum.UntilCertificate += wait.UntilCertificate
		sum.UntilAnswer += wait.UntilAnswer
	}
	for _, field := range []*float64{&sum.Total, &sum.UntilRequest, &sum.UntilProposal, &sum.UntilCertificate, &sum.UntilAnswer} {
		*field = roundToDigits(*field/float64(max(len(selected), 1)), 1)
	}
	return sum
}
