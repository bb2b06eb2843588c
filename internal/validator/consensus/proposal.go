package consensus

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/sortition"
)

// Ranks estimate, in thousandths, how many seats have a better priority. The best of a period has a rank
// above x seats with probability e^-x.
const (
	rankUnit = 1000
	// runnerUpRank is the rank from which a proposer sends no body, and in period 0 nothing, unless the better proposals fail.
	runnerUpRank = 5 * rankUnit
	// displaceableRank is the rank from which a better proposal exists in at least 40% of the periods.
	displaceableRank = rankUnit / 2
)

// maxCensoringBlocks bounds the validations spent on passing over blocks that omit an overdue batch. If
// the batch has reached no proposer, they all do.
const maxCensoringBlocks = 4

// maxCopiedProposalBytes fits one datagram on an ordinary path.
const maxCopiedProposalBytes = 1400

// proposerState is the local validator's secret part in a period.
type proposerState struct {
	hasDrawn   bool
	proof      protocol.VRFProof
	seats      Seats
	rank       uint64
	isBuilding bool
	// candidate is nil until the priority is broadcast.
	candidate   *candidate
	hasSentBody bool
}

// candidate is a verified priority.
type candidate struct {
	message  *Priority
	priority protocol.Hash
	rank     uint64
	block    *blockState
}

// advanceSelection applies rules 1 and 2.
func (c *Core) advanceSelection(r *round) {
	// A decided round still needs a committee quorum for its certificate.
	c.verifyDeferredVotes(r)
	if !c.isUndecided(r) || !c.startTimers(r) {
		return
	}
	if r.lock != nil {
		// Every validator does this, whatever its seats, so the requests reveal none.
		c.obtainBlock(r, r.ensureBlock(r.lock.Block))
	}
	if r.hasCurrentLock() {
		return
	}
	maySign := c.mayVote(r) && !r.period.isVotingSuppressed
	quorum := c.findQuorum(r)
	if maySign && (quorum != nil || c.hasReached(r.period.start)) {
		c.overlap.lastSelectionRound = max(c.overlap.lastSelectionRound, r.number)
	}
	if quorum == nil {
		for _, early := range r.period.quorums {
			c.scheduleTick(r.period.getStepStart(early.Quorum.Step))
		}
		if maySign {
			c.advanceOwnProposal(r)
		}
		c.verifyRunnersUp(r)
		c.obtainBestProposals(r)
		if c.pollTimer(r.period.getStepStart(protocol.MaxCommitteeStep - 1)) {
			if leader := c.findLeadingCandidate(r); leader != nil {
				c.obtainBlock(r, leader.block)
			}
		}
	} else {
		c.obtainBlock(r, r.ensureBlock(quorum.Block))
	}
	if maySign {
		c.advanceCommitteeVotes(r, quorum)
	}
}

func (c *Core) advanceOwnProposal(r *round) {
	p, own := r.period, &r.period.proposer
	if own.candidate != nil || !c.pollTimer(p.start) {
		return
	}
	if !own.hasDrawn {
		own.hasDrawn = true
		own.proof, own.seats = r.epoch.DrawSeats(r.buildDraw(sortition.RoleProposer, p.Period, 0))
		own.rank = c.estimateRank(sortition.Priority(c.network, own.seats.Result, own.seats.Count))
	}
	switch {
	case own.seats.Count == 0:
	case r.lock != nil:
		if block := r.ensureBlock(r.lock.Block); block.body != nil {
			c.propose(r, block)
		}
	case p.Period == 0 && !own.isBuilding && own.rank >= runnerUpRank && !c.needsRunnersUp(r):
	case !own.isBuilding && c.clock.isSet:
		own.isBuilding = true
		c.timing.startExecution(execution{RoundPeriod: p.RoundPeriod}, c.now)
		c.emit(BuildBlock{
			Parent:         r.parent,
			Ancestors:      c.listAncestorManifests(r),
			ParentHash:     r.parentHash,
			Period:         p.Period,
			Timestamp:      max(r.parent.Header.Timestamp+1, c.clock.getTime()),
			Proposer:       r.epoch.self.ID,
			ProposerProof:  own.proof,
			ProposerResult: own.seats.Result,
			SeedSignature:  *r.seedSignature,
		})
	}
}

