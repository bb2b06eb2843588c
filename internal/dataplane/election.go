package dataplane

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// Every validator has a secret ticket for each term. It reveals the ticket, and so becomes a batcher, only
// after it has heard too few better ones for a time that grows with its own rank. The best live tickets
// therefore win, and the successor of a dead batcher is unknown until it is needed.
const (
	termDuration = 8 * time.Second
	// batcherCount batchers are live. The best ones serve a lane each, and the others stand by.
	batcherCount = 4
	// laneRate is the payload, in bytes a second, for which one more lane opens. Few lanes keep batches large.
	laneRate = 4e6
	// previousTermFactor multiplies the rank of the previous term's tickets, which serve until better ones are heard.
	previousTermFactor = 16
	// Validators hear different tickets for a while. So a receiver also treats as elected the next
	// batcherCount tickets up to maxRunnerUpRank, and any batcher for electionGrace after it lost its place.
	maxRunnerUpRank = 64
	electionGrace   = 8 * time.Second

	// A heartbeat goes to every validator, so its interval grows with their number.
	minHeartbeatInterval, heartbeatIntervalPerValidator = 250 * time.Millisecond, 500 * time.Microsecond
	silenceMargin                                       = 400 * time.Millisecond
)

// TicketDraw identifies the VRF input of a term's tickets.
type TicketDraw struct {
	Term uint64
	// SeedHeight is the block whose epoch seed the draw uses: the first of the previous term.
	SeedHeight uint64
}

// ticket is a verified draw.
type ticket struct {
	isChecked, isValid bool
	term               uint64
	// rank is the expected number of validators with a better ticket.
	rank float64
}

// candidacy is the part of batcherState that the election owns.
type candidacy struct {
	// tickets has the previous, current and next term, each at its number modulo 3.
	tickets       [3]ticket
	isCandidate   bool // it is in election.candidates
	lastHeardTime time.Duration
	// isSuspectedDead is set when it alone leaves a QueueQuery unanswered.
	isSuspectedDead bool
	electedUntil    time.Duration
	report          Report
}

type election struct {
	// candidates have revealed a ticket that has not expired.
	candidates []*peer
	// batchers are the best live candidates, in order.
	batchers []*peer
	// firstBatcher is the first of batchers at the latest maintenance.
	firstBatcher *peer

	ownTicket ticket
	ownProof  protocol.VRFProof
	// revealed is the heartbeat of this validator's latest revealed ticket, or nil.
	revealed *Heartbeat
	// shortageTime is since when too few tickets better than ownTicket are live, or never.
	shortageTime      time.Duration
	nextHeartbeatTime time.Duration
}

func (c *Core) countTermBlocks() uint64 { return uint64(max(termDuration/c.config.RoundInterval, 1)) }

func (c *Core) getTerm() uint64 { return c.ledger.height / c.countTermBlocks() }

func (c *Core) newTicketDraw(term uint64) TicketDraw {
	return TicketDraw{Term: term, SeedHeight: (max(term, 1) - 1) * c.countTermBlocks()}
}

// computeRank draws from an exponential distribution, so the best rank falls to each validator in
// proportion to its stake, however that stake is split.
func (c *Core) computeRank(validator *protocol.Validator, result protocol.Hash) float64 {
	uniform := (float64(binary.BigEndian.Uint64(result[:])>>11) + 1) / (1 << 53)
	return -math.Log(uniform) * float64(c.totalStake) / float64(validator.Stake)
}

// getEffectiveRank returns +Inf without a ticket of the current or previous term.
func (c *Core) getEffectiveRank(p *peer) float64 {
	rank, term := math.Inf(1), c.getTerm()
	for _, t := range p.asBatcher.tickets {
		if t.isValid && t.term == term {
			rank = min(rank, t.rank)
		} else if t.isValid && t.term+1 == term {
			rank = min(rank, t.rank*previousTermFactor)
		}
	}
	return rank
}

func (c *Core) computeHeartbeatInterval() time.Duration {
	return minHeartbeatInterval + time.Duration(c.countValidators())*heartbeatIntervalPerValidator
}

func (c *Core) isBatcherLive(p *peer) bool {
	if p.validator == nil || p.asBatcher.isSuspectedDead || p.stallPenalty.isActive(c.now) {
		return false
	}
	return c.now-p.asBatcher.lastHeardTime < 2*c.computeHeartbeatInterval()+silenceMargin
}

func (c *Core) isElected(p *peer) bool { return p.asBatcher != nil && c.now < p.asBatcher.electedUntil }

// recordBatcherSignal notes a heartbeat or the start of a broadcast.
func (c *Core) recordBatcherSignal(p *peer, report Report) {
	state := p.asBatcher
	wasLive := c.isBatcherLive(p)
	state.lastHeardTime, state.isSuspectedDead, state.report = c.now, false, report
	if !wasLive {
		state.unansweredSince = never
	}
	if report.IsCongested && c.isElected(p) {
		c.window.lastReportedCongestionTime = c.now
	}
	if !wasLive && state.isCandidate {
		c.rankCandidates()
	}
}

func (c *Core) handleHeartbeat(sender *peer, heartbeat *Heartbeat) {
	if term := c.getTerm(); heartbeat.Term <= term+1 && heartbeat.Term+1 >= term {
		state := sender.obtainBatcherState()
		c.recordBatcherSignal(sender, heartbeat.Report)
		// Each sender costs one verification for each term.
		if t := &state.tickets[heartbeat.Term%3]; !t.isChecked || t.term != heartbeat.Term {
			result, isValid := c.config.Environment.VerifyTicket(sender.validator, c.newTicketDraw(heartbeat.Term), heartbeat.Proof)
			*t = ticket{isChecked: true, isValid: isValid, term: heartbeat.Term, rank: c.computeRank(sender.validator, result)}
			c.addCandidate(sender)
		}
	}
	if heartbeat.Probe != nil {
		c.acknowledgeHeldBatches(sender, heartbeat.Probe.HashPrefixes)
	}
}

