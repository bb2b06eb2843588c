package report

import (
	"fmt"
	"math"
	"strings"
)

// The plot area, in the units of the SVG elements of chart.svg.tmpl.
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
	// formatValue, if set, gives each point a labeled marker.
	formatValue func(float64) string
	// Path is the value of an SVG points attribute.
	Path string
}

// marker is a labeled point.
type marker struct {
	X, Y  float64
	Label string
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
	Markers        []marker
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

// getPlotX returns the horizontal position at share of the plot's width.
func getPlotX(share float64) float64 {
	return roundToDigits(plotLeft+plotWidth*min(max(share, 0), 1), 1)
}

// buildChart scales all series to one plot. An infinite value is drawn at the top edge.
func buildChart(title string, scaleX func(float64) float64, allSeries ...series) chart {
	yLimit := 0.0
	for _, s := range allSeries {
		for _, p := range s.points {
			if p.y != infinity {
				yLimit = max(yLimit, p.y)
			}
		}
	}
	if yLimit == 0 {
		yLimit = 1
	}
	yStep := chooseTickStep(yLimit, 5)
	yLimit = yStep * math.Ceil(yLimit/yStep)
	scaleY := func(y float64) float64 { return roundToDigits(plotTop+plotHeight*(1-min(y/yLimit, 1)), 1) }
	c := chart{Title: title, Series: allSeries}
	for index, s := range allSeries {
		var path strings.Builder
		for _, p := range s.points {
			fmt.Fprintf(&path, "%g,%g ", scaleX(p.x), scaleY(p.y))
			if s.formatValue != nil {
				c.Markers = append(c.Markers, marker{scaleX(p.x), scaleY(p.y), s.formatValue(p.y)})
			}
		}
		c.Series[index].Path = path.String()
	}
	for y := 0.0; y < yLimit+yStep/2; y += yStep {
		c.YTicks = append(c.YTicks, tick{scaleY(y), fmt.Sprintf("%.6g", y)})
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
