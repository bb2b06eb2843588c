package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/checker"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/workload"
)

const (
	maxSlowTransfers = 100
	// The text summary shows this many slow transfers and firms, and maxPrintedAttempts attempts of a transfer.
	maxPrintedRows     = 8
	maxPrintedAttempts = 6
)

// SlowTransfer is the slowest transfer of one firm in one block.
type SlowTransfer struct {
	Transfer uint32  `json:"transfer"`
	Firm     int     `json:"firm"`
	Seconds  float64 `json:"sent_s"`
	Latency  float64 `json:"latency_ms"`
	// Height is 0, and Phases is empty, for a transfer that was never certified.
	Height uint32             `json:"height"`
	Phases map[string]float64 `json:"phases_ms"`
	// SimilarCount counts the firm's transfers in this block whose latency is at least the run's p99.
	SimilarCount int       `json:"similar_count"`
	Attempts     []Attempt `json:"attempts"`
}

// Attempt is one submission of a transfer. Its times count from the scheduled send time.
type Attempt struct {
	Validator     int     `json:"validator"`
	ValidatorFirm int     `json:"validator_firm"`
	Start         float64 `json:"start_ms"`
	End           float64 `json:"end_ms"`
	Status        string  `json:"status"`
}

// splitLatency returns the wait of a certified transfer in each of phaseNames, or nil if its block is unknown.
func (b *builder) splitLatency(item *workload.Item, transfer *checker.Transfer) []float64 {
	if !transfer.IsCertified || int(transfer.Height) >= len(b.Chain) {
		return nil
	}
	proposed, certified := float64(int64(b.Chain[transfer.Height].Header.Timestamp)-b.StartTime.UnixMilli()), float64(b.FirstSeen[transfer.Height])
	return []float64{proposed - toMillis(item.Time), certified - proposed, float64(transfer.CertifiedTime) - certified}
}

// addSlowTransfers lists one transfer for each firm and block, so that one event does not fill the list.
func (b *builder) addSlowTransfers() {
	type groupKey struct {
		firm   uint16
		height uint32
	}
	groups := make(map[groupKey]SlowTransfer)
	b.visitTransfers(b.start, b.end, func(item *workload.Item, transfer *checker.Transfer, latency float32) {
		rounded := roundToDigits(min(float64(latency), infinity), 1)
		if rounded < b.report.Latency.P99 {
			return
		}
		key := groupKey{firm: item.Firm}
		if transfer.IsCertified {
			key.height = transfer.Height
		}
		slow := groups[key]
		if slow.SimilarCount++; slow.SimilarCount == 1 || rounded > slow.Latency {
			slow = b.describeTransfer(item, transfer, slow.SimilarCount)
			slow.Latency, slow.Height = rounded, key.height
		}
		groups[key] = slow
	})
	slowest := slices.SortedFunc(maps.Values(groups), func(a, b SlowTransfer) int {
		return cmp.Or(cmp.Compare(b.Latency, a.Latency), cmp.Compare(a.Transfer, b.Transfer))
	})
	b.report.SlowTransfers = append([]SlowTransfer{}, slowest[:min(len(slowest), maxSlowTransfers)]...)
}

func (b *builder) describeTransfer(item *workload.Item, transfer *checker.Transfer, similarCount int) SlowTransfer {
	index, scheduled := item.Index, history.ToMillis(item.Time)
	for &b.Transfers[index] != transfer {
		index++
	}
	slow := SlowTransfer{Transfer: index, Firm: int(item.Firm), Seconds: b.toWindowSeconds(scheduled), SimilarCount: similarCount, Phases: make(map[string]float64)}
	for phase, wait := range b.splitLatency(item, transfer) {
		slow.Phases[phaseNames[phase]] = roundToDigits(wait, 1)
	}
	for _, attempt := range b.ListAttempts(index) {
		slow.Attempts = append(slow.Attempts, Attempt{
			Validator: int(attempt.Validator), ValidatorFirm: b.Plan.Layout.Validators[attempt.Validator].Firm,
			Start: float64(attempt.Start - scheduled), End: float64(attempt.End - scheduled), Status: attempt.Status.String(),
		})
	}
	return slow
}

// FormatFigures returns the transfer's waits and attempts as one line.
func (s SlowTransfer) FormatFigures() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s, firm %d, sent at %.1f s", formatMillis(s.Latency), s.Firm, s.Seconds)
	if len(s.Phases) > 0 {
		fmt.Fprintf(&text, ": %.0f to the proposal of block %d, %.0f to its certificate, %.0f to the answer", s.Phases[phaseNames[0]], s.Height, s.Phases[phaseNames[1]], s.Phases[phaseNames[2]])
	}
	fmt.Fprintf(&text, "; %d similar; %d attempts", s.SimilarCount, len(s.Attempts))
	for index, attempt := range s.Attempts {
		if index < maxPrintedAttempts-1 || index == len(s.Attempts)-1 {
			fmt.Fprintf(&text, " [validator %d of firm %d, %.0f to %.0f: %s]", attempt.Validator, attempt.ValidatorFirm, attempt.Start, attempt.End, attempt.Status)
		}
	}
	return text.String()
}

// FormatSlowestFirms returns the firms with the highest p99 as one line.
func (r *Report) FormatSlowestFirms() string {
	var parts []string
	firms := slices.SortedStableFunc(slices.Values(r.Firms), func(a, b Firm) int { return cmp.Compare(b.P99, a.P99) })
	for _, firm := range firms[:min(len(firms), maxPrintedRows)] {
		parts = append(parts, fmt.Sprintf("firm %d %s", firm.Firm, formatMillis(firm.P99)))
	}
	return strings.Join(parts, ", ")
}
