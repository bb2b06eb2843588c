package api

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

// stalledClient is an HTTP/2 connection whose flow control window admits no response body. Its writes ignore errors,
// because the server may close it.
type stalledClient struct {
	*tls.Conn
	t            testing.TB
	framer       *http2.Framer
	nextStreamID uint32
}

// dialStalled presents accessKey, or no certificate if it is nil.
func (f *fixture) dialStalled(accessKey ed25519.PrivateKey) *stalledClient {
	config := &tls.Config{RootCAs: f.rootCAs, NextProtos: []string{"h2"}}
	if accessKey != nil {
		config.Certificates = []tls.Certificate{require.Value(client.NewAccessCertificate(accessKey))}
	}
	socket := require.Value(tls.Dial("tcp", strings.TrimPrefix(f.tlsURL, "https://"), config))
	f.t.Cleanup(func() { socket.Close() })
	f.check(socket.SetDeadline(time.Now().Add(time.Minute)))
	c := &stalledClient{Conn: socket, t: f.t, framer: http2.NewFramer(socket, socket), nextStreamID: 1}
	_, _ = io.WriteString(socket, http2.ClientPreface)
	_ = c.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize})
	return c
}

// startRequest takes headers as pairs of a name and a value. The body must fit the server's window.
func (c *stalledClient) startRequest(method, target, body string, headers ...string) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for pair := range slices.Chunk(append([]string{":method", method, ":scheme", "https", ":authority", "validator", ":path", target}, headers...), 2) {
		require.NoError(c.t, encoder.WriteField(hpack.HeaderField{Name: pair[0], Value: pair[1], Sensitive: true}))
	}
	_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: c.nextStreamID, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: body == ""})
	for start := 0; start < len(body); start += maxFrameBytes {
		end := min(start+maxFrameBytes, len(body))
		_ = c.framer.WriteData(c.nextStreamID, end == len(body), []byte(body[start:end]))
	}
	c.nextStreamID += 2
}

func (c *stalledClient) waitForHeaders() {
	for require.Value(c.framer.ReadFrame()).Header().Type != http2.FrameHeaders {
	}
}

// getHeldBytes returns the charge of the server's end of socket.
func (f *fixture) getHeldBytes(socket *stalledClient) (heldBytes int) {
	table := f.server.connections
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for _, pool := range []*connectionPool{table.public, table.members} {
		for _, use := range pool.owners {
			for element := use.connections.Front(); element != nil; element = element.Next() {
				if c := element.Value.(*connection); c.socket.RemoteAddr().String() == socket.LocalAddr().String() {
					heldBytes = c.heldBytes
				}
			}
		}
	}
	return heldBytes
}

func (f *fixture) setMemoryLimits(byteCount int) {
	table := f.server.connections
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.public.memoryLimit, table.members.memoryLimit = byteCount, byteCount
}

// waitUntilSmall waits until pool is charged only for the handshakes of its connections.
func (f *fixture) waitUntilSmall(pool *connectionPool) {
	require.WaitUntil(f.t, "the charges of requests have ended", func() bool {
		f.server.connections.mutex.Lock()
		defer f.server.connections.mutex.Unlock()
		return pool.heldBytes >= 0 && pool.heldBytes <= pool.count*openStreamBytes
	})
}

// expectEviction opens every stream of one connection, reads no response body, and expects the server to close it.
func (f *fixture) expectEviction(accessKey ed25519.PrivateKey, method, target string, headers ...string) {
	f.t.Helper()
	connection := f.dialStalled(accessKey)
	defer connection.Close()
	for range maxConnectionStreams {
		connection.startRequest(method, target, "", headers...)
	}
	if _, err := io.Copy(io.Discard, connection); errors.Is(err, os.ErrDeadlineExceeded) {
		f.t.Fatalf("%d unread responses to %s %s keep their connection", maxConnectionStreams, method, target)
	}
}

