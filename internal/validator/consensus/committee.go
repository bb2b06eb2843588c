package consensus

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/sortition"
)

// aggregatorSeats is the expected number of a committee's seats that also aggregate stake votes.
const aggregatorSeats = 12

// committeeStep holds the votes of one committee.
type committeeStep struct {
	hasDrawn bool
	votes    map[protocol.ValidatorID]*CommitteeVote
	tallies  []*tally
	// deferred holds unverified votes, at most one of each member; see deferCommitteeVote.
	deferred []*CommitteeVote
	// isSplit means that a vote named another block than firstVote before the quorum.
	firstVote *CommitteeVote
	isSplit   bool
}

// tally holds one step's votes for one block.
type tally struct {
	block protocol.Hash
	seats uint32
	// votes have verified signatures. Those of unverified wait until the seats reach the threshold, because a batch costs
	// less. Their links have authenticated the senders, so only a certificate needs the signatures.
	votes      []protocol.CommitteeSignature
	unverified []unverifiedVote
}

type unverifiedVote struct {
	*CommitteeVote
	seatCount uint32
}

func (s *committeeStep) ensureTally(block protocol.Hash) *tally {
	for _, t := range s.tallies {
		if t.block == block {
			return t
		}
	}
	s.tallies = append(s.tallies, &tally{block: block})
	return s.tallies[len(s.tallies)-1]
}

func (r *round) getCommitteeRole(period uint32, step uint8) sortition.Role {
	return sortition.GetCommitteeRole(r.epoch.rules, period, step)
}

func (r *round) buildCommitteeDraw(period uint32, step uint8) sortition.Draw {
	return r.buildDraw(r.getCommitteeRole(period, step), period, step)
}

// getCommitteeSeats returns the expected seats of step in the period of r.
func (c *Core) getCommitteeSeats(r *round, step uint8) uint32 {
	return r.getCommitteeRole(r.period.Period, step).GetExpectedSeats(&c.parameters)
}

func (c *Core) getCommitteeThreshold(r *round, period uint32, step uint8) uint32 {
	return r.getCommitteeRole(period, step).GetThreshold(&c.parameters)
}

// selectsAggregator reports whether any of seats, in the committee of step, is an aggregator's.
func (c *Core) selectsAggregator(r *round, step uint8, seats Seats) bool {
	for index := range seats.Count {
		digest := c.network.Digest("aggregator", seats.Result[:], binary.BigEndian.AppendUint32(nil, index))
		if binary.BigEndian.Uint64(digest[:])%uint64(c.getCommitteeSeats(r, step)) < aggregatorSeats {
			return true
		}
	}
	return false
}

// findQuorum returns the period's first committee quorum that counts, or nil.
func (c *Core) findQuorum(r *round) *CommitteeQuorum {
	for _, quorum := range r.period.quorums {
		if c.hasReachedStep(r.period, quorum.Quorum.Step) && !c.isBlockRejected(r, r.findBlock(quorum.Block)) {
			return quorum
		}
	}
	return nil
}

// advanceCommitteeVotes applies rule 2. A member that has not voted when its own step reaches quorum
// still adds its vote, because peers may have lost some of the others.
func (c *Core) advanceCommitteeVotes(r *round, quorum *CommitteeQuorum) {
	p := r.period
	if quorum != nil {
		step := quorum.Quorum.Step
		for _, candidate := range p.candidates {
			if !p.steps[step].hasDrawn && candidate.block.hash == quorum.Block && candidate.block.validity == validityValid && r.isJustified(candidate.block) {
				c.castCommitteeVote(r, step, candidate)
			}
		}
		return
	}
	for step := uint8(0); step <= protocol.MaxCommitteeStep && c.pollTimer(p.getStepStart(step)); step++ {
		if p.steps[step].hasDrawn {
			continue
		}
		if choice := c.chooseCandidate(r, step); choice != nil && (step < protocol.MaxCommitteeStep || c.isLastVoteDue(r, choice)) {
			c.castCommitteeVote(r, step, choice)
			if p.Period > 0 && step == protocol.MaxCommitteeStep {
				// A block is validated, so only the votes of the last committee are left to wait for.
				p.end = min(p.end, c.now+2*p.timers.step)
			}
		}
	}
}

