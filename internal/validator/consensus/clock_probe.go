package consensus

import (
	"cmp"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// unconfirmedProbeInterval also bounds the time until a synchronization of the host is noticed.
	unconfirmedProbeInterval = 500 * time.Millisecond
	leadProbeInterval        = 10 * time.Second
)

// clockProber asks peers for their time while clock.needsProbes.
type clockProber struct {
	// key is 0 while the clock needs no probes.
	key     uint64
	probeAt time.Duration
}

func (c *Core) advanceClockProbe() {
	prober, epoch := &c.clockProber, c.current.epoch
	if !c.clock.needsProbes() {
		prober.key = 0
		clear(c.clock.probedOrigins)
		return
	}
	if !c.clock.isConfirmed() && !c.restart.isComplete {
		return // The replies of the restart procedure have the peers' times.
	}
	if !c.pollTimer(prober.probeAt) {
		return
	}
	interval := leadProbeInterval
	if !c.clock.isConfirmed() {
		interval = unconfirmedProbeInterval
		c.clock.checkEnd = cmp.Or(c.clock.checkEnd, c.now+startCheckDuration)
		c.clock.comparePeerClocks(epoch)
	}
	c.setTimer(&prober.probeAt, interval)
	if !c.clock.needsProbes() {
		return
	}
	if prober.key == 0 {
		prober.key = c.random.Uint64() | 1
	}
	c.sendProbe(epoch, prober.key)
}

func (c *Core) recordPeerTime(from protocol.ValidatorID, m *StatusReply) {
	c.clock.addPeerTime(from, m.Time)
	if sentAt, isMatch := parseProbeNonce(m.Nonce, c.clockProber.key); isMatch && c.clockProber.key != 0 {
		c.clock.addProbedTime(from, m.Time, sentAt)
	}
}
