package simulation

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// unresolved is the latency of a transfer without an outcome.
const unresolved = time.Hour

// Result is what a run measured.
type Result struct {
	// Violations has the first failure of each check.
	Violations []Violation
	Timeline   []Second
	// UsualP99 is that before the first disturbance.
	UsualP99 time.Duration
	// LastLagTime is the last at which a running validator was laggingBlockCount blocks behind.
	LastLagTime time.Duration
	// CertificateTimes has the time of each block, and BlockTimes that of each that holds a new transfer.
	CertificateTimes, BlockTimes []time.Duration
	ExtraPeriodCount             int
	// DroppedVoteCount counts the consensus packets that a full queue dropped.
	DroppedVoteCount int
	// RefusalCount counts the refusals of dataplane.Core.CheckAdmission.
	RefusalCount int
	// PayloadBytes were certified. BatchedBytes were broadcast by honest batchers, and ReceivedBytes, of the data plane and
	// catch-up, and ReceivedVoteBytes, of consensus, are means of the honest validators.
	PayloadBytes, BatchedBytes, ReceivedBytes, ReceivedVoteBytes int
	// Counters sums the last processes of the honest validators.
	Counters dataplane.Counters

	latencies []latency
}

type latency struct {
	firm            protocol.FirmID
	sendTime, value time.Duration
}

// Second is one row of the timeline. P99 is that of the transfers that were first sent in it, and the gauges are
// those at its end.
type Second struct {
	OfferedCount, CertifiedCount int
	P99                          time.Duration
	Height                       uint64
	// Sender is the state of the honest validator with the most bytes in flight.
	Sender                                                      dataplane.Statistics
	UnvalidatedBytes, WaitingBytes, SenderCount, LaggingCount   int
	DroppedPacketCount, FetchedBatchCount, RetriedTransferCount int
	DroppedVoteCount, ExtraPeriodCount                          int
	// SentBytes is the mean of the validators, and SendRate the median of their pacers.
	SentBytes, SendRate int
	// BusyShare is the hosts' mean CPU use.
	BusyShare float64
}

func (r *Result) obtainSecond(at time.Duration) *Second {
	for len(r.Timeline) <= int(at/time.Second) {
		r.Timeline = append(r.Timeline, Second{})
	}
	return &r.Timeline[at/time.Second]
}

func computeP99(values []time.Duration) time.Duration { return computeQuantile(values, 0.99) }

func computeQuantile(values []time.Duration, fraction float64) time.Duration {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[int(math.Ceil(fraction*float64(len(values))))-1]
}

func (t *transfer) getLatency() time.Duration {
	if t.outcomeTime == 0 {
		return unresolved
	}
	return t.outcomeTime - t.sendTime
}

func (s *simulator) summarizeLatencies() {
	r := &s.result
	bySecond := make(map[time.Duration][]time.Duration)
	for _, t := range s.transfers {
		value, second := t.getLatency(), t.sendTime.Truncate(time.Second)
		r.latencies, bySecond[second] = append(r.latencies, latency{t.Firm, t.sendTime, value}), append(bySecond[second], value)
	}
	for second, values := range bySecond {
		row := r.obtainSecond(second)
		row.OfferedCount, row.P99 = len(values), computeP99(values)
	}
}

// ComputeP99 covers the transfers that were first sent from start until end, of the firms that isIncluded accepts,
// or of all if it is nil.
func (r *Result) ComputeP99(start, end time.Duration, isIncluded func(protocol.FirmID) bool) time.Duration {
	return computeP99(r.listLatencies(start, end, isIncluded))
}

func (r *Result) listLatencies(start, end time.Duration, isIncluded func(protocol.FirmID) bool) (values []time.Duration) {
	for _, l := range r.latencies {
		if l.sendTime >= start && l.sendTime < end && (isIncluded == nil || isIncluded(l.firm)) {
			values = append(values, l.value)
		}
	}
	return values
}

// ComputeDrainTime returns the time from faultEnd to the last outcome of the seconds before end whose p99 exceeds limit.
func (r *Result) ComputeDrainTime(faultEnd, end, limit time.Duration) (drainTime time.Duration) {
	for index, row := range r.Timeline[:min(int(end/time.Second), len(r.Timeline))] {
		if row.P99 > limit {
			drainTime = max(drainTime, time.Duration(index+1)*time.Second+row.P99-faultEnd)
		}
	}
	return drainTime
}

// ComputeLongestGap returns the longest time without a block that holds a new transfer, from start until end.
func (r *Result) ComputeLongestGap(start, end time.Duration) (gap time.Duration) {
	for _, at := range r.BlockTimes {
		if at > start && at < end {
			gap, start = max(gap, at-start), at
		}
	}
	return max(gap, end-start)
}

// ComputeResumptionTime returns the time from faultEnd to the next certificate, or an hour if none follows.
func (r *Result) ComputeResumptionTime(faultEnd time.Duration) time.Duration {
	if index, _ := slices.BinarySearch(r.CertificateTimes, faultEnd); index < len(r.CertificateTimes) {
		return r.CertificateTimes[index] - faultEnd
	}
	return unresolved
}

const timelineHeader = "second offered certified   p99 height cpu% unvalidated capacity   load   rate  flight quorum  base delivery unlisted senders  waiting lagging  dropped fetched retried   sent  pacer lost_votes periods\n"

// FormatTimeline returns a table with a row for each second. Bytes are in thousands, and times in milliseconds.
func (r *Result) FormatTimeline() string {
	var table strings.Builder
	table.WriteString(timelineHeader)
	for index := range r.Timeline {
		table.WriteString(r.formatSecond(index))
	}
	return table.String()
}

func (r *Result) formatSecond(index int) string {
	row := &r.Timeline[index]
	s := &row.Sender
	return fmt.Sprintf("%6d %7d %9d %5d %6d %4.0f %11d %8.0f %6.0f %6.0f %7d %6d %5d %8.2f %8d %7d %8d %7d %8d %7d %7d %6d %6d %10d %7d\n",
		index, row.OfferedCount, row.CertifiedCount, row.P99.Milliseconds(), row.Height, 100*row.BusyShare, row.UnvalidatedBytes/1000,
		s.Capacity/1000, s.Load/1000, s.OwnRate/1000, s.FlightBytes/1000, s.QuorumDelay.Milliseconds(), s.BaseDelay.Milliseconds(), s.DeliveryRatio, s.UnlistedBytes/1000,
		row.SenderCount, row.WaitingBytes/1000, row.LaggingCount, row.DroppedPacketCount, row.FetchedBatchCount, row.RetriedTransferCount,
		row.SentBytes/1000, row.SendRate/1000, row.DroppedVoteCount, row.ExtraPeriodCount)
}

// FormatSummary returns the totals of the run in one line.
func (r *Result) FormatSummary() string {
	payloadBytes := float64(r.PayloadBytes)
	return fmt.Sprintf("extra periods %d, dropped votes %d, refusals %d; for each payload byte %.2f batched, %.2f received and %.2f of consensus; violations %v",
		r.ExtraPeriodCount, r.DroppedVoteCount, r.RefusalCount, float64(r.BatchedBytes)/payloadBytes, float64(r.ReceivedBytes)/payloadBytes,
		float64(r.ReceivedVoteBytes)/payloadBytes, r.Violations)
}
