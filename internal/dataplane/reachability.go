package dataplane

import (
	"errors"
	"fmt"
	"time"
)

// minUnheardTimeout covers several probes and their replies.
const minUnheardTimeout = 750 * time.Millisecond

// ErrCannotDeliver reports that another validator would get a transaction certified sooner than this one.
var ErrCannotDeliver = errors.New("validator cannot deliver transactions")

// reachability detects that the other validators do not hear this one.
type reachability struct {
	// probeStartTime is when the first unanswered probe was due, or never.
	probeStartTime time.Duration
	nextProbeTime  time.Duration
}

func (c *Core) startReachabilityProbe() {
	c.reachability.probeStartTime = min(c.reachability.probeStartTime, c.now)
}

// recordReply notes a message that only a validator that hears this one sends.
func (c *Core) recordReply(sender *peer) {
	if sender != c.self {
		c.reachability.probeStartTime = never
	}
}

// probeBatchers states the demand of an ingress validator that has no credit left, and asks for a reply after
// a timeout.
func (c *Core) probeBatchers() {
	r := &c.reachability
	if c.self == nil || c.now < r.nextProbeTime {
		return
	}
	if flights := c.window.flights; len(flights) > 0 && flights[0].acknowledgers.stake <= c.self.validator.Stake && c.now-flights[0].sendTime > c.computeForwardTimeout() {
		c.startReachabilityProbe()
	}
	needsReply, isBlocked := r.probeStartTime != never, !c.ingress.waiting.isEmpty() && !c.subscription.isLagging
	if !needsReply && !isBlocked {
		return
	}
	r.nextProbeTime = c.now + grantInterval
	hasOtherBatcher := false
	for index, p := range c.election.batchers {
		probe := &Forward{NeedsReply: needsReply}
		if index < c.countLanes() {
			probe.Demand = c.computeDemand()
		} else if !needsReply {
			continue
		}
		hasOtherBatcher = hasOtherBatcher || p != c.self
		c.sendMessage(p, probe)
	}
	if !hasOtherBatcher {
		r.probeStartTime = never
	}
}

// CheckDelivery returns ErrCannotDeliver while this validator is behind an advancing ledger, or is not heard.
// While the whole ledger is halted, no other validator is better, so it returns nil.
func (c *Core) CheckDelivery(now time.Duration) error {
	switch {
	case c.self == nil:
		return fmt.Errorf("%w: it is not in the current epoch's snapshot", ErrCannotDeliver)
	case c.subscription.isLagging:
		return fmt.Errorf("%w: it is %d blocks behind", ErrCannotDeliver, c.subscription.lagBlockCount)
	case now-c.reachability.probeStartTime > max(c.getBaseDelay(), minUnheardTimeout) && !c.isRoundLate():
		return fmt.Errorf("%w: it hears the batchers, but none has answered it for %s", ErrCannotDeliver, (now - c.reachability.probeStartTime).Round(time.Millisecond))
	}
	return nil
}
