package transport

import (
	"net/netip"
	"time"
)

const (
	// MinPathMTU is the smallest path MTU that works. It is the minimum of IPv6.
	MinPathMTU = 1280
	// reducedDatagram is the largest UDP payload on a path that drops datagrams of MaxDatagram bytes.
	reducedDatagram = MinPathMTU - packetHeaderBytes

	// confirmationLifetime is how long a confirmation of the full size spares datagrams their padding.
	confirmationLifetime = time.Second
	// pathCheckAttempts is the number of answered pings, each behind a lost padded probe, that prove a size limit.
	pathCheckAttempts = 4
	// pathChecksPerInterval bounds the checks in a backgroundInterval. Each reduced path that they find
	// allows as many more, because the limit is probably on this validator's own link.
	pathChecksPerInterval = 16
	// A reduced path is checked again after backgroundInterval, doubling up to maxPathCheckInterval.
	maxPathCheckInterval = 32 * time.Second

	// A new source address is pinged up to addressCheckAttempts times, probeInterval apart.
	addressCheckAttempts = probeAttempts
)

// path is what is known about the datagram sizes that reach one peer. Ordinary traffic confirms the
// full size, so that a healthy path needs almost no probe. See journal/decisions/path-mtu.md.
type path struct {
	// confirmedAt is when the peer last reported a datagram of MaxDatagram bytes.
	confirmedAt instant
	// checkDue is when the path needs a check, or 0 if no full datagram awaits confirmation.
	checkDue instant
	// pingedAt is the timestamp of the check's latest ping. Its padded probes carry the two values before it.
	pingedAt instant
	// fullLossCount and reducedLossCount count the consecutive answered pings whose probe of that size was not.
	fullLossCount, reducedLossCount uint8
	// hasReducedPong means that a probe of the reduced size was answered since pingedAt.
	hasReducedPong bool
	// isParallel means that all attempts left at pingedAt.
	isParallel bool
	// mustConfirm means that a datagram of MaxDatagram bytes arrived since the last packet to the peer.
	mustConfirm bool
}

func (h *path) isReduced() bool { return h.fullLossCount >= pathCheckAttempts }

func (h *path) isUnusable() bool { return h.reducedLossCount >= pathCheckAttempts }

func (h *path) isCheckDue(now instant) bool { return h.checkDue != 0 && now >= h.checkDue }

func (h *path) getMaxDatagram() int {
	if h.isReduced() {
		return reducedDatagram
	}
	return MaxDatagram
}

// padForConfirmation pads an unsealed packet that is above the reduced size to the full size, unless that
// size was confirmed recently. A path can carry the sizes in between and still drop full datagrams.
func (h *path) padForConfirmation(packet []byte, now instant) []byte {
	if len(packet)+tagBytes <= reducedDatagram || now-h.confirmedAt < confirmationLifetime {
		return packet
	}
	if h.checkDue == 0 {
		h.checkDue = now + confirmationLifetime
	}
	return padPacket(packet, MaxDatagram)
}

// confirmFullPath records that a datagram of MaxDatagram bytes reached p.
func (t *Transport) confirmFullPath(p *peer, now instant) {
	if p.path.isReduced() {
		t.dropStartedMessages(p)
	}
	p.path = path{confirmedAt: now, mustConfirm: p.path.mustConfirm}
}

// dropStartedMessages drops the messages of which some fragments were sent, because the fragment size changes.
func (t *Transport) dropStartedMessages(p *peer) {
	for channel := range Channel(queueCount) {
		if queue := &p.queues[channel]; queue.nextFragment > 0 {
			t.scheduler.dropFirstMessage(channel, queue)
		}
	}
}

// checkDuePaths advances a cursor over the peers, so its traffic does not grow with their count. Probes bypass the pacer, so each call
// sends about one quantum. A larger burst could overflow the link's queue, which then drops only large packets, like a small MTU.
func (t *Transport) checkDuePaths(now instant) {
	maxPacketCount := t.packets.getLength() + t.scheduler.getQuantumBytes()/MaxDatagram
	for visitCount := 0; visitCount < len(t.ring) && t.pathCheckBudget > 0; visitCount++ {
		if t.packets.getLength() >= maxPacketCount {
			t.scheduleMaintenance(now)
			return
		}
		t.pathCursor = (t.pathCursor + 1) % len(t.ring)
		if p := t.ring[t.pathCursor]; p.isReachable() && p.path.isCheckDue(now) {
			t.checkPath(p, now)
			t.pathCheckBudget--
		}
	}
}

