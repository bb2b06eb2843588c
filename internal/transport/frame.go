package transport

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"
)

const (
	// A frame header holds the channel in 2 bits, 2 reserved bits, fragmentFlag and an 11-bit length.
	frameHeaderBytes = 2
	channelShift     = 14
	reservedBits     = 3 << 12
	fragmentFlag     = 1 << 11
	lengthMask       = fragmentFlag - 1

	// A fragment starts with the message ID (2 bytes), its index and the fragment count.
	fragmentHeaderBytes = 4
	fragmentBytes       = MaxPayload - fragmentHeaderBytes
	maxFragments        = (MaxMessage + fragmentBytes - 1) / fragmentBytes

	reassemblyTimeout      = 2 * time.Second
	maxPartialMessages     = 64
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

// cutFrame splits the first frame from plaintext.
func cutFrame(plaintext []byte) (first frame, rest []byte, isValid bool) {
	if len(plaintext) < frameHeaderBytes {
		return frame{}, nil, false
	}
	header := binary.BigEndian.Uint16(plaintext)
	end := frameHeaderBytes + int(header&lengthMask)
	if end > len(plaintext) || header&reservedBits != 0 {
		return frame{}, nil, false
	}
	first = frame{channel: Channel(header >> channelShift), isFragment: header&fragmentFlag != 0, data: plaintext[frameHeaderBytes:end:end]}
	return first, plaintext[end:], true
}

// partialKey includes the session, because a restarted peer reuses message IDs.
type partialKey struct {
	session       sessionID
	channel       Channel
	messageID     uint16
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
	key := partialKey{session, fragment.channel, binary.BigEndian.Uint16(fragment.data), fragment.data[3]}
	index, count, data := int(fragment.data[2]), int(key.fragmentCount), fragment.data[fragmentHeaderBytes:]
	isLast := index == count-1
	if count < 2 || count > maxFragments || index >= count || index*fragmentBytes+len(data) > MaxMessage || !isLast && len(data) != fragmentBytes {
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
	t.reassemblyBytes += addedBytes
	if partial.missingCount--; partial.missingCount == 0 {
		t.removePartialMessage(p, partialIndex)
		return bytes.Join(partial.fragments, nil)
	}
	for t.exceedsReassemblyLimit(p) {
		t.removePartialMessage(p, 0)
	}
	return nil
}

func (t *Transport) exceedsReassemblyLimit(p *peer) bool {
	peerBytes := 0
	for _, partial := range p.partialMessages {
		peerBytes += partial.memoryBytes
	}
	return len(p.partialMessages) > maxPartialMessages || peerBytes > maxPeerReassemblyBytes ||
		t.reassemblyBytes > maxReassemblyBytes && peerBytes > minPeerReassemblyBytes
}

func (t *Transport) removePartialMessage(p *peer, index int) {
	t.reassemblyBytes -= p.partialMessages[index].memoryBytes
	p.partialMessages = slices.Delete(p.partialMessages, index, index+1)
}

func (t *Transport) dropPartialMessages(p *peer, createdBefore instant) {
	for len(p.partialMessages) > 0 && p.partialMessages[0].createdAt < createdBefore {
		t.removePartialMessage(p, 0)
	}
}
