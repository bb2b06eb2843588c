package consensus

import (
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// applyTimeout is the time after which catch-up backs up an unanswered ApplyBlock.
	applyTimeout = 2 * time.Second
	// Each peer gets responses of at most responseBudget in total cost each second.
	responseBudget     = 32
	statusResponseCost = 1
	blockResponseCost  = 4
)

// lagState supports lagging validators, both the local one and its peers.
type lagState struct {
	// provenHeight is the highest round with a verified CommitQuorum.
	provenHeight uint64
	proof        *CommitQuorum
	provenPeer   protocol.ValidatorID
	catchUpAt    time.Duration
	// nextInquiryAt limits the requests that early messages cause.
	nextInquiryAt time.Duration

	responseCosts   map[protocol.ValidatorID]int
	responseResetAt time.Duration
}

func (c *Core) raiseProvenHeight(peer protocol.ValidatorID, proof *CommitQuorum) {
	r, height := c.current, proof.Round
	if height <= c.lag.provenHeight {
		return
	}
	c.lag.provenHeight, c.lag.proof, c.lag.provenPeer = height, proof, peer
	if height == r.number || height == r.number+1 && r.isApplying {
		// The messages of these rounds are probably here already.
		c.setTimer(&c.lag.catchUpAt, c.timing.getResendInterval())
	} else {
		c.lag.catchUpAt = 0
	}
}

func (c *Core) advanceCatchUp() {
	if !c.isUndecided(c.current) && c.pollTimer(c.lag.catchUpAt) {
		c.setTimer(&c.lag.catchUpAt, maxResendInterval)
		c.emit(CatchUp{Height: c.lag.provenHeight, IsProven: true, Peer: c.lag.provenPeer})
	}
}

// reportUnprovenHeight passes on a claim that no known snapshot can verify. Each peer has its own budget,
// so a false claim cannot displace a true one.
func (c *Core) reportUnprovenHeight(peer protocol.ValidatorID, height uint64) {
	if c.chargeResponse(peer, responseBudget/2) {
		c.emit(CatchUp{Height: height, Peer: peer})
	}
}

// chargeResponse reports whether peer's budget covers cost, and deducts it.
func (c *Core) chargeResponse(peer protocol.ValidatorID, cost int) bool {
	lag := &c.lag
	if c.now >= lag.responseResetAt {
		lag.responseResetAt, lag.responseCosts = c.now+time.Second, make(map[protocol.ValidatorID]int)
	}
	if c.current.epoch.isSelf(peer) || lag.responseCosts[peer]+cost > responseBudget {
		return false
	}
	lag.responseCosts[peer] += cost
	return true
}

func (c *Core) buildRequest(r *round) *Request {
	return &Request{RoundPeriod: r.period.RoundPeriod, LockRank: r.lock.GetRank()}
}

// inquirePeer asks a peer that seems to be ahead for its quorums.
func (c *Core) inquirePeer(peer protocol.ValidatorID) {
	if c.now >= c.lag.nextInquiryAt && !c.buffer.isReplaying {
		c.lag.nextInquiryAt = c.now + c.timing.getResendInterval()/2
		c.send(c.current.epoch, c.buildRequest(c.current), peer)
	}
}

// probePeers asks a few peers for the quorum that the current period lacks.
func (c *Core) probePeers() {
	r := c.current
	request := c.buildRequest(r)
	request.NeedsCommittee = !r.hasCurrentLock() && c.findQuorum(r) == nil
	c.send(r.epoch, request, c.samplePeers(r.epoch, 2)...)
}

