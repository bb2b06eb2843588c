package consensus

import (
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/sortition"
)

// round is the state of one round on one parent.
type round struct {
	number     uint64
	epoch      *epochState
	parent     *protocol.Block
	parentHash protocol.Hash
	// isPipelined means that the round may start on a committee quorum, and have early prepare votes. Every validator
	// computes the same value.
	isPipelined bool
	// seedSignature is nil until the epoch's seed is known.
	seedSignature *protocol.BLSSignature
	seed          protocol.Hash

	period *period
	blocks []*blockState
	// retained has blocks that this validator prepared, oldest first; see retainBlock.
	retained   []*blockState
	lock       *PrepareQuorum
	decision   *CommitQuorum
	isApplying bool
}

// period is the state of one attempt inside a round.
type period struct {
	RoundPeriod
	// justification is the quorum for the previous period with the lowest reported lock rank. It is nil in
	// period 0, and in a period that was entered on its own PrepareQuorum.
	justification *TimeoutQuorum
	// isVotingSuppressed forbids priorities and committee votes, because the period has run on another parent, which revealed its seats.
	isVotingSuppressed bool

	periodTimer

	resendAt time.Duration
	// resendCount counts the resends since the last new vote.
	resendCount      int
	route, tickRoute collectorRoute

	proposer   proposerState
	candidates []*candidate // best priority first
	runnersUp  []*Priority  // unverified, each from its own proposer
	// earlyPriorityCount counts the best priorities that arrived before the local start, and hasDelaySample means that one arrived after it.
	earlyPriorityCount int
	hasDelaySample     bool

	steps       [protocol.MaxCommitteeStep + 1]committeeStep
	quorums     []*CommitteeQuorum
	aggregators []protocol.ValidatorID
	// firstVoteTime is when this validator first chose a block in a committee step, with or without seats, or 0.
	firstVoteTime time.Duration

	prepare, commit, timeout           ownVote
	prepares, commits, timeouts        votePool
	ticks                              [lastTick]votePool
	isAggregator, hasAnnouncedTimeouts bool
}

type validity uint8

const (
	validityUnknown validity = iota
	validityPending
	validityValid
	validityInvalid
)

// blockState is what is known about one block hash. Only a verified priority or quorum creates one.
type blockState struct {
	hash                  protocol.Hash
	body                  *protocol.Block
	validity              validity
	validationStart       time.Duration
	omitsOverdueBatch     bool
	listsUndecodableBatch bool
	// arrivalTime is that of the block's first proposal, if that shows the proposer's clock.
	arrivalTime *time.Duration
	// prepared is the highest PrepareQuorum seen for this block.
	prepared  *PrepareQuorum
	committee *CommitteeQuorum
	holders   []protocol.ValidatorID
	pullAt    time.Duration
	pullCount int
}

// maxHolders bounds blockState.holders.
const maxHolders = 8

func (b *blockState) addHolder(id protocol.ValidatorID) {
	if len(b.holders) < maxHolders && !slices.Contains(b.holders, id) {
		b.holders = append(b.holders, id)
	}
}

func (r *round) findBlock(hash protocol.Hash) *blockState {
	for _, block := range r.blocks {
		if block.hash == hash {
			return block
		}
	}
	return nil
}

func (r *round) ensureBlock(hash protocol.Hash) *blockState {
	block := r.findBlock(hash)
	if block == nil {
		block = &blockState{hash: hash}
		r.blocks = append(r.blocks, block)
	}
	return block
}

// hasCurrentLock reports whether the current period has a PrepareQuorum.
func (r *round) hasCurrentLock() bool { return r.lock != nil && r.lock.Period == r.period.Period }

func (r *round) buildDraw(role sortition.Role, period uint32, step uint8) sortition.Draw {
	return sortition.Draw{RoundSeed: r.seed, Period: period, Step: step, Role: role}
}

// isUndecided reports whether votes in r can still matter.
func (c *Core) isUndecided(r *round) bool { return c.lag.provenHeight < r.number }

func (c *Core) newRound(parent *protocol.Block, parentHash protocol.Hash) *round {
	r := &round{number: parent.Header.Height + 1, parent: parent, parentHash: parentHash}
	r.epoch = c.getEpoch(r.number)
	r.isPipelined = c.isChildPipelined(parent)
	if r.isPipelined {
		c.overlap.lastPipelinedRound = max(c.overlap.lastPipelinedRound, r.number)
	}
	r.period = &period{
		RoundPeriod:        RoundPeriod{Round: r.number},
		isVotingSuppressed: r.number <= c.overlap.lastSelectionRound,
		periodTimer:        newPeriodTimer(c.clock.computeRoundStart(parent.Header.NextRoundTime, c.parameters.GetRoundInterval(&parent.Header)), 0, r.epoch.rules),
	}
	c.buffer.needsReplay = true
	return r
}

