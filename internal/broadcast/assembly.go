package broadcast

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	assemblyLifetime = 4 * time.Second
	// After retirementLifetime, a batcher itself may lower its replay filter: its sequence numbers
	// decrease if it restarts after its clock was set back.
	retirementLifetime = 30 * time.Second
	maxAssemblies      = 16384
	maxIncompleteBytes = 8 << 20 // for each batcher

	// invalidShardsPerSecond bounds the signature checks that one faulty sender can waste.
	invalidShardsPerSecond = 16
	// relayedShardsPerSecond, divided by the validator count, limits the shards that one validator
	// relays for one firm. It bounds the amplification by a batcher that assigns each shard many times.
	relayedShardsPerSecond = 48_000
	minRelayBurst          = 16
)

type assemblyState uint8

const (
	stateCollecting assemblyState = iota
	stateDecoding                 // a worker owns the codeword's buffers
	stateComplete
	stateRefused // not admitted, or not a codeword
)

// assembly is one broadcast with a valid signature.
type assembly struct {
	codeword
	root      node
	state     assemblyState
	startTime time.Time
	// completionTime is when the last needed shard arrived.
	completionTime time.Time

	held, relayed indexSet
	heldCount     int
	sources       []protocol.ValidatorID // senders of the held shards

	arrivalCount                         int // of first-attempt shards, also after completion
	firstArrivalTime, lastArrivalTime    time.Time
	firstQuartileTime, thirdQuartileTime time.Time
	arrived                              indexSet
	isMeasured, isLossRecorded           bool

	repairCount    int
	lastRepairTime time.Time

	outbound *outbound // nil unless this validator is the batcher
}

func (a *assembly) isUnfinished() bool { return a.state == stateCollecting || a.state == stateDecoding }

func (b *Broadcaster) handleShard(from protocol.ValidatorID, message []byte) {
	kind, sender, now := message[0], &b.peers[from], time.Now()
	s, err := parseShard(message)
	isAssignment := kind == kindAssign || kind == kindReassign
	if err != nil || isAssignment && from != s.batcher {
		b.recordInvalidShard(sender, now)
		return
	}
	a := b.assemblies[s.broadcastID]
	switch {
	case a == nil && sender.invalidLimiter != nil && sender.invalidLimiter.TokensAt(now) < 1:
		// Only a broadcast's first shard costs a signature check. The sender's other shards stay useful.
		return
	case a == nil && !b.canStartAssembly(&s.header, from, now):
		return
	case a != nil && (a.state == stateRefused || a.header != s.header):
		// Another header under one ID may be the batcher's equivocation, so it is not the sender's fault.
		return
	}
	shouldRelay := isAssignment && (a == nil || !a.relayed.has(s.index))
	shouldStore := a == nil || a.state == stateCollecting && !a.held.has(s.index)
	if shouldRelay || shouldStore {
		leaf := hashLeaf(b.config.Network, &s.header, s.index, s.data)
		root := s.computeRoot(b.config.Network, leaf)
		if a == nil {
			a = b.startAssembly(&s.header, root, now)
		}
		if a == nil || a.root != root {
			b.recordInvalidShard(sender, now)
			return
		}
		if a.state == stateRefused {
			return
		}
		if shouldRelay {
			b.relayShard(a, &s, message, now)
		}
		if shouldStore {
			b.storeShard(a, &s, leaf, from, now)
		}
	}
	b.recordArrival(a, s.index, kind, from, now)
}

func (b *Broadcaster) recordInvalidShard(sender *peer, now time.Time) {
	b.statistics.InvalidShards++
	if sender.invalidLimiter == nil {
		sender.invalidLimiter = rate.NewLimiter(invalidShardsPerSecond, invalidShardsPerSecond)
	}
	sender.invalidLimiter.AllowN(now, 1)
}

// recordArrival updates the measurements. A shard that was not needed is not verified: it could only
// make its sender look alive, which the sender can also do by relaying.
func (b *Broadcaster) recordArrival(a *assembly, index int, kind byte, from protocol.ValidatorID, now time.Time) {
	if kind == kindRelayed || kind == kindRepair {
		sender := &b.peers[from]
		b.shardNumber++
		sender.lastShardTime, sender.lastShardNumber, sender.hasMissedShard = now, b.shardNumber, false
		if a.outbound != nil {
			b.recordEcho(a, index, kind, from, now)
		}
	}
	if (kind == kindRelayed || kind == kindAssign) && !a.arrived.has(index) {
		a.arrived.add(index)
		a.arrivalCount++
		if 4*a.arrivalCount >= a.shardCount && a.firstQuartileTime.IsZero() {
			a.firstQuartileTime = now
		}
		if 4*a.arrivalCount > 3*a.shardCount && a.thirdQuartileTime.IsZero() {
			a.thirdQuartileTime = now
		}
		// An assignment takes one hop and says nothing about the spread of two-hop arrivals.
		if kind == kindRelayed {
			if a.firstArrivalTime.IsZero() {
				a.firstArrivalTime = now
			}
			a.lastArrivalTime = now
		}
	}
}

