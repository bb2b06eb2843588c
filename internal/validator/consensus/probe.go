package consensus

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// maxProbedPeers bounds the requests of one period. Successive periods rotate through a larger network.
const maxProbedPeers = 128

// prober measures round trips in the periods above 0 of the current round. A probe is a StatusRequest whose
// nonce is key and the time of sending, so a reply counts even if it takes several periods.
type prober struct {
	key uint64
	// nextIndex is the index in the snapshot at which the next probe begins.
	nextIndex int
	// roundTrips has each peer's latest result. It is nil before the round's first probe.
	roundTrips map[protocol.ValidatorID]time.Duration
	// unanswered has the recipients of the latest probe that have sent no reply since sentAt.
	unanswered map[protocol.ValidatorID]bool
	sentAt     time.Duration
	// previous is the round trip that the period before found.
	previous time.Duration
}

// findHonestValue returns the highest value that validators with at least 1/3 of stake reach, or 0. Faulty
// stake cannot raise it above the value of every honest validator.
func findHonestValue[T ~int64](epoch *epochState, values map[protocol.ValidatorID]T) T {
	var stake uint64
	for _, id := range slices.SortedFunc(maps.Keys(values), func(a, b protocol.ValidatorID) int { return cmp.Compare(values[b], values[a]) }) {
		if stake += epoch.getStake(id); epoch.includesHonestStake(stake) {
			return values[id]
		}
	}
	return 0
}

// restartProbe sends the probe of a new period, and returns the lower round trip of the last two: a peer that
// resumes after a pause answers late once.
func (c *Core) restartProbe(epoch *epochState) time.Duration {
	p := &c.prober
	if p.roundTrips == nil {
		p.key, p.roundTrips = c.random.Uint64()|1, make(map[protocol.ValidatorID]time.Duration)
	}
	for id := range p.unanswered {
		if c.now.Monotonic-p.sentAt >= p.roundTrips[id] {
			delete(p.roundTrips, id) // Its reply is overdue, so its earlier result says nothing about the present.
		}
	}
	previous := p.previous
	p.previous, p.sentAt, p.unanswered = findHonestValue(epoch, p.roundTrips), c.now.Monotonic, make(map[protocol.ValidatorID]bool)
	for _, id := range c.sendProbe(epoch, p.key) {
		p.unanswered[id] = true
	}
	return min(previous, p.previous)
}

// shortenTimers corrects the timers of a period whose own probe shows that the network is no longer slow.
func (c *Core) shortenTimers() {
	const minSlowRoundTrip, minImprovement = 2 * time.Second, 4
	r, p := c.current, c.current.period
	if p.roundTrip < minSlowRoundTrip || p.prepare.isCast || p.commit.isCast {
		return
	}
	if roundTrip := findHonestValue(r.epoch, c.prober.roundTrips); roundTrip < p.roundTrip/minImprovement {
		p.roundTrip, p.timers = roundTrip, c.timing.computeTimers(p.Period, roundTrip)
		c.startPeriodTimer(p)
	}
}

// sendProbe sends a probe with key to the next peers of the snapshot, and returns them.
func (c *Core) sendProbe(epoch *epochState, key uint64) []protocol.ValidatorID {
	p, validators := &c.prober, epoch.GetSnapshot().Validators
	request := &StatusRequest{IsReaction: true}
	binary.BigEndian.PutUint64(request.Nonce[:], key)
	binary.BigEndian.PutUint64(request.Nonce[8:], uint64(c.now.Monotonic))
	var targets []protocol.ValidatorID
	for range min(len(validators), maxProbedPeers) {
		if id := validators[p.nextIndex%len(validators)].ID; !epoch.isSelf(id) {
			targets = append(targets, id)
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

func (p *prober) addReply(from protocol.ValidatorID, nonce Nonce, now time.Duration) {
	sentAt, isMatch := parseProbeNonce(nonce, p.key)
	if p.roundTrips == nil || !isMatch {
		return
	}
	// A reply that no timer could cover shows a pause. It would also never become overdue.
	if roundTrip := now - sentAt; roundTrip <= 2*maxProbedDelay {
		delete(p.unanswered, from)
		p.roundTrips[from] = roundTrip
	}
}
