package simulation

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const millisecond = time.Millisecond

// The link profiles of the lab's scenarios.
var (
	WANLinks    = Links{MinDelay: 5 * millisecond, MaxDelay: 80 * millisecond, Jitter: 10 * millisecond, Loss: 0.001}
	JitterLinks = Links{MinDelay: 5 * millisecond, MaxDelay: 80 * millisecond, Jitter: 300 * millisecond, Loss: 0.01}
	SlowLinks   = Links{MinDelay: 30 * millisecond, MaxDelay: 60 * millisecond, Jitter: 300 * millisecond, Loss: 0.01, IsOrdered: true}
)

// NewScenario returns a fault-free scenario with the default parameters and lognormal stake.
func NewScenario(seed uint64, validatorCount int, links Links) Scenario {
	random := rand.New(rand.NewPCG(seed, 1))
	parameters := protocol.NewParameters("simulation")
	parameters.EpochRounds = 12
	return Scenario{
		Seed:           seed,
		Parameters:     parameters,
		Stakes:         [][]uint64{drawStakes(random, validatorCount, 0.7)},
		FirmCount:      min(validatorCount, 60),
		Links:          links,
		HealthyLinks:   links,
		Costs:          Costs{Execution: 30 * millisecond, Sync: 3 * millisecond},
		HealthyRounds:  3,
		HealthyTimeout: 5 * time.Minute,
		ManifestLength: 1,
	}
}

func drawStakes(random *rand.Rand, count int, sigma float64) []uint64 {
	stakes := make([]uint64, count)
	for index := range stakes {
		stakes[index] = 1 + uint64(1000*math.Exp(sigma*random.NormFloat64()))
	}
	return stakes
}

// SelectStake returns random validators, added until no other keeps their stake under share of every snapshot.
func (s *Scenario) SelectStake(salt uint64, share float64) []protocol.ValidatorID {
	remaining := make([]float64, len(s.Stakes))
	for table, stakes := range s.Stakes {
		remaining[table] = share * float64(sumStakes(stakes))
	}
	var selected []protocol.ValidatorID
	for _, id := range rand.New(rand.NewPCG(s.Seed, salt)).Perm(len(s.Stakes[0])) {
		fits := true
		for table, stakes := range s.Stakes {
			fits = fits && float64(stakes[id])+0.1 < remaining[table]
		}
		if fits {
			for table, stakes := range s.Stakes {
				remaining[table] -= float64(stakes[id])
			}
			selected = append(selected, protocol.ValidatorID(id))
		}
	}
	return selected
}

// SetBehavior gives behavior to each of ids.
func (s *Scenario) SetBehavior(behavior Behavior, ids ...protocol.ValidatorID) {
	if s.Behaviors == nil {
		s.Behaviors = make([]Behavior, len(s.Stakes[0]))
	}
	for _, id := range ids {
		s.Behaviors[id] = behavior
	}
}

// ListValidators returns every validator ID.
func (s *Scenario) ListValidators() []protocol.ValidatorID {
	ids := make([]protocol.ValidatorID, len(s.Stakes[0]))
	for index := range ids {
		ids[index] = protocol.ValidatorID(index)
	}
	return ids
}

func sumStakes(stakes []uint64) (sum uint64) {
	for _, stake := range stakes {
		sum += stake
	}
	return sum
}

func choose[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit) + 1))
}

// GenerateScenario returns a random scenario. With validatorCount 0 it also draws a small network size.
func GenerateScenario(seed uint64, validatorCount int) Scenario {
	random := rand.New(rand.NewPCG(seed, 2))
	if validatorCount == 0 {
		validatorCount = choose(random, 1, 2, 3, 4, 4, 4, 4, 4, 5, 5, 6, 7, 7, 7, 7, 10, 10, 13)
	}
	s := NewScenario(seed, validatorCount, choose(random, WANLinks, WANLinks, JitterLinks, SlowLinks, Links{MaxDelay: millisecond}))
	s.Parameters.RoundIntervalMillis = choose[uint32](random, 2000, 2000, 2000, 1000, 500, 50)
	s.Parameters.EpochRounds = choose[uint32](random, 4, 5, 8, 1000)
	if random.IntN(4) == 0 {
		// Faulty seats often control a committee this small, which must never cost more than time.
		s.Parameters.ProposerSeats, s.Parameters.CommitteeSeats, s.Parameters.CommitteeThreshold = 6, 16, 9
	}
	s.FirmCount = 1 + random.IntN(min(validatorCount, 60))
	s.HealthyTimeout = 2 * time.Minute
	s.IsEncoded = random.IntN(8) == 0
	s.Costs = Costs{Execution: choose[time.Duration](random, 1, 30, 200) * millisecond, Sync: choose[time.Duration](random, 1, 10, 150) * millisecond}
	s.Costs.HasLongTail = random.IntN(4) == 0
	s.StartSpread = choose(random, 0, 0, time.Second, 4*time.Second)
	s.HealAt = s.StartSpread + 5*time.Second + drawDuration(random, 25*time.Second)
	if s.Parameters.RoundIntervalMillis == 50 {
		s.HealAt = s.StartSpread + 3*time.Second + drawDuration(random, 3*time.Second)
	}
	if random.IntN(2) == 0 {
		s.Links.Jitter = choose[time.Duration](random, 10, 100, 500, 2000) * millisecond
		s.Links.Loss = choose(random, 0, 0.02, 0.1, 0.3)
		s.Links.Duplication = choose(random, 0, 0.2)
	}
	s.drawSnapshots(random)
	s.drawBehaviors(random)
	for range random.IntN(14) {
		s.Faults = append(s.Faults, s.drawFault(random))
	}
	s.drawActivation(random)
	return s
}