func (c *Core) handleBlockBuilt(body *protocol.Block) {
	c.timing.finishExecution(execution{RoundPeriod: RoundPeriod{body.Header.Height, body.Header.Period}}, c.now)
	r := c.findRound(body.Header.Height)
	if r == nil || r.parentHash != body.Header.Parent || r.period.Period != body.Header.Period {
		return
	}
	if own := &r.period.proposer; own.isBuilding && own.candidate == nil && r.lock == nil && c.isUndecided(r) {
		block := r.ensureBlock(body.Header.Hash(c.network))
		block.body, block.validity = body, validityValid
		c.propose(r, block)
	}
}

func (c *Core) propose(r *round, block *blockState) {
	p, own := r.period, &r.period.proposer
	message := &Priority{RoundPeriod: p.RoundPeriod, Parent: r.parentHash, Block: block.hash, Proposer: r.epoch.self.ID, Proof: own.proof}
	message.Signature = r.epoch.Sign(message.Digest(c.network))
	own.candidate = c.addCandidate(r, message, own.seats)
	message.IsRunnerUp = own.candidate.rank >= runnerUpRank
	if message.IsRunnerUp {
		c.emit(Broadcast{message})
		return
	}
	c.emit(Broadcast{message})
	// A proposal includes its priority, so it is the better copy unless it needs several datagrams.
	switch proposal := c.broadcastOwnBody(r); {
	case !c.timing.isDelayLong():
	case len(EncodeMessage(proposal)) <= maxCopiedProposalBytes:
		c.scheduleCopies(Broadcast{proposal})
	default:
		c.scheduleCopies(Broadcast{message})
	}
}

func (c *Core) broadcastOwnBody(r *round) *Proposal {
	own := &r.period.proposer
	own.hasSentBody = true
	proposal := &Proposal{Priority: *own.candidate.message, Body: r.buildBody(own.candidate.block)}
	c.emit(Broadcast{proposal})
	return proposal
}

func (r *round) buildBody(block *blockState) Body {
	return Body{Block: *block.body, Timeout: r.period.justification, Lock: block.prepared}
}

// routeSelection returns the round that priority belongs to. It returns nil, and buffers e if it is
// early, unless that round's period, parent and seed are the local ones.
func (c *Core) routeSelection(e MessageReceived, priority *Priority) *round {
	r := c.findRound(priority.Round)
	if r != nil && r.period.RoundPeriod == priority.RoundPeriod && r.parentHash == priority.Parent && c.startTimers(r) {
		return r
	}
	// The parent of the current round is final, so only an overlapping round's can still change.
	if r != c.current || r.parentHash == priority.Parent {
		c.bufferMessage(e, priority.RoundPeriod)
	}
	return nil
}

func (c *Core) handlePriority(e MessageReceived, m *Priority) {
	r := c.routeSelection(e, m)
	if r == nil {
		return
	}
	p := r.period
	index := slices.IndexFunc(p.runnersUp, func(other *Priority) bool { return other.Proposer == m.Proposer })
	switch {
	case !m.IsRunnerUp || e.From != m.Proposer:
		c.acceptPriority(r, e.From, m)
	case index < 0 && len(p.runnersUp) < 8*int(c.parameters.ProposerSeats):
		p.runnersUp = append(p.runnersUp, m)
	case index < 0:
		// So many claims are not all genuine. Verification identifies the false ones.
		c.acceptPriority(r, e.From, m)
	case p.runnersUp[index].Block != m.Block:
		c.acceptPriority(r, e.From, p.runnersUp[index])
		c.acceptPriority(r, e.From, m)
	}
}

