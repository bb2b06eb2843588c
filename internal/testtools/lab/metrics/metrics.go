// Package metrics reads the validators' Prometheus metrics.
package metrics

import (
	"bufio"
	"compress/gzip"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
)

const (
	sampleInterval = time.Second
	// upSeries is 1 in a sample that the validator answered, and otherwise 0.
	upSeries = "up"
)

// Scrape returns the value of each series of endpoint whose name starts with one of prefixes.
func Scrape(ctx context.Context, endpoint *client.Endpoint, prefixes ...string) (map[string]float64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, endpoint.URL+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	response, err := endpoint.HTTPClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s", request.URL, response.Status)
	}
	values, scanner := make(map[string]float64), bufio.NewScanner(response.Body)
	for scanner.Scan() {
		line := scanner.Text()
		separator := strings.LastIndexByte(line, ' ')
		if separator < 0 || !slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(line, prefix) }) {
			continue
		}
		if value, err := strconv.ParseFloat(line[separator+1:], 64); err == nil {
			values[line[:separator]] = value
		}
	}
	return values, scanner.Err()
}

// Sampler records one validator's series once a second.
type Sampler struct {
	Endpoint *client.Endpoint
	Prefixes []string
	Clock    history.Clock
	// Warmup ends at second 0, as in the report's timeline.
	Warmup time.Duration
}

// WriteFile samples until ctx ends, into a gzip-compressed CSV file at path. A series has a row only when
// its value has changed.
func (s *Sampler) WriteFile(ctx context.Context, path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	compressor := gzip.NewWriter(file)
	rows, previous := csv.NewWriter(compressor), make(map[string]float64)
	_ = rows.Write([]string{"second", "series", "value"}) // Error reports a failed write
	for sampleTime := s.findNextSampleTime(); s.Clock.SleepUntil(ctx, sampleTime); sampleTime = max(sampleTime+sampleInterval, s.findNextSampleTime()) {
		values := s.takeSample(ctx)
		for _, series := range slices.Sorted(maps.Keys(values)) {
			if last, isKnown := previous[series]; ctx.Err() == nil && (!isKnown || last != values[series]) {
				_ = rows.Write([]string{fmt.Sprint((sampleTime - s.Warmup).Seconds()), series, strconv.FormatFloat(values[series], 'f', -1, 64)})
			}
		}
		maps.Copy(previous, values)
	}
	rows.Flush()
	return errors.Join(rows.Error(), compressor.Close(), file.Close())
}

// findNextSampleTime returns the next whole second of the timeline, from the start of the warm-up on.
func (s *Sampler) findNextSampleTime() time.Duration {
	return s.Warmup + (max(s.Clock.GetElapsed(), 0) - s.Warmup + sampleInterval/2).Round(sampleInterval)
}

func (s *Sampler) takeSample(ctx context.Context) map[string]float64 {
	ctx, cancel := context.WithTimeout(ctx, sampleInterval*9/10)
	defer cancel()
	values, err := Scrape(ctx, s.Endpoint, s.Prefixes...)
	if err != nil {
		return map[string]float64{upSeries: 0}
	}
	values[upSeries] = 1
	return values
}
