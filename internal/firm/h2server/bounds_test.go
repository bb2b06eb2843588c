package h2server

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

var closedWindow = http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0}

// readUntil returns the first frame of type F.
func readUntil[F http2.Frame](c *rawClient) F {
	for {
		frame, err := c.ReadFrame()
		require.NoError(c.t, err)
		if expected, isExpected := frame.(F); isExpected {
			return expected
		}
	}
}

// inspectConnection calls inspect once the server has applied every frame of c, its only client.
func (f *fixture) inspectConnection(c *rawClient, inspect func(*connection)) {
	require.NoError(c.t, c.WritePing(false, [8]byte{}))
	readUntil[*http2.PingFrame](c)
	f.streams.mutex.Lock()
	defer f.streams.mutex.Unlock()
	for served := range f.streams.connections {
		served.mutex.Lock()
		inspect(served)
		served.mutex.Unlock()
	}
}

func TestResetStreamsDoNotAccumulateInTheQueues(t *testing.T) {
	f := startFixture(t, false, 1<<30, time.Hour)
	c := f.dial(t)
	c.openStream(1, "/abort", true) // Its response takes the connection's whole window.
	for id := uint32(3); id < 2000; id += 2 {
		c.openStream(id, "/echo", false)
		require.NoError(t, c.WriteData(id, true, []byte("abc")))
		for readUntil[*http2.HeadersFrame](c).StreamID != id {
		}
		require.NoError(t, c.WriteRSTStream(id, http2.ErrCodeCancel))
	}
	f.inspectConnection(c, func(served *connection) {
		if count := len(served.ready) + len(served.blocked); count > 100 {
			t.Errorf("the queues have %d streams, of which %d are open", count, len(served.streams))
		}
	})
}

func TestBodyIsNotBufferedAfterItsHandlerReturns(t *testing.T) {
	f := startFixture(t, false, 1<<30, time.Hour)
	c := f.dial(t, closedWindow)
	c.openStream(1, "/refuse", false)
	readUntil[*http2.HeadersFrame](c)
	for range receiveWindowBytes / maxFrameBytes {
		require.NoError(t, c.WriteData(1, false, make([]byte, maxFrameBytes)))
	}
	f.inspectConnection(c, func(served *connection) {
		if byteCount := len(served.streams[1].body); byteCount > 0 {
			t.Errorf("the stream buffers %d bytes outside the budget", byteCount)
		}
	})
}

func TestResponseThatIsReadOneByteAtATimeIsEnded(t *testing.T) {
	const ioTimeout = time.Second
	c := startFixture(t, false, 1<<30, ioTimeout).dial(t, closedWindow)
	c.openStream(1, "/abort", true)
	for start := time.Now(); time.Since(start) < 20*ioTimeout; time.Sleep(ioTimeout / 20) {
		require.NoError(t, c.WriteWindowUpdate(1, 1))
		if frame := require.Value(c.ReadFrame()); frame.Header().Type == http2.FrameRSTStream {
			return
		}
	}
	t.Error("the stream holds its handler for 20 times IOTimeout")
}

func TestResponseHeaderLargerThanAFrameDoesNotEndTheConnection(t *testing.T) {
	f := startFixture(t, false, 1<<30, time.Minute)
	for pathBytes, expected := range map[int]int{100: http.StatusTeapot, 15000: http.StatusInternalServerError} {
		if status, _, err := f.post("/"+strings.Repeat("~", pathBytes), nil); status != expected || err != nil {
			t.Errorf("a path of %d bytes gives status %d and error %v, expected %d", pathBytes, status, err, expected)
		}
	}
}

func TestClientCanFinishAnUploadThatWasRefused(t *testing.T) {
	f := startFixture(t, false, 1<<30, time.Hour)
	c := f.dial(t)
	c.openStream(1, "/refuse", false, "content-length", "100")
	readUntil[*http2.DataFrame](c)
	require.NoError(t, c.WriteData(1, true, []byte("less than content-length")))
	if c.openStream(2, "/echo", true); c.readFailure() != "connection PROTOCOL_ERROR" {
		t.Error("the stream is reset")
	}
}

func TestCurlShowsTheStatusOfARefusedUpload(t *testing.T) {
	if version, err := exec.Command("curl", "--version").Output(); err != nil || !bytes.Contains(version, []byte("HTTP2")) {
		t.Skip("the test needs curl with HTTP/2")
	}
	f, bodyPath := startFixture(t, true, 1<<30, time.Hour), filepath.Join(t.TempDir(), "body")
	require.NoError(t, os.WriteFile(bodyPath, make([]byte, 8<<20), 0o600))
	for range 10 {
		output, err := exec.Command("curl", "-sSk", "--noproxy", "*", "--http2", "--max-time", "30", "-w", " %{http_code} %{http_version}", "--data-binary", "@"+bodyPath, f.URL+"/refuse").CombinedOutput()
		if expected := "too large 413 2"; err != nil || string(output) != expected {
			t.Fatalf("curl prints %q with error %v, expected %q", output, err, expected)
		}
	}
}

func TestContinuationFloodEndsTheConnection(t *testing.T) {
	c := startFixture(t, false, 1<<30, time.Minute).dial(t)
	require.NoError(t, c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{0x83}}))
	for range 4 {
		require.NoError(t, c.WriteContinuation(1, false, bytes.Repeat([]byte("\x00\x01a\x01b"), 3000)))
	}
	if actual := c.readFailure(); actual != "connection PROTOCOL_ERROR" {
		t.Errorf("the server sends %q", actual)
	}
	// Closing the socket with unread input would reset it, which can discard the GOAWAY.
	if _, err := c.ReadFrame(); !errors.Is(err, io.EOF) {
		t.Errorf("the connection ends with %v, expected EOF", err)
	}
}

func TestClientThatSendsPingsAndDoesNotReadIsDisconnected(t *testing.T) {
	c := startFixture(t, false, 1<<30, time.Second).dial(t)
	var pings bytes.Buffer
	for recorder := http2.NewFramer(&pings, nil); pings.Len() < 1<<20; {
		require.NoError(t, recorder.WritePing(false, [8]byte{}))
	}
	var err error
	for err == nil {
		_, err = c.socket.Write(pings.Bytes())
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the connection stays open")
	}
}

func TestCanceledRequestsDoNotChangeTheResponsesOfOthers(t *testing.T) {
	f := startFixture(t, false, 1<<30, time.Minute)
	var callers sync.WaitGroup
	for caller := range 16 {
		callers.Go(func() {
			for index := range 60 {
				sent := bytes.Repeat([]byte{byte(caller), byte(index)}, 1<<(index%17))
				response, err := f.client.Post(f.URL+"/echo", "", bytes.NewReader(sent))
				if err != nil || response.StatusCode != http.StatusOK {
					t.Errorf("request %d of caller %d fails: %v", index, caller, err)
					return
				}
				expected := sent[:len(sent)>>(index%2)]
				if received, err := io.ReadAll(io.LimitReader(response.Body, int64(len(expected)))); !bytes.Equal(received, expected) {
					t.Errorf("request %d of caller %d has another response, and error %v", index, caller, err)
				}
				response.Body.Close()
			}
		})
	}
	callers.Wait()
}