// isLastVoteDue keeps the last step for the repair of a split. After a slow execution every step has started, and each
// validator would otherwise vote in all of them at once, for the one block that it has executed. See journal/decisions/capacity.md.
func (c *Core) isLastVoteDue(r *round, choice *candidate) bool {
	p := r.period
	// The other proposers' executions take about as long as the one that delayed the first vote.
	delay := min(max(p.firstVoteTime-p.start, 2*p.timers.step), p.timers.validation/2)
	mayGainVotes := func(better *candidate) bool {
		return better.block.validity != validityUnknown && !c.isCandidateRejected(r, better)
	}
	if slices.ContainsFunc(p.candidates[:slices.Index(p.candidates, choice)], mayGainVotes) {
		delay = p.timers.validation * 3 / 4
	}
	var tick uint8 = lastStepTick
	if leader := c.findLeadingCandidate(r); leader != nil && leader != choice {
		tick, delay = fetchTick, p.timers.validation*3/4
	}
	return c.pollTimer(p.delayUntilTick(p.firstVoteTime+delay+c.getExtension(p)/2, tick))
}

// findLeadingCandidate returns the acceptable proposal that came nearest to the threshold before the last step, or else the best
// one, or nil. The last step prefers it, because the others may be unable to get the batches of a slow validator's better proposal.
func (c *Core) findLeadingCandidate(r *round) (leader *candidate) {
	p := r.period
	var leaderPercent uint32
	for _, candidate := range p.candidates {
		var percent uint32
		for step := range protocol.MaxCommitteeStep {
			for _, t := range p.steps[step].tallies {
				if t.block == candidate.block.hash {
					percent = max(percent, 100*t.seats/c.getCommitteeThreshold(r, p.Period, uint8(step)))
				}
			}
		}
		if (leader == nil || percent > leaderPercent) && !c.isCandidateRejected(r, candidate) && r.isJustified(candidate.block) {
			leader, leaderPercent = candidate, percent
		}
	}
	return leader
}

// chooseCandidate returns the proposal to vote for, or nil. Step 0 waits for the best proposal; later
// steps take the best validated one.
func (c *Core) chooseCandidate(r *round, step uint8) *candidate {
	if step == protocol.MaxCommitteeStep {
		if leader := c.findLeadingCandidate(r); leader != nil && leader.block.validity == validityValid {
			return leader
		}
	}
	for _, candidate := range r.period.candidates {
		block := candidate.block
		switch {
		case c.isCandidateRejected(r, candidate) || !r.isJustified(block):
		case block.validity != validityValid:
			if step == 0 {
				return nil
			}
		case !block.omitsOverdueBatch || block.prepared != nil || step > 0:
			return candidate
		}
	}
	return nil
}

func (c *Core) castCommitteeVote(r *round, step uint8, choice *candidate) {
	p := r.period
	// Each validator's first draw can make it an aggregator, so a period has the expected number. More would add packets to a late round.
	mayAggregate := p.firstVoteTime == 0 || p.Period > 0 || len(p.aggregators) < aggregatorSeats/2
	p.steps[step].hasDrawn, p.firstVoteTime = true, cmp.Or(p.firstVoteTime, c.now)
	proof, seats := r.epoch.DrawSeats(r.buildCommitteeDraw(p.Period, step))
	if seats.Count == 0 {
		return
	}
	vote := &CommitteeVote{Priority: *choice.message, Step: step, IsAggregator: mayAggregate && c.selectsAggregator(r, step, seats)}
	vote.Validator, vote.Proof = r.epoch.self.ID, proof
	vote.Signature = r.epoch.Sign(vote.Digest(c.network))
	if c.timing.contention.IsContended() {
		// Committee votes are most of a round's packets, so their copies would cost more time than they save.
		c.emit(Broadcast{vote})
	} else {
		c.broadcastWithCopies(vote)
	}
	p.isAggregator = p.isAggregator || vote.IsAggregator
	c.countCommitteeVote(r, vote, seats)
	c.repeatAdvance()
}

