package transport

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// A Consensus message can enter a site once, in an envelope for one member: envelopeMarker, a count (1 byte), that many entries and the
// message. An entry is another member's ID and a seal, which only that member can check. The distributor sends it passMarker, its seal and
// the message. So a distributor can drop or delay a message, and nothing else. See journal/decisions/consensus-through-sites.md.
const (
	envelopeMarker, passMarker = 0xf0, 0xf1
	envelopeHeaderBytes        = 2
	entryBytes                 = 2 + sealBytes
	maxEnvelopeEntries         = 255
	// MaxSiteMessageBytes is the longest message in an envelope. A longer one goes to each peer directly.
	MaxSiteMessageBytes = 16 << 10

	// Passes have the priority of Consensus, and multiply what their origin sent. So all origins share passBytesPerSecond,
	// half by stake and half evenly, and nothing is passed to a sibling for which maxPassQueueBytes wait.
	passBytesPerSecond = 2 << 20
	maxPassQueueBytes  = 64 << 10
)

// Site is the members of another site. Distributors are those of them that may get an envelope.
type Site struct{ Members, Distributors []protocol.ValidatorID }

// SiteBroadcast has the options of Transport.BroadcastThroughSites.
type SiteBroadcast struct {
	// Key selects each site's distributor, so messages with one key keep their order.
	Key uint64
	// IsShuffled replaces the order by stake with a random one.
	IsShuffled bool
}

// siteTable is guarded by Transport.mutex.
type siteTable struct {
	// broadcastCount identifies the current BroadcastThroughSites.
	broadcastCount uint64
	nonce          nonce
	buffer         []byte
}

// siteMembership is a peer's part of siteTable.
type siteMembership struct {
	remoteSite *Site
	// keyOffset differs between sites. Otherwise faulty members at one index of each site would withhold the same messages from all of them.
	keyOffset uint64
	// servedBroadcast is the latest broadcastCount whose message was queued for the peer or for its distributor.
	servedBroadcast uint64
	// passDebt is the bytes of the peer's passed messages that its rate had not covered at passTime.
	passDebt float64
	passTime instant
}

// SetRemoteSites replaces the other sites, which it retains. Each peer is in at most one of them.
func (t *Transport) SetRemoteSites(remoteSites []Site) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, p := range t.ring {
		p.remoteSite = nil
	}
	for index := range remoteSites {
		for _, id := range remoteSites[index].Members {
			if p := t.findPeer(id); p != nil {
				p.remoteSite, p.keyOffset = &remoteSites[index], uint64(index)
			}
		}
	}
}

// BroadcastThroughSites is Broadcast on the Consensus channel, with one copy for each site of SetRemoteSites.
func (t *Transport) BroadcastThroughSites(message []byte, options SiteBroadcast) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	direct, peers := t.newMessage(message), t.peersByStake
	defer direct.releaseReference()
	if options.IsShuffled {
		peers = slices.Clone(peers)
		rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	}
	t.sites.broadcastCount++
	for _, p := range peers {
		if p.servedBroadcast != t.sites.broadcastCount && p.remoteSite != nil && p.acceptsSeal() && len(message) <= MaxSiteMessageBytes {
			t.sendEnvelope(p.remoteSite, message, options.Key+p.keyOffset)
		}
		if p.servedBroadcast != t.sites.broadcastCount {
			t.enqueueMessage(Consensus, p, direct)
		}
	}
	if !options.IsShuffled {
		t.scheduler.FinishBroadcast(Consensus)
	}
	t.expediteConsensus(Consensus)
}

func (t *Transport) isSibling(p *peer) bool { return slices.Contains(t.siblingIDs, p.id) }

func (p *peer) acceptsSeal() bool {
	return p.isReachable() && !p.current.isExhausted() && p.mayUseChannel(Consensus)
}

// findDistributor returns the first of site.Distributors from key on that is reachable, or nil.
func (t *Transport) findDistributor(site *Site, key uint64) *peer {
	count := uint64(len(site.Distributors))
	for offset := range count {
		if p := t.findPeer(site.Distributors[(key%count+offset)%count]); p != nil && p.acceptsSeal() {
			return p
		}
	}
	return nil
}