func TestResponsesOfNoRouteAreBoundedToo(t *testing.T) {
	f := newFixture(t)
	f.setMemoryLimits(4 << 20)
	f.expectEviction(nil, http.MethodGet, "/unknown")
	f.expectEviction(nil, http.MethodGet, "/")
	f.expectEviction(nil, http.MethodGet, "//v1/status")
	f.expectEviction(nil, http.MethodGet, "/v1/status", "connection", "close")
	f.expectEviction(nil, http.MethodGet, "/v1/status", slices.Repeat([]string{"a", "b"}, 600)...)
}

func TestUnreadBodyAndLargeHeadersAreCharged(t *testing.T) {
	f := newFixture(t)
	connection := f.dialStalled(nil)
	connection.startRequest(http.MethodGet, "/v1/status", strings.Repeat(" ", 500_000), slices.Repeat([]string{"a", "b"}, 400)...)
	connection.waitForHeaders()
	require.WaitUntil(t, "the request is charged", func() bool { return f.getHeldBytes(connection) > 500_000+400*headerFieldBytes+openStreamBytes })
	f.check(connection.framer.WriteRSTStream(1, http2.ErrCodeCancel))
	f.waitUntilSmall(f.server.connections.public)
}

func TestUnfinishedHTTP1HeadersAreCharged(t *testing.T) {
	f := newFixture(t)
	// From Go 1.27, net/http itself refuses over 500 fields.
	const fieldCount = 490
	f.setMemoryLimits(fieldCount * headerFieldBytes)
	connection := f.dialMember(0)
	_, _ = io.WriteString(connection, "GET /v1/status HTTP/1.1\r\n"+strings.Repeat("a:\n", fieldCount))
	_, _ = io.Copy(io.Discard, connection) // until the eviction, or the timeout of the headers
	require.WaitUntil(t, "the connection is evicted", func() bool {
		return testutil.ToFloat64(f.server.connections.closedCounts.WithLabelValues("member")) == 1
	})
}

func TestAnsweredRequestsLeaveNoCharge(t *testing.T) {
	f := newFixture(t)
	f.setMemoryLimits(4 << 20)
	member, connection := f.connectTLS(f.secrets.Firms[0].Access), f.dialMember(0)
	for range 300 {
		expectEqual(t, "HTTP/1.1 status", exchange(connection, statusRequest), http.StatusOK)
		f.expectProblem(f.request(member, "/v1/transactions", strings.NewReader(strings.Repeat("x", 50_000))), client.CodeMalformedJSON)
	}
	f.waitUntilSmall(f.server.connections.members)
	expectEqual(t, "evictions", testutil.ToFloat64(f.server.connections.closedCounts.WithLabelValues("member")), 0)
}

func TestFrameScannerFindsHeadersAtAnySplit(t *testing.T) {
	var frames bytes.Buffer
	framer := http2.NewFramer(&frames, nil)
	require.NoError(t, errors.Join(framer.WriteData(1, false, make([]byte, 300)), framer.WriteData(3, true, nil), framer.WriteRSTStream(1, 0)))
	expected := []frameHeader{{300, frameData, 0, 1}, {0, frameData, flagEndStream, 3}, {4, frameReset, 0, 1}}
	for length := 1; length <= frames.Len(); length++ {
		var scanner frameScanner
		var actual []frameHeader
		for chunk := range slices.Chunk(frames.Bytes(), length) {
			scanner.scanBytes(chunk, func(header frameHeader) { actual = append(actual, header) })
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("chunks of %d bytes give %v, expected %v", length, actual, expected)
		}
	}
}

func TestPoolsShareTheConfiguredMemory(t *testing.T) {
	table := newConnectionTable(1024, slog.New(slog.DiscardHandler))
	for byteCount, expected := range map[int][2]int{MaxMemoryBytes: {maxPublicMemoryBytes, maxMemberMemoryBytes}, 384 << 20: {64 << 20, 320 << 20}} {
		if table.limitMemory(byteCount); [2]int{table.public.memoryLimit, table.members.memoryLimit} != expected {
			t.Errorf("%d bytes give pools of %d and %d, expected %v", byteCount, table.public.memoryLimit, table.members.memoryLimit, expected)
		}
	}
}
