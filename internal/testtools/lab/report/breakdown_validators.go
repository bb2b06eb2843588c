package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/timing"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	maxSlowValidators = 8
	// minCauseSeconds is the least excess over the median validator, in seconds a second, that counts as a cause.
	minCauseSeconds = 0.02
	// minCauseDrops is the same for dropped packets a second.
	minCauseDrops = 1
)

// PhaseTimes are the times from a block's timestamp to one phase, over all validators and blocks.
type PhaseTimes struct {
	Phase string  `json:"phase"`
	Count int     `json:"count"`
	P50   float64 `json:"p50_ms"`
	P90   float64 `json:"p90_ms"`
	P99   float64 `json:"p99_ms"`
	Max   float64 `json:"max_ms"`
}

// Share is the distribution of one quantity over the validators. Name ends with its unit.
type Share struct {
	Name        string  `json:"name"`
	Description string  `json:"description"`
	P50         float64 `json:"p50"`
	P90         float64 `json:"p90"`
	Max         float64 `json:"max"`
	// SlowestTenthP50 is the median of the tenth of the validators that applied blocks last.
	SlowestTenthP50 float64 `json:"slowest_tenth_p50"`
}

// SlowValidator is a validator that applied blocks late.
type SlowValidator struct {
	Validator   int     `json:"validator"`
	Host        int     `json:"host"`
	Region      int     `json:"region"`
	MeanApplied float64 `json:"applied_mean_ms"`
	Cause       string  `json:"cause"`
	// Shares has the validator's value for each Share.Name.
	Shares map[string]float64 `json:"shares"`
}

// measureDescription converts a measure's growth in a second to the unit in its name.
type measureDescription struct {
	name, description string
	scale             float64
	// cause, unless empty, names a value that exceeds the median validator's by minExcess.
	cause     string
	minExcess float64
}

const (
	percentPerMicro = 100 / 1e6
	minCausePercent = 100 * minCauseSeconds
)

var measureDescriptions = [history.MeasureCount]measureDescription{
	history.MeasureUser:            {"user_percent", "Computing in user space, % of a core", percentPerMicro, "more work", minCausePercent},
	history.MeasureKernel:          {"kernel_percent", "In the kernel, % of a core", percentPerMicro, "more work in the kernel", minCausePercent},
	history.MeasureRunQueue:        {"run_queue_percent", "Runnable without a core, % of a thread", percentPerMicro, "no free core", minCausePercent},
	history.MeasureDiskSync:        {"disk_sync_percent", "In disk syncs, % of a thread", percentPerMicro, "slow disk", minCausePercent},
	history.MeasureSaveAndCommit:   {"save_and_commit_percent", "Saving votes and committing, with their syncs, %", percentPerMicro, "", 0},
	history.MeasureBatchWait:       {"batch_wait_percent", "Waiting for a proposal's batches, %", percentPerMicro, "missing batches", minCausePercent},
	history.MeasureExecute:         {"execute_percent", "Executing blocks, %", percentPerMicro, "", 0},
	history.MeasureSentBytes:       {"sent_mb_per_s", "Sent, MB/s", 1e-6, "", 0},
	history.MeasureReceivedBytes:   {"received_mb_per_s", "Received, MB/s", 1e-6, "", 0},
	history.MeasureQueueDrops:      {"queue_drops_per_s", "Dropped at a full link, packets/s", 1, "full link", minCauseDrops},
	history.MeasureHostBusy:        {"host_busy_percent", "Its host: busy, %", percentPerMicro, "", 0},
	history.MeasureHostSteal:       {"host_steal_percent", "Its host: steal time, %", percentPerMicro, "slower machine", minCausePercent},
	history.MeasureHostLabCPU:      {"host_lab_percent", "Its host: the lab and its clients, % of a core", percentPerMicro, "", 0},
	history.MeasureHostSocketDrops: {"host_socket_drops_per_s", "Its host: dropped at a full socket, packets/s", 1, "full socket", minCauseDrops},
}

