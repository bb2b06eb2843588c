package transport

import (
	"math/rand/v2"
	"time"
)

const (
	// Maintenance runs at most every minMaintenanceInterval, and its timers are rounded up to a multiple
	// of maintenanceGranularity so that many peers share one wake-up.
	minMaintenanceInterval = 20 * time.Millisecond
	maintenanceGranularity = 100 * time.Millisecond
	// handshakesPerMaintenance bounds new initiations plus responses. An overloaded host runs
	// maintenance less often, which slows its handshakes to match.
	handshakesPerMaintenance = 16
	minInitiations           = 1
	// Above maxReceiveDelay, the packets that wait in the socket are work enough.
	maxReceiveDelay = 100 * time.Millisecond

	minHandshakeRetry = 200 * time.Millisecond
	// maxUrgentRetry applies while messages wait for the peer, or its packets cannot be decrypted.
	maxUrgentRetry = time.Second
	// The retry interval otherwise grows to retryIntervalPerPeer times the peer count.
	retryIntervalPerPeer = 15 * time.Millisecond
	// confirmationTimeout is how long a responder waits before it initiates itself.
	confirmationTimeout = 2 * time.Second
	// A session that failed a probe is pinged for sessionTimeout before it is replaced, because a slow
	// peer is not helped by more key agreements. A peer that lost the session initiates by itself.
	sessionTimeout = 20 * time.Second
	// initiationLifetime bounds the reuse of an ephemeral key in retransmissions.
	initiationLifetime = 2 * time.Minute
	maxKeyPairs        = 16

	// sessionLifetime gives forward secrecy. sessionLifetimeSpread keeps sessions from ending together.
	sessionLifetime       = 6 * time.Hour
	sessionLifetimeSpread = time.Hour
	// sessionOverlap is how long after a handshake a peer may still use another session.
	sessionOverlap = 10 * time.Second
)

type maintenance struct {
	nextMaintenance, lastMaintenance instant
	nextBackground                   instant
	probeCursor, pathCursor          int
	// pathCheckBudget checks may start before nextBackground. lastReduction is when one last found a reduced path.
	pathCheckBudget int
	lastReduction   instant
	// recentResponses counts the initiations answered since lastMaintenance.
	recentResponses int
	// receiveDelay is how long the latest packet waited in the socket. Timeouts are extended by it,
	// because the awaited reply may be waiting too.
	receiveDelay  time.Duration
	lastReceive   instant
	introductions introductions
}

// dialer exists while this validator needs a new session with the peer.
type dialer struct {
	localID           sessionID
	initiations       []*initiation
	createdAt, sentAt instant
	attemptCount      int
	isUrgent          bool
}

func (d *dialer) findInitiation(keys *keyPair) *initiation {
	if d != nil {
		for _, sent := range d.initiations {
			if sent.keys == keys {
				return sent
			}
		}
	}
	return nil
}

func roundUpMaintenance(due instant) instant {
	return (due + maintenanceGranularity - 1).Truncate(maintenanceGranularity)
}

func (t *Transport) scheduleMaintenance(due instant) {
	if due = max(due, t.lastMaintenance+minMaintenanceInterval); due < t.nextMaintenance {
		t.nextMaintenance = due
		signalWake(t.wakeSender)
	}
}

// expediteHandshake moves p ahead of the peers that nothing waits for, and caps its retry interval.
func (t *Transport) expediteHandshake(p *peer) {
	if p.dialer == nil {
		p.dialer = &dialer{}
	}
	if !p.dialer.isUrgent {
		p.dialer.isUrgent = true
		t.scheduleMaintenance(roundUpMaintenance(t.getHandshakeDue(p)))
	}
}

func (t *Transport) getHandshakeDue(p *peer) (due instant) {
	if d := p.dialer; d.attemptCount > 0 {
		limit := maxUrgentRetry
		if !d.isUrgent {
			limit += retryIntervalPerPeer * time.Duration(len(t.ring))
		}
		due = d.sentAt + min(minHandshakeRetry<<min(d.attemptCount-1, 16), limit)
	}
	if p.current != nil && !p.needsRekey {
		tokenCount := 1
		if !p.dialer.isUrgent {
			tokenCount += reservedProbeTokens
		}
		due = max(due, t.getProbeTokenTime(p, tokenCount))
	}
	if p.pending != nil {
		due = max(due, p.pending.createdAt+confirmationTimeout)
	}
	return due + 2*t.receiveDelay
}

