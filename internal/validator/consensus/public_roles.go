package consensus

import (
	"math"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// publicSnapshot is the part of Cryptography that the draw of collectors uses. It needs no key.
type publicSnapshot struct {
	Cryptography
	snapshot *protocol.Snapshot
}

func (p publicSnapshot) GetSnapshot() *protocol.Snapshot { return p.snapshot }

func (p publicSnapshot) GetTotalStake() (stake uint64) {
	for index := range p.snapshot.Validators {
		stake += p.snapshot.Validators[index].Stake
	}
	return stake
}

// GetSeedRoundPeriod returns the round-period that selects the collectors of the seed of epoch.
func GetSeedRoundPeriod(epoch uint64) RoundPeriod {
	return RoundPeriod{Round: epoch, Period: math.MaxUint32}
}

// ListFixedCollectors returns the validators that receive the first send of each message for the
// collectors of roundPeriod. Anyone who has snapshot can compute them.
func ListFixedCollectors(snapshot *protocol.Snapshot, roundPeriod RoundPeriod) []protocol.ValidatorID {
	return new(collectorRoute).takeTargets(&epochState{Cryptography: publicSnapshot{snapshot: snapshot}}, roundPeriod)
}
