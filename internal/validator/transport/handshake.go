package transport

import (
	"bytes"
	"crypto/hmac"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/flynn/noise"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	wireVersion = 2

	kindInitiation = 1
	kindResponse   = 2
	// kindStaleSequence tells an initiator the sequence number that it must exceed.
	kindStaleSequence = 3
	// kindIntroduction has an Introduction's payload in place of a Noise message.
	kindIntroduction = 4

	// MaxAnnouncementBytes bounds Config.Announcement.
	MaxAnnouncementBytes = 128
	maxNoiseMessageBytes = 128 + MaxAnnouncementBytes
)

// handshakePacket is followed on the wire by its MAC.
type handshakePacket struct {
	kind              uint8
	senderKey         protocol.PublicKey
	receiverKeyPrefix [8]byte
	// handshakeID is random for each initiation, and replies repeat it.
	handshakeID uint64
	// sequence orders one peer's initiations. It starts from the wall clock but does not depend on it.
	sequence     uint64
	noiseMessage []byte
}

func (h *handshakePacket) Code(c *codec.Coder) {
	codec.Uint8(c, &h.kind)
	c.Version("handshake", wireVersion)
	c.Fixed(h.senderKey[:])
	c.Fixed(h.receiverKeyPrefix[:])
	codec.Uint64(c, &h.handshakeID)
	codec.Uint64(c, &h.sequence)
	if h.kind == kindIntroduction {
		codec.Bytes(c, "introduction", &h.noiseMessage, maxIntroductionBytes)
	} else {
		codec.Bytes(c, "Noise message", &h.noiseMessage, maxNoiseMessageBytes)
	}
}

// initiation is an initiator's state for one pair of keys.
type initiation struct {
	keys         *keyPair
	state        *noise.HandshakeState
	packet       handshakePacket
	announcement string
}

func (t *Transport) sendHandshake(keys *keyPair, packet handshakePacket, to netip.AddrPort) {
	packet.senderKey, packet.receiverKeyPrefix = keys.local.public, [8]byte(keys.remote[:])
	data := codec.Append(make([]byte, 0, 2*maxNoiseMessageBytes), &packet)
	t.enqueuePacket(Packet{Address: to, Data: append(data, keys.computeMAC(t.network, data)...)})
}

// sendReply sends packet to source and to p's registered address, because either may receive nothing.
func (t *Transport) sendReply(p *peer, keys *keyPair, packet handshakePacket, source netip.AddrPort) {
	t.sendHandshake(keys, packet, source)
	if p.address.IsValid() && p.address != source {
		t.sendHandshake(keys, packet, p.address)
	}
}

func (t *Transport) newInitiation(keys *keyPair, localID sessionID, sequence uint64) (*initiation, error) {
	state, err := keys.newHandshakeState(t.network, true)
	if err != nil {
		return nil, err
	}
	message, _, _, err := state.WriteMessage(nil, append(localID[:], t.announcement...))
	packet := handshakePacket{kind: kindInitiation, handshakeID: rand.Uint64(), sequence: sequence, noiseMessage: message}
	return &initiation{keys: keys, state: state, packet: packet, announcement: t.announcement}, err
}

func (p *peer) allocateSequence() uint64 {
	p.sentSequence = max(p.sentSequence+1, uint64(max(time.Now().UnixMicro(), 0)))
	return p.sentSequence
}

// receiveHandshake reports whether received is authentic and was acted on.
func (t *Transport) receiveHandshake(received Packet, now instant) bool {
	length := len(received.Data) - macBytes
	var packet handshakePacket
	if length < 0 || codec.Decode(received.Data[:length], &packet) != nil {
		return false
	}
	p, local := t.peersByKey[packet.senderKey], t.findLocalKey(packet.receiverKeyPrefix[:])
	if local == nil {
		if p != nil && packet.kind == kindInitiation {
			p.staleInitiationAt = now
		}
		return false
	}
	if p == nil {
		return t.receiveFromUnknownKey(local, &packet, received, now)
	}
	keys := p.getKeyPair(local, packet.senderKey)
	if keys.secret == nil || !hmac.Equal(keys.computeMAC(t.network, received.Data[:length]), received.Data[length:]) {
		return false
	}
	if packet.kind == kindInitiation {
		return t.receiveInitiation(p, keys, &packet, received.Address, now)
	}
	sent := p.dialer.findInitiation(keys)
	switch {
	case sent == nil || sent.packet.handshakeID != packet.handshakeID:
		return false
	case packet.kind == kindResponse:
		return t.receiveResponse(p, sent, &packet, received.Address, now)
	case packet.kind == kindStaleSequence && packet.sequence >= sent.packet.sequence && p.handshakeBucket.tryTakeToken(handshakeLimit, now):
		p.sentSequence = max(p.sentSequence, packet.sequence)
		sequence := p.allocateSequence()
		for _, other := range p.dialer.initiations {
			other.packet.sequence = sequence
		}
		t.sendReply(p, keys, sent.packet, received.Address)
		return true
	}
	return false
}

