package report

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
)

const (
	panelHeight = 280
	panelMargin = 30
	// axisMargin is the share of the plot's width that stays empty on each side, for the markers' labels.
	axisMargin = 0.05
)

// panel is a chart at a vertical offset.
type panel struct {
	chart
	Top int
}

// checkScalingReports requires reports, sorted by validator count, that make one curve.
func checkScalingReports(reports []*Report) error {
	if len(reports) < 2 {
		return fmt.Errorf("report count is %d, expected at least 2", len(reports))
	}
	for index, r := range reports {
		switch {
		case r.ValidatorCount < 1:
			return fmt.Errorf("the report of %q has no validator_count", r.Scenario)
		case len(r.Violations) > 0:
			return fmt.Errorf("the report of %q has violations", r.Scenario)
		case index > 0 && r.ValidatorCount == reports[index-1].ValidatorCount:
			return fmt.Errorf("the reports of %q and %q both have %d validators, expected one report for each count", reports[index-1].Scenario, r.Scenario, r.ValidatorCount)
		}
	}
	return nil
}

// WriteScalingSVG plots a validator's cost and the p99 against the validator count, on a logarithmic axis.
// The image needs no other file.
func WriteScalingSVG(output io.Writer, reports []*Report) error {
	reports = slices.SortedFunc(slices.Values(reports), func(a, b *Report) int { return cmp.Compare(a.ValidatorCount, b.ValidatorCount) })
	if err := checkScalingReports(reports); err != nil {
		return err
	}
	low, high := float64(reports[0].ValidatorCount), float64(reports[len(reports)-1].ValidatorCount)
	scaleX := func(count float64) float64 {
		return getPlotX(axisMargin + (1-2*axisMargin)*math.Log(count/low)/math.Log(high/low))
	}
	var ticks []tick
	var rates []float64
	for _, r := range reports {
		ticks, rates = append(ticks, tick{scaleX(float64(r.ValidatorCount)), fmt.Sprint(r.ValidatorCount)}), append(rates, r.CertifiedPerS)
	}
	var panels []panel
	addPanel := func(title string, formatValue func(float64) string, getValue func(*Report) float64) {
		s := buildSeries(title, reports, func(_ int, r *Report) point { return point{float64(r.ValidatorCount), getValue(r)} })
		s.formatValue = formatValue
		c := buildChart(title, scaleX, s)
		c.XTicks = ticks
		panels = append(panels, panel{c, panelMargin + panelHeight*len(panels)})
	}
	formatNumber := func(value float64) string { return fmt.Sprintf("%.3g", value) }
	addPanel("CPU of a validator (cores)", formatNumber, func(r *Report) float64 { return r.Validator.CPUCoresMean })
	addPanel("Bytes that a validator receives per payload byte", formatNumber, func(r *Report) float64 { return r.Validator.ReceivedPerPayload })
	addPanel("p99 latency (ms)", formatMillis, func(r *Report) float64 { return r.Latency.P99 })
	return templates.ExecuteTemplate(output, "scaling.svg.tmpl", map[string]any{
		"Panels": panels, "Height": panelMargin + panelHeight*len(panels),
		"Caption": fmt.Sprintf("Validators (logarithmic axis). The runs certified %.0f to %.0f transfers/s.", slices.Min(rates), slices.Max(rates)),
	})
}
