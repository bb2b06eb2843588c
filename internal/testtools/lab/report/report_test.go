package report

import (
	"encoding/json"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/checker"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/plan"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/workload"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// newOutageRun returns a run with a block each second, except during a fault from 10 s to 14 s of the
// measured window. A transfer is certified by the next block. The load lasts 60 s; phases may replace it.
func newOutageRun(t *testing.T, phases ...scenario.Phase) *checker.Checker {
	s, err := scenario.Parse([]byte(`{
		"name": "<outage>", "warmup_s": 2, "validators": {"count": 4, "firm_count": 4, "epoch_rounds": 10},
		"load": {"phases": [{"duration_s": 60, "transfers_per_s": 100}], "transfer_bytes": [500, 500], "account_count": 8},
		"faults": [{"at_s": 10, "duration_s": 4, "action": "pause", "target": {"firms": [0, 1]}}]}`))
	if err != nil {
		t.Fatal(err)
	}
	if len(phases) > 0 {
		s.Load.Phases = phases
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

// delayTransfers adds 3 s to the latency of the transfers that isDelayed selects.
func delayTransfers(c *checker.Checker, isDelayed func(workload.Item) bool) {
	for _, item := range c.Items {
		if isDelayed(item) {
			c.Transfers[item.Index].CertifiedTime += 3000
		}
	}
}

func TestRecoveryEndsWithTheLastSlowSecond(t *testing.T) {
	for slowSecond, expected := range map[time.Duration]float64{5: 0, 14: 1000, 40: 27_000, 59: infinity} {
		c := newOutageRun(t)
		delayTransfers(c, func(item workload.Item) bool { return item.Time/time.Second-2 == slowSecond })
		if actual := Build(c).Faults[0].RecoveryMillis; actual != expected {
			t.Errorf("recovery_ms is %v if second %d is slow, expected %v", actual, slowSecond, expected)
		}
	}
}

func TestBurstSeparatesItsFirmFromTheOthers(t *testing.T) {
	c := newOutageRun(t, scenario.Phase{Duration: 30, TransfersPerS: 100}, scenario.Phase{Duration: 30, TransfersPerS: 100, Burst: scenario.Burst{Firm: 2, TransfersPerS: 500}})
	delayTransfers(c, func(item workload.Item) bool { return item.Firm == 2 })
	phases := Build(c).LoadPhases
	if len(phases) != 2 || phases[0].Burst != nil || phases[0].MaxInterval != 5000 || phases[1].StartSeconds != 30 || phases[1].MeanInterval != 1000 {
		t.Fatalf("load_phases is %+v", phases)
	}
	if burst := phases[1].Burst; burst.Firm.Firm != 2 || burst.P99 < 3900 || burst.OtherFirmsP99 < 900 || burst.WorstOtherFirmP99 < 900 || burst.WorstOtherFirmP99 > 1000 {
		t.Errorf("burst is %+v, expected a p99 of about 4 s for firm 2 and 1 s for the others", burst)
	}
}

func TestSlowestTransferShowsItsWaitsAndAttempts(t *testing.T) {
	c := newOutageRun(t)
	item := c.Items[3000]
	scheduled, seen := history.ToMillis(item.Time), c.Transfers[item.Index].CertifiedTime
	c.Transfers[item.Index].CertifiedTime += 9000
	c.Add(0, &history.Chunk{Attempts: []history.Attempt{
		{Transfer: item.Index, Exchange: history.Exchange{Validator: 3, Start: scheduled + 5000, End: seen + 9000, Status: history.StatusOK}},
		{Transfer: item.Index, Exchange: history.Exchange{Validator: 1, Start: scheduled, End: scheduled + 5000}},
	}})
	for height := range c.Chain {
		c.Chain[height].Header.EntryCount = 1
	}
	r := Build(c)
	slow := r.SlowTransfers[0]
	if slow.Transfer != item.Index || slow.Firm != int(item.Firm) || slow.Phases["certified_to_answered"] != 9000 || slow.Phases["proposed_to_certified"] != 300 {
		t.Errorf("the slowest transfer is %+v, expected transfer %d with 9000 ms after its certificate", slow, item.Index)
	}
	if len(slow.Attempts) != 2 || slow.Attempts[0] != (Attempt{Validator: 1, ValidatorFirm: c.Plan.Layout.Validators[1].Firm, End: 5000, Status: "no_answer"}) {
		t.Errorf("attempts is %+v, expected a timeout at validator 1 and then validator 3", slow.Attempts)
	}
	if len(r.SlowTransfers) != 5 || r.Rounds.MaxTransferGap != 5000 {
		t.Errorf("the report has %d slow transfers and a gap of %v ms, expected one more than the 4 firms of the outage, and 5000", len(r.SlowTransfers), r.Rounds.MaxTransferGap)
	}
}
