package transport

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"testing"
	"time"

	"github.com/flynn/noise"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// manualTransport has no goroutines; the test moves its packets.
type manualTransport struct {
	*Transport
	address netip.AddrPort
	inbound inbound
	packets []Packet
}

func newManualTransport(t testing.TB, id int, peers []Peer) *manualTransport {
	stopped, err := newStopped(Config{Socket: &unusedSocket{}, Keys: [][32]byte{derivePrivateKey(id)}})
	if err != nil {
		t.Fatal(err)
	}
	stopped.SetPeers(peers)
	return &manualTransport{Transport: stopped, address: getTestAddress(id), packets: NewPackets(4)}
}

type unusedSocket struct{ Socket }

func derivePrivateKey(id int) [32]byte { return [32]byte{1: byte(id), 2: byte(id >> 8), 3: 1} }

// firstTestPort plus its ID is the port of a peer of listTestPeers.
const firstTestPort = 1

func getTestAddress(id int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(firstTestPort+id))
}

func listTestPeers(count int) (peers []Peer) {
	for id := range count {
		peers = append(peers, Peer{ID: protocol.ValidatorID(id), Address: getTestAddress(id).String(), Keys: []protocol.PublicKey{DerivePublicKey(derivePrivateKey(id))}})
	}
	return peers
}

func (m *manualTransport) deliverPackets(receiver *manualTransport) {
	m.scheduler.pacer = NewPacer(0)
	count, _ := m.buildPackets(m.packets)
	for _, packet := range m.packets[:count] {
		packet.Address, packet.ArrivalTime = m.address, time.Now()
		receiver.receivePackets(&receiver.inbound, packet)
	}
}

// connectPair completes a handshake that first initiates.
func connectPair(t testing.TB, first, second *manualTransport, secondID protocol.ValidatorID) {
	first.nextMaintenance, second.nextMaintenance = never, never
	first.lastMaintenance, second.lastMaintenance = never, never
	budget := 1
	first.continueHandshake(first.findPeer(secondID), &budget, first.readClock())
	for range 2 {
		first.deliverPackets(second)
		second.deliverPackets(first)
	}
	if !first.IsReachable(secondID) || second.GetStats().ConnectedPeers != 1 {
		t.Fatal("the handshake did not complete")
	}
}

func newConnectedPair(t testing.TB, peers []Peer) (first, second *manualTransport) {
	first, second = newManualTransport(t, 0, peers), newManualTransport(t, 1, peers)
	connectPair(t, first, second, 1)
	return first, second
}

func TestReplayWindowMatchesASet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var window replayWindow
	seen := make(map[uint32]bool)
	for step := range 200_000 {
		highest := int(window.highest)
		counter := uint32(max(highest-2200+random.IntN(2210), 0))
		if random.IntN(5000) == 0 {
			counter += uint32(random.IntN(8000))
		}
		isNew := window.isNew(counter)
		if isNew && seen[counter] || !isNew && !seen[counter] && highest-int(counter) <= 64*(minReplayWords-1) {
			t.Fatalf("isNew(%d) is %t with highest %d, seen %t", counter, isNew, highest, seen[counter])
		}
		if isNew {
			window.markSeen(counter)
			seen[counter] = true
			if step > 100_000 {
				window.adaptSize(0)
			}
		}
	}
}

func TestPacketsInteroperateWithTheStandardNoiseSuite(t *testing.T) {
	peers := listTestPeers(2)
	initiator := newManualTransport(t, 0, peers)
	initiator.runMaintenance(initiator.readClock())
	sent := initiator.findPeer(1).dialer.initiations[0]
	private, prologue := derivePrivateKey(1), protocol.Network{}.Digest("transport-prologue", []byte{2})
	responder, err := noise.NewHandshakeState(noise.Config{
		CipherSuite: noise.NewCipherSuite(noise.DH25519, noise.CipherAESGCM, noise.HashSHA256), Pattern: noise.HandshakeIK,
		Prologue: prologue[:], StaticKeypair: noise.DHKey{Private: private[:], Public: peers[1].Keys[0][:]},
	})
	if err == nil {
		_, _, _, err = responder.ReadMessage(nil, sent.packet.noiseMessage)
	}
	if err != nil {
		t.Fatal(err)
	}
	response, opener, _, _ := responder.WriteMessage(nil, []byte{dataFlag, 0, 0})
	if !initiator.receiveResponse(initiator.findPeer(1), sent, &handshakePacket{noiseMessage: response}, getTestAddress(1), initiator.readClock()) {
		t.Fatal("the response was rejected")
	}
	for range 2 {
		packet := initiator.findPeer(1).current.sealPacket(append(NewPackets(1)[0].Data, "1234567text"...), &nonce{})
		if plaintext, err := opener.Decrypt(nil, packet[:dataHeaderBytes], packet[dataHeaderBytes:]); err != nil || string(plaintext) != "text" {
			t.Fatalf("decrypted %q with error %v", plaintext, err)
		}
	}
}

func newFragment(messageID uint32, index, count uint8) frame {
	data := append(binary.BigEndian.AppendUint32(nil, messageID), index, count)
	return frame{channel: Data, isFragment: true, data: append(data, make([]byte, fragmentBytes)...)}
}

