package simulation

import (
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/catchup"
	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Consensus is a model whose messages use no link. A proposal is certified voteHopCount hops after more than two
// thirds of stake have obtained and executed it, and each validator learns of that one hop later.
const (
	voteHopCount  = 4
	periodTimeout = 5 * time.Second
	// After one step, the committee votes for a runner-up whose batches it has. The model grants that only against a
	// faulty proposer, so an honest proposal that lists a missing batch costs the whole period.
	stepHopCount, stepMargin = 5, 200 * time.Millisecond
	// From firstReducedPeriod on, each period halves the manifest.
	firstReducedPeriod = 3
	// catchUpDelay is how long a validator tries to complete a certified block before it downloads it.
	catchUpDelay      = time.Second
	holderCount       = 4
	batcherBlockCount = 3
)

// round is the state of the height above the chain.
type round struct {
	startTime time.Duration
	period    int
	// proposal is nil until a proposer is found, and quorumTime is 0 until a quorum has executed it.
	proposal   *block
	quorumTime time.Duration
}

// voter is a validator's progress on the block above its head.
type voter struct {
	candidate *block
	missing   map[protocol.Hash]bool
	// The candidate goes through these states in order.
	isExecuting, isExecuted, isCommitting bool
	// knownHeight is the highest height whose certificate it has seen, at knownTime.
	knownHeight uint64
	knownTime   time.Duration
}

func (s *simulator) isQuorum(stake uint64) bool { return 3*stake > 2*s.totalStake }

// isConnected reports whether n takes part in consensus. A partition leaves its targets without a quorum.
func (n *node) isConnected() bool { return n.isRunning() && !n.isPartitioned && !n.isUnheard }

func (s *simulator) sumStake(isCounted func(*node) bool) (stake uint64) {
	for _, n := range s.nodes {
		if isCounted(n) {
			stake += n.Stake
		}
	}
	return stake
}

// drawNode draws by stake, and returns nil if no validator is eligible.
func (s *simulator) drawNode(isEligible func(*node) bool) *node {
	remaining := int64(s.random.Float64() * float64(s.sumStake(isEligible)))
	for _, n := range s.nodes {
		if isEligible(n) {
			if remaining -= int64(n.Stake); remaining < 0 {
				return n
			}
		}
	}
	return nil
}

func (s *simulator) getHeight() uint64 { return uint64(len(s.chain)) }

// getHopTime returns the time in which most validators receive a message.
func (s *simulator) getHopTime() time.Duration {
	return (s.Network.MinDelay+s.Network.MaxDelay)/2 + s.Network.Jitter/2
}

// advanceConsensus runs between two steps.
func (s *simulator) advanceConsensus() {
	r := &s.round
	switch {
	case s.now < r.startTime:
	case r.proposal == nil:
		s.proposeBlock()
	case !s.isQuorum(s.sumStake((*node).isConnected)):
		r.quorumTime = 0
	case r.quorumTime != 0:
		if s.now >= r.quorumTime+voteHopCount*s.getHopTime()+s.VoteDelay {
			s.certifyBlock()
		}
	case s.isQuorum(s.sumStake(func(n *node) bool { return n.isConnected() && n.candidate == r.proposal && n.isExecuted })):
		r.quorumTime = s.now
	case r.proposal.proposer.attack != nil && s.now > r.proposal.proposedTime+stepHopCount*s.getHopTime()+stepMargin:
		r.proposal = nil
	case s.now > r.proposal.proposedTime+periodTimeout:
		s.round = round{startTime: s.now + 2*s.getHopTime(), period: r.period + 1}
		s.result.ExtraPeriodCount++
	}
}

func (s *simulator) proposeBlock() {
	proposer := s.drawNode(func(n *node) bool {
		return n.isConnected() && n.GetHeight() == s.getHeight() && (s.round.period > 0 || !n.core.HasMissedBatches(s.now))
	})
	if proposer == nil {
		return
	}
	manifest := proposer.core.SelectBatches(s.now)
	if proposer.attack != nil {
		manifest = proposer.attack.falsifyManifest(manifest)
	}
	b := &block{height: s.getHeight() + 1, proposer: proposer, manifest: manifest[:len(manifest)>>max(s.round.period+1-firstReducedPeriod, 0)]}
	for _, hash := range b.manifest {
		b.batches, b.transferCount = append(b.batches, s.batches[hash]), b.transferCount+len(s.batches[hash].transfers)
	}
	b.proposedTime, s.round.proposal = s.now+s.scaleCost(executeCost, b.transferCount), b
}

func (s *simulator) certifyBlock() {
	b := s.round.proposal
	b.certifiedTime, b.proposer.proposedHeight, s.chain = s.now, b.height, append(s.chain, b)
	s.round = round{startTime: max(s.round.startTime+roundInterval, s.now+s.getHopTime())}
	certifiedCount := 0
	for _, listed := range b.batches {
		if listed.height == 0 {
			listed.height = b.height
		}
		for _, t := range listed.transfers {
			if t.height == 0 {
				t.height = b.height
				if !t.isSpam {
					certifiedCount++
				}
			}
		}
	}
	s.recordBlock(b, certifiedCount)
}

func (n *node) followConsensus() {
	s, next := n.simulator, n.GetHeight()+1
	hopTime := s.getHopTime()
	if height := s.getHeight(); height > n.knownHeight && !n.isPartitioned && n.now >= s.chain[height-1].certifiedTime+hopTime {
		n.knownHeight, n.knownTime = height, n.now
	}
	if p := s.round.proposal; p != nil && p.height == next && p != n.candidate && !n.isPartitioned && n.now >= p.proposedTime+hopTime {
		n.requireBlock(p)
		if s.round.period == 0 {
			n.handleEvent(dataplane.BlockProposed{ArrivalTime: n.now, Manifests: []protocol.Manifest{p.manifest}})
		}
	}
	if n.knownHeight == next && n.candidate != s.chain[next-1] {
		n.requireBlock(s.chain[next-1])
	}
	isOverdue := n.knownHeight == next && len(n.missing) > 0 && n.now > n.knownTime+catchUpDelay
	if n.knownHeight > n.catchUp.GetTarget() && (n.knownHeight > next || isOverdue) {
		n.handleCatchUpEvent(catchup.TargetRaised{Height: n.knownHeight, Hints: n.listHolders(s.chain[n.knownHeight-1])})
	}
	n.advanceCandidate()
}

// listHolders returns the proposer, and for a certified block some random validators, most of which signed it.
func (n *node) listHolders(b *block) []protocol.ValidatorID {
	holders := []protocol.ValidatorID{b.proposer.ID}
	for b.certifiedTime != 0 && len(holders) < holderCount {
		holders = append(holders, protocol.ValidatorID(n.random.IntN(len(n.simulator.nodes))))
	}
	return slices.DeleteFunc(holders, func(id protocol.ValidatorID) bool { return id == n.ID })
}

func (n *node) releaseCandidate() {
	if n.candidate != nil {
		for _, hash := range n.candidate.manifest {
			if n.missing[hash] {
				n.handleEvent(dataplane.BatchReleased{Hash: hash})
			}
		}
	}
	n.voter = voter{knownHeight: n.knownHeight, knownTime: n.knownTime}
}

func (n *node) requireBlock(b *block) {
	n.releaseCandidate()
	n.candidate, n.missing = b, make(map[protocol.Hash]bool)
	holders := n.listHolders(b)
	for _, listed := range b.batches {
		if !n.hasBatch(listed) {
			n.missing[listed.Hash] = true
			n.handleEvent(dataplane.BatchRequired{Hash: listed.Hash, Holders: holders})
		}
	}
}

// resolveBatch leaves an invalid batch missing, so that its block gets no vote.
func (n *node) resolveBatch(action dataplane.BatchResolved) {
	if action.Err == nil {
		delete(n.missing, action.Hash)
	}
}

func (n *node) advanceCandidate() {
	s, b := n.simulator, n.candidate
	switch {
	case b == nil || len(n.missing) > 0:
	case !n.isExecuting:
		n.isExecuting = true
		n.hasLostBatch = n.hasLostBatch || slices.ContainsFunc(b.batches, func(listed *batch) bool { return !n.hasBatch(listed) })
		n.startThread(s.scaleCost(executeCost, b.transferCount), func() { n.isExecuted = n.isExecuted || n.candidate == b })
	case n.isExecuted && !n.isCommitting && b.certifiedTime != 0 && n.knownHeight >= b.height:
		n.isCommitting = true
		n.addOverhead(roundCost)
		n.startThread(s.scaleCost(commitCost, b.transferCount), func() { n.applyBlock(b) })
	}
}

// applyBlock ignores a block that consensus or catch-up has applied first.
func (n *node) applyBlock(b *block) {
	if n.hasApplied(b.height) {
		return
	}
	n.releaseCandidate()
	n.appliedTimes = append(n.appliedTimes, n.now)
	for _, listed := range b.batches {
		delete(n.pending, listed)
	}
	clear(n.retained)
	n.reportLag()
	n.handleEvent(n.describeHead())
}

func (n *node) describeHead() dataplane.BlockApplied {
	head := dataplane.BlockApplied{Height: n.GetHeight(), NextLimits: blockLimits, RoundInterval: roundInterval}
	if head.Height > 0 {
		b := n.simulator.chain[head.Height-1]
		head.Timestamp, head.Proposer, head.Manifest = protocol.Time(b.proposedTime.Milliseconds()), b.proposer.ID, b.manifest
	}
	return head
}

// isBatcher reports whether n has proposed one of the blocks that make it a batcher.
func (n *node) isBatcher() bool {
	return n.proposedHeight != 0 && n.proposedHeight+batcherBlockCount > n.simulator.getHeight()
}
