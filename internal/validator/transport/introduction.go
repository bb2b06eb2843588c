package transport

import (
	"crypto/hmac"
	"net/netip"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// maxIntroductionBytes keeps the packet within MinPathMTU.
	maxIntroductionBytes = 1000
	// The sources of initiations under unknown keys count for unknownKeyLifetime, up to maxUnknownKeySources.
	unknownKeyLifetime   = time.Minute
	maxUnknownKeySources = 256
)

// introductionLimit counts the key agreements that senders with unknown keys can cause together.
var introductionLimit = rateLimit{perSecond: 200, burst: 200}

// Introduction is a payload from the holder of Key, which is no peer's key.
type Introduction struct {
	Key     protocol.PublicKey
	Payload []byte
}

// introductions let a validator explain a new key to peers that do not know it yet.
type introductions struct {
	payloads          map[protocol.PublicKey][]byte
	received          chan<- Introduction
	limiter           peerLimiter
	unknownKeySources map[netip.AddrPort]instant
}

// SetIntroductions sets the payload that accompanies each repeated initiation under a local key.
func (t *Transport) SetIntroductions(payloads map[protocol.PublicKey][]byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.introductions.payloads = payloads
}

// ReceiveIntroductions delivers introductions to received, and drops them while that is full or nil.
func (t *Transport) ReceiveIntroductions(received chan<- Introduction) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.introductions.received = received
}

func (t *Transport) sendIntroduction(keys *keyPair, to netip.AddrPort) {
	if payload := t.introductions.payloads[keys.local.public]; payload != nil {
		t.sendHandshake(keys, handshakePacket{kind: kindIntroduction, noiseMessage: payload}, to)
	}
}

// receiveFromUnknownKey reports whether packet, which was decoded from received, is an authentic introduction,
// or an unlisted peer's initiation.
func (t *Transport) receiveFromUnknownKey(local *localKey, packet *handshakePacket, received Packet, now instant) bool {
	s := &t.introductions
	if s.unknownKeySources == nil || len(s.unknownKeySources) >= maxUnknownKeySources {
		s.unknownKeySources = make(map[netip.AddrPort]instant)
	}
	s.unknownKeySources[received.Address] = now
	slotIndex := -1
	if packet.kind == kindInitiation && t.unlisted.isAccepting && !t.unlisted.refusedKeys[packet.senderKey] {
		slotIndex = t.findUnlistedSlot(packet.senderKey, now)
	}
	if slotIndex < 0 && (packet.kind != kindIntroduction || s.received == nil) || !s.limiter.tryTakeToken(introductionLimit, now) {
		return false
	}
	keys, length := new(peer).getKeyPair(local, packet.senderKey), len(received.Data)-macBytes
	if keys.secret == nil || !hmac.Equal(keys.computeMAC(t.network, received.Data[:length]), received.Data[length:]) {
		return false
	}
	if slotIndex >= 0 {
		return t.receiveUnlistedInitiation(slotIndex, keys, packet, received.Address, now)
	}
	select {
	case s.received <- Introduction{packet.senderKey, slices.Clone(packet.noiseMessage)}:
	default:
	}
	return true
}

// ListPeersWithUnknownKeys returns the unreachable peers from whose address handshakes under an unknown key arrive.
// Those packets are not authenticated.
func (t *Transport) ListPeersWithUnknownKeys() (ids []protocol.ValidatorID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, p := range t.peersByID {
		if p != nil && !p.isReachable() && t.readClock()-t.introductions.unknownKeySources[p.address] < unknownKeyLifetime {
			ids = append(ids, p.id)
		}
	}
	return ids
}

// CountUnknownKeySources returns the number of addresses from which handshakes under an unknown key arrive. Those
// packets are not authenticated.
func (t *Transport) CountUnknownKeySources() (count int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.readClock()
	for _, receivedAt := range t.introductions.unknownKeySources {
		if now-receivedAt < unknownKeyLifetime {
			count++
		}
	}
	return count
}
