package h2server

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

type testBudget struct {
	limit     int64
	usedBytes atomic.Int64
}

func (b *testBudget) TryAcquire(byteCount int) bool {
	if b.usedBytes.Add(int64(byteCount)) > b.limit {
		b.Release(byteCount)
		return false
	}
	return true
}

func (b *testBudget) getBudget(net.Conn) Budget { return b }

func (b *testBudget) Release(byteCount int) { b.usedBytes.Add(-int64(byteCount)) }

type fixture struct {
	*httptest.Server
	streams *Server
	budget  *testBudget
	client  *http.Client
	// detached receives the function that answers each request for /detach.
	detached chan func()
}

// startFixture requires at the test's end that every reservation was released.
func startFixture(t *testing.T, usesTLS bool, budgetBytes int64, ioTimeout time.Duration) *fixture {
	t.Parallel()
	f := &fixture{budget: &testBudget{limit: budgetBytes}, detached: make(chan func(), 10000)}
	f.Server = httptest.NewUnstartedServer(http.HandlerFunc(f.serveRequest))
	f.Config.IdleTimeout, f.Config.MaxHeaderBytes, f.EnableHTTP2 = time.Minute, 16<<10, true
	f.streams = &Server{GetBudget: f.budget.getBudget, BaseContext: t.Context(), MaxStreams: 2000, IOTimeout: ioTimeout, Logger: slog.New(slog.DiscardHandler)}
	f.streams.Attach(f.Config)
	if usesTLS {
		f.StartTLS()
		f.client = f.Client()
	} else {
		f.Start()
		protocols := new(http.Protocols)
		protocols.SetUnencryptedHTTP2(true)
		f.client = &http.Client{Transport: &http.Transport{Protocols: protocols, MaxConnsPerHost: 1, ExpectContinueTimeout: time.Hour}}
	}
	t.Cleanup(func() {
		f.streams.Shutdown(t.Context()) // That context has ended.
		f.Close()
		for len(f.detached) > 0 {
			(<-f.detached)()
		}
		require.WaitUntil(t, "the budget is unused", func() bool { return f.budget.usedBytes.Load() == 0 })
	})
	return f
}

func (f *fixture) serveRequest(writer http.ResponseWriter, request *http.Request) {
	switch request.URL.Path {
	case "/echo":
		body, err := io.ReadAll(request.Body)
		if err != nil {
			panic(err)
		}
		writer.Header().Set("X-Protocol", request.Proto)
		for writeBytes := 1; len(body) > 0; writeBytes *= 3 {
			count, _ := writer.Write(body[:min(writeBytes, len(body))])
			if body = body[count:]; count == 0 {
				return
			}
		}
	case "/detach":
		finish, text := Detach(writer), request.URL.RawQuery
		f.detached <- func() {
			_, _ = io.WriteString(writer, text)
			finish()
		}
	case "/abort":
		_, _ = writer.Write(make([]byte, 100_000))
		panic(http.ErrAbortHandler)
	case "/refuse":
		writer.WriteHeader(http.StatusRequestEntityTooLarge)
		_, _ = io.WriteString(writer, "too large")
	default:
		writer.Header().Set("Location", strings.Repeat(request.URL.EscapedPath(), 2))
		writer.WriteHeader(http.StatusTeapot)
	}
}

func (f *fixture) post(path string, body io.Reader) (int, []byte, error) {
	response, err := f.client.Post(f.URL+path, "", body)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if response.ProtoMajor != 2 {
		err = errors.New("the response is not HTTP/2")
	}
	return response.StatusCode, data, err
}

func TestConcurrentBodiesOfAnySizeArriveWhole(t *testing.T) {
	for _, usesTLS := range []bool{false, true} {
		t.Run(strconv.FormatBool(usesTLS), func(t *testing.T) {
			f := startFixture(t, usesTLS, 1<<30, time.Minute)
			var callers sync.WaitGroup
			for _, byteCount := range []int{0, 1, MaxBufferedBytes, MaxBufferedBytes + 1, maxFrameBytes, defaultWindowBytes + 1, 3 * receiveWindowBytes, 6 << 20} {
				sent := make([]byte, byteCount)
				rand.Read(sent)
				// The second reader hides the length.
				for _, body := range []io.Reader{bytes.NewReader(sent), io.MultiReader(bytes.NewReader(sent))} {
					callers.Go(func() {
						if _, received, err := f.post("/echo", body); err != nil || !bytes.Equal(received, sent) {
							t.Errorf("%d bytes return as %d, with error %v", len(sent), len(received), err)
						}
					})
				}
				// An unread body must return its part of the connection's window.
				callers.Go(func() {
					if status, _, err := f.post("/other", bytes.NewReader(sent)); status != http.StatusTeapot {
						t.Errorf("an unread body of %d bytes has status %d and error %v", len(sent), status, err)
					}
				})
			}
			callers.Wait()
			if _, _, err := f.post("/abort", nil); err == nil {
				t.Error("an aborted response is complete")
			}
		})
	}
}

