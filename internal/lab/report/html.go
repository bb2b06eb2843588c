package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/dovetail-clearing/dovetail/internal/lab/history"
)

//go:embed report.html
var pageSource string

var page = template.Must(template.New("report").Funcs(template.FuncMap{
	"millis":    formatMillis,
	"faultName": func(fault Fault) string { return fault.formatName() },
	"percent":   func(share float64) string { return fmt.Sprintf("%.1f%%", 100*share) },
}).Parse(pageSource))

// The plot area, in the units of the SVG view box of report.html.
const (
	plotLeft   = 60
	plotWidth  = 880
	plotTop    = 24
	plotHeight = 190
)

type point struct{ x, y float64 }

type series struct {
	Name   string
	points []point
	// Path is the value of an SVG points attribute.
	Path string
}

type tick struct {
	Position float64
	Label    string
}

type band struct {
	Left, Width float64
	Label       string
}

type chart struct {
	Title          string
	Series         []series
	XTicks, YTicks []tick
	Bands          []band
}

// chooseTickStep returns 1, 2 or 5 times a power of ten that divides limit into at most count steps.
func chooseTickStep(limit, count float64) float64 {
	power := math.Pow10(int(math.Floor(math.Log10(limit / count))))
	for _, factor := range []float64{1, 2, 5} {
		if limit/(factor*power) <= count {
			return factor * power
		}
	}
	return 10 * power
}

// buildChart scales all series to one plot. An infinite value is drawn at the top edge.
func (r *Report) buildChart(title string, allSeries ...series) chart {
	xLimit, yLimit := float64(len(r.Timeline)), 1.0
	for _, s := range allSeries {
		for _, p := range s.points {
			if p.y != infinity {
				yLimit = max(yLimit, p.y)
			}
		}
	}
	yStep := chooseTickStep(yLimit, 5)
	yLimit = yStep * math.Ceil(yLimit/yStep)
	scaleX := func(x float64) float64 { return roundToDigits(plotLeft+plotWidth*min(max(x/xLimit, 0), 1), 1) }
	scaleY := func(y float64) float64 { return roundToDigits(plotTop+plotHeight*(1-min(y/yLimit, 1)), 1) }
	c := chart{Title: title, Series: allSeries}
	for index, s := range allSeries {
		var path strings.Builder
		for _, p := range s.points {
			fmt.Fprintf(&path, "%g,%g ", scaleX(p.x), scaleY(p.y))
		}
		c.Series[index].Path = path.String()
	}
	for x := 0.0; x <= xLimit; x += chooseTickStep(xLimit, 12) {
		c.XTicks = append(c.XTicks, tick{scaleX(x), fmt.Sprintf("%.6g s", x)})
	}
	for y := 0.0; y < yLimit+yStep/2; y += yStep {
		c.YTicks = append(c.YTicks, tick{scaleY(y), fmt.Sprintf("%.6g", y)})
	}
	for index, fault := range r.Faults {
		left := scaleX(fault.StartSeconds)
		c.Bands = append(c.Bands, band{Left: left, Width: max(scaleX(fault.EndSeconds)-left, 1.5), Label: fmt.Sprint(index + 1)})
	}
	return c
}

func buildSeries[T any](name string, elements []T, getPoint func(index int, element T) point) series {
	s := series{Name: name}
	for index, element := range elements {
		s.points = append(s.points, getPoint(index, element))
	}
	return s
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
		r.buildChart("Latency by scheduled send time (ms)",
			plotSeconds("p99", func(s Second) float64 { return s.P99 }), plotSeconds("p50", func(s Second) float64 { return s.P50 })),
		r.buildChart("Throughput (transfers/s)", certifiedRate, plotSeconds("offered", func(s Second) float64 { return float64(s.Offered) })),
		r.buildChart("Block interval (ms)", buildSeries("interval", r.Blocks, func(_ int, block Block) point { return point{block.Seconds, block.Interval} })),
		r.buildChart("Resident memory of a validator (MiB)", buildSeries("mean", r.Validator.MeanResidentMiBSeries, func(index int, value float64) point {
			return point{float64(index) * history.ResidentSampleInterval.Seconds(), value}
		})),
	}
	return page.Execute(output, struct {
		*Report
		Charts []chart
	}{r, charts})
}
