package h2server

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

// singleListener accepts the connection in its channel, and then waits until it is closed.
type singleListener chan net.Conn

func (l singleListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l singleListener) Close() error { close(l); return nil }
func (singleListener) Addr() net.Addr { return new(net.TCPAddr) }

func TestUploadOnABusyConnectionWaitsForNoCoalescingDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		release := make(chan struct{})
		server := &http.Server{IdleTimeout: time.Minute, MaxHeaderBytes: 16 << 10, Handler: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			if request.Method == http.MethodGet {
				<-release
			}
		})}
		budget := &testBudget{limit: 1 << 30}
		streams := &Server{GetBudget: budget.getBudget, BaseContext: t.Context(), MaxStreams: 100, IOTimeout: time.Minute, Logger: slog.New(slog.DiscardHandler)}
		streams.Attach(server)
		clientEnd, serverEnd := net.Pipe()
		listener := make(singleListener, 1)
		listener <- serverEnd
		var tasks sync.WaitGroup
		defer tasks.Wait()
		tasks.Go(func() { _ = server.Serve(listener) })
		defer server.Close()
		defer clientEnd.Close()

		protocols := new(http.Protocols)
		protocols.SetUnencryptedHTTP2(true)
		dial := func(context.Context, string, string) (net.Conn, error) { return clientEnd, nil }
		client := &http.Client{Transport: &http.Transport{Protocols: protocols, MaxConnsPerHost: 1, DialContext: dial}}
		sendRequest := func(method string, byteCount int) {
			response, err := client.Do(require.Value(http.NewRequest(method, "http://localhost", bytes.NewReader(make([]byte, byteCount)))))
			if err != nil {
				t.Error(err)
				return
			}
			response.Body.Close()
		}
		var waiters sync.WaitGroup
		for range busyStreamCount {
			waiters.Go(func() { sendRequest(http.MethodGet, 0) })
			synctest.Wait()
		}
		startTime := time.Now()
		sendRequest(http.MethodPost, 4<<20)
		if elapsed := time.Since(startTime); elapsed > coalescingDelay {
			t.Errorf("the upload took %s of virtual time, expected at most the response's delay of %s", elapsed, coalescingDelay)
		}
		close(release)
		waiters.Wait()
	})
}