// findReplyWithoutKeyAgreement reports whether an initiation must not create a session, and returns the
// packet to send instead, if any.
func (p *peer) findReplyWithoutKeyAgreement(keys *keyPair, packet *handshakePacket, arrival instant) (reply *handshakePacket, isHandled bool) {
	// Of two simultaneous initiations, the one from the lower key proceeds. It is resent, because it may
	// have left before the peer started, or for its old address.
	if own := p.dialer.findInitiation(keys); own != nil && bytes.Compare(keys.local.public[:], keys.remote[:]) < 0 {
		p.receivedSequence = max(p.receivedSequence, packet.sequence)
		return &own.packet, true
	}
	isAnswered := p.pending != nil && p.pending.keys == keys && p.response.handshakeID == packet.handshakeID
	switch {
	case !isAnswered && packet.sequence > p.receivedSequence:
		return nil, false
	case p.pending != nil && arrival < p.pending.createdAt:
		// This retransmission waited in the socket while the response was sent.
		return nil, true
	case isAnswered:
		return p.response, true
	case p.pending != nil && p.response.sequence == packet.sequence:
		// An initiator that tries several pairs of keys gives them one sequence number.
		return nil, true
	}
	return &handshakePacket{kind: kindStaleSequence, handshakeID: packet.handshakeID, sequence: p.receivedSequence}, true
}

func (t *Transport) receiveInitiation(p *peer, keys *keyPair, packet *handshakePacket, source netip.AddrPort, now instant) bool {
	if reply, isHandled := p.findReplyWithoutKeyAgreement(keys, packet, now-t.receiveDelay); isHandled {
		if reply == nil || !p.replayBucket.tryTakeToken(replayLimit, now) {
			return false
		}
		t.sendReply(p, keys, *reply, source)
		return true
	}
	if !p.handshakeBucket.tryTakeToken(handshakeLimit, now) {
		return false
	}
	p.receivedSequence = packet.sequence
	t.recentResponses++
	state, err := keys.newHandshakeState(t.network, false)
	if err != nil {
		return false
	}
	payload, _, _, err := state.ReadMessage(nil, packet.noiseMessage)
	if err != nil || !startsWithSessionID(payload) || !bytes.Equal(state.PeerStatic(), keys.remote[:]) {
		return false
	}
	localID := p.allocateSessionID()
	message, opener, sealer, err := state.WriteMessage(nil, append(localID[:], t.announcement...))
	if err != nil {
		return false
	}
	t.stats.Handshakes++
	p.pending = &session{
		sealer: newAEAD(sealer), opener: newAEAD(opener), localID: localID, remoteID: sessionID(payload),
		address: p.getInitialAddress(source), createdAt: now, keys: keys, announcement: string(payload[sessionIDBytes:]), sentAnnouncement: t.announcement,
	}
	p.response = &handshakePacket{kind: kindResponse, handshakeID: packet.handshakeID, sequence: packet.sequence, noiseMessage: message}
	t.sendReply(p, keys, *p.response, source)
	return true
}

func (t *Transport) receiveResponse(p *peer, sent *initiation, packet *handshakePacket, source netip.AddrPort, now instant) bool {
	if !p.handshakeBucket.tryTakeToken(handshakeLimit, now) {
		return false
	}
	payload, sealer, opener, err := sent.state.ReadMessage(nil, packet.noiseMessage)
	if err != nil || !startsWithSessionID(payload) {
		p.dialer.initiations = nil
		return false
	}
	t.stats.Handshakes++
	p.lastHeard = now
	t.installSession(p, &session{
		sealer: newAEAD(sealer), opener: newAEAD(opener), localID: p.dialer.localID, remoteID: sessionID(payload),
		address: p.getInitialAddress(source), createdAt: now, keys: sent.keys, announcement: string(payload[sessionIDBytes:]), sentAnnouncement: sent.announcement,
	})
	// The responder uses the session only after a first packet, and a probe repeats until it is answered.
	t.startProbe(p, now)
	t.checkSource(p, source, now)
	return true
}

func startsWithSessionID(data []byte) bool {
	return len(data) >= sessionIDBytes && data[0]&dataFlag != 0
}
