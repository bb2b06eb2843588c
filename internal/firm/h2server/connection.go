package h2server

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// Defaults of RFC 9113.
	maxFrameBytes      = 16 << 10
	defaultWindowBytes = 65535
	headerTableBytes   = 4096

	// receiveWindowBytes bounds the unread request bytes of a stream, and of all streams of a connection.
	receiveWindowBytes = 256 << 10
	// windowUpdateBytes is the least size of a WINDOW_UPDATE.
	windowUpdateBytes = 32 << 10
	// maxOutputBytes is the unsent output at which a connection neither reads nor frames more.
	maxOutputBytes = 32 << 10

	// maxWindowRaises bounds the SETTINGS that raise the initial window, because each visits every stream.
	maxWindowRaises = 100
	// minCompactionCount is the least number of closed streams between two compactions.
	minCompactionCount = 64

	// Estimates for the Budget: goroutines, full buffers and tables; a stream with its buffered response, without request headers.
	connectionBytes = 256 << 10
	streamBytes     = 2 << 10
)

// connection has one goroutine that reads frames, and one that writes them. mutex guards it and all its streams.
type connection struct {
	server *Server
	socket net.Conn
	budget Budget
	ctx    context.Context
	cancel context.CancelFunc
	// input and its reader belong to the reading goroutine.
	input  io.Reader
	reader *http2.Framer
	// wake tells the writing goroutine that there is output.
	wake chan struct{}
	// windowUpdated ends the coalescingDelay, because the client may be waiting for a WINDOW_UPDATE.
	windowUpdated chan struct{}

	mutex sync.Mutex
	// drained is signaled when output shrinks, and when the connection closes.
	drained sync.Cond
	streams map[uint32]*stream
	// openCount also counts the closed streams whose handlers have not finished.
	openCount    uint32
	lastStreamID uint32
	idleTime     time.Time
	// closedCount counts the streams that have closed since compactStreams.
	closedCount      int
	windowRaiseCount int
	// hasSentGoAway ends the connection once it has no stream. isClosed ends it after its output.
	hasSentGoAway, isClosed bool

	receiveWindow receiveWindow
	// sendWindow is that of the connection, and initialSendWindow that of a new stream.
	sendWindow, initialSendWindow int64
	// ready has the streams that may have something to send, in turn. blocked has those that wait for sendWindow.
	ready, blocked []*stream
	// writer appends to output, and encoder to headerBlock.
	writer      *http2.Framer
	output      bytes.Buffer
	encoder     *hpack.Encoder
	headerBlock bytes.Buffer
}

// receiveWindow is the flow control of a stream or a connection.
type receiveWindow struct {
	// usedBytes were received and not returned to the client. consumedBytes of those are no longer buffered.
	usedBytes, consumedBytes int
}

func newConnection(server *Server, socket net.Conn, input io.Reader) *connection {
	c := &connection{
		server: server, socket: socket, input: input, reader: http2.NewFramer(nil, input), wake: make(chan struct{}, 1), streams: make(map[uint32]*stream),
		windowUpdated: make(chan struct{}, 1), idleTime: time.Now(), sendWindow: defaultWindowBytes, initialSendWindow: defaultWindowBytes,
	}
	c.drained.L, c.writer, c.encoder = &c.mutex, http2.NewFramer(&c.output, nil), hpack.NewEncoder(&c.headerBlock)
	c.reader.ReadMetaHeaders, c.reader.MaxHeaderListSize = hpack.NewDecoder(headerTableBytes, nil), uint32(server.maxHeaderBytes)
	c.reader.SetMaxReadFrameSize(maxFrameBytes)
	c.reader.SetReuseFrames()
	// Here and below, a write to a bytes.Buffer cannot fail.
	_ = c.writer.WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: server.MaxStreams},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: receiveWindowBytes},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: uint32(server.maxHeaderBytes)},
	)
	_ = c.writer.WriteWindowUpdate(0, receiveWindowBytes-defaultWindowBytes)
	return c
}

