package report

import (
	"embed"
	"fmt"
	"html/template"
	"io"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
)

//go:embed *.tmpl
var templateFiles embed.FS

var templates = template.Must(template.New("report").Funcs(template.FuncMap{
	"millis":    formatMillis,
	"faultName": func(fault Fault) string { return fault.formatName() },
	"percent":   func(share float64) string { return fmt.Sprintf("%.1f%%", 100*share) },
}).ParseFS(templateFiles, "*.tmpl"))

// buildTimeChart plots allSeries over the measured window, with a band for each fault.
func (r *Report) buildTimeChart(title string, allSeries ...series) chart {
	limit := float64(len(r.Timeline))
	scaleX := func(seconds float64) float64 { return getPlotX(seconds / limit) }
	c := buildChart(title, scaleX, allSeries...)
	for seconds := 0.0; seconds <= limit; seconds += chooseTickStep(limit, 12) {
		c.XTicks = append(c.XTicks, tick{scaleX(seconds), fmt.Sprintf("%.6g s", seconds)})
	}
	for index, fault := range r.Faults {
		left := scaleX(fault.StartSeconds)
		c.Bands = append(c.Bands, band{Left: left, Width: max(scaleX(fault.EndSeconds)-left, 1.5), Label: fmt.Sprint(index + 1)})
	}
	return c
}

// WriteHTML writes a page that needs no script and no other file.
func (r *Report) WriteHTML(output io.Writer) error {
	plotSeconds := func(name string, getValue func(Second) float64) series {
		return buildSeries(name, r.Timeline, func(index int, second Second) point { return point{float64(index) + 0.5, getValue(second)} })
	}
	// Positions arrive a block at a time, so the rate is averaged over two default rounds.
	certifiedRate := buildSeries("certified, mean of 4 s", slices.Collect(slices.Chunk(r.Timeline, 4)), func(_ int, seconds []Second) point {
		count := 0
		for _, second := range seconds {
			count += second.Completed
		}
		return point{float64(seconds[0].Second) + float64(len(seconds))/2, float64(count) / float64(len(seconds))}
	})
	charts := []chart{
		r.buildTimeChart("Latency by scheduled send time (ms)",
			plotSeconds("p99", func(s Second) float64 { return s.P99 }), plotSeconds("p50", func(s Second) float64 { return s.P50 })),
		r.buildTimeChart("Throughput (transfers/s)", certifiedRate, plotSeconds("offered", func(s Second) float64 { return float64(s.Offered) })),
		r.buildTimeChart("Block interval (ms)", buildSeries("interval", r.Blocks, func(_ int, block Block) point { return point{block.Seconds, block.Interval} })),
		r.buildTimeChart("Resident memory of a validator (MiB)", buildSeries("mean", r.Validator.MeanResidentMiBSeries, func(index int, value float64) point {
			return point{float64(index) * history.ResidentSampleInterval.Seconds(), value}
		})),
	}
	return templates.ExecuteTemplate(output, "report.html.tmpl", struct {
		*Report
		Charts []chart
	}{r, charts})
}
