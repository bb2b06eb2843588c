package catchup

import (
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	minHedgeDelay = 100 * time.Millisecond
	// maxLossRate bounds how long peers that withhold chunks can prolong a download.
	maxLossRate = 2.0 / 3
)

// flowID groups the fetches that share one turn and one budget of refusals: the history, the required
// objects of one kind and first hint, or the other objects of one kind.
type flowID struct {
	kind      Kind
	priority  Priority
	firstHint protocol.ValidatorID
}

func (f *fetch) getFlowID() flowID {
	if f.isHistory() {
		return flowID{}
	}
	id := flowID{kind: f.request.Kind, priority: f.request.Priority}
	if id.priority == PriorityRequired && len(f.request.Hints) > 0 {
		id.firstHint = f.request.Hints[0]
	}
	return id
}

// flow holds waiting fetches, by ascending height and then by age.
type flow struct {
	id      flowID
	fetches fetchHeap
}

// lane is a congestion window with the requests that wait for it. Siblings and other peers have one each,
// because a firm's link to the others does not carry the traffic between its own validators. Pending batches have a
// third, because a round waits for them, and the broadcast's own queue must not close their window.
type lane struct {
	window congestionWindow
	// continuations are downloads that need a further request. They go first.
	continuations []*download
	// flows take turns within each priority.
	flows [priorityCount][]*flow
	// meanDuration is source.meanDuration over the successful downloads from all peers.
	meanDuration time.Duration
	// lossRate is the smoothed share of missing chunks in the requests that got any, so dead peers do not raise it.
	lossRate float64
	// hasFixedLimits is set in pendingLane. Its window does not yield to loss, so more chunks there would add to an overload.
	hasFixedLimits bool
}

func newLane() *lane { return &lane{window: newCongestionWindow(), meanDuration: defaultRoundTrip} }

// getHedgeDelay returns how long a download of one segment may take before another peer is asked as well.
func (l *lane) getHedgeDelay() time.Duration { return max(3*l.meanDuration, minHedgeDelay) }

// scaleRequestLimit multiplies requestCount by the mean number of requests that a chunk takes, if lossRate applies in both directions.
func (l *lane) scaleRequestLimit(requestCount int) int {
	if l.hasFixedLimits {
		return requestCount
	}
	deliveryRate := 1 - min(l.lossRate, maxLossRate)
	return int(float64(requestCount) / (deliveryRate * deliveryRate))
}

func (l *lane) hasWaitingRequests() bool {
	return len(l.continuations) > 0 || len(l.flows[PriorityRequired]) > 0 || len(l.flows[PriorityBackground]) > 0
}

func (l *lane) getDeadline() Instant {
	if !l.hasWaitingRequests() {
		return Never
	}
	return l.window.getReadyTime()
}

func (l *lane) enqueueFetch(f *fetch) {
	id := f.getFlowID()
	flows := &l.flows[f.request.Priority]
	index := slices.IndexFunc(*flows, func(other *flow) bool { return other.id == id })
	if index < 0 {
		index, *flows = len(*flows), append(*flows, &flow{id: id})
	}
	(*flows)[index].fetches.pushFetch(int64(f.height), f)
	f.isQueued = true
}

// dequeueFetch needs a waiting fetch.
func (l *lane) dequeueFetch() *fetch {
	flows := &l.flows[PriorityRequired]
	if len(*flows) == 0 {
		flows = &l.flows[PriorityBackground]
	}
	first := (*flows)[0]
	f := first.fetches.popFetch().fetch
	if *flows = slices.Delete(*flows, 0, 1); len(first.fetches) > 0 {
		*flows = append(*flows, first)
	}
	f.isQueued = false
	return f
}

// getLinkState takes the jitter from the other firms, because one slow sibling's queue looks like jitter.
// Siblings often share the link to those.
func (c *Core) getLinkState(l *lane) linkState {
	link := linkState{rate: defaultLinkRate, sharerCount: 1, hasHeavyJitter: c.remoteLane.window.hasHeavyJitter()}
	if c.config.GetLinkRate != nil {
		link.rate = c.config.GetLinkRate()
	}
	switch l {
	case c.remoteLane:
		link.sharerCount += len(c.siblings)
		link.minRate = ledgerRateFactor * c.ledgerRate.getBytesPerSecond() / float64(1+c.countLaggingSiblings())
	case c.siblingLane:
		link.minRate = ledgerRateFactor * c.ledgerRate.getBytesPerSecond()
		link.hasHeavyJitter = link.hasHeavyJitter && l.window.hasHeavyJitter()
	default:
		link.hasHeavyJitter = l.window.hasHeavyJitter()
	}
	return link
}

// sendRequests fills the windows. A fetch of history can move from either of its lanes to the other.
func (c *Core) sendRequests() {
	if c.pendingLane.hasWaitingRequests() {
		c.raiseWindowToLinkShare(c.pendingLane)
		c.pendingLane.window.usedAt = c.now
		c.fillWindow(c.pendingLane)
	}
	// The delay of an outpaced validator's requests is mostly its own wait for a core, which a smaller window does not shorten.
	if c.config.IsOutpaced != nil && c.config.IsOutpaced() {
		c.raiseWindowToLinkShare(c.siblingLane)
		c.raiseWindowToLinkShare(c.remoteLane)
	}
	for c.siblingLane.getDeadline() <= c.now || c.remoteLane.getDeadline() <= c.now {
		c.fillWindow(c.siblingLane)
		c.fillWindow(c.remoteLane)
	}
}

func (c *Core) raiseWindowToLinkShare(l *lane) {
	link := c.getLinkState(l)
	l.window.limitBytes = max(l.window.limitBytes, int(max(linkShare*float64(link.rate/link.sharerCount), link.minRate)*l.window.roundTrip.Seconds()))
}

func (c *Core) fillWindow(l *lane) {
	for l.getDeadline() <= c.now {
		if len(l.continuations) == 0 {
			c.startAttempt(l.dequeueFetch(), l)
			continue
		}
		d := l.continuations[0]
		l.continuations[0], l.continuations = nil, l.continuations[1:]
		if d.state == downloadQueued {
			c.sendRequest(d)
			c.scheduleFetch(d.fetch)
		}
	}
}