// acceptPriority verifies m unless it is known, and reports whether it is valid.
func (c *Core) acceptPriority(r *round, from protocol.ValidatorID, m *Priority) bool {
	p := r.period
	var previous *Priority
	for _, known := range p.candidates {
		if known.message.Proposer == m.Proposer {
			previous = known.message
		}
	}
	if previous != nil && (previous.Block == m.Block || r.epoch.equivocators.Contains(m.Proposer)) {
		return true
	}
	seats := r.epoch.VerifySeats(m.Proposer, r.buildDraw(sortition.RoleProposer, p.Period, 0), m.Proof)
	if seats.Count == 0 || !r.epoch.VerifySignature(m.Proposer, m.Digest(c.network), m.Signature) {
		c.recordFailure(from)
		return false
	}
	if previous != nil {
		c.recordEvidence(r.epoch, &Evidence{previous, m})
	} else {
		c.addCandidate(r, m, seats)
	}
	return true
}

func (c *Core) estimateRank(priority protocol.Hash) uint64 {
	return uint64(binary.BigEndian.Uint32(priority[:])) * uint64(c.parameters.ProposerSeats) * rankUnit >> 32
}

func (c *Core) addCandidate(r *round, message *Priority, seats Seats) *candidate {
	p := r.period
	added := &candidate{message: message, priority: sortition.Priority(c.network, seats.Result, seats.Count), block: r.ensureBlock(message.Block)}
	added.rank = c.estimateRank(added.priority)
	added.block.addHolder(message.Proposer)
	index, _ := slices.BinarySearchFunc(p.candidates, added, func(a, b *candidate) int { return bytes.Compare(a.priority[:], b.priority[:]) })
	p.candidates = slices.Insert(p.candidates, index, added)
	if len(p.candidates) == 1 {
		// A backlog makes blocks slow to build and to validate, and another period would only start over.
		p.awaitValidation(c.now)
	}
	// The local priority crosses no link, so it is a sample only for a validator that needs no peer.
	isRepresentative := !r.epoch.isSelf(message.Proposer) || r.epoch.isQuorum(r.epoch.self.Stake)
	switch {
	case p.Period > 0 || added.rank >= runnerUpRank || !isRepresentative:
	case c.buffer.isReplaying:
		p.earlyPriorityCount++
	default:
		p.hasDelaySample = true
		c.timing.addPriorityDelay(c.now - p.start)
	}
	return added
}

func (c *Core) handleProposal(e MessageReceived, m *Proposal) {
	header := &m.Body.Block.Header
	if r := c.findRound(m.Priority.Round); r != nil {
		if r == c.current && m.Body.Timeout != nil {
			c.acceptTimeoutQuorum(e.From, m.Body.Timeout)
		}
		if !c.loadSeed(r) {
			c.acceptSeed(e.From, &Seed{Epoch: r.epoch.number, Signature: header.SeedSignature})
		}
	}
	r := c.routeSelection(e, &m.Priority)
	if r == nil {
		return
	}
	candidateCount := len(r.period.candidates)
	if !c.acceptPriority(r, e.From, &m.Priority) || !c.handleBody(e.From, &m.Body) {
		return
	}
	if r.isPipelined && !m.Priority.IsRunnerUp && e.Size <= maxCopiedProposalBytes {
		c.timing.addProposalOrder(len(r.period.candidates) > candidateCount)
	}
	if !c.buffer.isReplaying && m.Body.Lock == nil {
		block := r.findBlock(m.Priority.Block)
		if block != nil && block.body == &m.Body.Block && header.Period < firstEmptyPeriod {
			block.arrivalTime = new(c.now)
		}
	}
}

