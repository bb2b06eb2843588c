package report

import (
	"bufio"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/timing"
)

// WriteMarkdown writes the tables of every interval of the time breakdown.
func (r *Report) WriteMarkdown(output io.Writer) error {
	buffer := bufio.NewWriter(output)
	fmt.Fprintf(buffer, "# Where the time goes: %s\n\nSeed %d; validators: %d; hosts: %d; violations: %d.\n", r.Scenario, r.Seed, r.ValidatorCount, r.HostCount, len(r.Violations))
	r.TimeBreakdown.writeOverview(buffer)
	for _, interval := range r.TimeBreakdown.Intervals {
		interval.writeTables(buffer)
	}
	return buffer.Flush()
}

func writeTableHeader(output io.Writer, columns ...string) {
	fmt.Fprintf(output, "\n| %s |\n|%s\n", strings.Join(columns, " | "), strings.Repeat(" --- |", len(columns)))
}

// writeOverview writes the tables of the main interval, and one row for each other interval.
func (t *TimeBreakdown) writeOverview(output io.Writer) {
	t.writeTables(output)
	if len(t.Intervals) == 0 {
		return
	}
	fmt.Fprint(output, "\n## All intervals, with the median validator's shares\n")
	writeTableHeader(output, "Interval", "Seconds", "Blocks", "Entries/s", "A transfer: typical; slowest 1%, ms", "Applied: half; 90%; last, ms", "CPU; no core; syncs; batch wait, %", "Sent; received, MB/s")
	for _, interval := range slices.Concat([]Interval{t.Interval}, t.Intervals) {
		getMedian := func(measure history.Measure) float64 { return interval.Shares[measure].P50 }
		applied := interval.Phases[timing.PhaseApplied]
		fmt.Fprintf(output, "| %s | %.1f to %.1f | %d | %.0f | %.0f; %.0f | %.0f; %.0f; %.0f | %.1f; %.1f; %.1f; %.1f | %.1f; %.1f |\n",
			interval.Name, interval.StartSeconds, interval.EndSeconds, interval.BlockCount, interval.EntriesPerS, interval.Typical.Total, interval.SlowestPercent.Total,
			applied.P50, applied.P90, applied.Max,
			getMedian(history.MeasureUser)+getMedian(history.MeasureKernel), getMedian(history.MeasureRunQueue), getMedian(history.MeasureDiskSync), getMedian(history.MeasureBatchWait),
			getMedian(history.MeasureSentBytes), getMedian(history.MeasureReceivedBytes))
	}
}

func (i *Interval) writeTables(output io.Writer) {
	fmt.Fprintf(output, "\n## %s: %.1f to %.1f s\n\n%d blocks with %.0f entries/s. %d transfers of this interval were never certified.\n",
		i.Name, i.StartSeconds, i.EndSeconds, i.BlockCount, i.EntriesPerS, i.UncertifiedCount)
	writeTableHeader(output, "A transfer's mean wait, in ms", "In all", "Until its first request", "Until the proposal", "To the first certificate", "To the answer")
	i.Typical.writeRow(output, "Typical")
	i.SlowestPercent.writeRow(output, "The slowest 1%")
	writeTableHeader(output, "Phase, in ms from the block's timestamp", "Half of the validators", "90%", "99%", "The last", "Observations")
	for _, phase := range i.Phases {
		fmt.Fprintf(output, "| `%s` | %.0f | %.0f | %.0f | %.0f | %d |\n", phase.Phase, phase.P50, phase.P90, phase.P99, phase.Max, phase.Count)
	}
	writeTableHeader(output, "A validator's time and traffic", "Median", "90th percentile", "Maximum", "Median of the slowest tenth")
	for _, share := range i.Shares {
		fmt.Fprintf(output, "| %s | %.1f | %.1f | %.1f | %.1f |\n", share.Description, share.P50, share.P90, share.Max, share.SlowestTenthP50)
	}
	if len(i.SlowestValidators) > 0 {
		writeTableHeader(output, "Slowest validators", "Host", "Region", "Applied, mean ms", "Measured cause, against the median validator")
	}
	for _, slow := range i.SlowestValidators {
		fmt.Fprintf(output, "| %d | %d | %d | %.0f | %s |\n", slow.Validator, slow.Host, slow.Region, slow.MeanApplied, slow.Cause)
	}
}

func (s TransferStages) writeRow(output io.Writer, name string) {
	fmt.Fprintf(output, "| %s | %.0f | %.0f | %.0f | %.0f | %.0f |\n", name, s.Total, s.UntilRequest, s.UntilProposal, s.UntilCertificate, s.UntilAnswer)
}
