package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	dto "github.com/prometheus/client_model/go"
)

const (
	// resourceSampleDelay is both the interval between samples and the time until one is served.
	resourceSampleDelay = 15 * time.Second
	// maxBuildDuration is the time after which a seat is given up. It is below resourceSampleDelay, so
	// every seat whose work a served sample shows has been broadcast, or never will be.
	maxBuildDuration = 10 * time.Second
)

// resourceSampler serves the go_ and process_ metrics with a delay, because current values of
// allocation, CPU time and goroutines would show that a block is being built. Its schedule is a fixed
// timer: one that waited for a build to end would itself depend on the seat.
type resourceSampler struct {
	registry *prometheus.Registry
	served   atomic.Pointer[resourceSample]
}

type resourceSample struct {
	families []*dto.MetricFamily
	err      error
}

// newResourceSampler serves its first sample at once, so it must be called before consensus starts.
func newResourceSampler() *resourceSampler {
	s := &resourceSampler{registry: prometheus.NewRegistry()}
	s.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	s.served.Store(s.takeSample())
	return s
}

func (s *resourceSampler) takeSample() *resourceSample {
	families, err := s.registry.Gather()
	return &resourceSample{families, err}
}

// run renews the served sample until ctx ends.
func (s *resourceSampler) run(ctx context.Context) error {
	for next := s.served.Load(); sleep(ctx, resourceSampleDelay); next = s.takeSample() {
		s.served.Store(next)
	}
	return nil
}

// Gather implements prometheus.Gatherer.
func (s *resourceSampler) Gather() ([]*dto.MetricFamily, error) {
	sample := s.served.Load()
	return sample.families, sample.err
}