// handleBody stores a body whose hash a priority or a quorum has named, and reports whether it is new.
func (c *Core) handleBody(from protocol.ValidatorID, m *Body) bool {
	r := c.findRound(m.Block.Header.Height)
	if r == nil {
		return false
	}
	// A lock may wait for the body, and the body may be unknown until a quorum of m names it.
	isNew := c.storeBody(r, from, &m.Block)
	// A peer may have sent the body, with an early quorum, while another parent was likely.
	if r != c.current || m.Block.Header.Parent != r.parentHash {
		return isNew
	}
	if m.Lock != nil {
		c.acceptLock(r, from, m.Lock)
	}
	if m.Timeout != nil {
		c.acceptTimeoutQuorum(from, m.Timeout)
	}
	return isNew || c.storeBody(r, from, &m.Block)
}

func (c *Core) storeBody(r *round, from protocol.ValidatorID, body *protocol.Block) bool {
	block := r.findBlock(body.Header.Hash(c.network))
	if block == nil || block.body != nil {
		return false
	}
	if body.Manifest.Hash(c.network) != body.Header.GetProposedManifestHash() {
		c.recordFailure(from)
		return false
	}
	block.body = body
	if body.Header.Parent != r.parentHash {
		block.validity = validityInvalid
	}
	if block.prepared.GetRank() > r.lock.GetRank() && r.decision == nil {
		c.adoptLock(r, block.prepared)
		// Status replies with this lock did not count, so they are requested again.
		c.restart.requestAt = 0
	}
	return true
}

func (c *Core) handleBlockValidated(e BlockValidated) {
	for _, r := range c.listRounds() {
		c.timing.finishExecution(execution{RoundPeriod{Round: r.number}, e.Hash}, c.now)
		if block := r.findBlock(e.Hash); block != nil && block.validity == validityPending {
			block.validity, block.omitsOverdueBatch = validityValid, e.OmitsOverdueBatch && block.body.Header.Period < firstReducedPeriod
			block.listsUndecodableBatch = e.ListsUndecodableBatch
			if e.Err != nil {
				block.validity = validityInvalid
			}
		}
	}
}

// isJustified reports whether block may be proposed in the period of r, given the quorums seen so far.
func (r *round) isJustified(block *blockState) bool {
	p := r.period
	return p.Period == 0 || p.justification != nil && block.prepared.GetRank() >= p.justification.GetReportedRank()
}

// isBlockRejected reports whether this validator must not vote for block. Only invalidity excludes a
// block that has a PrepareQuorum.
func (c *Core) isBlockRejected(r *round, block *blockState) bool {
	if block.validity == validityInvalid || r.hasOtherSeed(block) {
		return true
	}
	if block.body == nil || block.prepared != nil {
		return false
	}
	if block.listsUndecodableBatch || r.period.Period >= firstEmptyPeriod && !block.isEmpty() {
		return true
	}
	header := &block.body.Header
	if header.Period > r.period.Period || r.epoch.equivocators.Contains(header.Proposer) {
		return true
	}
	// With Rules.EmptiesLateBlocks, a block of a later period has no entry, so its age is harmless.
	if header.Period < firstEmptyPeriod && c.clock.isTooEarly(header.Timestamp) {
		return true
	}
	return header.Timestamp > r.parent.Header.Timestamp+1 && c.clock.isTooLate(header.Timestamp)
}

// isCandidateRejected also requires a new block to name the seat that proposes it. Headers are unsigned,
// so a proposer could otherwise choose among the revealed proofs for the seed accumulator.
func (c *Core) isCandidateRejected(r *round, candidate *candidate) bool {
	block, message := candidate.block, candidate.message
	if c.isBlockRejected(r, block) {
		return true
	}
	return block.prepared == nil && (r.epoch.equivocators.Contains(message.Proposer) ||
		block.body != nil && (block.body.Header.Proposer != message.Proposer || block.body.Header.Period != message.Period))
}

// needsRunnersUp reports whether the better proposals are absent or unusable.
func (c *Core) needsRunnersUp(r *round) bool {
	p := r.period
	if !c.pollTimer(p.start + p.timers.priority/2) {
		return false
	}
	for _, candidate := range p.candidates {
		if candidate.rank >= runnerUpRank || c.isCandidateRejected(r, candidate) || !r.isJustified(candidate.block) {
			continue
		}
		isUsable := candidate.block.validity == validityValid && !candidate.block.omitsOverdueBatch
		if isUsable || !c.pollTimer(p.getFallbackTime()) {
			return false
		}
	}
	return true
}

