package catchup

import (
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// pollPeerCount peers are asked for their height in each pollInterval in which the local one did not change.
	pollInterval  = 3 * time.Second
	pollPeerCount = 3
	// claimPenalty is how long a peer's claims are ignored after one led to no block.
	claimPenalty = 10 * time.Second
	maxHints     = 4
)

// claim is a height that a peer reported without proof.
type claim struct {
	peer        protocol.ValidatorID
	height      uint64
	ignoreUntil Instant
}

// claimTable holds what is known about the height of the ledger.
type claimTable struct {
	target      uint64
	targetHints []protocol.ValidatorID
	claims      []claim
	// highestClaim caches the maximum over claims.
	highestClaim uint64
	// polledPeers may answer the latest poll.
	polledPeers []protocol.ValidatorID
}

func (c *Core) raiseTarget(height uint64, hints []protocol.ValidatorID) {
	if height > c.target {
		c.target, c.targetHints = height, hints[:min(len(hints), maxHints)]
		c.isPipelineChanged = true
	}
}

func (c *Core) addClaim(height uint64, peer protocol.ValidatorID) {
	index := slices.IndexFunc(c.claims, func(known claim) bool { return known.peer == peer })
	if index < 0 {
		index, c.claims = len(c.claims), append(c.claims, claim{peer: peer})
	}
	if known := &c.claims[index]; height > known.height && known.ignoreUntil <= c.now {
		known.height, c.highestClaim = height, max(c.highestClaim, height)
		c.isPipelineChanged = true
	}
}

// listHints returns a few peers that are said to hold the block at height. The claims are searched from a
// random index, so that early false ones cannot hide the others.
func (c *Core) listHints(height uint64) (hints []protocol.ValidatorID) {
	if height <= c.target {
		hints = slices.Clone(c.targetHints)
	}
	start := c.config.Random.IntN(len(c.claims) + 1)
	for offset := 0; offset < len(c.claims) && len(hints) < maxHints; offset++ {
		if known := c.claims[(start+offset)%len(c.claims)]; known.height >= height {
			hints = append(hints, known.peer)
		}
	}
	return hints
}

// rejectClaims lowers every claim below height, because the block at height could not be fetched. Only
// the peers that were asked are penalized, so a false claim cannot silence a true one.
func (c *Core) rejectClaims(height uint64, asked []protocol.ValidatorID) {
	c.highestClaim = min(c.highestClaim, height-1)
	for index := range c.claims {
		if known := &c.claims[index]; known.height >= height {
			known.height = height - 1
			if slices.Contains(asked, known.peer) {
				known.ignoreUntil = c.now + claimPenalty
			}
		}
	}
}

func (c *Core) sendHeight(to protocol.ValidatorID, heightType messageType) {
	c.emitAction(Send{to, &Message{messageType: heightType, height: c.config.Host.GetStoredHeight()}})
}

func (c *Core) pollHeights() {
	c.polledPeers = c.polledPeers[:0]
	c.drawPeers(pollPeerCount, func(id protocol.ValidatorID) bool {
		if !c.config.Host.GetPeerStatus(id).IsReachable {
			return false
		}
		c.polledPeers = append(c.polledPeers, id)
		c.sendHeight(id, typeHeightQuery)
		// The transport otherwise takes long to find the dead among many peers.
		c.emitAction(Probe{id})
		return true
	})
}

func (c *Core) receiveHeight(from protocol.ValidatorID, message *Message) {
	if s := c.findSibling(from); s != nil {
		s.height, s.liveUntil = message.height, c.now+siblingLifetime
	}
	if message.messageType == typeHeightQuery {
		c.sendHeight(from, typeHeight)
	} else if index := slices.Index(c.polledPeers, from); index >= 0 {
		c.polledPeers = slices.Delete(c.polledPeers, index, index+1)
		c.addClaim(message.height, from)
	}
}
