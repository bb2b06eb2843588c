package api

import (
	"bytes"
	"cmp"
	"errors"
	"net"
	"strings"
	"sync"
	"time"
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
	// smallBlockBytes is the longest compressed header block that openStreamBytes covers, whatever it decodes to.
	smallBlockBytes = 192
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
	// ciphertext is nil without TLS.
	ciphertext *ciphertextSocket
	// input and inputCost, the CPU time for the latest read, belong to the reader, and output to the writer.
	input, output frameScanner
	inputCost     time.Duration
	// unyieldedCost is the reader's sum of inputCost since yieldForInput last yielded.
	unyieldedCost time.Duration

	mutex sync.Mutex
	// prefaceLength counts the received bytes of clientPreface, and is negative for HTTP/1.
	prefaceLength int
	// handlerCount is the number of running handlers. unparsedBytes is the memory of the HTTP/1 input since the last one.
	handlerCount, unparsedBytes int
	// bodyBytes, trailerCount and largeBlockCount are the sums over streams.
	streams                                  map[uint32]openStream
	bodyBytes, trailerCount, largeBlockCount int
	// unhandledCount is the number of requests so far that have reached no handler, which would have measured their headers.
	// It includes closed streams, because a handler may start after its stream is reset, and does not know the stream's ID.
	unhandledCount int
	chargedBytes   int
	// hasTakenResponse reports that the server has ended a stream since waitForMemory last timed out.
	hasTakenResponse bool
}

// openStream is what an HTTP/2 stream has received. No handler measures trailers.
type openStream struct {
	bodyBytes, trailerCount int
	// largeBlockCount is 1 if the request's headers may exceed smallBlockBytes.
	largeBlockCount int
}

func (s *meteredSocket) needsHandshake() bool {
	return s.ciphertext != nil && !s.ciphertext.hasHandshake.Load()
}

func (s *meteredSocket) Read(buffer []byte) (int, error) {
	if s.needsHandshake() {
		if err := s.ciphertext.runHandshake(); err != nil {
			return 0, err
		}
	}
	count, err := s.Conn.Read(buffer)
	if count > 0 && s.origin.isMember.Load() {
		s.waitForMemory()
	}
	if s.inputCost = 0; count > 0 {
		s.inputCost = recordCost
	}
	s.updateCharge(func() { s.recordInput(buffer[:count]) })
	if err := cmp.Or(s.origin.payForInput(s.inputCost), s.yieldForInput(count)); err != nil {
		return 0, err
	}
	return count, err
}

func (s *meteredSocket) Close() error {
	s.origin.endLifetime()
	if s.needsHandshake() {
		return s.origin.socket.Close() // only the reader may write until runHandshake returns
	}
	return s.Conn.Close()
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
		return
	}
	lineCount := bytes.Count(data, []byte{'\n'})
	s.inputCost += requestCost*time.Duration(bytes.Count(data, []byte("HTTP/1."))) + fieldCost*time.Duration(lineCount)
	if s.handlerCount == 0 {
		s.unparsedBytes = min(s.unparsedBytes+len(data)+headerFieldBytes*lineCount, maxHTTP1HeaderBytes)
	}
}

func (s *meteredSocket) recordReceivedFrame(frame frameHeader) {
	s.inputCost += frameCost
	stream, isOpen := s.streams[frame.streamID]
	switch {
	case frame.kind == frameHeaders && !isOpen:
		if frame.length > smallBlockBytes || frame.flags&flagEndHeaders == 0 {
			stream.largeBlockCount++
			s.largeBlockCount++
		}
		s.unhandledCount++
		s.inputCost += requestCost + fieldCost*time.Duration(min(frame.length, maxHeaderFields))
	case frame.kind == frameHeaders:
		stream.trailerCount++
		s.trailerCount++
	case frame.kind == frameData && isOpen:
		stream.bodyBytes += frame.length
		s.bodyBytes += frame.length
	case frame.kind == frameReset:
		s.closeStream(frame.streamID)
		return
	default:
		return
	}
	s.streams[frame.streamID] = stream
}

func (s *meteredSocket) recordSentFrame(frame frameHeader) {
	if frame.endsStream() {
		s.hasTakenResponse = true
		s.closeStream(frame.streamID)
	}
}

func (s *meteredSocket) closeStream(id uint32) {
	s.bodyBytes -= s.streams[id].bodyBytes
	s.trailerCount -= s.streams[id].trailerCount
	s.largeBlockCount -= s.streams[id].largeBlockCount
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
	// Only a stream with a large header block and without a running handler can have unmeasured headers.
	unmeasuredCount := min(s.unhandledCount, s.largeBlockCount, max(len(s.streams)-s.handlerCount, 0)) + s.trailerCount
	byteCount := s.unparsedBytes + len(s.streams)*openStreamBytes + unmeasuredCount*maxHTTP2HeaderBytes + bufferExpansion*min(s.bodyBytes, receiveWindowBytes)
	difference := byteCount - s.chargedBytes
	s.chargedBytes = byteCount
	s.mutex.Unlock()
	s.origin.chargeMemory(difference)
}
