package consensus

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// unsetProbeInterval also bounds the time until a synchronization of the host is noticed.
	unsetProbeInterval = 500 * time.Millisecond
	setProbeInterval   = 10 * time.Second
	// comparisonDelay, for each maxProbedPeers reports, lets one comparison cover many replies in a large network.
	comparisonDelay = 10 * time.Millisecond
	// maxProbedPeers bounds the requests of one probe. Successive probes rotate through a larger network.
	maxProbedPeers = 128
)

// clockProber asks peers for their time. A probe is a StatusRequest whose nonce is key and the time of sending.
type clockProber struct {
	key uint64
	// nextIndex is the index in the snapshot at which the next probe begins.
	nextIndex int
	probedAt  time.Duration
	// hasPeerRestarted covers the time since probedAt and the last block.
	hasPeerRestarted bool
	// compareAt is Never unless a reply has arrived since the last comparison.
	compareAt time.Duration
}

// newClockProber begins at a random peer, so that none gets every validator's first probe.
func newClockProber(random *rand.Rand) clockProber {
	return clockProber{key: random.Uint64() | 1, nextIndex: random.IntN(1 << 16), probedAt: -setProbeInterval, compareAt: Never}
}

// advanceClock compares the clock with those of peers, and asks for them while they could change it.
func (c *Core) advanceClock() {
	clock, prober, epoch := &c.clock, &c.clock.prober, c.current.epoch
	if c.restart.isComplete && clock.restartedAt == Never {
		clock.restartedAt, prober.compareAt = c.now, c.now
	}
	if c.pollTimer(prober.compareAt) {
		prober.compareAt = Never
		clock.comparePeerClocks(epoch)
	}
	// Each new period sends a probe, but restarted peers whose clocks are not set keep the current one from ending.
	mayWaitForClocks, interval := prober.hasPeerRestarted && c.current.period.hasExpired, setProbeInterval
	switch {
	case !clock.needsProbes() && !mayWaitForClocks:
		clear(clock.probedOrigins)
		return
	case !clock.isSet && !c.restart.isComplete:
		return // The replies of the restart procedure have the peers' times.
	case !clock.isSet:
		if interval = unsetProbeInterval; !c.pollTimer(clock.restartedAt + interval) {
			return // More of those replies are in flight.
		}
	}
	if c.pollTimer(prober.probedAt + interval) {
		c.scheduleTick(c.now + interval)
		prober.probedAt, prober.hasPeerRestarted = c.now, false
		clock.comparePeerClocks(epoch)
		c.sendProbe(prober.buildProbe(epoch, c.now))
	}
}

func (p *clockProber) buildProbe(epoch *epochState, now time.Duration) *Send {
	request := &StatusRequest{IsReaction: true}
	binary.BigEndian.PutUint64(request.Nonce[:], p.key)
	binary.BigEndian.PutUint64(request.Nonce[8:], uint64(now))
	probe, validators := &Send{Message: request}, epoch.GetSnapshot().Validators
	for range min(len(validators), maxProbedPeers) {
		if id := validators[p.nextIndex%len(validators)].ID; !epoch.isSelf(id) {
			probe.To = append(probe.To, id)
		}
		p.nextIndex++
	}
	return probe
}

// addReply takes the time in the status reply m of peer.
func (c *clock) addReply(peer protocol.ValidatorID, m *StatusReply) {
	c.addPeerReport(peer, m)
	c.prober.compareAt = min(c.prober.compareAt, c.monotonic+time.Duration(len(c.peers)/maxProbedPeers)*comparisonDelay)
	if m.Time != 0 && binary.BigEndian.Uint64(m.Nonce[:]) == c.prober.key {
		c.probedOrigins[peer] = computeOrigin(m.Time, time.Duration(binary.BigEndian.Uint64(m.Nonce[8:])))
	}
}