func (c *Core) handleCommitteeVote(e MessageReceived, m *CommitteeVote) {
	if e.From != m.Validator || m.Step > protocol.MaxCommitteeStep {
		c.recordFailure(e.From)
		return
	}
	r := c.routeSelection(e, &m.Priority)
	if r == nil || r.isApplying || r.epoch.equivocators.Contains(m.Validator) {
		return
	}
	if !c.deferCommitteeVote(r, m) {
		c.acceptCommitteeVote(r, m)
	}
}

// acceptCommitteeVote verifies and counts m, which its signer sent, unless it adds nothing.
func (c *Core) acceptCommitteeVote(r *round, m *CommitteeVote) {
	p, step := r.period, &r.period.steps[m.Step]
	if previous := step.votes[m.Validator]; previous != nil && previous.Signature != m.Signature {
		// One of the two is invalid, or they are evidence.
		c.verifyTally(r, step, step.ensureTally(previous.Priority.Block))
	}
	if previous := step.votes[m.Validator]; previous != nil {
		if previous.Priority.Block != m.Priority.Block {
			c.handleEvidence(m.Validator, &Evidence{previous, m})
		}
		return
	}
	// After the quorum, a vote matters only if it announces an aggregator.
	isNeeded := c.findQuorum(r) == nil
	if !isNeeded && (!m.IsAggregator || slices.Contains(p.aggregators, m.Validator)) {
		return
	}
	seats := r.epoch.VerifySeats(m.Validator, r.buildCommitteeDraw(p.Period, m.Step), m.Proof)
	switch {
	case seats.Count == 0 || m.IsAggregator && !c.selectsAggregator(r, m.Step, seats):
		c.recordFailure(m.Validator)
	case !isNeeded:
		c.addAggregator(r, m.Validator)
	case c.acceptPriority(r, m.Validator, &m.Priority):
		c.countCommitteeVote(r, m, seats)
	}
}

func (c *Core) countCommitteeVote(r *round, vote *CommitteeVote, seats Seats) {
	p, step := r.period, &r.period.steps[vote.Step]
	if step.votes == nil {
		step.votes = make(map[protocol.ValidatorID]*CommitteeVote)
	}
	if step.votes[vote.Validator] != nil {
		return
	}
	step.votes[vote.Validator] = vote
	c.recordSplit(p, vote)
	if vote.IsAggregator {
		c.addAggregator(r, vote.Validator)
	}
	if block := r.findBlock(vote.Priority.Block); block != nil {
		block.addHolder(vote.Validator)
	}
	t, threshold := step.ensureTally(vote.Priority.Block), c.getCommitteeThreshold(r, p.Period, vote.Step)
	if t.seats >= threshold {
		return
	}
	t.unverified, t.seats = append(t.unverified, unverifiedVote{vote, seats.Count}), t.seats+seats.Count
	if t.seats < threshold {
		return
	}
	c.verifyTally(r, step, t)
	if t.seats >= threshold {
		slices.SortFunc(t.votes, func(a, b protocol.CommitteeSignature) int { return int(a.Validator) - int(b.Validator) })
		quorum := protocol.CommitteeQuorum{Period: p.Period, Step: vote.Step, Votes: t.votes}
		c.addCommitteeQuorum(r, &CommitteeQuorum{Round: r.number, Parent: r.parentHash, Block: t.block, Quorum: quorum})
	}
}

