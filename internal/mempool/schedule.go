package mempool

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/broadcast"
	"github.com/dovetail-clearing/dovetail/internal/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	termDuration   = 8 * time.Second
	candidateCount = 8
	// bytesPerBatcher is the network's byte rate for which one more batcher becomes active.
	bytesPerBatcher = 3e6
	// economyBatcherCount applies after congestion, because a batcher's own link is the first to fill.
	economyBatcherCount = 4

	// A network carries the small batches of maxSelfBatcherCount validators at once. At the peak load,
	// only about twice as many can each receive lightIngressByteRate.
	maxSelfBatcherCount  = 128
	lightIngressByteRate = 8 << 10
	lightNetworkByteRate = 256 << 10

	heartbeatInterval    = time.Second
	heartbeatTimeout     = 2500 * time.Millisecond
	localCongestionDelay = 3 * time.Second
)

// schedule is the public order of batchers. Each term has one stake-weighted draw, and the following
// terms' batchers are its substitutes. They send heartbeats, so a dead one is known before its term.
type schedule struct {
	term       uint64
	candidates []protocol.ValidatorID // distinct, preferred first
	// scheduled adds the previous term's batcher, for validators that are one block behind.
	scheduled []protocol.ValidatorID
}

func newSchedule(network protocol.Network, snapshot *protocol.Snapshot, term uint64) schedule {
	s, totalStake := schedule{term: term}, uint64(0)
	for index := range snapshot.Validators {
		totalStake += snapshot.Validators[index].Stake
	}
	if totalStake == 0 {
		return s
	}
	drawBatcher := func(term uint64) protocol.ValidatorID {
		digest := network.Digest("batcher", binary.BigEndian.AppendUint64(nil, term))
		point, index := binary.BigEndian.Uint64(digest[:])%totalStake, 0
		for ; point >= snapshot.Validators[index].Stake; index++ {
			point -= snapshot.Validators[index].Stake
		}
		return snapshot.Validators[index].ID
	}
	for offset := range uint64(candidateCount) {
		if id := drawBatcher(term + offset); !slices.Contains(s.candidates, id) {
			s.candidates = append(s.candidates, id)
		}
	}
	s.scheduled = append(slices.Clone(s.candidates), drawBatcher(term-1))
	return s
}

func (s *schedule) isScheduled(id protocol.ValidatorID) bool { return slices.Contains(s.scheduled, id) }

// computeTerm derives the term from the height, so that validators agree without clocks.
func (p *Pool) computeTerm() uint64 {
	return p.height / uint64(max(termDuration/p.config.RoundInterval, 1))
}

func (p *Pool) sendHeartbeat(now time.Time) {
	if p.isMember && now.Sub(p.lastHeartbeatTime) >= heartbeatInterval && slices.Contains(p.schedule.candidates, p.self) {
		p.lastHeartbeatTime = now
		message := []byte{kindHeartbeat, 0}
		if p.network.IsEconomizing {
			message[1] = 1
		}
		p.config.Messenger.Broadcast(transport.Data, message)
	}
}

func (p *Pool) handleHeartbeat(from protocol.ValidatorID, message []byte, now time.Time) {
	p.peers[from].lastHeartbeatTime = now
	switch {
	case len(message) != 2 || !slices.Contains(p.schedule.candidates, from):
	case message[1] == 1:
		p.lastCongestedHeartbeatTime = now
	default:
		p.lastNormalHeartbeatTime = now
	}
}

// discountLocalCongestion removes the congestion from status once the candidates' heartbeats have denied it
// for localCongestionDelay. Only this validator's link then loses packets, and refusing clients cures nothing.
func (p *Pool) discountLocalCongestion(status broadcast.Status, now time.Time) broadcast.Status {
	isDenied := now.Sub(p.lastNormalHeartbeatTime) < heartbeatTimeout && now.Sub(p.lastCongestedHeartbeatTime) > heartbeatTimeout
	if !status.IsEconomizing || !isDenied {
		p.lastUndisputedTime = now
	} else if now.Sub(p.lastUndisputedTime) > localCongestionDelay {
		status.Capacity, status.IsEconomizing = broadcast.MaxCapacity, false
	}
	return status
}

// shouldSpareBatchers reports whether to use more batchers and fewer copies. That is all that a peer's
// claim of congestion causes, since the claim may be false.
func (p *Pool) shouldSpareBatchers(now time.Time) bool {
	return p.network.IsEconomizing || now.Sub(p.lastCongestedHeartbeatTime) < heartbeatTimeout
}

// isBatcherUsable requires a scheduled id.
func (p *Pool) isBatcherUsable(id protocol.ValidatorID, now time.Time) bool {
	batcher := p.peers[id]
	isAlive := now.Sub(batcher.lastHeartbeatTime) < heartbeatTimeout || now.Sub(batcher.lastBatchTime) < heartbeatInterval
	return id == p.self || isAlive && !now.Before(batcher.suspectedUntil) && !now.Before(batcher.broadcastsIgnoredUntil)
}

// selectBatcher returns this validator's choice among the first healthy candidates, or itself.
func (p *Pool) selectBatcher(now time.Time) protocol.ValidatorID {
	var storage [candidateCount]protocol.ValidatorID
	active := slices.DeleteFunc(append(storage[:0], p.schedule.candidates...), func(id protocol.ValidatorID) bool { return !p.isBatcherUsable(id, now) })
	// What stopped a batcher may have stopped its substitutes, so those heard since then come first.
	isKnownAlive := func(id protocol.ValidatorID) bool {
		return id == p.self || p.peers[id].wasHeardAfter(p.ingress.failureTime)
	}
	if slices.ContainsFunc(active, isKnownAlive) {
		active = slices.DeleteFunc(active, func(id protocol.ValidatorID) bool { return !isKnownAlive(id) })
	}
	activeCount := 1 + int(p.quotas.rate.total/bytesPerBatcher)
	if p.shouldSpareBatchers(now) && !p.isLightNetwork() {
		activeCount = max(activeCount, economyBatcherCount)
	}
	active = active[:min(len(active), activeCount)]
	if len(active) == 0 && p.isLightIngress() {
		return p.schedule.candidates[int(p.self)%len(p.schedule.candidates)]
	}
	if len(active) == 0 || slices.Contains(active, p.self) {
		return p.self
	}
	return active[int(p.self)%len(active)]
}

// isLightIngress reports whether this validator may be one of many that each hold only a few
// transactions. Every broadcast costs every validator a signature check and several packets, so their
// own batches would cost the square of the validator count. They try every candidate first.
func (p *Pool) isLightIngress() bool {
	return len(p.peers) > maxSelfBatcherCount && p.quotas.localRate < lightIngressByteRate
}

// isLightNetwork reports whether many validators share a load that one batcher carries with ease. Their
// CPU time then follows the number of batches more than the bytes.
func (p *Pool) isLightNetwork() bool {
	return len(p.peers) > maxSelfBatcherCount && p.quotas.rate.total < lightNetworkByteRate
}

// selectNextCandidate returns the first usable candidate after previous, or else the next one. It
// starts at the first if previous is no candidate.
func (p *Pool) selectNextCandidate(previous protocol.ValidatorID, now time.Time) protocol.ValidatorID {
	candidates := p.schedule.candidates
	start := slices.Index(candidates, previous) + 1
	for offset := range candidates {
		if id := candidates[(start+offset)%len(candidates)]; id != previous && p.isBatcherUsable(id, now) {
			return id
		}
	}
	return candidates[start%len(candidates)]
}