func TestIncompleteMessagesAreBoundedAndDoNotEvictOtherPeers(t *testing.T) {
	const peerCount = 40
	receiver := newManualTransport(t, 0, listTestPeers(peerCount))
	now, honest := receiver.readClock(), receiver.findPeer(1)
	receiver.addFragment(honest, sessionID{}, newFragment(1, 0, 2), now)
	for _, flooder := range receiver.ring[1:] {
		for index := range 1000 {
			receiver.addFragment(flooder, sessionID{}, newFragment(uint32(index/80), uint8(index%80), 90), now)
		}
	}
	if limit := maxReassemblyBytes + peerCount*minPeerReassemblyBytes; receiver.reassemblyBytes > limit {
		t.Errorf("reassembly holds %d bytes, above %d", receiver.reassemblyBytes, limit)
	}
	if message := receiver.addFragment(honest, sessionID{}, newFragment(1, 1, 2), now); len(message) != 2*fragmentBytes {
		t.Errorf("the honest peer's message has %d bytes, expected %d", len(message), 2*fragmentBytes)
	}
	if receiver.runMaintenance(now + 2*reassemblyTimeout); receiver.reassemblyBytes != 0 {
		t.Errorf("reassembly holds %d bytes after the timeout", receiver.reassemblyBytes)
	}
}

func requireWorkingSession(t *testing.T, sender, receiver *manualTransport) {
	var received []byte
	receiver.Handle(Fetch, func(_ protocol.ValidatorID, message []byte) { received = bytes.Clone(message) })
	sender.Broadcast(Fetch, []byte("intact"))
	if sender.deliverPackets(receiver); string(received) != "intact" {
		t.Fatalf("the session delivered %q", received)
	}
}

// FuzzReceivePacket delivers data as a raw packet, and as a handshake with a valid MAC.
func FuzzReceivePacket(f *testing.F) {
	peers := listTestPeers(2)
	for kind := range uint8(4) {
		f.Add(codec.Encode(&handshakePacket{
			kind: kind, senderKey: peers[0].Keys[0], receiverKeyPrefix: [8]byte(peers[1].Keys[0][:]), sequence: 1 << 63, noiseMessage: make([]byte, 99),
		}))
	}
	f.Add(append([]byte{dataFlag}, make([]byte, 40)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		sender, receiver := newConnectedPair(t, peers)
		receiver.receivePackets(&receiver.inbound, Packet{Data: bytes.Clone(data)})
		if receiver.GetStats().RejectedPackets != 1 {
			t.Fatal("an unauthenticated packet was accepted")
		}
		mac := sender.findPeer(1).current.keys.computeMAC(sender.network, data)
		receiver.receivePackets(&receiver.inbound, Packet{Data: append(bytes.Clone(data), mac...)})
		requireWorkingSession(t, sender, receiver)
		requireWorkingSession(t, receiver, sender)
	})
}

// FuzzReceiveFrames delivers plaintext from an authenticated peer.
func FuzzReceiveFrames(f *testing.F) {
	peers := listTestPeers(2)
	var fragments []byte
	for index := range uint8(2) {
		fragments = append(appendFrameHeader(fragments, Data, fragmentFlag, MaxPayload), newFragment(1, index, 2).data...)
	}
	f.Add(fragments)
	f.Add(appendControl(appendFrameHeader(nil, Control, 0, controlBytes), controlPong, 1, 1))
	f.Fuzz(func(t *testing.T, plaintext []byte) {
		receiver := newManualTransport(t, 0, peers)
		receiver.Handle(Data, func(protocol.ValidatorID, []byte) {})
		now := receiver.readClock()
		receiver.receiveFrames(&receiver.inbound, receiver.findPeer(1), sessionID{}, plaintext, now)
		for _, item := range receiver.inbound.deliveries {
			if len(item.message) > min(len(plaintext), MaxMessage) {
				t.Fatalf("delivered %d bytes from %d", len(item.message), len(plaintext))
			}
		}
		if receiver.dropPartialMessages(receiver.findPeer(1), now+1); receiver.reassemblyBytes != 0 {
			t.Fatalf("%d reassembly bytes are unaccounted for", receiver.reassemblyBytes)
		}
	})
}

// BenchmarkHandshake counts both sides of a first handshake, with its four packets.
func BenchmarkHandshake(b *testing.B) {
	first, second := newConnectedPair(b, listTestPeers(2))
	for b.Loop() {
		for _, p := range []*peer{first.ring[0], second.ring[0]} {
			*p = peer{id: p.id, address: p.address, keys: p.keys}
		}
		connectPair(b, first, second, 1)
	}
}

// BenchmarkMessage counts both sides of one full datagram, without the socket.
func BenchmarkMessage(b *testing.B) {
	sender, receiver := newConnectedPair(b, listTestPeers(2))
	receiver.Handle(Data, func(protocol.ValidatorID, []byte) {})
	message := make([]byte, MaxPayload)
	b.ReportAllocs()
	for b.Loop() {
		sender.Send(Data, 1, message)
		sender.deliverPackets(receiver)
	}
}

func BenchmarkRejectForgedInitiation(b *testing.B) {
	peers := listTestPeers(2)
	_, receiver := newConnectedPair(b, peers)
	forged := handshakePacket{kind: kindInitiation, senderKey: peers[0].Keys[0], receiverKeyPrefix: [8]byte(peers[1].Keys[0][:]), noiseMessage: make([]byte, 99)}
	packet := Packet{Data: append(codec.Encode(&forged), make([]byte, macBytes)...)}
	for b.Loop() {
		receiver.receivePackets(&receiver.inbound, packet)
	}
}

func BenchmarkPeerMemory(b *testing.B) {
	const peerCount = 1000
	peers := listTestPeers(peerCount + 1)
	readHeapBytes := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	for b.Loop() {
		before := readHeapBytes()
		hub := newManualTransport(b, 0, peers)
		for id := 1; id <= peerCount; id++ {
			connectPair(b, hub, newManualTransport(b, id, peers[:1]), protocol.ValidatorID(id))
		}
		b.ReportMetric((readHeapBytes()-before)/peerCount, "B/peer")
		runtime.KeepAlive(hub)
	}
}
