package consensus

import (
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// maxOverlappingRounds is the number of rounds that can run beyond the current one. The restart fence depends on it.
const maxOverlappingRounds = 2

// maxOverlapPeriodAge is the age of the current period up to which an overlapping round starts. The slow validator that a longer one
// has waited for would reach that round only when its block is older than maxTimestampLag.
const maxOverlapPeriodAge = 30 * time.Second

// overlapState holds the rounds that run on a parent that is not applied yet. They stay in period 0, and have no commit
// or timeout votes. docs/protocol.md has the rules and the safety argument.
type overlapState struct {
	// rounds[0] runs on a block of the current round, and each further one on a block of the one before.
	rounds []*round
	// lastSelectionRound is the highest round in which the validator may have used a seat, on any parent.
	lastSelectionRound uint64
	// earlyBlock is the block of the early prepare vote, until its parent's height is applied, or nil. It outlives its round.
	earlyBlock *retainedBlock
	// lastPipelinedRound is the highest round that has run here with isPipelined, or 0.
	lastPipelinedRound uint64
}

func (c *Core) isChildPipelined(parent *protocol.Block) bool {
	return c.getEpoch(parent.Header.Height+1).rules.PreparesEarly && c.parameters.GetRoundInterval(&parent.Header) < shortIntervalLimit
}

// findRound returns the current or an overlapping round if it has number, or nil.
func (c *Core) findRound(number uint64) *round {
	if number == c.current.number {
		return c.current
	}
	for _, r := range c.overlap.rounds {
		if r.number == number {
			return r
		}
	}
	return nil
}

func (c *Core) listRounds() []*round { return append([]*round{c.current}, c.overlap.rounds...) }

// getSignedParent returns the Parent of the prepare votes and quorums of r.
func (r *round) getSignedParent() protocol.Hash {
	if r.epoch.rules.PreparesEarly {
		return r.parentHash
	}
	return protocol.Hash{}
}

// routePrepare returns the round of a prepare vote or quorum that names parent. It returns nil, and buffers e if it is
// early, unless that round runs here on the same parent and takes the message now.
func (c *Core) routePrepare(e MessageReceived, roundPeriod RoundPeriod, parent protocol.Hash) *round {
	r := c.findRound(roundPeriod.Round)
	if r != nil && parent == r.getSignedParent() && (r == c.current || r.isPipelined && roundPeriod.Period == 0) {
		return r
	}
	if r != c.current {
		c.bufferMessage(e, roundPeriod)
	}
	return nil
}

// listAncestorManifests returns the manifests of the parent of r and of its other ancestors above the head.
func (c *Core) listAncestorManifests(r *round) []protocol.Manifest {
	manifests := []protocol.Manifest{r.parent.Manifest}
	for _, earlier := range c.overlap.rounds {
		if earlier.number < r.number {
			manifests = append(manifests, earlier.parent.Manifest)
		}
	}
	return manifests
}

// findLockedBlock returns the block of the decision, or else that of the lock, or nil.
func (r *round) findLockedBlock() *blockState {
	switch {
	case r.decision != nil:
		return r.ensureBlock(r.decision.Block)
	case r.lock != nil:
		return r.findBlock(r.lock.Block)
	}
	return nil
}

// findLikelyBlock returns the block that r will probably certify, or nil. Among committee quorums, the one that came first counts.
func (c *Core) findLikelyBlock(r *round) *blockState {
	if block := r.findLockedBlock(); block != nil {
		return block
	}
	p := r.period
	hasFailed := p.Period > 0 || p.timeout.isCast && c.mayVote(r)
	if !r.isPipelined || hasFailed || c.timing.isSaturated() {
		return nil
	}
	for _, quorum := range p.quorums {
		if block := r.findBlock(quorum.Block); !c.isBlockRejected(r, block) {
			return block
		}
	}
	return nil
}

// advanceOverlap runs each overlapping round on the likely block of the round before. A change of parent discards the descendants.
func (c *Core) advanceOverlap() {
	o, previous := &c.overlap, c.current
	for depth := range maxOverlappingRounds {
		parent := c.findLikelyBlock(previous)
		if parent == nil || parent.validity != validityValid || depth > 0 && !previous.isPipelined {
			return
		}
		if depth == len(o.rounds) || o.rounds[depth].parentHash != parent.hash {
			if c.now-c.current.period.start > maxOverlapPeriodAge {
				o.rounds = o.rounds[:depth]
				return
			}
			o.rounds = append(o.rounds[:depth], c.newRound(parent.body, parent.hash))
		}
		r := o.rounds[depth]
		c.advanceSelection(r)
		if depth == 0 && parent == previous.findLockedBlock() {
			c.advanceEarlyPrepare(r)
		}
		previous = r
	}
}

// advanceEarlyPrepare applies rule 3 to r, whose parent is the locked block of the current round. It casts at most one vote
// for each height, so that the record holds one more block.
func (c *Core) advanceEarlyPrepare(r *round) {
	if !r.isPipelined || c.overlap.earlyBlock != nil || !c.isUndecided(r) || !c.mayVote(r) || r.lock != nil {
		return
	}
	if c.advancePrepare(r); r.period.prepare.isCast {
		c.overlap.earlyBlock = new(r.findBlock(r.period.prepare.block).buildRecordEntry())
	}
}

// enterRound makes the child of head the current round. It continues an overlapping round with that parent.
func (c *Core) enterRound(head *protocol.Block, hash protocol.Hash) {
	o := &c.overlap
	if len(o.rounds) > 0 && o.rounds[0].parentHash == hash {
		c.current = o.rounds[0]
		o.rounds = slices.Delete(o.rounds, 0, 1)
	} else {
		c.current, o.rounds = c.newRound(head, hash), nil
	}
}

// settleEarlyPrepare follows a change of the head. An early prepare vote under the head is the vote of period 0, also
// if its round was discarded in between. One under another block binds nobody.
func (c *Core) settleEarlyPrepare() {
	early, r := c.overlap.earlyBlock, c.current
	if early == nil || early.block.Header.Height > r.number {
		return
	}
	c.overlap.earlyBlock = nil
	if early.block.Header.Parent == r.parentHash {
		r.restoreBlock(early)
		r.period.prepare.isCast, r.period.prepare.block = true, early.committee.Block
	}
}
