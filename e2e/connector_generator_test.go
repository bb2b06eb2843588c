package e2e

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"strconv"
	"strings"
	"sync"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

// Defaults of RFC 9113.
const defaultWindowBytes, maxFrameBytes, headerTableBytes = 65535, 16 << 10, 4096

// loadConnection posts requests as net/http does: with the same headers, and one write for each frame. It needs no
// goroutine for an open request. With 50,000 of those, net/http takes more CPU time than the connector and the validators together.
// It receives at most 2 GiB.
type loadConnection struct {
	caller *connectorCaller

	// writeMutex is taken before mutex.
	writeMutex   sync.Mutex
	framer       *http2.Framer
	encoder      *hpack.Encoder
	headerBlock  bytes.Buffer
	nextStreamID uint32

	mutex         sync.Mutex
	windowChanged sync.Cond
	sendWindow    int
	streams       map[uint32]*loadStream
	readErr       error
}

type loadStream struct {
	status   string
	body     []byte
	onResult func(body []byte, err error)
}

func dialLoadConnection(t testing.TB, caller *connectorCaller) *loadConnection {
	socket := require.Value(net.Dial("tcp", strings.TrimPrefix(caller.url, "http://")))
	t.Cleanup(func() { _ = socket.Close() })
	c := &loadConnection{caller: caller, framer: http2.NewFramer(socket, bufio.NewReader(socket)), nextStreamID: 1, sendWindow: defaultWindowBytes, streams: make(map[uint32]*loadStream)}
	c.windowChanged.L, c.encoder, c.framer.ReadMetaHeaders = &c.mutex, hpack.NewEncoder(&c.headerBlock), hpack.NewDecoder(headerTableBytes, nil)
	require.Value(io.WriteString(socket, http2.ClientPreface))
	require.NoError(t, c.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: math.MaxInt32}))
	require.NoError(t, c.framer.WriteWindowUpdate(0, math.MaxInt32-defaultWindowBytes))
	go c.readFrames()
	return c
}

// postRequest calls onResult once, with an error unless the status is 200. onResult must not block, and body must
// fit the connector's initial window of a stream.
func (c *loadConnection) postRequest(path, body string, onResult func([]byte, error)) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	id := c.nextStreamID
	c.nextStreamID += 2
	if err := c.openStream(id, len(body), &loadStream{onResult: onResult}); err != nil {
		onResult(nil, err)
		return
	}
	c.headerBlock.Reset()
	for _, field := range [][2]string{
		{":authority", strings.TrimPrefix(c.caller.url, "http://")}, {":method", "POST"}, {":path", path}, {":scheme", "http"}, {"authorization", "Bearer " + c.caller.token},
		{"content-length", strconv.Itoa(len(body))}, {"accept-encoding", "gzip"}, {"user-agent", "Go-http-client/2.0"},
	} {
		_ = c.encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
	}
	if *exportsSpans {
		traceID := client.NewTransferID()
		_ = c.encoder.WriteField(hpack.HeaderField{Name: "traceparent", Value: fmt.Sprintf("00-%x-00f067aa0ba902b7-01", traceID[:])})
	}
	// After a failed write, readFrames fails too and ends the stream.
	_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: c.headerBlock.Bytes(), EndHeaders: true})
	for len(body) > 0 {
		count := min(len(body), maxFrameBytes)
		_ = c.framer.WriteData(id, count == len(body), []byte(body[:count]))
		body = body[count:]
	}
}

func (c *loadConnection) openStream(id uint32, byteCount int, stream *loadStream) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.sendWindow < byteCount && c.readErr == nil {
		c.windowChanged.Wait()
	}
	if c.readErr == nil {
		c.sendWindow, c.streams[id] = c.sendWindow-byteCount, stream
	}
	return c.readErr
}

func (c *loadConnection) readFrames() {
	for c.readErr == nil {
		frame, err := c.framer.ReadFrame()
		c.mutex.Lock()
		if c.readErr = err; err == nil {
			c.applyFrame(frame)
		} else {
			for id := range c.streams {
				c.finishStream(id, err)
			}
		}
		c.windowChanged.Broadcast()
		c.mutex.Unlock()
	}
}

func (c *loadConnection) applyFrame(frame http2.Frame) {
	id, hasEnded := frame.Header().StreamID, false
	stream := c.streams[id]
	if id != 0 && stream == nil {
		return
	}
	switch frame := frame.(type) {
	case *http2.SettingsFrame:
		if !frame.IsAck() {
			go c.acknowledgeSettings()
		}
	case *http2.WindowUpdateFrame:
		if id == 0 {
			c.sendWindow += int(frame.Increment)
		}
	case *http2.RSTStreamFrame:
		c.finishStream(id, errors.New(frame.ErrCode.String()))
	case *http2.MetaHeadersFrame:
		stream.status, hasEnded = frame.PseudoValue("status"), frame.StreamEnded()
	case *http2.DataFrame:
		stream.body, hasEnded = append(stream.body, frame.Data()...), frame.StreamEnded()
	}
	if hasEnded && stream.status == "200" {
		c.finishStream(id, nil)
	} else if hasEnded {
		c.finishStream(id, fmt.Errorf("status is %s, expected 200", stream.status))
	}
}

func (c *loadConnection) acknowledgeSettings() {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	_ = c.framer.WriteSettingsAck()
}

func (c *loadConnection) finishStream(id uint32, err error) {
	stream := c.streams[id]
	delete(c.streams, id)
	stream.onResult(stream.body, err)
}
