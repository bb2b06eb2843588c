package h2server

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// timeoutChecks is the number of checks of a connection's timeouts in Server.IOTimeout.
	timeoutChecks = 6
	// lingerTimeout lets the client read the last frames of a connection or stream. Closing a socket with unread input
	// would discard them, and so does curl if its upload is reset.
	lingerTimeout = time.Second
	// A connection with at least busyStreamCount streams pauses for coalescingDelay after a write below maxFrameBytes.
	// A block answers them all within a moment, and a system call for each would cost more than its response.
	busyStreamCount = 32
	coalescingDelay = 20 * time.Millisecond
)

func (c *connection) wakeWriter() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// writeFrames writes all that is ready in one system call, until the connection ends.
func (c *connection) writeFrames() {
	ticker := time.NewTicker(c.server.IOTimeout / timeoutChecks)
	defer ticker.Stop()
	var chunk []byte
	for {
		c.mutex.Lock()
		select {
		case now := <-ticker.C:
			c.checkTimeouts(now)
		default:
		}
		c.frameResponses()
		chunk = append(chunk[:0], c.output.Bytes()...)
		c.output.Reset()
		isFinished := c.isClosed || (c.hasSentGoAway && len(c.streams) == 0)
		isBusy := len(c.streams) >= busyStreamCount && len(c.ready) == 0
		c.drained.Broadcast()
		c.mutex.Unlock()
		switch {
		case len(chunk) > 0:
			_ = c.socket.SetWriteDeadline(time.Now().Add(c.server.IOTimeout))
			if _, err := c.socket.Write(chunk); err != nil {
				c.mutex.Lock()
				c.close()
				c.mutex.Unlock()
				_ = c.socket.SetReadDeadline(time.Now())
				return
			}
			if isBusy && len(chunk) < maxFrameBytes {
				select {
				case <-time.After(coalescingDelay):
				case <-c.windowUpdated:
				}
			}
		case isFinished:
			if socket, canCloseWrite := c.socket.(interface{ CloseWrite() error }); canCloseWrite {
				_ = socket.CloseWrite()
			}
			_ = c.socket.SetReadDeadline(time.Now().Add(lingerTimeout))
			c.discardOutput()
			return
		default:
			select {
			case <-c.wake:
			case now := <-ticker.C:
				c.mutex.Lock()
				c.checkTimeouts(now)
				c.mutex.Unlock()
			}
		}
	}
}

// discardOutput keeps the reading goroutine from waiting for a write, until it ends.
func (c *connection) discardOutput() {
	for {
		c.mutex.Lock()
		c.output.Reset()
		c.drained.Broadcast()
		isClosed := c.isClosed
		c.mutex.Unlock()
		if isClosed {
			return
		}
		<-c.wake
	}
}

func (c *connection) checkTimeouts(now time.Time) {
	for _, open := range c.streams {
		isUploadLate := !open.hasWholeBody && now.Sub(open.startTime) > c.server.IOTimeout
		switch {
		case open.hasEndedResponse:
			if now.Sub(open.flushTime) > lingerTimeout {
				c.resetStream(open.id, http2.ErrCodeNo)
			}
		case isUploadLate, len(open.unsent) > 0 && open.isFlushing && now.Sub(open.flushTime) > c.server.IOTimeout:
			c.resetStream(open.id, http2.ErrCodeCancel)
		}
	}
	if len(c.streams) == 0 && now.Sub(c.idleTime) > c.server.idleTimeout {
		c.sendGoAway(http2.ErrCodeNo)
	}
}

// frameResponses gives each stream that can send one DATA frame in turn.
func (c *connection) frameResponses() {
	for date := ""; c.output.Len() < maxOutputBytes; {
		queue := &c.ready
		if len(c.blocked) > 0 && c.sendWindow > 0 {
			queue = &c.blocked
		} else if len(c.ready) == 0 {
			return
		}
		next := (*queue)[0]
		(*queue)[0], *queue, next.isScheduled = nil, (*queue)[1:], false
		if date == "" {
			date = formatDate()
		}
		if !next.isClosed {
			c.frameResponse(next, date)
		}
	}
}

func formatDate() string { return time.Now().UTC().Format(http.TimeFormat) }

func (c *connection) frameResponse(s *stream, date string) {
	if !s.hasSentHeaders {
		s.hasSentHeaders = true
		isEmpty := s.isComplete && len(s.unsent) == 0
		// Without the length, curl stops its upload and waits for the stream to close.
		if s.isComplete && !s.hasWholeBody && !isEmpty && !slices.ContainsFunc(s.sentHeader, isContentLength) {
			s.sentHeader = append(s.sentHeader, hpack.HeaderField{Name: "content-length", Value: strconv.Itoa(len(s.unsent))})
		}
		if c.writeHeaders(s.id, s.status, s.sentHeader, date, isEmpty); isEmpty {
			s.endResponse()
			return
		}
	}
	count := int(max(min(int64(len(s.unsent)), maxFrameBytes, c.sendWindow, s.getSendWindow()), 0))
	isLast := s.isComplete && count == len(s.unsent)
	if count > 0 || isLast {
		_ = c.writer.WriteData(s.id, isLast, s.unsent[:count])
		c.sendWindow, s.sendCredit, s.unsent = c.sendWindow-int64(count), s.sendCredit-int64(count), s.unsent[count:]
	}
	switch {
	case isLast:
		s.endResponse()
	case len(s.unsent) == 0:
		s.unsent, s.isFlushing = nil, false
		s.changed.Broadcast()
	case c.sendWindow <= 0:
		c.blocked, s.isScheduled = append(c.blocked, s), true
	case s.getSendWindow() > 0:
		s.schedule()
	}
}

func (c *connection) writeHeaders(id uint32, status int, header []hpack.HeaderField, date string, endsStream bool) {
	c.headerBlock.Reset()
	_ = c.encoder.WriteField(hpack.HeaderField{Name: ":status", Value: strconv.Itoa(status)})
	_ = c.encoder.WriteField(hpack.HeaderField{Name: "date", Value: date})
	for _, field := range header {
		_ = c.encoder.WriteField(field)
	}
	_ = c.writer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: c.headerBlock.Bytes(), EndStream: endsStream, EndHeaders: true})
}

func isContentLength(field hpack.HeaderField) bool { return field.Name == "content-length" }

func convertHeader(header http.Header) (fields []hpack.HeaderField, byteCount uint32) {
	fields = make([]hpack.HeaderField, 0, len(header))
	for name, values := range header {
		for _, value := range values {
			fields = append(fields, hpack.HeaderField{Name: strings.ToLower(name), Value: value})
			byteCount += fields[len(fields)-1].Size()
		}
	}
	return fields, byteCount
}
