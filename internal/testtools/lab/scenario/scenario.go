// Package scenario reads scenario files and derives from their seed everything that all hosts of a run
// must agree on: stake, regions, link delays and fault targets.
package scenario

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/inputfile"
)

// Scenario is the content of a scenario file.
type Scenario struct {
	Name        string     `json:"name"`
	Description string     `json:"description"`
	Seed        int64      `json:"seed"`
	Warmup      Seconds    `json:"warmup_s"`
	Validators  Validators `json:"validators"`
	Network     Network    `json:"network"`
	Load        Load       `json:"load"`
	Faults      []Fault    `json:"faults"`
	Upgrade     *Upgrade   `json:"upgrade,omitzero"`
	// RequiresRecovery makes it a violation if the load ends above its usual latency.
	RequiresRecovery bool `json:"requires_recovery,omitzero"`
}

// Seconds and Millis are durations in the units of the file.
type (
	Seconds float64
	Millis  float64
)

// Duration converts s.
func (s Seconds) Duration() time.Duration { return time.Duration(float64(s) * float64(time.Second)) }

// Duration converts m.
func (m Millis) Duration() time.Duration {
	return time.Duration(float64(m) * float64(time.Millisecond))
}

// Values of Validators.Allocation, Load.Ingress and Load.Client.
const (
	AllocationEqual        = "equal"
	AllocationProportional = "proportional"

	IngressGateway = "gateway"
	IngressFirm    = "firm"
	IngressAny     = "any"
	IngressSingle  = "single"

	ClientBasic     = "basic"
	ClientLibrary   = "library"
	ClientConnector = "connector"
)

// Validators describes the validator set.
type Validators struct {
	Count          int     `json:"count"`
	FirmCount      int     `json:"firm_count"`
	TopFiveShare   float64 `json:"top_five_share"`
	Allocation     string  `json:"allocation"`
	NodeStakeSigma float64 `json:"node_stake_sigma"`
	EpochRounds    int     `json:"epoch_rounds"`
	// BlockMiB, unless 0, replaces the default limit on the bytes of a block.
	BlockMiB      int    `json:"block_mib,omitzero"`
	RoundInterval Millis `json:"round_interval_ms"`
	SitesPerFirm  int    `json:"sites_per_firm,omitzero"` // 0 is no sites
	CPUCores      int    `json:"cpu_cores,omitzero"`      // 0 is no limit
	// ArchiveLocalBlocks, unless 0, gives the validators of a firm on one host a shared archive with that local_blocks.
	ArchiveLocalBlocks int `json:"archive_local_blocks,omitzero"`
}

// Network describes the links between validators.
type Network struct {
	RegionCount       int      `json:"region_count"`
	Delay             []Millis `json:"delay_ms"`
	Jitter            Millis   `json:"jitter_ms"`
	Reorder           bool     `json:"reorder"`
	LossPercent       float64  `json:"loss_percent"`
	BandwidthMbit     float64  `json:"bandwidth_mbit_s"`               // 0 is no cap
	FirmBandwidthMbit float64  `json:"firm_bandwidth_mbit_s,omitzero"` // 0 is no cap
	SiteBandwidthMbit float64  `json:"site_bandwidth_mbit_s,omitzero"` // 0 is no cap
	Queue             *Millis  `json:"queue_ms,omitzero"`
}

const defaultQueueDelay = 200 * time.Millisecond

// GetQueueDelay returns the length of the tail-drop queue in front of every bandwidth cap.
func (n *Network) GetQueueDelay() time.Duration {
	if n.Queue == nil {
		return defaultQueueDelay
	}
	return n.Queue.Duration()
}

// Phase is a period of constant offered load.
type Phase struct {
	Duration      Seconds `json:"duration_s"`
	TransfersPerS float64 `json:"transfers_per_s"`
	Burst         Burst   `json:"burst,omitzero"`
}

// Burst is load that one firm sends in addition to its share of a phase.
type Burst struct {
	Firm          int     `json:"firm"`
	TransfersPerS float64 `json:"transfers_per_s"` // 0 is no burst
}