// sendEnvelope sets servedBroadcast of the members that it covers.
func (t *Transport) sendEnvelope(site *Site, message []byte, key uint64) {
	distributor := t.findDistributor(site, key)
	if distributor == nil {
		return
	}
	envelope := append(t.sites.buffer[:0], envelopeMarker, 0)
	for _, id := range site.Members {
		if p := t.findPeer(id); p != nil && p != distributor && p.acceptsSeal() && envelope[1] < maxEnvelopeEntries {
			envelope = p.current.appendSeal(binary.BigEndian.AppendUint16(envelope, uint16(id)), message, &t.sites.nonce)
			envelope[1]++
			p.servedBroadcast = t.sites.broadcastCount
		}
	}
	t.sites.buffer, distributor.servedBroadcast = append(envelope, message...), t.sites.broadcastCount
	t.enqueueSiteBuffer(distributor)
}

func (t *Transport) enqueueSiteBuffer(p *peer) {
	queued := t.newMessage(t.sites.buffer)
	t.enqueueMessage(Consensus, p, queued)
	queued.releaseReference()
}

// unwrapConsensusMessage returns the origin and the content of a message from p. The origin is nil if that is to be dropped.
func (t *Transport) unwrapConsensusMessage(p *peer, message []byte, now instant) (origin *peer, content []byte) {
	isReadable := len(message) > 0 && p.mayUseChannel(Consensus)
	switch {
	case isReadable && message[0] == passMarker:
		return t.receivePass(message[1:], now)
	case t.isSibling(p) && !p.tryTakeToken(Consensus, now):
		t.scheduler.stats[Consensus].RateLimitDrops++
		return nil, nil
	case isReadable && message[0] == envelopeMarker:
		return t.receiveEnvelope(p, message, now)
	}
	return p, message
}

func (t *Transport) receiveEnvelope(origin *peer, envelope []byte, now instant) (_ *peer, message []byte) {
	if len(envelope) < envelopeHeaderBytes || len(envelope) <= envelopeHeaderBytes+int(envelope[1])*entryBytes {
		return nil, nil
	}
	entries := envelope[envelopeHeaderBytes:][:int(envelope[1])*entryBytes]
	message = envelope[envelopeHeaderBytes+len(entries):]
	for entry := range slices.Chunk(entries, entryBytes) {
		sibling := t.findPeer(protocol.ValidatorID(binary.BigEndian.Uint16(entry)))
		if sibling == nil || !t.isSibling(sibling) || sibling.queues[Consensus].queuedBytes >= maxPassQueueBytes || !t.admitPass(origin, len(message), now) {
			t.stats.RefusedPasses++
			continue
		}
		t.sites.buffer = append(append(append(t.sites.buffer[:0], passMarker), entry[2:]...), message...)
		t.enqueueSiteBuffer(sibling)
		t.stats.SentPasses++
	}
	return origin, message
}

// admitPass charges origin for one copy of a message of byteCount. Its burst is two of the longest messages for each sibling.
func (t *Transport) admitPass(origin *peer, byteCount int, now instant) bool {
	weight := (origin.getWeight()/t.reachability.totalWeight + 1/float64(len(t.ring))) / 2
	origin.passDebt, origin.passTime = max(origin.passDebt-weight*passBytesPerSecond*(now-origin.passTime).Seconds(), 0), now
	if byteCount > MaxSiteMessageBytes || origin.passDebt >= float64(2*MaxSiteMessageBytes*len(t.siblingIDs)) {
		return false
	}
	origin.passDebt += float64(byteCount + messageCostBytes)
	return true
}

// receivePass takes what follows passMarker. The message counts against its origin's limit, as a direct one does.
func (t *Transport) receivePass(pass []byte, now instant) (origin *peer, message []byte) {
	if len(pass) <= sealBytes {
		return nil, nil
	}
	id, message := sessionID(pass), pass[sealBytes:]
	var used *session
	if origin = t.findPeer(id.getSender()); origin != nil {
		used = origin.findSession(id)
	}
	switch {
	case used == nil || !used.openSeal(pass[:sealBytes], message, &t.sites.nonce):
		t.stats.RejectedPackets++
	case !origin.tryTakeToken(Consensus, now):
		t.scheduler.stats[Consensus].RateLimitDrops++
	default:
		return origin, message
	}
	return nil, nil
}
