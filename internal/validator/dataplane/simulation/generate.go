package simulation

import (
	"math/rand/v2"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// A generated scenario's disturbance starts at disturbanceStart. The load then goes on for recoveryMargin
	// after a backlog would have drained at the usual rate.
	disturbanceStart, recoveryMargin = 16 * time.Second, 20 * time.Second
)

// NewScenario returns 24 validators of 6 firms on a wide-area network, with 2,000 transfers a second for duration.
// Their CPUs carry about 9,000.
func NewScenario(seed uint64, duration time.Duration) Scenario {
	return Scenario{
		Seed: seed, ValidatorCount: 24, FirmCount: 6, Step: 10 * time.Millisecond, OmitsUnusedEntries: true,
		Network: Network{
			MinDelay: 5 * time.Millisecond, MaxDelay: 80 * time.Millisecond, Jitter: 20 * time.Millisecond, IsInOrder: true,
			LossRate: 0.001, ValidatorMegabits: 250,
		},
		ValidatorsPerHost: 4, CoresPerHost: 4, CostFactor: 3,
		Phases: []Phase{{Duration: duration, Rate: 2000}}, ClientTimeout: 5 * time.Second,
	}
}

// AddFault makes the load last until the usual latency is due again after fault.
func (s *Scenario) AddFault(fault Fault) {
	s.Faults = append(s.Faults, fault)
	recoveryTime := recoveryMargin
	if !fault.Kind.isByzantine() {
		recoveryTime += fault.Duration
	}
	s.Phases[len(s.Phases)-1].Duration += max(fault.getEnd()+recoveryTime-s.computeLoadEnd(), 0)
}

