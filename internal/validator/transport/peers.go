package transport

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// peer is guarded by Transport.mutex.
type peer struct {
	id          protocol.ValidatorID
	stake       uint64
	isFetchOnly bool
	// current sends and receives. previous only receives. pending is a responder's session, which
	// becomes current with its first packet, so a replayed initiation cannot replace current.
	current, previous, pending *session
	queues                     PeerQueues
	inboundBuckets             [queueCount]peerLimiter
	lastHeard                  instant
	roundTrip                  time.Duration
	minRoundTrip               time.Duration
	lastPong                   pongSample
	partialMessages            []*partialMessage
	reassemblyBytes            int
	path                       path
	siteMembership

	// pingedAt is when the latest probe sent a ping, and answeredAt when the peer last proved that it hears this validator.
	pingedAt, answeredAt instant
	probeDue             instant
	// probeBucketFullAt is when the token bucket of probe_budget.go is full again.
	probeBucketFullAt instant
	// fetchOnlyUntil is the end of the effect of the peer's latest controlFetchOnly.
	fetchOnlyUntil instant
	probeCount     uint8
	// unansweredCount counts the Data messages for the peer since it was last heard, up to maxUnansweredMessages.
	unansweredCount uint8
	hasFailedProbe  bool
	needsRekey      bool
	generation      uint8

	// announcement is that of the latest session, if hasAnnounced.
	announcement string
	hasAnnounced bool

	addressText string
	// address is where initiations go. It is invalid until a host name resolves.
	address netip.AddrPort
	// lookupCount counts the lookups of a host name since the peer was last reachable.
	lookupCount int
	keys        []protocol.PublicKey
	keyPairs    []*keyPair

	dialer *dialer
	// staleInitiationAt is when an initiation last named the peer's key, and a key that this validator no longer has.
	staleInitiationAt instant
	// response is kept for a retransmitted initiation while pending is not nil.
	response *handshakePacket
	// sentSequence and receivedSequence are the highest initiation sequence numbers.
	sentSequence, receivedSequence uint64
	handshakeBucket, replayBucket  peerLimiter
}

// GetQueues implements Recipient.
func (p *peer) GetQueues() *PeerQueues { return &p.queues }

// GetStake implements Recipient.
func (p *peer) GetStake() uint64 { return p.stake }

// GetMaxDatagram implements Recipient.
func (p *peer) GetMaxDatagram() int {
	if p.current == nil || p.current.isExhausted() {
		return 0
	}
	return p.path.getMaxDatagram()
}

func (p *peer) mayUseChannel(channel Channel) bool {
	return !p.isFetchOnly || channel == Fetch || channel == Control
}

func (t *Transport) findHandler(p *peer, channel Channel) Handler {
	switch {
	case !p.mayUseChannel(channel):
		return nil
	case p == t.unlisted.findByID(p.id):
		return t.unlisted.handler
	}
	return t.handlers[channel]
}

func (p *peer) isReachable() bool { return p.current != nil && !p.hasFailedProbe }

// isSilentSinceFailure reports that no packet has arrived since a probe failed.
func (p *peer) isSilentSinceFailure() bool { return p.hasFailedProbe && p.lastHeard < p.probeDue }

// getInitialAddress returns where a new session sends, given the source of its handshake.
func (p *peer) getInitialAddress(source netip.AddrPort) netip.AddrPort {
	return cmp.Or(p.address, source)
}

func (p *peer) needsHandshake() bool { return !p.isReachable() || p.needsRekey }

func (p *peer) markReachable(now instant) {
	p.answeredAt = now
	p.probeCount, p.hasFailedProbe, p.lookupCount = 0, false, 0
	if !p.needsRekey {
		p.dialer = nil
	}
}

func (p *peer) recordRoundTrip(sample time.Duration) {
	smoothed := cmp.Or(p.roundTrip, sample)
	p.roundTrip = smoothed + (sample-smoothed)/4
	p.minRoundTrip = max(min(cmp.Or(p.minRoundTrip, sample), sample), 1)
}

func (p *peer) findSession(id sessionID) *session {
	for _, candidate := range [...]*session{p.current, p.previous, p.pending} {
		if candidate != nil && candidate.localID == id {
			return candidate
		}
	}
	return nil
}

func (p *peer) allocateSessionID() (id sessionID) {
	binary.BigEndian.PutUint16(id[1:], uint16(p.id))
	for {
		p.generation++
		id[0] = dataFlag | p.generation
		isDialing := p.dialer != nil && p.dialer.localID == id
		if !isDialing && p.findSession(id) == nil {
			return id
		}
	}
}

// installSession makes established the current session and releases the messages that waited for it.
func (t *Transport) installSession(p *peer, established *session) {
	// After simultaneous handshakes the peer may still send on previous.
	if p.previous == nil || p.current != nil && max(p.current.lastHeard, p.current.createdAt) >= p.previous.lastHeard {
		p.previous = p.current
	}
	p.current = established
	t.recordAnnouncement(p, established.announcement)
	p.needsRekey = false
	p.markReachable(t.readClock())
	t.announceFetchOnly(p, t.readClock())
	for channel := range Channel(queueCount) {
		t.scheduler.markQueueReady(channel, p, &p.queues[channel])
	}
}

func (t *Transport) findPeer(id protocol.ValidatorID) *peer {
	if int(id) >= len(t.peersByID) {
		return t.unlisted.findByID(id)
	}
	return t.peersByID[id]
}

