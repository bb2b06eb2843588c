package consensus

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// maxProbedPeers bounds the requests of one probe. Successive probes rotate through a larger network.
	maxProbedPeers  = 128
	reprobeInterval = 4 * time.Second
	// A network with minSlowRoundTrip has recovered once a quorum answers minRoundTripImprovement times sooner.
	minSlowRoundTrip, minRoundTripImprovement = 2 * time.Second, 4
	// The replies of a minority vary more, so a quorum that needs it must answer minQuorumImprovement times sooner, in two probes.
	minQuorumImprovement = 8
	// minClearanceInterval keeps faulty stake that alternates its delays from suspending every extension.
	minClearanceInterval = 5 * time.Minute
)

// prober measures round trips in the current round: in periods above 0, and in long ones. A probe is a StatusRequest whose
// nonce is key and the time of sending, so a reply counts even if it takes several periods.
type prober struct {
	key uint64
	// nextIndex is the index in the snapshot at which the next probe begins.
	nextIndex int
	// roundTrips has each peer's latest result. It is nil before the round's first probe.
	roundTrips map[protocol.ValidatorID]time.Duration
	// answeredProbeTimes has the time of sending for each element of roundTrips.
	answeredProbeTimes map[protocol.ValidatorID]time.Duration
	// unanswered has the recipients of the latest probe that have sent no reply since sentAt.
	unanswered map[protocol.ValidatorID]bool
	sentAt     time.Duration
	// repeatedAt is when advanceProbe last sent a probe.
	repeatedAt time.Duration
	// previous is the round trip that the period before found.
	previous time.Duration
}

// findHonestValue returns the highest value that validators with at least 1/3 of stake reach, or 0. Faulty
// stake cannot raise it above the value of every honest validator.
func findHonestValue[T ~int64](epoch *epochState, values map[protocol.ValidatorID]T) T {
	return findValueOfStake(epoch, values, epoch.includesHonestStake)
}

// findValueOfStake returns the highest value that validators whose stake satisfies isEnough reach, or 0.
func findValueOfStake[T ~int64](epoch *epochState, values map[protocol.ValidatorID]T, isEnough func(stake uint64) bool) T {
	var stake uint64
	for _, id := range slices.SortedFunc(maps.Keys(values), func(a, b protocol.ValidatorID) int { return cmp.Compare(values[b], values[a]) }) {
		if stake += epoch.getStake(id); isEnough(stake) {
			return values[id]
		}
	}
	return 0
}

// restartProbe sends the probe of a new period, and returns the lower round trip of the last two: a peer that
// resumes after a pause answers late once.
func (c *Core) restartProbe(epoch *epochState) time.Duration {
	p, key := &c.prober, c.obtainProbeKey()
	for id := range p.unanswered {
		if c.now-p.sentAt >= p.roundTrips[id] {
			delete(p.roundTrips, id) // Its reply is overdue, so its earlier result says nothing about the present.
		}
	}
	previous := p.previous
	p.previous, p.sentAt, p.unanswered = findHonestValue(epoch, p.roundTrips), c.now, make(map[protocol.ValidatorID]bool)
	for _, id := range c.sendProbe(epoch, key) {
		p.unanswered[id] = true
	}
	return min(previous, p.previous)
}

// advanceProbe repeats the probe while a slow network may be what makes the period long.
func (c *Core) advanceProbe() {
	r, p := c.current, c.current.period
	isLong := p.roundTrip >= minSlowRoundTrip || c.getExtension(p) >= reprobeInterval && c.hasReached(p.end)
	if !isLong || !p.hasTimers || !c.isUndecided(r) || !c.mayTimeOut(r) || c.timing.contention.IsContended() {
		return
	}
	if c.pollTimer(max(c.prober.sentAt, c.prober.repeatedAt) + reprobeInterval) {
		c.prober.repeatedAt = c.now
		c.scheduleTick(c.now + reprobeInterval)
		c.sendProbe(r.epoch, c.obtainProbeKey())
	}
}

func (c *Core) obtainProbeKey() uint64 {
	p := &c.prober
	if p.roundTrips == nil {
		p.key, p.roundTrips = c.random.Uint64()|1, make(map[protocol.ValidatorID]time.Duration)
		p.answeredProbeTimes = make(map[protocol.ValidatorID]time.Duration)
	}
	return p.key
}

// shortenTimers follows a probe's reply. Once a quorum answers promptly again, the period stops waiting for messages
// that the slow network may have lost.
func (c *Core) shortenTimers() {
	r, p, extension := c.current, c.current.period, &c.extension
	c.recordQuorumRoundTrip()
	if p.roundTrip < minSlowRoundTrip && extension.estimate < minSlowRoundTrip/2 {
		extension.slowRoundTrip = 0
		return
	}
	if c.pollQuorumRecovery() {
		c.clearExtension(&extension.nextQuorumClearanceAt)
	}
	roundTrip := findHonestValue(r.epoch, c.prober.roundTrips)
	extension.slowRoundTrip = max(extension.slowRoundTrip, roundTrip, p.roundTrip)
	if extension.slowRoundTrip < minSlowRoundTrip || !c.isQuorumFasterSince(extension.slowRoundTrip/minRoundTripImprovement, 0) {
		return
	}
	extension.slowRoundTrip = 0
	c.clearExtension(&extension.nextClearanceAt)
	if roundTrip < p.roundTrip {
		p.roundTrip, p.timers, c.prober.previous = roundTrip, c.timing.computeTimers(p.Period, roundTrip), roundTrip
		c.startPeriodTimer(p)
	}
}

