package catchup

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// A larger firm is split into groups of consecutive IDs, which bounds the height queries.
	maxGroupSize = 64
	// During catch-up, siblings are asked for their height each siblingQueryInterval. An answer counts
	// for siblingLifetime.
	siblingQueryInterval = 400 * time.Millisecond
	siblingLifetime      = 2 * time.Second
	// delegationPollInterval repeats a delegation, in case its typeAvailable was lost.
	delegationPollInterval = time.Second
	// A sibling is too slow if the next block has waited for it for maxSiblingWait, with the earlier blocks' excessWait. One that
	// lags too may share a busy link, so no batch must have come from another firm for remoteIdleTime. It is left out for slowSiblingPenalty.
	maxSiblingWait     = time.Second
	remoteIdleTime     = 2 * time.Second
	slowSiblingPenalty = 30 * time.Second
)

// sibling is another validator of this validator's firm. Siblings often share one link to the other firms.
type sibling struct {
	id     protocol.ValidatorID
	height uint64
	// The sibling is asked for history from excludedUntil to liveUntil.
	excludedUntil, liveUntil Instant
}

func (s *sibling) isAvailable(now Instant) bool { return s.excludedUntil <= now && now < s.liveUntil }

type firmTable struct {
	firms  []protocol.FirmID
	self   protocol.ValidatorID
	former []protocol.ValidatorID
	// siblings is sorted by ID.
	siblings        []*sibling
	siblingQueryDue Instant
}

func (c *Core) setFirms(event FirmsChanged) {
	members := append(slices.Clone(event.Siblings), event.Self)
	slices.Sort(members)
	groupCount := (len(members) + maxGroupSize - 1) / maxGroupSize
	ownGroup := slices.Index(members, event.Self) * groupCount / len(members)
	var siblings []*sibling
	for index, id := range members {
		if id != event.Self && index*groupCount/len(members) == ownGroup {
			siblings = append(siblings, cmp.Or(c.findSibling(id), &sibling{id: id}))
		}
	}
	c.firms, c.self, c.siblings, c.former = event.Firms, event.Self, siblings, event.Former
}

func (t *firmTable) findSibling(id protocol.ValidatorID) *sibling {
	index, isFound := slices.BinarySearchFunc(t.siblings, id, func(s *sibling, id protocol.ValidatorID) int { return cmp.Compare(s.id, id) })
	if !isFound {
		return nil
	}
	return t.siblings[index]
}

func (c *Core) querySiblings() {
	if c.now < c.siblingQueryDue {
		return
	}
	c.siblingQueryDue = c.now + siblingQueryInterval
	for _, s := range c.siblings {
		c.sendHeight(s.id, typeHeightQuery)
	}
}

// selectSibling returns a sibling that has applied the object's block. If none has, it returns the one that
// downloads this batch for the whole firm. It returns nil if this validator must ask another firm itself.
func (c *Core) selectSibling(f *fetch) (*sibling, messageType) {
	if !f.isHistory() {
		return nil, 0
	}
	var choice sourceChoice
	for _, s := range c.siblings {
		if s.height >= f.height && c.mayAskSibling(f, s) {
			if cost, isUsable := c.estimateCost(c.getSource(s.id)); isUsable {
				choice.addCandidate(c.getSource(s.id), cost)
			}
		}
	}
	if choice.best != nil {
		return c.findSibling(choice.best.id), typeRequest
	}
	// A batch that a sibling delegated is never delegated again, so differing views cause no cycle.
	if f.batch == nil || f.batch.isDelegated {
		return nil, 0
	}
	if owner := c.findOwner(f.batch.key.hash); owner != nil && c.mayAskSibling(f, owner) {
		return owner, typeDelegation
	}
	return nil, 0
}

func (c *Core) mayAskSibling(f *fetch, s *sibling) bool {
	isRefusing := c.getFlowSources(f).peerBudgets[s.id].isExhausted(c.now)
	return s.isAvailable(c.now) && f.mayAsk(s.id, c.now) && !isRefusing
}

// findOwner assigns a batch by rendezvous hashing. It returns nil for this validator.
func (c *Core) findOwner(hash protocol.Hash) (owner *sibling) {
	computeRank := func(id protocol.ValidatorID) uint64 {
		return rand.NewPCG(binary.BigEndian.Uint64(hash[:]), uint64(id)).Uint64()
	}
	bestRank := computeRank(c.self)
	for _, s := range c.siblings {
		if rank := computeRank(s.id); rank > bestRank && s.isAvailable(c.now) && c.getSource(s.id).avoidUntil <= c.now {
			owner, bestRank = s, rank
		}
	}
	return owner
}

// countLaggingSiblings counts the siblings that probably download their share of the batches over the same link.
func (c *Core) countLaggingSiblings() (count int) {
	for _, s := range c.siblings {
		if s.isAvailable(c.now) && s.height < c.target {
			count++
		}
	}
	return count
}

// excludeSlowSiblings keeps a sibling with a slow link or disk from holding back head, the next block.
func (c *Core) excludeSlowSiblings(head *blockDownload) {
	if c.now-c.headSince <= maxSiblingWait {
		return
	}
	isExcluded, isRemoteIdle := false, c.now-c.remoteActiveAt > remoteIdleTime
	for _, entry := range head.entries {
		if f := entry.fetch; f != nil && f.lastSibling != nil && (isRemoteIdle || f.lastSibling.height > (head.height+c.target)/2+1) {
			f.lastSibling.excludedUntil = c.now + slowSiblingPenalty
			f.lastSibling, f.retryAt = nil, 0
			c.scheduleFetch(f)
			isExcluded, c.headSince = true, c.now
		}
	}
	// The fetches that wait for the siblings' window, which the slow one has kept small, choose their lane again.
	var waiting []*fetch
	for l := c.siblingLane; isExcluded && len(l.flows[PriorityRequired])+len(l.flows[PriorityBackground]) > 0; {
		waiting = append(waiting, l.dequeueFetch())
	}
	for _, f := range waiting {
		c.scheduleFetch(f)
	}
}
