package consensus

import (
	"maps"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// lastSkippedPeriod is the last period that absent stake ends at once. Faulty stake can claim a restart at any time, and would
// otherwise drive a round to its periods with small blocks.
const lastSkippedPeriod = 1

// absence finds the periods that cannot succeed, because the quorum needs a validator whose restart fence forbids its votes. Its
// own timeout vote does not end such a period, unless it has a third of stake.
type absence struct {
	// silentPeers are those of the last PeersSilent that have sent no message since.
	silentPeers map[protocol.ValidatorID]bool
	// fences has the local round-period at each peer's last restart request. The fence of a needed peer is at least that.
	fences map[protocol.ValidatorID]RoundPeriod
	// isBlocking is the result for checkedPeriod, which is nil after a change.
	checkedPeriod *period
	isBlocking    bool
}

func (a *absence) setSilentPeers(peers []protocol.ValidatorID) {
	a.silentPeers, a.checkedPeriod = make(map[protocol.ValidatorID]bool, len(peers)), nil
	for _, id := range peers {
		a.silentPeers[id] = true
	}
}

func (a *absence) addSender(peer protocol.ValidatorID) {
	if a.silentPeers[peer] {
		delete(a.silentPeers, peer)
		a.checkedPeriod = nil
	}
}

func (a *absence) addRestart(peer protocol.ValidatorID, roundPeriod RoundPeriod) {
	if a.fences == nil {
		a.fences = make(map[protocol.ValidatorID]RoundPeriod)
	}
	a.fences[peer], a.checkedPeriod = roundPeriod, nil
}

// isBlockedByRestart reports whether fenced and silent peers together leave the current period without a quorum.
func (c *Core) isBlockedByRestart() bool {
	a, r := &c.absence, c.current
	if a.checkedPeriod == r.period {
		return a.isBlocking
	}
	maps.DeleteFunc(a.fences, func(_ protocol.ValidatorID, fence RoundPeriod) bool {
		return fence.Round+1+maxOverlappingRounds < r.number
	})
	var fencedStake, silentStake uint64
	for id, fence := range a.fences {
		if c.isFenced(fence, r.period.RoundPeriod) && !a.silentPeers[id] {
			fencedStake += r.epoch.getStake(id)
		}
	}
	if fencedStake > 0 {
		for id := range a.silentPeers {
			silentStake += r.epoch.getStake(id)
		}
	}
	a.checkedPeriod, a.isBlocking = r.period, silentStake > 0 && r.epoch.includesHonestStake(fencedStake+silentStake)
	return a.isBlocking
}