// clearExtension suspends the extension after a slow network has recovered, unless that is before nextClearanceAt.
func (c *Core) clearExtension(nextClearanceAt *time.Duration) {
	if c.hasReached(*nextClearanceAt) {
		*nextClearanceAt, c.current.period.quorumDelay = c.now+minClearanceInterval, 0
		c.suspendExtension()
	}
}

// recordQuorumRoundTrip does not depend on the estimate, which may rise only after the last slow reply.
func (c *Core) recordQuorumRoundTrip() {
	s := &c.extension
	roundTrip, hasQuorum := c.findQuorumRoundTrip()
	s.slowQuorumRoundTrip = max(s.slowQuorumRoundTrip, roundTrip)
	switch {
	case !hasQuorum:
	case s.slowQuorumRoundTrip < minSlowRoundTrip || roundTrip >= s.slowQuorumRoundTrip/minQuorumImprovement:
		s.fastQuorumSince = 0
	case s.fastQuorumSince == 0:
		s.fastQuorumSince = c.now
	}
}

// pollQuorumRecovery reports once that the slow link of a needed minority has recovered, which the round trip of 1/3 of stake does not show.
func (c *Core) pollQuorumRecovery() bool {
	s := &c.extension
	if s.fastQuorumSince == 0 || !c.isQuorumFasterSince(s.slowQuorumRoundTrip/minQuorumImprovement, s.fastQuorumSince) {
		return false
	}
	s.slowQuorumRoundTrip, s.fastQuorumSince = 0, 0
	return true
}

// findQuorumRoundTrip returns the lowest round trip within which a quorum has answered.
func (c *Core) findQuorumRoundTrip() (_ time.Duration, hasQuorum bool) {
	epoch, roundTrips := c.current.epoch, c.prober.roundTrips
	if epoch.self == nil {
		return 0, false
	}
	stake := epoch.self.Stake
	for _, id := range slices.SortedFunc(maps.Keys(roundTrips), func(a, b protocol.ValidatorID) int { return cmp.Compare(roundTrips[a], roundTrips[b]) }) {
		if !epoch.isSelf(id) {
			stake += epoch.getStake(id)
		}
		if epoch.isQuorum(stake) {
			return roundTrips[id], true
		}
	}
	return 0, false
}

// isQuorumFasterSince reports whether the latest replies of a quorum took less than roundTrip, and answer probes from startTime on.
func (c *Core) isQuorumFasterSince(roundTrip, startTime time.Duration) bool {
	epoch := c.current.epoch
	if epoch.self == nil {
		return false
	}
	stake := epoch.self.Stake
	for id, peerRoundTrip := range c.prober.roundTrips {
		if peerRoundTrip < roundTrip && c.prober.answeredProbeTimes[id] >= startTime && !epoch.isSelf(id) {
			stake += epoch.getStake(id)
		}
	}
	return epoch.isQuorum(stake)
}

// sendProbe sends a probe with key to the next peers of the snapshot, and returns them.
func (c *Core) sendProbe(epoch *epochState, key uint64) []protocol.ValidatorID {
	p, validators := &c.prober, epoch.GetSnapshot().Validators
	request := &StatusRequest{IsReaction: true}
	binary.BigEndian.PutUint64(request.Nonce[:], key)
	binary.BigEndian.PutUint64(request.Nonce[8:], uint64(c.now))
	var targets []protocol.ValidatorID
	for range min(len(validators), maxProbedPeers) {
		if id := validators[p.nextIndex%len(validators)].ID; !epoch.isSelf(id) {
			targets = append(targets, id)
			c.firstUnansweredProbeTimes[id] = cmp.Or(c.firstUnansweredProbeTimes[id], c.now)
		}
		p.nextIndex++
	}
	c.send(epoch, request, targets...)
	return targets
}

// parseProbeNonce returns when the probe with nonce was sent, and whether it has key.
func parseProbeNonce(nonce Nonce, key uint64) (sentAt time.Duration, isMatch bool) {
	return time.Duration(binary.BigEndian.Uint64(nonce[8:])), binary.BigEndian.Uint64(nonce[:]) == key
}

// addReply reports whether nonce is that of a probe.
func (p *prober) addReply(from protocol.ValidatorID, nonce Nonce, now time.Duration) bool {
	sentAt, isMatch := parseProbeNonce(nonce, p.key)
	if p.roundTrips == nil || !isMatch {
		return false
	}
	// A reply that no timer could cover shows a pause. It would also never become overdue.
	if roundTrip := now - sentAt; roundTrip <= 2*maxProbedDelay {
		delete(p.unanswered, from)
		p.roundTrips[from], p.answeredProbeTimes[from] = roundTrip, sentAt
	}
	return true
}
