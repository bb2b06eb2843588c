package transport

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"
)

const (
	// A frame header holds the channel in 2 bits, 2 packet flags, fragmentFlag and an 11-bit length.
	frameHeaderBytes = 2
	channelShift     = 14
	fragmentFlag     = 1 << 11
	lengthMask       = fragmentFlag - 1

	// The packet flags are in the first byte of a packet's first frame. fullSizeFlag reports that a datagram
	// of MaxDatagram bytes arrived, and pingRequestFlag that no packet has arrived since a probe failed.
	fullSizeFlag    = 1 << 5
	pingRequestFlag = 1 << 4
	// paddingByte ends the frames. No header starts with it, because a control frame is never a fragment.
	paddingByte = 0xff

	packetOverheadBytes = dataHeaderBytes + frameHeaderBytes + tagBytes

	// A fragment starts with the message ID (4 bytes), its index and the fragment count.
	fragmentHeaderBytes  = 6
	fragmentBytes        = MaxPayload - fragmentHeaderBytes
	reducedFragmentBytes = reducedDatagram - packetOverheadBytes - fragmentHeaderBytes
	maxFragments         = (MaxMessage + reducedFragmentBytes - 1) / reducedFragmentBytes

	reassemblyTimeout      = 2 * time.Second
	maxPartialMessages     = 1024
	maxPeerReassemblyBytes = 1 << 20
	// Above maxReassemblyBytes in total, each peer keeps only minPeerReassemblyBytes.
	maxReassemblyBytes     = 16 << 20
	minPeerReassemblyBytes = 24 << 10
	sliceHeaderBytes       = 24
)

type frame struct {
	channel    Channel
	isFragment bool
	data       []byte
}

func appendFrameHeader(packet []byte, channel Channel, flags uint16, length int) []byte {
	return binary.BigEndian.AppendUint16(packet, uint16(channel)<<channelShift|flags|uint16(length))
}

// padPacket extends an unsealed packet so that its datagram has at least datagramBytes.
func padPacket(packet []byte, datagramBytes int) []byte {
	if paddingBytes := datagramBytes - tagBytes - len(packet); paddingBytes > 0 {
		packet = append(append(packet, paddingByte), make([]byte, paddingBytes-1)...)
	}
	return packet
}

// cutFrame splits the first frame from plaintext.
func cutFrame(plaintext []byte) (first frame, rest []byte, isValid bool) {
	if len(plaintext) < frameHeaderBytes {
		return frame{}, nil, false
	}
	header := binary.BigEndian.Uint16(plaintext)
	end := frameHeaderBytes + int(header&lengthMask)
	if end > len(plaintext) {
		return frame{}, nil, false
	}
	first = frame{channel: Channel(header >> channelShift), isFragment: header&fragmentFlag != 0, data: plaintext[frameHeaderBytes:end:end]}
	return first, plaintext[end:], true
}

// partialKey includes the session, because a restarted peer reuses message IDs.
type partialKey struct {
	session       sessionID
	channel       Channel
	messageID     uint32
	fragmentCount uint8
}

type partialMessage struct {
	key          partialKey
	fragments    [][]byte
	missingCount int
	memoryBytes  int
	createdAt    instant
}

// addFragment returns the whole message once its last fragment arrives. Memory is allocated only for
// fragments that did arrive, and a peer over its limit loses its own oldest message.
func (t *Transport) addFragment(p *peer, session sessionID, fragment frame, now instant) []byte {
	if len(fragment.data) <= fragmentHeaderBytes {
		return nil
	}
	key := partialKey{session, fragment.channel, binary.BigEndian.Uint32(fragment.data), fragment.data[5]}
	index, count, data := int(fragment.data[4]), int(key.fragmentCount), fragment.data[fragmentHeaderBytes:]
	if count < 2 || count > maxFragments || index >= count {
		return nil
	}
	partialIndex := slices.IndexFunc(p.partialMessages, func(partial *partialMessage) bool { return partial.key == key })
	addedBytes := len(data)
	if partialIndex < 0 {
		partialIndex = len(p.partialMessages)
		p.partialMessages = append(p.partialMessages, &partialMessage{key: key, fragments: make([][]byte, count), missingCount: count, createdAt: now})
		addedBytes += count * sliceHeaderBytes
	}
	partial := p.partialMessages[partialIndex]
	if partial.fragments[index] != nil {
		return nil
	}
	partial.fragments[index] = bytes.Clone(data)
	partial.memoryBytes += addedBytes
	p.reassemblyBytes += addedBytes
	t.reassemblyBytes += addedBytes
	if partial.missingCount--; partial.missingCount == 0 {
		t.removePartialMessage(p, partialIndex)
		if message := bytes.Join(partial.fragments, nil); len(message) <= MaxMessage {
			return message
		}
		return nil
	}
	for t.exceedsReassemblyLimit(p) {
		t.removePartialMessage(p, 0)
	}
	return nil
}

func (t *Transport) exceedsReassemblyLimit(p *peer) bool {
	return len(p.partialMessages) > maxPartialMessages || p.reassemblyBytes > maxPeerReassemblyBytes ||
		t.reassemblyBytes > maxReassemblyBytes && p.reassemblyBytes > minPeerReassemblyBytes
}

func (t *Transport) removePartialMessage(p *peer, index int) {
	p.reassemblyBytes -= p.partialMessages[index].memoryBytes
	t.reassemblyBytes -= p.partialMessages[index].memoryBytes
	p.partialMessages = slices.Delete(p.partialMessages, index, index+1)
}

func (t *Transport) dropPartialMessages(p *peer, createdBefore instant) {
	for len(p.partialMessages) > 0 && p.partialMessages[0].createdAt < createdBefore {
		t.removePartialMessage(p, 0)
	}
}