// validatorTimeline has all samples of one validator.
type validatorTimeline struct {
	samples []timelineSample
	events  []timing.Event
	// lastApplied is the timestamp of the last block that the validator had applied by end, or 0.
	lastApplied protocol.Time
	end         history.Millis
}

type timelineSample struct {
	*history.Sample
	measures *history.Measures
}

func (b *builder) buildValidatorTimelines() []validatorTimeline {
	timelines := make([]validatorTimeline, len(b.Plan.Layout.Validators))
	for index := range b.Samples {
		sample := &b.Samples[index]
		for slot := range sample.Validators {
			part := &sample.Validators[slot]
			timeline := &timelines[part.Validator]
			timeline.samples, timeline.events = append(timeline.samples, timelineSample{sample, &part.Measures}), append(timeline.events, part.Events...)
			timeline.end = max(timeline.end, sample.End)
			for _, event := range part.Events {
				if event.Phase == timing.PhaseApplied {
					timeline.lastApplied = max(timeline.lastApplied, event.BlockTimestamp)
				}
			}
		}
	}
	return timelines
}

// computeRates returns each measure in its unit, or false if no sample overlaps the time from start to end.
func (t *validatorTimeline) computeRates(start, end history.Millis) (rates [history.MeasureCount]float64, isSampled bool) {
	seconds := 0.0
	for _, sample := range t.samples {
		overlap := min(sample.End, end) - max(sample.Start, start)
		if overlap <= 0 {
			continue
		}
		seconds += float64(overlap) / 1000
		for measure := range rates {
			rates[measure] += float64(sample.measures[measure]+sample.Host[measure]) * float64(overlap) / float64(sample.End-sample.Start)
		}
	}
	for measure := range rates {
		rates[measure] *= measureDescriptions[measure].scale / seconds
	}
	return rates, seconds > 0
}

func (b *builder) toRunTime(timestamp protocol.Time) int64 {
	return int64(timestamp) - b.StartTime.UnixMilli()
}

// listPhaseDelays returns the delays of timeline for the blocks proposed from start to end. A block that the
// validator never applied counts until its last sample.
func (b *builder) listPhaseDelays(timeline *validatorTimeline, start, end history.Millis) (delays [timing.PhaseCount]samples) {
	isInInterval := func(timestamp protocol.Time) bool {
		return b.toRunTime(timestamp) >= int64(start) && b.toRunTime(timestamp) < int64(end)
	}
	for _, event := range timeline.events {
		if isInInterval(event.BlockTimestamp) {
			delays[event.Phase] = append(delays[event.Phase], float32(event.DelayMillis))
		}
	}
	// A validator without any event runs a release that reports none.
	for height := len(b.Chain) - 1; len(timeline.events) > 0 && height > 0 && b.Chain[height].Header.Timestamp > timeline.lastApplied; height-- {
		timestamp := b.Chain[height].Header.Timestamp
		if height < len(b.FirstSeen) && b.FirstSeen[height] < timeline.end && isInInterval(timestamp) {
			delays[timing.PhaseApplied] = append(delays[timing.PhaseApplied], float32(int64(timeline.end)-b.toRunTime(timestamp)))
		}
	}
	return delays
}

// validatorFigures describes one validator in one interval.
type validatorFigures struct {
	validator   int
	meanApplied float64
	rates       [history.MeasureCount]float64
}