// serve returns once the connection is closed. Handlers may still run.
func (c *connection) serve() {
	c.ctx, c.cancel = context.WithCancel(c.server.BaseContext)
	defer c.cancel()
	if c.server.connContext != nil {
		c.ctx = c.server.connContext(c.ctx, c.socket)
	}
	var writing sync.WaitGroup
	defer writing.Wait()
	writing.Go(c.writeFrames)
	err := c.readFrames()
	c.mutex.Lock()
	if code, isProtocolError := errors.AsType[http2.ConnectionError](err); isProtocolError {
		c.sendGoAway(http2.ErrCode(code))
	} else if errors.Is(err, http2.ErrFrameTooLarge) {
		c.sendGoAway(http2.ErrCodeFrameSize)
	}
	c.close()
	c.mutex.Unlock()
	// writeFrames ends this with a deadline. See lingerTimeout.
	_, _ = io.Copy(io.Discard, c.input)
}

func (c *connection) close() {
	c.isClosed = true
	for _, open := range c.streams {
		open.close()
	}
	c.drained.Broadcast()
	c.wakeWriter()
}

// compactStreams frees what closed streams still take outside the Budget: queue elements, and the map's capacity.
func (c *connection) compactStreams() {
	copyOpen := func(queue []*stream) []*stream {
		return slices.Clone(slices.DeleteFunc(queue, func(queued *stream) bool { return queued.isClosed }))
	}
	c.streams, c.ready, c.blocked, c.closedCount = maps.Collect(maps.All(c.streams)), copyOpen(c.ready), copyOpen(c.blocked), 0
}

func (c *connection) sendGoAway(code http2.ErrCode) {
	if !c.hasSentGoAway || code != http2.ErrCodeNo {
		c.hasSentGoAway = true
		_ = c.writer.WriteGoAway(c.lastStreamID, code, nil)
		c.wakeWriter()
	}
}

func (c *connection) readFrames() error {
	for isFirst := true; ; isFirst = false {
		frame, err := c.reader.ReadFrame()
		if _, isSettings := frame.(*http2.SettingsFrame); isFirst && err == nil && !isSettings {
			return http2.ConnectionError(http2.ErrCodeProtocol)
		}
		var opened *stream
		c.mutex.Lock()
		// Each frame can cause an answer, so a client that does not read is not read either.
		for c.output.Len() >= 2*maxOutputBytes && !c.isClosed {
			c.drained.Wait()
		}
		if c.isClosed {
			err = net.ErrClosed
		} else if err == nil {
			opened, err = c.applyFrame(frame)
		}
		if cause, isStreamError := errors.AsType[http2.StreamError](err); isStreamError {
			c.resetStream(cause.StreamID, cause.Code)
			err = nil
		}
		if c.output.Len() > 0 {
			c.wakeWriter()
		}
		c.mutex.Unlock()
		if err != nil {
			return err
		}
		if opened != nil {
			c.server.startHandler(opened)
		}
	}
}

func (c *connection) resetStream(id uint32, code http2.ErrCode) {
	// The framer refuses some HEADERS before openStream sees them, and the client may already have sent their DATA.
	if id%2 == 1 && !c.hasSentGoAway {
		c.lastStreamID = max(c.lastStreamID, id)
	}
	_ = c.writer.WriteRSTStream(id, code)
	if open := c.streams[id]; open != nil {
		open.close()
	}
}