// verifyTally verifies the remaining signatures of t, and removes the votes with invalid ones from step.
func (c *Core) verifyTally(r *round, step *committeeStep, t *tally) {
	if len(t.unverified) == 0 {
		return
	}
	digest, signatures := t.unverified[0].Digest(c.network), make([]protocol.CommitteeSignature, len(t.unverified))
	for index, vote := range t.unverified {
		signatures[index] = vote.CommitteeSignature
	}
	areAllValid := r.epoch.VerifySignatures(digest, signatures)
	for _, vote := range t.unverified {
		if areAllValid || r.epoch.VerifySignature(vote.Validator, digest, vote.Signature) {
			t.votes = append(t.votes, vote.CommitteeSignature)
			continue
		}
		t.seats -= vote.seatCount
		delete(step.votes, vote.Validator)
		c.recordFailure(vote.Validator)
	}
	t.unverified = nil
}

// recordSplit counts the periods whose step 0 votes name several blocks.
func (c *Core) recordSplit(p *period, vote *CommitteeVote) {
	switch step := &p.steps[0]; {
	case vote.Step > 0 || step.isSplit || len(p.quorums) > 0:
	case step.firstVote == nil:
		step.firstVote = vote
	case step.firstVote.Priority.Block != vote.Priority.Block:
		step.isSplit = true
		c.counters.CommitteeSplits++
	}
}

// addAggregator sends a newly heard aggregator the stake vote that it has missed.
func (c *Core) addAggregator(r *round, id protocol.ValidatorID) {
	p := r.period
	if slices.Contains(p.aggregators, id) {
		return
	}
	p.aggregators = append(p.aggregators, id)
	if p.commit.message != nil {
		c.sendToAggregators(r.epoch, p.commit.message, id)
	} else if p.prepare.message != nil {
		c.sendToAggregators(r.epoch, p.prepare.message, id)
	}
}

func (c *Core) addCommitteeQuorum(r *round, m *CommitteeQuorum) {
	if block := r.ensureBlock(m.Block); block.committee == nil {
		block.committee = m
	}
	p := r.period
	if m.Quorum.Period != p.Period {
		return
	}
	if len(p.quorums) == 0 {
		c.counters.QuorumsByStep[m.Quorum.Step]++
		if p.steps[0].isSplit {
			c.counters.SplitRepairsByStep[m.Quorum.Step]++
		}
	}
	p.quorums = append(p.quorums, m)
}

func (c *Core) handleCommitteeQuorum(from protocol.ValidatorID, m *CommitteeQuorum) {
	r := c.current
	if m.Round != r.number || m.Parent != r.parentHash || !c.startTimers(r) {
		return
	}
	p := r.period
	completesCertificate := r.decision != nil && r.decision.Block == m.Block && r.ensureBlock(m.Block).committee == nil && !r.isAfterDecision(m)
	isNew := m.Quorum.Period == p.Period && c.findQuorum(r) == nil &&
		!slices.ContainsFunc(p.quorums, func(known *CommitteeQuorum) bool { return known.Block == m.Block && known.Quorum.Step <= m.Quorum.Step })
	if !completesCertificate && !isNew {
		return
	}
	if !c.verifyCommitteeQuorum(r, m) {
		c.recordFailure(from)
		return
	}
	c.addCommitteeQuorum(r, m)
	r.ensureBlock(m.Block).addHolder(from)
}

func (c *Core) verifyCommitteeQuorum(r *round, m *CommitteeQuorum) bool {
	quorum := &m.Quorum
	if quorum.Step > protocol.MaxCommitteeStep {
		return false
	}
	draw := r.buildCommitteeDraw(quorum.Period, quorum.Step)
	digest := c.network.DigestCommitteeVote(m.Round, quorum.Period, quorum.Step, m.Parent, m.Block)
	var seatCount uint32
	for index, vote := range quorum.Votes {
		if index > 0 && vote.Validator <= quorum.Votes[index-1].Validator {
			return false
		}
		seats := r.epoch.VerifySeats(vote.Validator, draw, vote.Proof)
		if seats.Count == 0 {
			return false
		}
		seatCount += seats.Count
	}
	return seatCount >= c.getCommitteeThreshold(r, quorum.Period, quorum.Step) && r.epoch.VerifySignatures(digest, quorum.Votes)
}
