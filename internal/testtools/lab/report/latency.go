package report

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/checker"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/workload"
)

const (
	// infinity stands for a wait that never ended. JSON has no infinite number, and null would pass a
	// comparison with a limit in some tools.
	infinity = math.MaxFloat64
	// A fault's influence on latency is taken to reach this far before its start and after its end.
	faultMarginBefore = 5 * time.Second
	faultMarginAfter  = 30 * time.Second
	// recoveredP99 is the p99, in milliseconds, under which latency counts as recovered from a fault.
	recoveredP99 = 3000
)

var phaseNames = []string{"sent_to_proposed", "proposed_to_certified", "certified_to_answered"}

func toMillis(duration time.Duration) float64 { return duration.Seconds() * 1000 }

func roundToDigits(value float64, digits int) float64 {
	if value == infinity {
		return value
	}
	return math.Round(value*math.Pow10(digits)) / math.Pow10(digits)
}

// samples are durations in milliseconds.
type samples []float32

// getQuantile returns the nearest-rank quantile, or 0 if there is no sample. It sorts s.
func (s samples) getQuantile(quantile float64) float64 {
	if len(s) == 0 {
		return 0
	}
	slices.Sort(s)
	return roundToDigits(min(float64(s[int(math.Ceil(quantile*float64(len(s))))-1]), infinity), 1)
}

// getMean returns 0 if there is no sample.
func (s samples) getMean() float64 {
	sum := 0.0
	for _, value := range s {
		sum += float64(value)
	}
	return sum / float64(max(len(s), 1))
}

func (s samples) summarize() Quantiles {
	return Quantiles{P50: s.getQuantile(0.5), P99: s.getQuantile(0.99), P999: s.getQuantile(0.999), Max: s.getQuantile(1)}
}

// visitTransfers calls visit for each valid transfer scheduled from start to end.
func (b *builder) visitTransfers(start, end time.Duration, visit func(item *workload.Item, transfer *checker.Transfer, latency float32)) {
	first, _ := slices.BinarySearchFunc(b.Items, start, func(item workload.Item, target time.Duration) int { return cmp.Compare(item.Time, target) })
	for index := first; index < len(b.Items) && b.Items[index].Time < end; index++ {
		item := &b.Items[index]
		if item.Kind == workload.KindInvalid {
			continue
		}
		for offset := range uint32(item.TransferCount) {
			transfer, latency := &b.Transfers[item.Index+offset], math.Inf(1)
			if transfer.IsCertified {
				latency = float64(transfer.CertifiedTime) - toMillis(item.Time)
			}
			visit(item, transfer, float32(latency))
		}
	}
}

// measureFirms returns the latencies of the transfers scheduled from start to end, and each firm's p99.
func (b *builder) measureFirms(start, end time.Duration) (all samples, firms []Firm, worstP99 float64) {
	byFirm := make([]samples, len(b.Plan.Layout.FirmValidators))
	b.visitTransfers(start, end, func(item *workload.Item, _ *checker.Transfer, latency float32) {
		byFirm[item.Firm] = append(byFirm[item.Firm], latency)
	})
	for firm, latencies := range byFirm {
		firms = append(firms, Firm{Firm: firm, Offered: len(latencies), P99: latencies.getQuantile(0.99)})
		worstP99 = max(worstP99, firms[firm].P99)
	}
	return slices.Concat(byFirm...), firms, worstP99
}

func (b *builder) isNearFault(scheduled time.Duration) bool {
	seconds := scenario.Seconds((scheduled - b.start).Seconds())
	return slices.ContainsFunc(b.report.Faults, func(fault Fault) bool {
		return (seconds-scenario.Seconds(fault.StartSeconds)).Duration() >= -faultMarginBefore && (seconds-scenario.Seconds(fault.EndSeconds)).Duration() <= faultMarginAfter
	})
}