// isPathInDoubt reports that the full size was not confirmed since a recent outage.
func (t *Transport) isPathInDoubt(p *peer, now instant) bool {
	return t.reachability.hasRecentOutage(now) && p.path.confirmedAt < t.reachability.quorumLostAt
}

// checkPath sends padded probes and then small pings, whose answers tell a size limit from an outage. Paths change with an outage
// and often together, so after one, or after a reduction, all attempts and a spare one leave at once.
func (t *Transport) checkPath(p *peer, now instant) {
	h, attemptCount, kind := &p.path, 1, byte(controlPing)
	h.pingedAt, h.checkDue, h.hasReducedPong = now, now+confirmationLifetime, false
	if h.isParallel = !h.isReduced() && (t.isPathInDoubt(p, now) || now-t.lastReduction < sweepDuration); h.isParallel {
		attemptCount = pathCheckAttempts + 1
	}
	if h.fullLossCount > 0 {
		kind = controlLimitPing
	}
	for attempt := range attemptCount {
		t.sendPing(p, p.current.address, controlPing, now-2, MaxDatagram)
		if h.fullLossCount > 0 || attempt >= pathCheckAttempts-1 {
			t.sendPing(p, p.current.address, controlPing, now-1, reducedDatagram)
		}
	}
	for range attemptCount {
		t.sendPing(p, p.current.address, kind, now, 0)
	}
}

// receivePathPong continues the check of p's path, if timestamp is of one of its pings.
func (t *Transport) receivePathPong(p *peer, timestamp, now instant) {
	const maxLossCount = pathCheckAttempts + 16
	h := &p.path
	switch timestamp {
	case h.pingedAt - 2:
		t.confirmFullPath(p, now)
	case h.pingedAt - 1:
		h.reducedLossCount, h.hasReducedPong = 0, true
	case h.pingedAt:
		if h.fullLossCount = min(h.fullLossCount+1, maxLossCount); !h.hasReducedPong {
			h.reducedLossCount = min(h.reducedLossCount+1, maxLossCount)
		}
		if !h.isReduced() {
			if !h.isParallel {
				t.checkPath(p, now)
			}
			return
		}
		h.checkDue = now + min(backgroundInterval<<(h.fullLossCount-pathCheckAttempts), maxPathCheckInterval)
		if h.fullLossCount == pathCheckAttempts {
			t.pathCheckBudget, t.lastReduction = t.pathCheckBudget+pathChecksPerInterval, now
			t.scheduleMaintenance(now)
			t.dropStartedMessages(p)
		}
	}
}

// checkReversePath follows a controlLimitPing from p, because a size limit usually holds in both directions.
func (t *Transport) checkReversePath(p *peer, now instant) {
	if p.current != nil && !p.path.isReduced() && now-max(p.path.confirmedAt, p.path.pingedAt) > confirmationLifetime {
		t.checkPath(p, now)
	}
}

// addressCheck tests whether a peer receives at the address from which it sends.
type addressCheck struct {
	source       netip.AddrPort
	pingedAt     instant
	attemptCount uint8
}

// checkSource pings source if the current session sends elsewhere. Only an answer moves the session,
// because a peer behind address translation may receive nothing at its source address.
func (t *Transport) checkSource(p *peer, source netip.AddrPort, now instant) {
	check := &p.current.addressCheck
	if source == p.current.address || now-check.pingedAt < probeInterval+p.roundTrip {
		return
	}
	if source != check.source || !p.isReachable() {
		*check = addressCheck{source: source}
	}
	if check.attemptCount < addressCheckAttempts {
		check.attemptCount++
		// The offset keeps the timestamp apart from those of other pings that are sent now.
		check.pingedAt = now - 3
		t.sendPing(p, source, controlPing, check.pingedAt, 0)
	}
}

// sendPing sends a ping to address, in a datagram of its own that is padded to datagramBytes.
func (t *Transport) sendPing(p *peer, address netip.AddrPort, kind byte, timestamp instant, datagramBytes int) {
	if p.current.isExhausted() {
		return
	}
	packet := make([]byte, dataHeaderBytes, max(datagramBytes, dataHeaderBytes+frameHeaderBytes+controlBytes+tagBytes))
	packet = appendControl(appendFrameHeader(packet, Control, 0, controlBytes), kind, timestamp, 0)
	t.enqueuePacket(Packet{Address: address, Data: t.sealFrames(p, padPacket(packet, datagramBytes))})
}
