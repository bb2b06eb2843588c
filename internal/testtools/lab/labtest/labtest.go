// Package labtest runs short scenarios for tests. The test's TestMain must call child.RunIfChild.
package labtest

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/plan"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
)

// NewScenario returns seven validators of equal stake with 250 ms rounds, under every kind of transfer.
func NewScenario(t testing.TB, duration scenario.Seconds, faults ...scenario.Fault) *scenario.Scenario {
	t.Helper()
	if runtime.GOOS != "linux" {
		t.Skip("the lab needs Linux")
	}
	s, err := scenario.Parse([]byte(`{
		"name": "test", "seed": 1, "warmup_s": 0.5,
		"validators": {"count": 7, "firm_count": 7, "epoch_rounds": 6, "round_interval_ms": 250},
		"network": {"region_count": 2, "delay_ms": [1, 5], "jitter_ms": 2, "reorder": true, "bandwidth_mbit_s": 100},
		"load": {
			"phases": [{"duration_s": 1, "transfers_per_s": 60}], "transfer_bytes": [200, 600], "transfers_per_signature": 2,
			"account_count": 70, "ingress": "any", "client_timeout_ms": 2000, "reads_per_transfer": 1,
			"duplicate_percent": 10, "conflict_percent": 10, "overdraft_percent": 10, "invalid_percent": 10
		}
	}`))
	if err != nil {
		t.Fatal(err)
	}
	s.Load.Phases[0].Duration, s.Faults = duration, faults
	if err := s.Validate(); err != nil {
		t.Fatal(err)
	}
	return s
}

// NewLoopbackHosts returns count random loopback addresses.
func NewLoopbackHosts(count int) (hosts []string) {
	prefix := fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256))
	for index := range count {
		hosts = append(hosts, fmt.Sprint(prefix, 10+index))
	}
	return hosts
}

// NewOptions returns the options of a run on one host, in directories that end with the test.
func NewOptions(t testing.TB) lab.Options {
	return lab.Options{
		RunsValidators: true, RunsLoad: true, Topology: plan.Topology{BasePort: lab.DefaultBasePort},
		DataDirectory: t.TempDir(), HistoryDirectory: t.TempDir(),
	}
}