// ListPeers returns the IDs of all peers, without this validator's own.
func (t *Transport) ListPeers() []protocol.ValidatorID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	ids := make([]protocol.ValidatorID, 0, len(t.ring))
	for _, p := range t.ring {
		if !p.isFetchOnly {
			ids = append(ids, p.id)
		}
	}
	return ids
}

// SetPeers replaces the set of validators that may connect, and starts connecting to each. An entry
// with one of this validator's own keys is no peer. Entries with one ID are merged, and the first
// address and stake win. A session lasts as long as its keys stay listed.
func (t *Transport) SetPeers(peers []Peer) {
	sorted := slices.Clone(peers)
	slices.SortStableFunc(sorted, func(a, b Peer) int { return cmp.Compare(a.ID, b.ID) })
	merged := sorted[:0]
	for _, entry := range sorted {
		if len(merged) == 0 || merged[len(merged)-1].ID != entry.ID {
			merged = append(merged, Peer{ID: entry.ID, Address: entry.Address, Stake: entry.Stake, IsFetchOnly: entry.IsFetchOnly})
		}
		last := &merged[len(merged)-1]
		for _, key := range entry.Keys {
			if !slices.Contains(last.Keys, key) {
				last.Keys = append(last.Keys, key)
			}
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.listedPeers = merged
	clear(t.introductions.unknownKeySources) // Their keys may be listed now, and the others repeat their handshakes.
	t.rebuildPeers()
}

func (t *Transport) rebuildPeers() {
	var peersByID []*peer
	ring := make([]*peer, 0, len(t.listedPeers))
	// A validator that is not listed starts at a random peer.
	ringStart := rand.IntN(len(t.listedPeers) + 1)
	t.peersByKey = make(map[protocol.PublicKey]*peer, len(t.listedPeers))
	for _, entry := range t.listedPeers {
		if t.preferListedKeys(entry.Keys) {
			ringStart = len(ring)
			continue
		}
		p := t.findPeer(entry.ID)
		if p == nil {
			// A random generation makes packets of a session from before a restart unlikely to match.
			p = &peer{id: entry.ID, generation: uint8(rand.Uint32())}
		}
		t.updatePeer(p, entry)
		for _, key := range entry.Keys {
			t.peersByKey[key] = p
		}
		peersByID = append(peersByID, make([]*peer, int(entry.ID)+1-len(peersByID))...)
		peersByID[entry.ID] = p
		ring = append(ring, p)
	}
	oldRing := t.ring
	ringStart = min(ringStart, len(ring))
	t.peersByID, t.ring = peersByID, slices.Concat(ring[ringStart:], ring[:ringStart])
	t.peersByStake = slices.SortedStableFunc(slices.Values(t.ring), compareStakes)
	t.updateSchedulerPeers()
	for _, p := range oldRing {
		if t.findPeer(p.id) == nil {
			t.endSessions(p)
		}
	}
	t.removeUnlistedPeers(func(p *peer) bool {
		return t.peersByKey[p.keys[0]] != nil || slices.ContainsFunc(p.keyPairs, func(pair *keyPair) bool { return t.findLocalKey(pair.local.public[:]) == nil })
	})
	t.announcementRevision.Add(1)
	t.scheduleMaintenance(0)
}

func (t *Transport) endSessions(p *peer) {
	p.current, p.previous, p.pending = nil, nil, nil
	t.dropPartialMessages(p, t.readClock()+1)
}

// preferListedKeys moves the local keys that are in listed to the front, in that order, and reports
// whether there is one.
func (t *Transport) preferListedKeys(listed []protocol.PublicKey) (isOwnEntry bool) {
	for _, public := range slices.Backward(listed) {
		if key := t.findLocalKey(public[:]); key != nil {
			t.localKeys = slices.Insert(slices.DeleteFunc(t.localKeys, func(other *localKey) bool { return other == key }), 0, key)
			isOwnEntry = true
		}
	}
	return isOwnEntry
}

func (t *Transport) updatePeer(p *peer, entry Peer) {
	if !slices.Equal(p.keys, entry.Keys) {
		p.dialer = nil
	}
	p.keys, p.stake, p.isFetchOnly = entry.Keys, entry.Stake, entry.IsFetchOnly
	isRevoked := func(pair *keyPair) bool {
		return !slices.Contains(p.keys, pair.remote) || t.findLocalKey(pair.local.public[:]) == nil
	}
	if slices.ContainsFunc(p.keyPairs, isRevoked) {
		p.keyPairs, p.dialer = slices.DeleteFunc(p.keyPairs, isRevoked), nil
	}
	for _, slot := range []**session{&p.current, &p.previous, &p.pending} {
		if *slot != nil && isRevoked((*slot).keys) {
			*slot = nil
		}
	}
	if entry.Address != p.addressText {
		p.addressText = entry.Address
		if address, err := netip.ParseAddrPort(entry.Address); err == nil {
			t.setPeerAddress(p, address)
		} else {
			p.address, p.lookupCount = netip.AddrPort{}, 0
			signalWake(t.wakeResolver)
		}
	}
}

// setPeerAddress keeps the current session, which works until the peer moves, and probes it.
func (t *Transport) setPeerAddress(p *peer, address netip.AddrPort) {
	if address = unmapAddress(address); address != p.address {
		p.address, p.dialer, p.minRoundTrip = address, nil, 0
		t.startProbe(p, t.readClock())
	}
}
