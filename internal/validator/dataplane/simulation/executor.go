package simulation

import (
	"cmp"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// candidate is a block that a validator builds, validates or applies, as in the executor of package node.
type candidate struct {
	*protocol.Block
	hash protocol.Hash
	// missing has the batches that the data plane is obtaining, and err the reason why one never arrives.
	missing map[protocol.Hash]bool
	err     error
	// The candidate goes through these states in order.
	isExecuting, isExecuted, isCommitting bool

	// validation awaits its verdict since arrivalTime, unless it is nil.
	validation  *consensus.ValidateBlock
	arrivalTime time.Duration
	// decision is nil until consensus has certified the block.
	decision *consensus.ApplyBlock
}

// countTransfers omits a batch that was built in this step.
func (s *simulator) countTransfers(manifest protocol.Manifest) (count int) {
	for _, hash := range manifest {
		if b := s.batches[hash]; b != nil {
			count += len(b.transfers)
		}
	}
	return count
}

func (n *node) buildBlock(request consensus.BuildBlock) {
	s := n.simulator
	var manifest protocol.Manifest
	if !n.isBooting() {
		if request.Period == 0 && n.core.HasMissedBatches(n.now) {
			return
		}
		manifest = request.LimitManifest(n.core.SelectBatches(n.now, request.Ancestors...))
	}
	if n.attack != nil {
		manifest = n.attack.falsifyManifest(manifest)
	}
	built, hash := s.consortium.BuildBlock(request, manifest)
	c := &candidate{Block: built, hash: hash, isExecuting: true}
	n.candidates = append(n.candidates, c)
	n.startThread(s.scaleCost(executeCost, s.countTransfers(manifest)), func() {
		c.isExecuted = true
		n.postConsensusEvent(consensus.BlockBuilt{Block: built})
	})
}

// obtainCandidate requires the missing batches of a block that is new here.
func (n *node) obtainCandidate(hash protocol.Hash, block *protocol.Block, holders []protocol.ValidatorID) *candidate {
	if index := slices.IndexFunc(n.candidates, func(c *candidate) bool { return c.hash == hash }); index >= 0 {
		return n.candidates[index]
	}
	c := &candidate{Block: block, hash: hash, missing: make(map[protocol.Hash]bool)}
	n.candidates = append(n.candidates, c)
	for _, listed := range block.Manifest {
		if !c.missing[listed] && !n.hasBatch(n.simulator.batches[listed]) {
			c.missing[listed] = true
			n.handleEvent(dataplane.BatchRequired{Hash: listed, Holders: holders})
		}
	}
	return c
}

func (n *node) validateBlock(request consensus.ValidateBlock) {
	if !n.hasApplied(request.Block.Header.Height) {
		c := n.obtainCandidate(request.Hash, request.Block, request.Holders)
		c.validation, c.arrivalTime = &request, n.now
	}
}

func (n *node) decideBlock(request consensus.ApplyBlock) {
	n.decisions = append(n.decisions, request)
	if !n.hasApplied(request.Block.Header.Height) {
		n.handleEvent(dataplane.BlockCertified{Height: request.Block.Header.Height, Manifest: request.Block.Manifest})
		c := n.obtainCandidate(request.Hash, &request.Block.Block, request.Holders)
		c.decision = &request
	}
}

func (n *node) resolveBatch(action dataplane.BatchResolved) {
	for _, c := range n.candidates {
		if c.missing[action.Hash] {
			delete(c.missing, action.Hash)
			if action.Err != nil {
				c.err = action.Err
			}
		}
	}
}

func (n *node) advanceCandidate(c *candidate) {
	s, height := n.simulator, c.Header.Height
	switch {
	case c.validation != nil && (c.isExecuted || c.err != nil):
		n.postConsensusEvent(consensus.BlockValidated{Hash: c.hash, Err: c.err, OmitsOverdueBatch: c.err == nil && n.omitsOverdueBatch(c)})
		c.validation = nil
	case len(c.missing) > 0 || c.err != nil:
	case !c.isExecuting:
		c.isExecuting = true
		n.hasLostBatch = n.hasLostBatch || slices.ContainsFunc(c.Manifest, func(hash protocol.Hash) bool { return !n.hasBatch(s.batches[hash]) })
		n.startThread(s.scaleCost(executeCost, s.countTransfers(c.Manifest)), func() { c.isExecuted = true })
	// The first validator with a certificate waits for publishBlocks.
	case c.isExecuted && !c.isCommitting && c.decision != nil && s.getHeight() >= height:
		c.isCommitting = true
		b := s.chain[height-1]
		n.startThread(s.scaleCost(commitCost, b.transferCount)+s.scaleCost(syncCost, 1), func() { n.applyBlock(b) })
	}
}

// omitsOverdueBatch is mempool.Pool.OmitsOverdueBatch.
func (n *node) omitsOverdueBatch(c *candidate) bool {
	if c.Header.Period > 0 || n.isBooting() {
		return false
	}
	ancestors := c.validation.Ancestors
	n.handleEvent(dataplane.BlockProposed{ArrivalTime: c.arrivalTime, Manifests: append([]protocol.Manifest{c.Manifest}, ancestors...)})
	return slices.ContainsFunc(n.core.ListOverdueBatches(c.arrivalTime, c.Manifest, ancestors...), func(hash protocol.Hash) bool {
		return n.hasNewTransfer(n.simulator.batches[hash])
	})
}

// applyBlock ignores a block that consensus or catch-up has applied first.
func (n *node) applyBlock(b *block) {
	if n.hasApplied(b.height) {
		return
	}
	n.appliedTimes = append(n.appliedTimes, n.now)
	for _, listed := range b.batches {
		delete(n.pending, listed)
	}
	n.releaseCandidates()
	if !n.isBooting() {
		n.reportLag()
		n.handleEvent(n.describeHead())
	}
	n.postConsensusEvent(consensus.BlockApplied{Block: b.certified})
}

// releaseCandidates ends the work on the applied heights.
func (n *node) releaseCandidates() {
	var remaining []*candidate
	for _, c := range n.candidates {
		if !n.hasApplied(c.Header.Height) {
			remaining = append(remaining, c)
			continue
		}
		for _, hash := range c.Manifest {
			if c.missing[hash] {
				delete(c.missing, hash)
				n.handleEvent(dataplane.BatchReleased{Hash: hash})
			}
		}
	}
	n.candidates = remaining
	for b := range n.retained {
		if !n.isListed(b) {
			delete(n.retained, b)
		}
	}
}

// isListed reports whether the ledger retains b for a candidate.
func (n *node) isListed(b *batch) bool {
	return slices.ContainsFunc(n.candidates, func(c *candidate) bool { return slices.Contains(c.Manifest, b.Hash) })
}

func (n *node) describeHead() dataplane.BlockApplied {
	head := dataplane.BlockApplied{Height: n.GetHeight(), NextLimits: blockLimits, RoundInterval: n.simulator.RoundInterval, HasTimedTurns: true}
	head.NextLimits.ByteCount = cmp.Or(n.simulator.BlockBytes, blockLimits.ByteCount)
	if head.Height > 0 {
		b := n.simulator.chain[head.Height-1]
		head.Timestamp, head.Proposer, head.Manifest = b.certified.Header.Timestamp, b.proposer.ID, b.manifest
	}
	return head
}