// applyFrame returns the stream that frame opens, if any.
func (c *connection) applyFrame(frame http2.Frame) (*stream, error) {
	id := frame.Header().StreamID
	target := c.streams[id]
	// After GOAWAY, the frames of later streams are discarded.
	isIdle := id%2 == 0 || (id > c.lastStreamID && !c.hasSentGoAway)
	switch frame.(type) {
	case *http2.DataFrame, *http2.RSTStreamFrame, *http2.WindowUpdateFrame:
		if id != 0 && isIdle {
			return nil, http2.ConnectionError(http2.ErrCodeProtocol)
		}
	}
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		switch {
		case id%2 == 0:
			return nil, http2.ConnectionError(http2.ErrCodeProtocol)
		case isIdle:
			return c.openStream(frame)
		case target != nil:
			return nil, target.applyTrailers(frame)
		case id <= c.lastStreamID && len(frame.PseudoFields()) > 0: // A request with a used ID.
			return nil, http2.ConnectionError(http2.ErrCodeProtocol)
		}
	case *http2.DataFrame:
		return nil, c.applyData(target, frame)
	case *http2.RSTStreamFrame:
		if target != nil {
			target.close()
		}
	case *http2.WindowUpdateFrame:
		return nil, c.applyWindowUpdate(target, frame)
	case *http2.SettingsFrame:
		if !frame.IsAck() {
			return nil, c.applySettings(frame)
		}
	case *http2.PingFrame:
		if !frame.IsAck() {
			return nil, c.writer.WritePing(true, frame.Data)
		}
	case *http2.PushPromiseFrame:
		return nil, http2.ConnectionError(http2.ErrCodeProtocol)
	}
	return nil, nil
}

// applyData discards the data of a closed stream, which the client may have sent before it saw RST_STREAM.
func (c *connection) applyData(target *stream, frame *http2.DataFrame) (err error) {
	byteCount, bufferedCount := int(frame.Length), 0
	if c.receiveWindow.usedBytes += byteCount; c.receiveWindow.usedBytes > receiveWindowBytes {
		return http2.ConnectionError(http2.ErrCodeFlowControl)
	}
	if target != nil {
		bufferedCount, err = target.applyData(frame)
	}
	c.consumeBytes(0, &c.receiveWindow, byteCount-bufferedCount)
	return err
}

// consumeBytes returns byteCount to the window of the stream with id, or of the connection for 0.
func (c *connection) consumeBytes(id uint32, window *receiveWindow, byteCount int) {
	if window.consumedBytes += byteCount; window.consumedBytes >= windowUpdateBytes {
		_ = c.writer.WriteWindowUpdate(id, uint32(window.consumedBytes))
		select {
		case c.windowUpdated <- struct{}{}:
		default:
		}
		window.usedBytes, window.consumedBytes = window.usedBytes-window.consumedBytes, 0
		c.wakeWriter()
	}
}

func (c *connection) applyWindowUpdate(target *stream, frame *http2.WindowUpdateFrame) error {
	switch {
	case frame.StreamID == 0:
		if c.sendWindow += int64(frame.Increment); c.sendWindow > math.MaxInt32 {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
		if len(c.blocked) > 0 {
			c.wakeWriter()
		}
	case target != nil:
		if target.sendCredit += int64(frame.Increment); target.getSendWindow() > math.MaxInt32 {
			return http2.StreamError{StreamID: frame.StreamID, Code: http2.ErrCodeFlowControl}
		}
		target.schedule()
	}
	return nil
}

func (c *connection) applySettings(frame *http2.SettingsFrame) error {
	previousWindow := c.initialSendWindow
	err := frame.ForeachSetting(func(setting http2.Setting) error {
		switch err := setting.Valid(); {
		case err != nil:
			return err
		case setting.ID == http2.SettingHeaderTableSize:
			c.encoder.SetMaxDynamicTableSize(setting.Val)
		case setting.ID == http2.SettingInitialWindowSize:
			c.initialSendWindow = int64(setting.Val)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if c.initialSendWindow > previousWindow {
		if c.windowRaiseCount++; c.windowRaiseCount > maxWindowRaises {
			return http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
		}
		for _, open := range c.streams {
			if open.schedule(); open.getSendWindow() > math.MaxInt32 {
				return http2.ConnectionError(http2.ErrCodeFlowControl)
			}
		}
	}
	return c.writer.WriteSettingsAck()
}