// setHead enters the round after head.
func (c *Core) setHead(head *protocol.CertifiedBlock) {
	previous, hash := c.current, head.Header.Hash(c.network)
	c.head = head
	c.timing.interval = c.parameters.GetRoundInterval(&head.Header)
	c.clock.setHead(&head.Header)
	// Only the certified block is a sample, so faulty proposers have their stake's share of the samples.
	if previous != nil {
		if commitPeriod := head.Certificate.CommitPeriod; commitPeriod > previous.period.Period {
			c.countMissedPeriods(commitPeriod)
		}
		// A validator that starts every round after its peers would otherwise keep the estimate that makes it do so.
		if p := previous.period; previous.isApplying && !p.hasDelaySample {
			for range p.earlyPriorityCount {
				c.timing.addPriorityDelay(0)
			}
		}
		if block := previous.findBlock(hash); block != nil && block.arrivalTime != nil {
			c.clock.addSample(head.Header.Timestamp, previous.parent.Header.Timestamp, *block.arrivalTime)
		}
	}
	if previous != nil && previous.period.Period == head.Certificate.CommitPeriod {
		c.inherited = c.inherited.inheritWaits(previous.period)
	} else {
		c.inherited = inheritedWaits{}
	}
	c.enterRound(&head.Block, hash)
	p := c.current.period
	p.maxTickWait = max(p.maxTickWait, c.inherited.tickWait)
	if previous != nil && !previous.isApplying && !p.hasTimers {
		// Catch-up probably has the next block too, so a proposal now would be wasted.
		p.start = max(p.start, c.now+c.timing.getMessageDelay())
	}
	if p.hasTimers {
		// The quorum of an early prepare vote keeps its time to arrive.
		resendAt := p.resendAt
		c.startPeriodTimer(p)
		p.resendAt = max(p.resendAt, resendAt)
	}
	c.timing.dropExecutions(head.Header.Height)
	c.cancelVoteCopies()
	c.epochs = slices.DeleteFunc(c.epochs, func(epoch *epochState) bool { return epoch.number < c.parameters.GetEpoch(head.Header.Height) })
	c.buffer.needsReplay = true
	c.openSeedCollector()
	c.restoreRecord()
	c.settleEarlyPrepare()
	// Possibly nobody has applied the proven block, so catch-up alone cannot be relied on to deliver it.
	if c.lag.provenHeight == c.current.number {
		c.adoptDecision(c.lag.provenPeer, c.lag.proof)
	}
}

// enterPeriod moves the current round to a later period.
func (c *Core) enterPeriod(number uint32, justification *TimeoutQuorum) {
	r := c.current
	c.countMissedPeriods(number)
	r.period = &period{RoundPeriod: RoundPeriod{r.number, number}, justification: justification, periodTimer: newPeriodTimer(c.now, number, r.epoch.rules)}
	r.period.maxTickWait = max(r.period.maxTickWait, c.inherited.tickWait)
	r.releaseBlocks()
	c.buffer.needsReplay = true
}

// countMissedPeriods is called when the others have reached nextPeriod of the current round. A validator that has missed
// periods announces its return as a restarted one does.
func (c *Core) countMissedPeriods(nextPeriod uint32) {
	if c.mayTimeOut(c.current) && c.suspension.countMissedPeriods(c.now, c.current.period, nextPeriod) {
		c.broadcastWithCopies(&StatusRequest{})
	}
}

// startTimers fixes the timers of r's period once the seed is known, and reports whether it is.
func (c *Core) startTimers(r *round) bool {
	p := r.period
	if !p.hasTimers && p.Period > 0 {
		c.reselectSeed(r)
	}
	if !p.hasTimers && c.loadSeed(r) {
		p.hasTimers = true
		p.start = max(p.start, c.now)
		if p.Period > 0 && c.mayTimeOut(r) {
			// Clocks that disagree may be what made the previous period fail.
			c.sendProbe(c.clock.prober.buildProbe(r.epoch, c.now))
		}
		p.timers = c.timing.computeTimers(p.Period)
		c.startPeriodTimer(p)
	}
	return p.hasTimers
}

func (c *Core) startPeriodTimer(p *period) {
	p.resetEnd(c.now)
	p.resendAt = max(p.getStepStart(0)+p.timers.step, c.now)
}

// hasReachedStep reports whether a quorum of step counts. One of step 0 always does: it cannot exist
// before most of the committee has reached that step.
func (c *Core) hasReachedStep(p *period, step uint8) bool {
	return step == 0 || c.hasReached(p.getStepStart(step))
}

// isAfterDecision reports whether the period of committee is too late for a certificate with r.decision.
func (r *round) isAfterDecision(committee *CommitteeQuorum) bool {
	return r.epoch.rules.BoundsCommitteePeriod && committee.Quorum.Period > r.decision.Period
}

// advanceDecision obtains the decided block and a committee quorum for it, and has it applied.
func (c *Core) advanceDecision() {
	r := c.current
	if r.decision == nil || r.isApplying {
		return
	}
	block := r.ensureBlock(r.decision.Block)
	if block.body != nil && block.committee != nil && block.committee.Quorum.Period < block.body.Header.Period {
		// Only a committee of faulty seats can vote before the proposal's period, and verifiers reject that.
		block.committee = nil
	}
	if block.committee != nil && r.isAfterDecision(block.committee) {
		// The validators that prepared the block in the decision's period retain an earlier quorum.
		block.committee = nil
	}
	if r.hasOtherSeed(block) && !slices.Contains(r.retained, block) {
		return // Catch-up obtains the certificate, from a validator that retains a committee quorum under that seed.
	}
	if block.body == nil || block.committee == nil {
		c.pullBlock(r, block, 0, block.committee == nil)
		return
	}
	r.isApplying = true
	c.setTimer(&c.lag.catchUpAt, applyTimeout)
	c.emit(ApplyBlock{
		Hash: block.hash,
		Block: &protocol.CertifiedBlock{
			Block:       *block.body,
			Certificate: protocol.Certificate{Committee: block.committee.Quorum, CommitPeriod: r.decision.Period, Commit: r.decision.Quorum},
		},
		Holders: append(c.samplePeers(r.epoch, 2), block.holders...),
	})
}
