package api

import "encoding/binary"

// The parts of RFC 9113 that show when a stream opens and closes.
const (
	clientPreface    = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
	frameHeaderBytes = 9

	frameData, frameHeaders, frameReset = 0, 1, 3
	flagEndStream, flagEndHeaders       = 1, 4
)

type frameHeader struct {
	length      int
	kind, flags byte
	streamID    uint32
}

// endsStream is for a frame of the server, which resets a stream whose request outlasts its response.
func (h frameHeader) endsStream() bool {
	return h.kind == frameReset || (h.kind == frameData || h.kind == frameHeaders) && h.flags&flagEndStream != 0
}

// frameScanner finds the frame headers in one direction of an HTTP/2 connection. It validates nothing: net/http does.
type frameScanner struct {
	header       [frameHeaderBytes]byte
	headerLength int
	// payloadBytes remain of the frame whose header was last.
	payloadBytes int
}

// scanBytes continues with data, and calls visit for each frame header that it completes.
func (s *frameScanner) scanBytes(data []byte, visit func(frameHeader)) {
	for len(data) > 0 {
		skippedCount := min(len(data), s.payloadBytes)
		s.payloadBytes -= skippedCount
		copiedCount := copy(s.header[s.headerLength:], data[skippedCount:])
		data = data[skippedCount+copiedCount:]
		if s.headerLength += copiedCount; s.headerLength == frameHeaderBytes {
			s.headerLength, s.payloadBytes = 0, int(binary.BigEndian.Uint32(s.header[:])>>8)
			visit(frameHeader{s.payloadBytes, s.header[3], s.header[4], binary.BigEndian.Uint32(s.header[5:]) &^ (1 << 31)})
		}
	}
}
