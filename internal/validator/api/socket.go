package api

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
)

// Estimates of the memory that net/http and crypto/tls hold for a client.
const (
	// handshakeExpansion covers the buffers of the handshake, and the parsed certificates.
	handshakeExpansion = 8
	// headerFieldBytes is the overhead of one header field or query parameter.
	headerFieldBytes = 256
	// maxHTTP1HeaderBytes and maxHTTP2HeaderBytes are the memory of maxHeaderBytes of the shortest fields.
	maxHTTP1HeaderBytes, maxHTTP2HeaderBytes = 1280 << 10, 128 << 10
	// openStreamBytes covers an HTTP/2 stream's goroutine and buffers, with up to smallHeaderBytes of headers.
	openStreamBytes, smallHeaderBytes = 32 << 10, 8 << 10
	// receiveWindowBytes bounds the unread request bodies of an HTTP/2 connection.
	receiveWindowBytes = 1 << 20
	// bufferExpansion covers the buffers of earlier bodies, which net/http keeps for two garbage collections.
	bufferExpansion = 3
)

// meteredSocket is the plaintext of a connection. It charges the connection for what net/http holds outside a handler: before
// one starts, until the response's last byte is written, and for the requests that net/http answers itself.
type meteredSocket struct {
	net.Conn
	origin *connection
	// hasHandshake and input belong to the reader, and output to the writer.
	hasHandshake  bool
	input, output frameScanner

	mutex sync.Mutex
	// prefaceLength counts the received bytes of clientPreface, and is negative for HTTP/1.
	prefaceLength int
	// handlerCount is the number of running handlers. unparsedBytes is the memory of the HTTP/1 input since the last one.
	handlerCount, unparsedBytes int
	// bodyBytes and trailerCount are the sums over streams.
	streams                 map[uint32]openStream
	bodyBytes, trailerCount int
	// unhandledCount is the number of requests so far that have reached no handler, which would have measured their headers.
	// It includes closed streams, because a handler may start after its stream is reset, and does not know the stream's ID.
	unhandledCount int
	chargedBytes   int
}

// openStream is what an HTTP/2 stream has received after its headers. No handler measures trailers.
type openStream struct{ bodyBytes, trailerCount int }

// handshakeSocket is the ciphertext of a connection. It charges the handshake for the life of the connection.
type handshakeSocket struct {
	net.Conn
	plaintext *meteredSocket
}

func (s *handshakeSocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	if !s.plaintext.hasHandshake {
		s.plaintext.origin.chargeMemory(handshakeExpansion * count)
	}
	return count, err
}

// runHandshake answers an HTTP request without TLS as net/http does.
func (s *meteredSocket) runHandshake() error {
	err := s.origin.tls.Handshake()
	if cause, isRecordError := errors.AsType[tls.RecordHeaderError](err); isRecordError && cause.Conn != nil {
		_, _ = io.WriteString(cause.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nClient sent an HTTP request to an HTTPS server.\n") // the client is gone
		_ = cause.Conn.Close()
	}
	if s.hasHandshake = err == nil; s.hasHandshake {
		s.origin.table.identifyConnection(s.origin)
	}
	return err
}

func (s *meteredSocket) Read(buffer []byte) (int, error) {
	if s.origin.tls != nil && !s.hasHandshake {
		if err := s.runHandshake(); err != nil {
			return 0, err
		}
	}
	count, err := s.Conn.Read(buffer)
	s.updateCharge(func() { s.recordInput(buffer[:count]) })
	return count, err
}

func (s *meteredSocket) Write(data []byte) (int, error) {
	count, err := s.Conn.Write(data)
	s.updateCharge(func() {
		if s.isHTTP2() {
			s.output.scanBytes(data[:count], s.recordSentFrame)
		}
	})
	return count, err
}

// CloseWrite lets net/http deliver a response before it closes a connection with unread input.
func (s *meteredSocket) CloseWrite() error {
	if socket, canClose := s.Conn.(interface{ CloseWrite() error }); canClose {
		return socket.CloseWrite()
	}
	return errors.ErrUnsupported
}

func (s *meteredSocket) isHTTP2() bool { return s.prefaceLength == len(clientPreface) }

func (s *meteredSocket) recordInput(data []byte) {
	if s.prefaceLength >= 0 && !s.isHTTP2() {
		if length := min(len(data), len(clientPreface)-s.prefaceLength); strings.HasPrefix(clientPreface[s.prefaceLength:], string(data[:length])) {
			s.prefaceLength, data = s.prefaceLength+length, data[length:]
		} else {
			s.prefaceLength = -1
		}
	}
	if s.isHTTP2() {
		s.input.scanBytes(data, s.recordReceivedFrame)
	} else if s.handlerCount == 0 {
		s.unparsedBytes = min(s.unparsedBytes+len(data)+headerFieldBytes*bytes.Count(data, []byte{'\n'}), maxHTTP1HeaderBytes)
	}
}

func (s *meteredSocket) recordReceivedFrame(frame frameHeader) {
	stream, isOpen := s.streams[frame.streamID]
	switch {
	case frame.kind == frameHeaders && !isOpen:
		s.streams[frame.streamID] = openStream{}
		s.unhandledCount++
	case frame.kind == frameHeaders:
		s.streams[frame.streamID] = openStream{stream.bodyBytes, stream.trailerCount + 1}
		s.trailerCount++
	case frame.kind == frameData && isOpen:
		s.streams[frame.streamID] = openStream{stream.bodyBytes + frame.length, stream.trailerCount}
		s.bodyBytes += frame.length
	case frame.kind == frameReset:
		s.closeStream(frame.streamID)
	}
}

func (s *meteredSocket) recordSentFrame(frame frameHeader) {
	if frame.endsStream() {
		s.closeStream(frame.streamID)
	}
}

func (s *meteredSocket) closeStream(id uint32) {
	s.bodyBytes -= s.streams[id].bodyBytes
	s.trailerCount -= s.streams[id].trailerCount
	delete(s.streams, id)
}

// startHandler leaves the charge for one request's headers to its handler, until finishHandler.
func (s *meteredSocket) startHandler() {
	s.updateCharge(func() {
		s.handlerCount, s.unhandledCount, s.unparsedBytes = s.handlerCount+1, max(s.unhandledCount-1, 0), 0
	})
}

func (s *meteredSocket) finishHandler() { s.updateCharge(func() { s.handlerCount-- }) }

// updateCharge calls change under the mutex, and then charges the connection for the difference.
func (s *meteredSocket) updateCharge(change func()) {
	s.mutex.Lock()
	change()
	// Only a stream without a running handler can have unmeasured headers.
	unmeasuredCount := min(s.unhandledCount, max(len(s.streams)-s.handlerCount, 0)) + s.trailerCount
	byteCount := s.unparsedBytes + len(s.streams)*openStreamBytes + unmeasuredCount*maxHTTP2HeaderBytes + bufferExpansion*min(s.bodyBytes, receiveWindowBytes)
	difference := byteCount - s.chargedBytes
	s.chargedBytes = byteCount
	s.mutex.Unlock()
	s.origin.chargeMemory(difference)
}
