package transport

import (
	"net/netip"

	"github.com/flynn/noise"

	"github.com/dovetail-clearing/dovetail/protocol"
)

func (t *Transport) SetReceivedSequence(id protocol.ValidatorID, sequence uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.findPeer(id).receivedSequence = sequence
}

func (t *Transport) AdvanceCounterToRekey(id protocol.ValidatorID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.findPeer(id).current.sendCounter = rekeyPackets
}

// FixSendRate has the effect of Config.SendBytesPerSecond with the current rate.
func (t *Transport) FixSendRate() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.scheduler.isFixed = true
}

// InstallSession gives id a session without a handshake. Both directions use key, and the peer knows this validator as ownID.
func (t *Transport) InstallSession(id, ownID protocol.ValidatorID, address netip.AddrPort, key [32]byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.installTestSession(id, ownID, address, key)
}

// SetConnectedPeers is SetPeers and InstallSession for every peer, with no handshake in between.
func (t *Transport) SetConnectedPeers(peers []Peer, ownID protocol.ValidatorID, key [32]byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.listedPeers = peers
	t.rebuildPeers()
	for _, p := range t.ring {
		t.installTestSession(p.id, ownID, p.address, key)
		p.lastHeard, p.current.lastHeard = t.readClock(), t.readClock()
	}
}

func (t *Transport) installTestSession(id, ownID protocol.ValidatorID, address netip.AddrPort, key [32]byte) {
	state := noise.UnsafeNewCipherState(noise.NewCipherSuite(noise.DH25519, noise.CipherAESGCM, noise.HashSHA256), key, 0)
	p := t.findPeer(id)
	t.installSession(p, &session{
		sealer: newAEAD(state), opener: newAEAD(state), address: address, createdAt: t.readClock(),
		localID: sessionID{dataFlag, byte(id >> 8), byte(id)}, remoteID: sessionID{dataFlag, byte(ownID >> 8), byte(ownID)},
	})
}
