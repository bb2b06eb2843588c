package catchup

import (
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

type messageType uint8

const (
	typeRequest messageType = iota + 1
	typeChunk
	// typeRefusal means that the server does not hold the object, or has no room for the request.
	typeRefusal
	// typeDelegation is a request for a certified batch that a sibling downloads if it lacks it. It then
	// answers with typeDeferral, and later sends typeAvailable.
	typeDelegation
	typeDeferral
	typeAvailable
	// typeHeightQuery and its answer typeHeight both carry their sender's stored height.
	typeHeightQuery
	typeHeight
	// typeRepeatedRequest and typeRepeatedDelegation are answered only if their original, and any earlier repetition, was lost.
	typeRepeatedRequest
	typeRepeatedDelegation
)

const (
	replyHeaderBytes = 6
	chunkHeaderBytes = replyHeaderBytes + 8
	chunkBytes       = transport.MaxPayload - chunkHeaderBytes
	maxMaskBytes     = MaxObjectBytes/chunkBytes/8 + 1
)

// Message is any message of the Fetch channel. A simulator may deliver it without encoding it.
type Message struct {
	messageType messageType
	downloadID  uint32
	// requestIndex counts a download's requests, so that a reply's delay is unambiguous.
	requestIndex uint8

	kind        Kind
	chunkIndex  uint16
	objectBytes uint32
	height      uint64
	key         []byte
	// data is a chunk, or the chunkMask of a request.
	data []byte
}

// Code implements the wire format of docs/network.md.
func (m *Message) Code(c *codec.Coder) {
	codec.Uint8(c, &m.messageType)
	codec.Uint32(c, &m.downloadID)
	codec.Uint8(c, &m.requestIndex)
	switch m.messageType {
	case typeRequest, typeDelegation, typeRepeatedRequest, typeRepeatedDelegation:
		codec.Uint8(c, &m.kind)
		codec.Bytes(c, "object key", &m.key, MaxKeyBytes)
		codec.Bytes(c, "chunk mask", &m.data, maxMaskBytes)
	case typeChunk:
		codec.Uint16(c, &m.chunkIndex)
		codec.Uint32(c, &m.objectBytes)
		codec.Bytes(c, "chunk", &m.data, chunkBytes)
	case typeAvailable:
		codec.Bytes(c, "object key", &m.key, MaxKeyBytes)
	case typeHeightQuery, typeHeight:
		codec.Uint64(c, &m.height)
	}
}

// GetSize returns the length of the encoding, to within 6 bytes for a message that is no chunk.
func (m *Message) GetSize() int { return chunkHeaderBytes + len(m.key) + len(m.data) }

func (m *Message) newReply(replyType messageType) *Message {
	return &Message{messageType: replyType, downloadID: m.downloadID, requestIndex: m.requestIndex}
}

// chunkMask is a set of chunk indexes: bit i%8 of byte i/8, from the lowest bit.
type chunkMask []byte

func (m chunkMask) hasChunk(index int) bool {
	return index >= 0 && index/8 < len(m) && m[index/8]&(1<<(index%8)) != 0
}

func (m *chunkMask) addChunk(index int) {
	for index/8 >= len(*m) {
		*m = append(*m, 0)
	}
	(*m)[index/8] |= 1 << (index % 8)
}

func countChunks(objectBytes int) int { return (objectBytes + chunkBytes - 1) / chunkBytes }

func getChunkLength(objectBytes, index int) int { return min(objectBytes-index*chunkBytes, chunkBytes) }
