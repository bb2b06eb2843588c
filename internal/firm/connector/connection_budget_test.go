package connector

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/memory"
	"github.com/dovetail-clearing/dovetail/internal/httplistener"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

// serveWithoutLedger serves a connector with a budget of limit bytes on loopback, and returns its address.
func serveWithoutLedger(t *testing.T, limit int) string {
	directory := t.TempDir()
	tokenFile := filepath.Join(directory, "token")
	require.NoError(t, os.WriteFile(tokenFile, []byte(testToken), keys.SecretMode))
	unreachable := &http.Client{Transport: &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }}}
	served := require.Value(New(Config{
		Client: client.Config{URLs: []string{"http://127.0.0.1"}, HTTPClient: unreachable}, TokenFile: tokenFile, EncryptionKeyDirectory: directory,
	}))
	served.budget.Limit = limit
	listener := require.Value(Listen(httplistener.Config{Address: "127.0.0.1:0"}))
	done := make(chan error)
	go func() { done <- served.Serve(t.Context(), listener) }()
	t.Cleanup(func() {
		require.NoError(t, <-done)
		require.WaitUntil(t, "the budget is unused", func() bool { return served.budget.GetUsedBytes() == 0 })
	})
	return listener.Addr().String()
}

func TestConnectionsWithoutATokenDoNotBlockACaller(t *testing.T) {
	for name, greeting := range map[string]string{
		"HTTP/1.1": "GET /healthz HTTP/1.1\r\nHost: connector\r\n\r\n", "HTTP/2": http2.ClientPreface + "\x00\x00\x00\x04\x00\x00\x00\x00\x00",
	} {
		t.Run(name, func(t *testing.T) {
			const limit = 4 << 20
			address := serveWithoutLedger(t, limit)
			dial := func() net.Conn {
				socket := require.Value(net.Dial("tcp", address))
				t.Cleanup(func() { _ = socket.Close() })
				require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
				return socket
			}
			requireMetrics := func(socket net.Conn) {
				_, _ = fmt.Fprintf(socket, "GET /metrics HTTP/1.1\r\nHost: connector\r\nAuthorization: Bearer %s\r\n\r\n", testToken)
				response, err := http.ReadResponse(bufio.NewReader(socket), nil)
				if err != nil || response.StatusCode != http.StatusOK {
					t.Fatalf("a caller with a token gets %v and error %v, expected status 200", response, err)
				}
				require.Value(io.Copy(io.Discard, response.Body))
				require.NoError(t, response.Body.Close())
			}
			earlier := dial()
			requireMetrics(earlier)
			for range 2 * limit / memory.ConnectionBytes {
				// The first byte of the answer, or the end of the connection, shows that the server has charged it.
				socket := dial()
				_, _ = io.WriteString(socket, greeting)
				_, _ = socket.Read(make([]byte, 1))
			}
			requireMetrics(dial())
			requireMetrics(earlier)
		})
	}
}

// hostSocket records whether it was closed.
type hostSocket struct {
	net.Conn
	host     byte
	isClosed bool
}

func (s *hostSocket) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, s.host)} }

func (s *hostSocket) Close() error {
	s.isClosed = true
	return nil
}

func TestUnreadResponsesOfOneHostEvictOnlyItsOwnConnections(t *testing.T) {
	const responseBytes = 32 << 10
	budget, caller := &memory.Budget{Limit: 16 << 20, MaxConnections: 1000}, &hostSocket{host: 1}
	budget.TrackConnection(caller, http.StateNew)
	for range 100 {
		flooding, heldBytes := budget.GetStreamBudget(&hostSocket{host: 2}), 0
		for flooding.TryAcquire(responseBytes) {
			heldBytes += responseBytes
		}
		if heldBytes != memory.MaxAnonymousBytes || caller.isClosed || budget.GetUsedBytes() > budget.Limit {
			t.Fatalf("a connection holds %d bytes and all %d, and the other host's is closed: %t", heldBytes, budget.GetUsedBytes(), caller.isClosed)
		}
	}
	require.NoError(t, (&memory.Allocation{Budget: budget, Percent: memory.RequestPercent}).Resize(budget.Limit/2))
}

func TestConnectionsStayWithinTheirDescriptors(t *testing.T) {
	budget := &memory.Budget{Limit: memory.BudgetBytes, MaxConnections: 4}
	var sockets []*hostSocket
	connect := func(hasToken bool) *hostSocket {
		socket := new(hostSocket)
		ctx := budget.AddConnectionToContext(t.Context(), socket)
		budget.TrackConnection(socket, http.StateNew)
		if hasToken {
			memory.MarkAuthenticated(ctx)
		}
		sockets = append(sockets, socket)
		return socket
	}
	caller := connect(true)
	for range 10 {
		connect(false)
	}
	openCount := 0
	for _, socket := range sockets {
		if socket.isClosed {
			budget.TrackConnection(socket, http.StateClosed)
		} else {
			openCount++
		}
	}
	if openCount != budget.MaxConnections || caller.isClosed {
		t.Fatalf("%d connections are open, and the one with a token is closed: %t; expected 4 and false", openCount, caller.isClosed)
	}
	for index, isExpectedClosed := range []bool{false, false, false, true} {
		if isClosed := connect(true).isClosed; isClosed != isExpectedClosed {
			t.Fatalf("further connection %d with a token is closed: %t, expected %t", index, isClosed, isExpectedClosed)
		}
	}
	budget.TrackConnection(caller, http.StateClosed)
	if connect(true).isClosed {
		t.Error("a connection is closed although another has ended")
	}
}
