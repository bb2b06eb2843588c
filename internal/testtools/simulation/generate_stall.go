package simulation

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// maxResumeTime is the time in which a block must follow the end of a stall, and each block after it.
	maxResumeTime = 10 * time.Second
	// typicalPeriodDuration converts the number of periods that a stall aims at to its duration.
	typicalPeriodDuration = 2500 * millisecond
)

// GenerateStallScenario returns a random attack on progress. Faulty stake under 1/3 has behavior Stall, while
// enough honest stake is unreachable that no quorum forms without it. At HealAt the faulty validators stop
// for good, so that every honest one is needed. With validatorCount 0 it also draws the network size.
func GenerateStallScenario(seed uint64, validatorCount int) Scenario {
	random := rand.New(rand.NewPCG(seed, 4))
	periodCount := 1 + random.IntN(choose(random, 4, 4, 12, 12, 12, 24, 24, 48))
	if random.IntN(25) == 0 {
		periodCount = 100 + random.IntN(400)
	}
	if validatorCount == 0 {
		validatorCount = choose(random, 4, 4, 5, 7, 7, 7, 7, 10, 10, 13)
		if random.IntN(400) == 0 {
			// The honest validators can then hold more distinct locks than a timeout quorum has aggregates.
			validatorCount, periodCount = 56, 90
		}
	}
	s := NewScenario(seed, validatorCount, choose(random, WANLinks, WANLinks, JitterLinks, Links{MaxDelay: millisecond}))
	s.Parameters.EpochRounds = choose[uint32](random, 4, 5, 8, 1000)
	s.Stakes[0] = drawStakes(random, validatorCount, choose(random, 0, 0, 0.3, 0.7))
	s.FirmCount = 1 + random.IntN(min(validatorCount, 60))
	s.IsEncoded, s.HasRelatedKeys, s.ReportsWithheldLocks = random.IntN(8) == 0, random.IntN(2) == 0, random.IntN(2) == 0
	s.Costs = Costs{Execution: choose[time.Duration](random, 1, 30) * millisecond, Sync: choose[time.Duration](random, 1, 10) * millisecond}
	s.StallAt = 5*time.Second + drawDuration(random, 10*time.Second)
	s.HealAt = s.StallAt + time.Duration(periodCount)*typicalPeriodDuration + drawDuration(random, typicalPeriodDuration)
	s.MaxHealthyGap, s.HealthyTimeout = maxResumeTime, time.Minute

	faulty := s.SelectStake(random.Uint64(), choose(random, 0.2, 1.0/3, 1.0/3, 1.0/3))
	s.SetBehavior(Stall, faulty...)
	honest := slices.DeleteFunc(s.ListValidators(), func(id protocol.ValidatorID) bool { return slices.Contains(faulty, id) })
	unreachable := s.selectUnreachable(random, honest)
	s.Faults = []Fault{{Kind: choose(random, Crash, Crash, Partition, Pause), At: s.StallAt, Duration: s.HealAt, Targets: unreachable}}
	reachable := slices.DeleteFunc(honest, func(id protocol.ValidatorID) bool { return slices.Contains(unreachable, id) })
	if len(reachable) > 0 {
		s.drawStallFaults(random, reachable)
	}
	s.ActivationEpoch = choose[uint64](random, 0, 0, 1, 2)
	return s
}

// selectUnreachable returns validators of honest without which the rest is no quorum. It keeps their stake
// under 1/3 where it can, so that faulty timeouts still advance the period.
func (s *Scenario) selectUnreachable(random *rand.Rand, honest []protocol.ValidatorID) (unreachable []protocol.ValidatorID) {
	stakes, totalStake := s.Stakes[0], sumStakes(s.Stakes[0])
	var honestStake, unreachableStake uint64
	for _, id := range honest {
		honestStake += stakes[id]
	}
	for _, index := range random.Perm(len(honest)) {
		id := honest[index]
		isStalled := !protocol.IsStakeQuorum(honestStake-unreachableStake, totalStake)
		if isStalled && random.IntN(2) == 0 {
			break
		}
		if 3*(unreachableStake+stakes[id]) < totalStake {
			unreachable, unreachableStake = append(unreachable, id), unreachableStake+stakes[id]
		}
	}
	return unreachable
}

// drawStallFaults adds reveals and restarts. Those of the last seconds decide the state that the healthy
// phase starts from, so they are drawn separately.
func (s *Scenario) drawStallFaults(random *rand.Rand, reachable []protocol.ValidatorID) {
	drawFault := func(at time.Duration) Fault {
		targets := slices.Clone(reachable)
		random.Shuffle(len(targets), func(i, j int) { targets[i], targets[j] = targets[j], targets[i] })
		return Fault{
			Kind:        choose(random, RevealQuorum, RevealQuorum, Crash),
			At:          at,
			Duration:    drawDuration(random, 2*time.Second),
			Targets:     targets[:choose(random, 1, 1+random.IntN(len(targets)), len(targets), len(targets))],
			Reveal:      Reveal(random.IntN(int(revealCount))),
			RevealsBody: random.IntN(2) == 0,
		}
	}
	for range choose(random, 0, 0, 1, 3, 10) {
		s.Faults = append(s.Faults, drawFault(s.StallAt+drawDuration(random, s.HealAt-s.StallAt)))
	}
	endingAt := max(s.StallAt, s.HealAt-drawDuration(random, 8*time.Second))
	if random.IntN(3) == 0 {
		// The honest validators cannot tell each other what the last reveals showed them.
		s.Faults = append(s.Faults, Fault{Kind: DropMessages, At: endingAt, Duration: s.HealAt, Targets: s.ListValidators(), Kinds: listMessageKinds()})
	}
	for range random.IntN(4) {
		s.Faults = append(s.Faults, drawFault(endingAt+drawDuration(random, s.HealAt-endingAt)))
	}
}

func listMessageKinds() (kinds []consensus.Kind) {
	for kind := range consensus.KindCount {
		kinds = append(kinds, kind)
	}
	return kinds
}