// AddLoad appends a phase with more load, and the time to drain it.
func (s *Scenario) AddLoad(phase Phase) {
	usualRate := s.Phases[0].Rate
	drainTime := time.Duration(float64(phase.Duration) * (phase.Rate + phase.FloodRate - usualRate) / usualRate)
	s.Phases = append(s.Phases, phase, Phase{Duration: (drainTime + recoveryMargin).Truncate(time.Second), Rate: usualRate})
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

// Generate returns the scenario of seed. Consecutive seeds take turns with the kinds of disturbance.
func Generate(seed uint64) Scenario {
	random, s := rand.New(rand.NewPCG(seed, 1)), NewScenario(seed, disturbanceStart)
	s.ValidatorCount, s.FirmCount, s.ValidatorsPerHost = 20+random.IntN(20), 4+random.IntN(3), drawElement(random, 1, 4, 8)
	s.CoresPerHost, s.ClientTimeout = float64(s.ValidatorsPerHost), drawElement(random, time.Second, 5*time.Second)
	s.Network.Jitter, s.Network.IsInOrder = drawElement(random, 0, 20*time.Millisecond, 100*time.Millisecond, 300*time.Millisecond), random.IntN(2) == 0
	s.Network.LossRate, s.Network.ValidatorMegabits = drawElement(random, 0, 0.001, 0.01), drawElement[float64](random, 100, 250, 1000)
	switch random.IntN(4) {
	case 0:
		s.Network.FirmMegabits = 1000
	case 1:
		s.Network.HostMegabits = 60 * float64(s.ValidatorsPerHost)
	}
	duration, rate := time.Duration(8+random.IntN(16))*time.Second, s.Phases[0].Rate
	kinds := append([]FaultKind{
		FaultPartition, FaultOutboundIsolation, FaultPause, FaultKill, FaultFreezeBatchers, FaultFreezeKnown, disturbanceOverload, disturbanceFlood, "",
	}, ByzantineFaultKinds...)
	fault := Fault{Kind: kinds[seed%uint64(len(kinds))], Start: disturbanceStart, Duration: duration, StakeShare: drawElement(random, 0.1, 0.2, 0.3)}
	fault.Start += time.Duration(random.IntN(8)) * time.Second
	switch fault.Kind {
	case disturbanceOverload:
		s.AddLoad(Phase{Duration: 4 * time.Second, Rate: 10 * rate})
		return s
	case disturbanceFlood:
		s.AddLoad(Phase{Duration: 6 * time.Second, Rate: rate, FloodRate: 6 * rate})
		return s
	case FaultPartition:
		fault.StakeShare = drawElement(random, 0.2, 0.4, 0.5)
	case FaultOutboundIsolation, FaultPause, FaultKill:
		if random.IntN(2) == 0 {
			fault.Firms = []protocol.FirmID{protocol.FirmID(1 + random.IntN(s.FirmCount-1))}
		}
	case "":
		// An attack goes on through a partition and a restart.
		s.AddFault(Fault{Kind: drawElement(random, ByzantineFaultKinds...), Start: disturbanceStart, Duration: 2 * duration, StakeShare: 0.1})
		s.AddFault(Fault{Kind: FaultPartition, Start: disturbanceStart + duration/4, Duration: duration, StakeShare: 0.4})
		fault.Kind, fault.Start, fault.StakeShare = FaultKill, disturbanceStart+duration, 0.2
	}
	s.AddFault(fault)
	return s
}

// GenerateAtLimits returns a scenario in which two of the data plane's rules meet. Consecutive seeds take turns with a flood that fills
// the blocks, one that fills the links, a backlog that other validators certify first, and a quorum that stalls periodically.
func GenerateAtLimits(seed uint64) Scenario {
	random, s := rand.New(rand.NewPCG(seed, 2)), NewScenario(seed, disturbanceStart)
	s.ValidatorCount, s.FirmCount, s.OmitsUnusedEntries = 8+random.IntN(8), 4+random.IntN(3), false
	s.Phases[0].Rate, s.OperationInterval, s.CostFactor = 600, 500*time.Millisecond, 1
	s.Network.Jitter, s.Network.LossRate = drawElement(random, 0, 20*time.Millisecond, 100*time.Millisecond), drawElement(random, 0, 0.001, 0.01)
	for _, firm := range random.Perm(s.FirmCount)[:2+random.IntN(s.FirmCount-1)] {
		s.FloodTargets = append(s.FloodTargets, protocol.FirmID(firm))
	}
	flood := Phase{Duration: time.Duration(8+random.IntN(6)) * time.Second, Rate: s.Phases[0].Rate, FloodRate: 6000}
	switch seed % 4 {
	case 0:
		s.BlockBytes = 4 << 20
		s.Phases = append(s.Phases, flood, Phase{Duration: 4*flood.Duration + recoveryMargin, Rate: flood.Rate})
	case 1:
		s.Network.ValidatorMegabits, s.TransferBytes = 100, 5*transferBytes
		s.Phases = append(s.Phases, flood, Phase{Duration: 4*flood.Duration + recoveryMargin, Rate: flood.Rate})
	case 2:
		// The clients repeat most of a burst at other validators once its first one is cut off.
		s.FloodTargets, s.FloodRetryShare = []protocol.FirmID{0}, 0.95
		s.Phases = append(s.Phases, Phase{Duration: 250 * time.Millisecond, Rate: flood.Rate, FloodRate: 100_000}, s.Phases[0])
		s.AddFault(Fault{Kind: FaultPartition, Start: disturbanceStart, Duration: time.Duration(12+random.IntN(10)) * time.Second, Validators: []protocol.ValidatorID{0}})
	case 3:
		s.RoundInterval, s.Phases[0].Rate, s.TransferBytes, s.ClientTimeout = 50*time.Millisecond, 40, 10*transferBytes, time.Minute
		s.Network.MaxDelay, s.Network.Jitter, s.Network.LossRate, s.Step = 5*time.Millisecond, 0, 0, 5*time.Millisecond
		s.ValidatorCount, s.FirmCount, s.FirstFirmStakeFactor, s.FloodTargets = 4, 4, 0.4, nil
		s.Faults = []Fault{{Kind: FaultKill, Start: disturbanceStart, Duration: 45 * time.Second, Firms: []protocol.FirmID{3}}}
		s.AddFault(Fault{Kind: FaultStall, Start: disturbanceStart, Duration: 45 * time.Second, Firms: []protocol.FirmID{2}})
	}
	return s
}
