package report

import (
	"encoding/json"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/lab/checker"
	"github.com/dovetail-clearing/dovetail/internal/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/lab/plan"
	"github.com/dovetail-clearing/dovetail/internal/lab/scenario"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// newOutageRun returns a run with a block each second, except during a fault from 10 s to 14 s of the
// measured window. A transfer is certified by the next block.
func newOutageRun(t *testing.T) *checker.Checker {
	s, err := scenario.Parse([]byte(`{
		"name": "<outage>", "warmup_s": 2, "validators": {"count": 4, "firm_count": 4, "epoch_rounds": 10},
		"load": {"phases": [{"duration_s": 60, "transfers_per_s": 100}], "transfer_bytes": [500, 500], "account_count": 8},
		"faults": [{"at_s": 10, "duration_s": 4, "action": "pause", "target": {"firms": [0, 1]}}]}`))
	if err != nil {
		t.Fatal(err)
	}
	p, err := plan.New(s, plan.Topology{Hosts: []string{"127.0.0.1"}, BasePort: 10000})
	if err != nil {
		t.Fatal(err)
	}
	c := checker.New(p, time.Unix(0, 0))
	c.FirstSeen, c.Chain = []history.Millis{math.MinInt32}, make([]protocol.CertifiedHeader, 1)
	for seen := history.Millis(500); seen < 64_000; seen += 1000 {
		if seen < 12_000 || seen > 16_000 {
			block := protocol.CertifiedHeader{Header: protocol.Header{Height: uint64(len(c.Chain)), Timestamp: protocol.Time(seen - 300)}}
			if seen == 16_500 {
				block.Certificate.CommitPeriod = 1
			}
			c.FirstSeen, c.Chain = append(c.FirstSeen, seen), append(c.Chain, block)
		}
	}
	height := 1
	for _, item := range c.Items {
		for c.FirstSeen[height] <= history.ToMillis(item.Time) {
			height++
		}
		c.Transfers[item.Index] = checker.Transfer{IsCertified: true, CertifiedTime: c.FirstSeen[height], Height: uint32(height), Bytes: 500}
	}
	c.Usages = []history.Usage{{ValidatorCount: 4, Seconds: 60, CPUSeconds: 24, WrittenBytes: 24e6, Packets: map[string]uint64{"received_bytes": 18e6}}}
	return c
}

func TestFiguresOfAKnownRun(t *testing.T) {
	r := Build(newOutageRun(t))
	for _, figure := range []struct {
		name                        string
		actual, expected, tolerance float64
	}{
		{"certified_per_s", r.CertifiedPerS, 100, 4},
		{"p50", r.Latency.P50, 550, 30},
		{"p99", r.Latency.P99, 4400, 150},
		{"p99_outside_faults", r.Latency.P99OutsideFaults, 990, 10},
		{"proposed_to_certified", r.Phases["proposed_to_certified"].P99, 300, 0},
		{"rounds.count", float64(r.Rounds.Count), 56, 0},
		{"mean_interval_ms", r.Rounds.MeanInterval, 59_000.0 / 55, 0.1},
		{"max_interval_ms", r.Rounds.MaxInterval, 5000, 0},
		{"extra_period_percent", r.Rounds.ExtraPeriodPercent, 100.0 / 56, 0.01},
		{"resume_ms", r.ResumeMillis, 500, 0},
		{"fault stake_share", r.Faults[0].StakeShare, 0.5, 0},
		{"fault p99_ms", r.Faults[0].P99, 4460, 50},
		{"fault max_interval_ms", r.Faults[0].MaxInterval, 5000, 0},
		{"blocks_after_first_second", float64(r.Faults[0].LateBlockCount), 0, 0},
		{"timeline p99_ms", r.Timeline[12].P99, 2480, 40},
		{"cpu_cores_mean", r.Validator.CPUCoresMean, 0.1, 0},
		{"received_bytes_per_payload_byte", r.Validator.ReceivedPerPayload, 1.5, 0.06},
		{"written_bytes_per_payload_byte", r.Validator.WrittenPerPayload, 2, 0.08},
	} {
		if math.Abs(figure.actual-figure.expected) > figure.tolerance {
			t.Errorf("%s is %v, expected %v", figure.name, figure.actual, figure.expected)
		}
	}
}

func TestUncertifiedTransfersAreInfinitelySlow(t *testing.T) {
	c := newOutageRun(t)
	for index := range 100 {
		c.Transfers[1000+index] = checker.Transfer{IsExpired: index < 40}
	}
	r := Build(c)
	if r.Latency.P99 != infinity || r.Transfers.Expired != 40 || r.Transfers.Unresolved != 60 || r.Transfers.Certified != r.Transfers.Offered-100 {
		t.Errorf("p99 is %v with the counts %+v", r.Latency.P99, r.Transfers)
	}
	if _, err := json.Marshal(r); err != nil {
		t.Error(err)
	}
	var html strings.Builder
	if err := r.WriteHTML(&html); err != nil {
		t.Fatal(err)
	}
	for text, expectedCount := range map[string]int{"<svg": 4, "<rect": 4, "<h1>&lt;outage&gt;": 1, "NaN": 0, "Inf,": 0, "src=": 0, "href=": 0} {
		if count := strings.Count(html.String(), text); count != expectedCount {
			t.Errorf("the page has %q %d times, expected %d", text, count, expectedCount)
		}
	}
}
