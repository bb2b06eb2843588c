package simulation

import (
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
)

// A validator's driver checks its peers once in outageCheckInterval, and reports a silence of minOutageCheckCount checks.
const outageCheckInterval, minOutageCheckCount = 2 * time.Second, 3

// reportOutages delivers consensus.QuorumSilent and consensus.PeersSilent until HealAt.
func (s *simulator) reportOutages() {
	for _, p := range s.processes {
		p.reportSilentPeers()
	}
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

// reportSilentPeers counts a silence from the start of p at the earliest.
func (p *process) reportSilentPeers() {
	if p.core == nil || p.isPaused {
		return
	}
	var event consensus.PeersSilent
	hadSilentPeers := len(p.silentCheckCounts) > 0
	for _, validator := range p.getSnapshot(p.disk.height + 1).Validators {
		if peer := p.processes[validator.ID]; p.isHealed || p.hearsPeer(peer) || p.hearsPeer(peer.twin) {
			delete(p.silentCheckCounts, peer.id)
		} else if p.silentCheckCounts[peer.id]++; p.silentCheckCounts[peer.id] >= minOutageCheckCount {
			event.Peers = append(event.Peers, peer.id)
		}
	}
	if hadSilentPeers {
		p.handle(event)
	}
}

func (p *process) hearsPeer(peer *process) bool {
	return peer != nil && peer.core != nil && !peer.isPaused && !p.isCut(peer, p)
}

func (p *process) hearsQuorum() bool {
	snapshot := p.getSnapshot(p.disk.height + 1)
	var stake uint64
	for _, validator := range snapshot.Validators {
		if peer := p.processes[validator.ID]; p.hearsPeer(peer) || p.hearsPeer(peer.twin) {
			stake += validator.Stake
		}
	}
	return snapshot.isQuorum(stake)
}
