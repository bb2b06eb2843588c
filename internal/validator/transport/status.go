package transport

import (
	"encoding/binary"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// A peer is unreachable after probeAttempts unanswered pings, probeInterval apart.
	probeAttempts = 5
	probeInterval = 400 * time.Millisecond
	// ProbeDuration is the least time from a peer's first unanswered ping until it is unreachable.
	ProbeDuration = probeAttempts * probeInterval
	// Once a second, one peer that has been silent for backgroundSilence is probed.
	backgroundInterval = time.Second
	backgroundSilence  = 5 * time.Second
	maxRoundTrip       = 10 * time.Second

	controlPing = 1
	controlPong = 2
	// controlLimitPing is a ping whose sender has lost a padded probe.
	controlLimitPing = 3
	// controlFetchOnly tells a fetch-only peer, in each backgroundInterval, that it gets no other channel. Earlier releases ignore it.
	controlFetchOnly = 4
	controlBytes     = 1 + 8 + 8
	// fetchOnlyLifetime outlasts several lost controlFetchOnly messages.
	fetchOnlyLifetime = 10 * time.Second
)

// PeerStatus describes the link to one peer.
type PeerStatus struct {
	IsReachable bool
	// AllowsOnlyFetch means that the peer lists this validator as fetch-only, so it would not report a new block.
	AllowsOnlyFetch bool
	// LastHeard is the time of the latest authenticated packet, or zero.
	LastHeard time.Time
	// RoundTrip is the smoothed round-trip time, or 0 if none was measured.
	RoundTrip time.Duration
	// Announcement is the peer's Config.Announcement in the current session.
	Announcement string
}

// ChannelStats counts one channel's messages, once for each recipient.
type ChannelStats struct {
	SentMessages, SentBytes, ReceivedMessages, ReceivedBytes uint64
	// QueueDrops counts outbound messages that were too large, expired or found their queue full.
	QueueDrops uint64
	// RateLimitDrops counts inbound messages and fragments above their sender's rate limit.
	RateLimitDrops uint64
	// StaleDrops counts inbound messages and fragments that waited too long in the socket.
	StaleDrops uint64
}

// Stats holds cumulative counters. Byte counts outside Channels are whole UDP payloads.
type Stats struct {
	Channels                                               [ChannelCount]ChannelStats
	SentPackets, SentBytes, ReceivedPackets, ReceivedBytes uint64
	// RejectedPackets counts packets that were malformed, unauthenticated or replayed.
	RejectedPackets uint64
	// SentPasses and RefusedPasses count the copies that envelopes asked this validator to send to its siblings.
	SentPasses, RefusedPasses uint64
	// Handshakes counts derived sessions.
	Handshakes uint64
	// SendBytesPerSecond is the current limit of the sustained sending rate.
	SendBytesPerSecond int
	// ConnectedPeers is the current number of peers with a session.
	ConnectedPeers int
	// ReducedPathPeers is the current number of reachable peers whose path drops datagrams of MaxDatagram
	// bytes. UnusablePathPeers counts those whose path MTU is below MinPathMTU.
	ReducedPathPeers, UnusablePathPeers int
}

// GetStats returns the counters.
func (t *Transport) GetStats() Stats {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	stats := t.stats
	stats.SendBytesPerSecond = t.scheduler.GetRate()
	stats.Channels = [ChannelCount]ChannelStats(t.scheduler.stats[:ChannelCount])
	for _, p := range t.ring {
		if p.current != nil {
			stats.ConnectedPeers++
		}
		if p.isReachable() && p.path.isReduced() {
			stats.ReducedPathPeers++
		}
		if p.isReachable() && p.path.isUnusable() {
			stats.UnusablePathPeers++
		}
	}
	return stats
}

// IsReachable reports whether id has a session and has answered a ping since its last failed probe.
// A peer that died stays reachable until it is probed.
func (t *Transport) IsReachable(id protocol.ValidatorID) bool { return t.GetPeerStatus(id).IsReachable }

// GetPeerStatus returns the zero value for an unknown id and for this validator's own.
func (t *Transport) GetPeerStatus(id protocol.ValidatorID) PeerStatus {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.findPeer(id)
	if p == nil {
		return PeerStatus{}
	}
	status := PeerStatus{IsReachable: p.isReachable(), AllowsOnlyFetch: t.readClock() < p.fetchOnlyUntil, RoundTrip: p.roundTrip}
	if p.current != nil {
		status.Announcement = p.current.announcement
	}
	if p.lastHeard != 0 {
		status.LastHeard = t.clockOrigin.Add(p.lastHeard)
	}
	return status
}

// Probe pings id, unless it was pinged too often recently. Within about 2 s it has then answered or is unreachable.
func (t *Transport) Probe(id protocol.ValidatorID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if p := t.findPeer(id); p != nil {
		t.requestProbe(p, t.readClock())
	}
}

