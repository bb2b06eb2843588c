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

// GetSeedPosition returns the position that selects the collectors of the seed of epoch.
func GetSeedPosition(epoch uint64) Position { return Position{Round: epoch, Period: math.MaxUint32} }

// ListFixedCollectors returns the validators that receive the first send of each message for the
// collectors of position. Anyone who has snapshot can compute them.
func ListFixedCollectors(snapshot *protocol.Snapshot, position Position) []protocol.ValidatorID {
	return new(collectorRoute).takeTargets(&epochState{Cryptography: publicSnapshot{snapshot: snapshot}}, position)
}
