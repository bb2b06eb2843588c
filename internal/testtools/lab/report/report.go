// Package report turns a checked history into the JSON and HTML reports. docs/lab.md defines the main figures.
package report

import (
	"encoding/json"
	"fmt"
	"io"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/checker"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
)

// Report is the result of one run.
type Report struct {
	Scenario       string              `json:"scenario"`
	Seed           int64               `json:"seed"`
	StartTime      time.Time           `json:"start_time"`
	ValidatorCount int                 `json:"validator_count"`
	HostCount      int                 `json:"host_count"`
	Violations     []checker.Violation `json:"violations"`
	Transfers      TransferCounts      `json:"transfers"`
	CertifiedPerS  float64             `json:"certified_per_s"`
	Latency        Latency             `json:"latency_ms"`
	// Phases splits the latency of certified transfers at the block's timestamp, and at the first time that a client saw the block.
	Phases           map[string]Quantiles  `json:"phases_ms"`
	Rounds           Rounds                `json:"rounds"`
	ResumeMillis     float64               `json:"resume_ms"`
	Validator        Resources             `json:"validator"`
	TimeBreakdown    TimeBreakdown         `json:"time_breakdown"`
	HostCPUPercent   float64               `json:"host_cpu_percent"`
	LabCPUCores      float64               `json:"lab_cpu_cores"`
	LabSendDelay     Quantiles             `json:"lab_send_delay_ms"`
	LoadPhases       []LoadPhase           `json:"load_phases"`
	Faults           []Fault               `json:"faults"`
	Votes            Votes                 `json:"votes"`
	Equivocators     []checker.Equivocator `json:"equivocators"`
	SubmissionCounts map[string]int        `json:"submission_responses"`
	ReadCounts       map[string]int        `json:"read_responses"`
	Packets          map[string]uint64     `json:"packets"`
	// NodeCounters and NodeMeans have the validators' metrics, summed, since each one's last start.
	NodeCounters map[string]float64 `json:"node_counters"`
	NodeMeans    map[string]float64 `json:"node_histogram_means"`
	Firms        []Firm             `json:"firms"`
	// SlowTransfers has at most 100 elements, with their attempts.
	SlowTransfers []SlowTransfer `json:"slowest_transfers"`
	Timeline      []Second       `json:"timeline"`
	Blocks        []Block        `json:"blocks"`
}

// TransferCounts counts the valid transfers scheduled in the measured window.
type TransferCounts struct {
	Offered    int `json:"offered"`
	Certified  int `json:"certified"`
	Expired    int `json:"expired"`
	Unresolved int `json:"unresolved"`
}

// Quantiles summarizes durations in milliseconds.
type Quantiles struct {
	P50  float64 `json:"p50"`
	P99  float64 `json:"p99"`
	P999 float64 `json:"p999"`
	Max  float64 `json:"max"`
}

// Latency is the wait from a transfer's scheduled send time to its certified position.
type Latency struct {
	Quantiles
	P9999            float64 `json:"p9999"`
	WorstFirmP99     float64 `json:"worst_firm_p99"`
	P99OutsideFaults float64 `json:"p99_outside_faults"`
	UsualP99         float64 `json:"usual_p99"`
	FinalP99         float64 `json:"final_p99"`
}

// Firm is the latency of one sending firm.
type Firm struct {
	Firm    int     `json:"firm"`
	Offered int     `json:"offered"`
	P99     float64 `json:"p99_ms"`
}

// Second describes the transfers scheduled in one second of the measured window.
type Second struct {
	Second    int     `json:"second"`
	Offered   int     `json:"offered"`
	Certified int     `json:"certified"`
	P50       float64 `json:"p50_ms"`
	P99       float64 `json:"p99_ms"`
	// Completed counts the transfers whose position arrived in this second, whenever they were scheduled.
	Completed int `json:"completed"`
}

// Rounds describes the blocks first seen in the measured window.
type Rounds struct {
	Count        int     `json:"count"`
	MeanInterval float64 `json:"mean_interval_ms"`
	MaxInterval  float64 `json:"max_interval_ms"`
	// MaxTransferGap is the longest time without a block that holds transfers.
	MaxTransferGap     float64 `json:"max_transfer_gap_ms"`
	ExtraPeriodPercent float64 `json:"extra_period_percent"`
	// CountByStep counts certificates by the step of their committee quorum.
	CountByStep [4]int `json:"count_by_committee_step"`
	// SplitVoteCount counts the rounds whose first committee voted for more than one block.
	SplitVoteCount int `json:"split_vote_count"`
}

// Block is one certified block.
type Block struct {
	Height uint64 `json:"height"`
	// Seconds is when a client first saw the block, from the end of the warm-up.
	Seconds    float64 `json:"at_s"`
	Interval   float64 `json:"interval_ms"`
	EntryCount uint32  `json:"entries"`
	Proposer   int     `json:"proposer"`
	Period     uint32  `json:"period"`
	Step       uint8   `json:"step"`
}

