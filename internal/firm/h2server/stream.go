package h2server

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// MaxBufferedBytes is the longest response whose Write never blocks.
const MaxBufferedBytes = 1 << 10

// maxResponseHeaderBytes keeps a header within one frame, and near its stream's reservation. A redirect repeats the client's path.
const maxResponseHeaderBytes = 4 << 10

var errStreamClosed = errors.New("the HTTP/2 stream is closed")

// stream is one request. It is the http.ResponseWriter of its handler.
type stream struct {
	connection *connection
	id         uint32
	// reservedBytes is returned to the budget once the stream is closed and holdCount is 0.
	reservedBytes int
	// holdCount counts the handler and its Detach.
	holdCount int
	isClosed  bool
	cancel    context.CancelFunc
	// changed is signaled when body grows, when unsent is sent, and when the stream closes.
	changed sync.Cond

	// headers is set until the handler starts.
	headers   []hpack.HeaderField
	startTime time.Time
	body      []byte
	// missingBytes is the rest of Content-Length, or negative without one.
	missingBytes                  int64
	hasWholeBody, expectsContinue bool
	receiveWindow                 receiveWindow
	// discardsBody is set once the handler has ended or the stream is closed.
	discardsBody bool

	// header, status and isHead belong to the handler until isFlushing is first set.
	header     http.Header
	status     int
	sentHeader []hpack.HeaderField
	isHead     bool
	unsent     []byte
	// isFlushing hands unsent to the writing goroutine. isComplete reports that nothing follows it.
	isFlushing, isComplete      bool
	isScheduled, hasSentHeaders bool
	hasEndedResponse            bool
	// sendCredit is the sum of the stream's window updates, minus the bytes that it has sent.
	sendCredit int64
	flushTime  time.Time
}

func (c *connection) openStream(frame *http2.MetaHeadersFrame) (*stream, error) {
	id := frame.StreamID
	c.lastStreamID = id
	s := &stream{connection: c, id: id, reservedBytes: streamBytes, holdCount: 1, headers: frame.Fields, startTime: time.Now(), missingBytes: -1, hasWholeBody: frame.StreamEnded()}
	s.changed.L = &c.mutex
	isMalformed := frame.Truncated
	for _, field := range frame.Fields {
		s.reservedBytes += int(field.Size())
		switch field.Name {
		case "content-length":
			length, err := strconv.ParseUint(field.Value, 10, 63)
			isMalformed = isMalformed || err != nil || s.missingBytes >= 0 || (length > 0 && s.hasWholeBody)
			s.missingBytes = int64(length)
		case "expect":
			s.expectsContinue = strings.EqualFold(field.Value, "100-continue")
		case "te":
			isMalformed = isMalformed || field.Value != "trailers"
		case "connection", "proxy-connection", "keep-alive", "transfer-encoding", "upgrade", ":status", ":protocol":
			isMalformed = true
		}
	}
	switch {
	case isMalformed || frame.PseudoValue("method") == "" || frame.PseudoValue("scheme") == "" || frame.PseudoValue("path") == "":
		return nil, http2.StreamError{StreamID: id, Code: http2.ErrCodeProtocol}
	case c.openCount >= c.server.MaxStreams || !c.budget.TryAcquire(s.reservedBytes):
		return nil, http2.StreamError{StreamID: id, Code: http2.ErrCodeRefusedStream}
	}
	c.streams[id] = s
	c.openCount++
	return s, nil
}

// applyData returns the number of bytes that it has buffered.
func (s *stream) applyData(frame *http2.DataFrame) (int, error) {
	data := frame.Data()
	switch s.receiveWindow.usedBytes += int(frame.Length); {
	case s.hasWholeBody:
		return 0, http2.StreamError{StreamID: s.id, Code: http2.ErrCodeStreamClosed}
	case s.receiveWindow.usedBytes > receiveWindowBytes:
		return 0, http2.StreamError{StreamID: s.id, Code: http2.ErrCodeFlowControl}
	case s.missingBytes >= 0 && int64(len(data)) > s.missingBytes:
		return 0, http2.StreamError{StreamID: s.id, Code: http2.ErrCodeProtocol}
	case s.missingBytes >= 0:
		s.missingBytes -= int64(len(data))
	}
	if s.discardsBody {
		data = nil
	}
	s.body = append(s.body, data...)
	s.changed.Broadcast()
	if frame.StreamEnded() {
		return len(data), s.endBody()
	}
	s.connection.consumeBytes(s.id, &s.receiveWindow, int(frame.Length)-len(data))
	return len(data), nil
}