// Load describes the clients.
type Load struct {
	Phases                []Phase `json:"phases"`
	TransferBytes         []int   `json:"transfer_bytes"`
	TransfersPerSignature int     `json:"transfers_per_signature"`
	AccountCount          int     `json:"account_count"`
	AccountZipf           float64 `json:"account_zipf"`
	FirmZipf              float64 `json:"firm_zipf"`
	Ingress               string  `json:"ingress"`
	Client                string  `json:"client"`
	ClientTimeout         Millis  `json:"client_timeout_ms"`
	Expiry                Seconds `json:"expiry_s"`
	ReadsPerTransfer      float64 `json:"reads_per_transfer"`
	DuplicatePercent      float64 `json:"duplicate_percent"`
	ConflictPercent       float64 `json:"conflict_percent"`
	OverdraftPercent      float64 `json:"overdraft_percent"`
	InvalidPercent        float64 `json:"invalid_percent"`
	SettlementsPerSecond  float64 `json:"settlements_per_s"`
}

func newWithDefaults() *Scenario {
	return &Scenario{
		Validators: Validators{Allocation: AllocationEqual, RoundInterval: 2000},
		Network:    Network{RegionCount: 1, Delay: []Millis{0, 0}},
		Load:       Load{TransfersPerSignature: 1, Ingress: IngressGateway, Client: ClientBasic, ClientTimeout: 5000, Expiry: 300, ReadsPerTransfer: 0.1},
	}
}

// Parse decodes and validates a scenario. An unknown field is an error.
func Parse(data []byte) (*Scenario, error) {
	scenario := newWithDefaults()
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(scenario); err != nil {
		return nil, err
	}
	if len(bytes.TrimSpace(data[decoder.InputOffset():])) > 0 {
		return nil, errors.New("data follows the JSON object")
	}
	return scenario, scenario.Validate()
}

// Read parses the scenario file at path.
func Read(path string) (*Scenario, error) {
	data, err := inputfile.Read(path, inputfile.MaxSettingsBytes)
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	scenario, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", path, err)
	}
	return scenario, nil
}

// DeriveSeed returns the seed for one purpose. Each purpose has its own stream, so a change to one part
// of a scenario leaves the draws of the other parts as they were.
func (s *Scenario) DeriveSeed(purpose string) [32]byte {
	return sha256.Sum256(fmt.Appendf(nil, "dovetail-lab %d %s", s.Seed, purpose))
}

// NewRandom returns the random stream for purpose.
func (s *Scenario) NewRandom(purpose string) *rand.Rand {
	return rand.New(rand.NewChaCha8(s.DeriveSeed(purpose)))
}

// GetLoadEnd returns the end of the last phase. Like every time in a run, it counts from the start of
// the warm-up.
func (s *Scenario) GetLoadEnd() time.Duration {
	end := s.Warmup.Duration()
	for _, phase := range s.Load.Phases {
		end += phase.Duration.Duration()
	}
	return end
}

// GetFirstDisturbance returns the start of the first fault, or the end of the first phase if that is
// earlier. It counts from the end of the warm-up.
func (s *Scenario) GetFirstDisturbance() Seconds {
	first := s.Load.Phases[0].Duration
	for _, fault := range s.Faults {
		first = min(first, fault.At)
	}
	return first
}

// Phases yields each load phase with its start time.
func (s *Scenario) Phases() iter.Seq2[time.Duration, Phase] {
	return func(yield func(time.Duration, Phase) bool) {
		start := s.Warmup.Duration()
		for _, phase := range s.Load.Phases {
			if !yield(start, phase) {
				return
			}
			start += phase.Duration.Duration()
		}
	}
}

// EstimatePayloadBytes returns the expected encoded size of all offered transfers, and their highest
// rate in bytes a second.
func (s *Scenario) EstimatePayloadBytes() (total, peakRate float64) {
	load := &s.Load
	extraPercent := load.DuplicatePercent + 2*load.ConflictPercent + load.OverdraftPercent
	meanBytes := float64(load.TransferBytes[0]+load.TransferBytes[1]) / 2 * (1 + extraPercent/100)
	total = float64(s.Warmup) * load.Phases[0].TransfersPerS * meanBytes
	for _, phase := range load.Phases {
		rate := (phase.TransfersPerS + phase.Burst.TransfersPerS) * meanBytes
		total += float64(phase.Duration) * rate
		peakRate = max(peakRate, rate)
	}
	return total, peakRate
}
