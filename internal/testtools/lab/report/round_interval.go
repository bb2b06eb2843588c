package report

import (
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/checker"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// checkIntervalChanges requires that each set_round_interval takes effect under load, and that no block is late from its start on.
func (b *builder) checkIntervalChanges() {
	for index := range b.Plan.Schedule.Occurrences {
		if occurrence := &b.Plan.Schedule.Occurrences[index]; occurrence.Action == scenario.ActionSetRoundInterval {
			if err := b.checkIntervalChange(occurrence); err != nil {
				b.report.Violations = append(b.report.Violations, checker.Violation{Promise: checker.PromiseIntervalChange, Detail: err.Error()})
			}
		}
	}
}

func (b *builder) checkIntervalChange(occurrence *scenario.Occurrence) error {
	limit := min(b.findBlockAfter(history.ToMillis(b.end)), len(b.Chain))
	first := min(max(b.findBlockAfter(history.ToMillis(occurrence.Start)), 2), limit)
	hasInterval := func(block protocol.CertifiedHeader) bool {
		return block.Header.RoundIntervalMillis == uint32(occurrence.RoundInterval)
	}
	if !slices.ContainsFunc(b.Chain[first:limit], hasInterval) {
		return fmt.Errorf("no block before the end of the load has round_interval_ms %v", occurrence.RoundInterval)
	}
	for height := first; height < limit && occurrence.MaxLateness > 0; height++ {
		interval := history.ToMillis(b.Plan.Genesis.Parameters.GetRoundInterval(&b.Chain[height-1].Header))
		if lateness := b.FirstSeen[height] - b.FirstSeen[height-1] - interval; float64(lateness) > float64(occurrence.MaxLateness) {
			return fmt.Errorf("block %d is %d ms late at an interval of %d ms, expected at most %v ms", height, lateness, interval, occurrence.MaxLateness)
		}
	}
	return nil
}