// applyTrailers ignores their fields.
func (s *stream) applyTrailers(frame *http2.MetaHeadersFrame) error {
	switch {
	case s.hasWholeBody:
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeStreamClosed}
	case !frame.StreamEnded() || len(frame.PseudoFields()) > 0:
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeProtocol}
	}
	return s.endBody()
}

func (s *stream) endBody() error {
	if s.hasEndedResponse { // A client may cut its upload short then.
		s.close()
	} else if s.missingBytes > 0 {
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeProtocol}
	}
	s.hasWholeBody = true
	s.changed.Broadcast()
	return nil
}

// requestBody is the Body of a stream's request.
type requestBody struct{ stream *stream }

// Read returns io.EOF only after a complete body.
func (b requestBody) Read(buffer []byte) (int, error) {
	s, c := b.stream, b.stream.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s.expectsContinue && !s.hasWholeBody && !s.discardsBody && !s.hasSentHeaders {
		c.writeHeaders(s.id, http.StatusContinue, nil, formatDate(), false)
		c.wakeWriter()
	}
	for s.expectsContinue = false; len(s.body) == 0 && !s.hasWholeBody && !s.discardsBody; {
		s.changed.Wait()
	}
	if s.discardsBody {
		return 0, errStreamClosed
	}
	count := copy(buffer, s.body)
	if s.body = s.body[count:]; len(s.body) == 0 {
		s.body = nil
	}
	c.consumeBytes(0, &c.receiveWindow, count)
	if !s.hasWholeBody {
		c.consumeBytes(s.id, &s.receiveWindow, count)
	} else if s.body == nil {
		return count, io.EOF
	}
	return count, nil
}

func (requestBody) Close() error { return nil }

func (s *stream) buildRequest() (_ *http.Request, err error) {
	request := http.Request{Proto: "HTTP/2.0", ProtoMajor: 2, Header: make(http.Header, len(s.headers)), Body: requestBody{s}, ContentLength: -1}
	for _, field := range s.headers {
		switch field.Name {
		case ":method":
			request.Method = field.Value
		case ":path":
			request.RequestURI = field.Value
		case ":authority":
			request.Host = field.Value
		case ":scheme":
		case "content-length":
			request.ContentLength, _ = strconv.ParseInt(field.Value, 10, 64) // openStream has checked it.
		default:
			request.Header.Add(field.Name, field.Value)
		}
	}
	s.headers, s.isHead = nil, request.Method == http.MethodHead
	if request.URL, err = url.ParseRequestURI(request.RequestURI); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(s.connection.ctx)
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	if s.cancel = cancel; s.isClosed {
		return nil, errStreamClosed
	}
	return request.WithContext(ctx), nil
}

func (s *stream) runHandler() {
	failureCode := http2.ErrCodeInternal
	defer func() {
		if cause := recover(); cause != nil && cause != any(http.ErrAbortHandler) {
			s.connection.server.Logger.Error("handler panicked", "cause", cause, "stack", string(debug.Stack()))
		}
		s.releaseHold(failureCode)
	}()
	request, err := s.buildRequest()
	if err != nil {
		failureCode = http2.ErrCodeProtocol
		return
	}
	s.connection.server.handler.ServeHTTP(s, request)
	failureCode = http2.ErrCodeNo
}

// Detach keeps the response open after the handler returns, until finish is called. It returns nil for the writer of
// another server. The request's body and context end with the handler. One goroutine at a time may use writer.
func Detach(writer http.ResponseWriter) (finish func()) {
	s, isStream := writer.(*stream)
	if !isStream {
		return nil
	}
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	s.holdCount++
	return func() { s.releaseHold(http2.ErrCodeNo) }
}

