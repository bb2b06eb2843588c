package report

import (
	"encoding/xml"
	"slices"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/checker"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

func TestScalingPlotHasALogarithmicAxis(t *testing.T) {
	var svg strings.Builder
	require.NoError(t, WriteScalingSVG(&svg, []*Report{
		{ValidatorCount: 1000, Validator: Resources{CPUCoresMean: 0.4}, Latency: Latency{Quantiles: Quantiles{P99: infinity}}},
		{ValidatorCount: 10, Validator: Resources{CPUCoresMean: 0.1}},
		{ValidatorCount: 100, Validator: Resources{CPUCoresMean: 0.2}},
	}))
	type circle struct {
		X float64 `xml:"cx,attr"`
		Y float64 `xml:"cy,attr"`
	}
	var image struct {
		Circles []circle `xml:"g>circle"`
	}
	require.NoError(t, xml.Unmarshal([]byte(svg.String()), &image))
	expected := []circle{{104, 166.5}, {500, 119}, {896, plotTop}}
	if len(image.Circles) != 9 || !slices.Equal(image.Circles[:3], expected) || !strings.Contains(svg.String(), ">infinite<") {
		t.Errorf("markers are %v, expected 9 that start with %v, and an infinite p99:\n%s", image.Circles, expected, svg.String())
	}
}

func TestScalingPlotRefusesReportsThatMakeNoCurve(t *testing.T) {
	for expected, reports := range map[string][]*Report{
		"at least 2":         {{ValidatorCount: 4}},
		"no validator_count": {{ValidatorCount: 4}, {}},
		"both have 4":        {{ValidatorCount: 4}, {ValidatorCount: 8}, {ValidatorCount: 4}},
		"has violations":     {{ValidatorCount: 4}, {ValidatorCount: 8, Violations: make([]checker.Violation, 1)}},
	} {
		if err := WriteScalingSVG(new(strings.Builder), reports); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}