// ProbeSilentPeers is Probe for every peer that has not been heard from for silence.
func (t *Transport) ProbeSilentPeers(silence time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.readClock()
	for _, p := range t.ring {
		if now-p.lastHeard >= silence {
			t.requestProbe(p, now)
		}
	}
}

// startProbe ignores p's token bucket, so its caller bounds the rate.
func (t *Transport) startProbe(p *peer, now instant) {
	switch {
	case p.isReachable() && p.probeCount == 0:
		t.continueProbe(p, now)
	case p.isReachable():
	case p.current != nil && now-p.pingedAt >= probeInterval:
		p.pingedAt = now
		t.takeProbeToken(p, now)
		t.sendControl(p, controlPing, now, now)
		t.expediteHandshake(p)
	default:
		t.expediteHandshake(p)
	}
}

// continueProbe sends the next ping, or gives up. A new handshake then follows, because the peer may
// have lost the session.
func (t *Transport) continueProbe(p *peer, now instant) {
	if p.probeCount == probeAttempts {
		p.probeCount, p.hasFailedProbe = 0, true
		return
	}
	p.probeCount++
	t.takeProbeToken(p, now)
	p.pingedAt, p.probeDue = now, (now + probeInterval + maintenanceGranularity/2).Truncate(maintenanceGranularity)
	t.scheduleMaintenance(roundUpMaintenance(p.probeDue))
	t.sendControl(p, controlPing, now, now)
}

// probeNextSilentPeer advances a cursor over the peers, so its traffic does not grow with their count.
func (t *Transport) probeNextSilentPeer(now instant) {
	for range t.ring {
		t.probeCursor = (t.probeCursor + 1) % len(t.ring)
		if p := t.ring[t.probeCursor]; p.isReachable() && now-p.lastHeard >= backgroundSilence {
			t.startProbe(p, now)
			return
		}
	}
}

func appendControl(buffer []byte, kind byte, timestamp, arrival instant) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(buffer, kind), uint64(timestamp)), uint64(arrival))
}

// sendControl sends a ping, or the pong to the packet that is being received.
func (t *Transport) sendControl(p *peer, kind byte, timestamp, now instant) {
	data := appendControl(make([]byte, 0, controlBytes), kind, timestamp, now-t.receiveDelay)
	t.enqueueMessage(Control, p, &OutboundMessage{Data: data, EnqueuedAt: now})
}

func (t *Transport) announceFetchOnly(p *peer, now instant) {
	if p.isFetchOnly && p.id < FirstUnlistedID && p.current != nil {
		t.sendControl(p, controlFetchOnly, now, now)
	}
}

func (t *Transport) receiveControl(p *peer, message []byte, now instant) {
	if len(message) != controlBytes {
		return
	}
	timestamp, arrival := instant(binary.BigEndian.Uint64(message[1:])), instant(binary.BigEndian.Uint64(message[9:]))
	switch {
	case message[0] == controlPing:
		t.sendControl(p, controlPong, timestamp, now)
	case message[0] == controlLimitPing:
		t.sendControl(p, controlPong, timestamp, now)
		t.checkReversePath(p, now)
	case message[0] == controlFetchOnly:
		p.fetchOnlyUntil = now + fetchOnlyLifetime
	case message[0] == controlPong && timestamp <= now && timestamp > now-maxRoundTrip:
		t.receivePong(p, timestamp, arrival, now)
	case message[0] == controlPong && timestamp <= now:
		p.receiveLatePong(timestamp, now)
	}
}

// receiveLatePong keeps the session that the ping of timestamp used. The peer stays unreachable, but a new session would be
// no faster, and would lose the packets that are in flight.
func (p *peer) receiveLatePong(timestamp, now instant) {
	if p.current == nil || timestamp < p.current.createdAt {
		return
	}
	p.lastPong = pongSample{now - timestamp, now}
	if p.current.latePongAt = now; p.dialer != nil && !p.needsRekey {
		p.dialer.initiations = nil
	}
}

// receivePong takes the answer to the ping of timestamp, which reached p at arrival by p's clock.
func (t *Transport) receivePong(p *peer, timestamp, arrival, now instant) {
	p.recordRoundTrip(now - timestamp)
	p.lastPong = pongSample{now - timestamp, now}
	if p.current == nil {
		return
	}
	// After simultaneous handshakes the two sides may send on different sessions.
	if timestamp >= p.current.createdAt {
		p.markReachable(now)
	}
	if check := &p.current.addressCheck; timestamp == check.pingedAt {
		p.current.address = check.source
		*check = addressCheck{}
	}
	t.receivePathPong(p, timestamp, now)
	t.scheduler.RecordPong(p.id, timestamp, arrival, now)
}
