package simulation

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// GenerateOverlapScenario returns a random scenario whose rounds are shorter than its links, so that three of them overlap.
// Half of the runs activate that overlap. With validatorCount 0 it also draws the network size.
func GenerateOverlapScenario(seed uint64, validatorCount int) Scenario {
	random := rand.New(rand.NewPCG(seed, 5))
	if validatorCount == 0 {
		validatorCount = choose(random, 4, 4, 4, 5, 7, 7, 10)
	}
	s := NewScenario(seed, validatorCount, choose(random, WANLinks, WANLinks, JitterLinks))
	s.Parameters.RoundIntervalMillis, s.Parameters.EpochRounds = 100, choose[uint32](random, 4, 7, 1000)
	if random.IntN(2) == 0 {
		// Such a committee often has two quorums, so that validators build on different parents.
		s.Parameters.ProposerSeats, s.Parameters.CommitteeSeats, s.Parameters.CommitteeThreshold = 6, 16, 7
	}
	s.FirmCount, s.IsEncoded = 1+random.IntN(min(validatorCount, 60)), random.IntN(4) == 0
	s.Costs = Costs{Execution: choose[time.Duration](random, 1, 30) * millisecond, Sync: choose[time.Duration](random, 1, 10, 100) * millisecond, HasLongTail: true}
	s.HealAt, s.HealthyTimeout, s.HealthyRounds = 15*time.Second+drawDuration(random, 15*time.Second), 2*time.Minute, 6
	if random.IntN(2) == 0 {
		s.InitialVersion, s.ActivationEpoch, s.Parameters.EpochRounds = protocol.Version4, 1+random.Uint64N(3), 7
	}
	s.drawSnapshots(random)
	s.drawBehaviors(random)
	for range 4 + random.IntN(16) {
		fault := s.drawFault(random)
		fault.Duration = min(fault.Duration, drawDuration(random, 4*time.Second))
		if fault.Kind == SkewClock {
			// Lost commit votes leave a locked parent uncertified, while its child collects early votes.
			fault.Kind, fault.Kinds = DropMessages, []consensus.Kind{consensus.KindCommitVote, consensus.KindCommitQuorum}
		}
		if fault.Kind == CrashOnSend || fault.Kind == Crash {
			fault.Targets = slices.Clip(fault.Targets[:choose(random, 1, 1, len(fault.Targets))])
		}
		s.Faults = append(s.Faults, fault)
	}
	return s
}
