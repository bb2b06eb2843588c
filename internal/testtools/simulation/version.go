package simulation

import (
	"math/rand/v2"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// getVersionOfEpoch rises by one in each epoch from ActivationEpoch on, unless the run starts at the latest version.
func (s *simulator) getVersionOfEpoch(epoch uint64) protocol.Version {
	version := s.InitialVersion
	for next := s.ActivationEpoch; version != protocol.GetLatestVersion() && (next <= epoch || s.ActivationEpoch == 0); next++ {
		version = version.Next()
	}
	return version
}

func (s *simulator) getVersion(height uint64) protocol.Version {
	return s.getVersionOfEpoch(s.Parameters.GetEpoch(height))
}

// lacksVersion reports whether p cannot execute height. As a real validator does, it then stops once the
// block before is durable. Until then it takes part in the overlapping round, and finds its blocks invalid.
func (p *process) lacksVersion(height uint64) bool {
	return p.isOutdated && p.getVersion(height) != p.InitialVersion
}

func (p *process) upgrade(downtime time.Duration) {
	p.stop()
	p.isOutdated = false
	p.schedule(downtime, p.start)
}

// drawActivation makes half of the runs start at version 1. Any share of stake may be outdated, so some runs
// wait at the activation until upgrades give the new version a quorum.
func (s *Scenario) drawActivation(random *rand.Rand) {
	if s.ActivationEpoch = choose[uint64](random, 0, 0, 0, 1, 1, 2); s.ActivationEpoch == 0 {
		return
	}
	s.Parameters.EpochRounds = min(s.Parameters.EpochRounds, 5)
	firstHeight := s.Parameters.GetFirstHeight(s.ActivationEpoch)
	s.HealthyRounds = max(s.HealthyRounds, firstHeight)
	// One more fault begins shortly before the activation would be certified without faults.
	fault := s.drawFault(random)
	fault.At = s.StartSpread + time.Duration(firstHeight-2)*time.Duration(s.Parameters.RoundIntervalMillis)*millisecond + drawDuration(random, 4*time.Second)
	s.Faults, s.HealAt = append(s.Faults, fault), max(s.HealAt, fault.At+fault.Duration)
	s.Outdated = s.SelectStake(random.Uint64(), choose(random, 0, 1.0/3, 1.0/3, 0.6, 1.1))
	for _, id := range s.Outdated {
		if random.IntN(3) > 0 {
			s.Faults = append(s.Faults, Fault{Kind: Upgrade, At: drawDuration(random, s.HealAt), Duration: drawDuration(random, 2*time.Second), Targets: []protocol.ValidatorID{id}})
		}
	}
}
