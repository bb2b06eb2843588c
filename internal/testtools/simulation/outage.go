package simulation

import (
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
)

// A validator's driver checks its peers once in outageCheckInterval, and reports a silence of minOutageCheckCount checks.
const outageCheckInterval, minOutageCheckCount = 2 * time.Second, 3

// reportOutages delivers consensus.QuorumSilent until HealAt.
func (s *simulator) reportOutages() {
	if s.isHealed {
		return
	}
	for _, p := range s.processes {
		if p.core == nil || p.isPaused || p.hearsQuorum() {
			p.silentCheckCount = 0
		} else if p.silentCheckCount++; p.silentCheckCount >= minOutageCheckCount && p.core.MayShowHead() {
			p.handle(consensus.QuorumSilent{})
		}
	}
	s.schedule(outageCheckInterval, s.reportOutages)
}

func (p *process) hearsQuorum() bool {
	isHeard := func(peer *process) bool {
		return peer != nil && peer.core != nil && !peer.isPaused && !p.isCut(peer, p)
	}
	snapshot := p.getSnapshot(p.disk.height + 1)
	var stake uint64
	for _, validator := range snapshot.Validators {
		if peer := p.processes[validator.ID]; isHeard(peer) || isHeard(peer.twin) {
			stake += validator.Stake
		}
	}
	return snapshot.isQuorum(stake)
}