func TestHTTP1AndContinueAndHeadWork(t *testing.T) {
	f := startFixture(t, false, 1<<30, time.Minute)
	for _, test := range []struct {
		client           *http.Client
		method, expected string
	}{{f.Client(), http.MethodPost, "HTTP/1.1 body"}, {f.client, http.MethodPost, "HTTP/2.0 body"}, {f.client, http.MethodHead, "HTTP/2.0 "}} {
		request := require.Value(http.NewRequest(test.method, f.URL+"/echo", strings.NewReader("body")))
		request.Header.Set("Expect", "100-continue")
		response, err := test.client.Do(request)
		require.NoError(t, err)
		if actual := response.Header.Get("X-Protocol") + " " + string(require.Value(io.ReadAll(response.Body))); actual != test.expected {
			t.Errorf("the response is %q, expected %q", actual, test.expected)
		}
		response.Body.Close()
	}
}

func TestShutdownWaitsForDetachedRequests(t *testing.T) {
	const requestCount = 500
	f := startFixture(t, false, 1<<30, time.Minute)
	var callers sync.WaitGroup
	for index := range requestCount {
		callers.Go(func() {
			if _, body, err := f.post("/detach?"+strconv.Itoa(index), nil); string(body) != strconv.Itoa(index) {
				t.Errorf("request %d has the response %q and error %v", index, body, err)
			}
		})
	}
	require.WaitUntil(t, "all requests are detached", func() bool { return len(f.detached) == requestCount })
	f.streams.startShutdown()
	callers.Go(func() { f.streams.Shutdown(context.Background()) })
	for range requestCount {
		(<-f.detached)()
	}
	callers.Wait()
}

// rawClient sends frames that net/http's client never would.
type rawClient struct {
	*http2.Framer
	socket net.Conn
	t      *testing.T
}

func (f *fixture) dial(t *testing.T, settings ...http2.Setting) *rawClient {
	socket := require.Value(net.Dial("tcp", f.Listener.Addr().String()))
	t.Cleanup(func() { socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	require.Value(io.WriteString(socket, http2.ClientPreface))
	c := &rawClient{Framer: http2.NewFramer(socket, socket), socket: socket, t: t}
	require.NoError(t, c.WriteSettings(settings...))
	return c
}

func (c *rawClient) openStream(id uint32, path string, endsStream bool, namesAndValues ...string) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	namesAndValues = append([]string{":method", "POST", ":scheme", "http", ":path", path}, namesAndValues...)
	for index := 0; index < len(namesAndValues); index += 2 {
		require.NoError(c.t, encoder.WriteField(hpack.HeaderField{Name: namesAndValues[index], Value: namesAndValues[index+1]}))
	}
	require.NoError(c.t, c.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndStream: endsStream, EndHeaders: true}))
}

// readFailure returns the next RST_STREAM or GOAWAY, and the DATA before it.
func (c *rawClient) readFailure() (description string) {
	for {
		frame, err := c.ReadFrame()
		require.NoError(c.t, err)
		switch frame := frame.(type) {
		case *http2.DataFrame:
			description += string(frame.Data()) + " "
		case *http2.RSTStreamFrame:
			return description + "stream " + frame.ErrCode.String()
		case *http2.GoAwayFrame:
			return description + "connection " + frame.ErrCode.String()
		}
	}
}

