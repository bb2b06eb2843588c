package consensus

import "github.com/dovetail-clearing/dovetail/protocol"

// advanceTicks votes for the next tick of the current period, and resends that vote until its quorum arrives.
func (c *Core) advanceTicks() {
	r, p := c.current, c.current.period
	number := p.tickQuorum.getNumber() + 1
	if number > lastTick || !c.isUndecided(r) || !c.mayTimeOut(r) {
		return
	}
	isResend := p.tickVote != nil && p.tickVote.Number == number
	if isResend && !c.pollTimer(p.tickResendAt) || !isResend && !c.isTickDue(r, number) {
		return
	}
	if isResend {
		p.tickRoute.widen()
		p.tickResendCount++
	} else {
		p.tickRoute.rewind()
		p.tickResendCount, p.tickVote = 0, &TickVote{RoundPeriod: p.RoundPeriod, Number: number, Validator: r.epoch.self.ID}
		p.tickVote.Signature = r.epoch.SignVote(p.tickVote.Digest(c.network))
	}
	c.setTimer(&p.tickResendAt, c.timing.computeResendDelay(p.tickResendCount))
	vote, targets := *p.tickVote, p.tickRoute.listTargets(r.epoch, p.RoundPeriod)
	if !isResend {
		c.sendToAggregators(r.epoch, &vote, targets...)
		return
	}
	// Faulty stake may have shown the previous quorum only to validators that are no collectors.
	vote.IsResend, vote.Previous = true, p.tickQuorum
	c.send(r.epoch, &vote, append(targets, c.samplePeers(r.epoch, 1)...)...)
}

// isTickDue reports whether the local validator has done its part in r's period, as far as it can before tick number.
func (c *Core) isTickDue(r *round, number uint8) bool {
	p := r.period
	if p.timeout.isCast {
		// After a restart of many validators, their timeout quorum ends the period before this.
		return c.pollTimer(p.start + 2*laterPeriodDelay)
	}
	isSelecting := !r.hasCurrentLock() && c.findQuorum(r) == nil
	if !p.hasTimers || !c.pollTimer(p.getTickTime(number, p.Period, isSelecting, p.steps[protocol.MaxCommitteeStep].hasDrawn)) || c.recorder.isSaving || c.recorder.isDirty {
		return false
	}
	if r.hasCurrentLock() {
		return true
	}
	// The proposal may be withheld, or its batches lost, so the wait for it has a limit.
	waitStart := p.start
	if block := c.findNeededBlock(r); block != nil && block.validity == validityValid {
		return true
	} else if block != nil {
		waitStart = max(waitStart, block.validationStart)
	}
	return c.pollTimer(waitStart + c.timing.getExecutionTimeout(p.Period))
}

// findNeededBlock returns the block for which the validator will probably vote next in r, or nil.
func (c *Core) findNeededBlock(r *round) *blockState {
	if quorum := c.findQuorum(r); quorum != nil {
		return r.findBlock(quorum.Block)
	}
	if leader := c.findLeadingCandidate(r); leader != nil {
		return leader.block
	}
	return nil
}

func (c *Core) handleTickVote(e MessageReceived, m *TickVote) {
	r := c.current
	if m.IsResend && m.IsBefore(r.period.RoundPeriod) {
		c.helpPeer(e.From, m.RoundPeriod, 0)
	}
	if !c.admitVote(r, e, m.Validator, m.RoundPeriod) {
		return
	}
	if m.Previous != nil {
		c.acceptTickQuorum(e.From, m.Previous)
	}
	p := r.period
	switch {
	case m.Number == 0 || m.Number > lastTick:
		c.recordFailure(e.From)
	case m.Number <= p.tickQuorum.getNumber():
		if m.IsResend && c.chargeResponse(e.From, statusResponseCost) {
			c.send(r.epoch, p.tickQuorum, e.From)
		}
	case p.ticks[m.Number-1].first[e.From] == nil:
		if group := c.addVote(r.epoch, &p.ticks[m.Number-1], e, groupKey{}, r.epoch.DecodeVote(m.Signature)); c.verifyQuorum(r.epoch, group) {
			p.tickQuorum = &TickQuorum{RoundPeriod: p.RoundPeriod, Number: m.Number, Quorum: aggregateVotes(r.epoch, group.verified)}
			c.emit(Broadcast{p.tickQuorum})
		}
	}
}

// acceptTickQuorum verifies and adopts m, unless it adds nothing.
func (c *Core) acceptTickQuorum(from protocol.ValidatorID, m *TickQuorum) {
	r, p := c.current, c.current.period
	switch {
	case m.RoundPeriod != p.RoundPeriod || r.decision != nil || m.Number <= p.tickQuorum.getNumber():
	case m.Number > lastTick || !r.epoch.verifyStakeQuorum(c.network.DigestTick(m.Round, m.Period, m.Number), &m.Quorum):
		c.recordFailure(from)
	default:
		p.tickQuorum = m
	}
}
