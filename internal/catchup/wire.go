package catchup

import (
	"github.com/dovetail-clearing/dovetail/internal/transport"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	typeRequest = 1
	typeChunk   = 2
	// typeRefusal means that the server does not hold the object, or has no room for the request.
	typeRefusal = 3

	chunkHeaderBytes = 14
	chunkBytes       = transport.MaxPayload - chunkHeaderBytes
	// chunksPerRequest is the width of message.chunkMask.
	chunksPerRequest = 64
)

// message is any message of the Fetch channel. The server keeps no state between requests.
type message struct {
	messageType uint8
	downloadID  uint32
	// requestIndex counts a download's requests, so that a reply's delay is unambiguous.
	requestIndex uint8

	// Bit i of a request's chunkMask asks for chunk chunkIndex+i.
	chunkIndex uint16
	chunkMask  uint64
	kind       Kind
	key        []byte

	objectBytes uint32
	data        []byte
}

func (m *message) Code(c *codec.Coder) {
	codec.Uint8(c, &m.messageType)
	codec.Uint32(c, &m.downloadID)
	codec.Uint8(c, &m.requestIndex)
	switch m.messageType {
	case typeRequest:
		codec.Uint16(c, &m.chunkIndex)
		codec.Uint64(c, &m.chunkMask)
		codec.Uint8(c, &m.kind)
		codec.Bytes(c, "object key", &m.key, MaxKeyBytes)
	case typeChunk:
		codec.Uint16(c, &m.chunkIndex)
		codec.Uint32(c, &m.objectBytes)
		codec.Bytes(c, "chunk", &m.data, chunkBytes)
	}
}

func countChunks(objectBytes int) int { return (objectBytes + chunkBytes - 1) / chunkBytes }

// sliceChunk returns chunk index of object, which is empty beyond its end.
func sliceChunk(object []byte, index int) []byte {
	return object[min(index*chunkBytes, len(object)):min((index+1)*chunkBytes, len(object))]
}
