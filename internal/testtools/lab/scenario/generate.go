package scenario

import (
	"fmt"
	"math"
	"math/rand/v2"
)

// maxFaultyShare bounds faulty stake plus stake on an old or empty disk. The margin below one third
// covers the one stake change that a generated scenario may have.
const maxFaultyShare = 0.31

const (
	// overloadTransfersPerS is ten times the ledger's peak load.
	overloadTransfersPerS = 40_000
	// Faults and overloads start from firstFaultStart to lastFaultStart. The time before them gives the
	// usual latency, and the load continues for recoveryDuration after the last has ended.
	firstFaultStart  Seconds = 12
	lastFaultStart   Seconds = 50
	recoveryDuration Seconds = 40
)

func choose[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// drawShare returns a share between half of limit and limit, in whole percent.
func drawShare(random *rand.Rand, limit float64) float64 {
	return math.Floor(limit*(50+50*random.Float64())) / 100
}

// Generate returns a random scenario of about 100 s that stays within the protocol's fault bounds,
// so that any violation in it is a defect.
func Generate(seed int64) *Scenario {
	scenario := newWithDefaults()
	scenario.Name, scenario.Seed, scenario.Warmup = fmt.Sprint("random-", seed), seed, 4
	scenario.Description = fmt.Sprintf("Generated from seed %d.", seed)
	random := scenario.NewRandom("generate")
	count := 7 + random.IntN(34)
	scenario.Validators = Validators{
		Count: count, FirmCount: 7 + random.IntN(count-6), TopFiveShare: choose(random, 0.4, 0.5, 0.6),
		Allocation: choose(random, AllocationEqual, AllocationProportional), NodeStakeSigma: choose(random, 0, 0.5, 1),
		EpochRounds: 4 + random.IntN(12), RoundInterval: choose[Millis](random, 500, 1000, 2000),
	}
	scenario.Network = Network{
		RegionCount: 1 + random.IntN(6), Delay: []Millis{choose[Millis](random, 1, 5, 20), choose[Millis](random, 20, 80, 120)},
		Jitter: choose[Millis](random, 0, 10, 100, 300), Reorder: random.IntN(3) > 0,
		LossPercent: choose(random, 0, 0.1, 1, 3), BandwidthMbit: choose(random, 100.0, 1000),
	}
	load := &scenario.Load
	load.TransferBytes = choose(random, []int{200, 300}, []int{400, 600}, []int{200, 4096})
	load.TransfersPerSignature, load.AccountCount = choose(random, 1, 1, 4), choose(random, 200, 5000)
	load.AccountZipf, load.FirmZipf = choose(random, 0, 1.1), choose(random, 0.0, 1)
	load.Ingress = choose(random, IngressGateway, IngressAny, IngressSingle)
	load.Expiry, load.ReadsPerTransfer = choose[Seconds](random, 300, 300, 8), choose(random, 0.1, 1)
	load.DuplicatePercent, load.ConflictPercent, load.OverdraftPercent, load.InvalidPercent = 2, 2, 1, 0.5
	load.SettlementsPerSecond = 1
	load.Client = choose(random, ClientBasic, ClientLibrary)
	end := scenario.generateFaults(random) + recoveryDuration
	load.Phases = []Phase{{Duration: end, TransfersPerS: choose(random, 50.0, 200, 500)}}
	if random.IntN(3) == 0 {
		scenario.addOverload(random)
	}
	if random.IntN(3) == 0 {
		scenario.addFirmLinks()
	}
	scenario.RequiresRecovery = true
	return scenario
}

// addOverload splits the only phase with a few seconds of overloadTransfersPerS.
func (s *Scenario) addOverload(random *rand.Rand) {
	load, steady := &s.Load, s.Load.Phases[0]
	start, duration := firstFaultStart+Seconds(random.IntN(20)), Seconds(2+random.IntN(3))
	load.Phases = []Phase{
		{Duration: start, TransfersPerS: steady.TransfersPerS},
		{Duration: duration, TransfersPerS: overloadTransfersPerS},
		{Duration: max(steady.Duration-start-duration, recoveryDuration), TransfersPerS: steady.TransfersPerS},
	}
	// The slowest generated links need more than recoveryDuration for the whole backlog, so it must expire.
	load.Expiry = min(load.Expiry, 20)
	// These bound the disk space and the read rate of the overload.
	load.TransferBytes, load.ReadsPerTransfer = choose(random, []int{200, 300}, []int{400, 600}), 0.1
}

// addFirmLinks gives each firm a link on which each validator of the largest firm has three times the
// steady payload rate, and 5 Mbit/s for consensus.
func (s *Scenario) addFirmLinks() {
	largestCount := 0
	for _, validators := range s.BuildLayout().FirmValidators {
		largestCount = max(largestCount, len(validators))
	}
	payloadMbit := s.Load.Phases[0].TransfersPerS * float64(s.Load.TransferBytes[0]+s.Load.TransferBytes[1]) / 2 * 8 / 1e6
	s.Network.FirmBandwidthMbit = math.Ceil(float64(largestCount) * (3*payloadMbit + 5))
}

// generateFaults adds faults that may overlap, and returns the end of the last.
func (s *Scenario) generateFaults(random *rand.Rand) (end Seconds) {
	// An old disk counts as faulty until its validator has caught up, which a later fault can delay. So
	// all disk losses and the faulty draw share one budget for the whole run.
	budget, faultyShare, hasStakeChange := maxFaultyShare, 0.0, false
	for at := firstFaultStart; at < lastFaultStart; {
		fault := Fault{At: at, Duration: Seconds(2 + random.IntN(9)), Action: choose(random, append(Actions[:len(Actions):len(Actions)], ActionByzantine, ActionByzantine)...)}
		fault.Target = s.generateTarget(random)
		switch fault.Action {
		case ActionPartition:
			fault.OneWay = random.IntN(3) == 0
		case ActionWipeDisk, ActionRestoreOldDisk, ActionCorruptDisk:
			if budget < 0.1 {
				continue
			}
			fault.Target = Target{StakeShare: drawShare(random, budget)}
			budget -= fault.Target.StakeShare
			if fault.Action == ActionRestoreOldDisk {
				fault.Age = Seconds(1 + random.IntN(int(at)))
			}
		case ActionDegradeNetwork:
			fault.LinkOverride = choose(random, LinkOverride{Jitter: new(Millis(800))}, LinkOverride{LossPercent: new(20.0)}, LinkOverride{BandwidthMbit: new(5.0)}, LinkOverride{MaxPacketBytes: new(1200)})
		case ActionLimitCPU:
			fault.Target, fault.Cores = choose(random, fault.Target, Target{All: true}), 1+random.IntN(2)
		case ActionPauseRoles:
			fault.Target, fault.Reaction = Target{StakeShare: drawShare(random, maxFaultyShare)}, choose[Millis](random, 100, 500)
		case ActionClockSkew:
			fault.Target = Target{StakeShare: drawShare(random, maxFaultyShare)}
			fault.Offset = choose[Millis](random, -600_000, -3000, 3000, 600_000)
		case ActionByzantine, ActionTwins:
			if faultyShare == 0 {
				if budget < 0.1 {
					continue
				}
				faultyShare = max(drawShare(random, budget), drawShare(random, budget))
				budget -= faultyShare
			}
			fault.Target, fault.Duration = Target{StakeShare: faultyShare}, fault.Duration+4
			if fault.Action == ActionByzantine {
				fault.Behavior = choose(random, Behaviors...)
			}
		case ActionChangeStake:
			if hasStakeChange {
				continue
			}
			hasStakeChange = true
			fault.Target, fault.Duration, fault.Factor = Target{Firms: []int{random.IntN(s.Validators.FirmCount)}}, 0, choose(random, 0.95, 1.05)
		}
		s.Faults = append(s.Faults, fault)
		end = max(end, at+fault.Duration)
		at += Seconds(1 + random.IntN(int(fault.Duration)+8))
	}
	return end
}

// generateTarget returns any target: a crash or a partition of any share must be safe.
func (s *Scenario) generateTarget(random *rand.Rand) Target {
	return choose(random,
		Target{StakeShare: drawShare(random, 0.3)}, Target{StakeShare: drawShare(random, 0.6)},
		Target{SmallestFirmsShare: 0.3}, Target{Firms: random.Perm(s.Validators.FirmCount)[:2]},
		Target{Region: new(random.IntN(s.Network.RegionCount))}, Target{Role: RoleProposer},
		Target{Role: RoleIngress, Count: 2}, Target{All: true})
}
