package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

func TestServedResourceSampleIsOlderThanAnyBuildAndIsRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		sampler := newResourceSampler()
		sampler.registry = prometheus.NewRegistry()
		sampler.registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "sample_time"}, func() float64 { return float64(time.Since(startTime)) }))
		sampler.served.Store(sampler.takeSample())
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() { _ = sampler.run(ctx) }()
		for range 100 {
			time.Sleep(time.Second)
			sampleTime := time.Duration(require.Value(sampler.Gather())[0].Metric[0].Gauge.GetValue())
			// The sample at time 0 precedes consensus.
			if age := time.Since(startTime) - sampleTime; sampleTime > 0 && age <= maxBuildDuration || age > 2*resourceSampleDelay {
				t.Fatalf("the served sample has age %v, expected above %v and at most %v", age, maxBuildDuration, 2*resourceSampleDelay)
			}
		}
	})
}
