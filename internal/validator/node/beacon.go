package node

import (
	"fmt"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// describeBeaconKey names the key that signs the next seed, and says whether the ledger waits for it.
func (n *node) describeBeaconKey(diagnosis *client.Diagnosis, status consensus.Status) {
	diagnosis.Beacon.LacksShares = n.lacksShares()
	height := n.ledger.Head().Header.Height
	set, err := n.sets.getForHeight(height)
	if err != nil {
		return // Consensus reports an unreadable snapshot.
	}
	beacon := &set.Snapshot().Beacon
	diagnosis.Beacon.KeyHash = keys.HashBeaconKey(beacon)
	diagnosis.Beacon.IsAbandoned = n.keys.Load().IsBeaconKeyAbandoned(beacon)
	if !n.isStalled() || height%uint64(n.parameters.EpochRounds) != 0 {
		return
	}
	// A validator that is behind or cut off lacks the seed because it lacks the block, which the others may have certified.
	// After a restart it shows no head before the next block, so the peers' status replies must do.
	if !status.HasStatusQuorum || diagnosis.LagBlocks > 0 || !protocol.IsStakeQuorum(diagnosis.ReachableStake, diagnosis.TotalStake) {
		return
	}
	allowsFallback := n.ledger.Head().Registry.Version.Rules().AllowsFallbackSeed
	var cause string
	switch {
	case diagnosis.Beacon.IsAbandoned && allowsFallback:
		cause = "This validator has abandoned beacon key %s, and the fallback seed needs over two thirds of stake to do the same."
	case diagnosis.Beacon.HasNextSeed:
		return
	case allowsFallback:
		cause = "The next epoch lacks its seed from beacon key %s. If its shares are lost, see 'dovetail node abandon-beacon-key --help'."
	default:
		cause = "The next epoch lacks its seed from beacon key %s. Its protocol version has no fallback seed, so the shares must be restored."
	}
	diagnosis.Causes = append(diagnosis.Causes, fmt.Sprintf(cause, diagnosis.Beacon.KeyHash))
}
