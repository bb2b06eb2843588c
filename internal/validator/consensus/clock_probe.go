package consensus

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// unconfirmedProbeInterval also bounds the time until a synchronization of the host is noticed.
	unconfirmedProbeInterval = 500 * time.Millisecond
	leadProbeInterval        = 10 * time.Second
	// maxProbedPeers bounds the requests of one probe. Successive probes rotate through a larger network.
	maxProbedPeers = 128
)

// clockProber asks peers for their time. A probe is a StatusRequest whose nonce is key and the time of sending.
type clockProber struct {
	key uint64
	// nextIndex is the index in the snapshot at which the next probe begins.
	nextIndex int
	probeAt   time.Duration
}

// newClockProber begins at a random peer, so that none gets every validator's first probe.
func newClockProber(random *rand.Rand) clockProber {
	return clockProber{key: random.Uint64() | 1, nextIndex: random.IntN(1 << 16)}
}

// pollProbe returns the probe that is due, or nil, and the time of the next one.
func (c *clock) pollProbe(epoch *epochState, hasRestarted bool) (probe *Send, nextAt time.Duration) {
	prober := &c.prober
	switch {
	case !c.needsProbes():
		clear(c.probedOrigins)
		return nil, Never
	case !c.isConfirmed() && !hasRestarted:
		return nil, Never // The replies of the restart procedure have the peers' times.
	case c.monotonic < prober.probeAt:
		return nil, prober.probeAt
	case c.isConfirmed():
		prober.probeAt = c.monotonic + leadProbeInterval
	default:
		prober.probeAt, c.checkEnd = c.monotonic+unconfirmedProbeInterval, cmp.Or(c.checkEnd, c.monotonic+startCheckDuration)
		c.comparePeerClocks(epoch)
	}
	if !c.needsProbes() {
		return nil, Never
	}
	return prober.buildProbe(epoch, c.monotonic), prober.probeAt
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
	c.addPeerTime(peer, m.Time)
	if m.Time != 0 && binary.BigEndian.Uint64(m.Nonce[:]) == c.prober.key {
		c.probedOrigins[peer] = computeOrigin(m.Time, time.Duration(binary.BigEndian.Uint64(m.Nonce[8:])))
	}
}