func (c *Core) addCandidate(p *peer) {
	if !p.asBatcher.isCandidate {
		p.asBatcher.isCandidate = true
		c.election.candidates = append(c.election.candidates, p)
	}
	c.rankCandidates()
}

func (c *Core) rankCandidates() {
	e, term := &c.election, c.getTerm()
	e.candidates = slices.DeleteFunc(e.candidates, func(p *peer) bool {
		state := p.asBatcher
		state.isCandidate = slices.ContainsFunc(state.tickets[:], func(t ticket) bool { return t.isValid && t.term+1 >= term })
		if !state.isCandidate {
			state.routes = nil
		}
		return !state.isCandidate
	})
	e.batchers = e.batchers[:0]
	for _, p := range e.candidates {
		if c.isBatcherLive(p) && !p.broadcastPenalty.isActive(c.now) && !math.IsInf(c.getEffectiveRank(p), 1) {
			e.batchers = append(e.batchers, p)
		}
	}
	slices.SortFunc(e.batchers, func(a, b *peer) int { return cmp.Compare(c.getEffectiveRank(a), c.getEffectiveRank(b)) })
	for index, p := range e.batchers[:min(len(e.batchers), 2*batcherCount)] {
		if index < batcherCount || c.getEffectiveRank(p) <= maxRunnerUpRank {
			p.asBatcher.electedUntil = c.now + electionGrace
		}
	}
	e.batchers = e.batchers[:min(len(e.batchers), batcherCount)]
}

// countLanes returns the number of batchers that serve a lane, or 1 if there is none.
func (c *Core) countLanes() int {
	return max(min(1+int(c.ledger.load/laneRate), len(c.election.batchers)), 1)
}

func (c *Core) getLaneBatchers() []*peer {
	return c.election.batchers[:min(c.countLanes(), len(c.election.batchers))]
}

func (c *Core) maintainElection() {
	c.addLoad(0)
	e := &c.election
	if c.self == nil || c.subscription.isLagging {
		e.shortageTime = never
		c.rankCandidates()
		return
	}
	if e.revealed != nil {
		c.self.obtainBatcherState().lastHeardTime = c.now
	}
	c.rankCandidates()
	c.considerRevealingTicket()
	if len(e.batchers) > 0 && e.batchers[0] != e.firstBatcher {
		if e.batchers[0] == c.self && e.firstBatcher != nil && !c.isBatcherLive(e.firstBatcher) {
			c.announceTurn()
		}
		e.firstBatcher = e.batchers[0]
	}
	if c.now >= e.nextHeartbeatTime && c.needsHeartbeat() {
		c.sendHeartbeat(c.buildProbe(), c.computeHeartbeatInterval())
	}
}

func (c *Core) considerRevealingTicket() {
	e, term := &c.election, c.getTerm()
	if !e.ownTicket.isChecked || e.ownTicket.term != term {
		proof, result, isProven := c.config.Environment.ProveTicket(c.newTicketDraw(term))
		e.ownTicket = ticket{isChecked: true, isValid: isProven, term: term, rank: c.computeRank(c.self.validator, result)}
		e.ownProof, e.shortageTime = proof, never
	}
	isRevealed := e.revealed != nil && e.revealed.Term == term
	hasShortage := len(e.batchers) < batcherCount || c.getEffectiveRank(e.batchers[batcherCount-1]) > e.ownTicket.rank
	if isRevealed || !e.ownTicket.isValid || !hasShortage {
		e.shortageTime = never
		return
	}
	// Each doubling of the rank waits for about one more hop and a half, in which a better ticket arrives.
	e.shortageTime = min(e.shortageTime, c.now)
	if c.now-e.shortageTime < scaleDuration(c.getBaseDelay()/2, math.Log2(e.ownTicket.rank/batcherCount)) {
		return
	}
	e.revealed, e.shortageTime = &Heartbeat{Term: term, Proof: e.ownProof}, never
	state := c.self.obtainBatcherState()
	state.tickets[term%3], state.lastHeardTime = e.ownTicket, c.now
	c.addCandidate(c.self)
	c.counters.RevealedTickets++
	c.announceTurn()
}

// announceTurn precedes a turn as batcher. Its cause may be a partition, so a validator that is not sending
// already asks whether a quorum hears it. The heartbeat is soon repeated, because a validator that misses a new
// ticket would refuse the broadcasts.
func (c *Core) announceTurn() {
	probe := c.buildProbe()
	if len(c.window.flights) == 0 {
		c.window.responders, c.window.isQuorumSilent, probe = stakeSet{}, true, new(Acknowledgment)
	}
	c.sendHeartbeat(probe, 0)
}

func (c *Core) needsHeartbeat() bool {
	if c.election.revealed == nil {
		return false
	}
	return slices.Contains(c.election.batchers, c.self) || c.isElected(c.self) && !c.batcher.queue.isEmpty()
}

func (c *Core) sendHeartbeat(probe *Acknowledgment, nextInterval time.Duration) {
	heartbeat := *c.election.revealed
	heartbeat.Report, heartbeat.Probe = c.buildReport(), probe
	c.emit(Broadcast{Message: &heartbeat})
	c.election.nextHeartbeatTime = c.now + max(nextInterval, busyMaintenanceInterval)
}