// runMaintenance serves every timer. It visits peers in ring order, so when all validators start
// together each initiates to the half that follows it, and the other half has initiated by then.
func (t *Transport) runMaintenance(now instant) {
	t.lastMaintenance = now
	if now-t.lastReceive > backgroundInterval {
		t.receiveDelay = 0
	}
	if now >= t.nextBackground {
		t.nextBackground = roundUpMaintenance(now + backgroundInterval)
		t.probeNextSilentPeer(now)
		t.pathCheckBudget = pathChecksPerInterval
		t.checkQuorum(now)
		t.slowRoundTrip.Store(int64(t.measureSlowRoundTrip(now)))
		for _, p := range t.ring {
			t.expirePeerState(p, now)
			t.announceFetchOnly(p, now)
		}
	}
	t.nextMaintenance = t.nextBackground
	t.checkDuePaths(now)
	t.scheduleMaintenance(roundUpMaintenance(t.advanceReachabilitySample(now)))
	budget := max(handshakesPerMaintenance-t.recentResponses, minInitiations)
	if t.receiveDelay > maxReceiveDelay {
		budget = minInitiations
	}
	t.recentResponses = 0
	var deferred []*peer
	for _, p := range t.ring {
		// Rounding a short delay up would lengthen each ping's interval by a quarter.
		if due := p.probeDue + (2 * t.receiveDelay).Round(maintenanceGranularity); p.probeCount > 0 && now >= due {
			t.continueProbe(p, now)
		} else if p.probeCount > 0 {
			t.scheduleMaintenance(roundUpMaintenance(due))
		}
		switch {
		case !p.needsHandshake() || !p.address.IsValid():
		case p.dialer != nil && p.dialer.isUrgent:
			t.continueHandshake(p, &budget, now)
		default:
			deferred = append(deferred, p)
		}
	}
	for _, p := range deferred {
		t.continueHandshake(p, &budget, now)
	}
}

func (t *Transport) expirePeerState(p *peer, now instant) {
	t.dropPartialMessages(p, now-reassemblyTimeout)
	if p.current == nil {
		for channel := range Channel(queueCount) {
			t.scheduler.dropExpiredMessages(channel, &p.queues[channel], now)
		}
	} else if p.current.sentAnnouncement != t.announcement {
		p.needsRekey = true
	} else if age := now - p.current.createdAt; age > sessionLifetime && rand.N(sessionLifetimeSpread) < backgroundInterval {
		p.needsRekey = true
	}
}

// continueHandshake sends p's initiations, or a ping, if they are due. A retransmission costs no key agreement.
func (t *Transport) continueHandshake(p *peer, budget *int, now instant) {
	if p.dialer == nil {
		p.dialer = &dialer{}
	}
	d := p.dialer
	if now >= t.getHandshakeDue(p) {
		if p.current == nil || p.needsRekey || p.hasSessionTimedOut(now, t.receiveDelay) {
			if !t.createInitiations(p, budget, now) {
				t.scheduleMaintenance(now)
				return
			}
		} else {
			t.sendControl(p, controlPing, now, now)
		}
		for _, sent := range d.initiations {
			t.sendHandshake(sent.keys, sent.packet, p.address)
			if d.attemptCount > 0 {
				t.sendIntroduction(sent.keys, p.address)
			}
		}
		d.sentAt, d.isUrgent = now, p.current == nil && p.queues.hasMessages()
		d.attemptCount++
		if p.current != nil {
			t.takeProbeToken(p, now)
		}
	}
	t.scheduleMaintenance(roundUpMaintenance(t.getHandshakeDue(p)))
}

// hasSessionTimedOut applies to a current session that failed a probe.
func (p *peer) hasSessionTimedOut(now instant, receiveDelay time.Duration) bool {
	// A peer that lacks this validator's key cannot replace a lost session by itself. Its initiation is unauthenticated,
	// so it only hastens a handshake that is due anyway.
	if p.current.lastHeard == 0 || p.staleInitiationAt > p.current.lastHeard {
		return now-p.current.createdAt > confirmationTimeout+2*receiveDelay
	}
	return now-max(p.probeDue, p.current.latePongAt) > sessionTimeout
}

// createInitiations reports false if budget does not allow it. The first attempt uses the preferred
// keys. Retries use every pair, because either side's view of a rotation may be out of date.
func (t *Transport) createInitiations(p *peer, budget *int, now instant) bool {
	d := p.dialer
	if now-d.createdAt > initiationLifetime {
		d.initiations = nil
	}
	pairCount := min(len(t.localKeys)*len(p.keys), maxKeyPairs)
	if d.attemptCount == 0 {
		pairCount = min(pairCount, 1)
	}
	if len(d.initiations) >= pairCount {
		return true
	}
	if *budget <= 0 {
		return false
	}
	if len(d.initiations) == 0 {
		d.localID, d.createdAt = p.allocateSessionID(), now
		p.allocateSequence()
	}
	for index := range pairCount {
		keys := p.getKeyPair(t.localKeys[index/len(p.keys)], p.keys[index%len(p.keys)])
		if keys.secret == nil || d.findInitiation(keys) != nil {
			continue
		}
		*budget--
		if created, err := t.newInitiation(keys, d.localID, p.sentSequence); err == nil {
			d.initiations = append(d.initiations, created)
		}
	}
	return true
}
