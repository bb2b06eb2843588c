package dataplane

import (
	"errors"
	"fmt"
	"time"
)

// minUnheardTimeout covers several queries and their replies.
const minUnheardTimeout = 750 * time.Millisecond

// ErrCannotDeliver reports that another validator would get a transaction certified sooner than this one.
var ErrCannotDeliver = errors.New("validator cannot deliver transactions")

// reachability queries the batchers while a forward or a broadcast is late. The replies tell a queue from a
// loss, a dead batcher from a slow network, and both from a validator that nobody hears.
type reachability struct {
	// neededTime is when something was last late.
	neededTime    time.Duration
	nextQueryTime time.Duration
	// unansweredSince is when the first query after the latest reply of any validator was sent, or never.
	unansweredSince time.Duration
}

// recordReply notes a message that only a validator that hears this one sends.
func (c *Core) recordReply(sender *peer) {
	if sender != c.self {
		c.reachability.unansweredSince = never
	}
}

func (c *Core) isOwnBroadcastUnheard() bool {
	flights := c.window.flights
	if len(flights) == 0 || c.now-flights[0].sendTime < c.computeForwardTimeout() {
		return false
	}
	return c.window.flightBytes > c.computeAcknowledgedBytes() && flights[0].acknowledgers.stake <= c.self.validator.Stake
}

func (c *Core) queryBatchers() {
	r := &c.reachability
	if c.self == nil {
		return
	}
	c.suspectSilentBatchers()
	if c.now < r.nextQueryTime || r.neededTime != c.now && r.unansweredSince == never && !c.isOwnBroadcastUnheard() {
		return
	}
	// The interval grows with the number of validators that may ask.
	r.nextQueryTime = c.now + max(grantInterval, c.computeHeartbeatInterval()/2)
	unansweredSince := min(r.unansweredSince, c.now)
	r.unansweredSince = never
	for _, p := range c.election.batchers {
		if p != c.self {
			r.unansweredSince = unansweredSince
		}
	}
	for _, p := range c.election.candidates {
		if p != c.self && c.isElected(p) && c.isBatcherLive(p) {
			p.asBatcher.unansweredSince = min(p.asBatcher.unansweredSince, c.now)
			c.sendMessage(p, &QueueQuery{SendTime: c.now})
		}
	}
}

func (c *Core) handleQueueReply(sender *peer, reply *QueueReply) {
	c.recordReply(sender)
	state, sendTime := sender.asBatcher, reply.Query.SendTime
	if state == nil || sendTime <= state.answeredTime || sendTime > c.now || reply.QueueAge < 0 {
		return
	}
	state.answeredTime, state.roundTrip, state.unansweredSince = sendTime, c.now-sendTime, never
	// A further reply must not postpone what an earlier one will show.
	if state.claimedTime <= state.servedTime {
		// The shards take one hop more than the reply, and vary by the spread.
		state.claimedTime = sendTime - min(reply.QueueAge, time.Hour)
		state.arrivalTime = c.now + state.roundTrip/2 + c.conditions.spread/2 + c.computeQueueAllowance(state.report.QuorumDelay)
	}
}

// suspectSilentBatchers detects a death sooner than the heartbeats do: another batcher has long answered, and
// this one has sent nothing since the query.
func (c *Core) suspectSilentBatchers() {
	for _, answerer := range c.election.batchers {
		answer := answerer.asBatcher
		for _, p := range c.election.batchers {
			state := p.asBatcher
			if p == c.self || state.unansweredSince > answer.answeredTime || state.lastHeardTime > state.unansweredSince {
				continue
			}
			if c.now-state.unansweredSince > max(2*answer.roundTrip, c.getQuorumDelay()) {
				state.isSuspectedDead, state.unansweredSince = true, never
				c.rankCandidates()
				return
			}
		}
	}
}

// computeUnheardTimeout is finite under congestion too, because an unheard batcher measures that.
func (c *Core) computeUnheardTimeout() time.Duration {
	timeout := max(c.getBaseDelay(), minUnheardTimeout)
	if c.isCongested() {
		timeout += maxSpread
	}
	return timeout
}

// CheckDelivery returns ErrCannotDeliver while this validator is behind an advancing ledger, or is not heard.
// While the whole ledger is halted, no other validator is better, so it returns nil.
func (c *Core) CheckDelivery(now time.Duration) error {
	switch {
	case c.self == nil:
		return fmt.Errorf("%w: it is not in the current epoch's snapshot", ErrCannotDeliver)
	case c.subscription.isLagging:
		return fmt.Errorf("%w: it is %d blocks behind", ErrCannotDeliver, c.subscription.lagBlockCount)
	case now-c.reachability.unansweredSince > c.computeUnheardTimeout() && !c.isRoundLate():
		return fmt.Errorf("%w: it hears the batchers, but none has answered it for %s", ErrCannotDeliver, (now - c.reachability.unansweredSince).Round(time.Millisecond))
	}
	return nil
}