func TestInvalidOrStalledRequestIsEnded(t *testing.T) {
	sendBody := func(contentLength string, endsStream bool) func(*rawClient) {
		return func(c *rawClient) {
			c.openStream(1, "/echo", false, "content-length", contentLength)
			_ = c.WriteData(1, endsStream, []byte("abc"))
		}
	}
	for name, test := range map[string]struct {
		send     func(*rawClient)
		expected string
	}{
		"short body":              {sendBody("4", true), "stream PROTOCOL_ERROR"},
		"long body":               {sendBody("2", true), "stream PROTOCOL_ERROR"},
		"stalled body":            {sendBody("4", false), "stream CANCEL"},
		"invalid path":            {func(c *rawClient) { c.openStream(1, "echo", true) }, "stream PROTOCOL_ERROR"},
		"chunked":                 {func(c *rawClient) { c.openStream(1, "/echo", true, "transfer-encoding", "chunked") }, "stream PROTOCOL_ERROR"},
		"even stream":             {func(c *rawClient) { c.openStream(2, "/echo", true) }, "connection PROTOCOL_ERROR"},
		"idle stream":             {func(c *rawClient) { _ = c.WriteData(1, true, nil) }, "connection PROTOCOL_ERROR"},
		"window too big":          {func(c *rawClient) { _ = c.WriteWindowUpdate(0, 1<<31-1) }, "connection FLOW_CONTROL_ERROR"},
		"refused body never ends": {func(c *rawClient) { c.openStream(1, "/refuse", false) }, "too large stream NO_ERROR"},
		"reused stream": {func(c *rawClient) {
			c.openStream(3, "/other", true)
			c.openStream(1, "/other", true)
		}, "connection PROTOCOL_ERROR"},
		"settings flood": {func(c *rawClient) {
			for windowBytes := range uint32(1000) {
				_ = c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: windowBytes})
			}
		}, "connection ENHANCE_YOUR_CALM"},
		"response not read": {func(c *rawClient) {
			_ = c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 2})
			sendBody("3", true)(c)
		}, "ab stream CANCEL"},
	} {
		t.Run(name, func(t *testing.T) {
			c := startFixture(t, false, 1<<30, time.Second).dial(t)
			test.send(c)
			if actual := c.readFailure(); actual != test.expected {
				t.Errorf("the server sends %q, expected %q", actual, test.expected)
			}
		})
	}
}

func TestResetStreamHoldsItsBudgetUntilItsHandlerFinishes(t *testing.T) {
	f := startFixture(t, false, connectionBytes+3*streamBytes/2, time.Minute)
	c := f.dial(t)
	c.openStream(1, "/detach", true)
	respond := <-f.detached
	require.NoError(t, c.WriteRSTStream(1, http2.ErrCodeCancel))
	if c.openStream(3, "/detach", true); c.readFailure() != "stream REFUSED_STREAM" {
		t.Error("a stream beyond the budget is not refused")
	}
	if _, err := f.dial(t).ReadFrame(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a connection beyond the budget gives %v, expected its end", err)
	}
	respond()
	c.openStream(5, "/detach", true)
	(<-f.detached)()
}

// yieldingReader lets the handlers and the writing goroutine run between frames.
type yieldingReader struct{ io.Reader }

func (r yieldingReader) Read(buffer []byte) (int, error) {
	runtime.Gosched()
	return r.Reader.Read(buffer[:min(len(buffer), 4)])
}

func serveFuzzedRequest(writer http.ResponseWriter, request *http.Request) {
	switch request.Method {
	case http.MethodPost:
		_, _ = io.Copy(writer, request.Body)
	case http.MethodPut:
		go Detach(writer)()
	default:
		_, _ = io.WriteString(writer, "unread")
	}
}

// FuzzConnection checks that no input panics, hangs or leaks a reservation.
func FuzzConnection(f *testing.F) {
	var seed bytes.Buffer
	recorder := http2.NewFramer(&seed, nil)
	_ = recorder.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 2})
	_ = recorder.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte("\x83\x86\x04\x05/echo"), EndHeaders: true})
	_ = recorder.WriteDataPadded(1, true, []byte("abc"), []byte{0})
	_ = recorder.WriteWindowUpdate(1, 5)
	_ = recorder.WritePing(false, [8]byte{})
	_ = recorder.WriteRSTStream(1, http2.ErrCodeCancel)
	f.Add(bytes.Clone(seed.Bytes()))
	for index, method := range []string{"\x82", "\x02\x03PUT"} {
		id := uint32(3 + 2*index)
		_ = recorder.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: []byte(method + "\x86\x84"), EndHeaders: true})
		_ = recorder.WriteWindowUpdate(id, 100)
		_ = recorder.WriteData(id, false, []byte("abc"))
		_ = recorder.WriteData(id, true, nil)
	}
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, input []byte) {
		budget := &testBudget{limit: 1 << 20}
		streams := &Server{GetBudget: budget.getBudget, BaseContext: t.Context(), MaxStreams: 10, IOTimeout: time.Minute, Logger: slog.New(slog.DiscardHandler)}
		streams.Attach(&http.Server{Handler: http.HandlerFunc(serveFuzzedRequest), IdleTimeout: time.Minute, MaxHeaderBytes: 1 << 10})
		serverSide, clientSide := net.Pipe()
		go func() { _, _ = io.Copy(io.Discard, clientSide) }()
		streams.serveConnection(serverSide, yieldingReader{bytes.NewReader(input)}, "")
		require.WaitUntil(t, "the budget is unused", func() bool { return budget.usedBytes.Load() == 0 })
	})
}