// LoadPhase describes the transfers scheduled, and the blocks first seen, in one phase of the load.
type LoadPhase struct {
	StartSeconds  float64 `json:"start_s"`
	EndSeconds    float64 `json:"end_s"`
	Offered       int     `json:"offered"`
	P99           float64 `json:"p99_ms"`
	CompletedPerS float64 `json:"completed_per_s"`
	MeanInterval  float64 `json:"mean_interval_ms"`
	MaxInterval   float64 `json:"max_interval_ms"`
	Burst         *Burst  `json:"burst,omitempty"`
}

// Burst compares the firm that sent a phase's burst with the other firms.
type Burst struct {
	Firm
	OtherFirmsP99     float64 `json:"other_firms_p99_ms"`
	WorstOtherFirmP99 float64 `json:"worst_other_firm_p99_ms"`
}

// Fault is one fault occurrence.
type Fault struct {
	Action         scenario.Action   `json:"action"`
	Behavior       scenario.Behavior `json:"behavior"`
	StartSeconds   float64           `json:"start_s"`
	EndSeconds     float64           `json:"end_s"`
	StakeShare     float64           `json:"stake_share"`
	ValidatorCount int               `json:"validator_count"`
	P99            float64           `json:"p99_ms"`
	WorstFirmP99   float64           `json:"worst_firm_p99_ms"`
	FirstFirmP99   float64           `json:"firm_0_p99_ms"`
	MaxInterval    float64           `json:"max_interval_ms"`
	ResumeMillis   float64           `json:"resume_ms"`
	// RecoveryMillis is the time from the end until the p99 of each second stays under recoveredP99.
	RecoveryMillis float64 `json:"recovery_ms"`
	// DrainMillis is the time from the end to the last outcome that the fault delayed. A second counts as delayed if its p99
	// exceeds 1.25 times Latency.UsualP99, and ten others in a row end the search.
	DrainMillis float64 `json:"drain_ms"`
	// CatchUpMillis is the time from the end until every target is within 2 blocks of the head.
	CatchUpMillis float64 `json:"catch_up_ms"`
	// MaxTransferGap is the longest time after the end without a block that holds transfers.
	MaxTransferGap float64 `json:"max_transfer_gap_ms"`
	// LateBlockCount counts the blocks first seen from 1 s after the start to the end.
	LateBlockCount int `json:"blocks_after_first_second"`
	// Effects has counts that show that the fault took place.
	Effects map[string]uint64 `json:"effects"`
	targets []int
}

// Votes counts the signed messages recorded on the wire.
type Votes struct {
	Recorded        int `json:"recorded"`
	FaultyConflicts int `json:"conflicts_of_faulty_validators"`
}

// Resources is what one validator consumed in the measured window: CPU time, memory and disk writes from /proc, and received UDP bytes.
type Resources struct {
	CPUCoresMean       float64 `json:"cpu_cores_mean"`
	CPUCoresMax        float64 `json:"cpu_cores_max"`
	ResidentMiBMax     float64 `json:"rss_mib_max"`
	ReceivedPerPayload float64 `json:"received_bytes_per_payload_byte"`
	// SiteReceivedPerPayload is what enters the mean site from outside. Without sites, it equals ReceivedPerPayload.
	SiteReceivedPerPayload float64   `json:"site_received_bytes_per_payload_byte"`
	WrittenPerPayload      float64   `json:"written_bytes_per_payload_byte"`
	MeanResidentMiBSeries  []float64 `json:"rss_mib_mean_every_5_s"`
}

// builder holds what the parts of a report share.
type builder struct {
	*checker.Checker
	report *Report
	// start and end bound the measured window.
	start, end   time.Duration
	payloadBytes float64
}

// Build computes the report of a finished checker.
func Build(c *checker.Checker) *Report {
	s := c.Plan.Scenario
	b := &builder{Checker: c, start: s.Warmup.Duration(), end: s.GetLoadEnd(), report: &Report{
		Scenario: s.Name, Seed: s.Seed, StartTime: c.StartTime.UTC(), HostCount: len(c.Plan.Hosts), ValidatorCount: s.Validators.Count, Violations: c.Violations,
		Votes: Votes{Recorded: c.VoteCount, FaultyConflicts: c.FaultyConflictCount}, Equivocators: append([]checker.Equivocator{}, c.Equivocators...),
		SubmissionCounts: nameStatuses(c.SubmissionCounts), ReadCounts: nameStatuses(c.ReadCounts),
	}}
	b.addFaults()
	b.addLatency()
	b.addSlowTransfers()
	b.addRecoveryTimes()
	b.addDrainTimes()
	b.addFinalLatency()
	b.addRounds()
	b.checkUpgradeInterval()
	b.checkIntervalChanges()
	b.addLoadPhases()
	b.addResources()
	b.addTimeBreakdown()
	return b.report
}

func nameStatuses(counts [history.StatusCount]int) map[string]int {
	named := make(map[string]int)
	for status, count := range counts {
		if count > 0 {
			named[history.Status(status).String()] = count
		}
	}
	return named
}

