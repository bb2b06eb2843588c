package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/flynn/noise"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// dataFlag is set in the first byte of a data packet.
	dataFlag        = 0x80
	sessionIDBytes  = 3
	dataHeaderBytes = sessionIDBytes + 4
	tagBytes        = 16
	// A seal is a data packet without frames, whose associated data is a message that travels beside it.
	sealBytes = dataHeaderBytes + tagBytes

	// rekeyPackets keeps the data under one key below the AES-GCM limit of TLS 1.3.
	rekeyPackets = 1 << 27
	// A replay window starts with minReplayWords, which tolerate 1,984 packets of reordering. It doubles
	// whenever half as many packets as it holds arrive within replayGrowthTime.
	minReplayWords, maxReplayWords = 32, 8192
	replayGrowthTime               = 500 * time.Millisecond
)

// sessionID starts every data packet. The receiver chooses it: dataFlag with a 7-bit generation, then
// the sender's validator ID. A sender therefore does not need to know its own ID.
type sessionID [sessionIDBytes]byte

func (id sessionID) getSender() protocol.ValidatorID {
	return protocol.ValidatorID(binary.BigEndian.Uint16(id[1:]))
}

// session holds the result of one handshake.
type session struct {
	sealer, opener    cipher.AEAD
	localID, remoteID sessionID
	sendCounter       uint32
	// address is the peer's registered address, or the latest source address that answered a ping.
	address      netip.AddrPort
	addressCheck addressCheck
	createdAt    instant
	lastHeard    instant
	// latePongAt is when a pong last arrived after maxRoundTrip.
	latePongAt       instant
	keys             *keyPair
	announcement     string
	sentAnnouncement string
	window           replayWindow
}

// newAEAD returns the cipher of state. noise.CipherState itself allocates for every message.
func newAEAD(state *noise.CipherState) cipher.AEAD {
	key := state.UnsafeKey()
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // A 32-byte key is always valid.
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic(err) // AES has the block size that GCM needs.
	}
	return aead
}

// nonce is Noise's AES-GCM nonce: 32 zero bits and a big-endian 64-bit counter. Callers own one,
// because an argument of cipher.AEAD escapes to the heap.
type nonce [12]byte

func (s *session) isExhausted() bool { return s.sendCounter == math.MaxUint32 }

// fillHeader writes the session ID and the next counter to header, and that counter to scratch.
func (s *session) fillHeader(header []byte, scratch *nonce) {
	copy(header, s.remoteID[:])
	binary.BigEndian.PutUint32(header[sessionIDBytes:], s.sendCounter)
	binary.BigEndian.PutUint32(scratch[8:], s.sendCounter)
	s.sendCounter++
}

// sealPacket encrypts packet[dataHeaderBytes:] in place, fills the header and appends the tag.
func (s *session) sealPacket(packet []byte, scratch *nonce) []byte {
	header, plaintext := packet[:dataHeaderBytes], packet[dataHeaderBytes:]
	s.fillHeader(header, scratch)
	return packet[:dataHeaderBytes+len(s.sealer.Seal(plaintext[:0], scratch[:], plaintext, header))]
}

// appendSeal appends the seal of message to buffer. Every packet has frames, so no tag is valid as both.
func (s *session) appendSeal(buffer, message []byte, scratch *nonce) []byte {
	buffer = append(buffer, make([]byte, dataHeaderBytes)...)
	s.fillHeader(buffer[len(buffer)-dataHeaderBytes:], scratch)
	return s.sealer.Seal(buffer, scratch[:], nil, message)
}

// openPacket decrypts packet in place. It reports false for a forged or replayed packet.
func (s *session) openPacket(packet Packet, scratch *nonce) ([]byte, bool) {
	return s.openCiphertext(packet.Data, packet.Data[:dataHeaderBytes], scratch)
}

// openSeal reports false for a forged or replayed seal of message.
func (s *session) openSeal(seal, message []byte, scratch *nonce) bool {
	_, isAuthentic := s.openCiphertext(seal, message, scratch)
	return isAuthentic
}

func (s *session) openCiphertext(packet, associatedData []byte, scratch *nonce) ([]byte, bool) {
	counter, ciphertext := binary.BigEndian.Uint32(packet[sessionIDBytes:]), packet[dataHeaderBytes:]
	if !s.window.isNew(counter) {
		return nil, false
	}
	binary.BigEndian.PutUint32(scratch[8:], counter)
	plaintext, err := s.opener.Open(ciphertext[:0], scratch[:], ciphertext, associatedData)
	if err != nil {
		return nil, false
	}
	s.window.markSeen(counter)
	return plaintext, true
}

// replayWindow is the ring of bit blocks of RFC 6479. The zero value has seen no counter.
type replayWindow struct {
	highest uint32
	// recentCount packets have arrived since countedFrom.
	recentCount uint32
	countedFrom instant
	words       []uint64
}

func (w *replayWindow) getWord(counter uint32) *uint64 {
	return &w.words[counter/64&uint32(len(w.words)-1)]
}

func (w *replayWindow) isNew(counter uint32) bool {
	if counter > w.highest || w.words == nil {
		return true
	}
	return w.highest/64-counter/64 < uint32(len(w.words)) && *w.getWord(counter)&(1<<(counter%64)) == 0
}

func (w *replayWindow) markSeen(counter uint32) {
	if w.words == nil {
		w.words = make([]uint64, minReplayWords)
	}
	if counter > w.highest {
		for step := range min(counter/64-w.highest/64, uint32(len(w.words))) {
			*w.getWord(w.highest + 64*(step+1)) = 0
		}
		w.highest = counter
	}
	*w.getWord(counter) |= 1 << (counter % 64)
}

// adaptSize follows markSeen. The counters that a larger window covers again count as seen.
func (w *replayWindow) adaptSize(now instant) {
	if w.recentCount++; now-w.countedFrom > replayGrowthTime {
		w.recentCount, w.countedFrom = 1, now
	}
	if int(w.recentCount) < 64*len(w.words)/2 || len(w.words) == maxReplayWords {
		return
	}
	old := *w
	w.words = slices.Repeat([]uint64{math.MaxUint64}, 2*len(old.words))
	for age := range uint32(len(old.words)) {
		*w.getWord(w.highest - 64*age) = *old.getWord(w.highest - 64*age)
	}
}
