package report

import (
	"math"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// findBlockAfter returns the first height first seen at or after time, or len(FirstSeen).
func (b *builder) findBlockAfter(time history.Millis) int {
	height, _ := slices.BinarySearch(b.FirstSeen, time)
	return height
}

// computeMaxInterval returns the longest interval between blocks that overlaps start to end.
func (b *builder) computeMaxInterval(start, end history.Millis) (longest float64) {
	for height := max(b.findBlockAfter(start), 2); height <= b.findBlockAfter(end); height++ {
		if height == len(b.FirstSeen) {
			return infinity
		}
		longest = max(longest, float64(b.FirstSeen[height]-b.FirstSeen[height-1]))
	}
	return longest
}

// computeMeanInterval returns the mean interval between the blocks first seen from start to end, or 0 if
// there are fewer than two.
func (b *builder) computeMeanInterval(start, end history.Millis) float64 {
	first, last := b.findBlockAfter(start), min(b.findBlockAfter(end), len(b.Chain))-1
	if last <= first {
		return 0
	}
	return roundToDigits(float64(b.FirstSeen[last]-b.FirstSeen[first])/float64(last-first), 1)
}

func (b *builder) toWindowSeconds(time history.Millis) float64 {
	return float64(time-history.ToMillis(b.start)) / 1000
}

func (b *builder) addRounds() {
	start, end := history.ToMillis(b.start), history.ToMillis(b.end)
	first, limit := b.findBlockAfter(start), min(b.findBlockAfter(end), len(b.Chain))
	rounds := &b.report.Rounds
	rounds.Count, rounds.MaxInterval = max(limit-first, 0), b.computeMaxInterval(start, end)
	rounds.MeanInterval = b.computeMeanInterval(start, end)
	rounds.MaxTransferGap = b.computeMaxTransferGap(0, math.Inf(1))
	b.report.Blocks = []Block{}
	extraPeriodCount := 0
	for height := first; height < limit; height++ {
		header, certificate := &b.Chain[height].Header, &b.Chain[height].Certificate
		block := Block{
			Height: header.Height, Seconds: b.toWindowSeconds(b.FirstSeen[height]), EntryCount: header.EntryCount,
			Proposer: int(header.Proposer), Period: certificate.CommitPeriod, Step: min(certificate.Committee.Step, protocol.MaxCommitteeStep),
		}
		if height > 1 {
			block.Interval = float64(b.FirstSeen[height] - b.FirstSeen[height-1])
		}
		if block.Period > 0 {
			extraPeriodCount++
		}
		if b.HasSplitVote(header.Height) {
			rounds.SplitVoteCount++
		}
		rounds.CountByStep[block.Step]++
		b.report.Blocks = append(b.report.Blocks, block)
	}
	rounds.ExtraPeriodPercent = roundToDigits(100*float64(extraPeriodCount)/float64(max(rounds.Count, 1)), 2)
}

// addFaults merges the hosts' records of each occurrence.
func (b *builder) addFaults() {
	b.report.Faults = []Fault{}
	for _, occurrence := range b.Plan.Schedule.Occurrences {
		fault := Fault{Action: occurrence.Action, Behavior: occurrence.Behavior, Effects: make(map[string]uint64)}
		start, end, targets := history.ToMillis(occurrence.Start), history.ToMillis(occurrence.End), occurrence.Targets
		var freezes []history.Freeze
		for _, record := range b.Faults {
			if record.Index != occurrence.Index {
				continue
			}
			if len(record.Proposer) > 0 {
				start, targets = record.Start, record.Proposer
			}
			end, freezes = max(end, record.End), append(freezes, record.Freezes...)
			for name, count := range record.Effects {
				fault.Effects[name] += count
			}
		}
		fault.StartSeconds, fault.EndSeconds = b.toWindowSeconds(start), b.toWindowSeconds(end)
		stakeShare := b.Plan.Layout.GetStakeShare(targets)
		if occurrence.Action == scenario.ActionPauseRoles {
			targets, stakeShare = history.ListFrozenValidators(freezes), b.computePeakFrozenShare(freezes)
		}
		fault.StakeShare, fault.ValidatorCount, fault.targets = roundToDigits(stakeShare, 4), len(targets), targets
		if !occurrence.Action.IsProposal() {
			fault.CatchUpMillis = b.computeCatchUp(targets, end)
		}
		all, firms, worstP99 := b.measureFirms(time.Duration(start)*time.Millisecond, time.Duration(end)*time.Millisecond)
		fault.P99, fault.WorstFirmP99, fault.FirstFirmP99 = all.getQuantile(0.99), worstP99, firms[0].P99
		fault.MaxInterval, fault.ResumeMillis = b.computeMaxInterval(start, end), infinity
		next := b.findBlockAfter(end)
		if next < len(b.FirstSeen) {
			fault.ResumeMillis = float64(b.FirstSeen[next] - end)
		}
		fault.LateBlockCount = max(next-b.findBlockAfter(start+1000), 0)
		b.report.ResumeMillis = max(b.report.ResumeMillis, fault.ResumeMillis)
		b.report.Faults = append(b.report.Faults, fault)
	}
}