func (b *builder) addValidatorTimes(interval *Interval, timelines []validatorTimeline, start, end history.Millis) {
	var pooled [timing.PhaseCount]samples
	var validators []validatorFigures
	for validator := range timelines {
		rates, isSampled := timelines[validator].computeRates(start, end)
		if !isSampled {
			continue
		}
		delays := b.listPhaseDelays(&timelines[validator], start, end)
		for phase := range pooled {
			pooled[phase] = append(pooled[phase], delays[phase]...)
		}
		validators = append(validators, validatorFigures{validator: validator, meanApplied: delays[timing.PhaseApplied].getMean(), rates: rates})
	}
	for phase, delays := range pooled {
		interval.Phases = append(interval.Phases, PhaseTimes{
			Phase: timing.Phase(phase).String(), Count: len(delays),
			P50: delays.getQuantile(0.5), P90: delays.getQuantile(0.9), P99: delays.getQuantile(0.99), Max: delays.getQuantile(1),
		})
	}
	slices.SortStableFunc(validators, func(a, b validatorFigures) int { return cmp.Compare(b.meanApplied, a.meanApplied) })
	for measure, description := range measureDescriptions {
		interval.Shares = append(interval.Shares, summarizeShare(description.name, description.description, validators, func(figures *validatorFigures) float64 { return figures.rates[measure] }))
	}
	if interval.EntriesPerS > 0 {
		interval.Shares = append(interval.Shares, summarizeShare("cpu_us_per_transfer", "CPU time for each transfer, µs", validators, func(figures *validatorFigures) float64 {
			return (figures.rates[history.MeasureUser] + figures.rates[history.MeasureKernel]) / percentPerMicro / interval.EntriesPerS
		}))
	}
	interval.SlowestValidators = []SlowValidator{}
	for _, figures := range validators[:min(len(validators), maxSlowValidators)] {
		if figures.meanApplied > 0 {
			interval.SlowestValidators = append(interval.SlowestValidators, b.describeSlowValidator(interval, &figures))
		}
	}
}

// summarizeShare takes validators with the slowest first.
func summarizeShare(name, description string, validators []validatorFigures, getValue func(*validatorFigures) float64) Share {
	values := make(samples, len(validators))
	for index := range validators {
		values[index] = float32(getValue(&validators[index]))
	}
	slowestTenth := slices.Clone(values[:(len(values)+9)/10])
	return Share{Name: name, Description: description, P50: values.getQuantile(0.5), P90: values.getQuantile(0.9), Max: values.getQuantile(1), SlowestTenthP50: slowestTenth.getQuantile(0.5)}
}

func (b *builder) describeSlowValidator(interval *Interval, figures *validatorFigures) SlowValidator {
	slow := SlowValidator{
		Validator: figures.validator, Host: b.Plan.GetHostIndex(figures.validator), Region: b.Plan.Layout.Validators[figures.validator].Region,
		MeanApplied: roundToDigits(figures.meanApplied, 1), Cause: b.findCause(interval, figures), Shares: make(map[string]float64),
	}
	for measure, description := range measureDescriptions {
		slow.Shares[description.name] = roundToDigits(figures.rates[measure], 1)
	}
	return slow
}

// findCause names a fault from which the validator had not caught up, and the measures in which it stands out most.
func (b *builder) findCause(interval *Interval, figures *validatorFigures) string {
	var causes []string
	for index, fault := range b.report.Faults {
		if slices.Contains(fault.targets, figures.validator) && fault.StartSeconds < interval.EndSeconds && fault.EndSeconds+fault.CatchUpMillis/1000 > interval.StartSeconds {
			causes = append(causes, fmt.Sprintf("a target of fault %d (%s)", index, fault.formatName()))
		}
	}
	// Only a value that is also half above the median counts, so that noise in a large share is no cause.
	getExcess := func(measure int) float64 { return figures.rates[measure] - interval.Shares[measure].P50 }
	var measures []int
	for measure, description := range measureDescriptions {
		if description.cause != "" && getExcess(measure) >= max(description.minExcess, interval.Shares[measure].P50/2) {
			measures = append(measures, measure)
		}
	}
	slices.SortStableFunc(measures, func(a, b int) int { return cmp.Compare(getExcess(b), getExcess(a)) })
	for _, measure := range measures {
		description := &measureDescriptions[measure]
		causes = append(causes, fmt.Sprintf("%s: %s %.1f against %.1f", description.cause, description.name, figures.rates[measure], interval.Shares[measure].P50))
	}
	return cmp.Or(strings.Join(causes, "; "), "waiting for messages: no measure stands out")
}