func (b *Broadcaster) canStartAssembly(h *header, from protocol.ValidatorID, now time.Time) bool {
	batcher := b.getPeer(h.batcher)
	return batcher != nil && batcher.validator != nil && len(b.assemblies) < maxAssemblies &&
		batcher.incompleteBytes+h.length <= maxIncompleteBytes &&
		(h.sequence > batcher.retiredSequence || from == h.batcher && now.After(batcher.retiredUntil))
}

// startAssembly returns nil if the signature is invalid.
func (b *Broadcaster) startAssembly(h *header, root node, now time.Time) *assembly {
	batcher := &b.peers[h.batcher]
	if !signature.Verify(batcher.validator.Keys.Signing, h.computeDigest(b.config.Network, root), h.signature) {
		return nil
	}
	if h.sequence <= batcher.retiredSequence {
		batcher.retiredSequence = 0
	}
	a := &assembly{codeword: codeword{header: *h}, root: root, state: stateRefused, startTime: now}
	if b.config.Admit(h.batcher, h.length) {
		a.codeword, a.state = newCodeword(*h), stateCollecting
		a.sources = make([]protocol.ValidatorID, 0, h.countDataShards())
		batcher.incompleteBytes += h.length
		b.congestion.addLoad(h.length, now)
		b.assemblies[h.broadcastID] = a
	} else {
		// A record of each refusal would let a flood fill the table. Retirement filters the other shards
		// without a signature check, and spares the batcher's admitted broadcasts, which are in the table.
		batcher.retireSequence(h.sequence, now)
	}
	return a
}

func (p *peer) retireSequence(sequence uint64, now time.Time) {
	p.retiredSequence, p.retiredUntil = max(p.retiredSequence, sequence), now.Add(retirementLifetime)
}

func (b *Broadcaster) retireAssembly(a *assembly, now time.Time) {
	batcher := &b.peers[a.batcher]
	if a.state == stateCollecting {
		batcher.incompleteBytes -= a.length
		b.statistics.AbandonedPayloads++
	}
	batcher.retireSequence(a.sequence, now)
	delete(b.assemblies, a.broadcastID)
}

func (b *Broadcaster) relayShard(a *assembly, s *shard, message []byte, now time.Time) {
	a.relayed.add(s.index)
	batcher := b.peers[a.batcher].validator
	if batcher == nil || b.shouldDropShard(a.batcher) {
		return
	}
	limiter := b.relayLimiters[batcher.Firm]
	if limiter == nil {
		limit := relayedShardsPerSecond / len(b.relays.order)
		limiter = rate.NewLimiter(rate.Limit(limit), limit+minRelayBurst)
		b.relayLimiters[batcher.Firm] = limiter
	}
	if !limiter.AllowN(now, 1) {
		return
	}
	b.buffer = append(b.buffer[:0], message...)
	b.buffer[0] = getRelayedKind(message[0])
	b.config.Messenger.Broadcast(transport.Data, b.buffer)
	b.statistics.RelayedShards++
}

func getRelayedKind(assignmentKind byte) byte {
	if assignmentKind == kindAssign {
		return kindRelayed
	}
	return kindRepair
}

func (b *Broadcaster) storeShard(a *assembly, s *shard, leaf node, from protocol.ValidatorID, now time.Time) {
	copy(a.getShard(s.index), s.data)
	a.tree.setLeaf(s.index, leaf)
	a.held.add(s.index)
	a.heldCount++
	a.sources = append(a.sources, from)
	if a.heldCount < a.countDataShards() {
		return
	}
	select {
	case b.decodeQueue <- a:
		a.state, a.completionTime = stateDecoding, now
	default:
		b.finishAssembly(a, stateRefused)
		b.statistics.AbandonedPayloads++
	}
}

func (b *Broadcaster) finishAssembly(a *assembly, state assemblyState) {
	b.peers[a.batcher].incompleteBytes -= a.length
	a.state, a.parity, a.sources = state, nil, nil
	if state == stateRefused {
		a.data, a.tree = nil, nil
	}
}

func (b *Broadcaster) runWorker() {
	for {
		select {
		case a := <-b.decodeQueue:
			b.decodeAssembly(a)
		case <-b.done:
			return
		}
	}
}

func (b *Broadcaster) decodeAssembly(a *assembly) {
	root, err := a.complete(b.config.Network, a.held)
	if err == nil && root != a.root {
		err = ErrNotCodeword
	}
	state, payload := stateComplete, a.data[:a.length:a.length]
	if err != nil {
		state, payload = stateRefused, nil
	}
	b.config.Deliver(a.batcher, payload, err)

	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.finishAssembly(a, state)
	b.congestion.recordDelay(time.Since(a.completionTime))
	if err == nil {
		b.statistics.DecodedPayloads++
	}
}