func (b *builder) addLatency() {
	r := b.report
	all, firms, worstP99 := b.measureFirms(b.start, b.end)
	r.Firms, r.Latency = firms, Latency{Quantiles: all.summarize(), P9999: all.getQuantile(0.9999), WorstFirmP99: worstP99}

	r.Timeline = make([]Second, int(math.Ceil((b.end - b.start).Seconds())))
	bySecond, phases := make([]samples, len(r.Timeline)), make([]samples, len(phaseNames))
	var outsideFaults, sendDelays samples
	b.visitTransfers(0, b.end, func(item *workload.Item, transfer *checker.Transfer, latency float32) {
		if offset := float64(transfer.CertifiedTime) - toMillis(b.start); transfer.IsCertified && offset >= 0 && int(offset/1000) < len(r.Timeline) {
			r.Timeline[int(offset/1000)].Completed++
		}
		if item.Time < b.start {
			return
		}
		second := int((item.Time - b.start) / time.Second)
		bySecond[second] = append(bySecond[second], latency)
		if !b.isNearFault(item.Time) {
			outsideFaults = append(outsideFaults, latency)
		}
		if transfer.IsSent {
			sendDelays = append(sendDelays, float32(transfer.SentTime-history.ToMillis(item.Time)))
		}
		r.Transfers.Offered++
		switch {
		case transfer.IsCertified:
			r.Transfers.Certified++
			r.Timeline[second].Certified++
			b.payloadBytes += float64(transfer.Bytes)
		case transfer.IsExpired:
			r.Transfers.Expired++
		default:
			r.Transfers.Unresolved++
		}
		for phase, wait := range b.splitLatency(item, transfer) {
			phases[phase] = append(phases[phase], float32(wait))
		}
	})
	for second, latencies := range bySecond {
		entry := &r.Timeline[second]
		entry.Second, entry.Offered, entry.P50, entry.P99 = second, len(latencies), latencies.getQuantile(0.5), latencies.getQuantile(0.99)
	}
	r.Phases = make(map[string]Quantiles)
	for phase, name := range phaseNames {
		r.Phases[name] = phases[phase].summarize()
	}
	r.Latency.P99OutsideFaults = outsideFaults.getQuantile(0.99)
	r.LabSendDelay = sendDelays.summarize()
	r.CertifiedPerS = roundToDigits(float64(r.Transfers.Certified)/(b.end-b.start).Seconds(), 1)
}

// addRecoveryTimes examines the timeline from each fault's end until the next fault's influence begins.
// Recovery is infinite if that leaves no second, or if the last one is still slow.
func (b *builder) addRecoveryTimes() {
	r := b.report
	for index := range r.Faults {
		fault, limit := &r.Faults[index], len(r.Timeline)
		for _, other := range r.Faults {
			if other.StartSeconds > fault.EndSeconds {
				limit = min(limit, int(other.StartSeconds-faultMarginBefore.Seconds()))
			}
		}
		second := limit
		for second > int(fault.EndSeconds) && r.Timeline[second-1].P99 < recoveredP99 {
			second--
		}
		fault.RecoveryMillis = infinity
		if second < limit {
			fault.RecoveryMillis = math.Round(1000 * max(float64(second)-fault.EndSeconds, 0))
		}
	}
}

func (b *builder) addLoadPhases() {
	for start, phase := range b.Plan.Scenario.Phases() {
		end := start + phase.Duration.Duration()
		startMillis, endMillis := history.ToMillis(start), history.ToMillis(end)
		all, firms, _ := b.measureFirms(start, end)
		result := LoadPhase{
			StartSeconds: b.toWindowSeconds(startMillis), EndSeconds: b.toWindowSeconds(endMillis), Offered: len(all), P99: all.getQuantile(0.99),
			MeanInterval: b.computeMeanInterval(startMillis, endMillis), MaxInterval: b.computeMaxInterval(startMillis, endMillis),
		}
		completedCount := 0
		b.visitTransfers(0, end, func(_ *workload.Item, transfer *checker.Transfer, _ float32) {
			if transfer.IsCertified && transfer.CertifiedTime >= startMillis && transfer.CertifiedTime < endMillis {
				completedCount++
			}
		})
		result.CompletedPerS = roundToDigits(float64(completedCount)/float64(phase.Duration), 1)
		if burstFirm := phase.Burst.Firm; phase.Burst.TransfersPerS > 0 {
			var others samples
			result.Burst = &Burst{Firm: firms[burstFirm]}
			b.visitTransfers(start, end, func(item *workload.Item, _ *checker.Transfer, latency float32) {
				if int(item.Firm) != burstFirm {
					others = append(others, latency)
					result.Burst.WorstOtherFirmP99 = max(result.Burst.WorstOtherFirmP99, firms[item.Firm].P99)
				}
			})
			result.Burst.OtherFirmsP99 = others.getQuantile(0.99)
		}
		b.report.LoadPhases = append(b.report.LoadPhases, result)
	}
}