func (s *Scenario) drawSnapshots(random *rand.Rand) {
	count, sigma := len(s.Stakes[0]), choose(random, 0, 0, 0.3, 1.2)
	s.Stakes = [][]uint64{drawStakes(random, count, sigma)}
	for range choose(random, 0, 0, 1, 2) {
		s.Stakes = append(s.Stakes, drawStakes(random, count, sigma))
	}
	if len(s.Stakes) > 1 && count > 2 {
		for _, stakes := range s.Stakes {
			for range random.IntN(1 + count/3) {
				stakes[random.IntN(count)] = 0
			}
		}
	}
}

func (s *Scenario) drawBehaviors(random *rand.Rand) {
	drawBehavior := func() Behavior {
		return choose(random, Twins, Equivocate, IgnoreLock, Behavior(1+random.IntN(int(Stall)-1)), Behavior(1+random.IntN(int(Stall)-1)))
	}
	common, isMixed := drawBehavior(), random.IntN(3) == 0
	for _, id := range s.SelectStake(random.Uint64(), choose(random, 0, 0.17, 1.0/3, 1.0/3)) {
		if isMixed {
			common = drawBehavior()
		}
		s.SetBehavior(common, id)
	}
}

func (s *Scenario) drawFault(random *rand.Rand) Fault {
	fault := Fault{
		Kind:     choose(random, Crash, Crash, CrashOnSend, CrashOnSend, CrashOnSend, CrashProposer, Pause, Partition, Partition, DropMessages, DropMessages, DropMessages, SkewClock),
		At:       drawDuration(random, s.HealAt),
		Duration: drawDuration(random, choose(random, 3*time.Second, 12*time.Second)),
		Disk:     choose(random, CurrentDisk, CurrentDisk, OldDisk, EmptyDisk),
		IsOneWay: random.IntN(4) == 0,
		Offset:   choose[time.Duration](random, -1, 1) * choose(random, 300*millisecond, 4*time.Second, 6*time.Second, 10*time.Minute),
	}
	ids := s.ListValidators()
	random.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	fault.Targets = slices.Clip(ids[:choose(random, 1, 1+random.IntN(len(ids)), (len(ids)+1)/2, len(ids))])
	switch fault.Kind {
	case SkewClock:
		fault.HasWrongTimeServer = fault.Disk == CurrentDisk // A further draw would change every seed's scenario.
	case CrashOnSend:
		fault.Duration = drawDuration(random, choose(random, 20*millisecond, time.Second))
		fault.Kinds = []consensus.Kind{choose(random, consensus.KindPriority, consensus.KindCommitteeVote, consensus.KindPrepareVote, consensus.KindCommitVote, consensus.KindTimeoutVote)}
	case DropMessages:
		// Losing a quorum together with the status replies that repair its loss leaves locks and periods uneven.
		fault.Kinds = choose(random,
			[]consensus.Kind{consensus.KindCommitVote},
			[]consensus.Kind{consensus.KindPrepareVote},
			[]consensus.Kind{consensus.KindCommitVote, consensus.KindCommitQuorum, consensus.KindStatusReply},
			[]consensus.Kind{consensus.KindPrepareVote, consensus.KindPrepareQuorum, consensus.KindStatusReply},
			[]consensus.Kind{consensus.KindTimeoutVote, consensus.KindTimeoutQuorum, consensus.KindStatusReply},
			[]consensus.Kind{consensus.KindProposal, consensus.KindBody},
			[]consensus.Kind{consensus.KindSeedShares, consensus.KindSeed},
			[]consensus.Kind{consensus.Kind(random.IntN(int(consensus.KindCount)))},
		)
	}
	return fault
}