// releaseHold completes the response with the last hold. Any other failureCode than NO_ERROR resets the stream.
func (s *stream) releaseHold(failureCode http2.ErrCode) {
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s.cancel != nil {
		s.cancel()
		s.cancel = nil
	}
	if failureCode != http2.ErrCodeNo && !s.isClosed {
		c.resetStream(s.id, failureCode)
		c.wakeWriter()
	}
	if !s.isClosed && !s.hasWholeBody {
		c.consumeBytes(s.id, &s.receiveWindow, len(s.body))
	}
	s.discardBody()
	if s.holdCount--; s.holdCount > 0 {
		return
	}
	if s.isClosed {
		s.releaseReservation()
		return
	}
	s.WriteHeader(http.StatusOK)
	s.isComplete = true
	s.flush()
}

func (s *stream) releaseReservation() {
	s.connection.openCount--
	s.connection.budget.Release(s.reservedBytes)
}

func (s *stream) discardBody() {
	s.connection.consumeBytes(0, &s.connection.receiveWindow, len(s.body))
	s.body, s.discardsBody = nil, true
	s.changed.Broadcast()
}

// close ends the stream in both directions, and sends nothing.
func (s *stream) close() {
	c := s.connection
	delete(c.streams, s.id)
	s.isClosed, s.unsent = true, nil
	s.discardBody()
	if c.closedCount++; c.closedCount > len(c.streams)+minCompactionCount {
		c.compactStreams()
	}
	if s.cancel != nil {
		s.cancel()
	}
	if s.holdCount == 0 {
		s.releaseReservation()
	}
	if len(c.streams) == 0 {
		c.idleTime = time.Now()
		c.wakeWriter()
	}
}

// endResponse follows the last frame of the response. A client that still sends the body gets lingerTimeout to stop.
func (s *stream) endResponse() {
	if s.hasWholeBody {
		s.close()
	} else {
		s.hasEndedResponse, s.isFlushing, s.flushTime = true, false, time.Now()
	}
}

func (s *stream) getSendWindow() int64 { return s.connection.initialSendWindow + s.sendCredit }

func (s *stream) flush() {
	s.isFlushing, s.flushTime = true, time.Now()
	s.schedule()
}

func (s *stream) schedule() {
	if c := s.connection; s.isFlushing && !s.isScheduled {
		c.ready, s.isScheduled = append(c.ready, s), true
		c.wakeWriter()
	}
}

// Header implements http.ResponseWriter.
func (s *stream) Header() http.Header {
	if s.header == nil {
		s.header = make(http.Header)
	}
	return s.header
}

// WriteHeader implements http.ResponseWriter, for a final status. A header above maxResponseHeaderBytes gives status 500 instead.
func (s *stream) WriteHeader(status int) {
	if s.status != 0 {
		return
	}
	fields, byteCount := convertHeader(s.header)
	if byteCount > maxResponseHeaderBytes {
		status, fields = http.StatusInternalServerError, nil
	}
	s.status, s.sentHeader, s.header = status, fields, nil
}

// Write implements http.ResponseWriter. It copies up to MaxBufferedBytes, and waits until anything more is framed.
func (s *stream) Write(data []byte) (int, error) {
	s.WriteHeader(http.StatusOK)
	if s.isHead {
		return len(data), nil
	}
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	if len(s.unsent)+len(data) > MaxBufferedBytes {
		s.waitUntilSent()
	}
	switch {
	case s.isClosed:
	case len(data) <= MaxBufferedBytes:
		s.unsent = append(s.unsent, data...)
	default:
		s.unsent = data
		s.waitUntilSent()
	}
	if s.isClosed {
		return 0, errStreamClosed
	}
	return len(data), nil
}

func (s *stream) waitUntilSent() {
	if len(s.unsent) > 0 {
		s.flush()
	}
	for len(s.unsent) > 0 {
		s.changed.Wait()
	}
}