func formatMillis(value float64) string {
	if value == infinity {
		return "infinite"
	}
	return fmt.Sprintf("%.0f ms", value)
}

// WriteJSON writes the whole report.
func (r *Report) WriteJSON(output io.Writer) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(r)
}

// WriteSummary writes the overview of the time breakdown, and then the main figures as text.
func (r *Report) WriteSummary(output io.Writer) {
	r.TimeBreakdown.writeOverview(output)
	fmt.Fprintf(output, "\n%s, seed %d\n", r.Scenario, r.Seed)
	fmt.Fprintf(output, "transfers  %d offered, %d certified (%.0f/s), %d expired, %d unresolved\n",
		r.Transfers.Offered, r.Transfers.Certified, r.CertifiedPerS, r.Transfers.Expired, r.Transfers.Unresolved)
	fmt.Fprintf(output, "latency    p50 %s, p99 %s, p99.9 %s, p99.99 %s, max %s\n",
		formatMillis(r.Latency.P50), formatMillis(r.Latency.P99), formatMillis(r.Latency.P999), formatMillis(r.Latency.P9999), formatMillis(r.Latency.Max))
	for _, phase := range phaseNames {
		fmt.Fprintf(output, "  %-22s p50 %s, p99 %s, max %s\n", phase, formatMillis(r.Phases[phase].P50), formatMillis(r.Phases[phase].P99), formatMillis(r.Phases[phase].Max))
	}
	fmt.Fprintf(output, "worst p99  %s\n", r.FormatSlowestFirms())
	for _, slow := range r.SlowTransfers[:min(len(r.SlowTransfers), maxPrintedRows)] {
		fmt.Fprintf(output, "slowest    %s\n", slow.FormatFigures())
	}
	fmt.Fprintf(output, "rounds     %d, mean interval %s, max %s, longest gap between blocks with transfers %s, %.1f%% with an extra period, by committee step %v, %d with split votes\n",
		r.Rounds.Count, formatMillis(r.Rounds.MeanInterval), formatMillis(r.Rounds.MaxInterval), formatMillis(r.Rounds.MaxTransferGap), r.Rounds.ExtraPeriodPercent, r.Rounds.CountByStep, r.Rounds.SplitVoteCount)
	fmt.Fprintf(output, "validator  %.3f cores, %.0f MiB, %.2f bytes received and %.2f written per payload byte; %.2f enter a site\n",
		r.Validator.CPUCoresMean, r.Validator.ResidentMiBMax, r.Validator.ReceivedPerPayload, r.Validator.WrittenPerPayload, r.Validator.SiteReceivedPerPayload)
	fmt.Fprintf(output, "host       %.0f%% CPU; the lab used %.2f cores, and its p99 send delay was %s\n", r.HostCPUPercent, r.LabCPUCores, formatMillis(r.LabSendDelay.P99))
	for _, phase := range r.LoadPhases {
		if len(r.LoadPhases) > 1 || phase.Burst != nil {
			fmt.Fprintf(output, "phase      %g to %g s: %s\n", phase.StartSeconds, phase.EndSeconds, phase.FormatFigures())
		}
	}
	for _, fault := range r.Faults {
		fmt.Fprintf(output, "fault      %s at %.1f s, %.1f%% of stake: p99 %s, worst firm's %s, max interval %s, resumed in %s, recovered in %s %v\n",
			fault.formatName(), fault.StartSeconds, 100*fault.StakeShare, formatMillis(fault.P99), formatMillis(fault.WorstFirmP99), formatMillis(fault.MaxInterval), formatMillis(fault.ResumeMillis), formatMillis(fault.RecoveryMillis), fault.Effects)
		fmt.Fprintf(output, "  drained in %s, targets caught up in %s, longest gap between blocks with transfers %s\n",
			formatMillis(fault.DrainMillis), formatMillis(fault.CatchUpMillis), formatMillis(fault.MaxTransferGap))
	}
	if len(r.Equivocators) > 0 {
		fmt.Fprintf(output, "evidence   %d equivocators are named with a valid proof\n", len(r.Equivocators))
	}
	for _, violation := range r.Violations {
		fmt.Fprintf(output, "VIOLATION  %s: %s\n", violation.Promise, violation.Detail)
	}
	if len(r.Violations) == 0 {
		fmt.Fprintln(output, "no violation")
	}
}

// FormatFigures returns the phase's figures as one line.
func (p LoadPhase) FormatFigures() string {
	text := fmt.Sprintf("%d offered, %.0f/s completed, p99 %s, mean interval %s, max %s", p.Offered, p.CompletedPerS, formatMillis(p.P99), formatMillis(p.MeanInterval), formatMillis(p.MaxInterval))
	if burst := p.Burst; burst != nil {
		text += fmt.Sprintf("; p99 of firm %d %s, of the other firms %s", burst.Firm.Firm, formatMillis(burst.P99), formatMillis(burst.OtherFirmsP99))
	}
	return text
}

func (f *Fault) formatName() string {
	if f.Behavior != "" {
		return string(f.Behavior)
	}
	return string(f.Action)
}