// pullBlock requests block's body or committee quorum, first after initialDelay and then periodically.
func (c *Core) pullBlock(r *round, block *blockState, initialDelay time.Duration, needsCommittee bool) {
	if block.pullAt == 0 {
		block.pullAt = c.now + initialDelay
	}
	if !c.pollTimer(block.pullAt) {
		return
	}
	c.setTimer(&block.pullAt, c.timing.getResendInterval()/2)
	request := c.buildRequest(r)
	request.Block, request.NeedsCommittee = block.hash, needsCommittee
	request.NeedsBody = block.body == nil || !needsCommittee
	// The latest holders come first: they are voters, which have validated the block.
	var targets []protocol.ValidatorID
	if count := len(block.holders); count > 0 {
		targets = append(targets, block.holders[count-1-block.pullCount%count])
	}
	if block.pullCount > 0 || block.committee != nil || block.prepared != nil || r.decision != nil {
		targets = append(targets, c.samplePeers(r.epoch, 2)...)
	}
	block.pullCount++
	c.send(r.epoch, request, targets...)
}

func (c *Core) handleRequest(from protocol.ValidatorID, m *Request) {
	if c.current.epoch.isSelf(from) {
		return
	}
	c.helpPeer(from, m.RoundPeriod, m.LockRank)
	if m.Round > c.current.number+1 && c.findRound(m.Round) == nil {
		c.inquirePeer(from)
	}
	body, committee := c.findRequested(m)
	if body != nil && m.NeedsBody && c.chargeResponse(from, blockResponseCost) {
		c.send(c.current.epoch, body, from)
	}
	if committee != nil && m.NeedsCommittee && c.chargeResponse(from, blockResponseCost) {
		c.send(c.current.epoch, committee, from)
	}
}

func (c *Core) findRequested(m *Request) (body *Body, committee *CommitteeQuorum) {
	if head := c.head; m.Round > 0 && m.Round == head.Header.Height && (m.Block == c.current.parentHash || m.Block == protocol.Hash{}) {
		// A head from the disk or from catch-up has its stored manifest, which only catch-up accepts.
		if m.NeedsBody && head.Manifest.Hash(c.network) == head.Header.GetProposedManifestHash() {
			body = &Body{Block: head.Block}
		}
		return body, &CommitteeQuorum{Round: m.Round, Parent: head.Header.Parent, Block: c.current.parentHash, Quorum: head.Certificate.Committee}
	}
	r := c.findRound(m.Round)
	if r == nil {
		return nil, nil
	}
	if m.Block == (protocol.Hash{}) && r.period.RoundPeriod == m.RoundPeriod {
		return nil, c.findQuorum(r)
	}
	block := r.findBlock(m.Block)
	if block == nil {
		return nil, nil
	}
	if block.body != nil && block.validity != validityInvalid {
		body = new(r.buildBody(block))
	}
	return body, block.committee
}

// helpPeer sends the local quorums to a peer at roundPeriod with a lock of lockRank, if they advance it.
func (c *Core) helpPeer(peer protocol.ValidatorID, roundPeriod RoundPeriod, lockRank uint32) {
	r := c.current
	isAhead := roundPeriod.IsBefore(r.period.RoundPeriod) || roundPeriod.Round == r.number && (r.decision != nil || lockRank < r.lock.GetRank())
	if isAhead && c.chargeResponse(peer, statusResponseCost) {
		c.sendStatus(peer, Nonce{})
	}
}

func (c *Core) sendStatus(peer protocol.ValidatorID, nonce Nonce) {
	r, head := c.current, c.head
	reply := &StatusReply{Nonce: nonce, RoundPeriod: r.period.RoundPeriod, IsRecovering: !c.MayShowHead(), Timeout: r.period.justification, Lock: r.lock}
	c.clock.writeReport(reply)
	if head.Header.Height > 0 {
		roundPeriod := RoundPeriod{head.Header.Height, head.Certificate.CommitPeriod}
		reply.Commit = &CommitQuorum{BlockQuorum{roundPeriod, r.parentHash, head.Certificate.Commit}}
	}
	if r.decision != nil {
		reply.Commit = r.decision
	}
	c.send(r.epoch, reply, peer)
}