// verifyRunnersUp verifies the deferred priorities once they are needed.
func (c *Core) verifyRunnersUp(r *round) {
	p := r.period
	if len(p.runnersUp) == 0 || !c.needsRunnersUp(r) {
		return
	}
	for _, message := range p.runnersUp {
		c.acceptPriority(r, message.Proposer, message)
	}
	p.runnersUp = nil
}

// getFallbackTime returns the time from which a worse proposal is made ready for step 1, in case the
// best one is withheld.
func (p *period) getFallbackTime() time.Duration {
	return p.getStepStart(0) + (p.timers.step-p.timers.stepAdvance)/4
}

// obtainBestProposals pulls and validates proposals in priority order, as far as a committee could need
// them. It does not depend on the local committee seat.
func (c *Core) obtainBestProposals(r *round) {
	p := r.period
	allowedMissing, validationCount := 2, 0
	for step := uint8(1); step <= protocol.MaxCommitteeStep && c.pollTimer(p.getStepStart(step)); step++ {
		allowedMissing += 3
	}
	for _, candidate := range p.candidates {
		block := candidate.block
		if c.isCandidateRejected(r, candidate) {
			continue
		}
		if block.body == nil || !r.isJustified(block) {
			if c.pollTimer(p.start + p.timers.priority/2) {
				c.pullBlock(r, block, p.timers.priority/2, false)
			}
			if allowedMissing--; allowedMissing < 0 || r.isJustified(block) && !c.pollTimer(p.getFallbackTime()) {
				return
			}
			continue
		}
		if candidate.rank >= displaceableRank && !c.pollTimer(p.start+c.getDisplacementWait(p, candidate)) {
			return
		}
		if candidate == p.proposer.candidate && !p.proposer.hasSentBody {
			c.broadcastOwnBody(r)
		}
		c.validateBlock(r, block)
		// A slow validation may lack a withheld batch or only CPU time, so each further one waits longer.
		validationCount++
		isAcceptable := !block.omitsOverdueBatch || validationCount > maxCensoringBlocks
		if block.validity == validityValid && isAcceptable {
			return
		}
		nextValidationAt := max(p.getFallbackTime(), block.validationStart+time.Duration(validationCount)*p.timers.step/2)
		if block.validity == validityPending && !c.pollTimer(nextValidationAt) {
			return
		}
	}
}

// getDisplacementWait returns the time from the start of p for which a better proposal may save the work on candidate.
// In period 0, a validation begins as late as the vote of step 0 permits.
func (c *Core) getDisplacementWait(p *period, candidate *candidate) time.Duration {
	wait := p.timers.priority * time.Duration(min(candidate.rank, 2*rankUnit)) / (4 * rankUnit)
	if p.Period == 0 && candidate.block.validity == validityUnknown {
		wait = max(wait, p.timers.priority-c.timing.getValidationLead())
	}
	return wait
}

// obtainBlock pulls and validates a block that a quorum has named.
func (c *Core) obtainBlock(r *round, block *blockState) {
	if block.body == nil || !r.isJustified(block) && !r.hasCurrentLock() {
		c.pullBlock(r, block, 0, false)
	}
	if block.body != nil {
		c.validateBlock(r, block)
	}
}

func (c *Core) validateBlock(r *round, block *blockState) {
	if block.validity == validityUnknown {
		block.validity, block.validationStart = validityPending, c.now
		c.timing.startExecution(execution{RoundPeriod{Round: r.number}, block.hash}, c.now)
		c.emit(ValidateBlock{Hash: block.hash, Block: block.body, Parent: r.parent, Ancestors: c.listAncestorManifests(r), Holders: slices.Clone(block.holders)})
	}
}
