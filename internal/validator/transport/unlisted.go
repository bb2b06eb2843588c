package transport

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// MaxUnlistedPeers bounds the sessions under keys that SetPeers does not list. They have the IDs from FirstUnlistedID,
	// which no validator has.
	MaxUnlistedPeers                      = 8
	FirstUnlistedID  protocol.ValidatorID = protocol.MaxValidators
	// minUnlistedLifetime is the time for which another key cannot take an unlisted peer's slot.
	minUnlistedLifetime = 10 * time.Second
)

// unlistedPeers are not in the ring, so they get no initiation, probe, probe burst or broadcast. Only their Fetch
// messages are delivered, and only to handler.
type unlistedPeers struct {
	isAccepting bool
	handler     Handler
	refusedKeys map[protocol.PublicKey]bool
	slots       [MaxUnlistedPeers]unlistedSlot
}

type unlistedSlot struct {
	peer      *peer
	createdAt instant
}

// AcceptUnlistedPeers sets whether the holder of any key gets a session, for the messenger of GetUnlistedMessenger.
// False ends those sessions.
func (t *Transport) AcceptUnlistedPeers(isAccepting bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.unlisted.isAccepting = isAccepting
	t.removeUnlistedPeers(func(*peer) bool { return !isAccepting })
}

// RefuseUnlistedInitiations is AcceptUnlistedPeers(false) that keeps the existing sessions.
func (t *Transport) RefuseUnlistedInitiations() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.unlisted.isAccepting = false
}

// RefuseUnlistedKey excludes key from AcceptUnlistedPeers for good, and ends its session.
func (t *Transport) RefuseUnlistedKey(key protocol.PublicKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.unlisted.refusedKeys == nil {
		t.unlisted.refusedKeys = make(map[protocol.PublicKey]bool)
	}
	t.unlisted.refusedKeys[key] = true
	t.removeUnlistedPeers(func(p *peer) bool { return p.keys[0] == key })
}

// GetUnlistedAddresses returns the address of each unlisted peer with a session, by its key.
func (t *Transport) GetUnlistedAddresses() map[protocol.PublicKey]netip.AddrPort {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	addresses := make(map[protocol.PublicKey]netip.AddrPort)
	for _, p := range t.unlisted.listConnected() {
		addresses[p.keys[0]] = p.current.address
	}
	return addresses
}

func (u *unlistedPeers) listConnected() (peers []*peer) {
	for _, slot := range u.slots {
		if slot.peer != nil && slot.peer.current != nil {
			peers = append(peers, slot.peer)
		}
	}
	return peers
}

func (u *unlistedPeers) findByID(id protocol.ValidatorID) *peer {
	if index := int(id) - int(FirstUnlistedID); index >= 0 && index < len(u.slots) {
		return u.slots[index].peer
	}
	return nil
}

func (t *Transport) removeUnlistedPeers(shouldRemove func(*peer) bool) {
	for index, slot := range t.unlisted.slots {
		if slot.peer != nil && shouldRemove(slot.peer) {
			t.endSessions(slot.peer)
			t.unlisted.slots[index] = unlistedSlot{}
		}
	}
}

// findUnlistedSlot returns the index of the slot with key, or else of an empty one, or else of the oldest one after its
// minUnlistedLifetime, or else -1.
func (t *Transport) findUnlistedSlot(key protocol.PublicKey, now instant) int {
	slots, oldestIndex := &t.unlisted.slots, 0
	for index, slot := range slots {
		if slot.peer != nil && slot.peer.keys[0] == key {
			return index
		}
		if slot.createdAt < slots[oldestIndex].createdAt {
			oldestIndex = index
		}
	}
	if now-slots[oldestIndex].createdAt < minUnlistedLifetime {
		return -1
	}
	return oldestIndex
}

// receiveUnlistedInitiation takes an initiation whose MAC is valid under keys, for the slot at index.
func (t *Transport) receiveUnlistedInitiation(index int, keys *keyPair, packet *handshakePacket, source netip.AddrPort, now instant) bool {
	slot := &t.unlisted.slots[index]
	if slot.peer == nil || slot.peer.keys[0] != keys.remote {
		t.removeUnlistedPeers(func(p *peer) bool { return p == slot.peer })
		*slot = unlistedSlot{createdAt: now, peer: &peer{
			id: FirstUnlistedID + protocol.ValidatorID(index), isFetchOnly: true, generation: uint8(rand.Uint32()),
			keys: []protocol.PublicKey{keys.remote}, keyPairs: []*keyPair{keys},
		}}
		// A listed peer also tries a key that is not registered yet. A later session under its listed key replaces this one.
		if listedIndex := slices.IndexFunc(t.ring, func(p *peer) bool { return p.address == source }); listedIndex >= 0 {
			t.ring[listedIndex].needsRekey = true
			t.expediteHandshake(t.ring[listedIndex])
		}
	}
	return t.receiveInitiation(slot.peer, slot.peer.getKeyPair(keys.local, keys.remote), packet, source, now)
}

// GetUnlistedMessenger returns a Messenger whose peers are the unlisted ones, for the Fetch channel only.
func (t *Transport) GetUnlistedMessenger() Messenger { return unlistedMessenger{t} }

type unlistedMessenger struct{ *Transport }

func (m unlistedMessenger) Handle(channel Channel, handler Handler) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if channel == Fetch {
		m.unlisted.handler = handler
	}
}

func (m unlistedMessenger) ListPeers() (ids []protocol.ValidatorID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, p := range m.unlisted.listConnected() {
		ids = append(ids, p.id)
	}
	return ids
}

func (m unlistedMessenger) Broadcast(channel Channel, message []byte) {
	m.Multicast(channel, m.ListPeers(), message)
}
