package api

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/httplistener"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func (q *quota) getUsed() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.used
}

// dialMember opens an HTTP/1.1 connection with firm's access key.
func (f *fixture) dialMember(firm int) *tls.Conn {
	certificate := require.Value(client.NewAccessCertificate(f.secrets.Firms[firm].Access))
	connection := require.Value(tls.Dial("tcp", strings.TrimPrefix(f.tlsURL, "https://"), &tls.Config{RootCAs: f.rootCAs, Certificates: []tls.Certificate{certificate}}))
	f.t.Cleanup(func() { connection.Close() })
	return connection
}

// exchange writes request and returns the response's status, or 0 if the connection is closed.
func exchange(connection net.Conn, request string) int {
	if _, err := io.WriteString(connection, request); err != nil {
		return 0
	}
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

// Some releases of net/http leave Request.TLS nil for an HTTP/2 request with the scheme "http".
func TestAccessFollowsTheListenerAndNotTheRequest(t *testing.T) {
	f := newFixture(t)
	inner := f.server.mux
	server := require.Value(New(Config{Ledger: f.ledger, Backend: f.backend}))
	server.mux = http.NewServeMux()
	server.mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		request.TLS = nil
		inner.ServeHTTP(writer, request)
	})
	listener := require.Value(httplistener.Listen(f.writeServerCertificate()))
	f.tlsURL = "https://" + listener.Addr().String()
	ctx, cancel := context.WithCancel(t.Context())
	served := make(chan error)
	go func() { served <- server.Serve(ctx, listener) }()
	public := f.connectTLS(nil)
	actual := f.request(public, "/v1/accounts/F0-1", nil)
	f.expectProblem(actual, client.CodeUnauthenticated)
	expectEqual(t, "presence of WWW-Authenticate", actual.header.Get("WWW-Authenticate") != "", true)
	public.HTTPClient.CloseIdleConnections()
	cancel()
	f.check(<-served)
}

func TestStalledBodiesOfSomeFirmsLeaveMemoryForOthers(t *testing.T) {
	for _, lengthHeader := range []string{"Transfer-Encoding: chunked", fmt.Sprint("Content-Length: ", client.MaxRequestBytes)} {
		f := newFixture(t)
		// Firms beyond the fixture's four hold all but 36 MiB of the shared pool.
		f.server.limits.sharedBodyBytes.tryAcquire(maxSharedBodyBytes - 9*client.MaxRequestBytes)
		for firm := 1; firm < 4; firm++ {
			for range 4 {
				fmt.Fprintf(f.dialMember(firm), "POST /v1/transactions HTTP/1.1\r\nHost: validator\r\n%s\r\n\r\n", lengthHeader)
			}
			used := f.server.limits.getFirmLimits(protocol.FirmID(firm)).bodyBytes.getUsed
			require.WaitUntil(t, "the requests are charged", func() bool { return used() == 4*initialBodyBytes || used() == maxFirmBodyBytes })
		}
		body := encodeBody(f.sign(farExpiry, f.newTransfer(1)))
		body += strings.Repeat(" ", client.MaxRequestBytes-len(body))
		for _, endpoint := range []*client.Endpoint{&f.operator, f.connectTLS(f.secrets.Firms[0].Access)} {
			for _, reader := range []io.Reader{strings.NewReader(body), io.MultiReader(strings.NewReader(body))} {
				expectEqual(t, "status", f.request(endpoint, "/v1/transactions", reader).status, http.StatusAccepted)
				require.WaitUntil(t, "the body is released", func() bool {
					return f.server.limits.operator.bodyBytes.isUnused() && f.server.limits.getFirmLimits(0).bodyBytes.isUnused()
				})
			}
		}
	}
}

func TestOversizedHTTP1BodyGetsItsProblemAndNoBrokenPipe(t *testing.T) {
	const length = 8 * client.MaxRequestBytes
	request := fmt.Sprintf("POST /v1/transactions HTTP/1.1\r\nHost: validator\r\nContent-Length: %d\r\n\r\n%s", length, strings.Repeat(" ", length))
	expectEqual(t, "status", exchange(newFixture(t).dialMember(0), request), http.StatusRequestEntityTooLarge)
}

func TestAcceptWeightsSelectTheMediaType(t *testing.T) {
	f := newFixture(t)
	for accept, expected := range map[string]string{
		"text/csv": "text/csv", "Text/CSV; q=0.5, */*;q=0.1": "text/csv",
		"text/csv;q=0": "application/json", "text/csv;q=0.2, application/json": "application/json",
	} {
		actual, _, _ := strings.Cut(f.get("/v1/accounts/F0-1/statement", "Accept", accept).header.Get("Content-Type"), ";")
		expectEqual(t, "media type for "+accept, actual, expected)
	}
}

const statusRequest = "GET /v1/status HTTP/1.1\r\nHost: validator\r\n\r\n"

func TestFirmsBehindOneAddressShareConnectionsEqually(t *testing.T) {
	// The first limit is the default. The second is that of 1,024 file descriptors.
	for limit, expectedCount := range map[int]int{maxMemberConnections: 100, 256: 64} {
		f := newFixture(t)
		table := f.server.connections
		table.mutex.Lock()
		table.members.limit = limit
		table.mutex.Unlock()
		var connections [4][]net.Conn
		for firm := range connections {
			for range 100 {
				connection := f.dialMember(firm)
				exchange(connection, statusRequest)
				connections[firm] = append(connections[firm], connection)
			}
		}
		for firm := range connections {
			servedCount := 0
			for _, connection := range connections[firm] {
				if exchange(connection, statusRequest) == http.StatusOK {
					servedCount++
				}
			}
			if servedCount < expectedCount-1 || servedCount > expectedCount+1 {
				t.Errorf("firm %d has %d of %d connections, expected %d", firm, servedCount, limit, expectedCount)
			}
		}
		expectEqual(t, "evictions", testutil.ToFloat64(table.closedCounts.WithLabelValues("member")), float64(max(400-limit, 0)))
	}
}

func TestConnectionsLeaveHalfOfTheDescriptorsAndAdmitAMember(t *testing.T) {
	f, limited := newFixture(t), newConnectionTable(1024, slog.New(slog.DiscardHandler))
	expectEqual(t, "total limit", limited.public.limit+limited.members.limit+limited.operator.limit, 512)
	table := f.server.connections
	table.mutex.Lock()
	table.public.limit = limited.public.limit
	table.mutex.Unlock()
	established := f.dialMember(0)
	exchange(established, statusRequest)
	for range 300 {
		connection := require.Value(tls.Dial("tcp", strings.TrimPrefix(f.tlsURL, "https://"), &tls.Config{RootCAs: f.rootCAs}))
		defer connection.Close()
	}
	expectEqual(t, "public connections", testutil.ToFloat64(table.openCounts.WithLabelValues("public")), 128)
	expectEqual(t, "status on the established connection", exchange(established, statusRequest), http.StatusOK)
	expectEqual(t, "status on a new connection", exchange(f.dialMember(1), statusRequest), http.StatusOK)
}

// occupyWorkers takes every worker of pool, and returns the function that releases them.
func occupyWorkers(t *testing.T, pool *workerPool) (release func()) {
	var queue workQueue
	workerCount := newWorkerPool(0).freeCount
	for range workerCount {
		require.NoError(t, pool.acquireWorker(t.Context(), &queue, nil))
	}
	return func() {
		for range workerCount {
			pool.releaseWorker(&queue, 0)
		}
	}
}

func (p *workerPool) countQueued(queue *workQueue) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return queue.Len()
}

func TestHistoryIsReadOnlyOnAWorker(t *testing.T) {
	f := newFixture(t)
	transfer := f.newTransfer(1)
	f.commitBlock(f.sign(farExpiry, transfer))
	release := occupyWorkers(t, f.server.historyWorkers)
	paths := []string{"/v1/firms/0/feed", "/v1/accounts/F0-1/statement", "/v1/blocks", "/v1/handoffs", fmt.Sprintf("/v1/transfers/0/%s/receipt", transfer.ID)}
	errs := make(chan error)
	for _, path := range paths {
		go func() { errs <- f.operator.Get(t.Context(), path, nil, new(any)) }()
	}
	require.WaitUntil(t, "every read is queued", func() bool {
		return f.server.historyWorkers.countQueued(&f.server.limits.operator.historyQueue) == len(paths)
	})
	expectEqual(t, "status of a submission", f.post("", f.sign(farExpiry, f.newTransfer(1))).status, http.StatusAccepted)
	release()
	for range paths {
		f.check(<-errs)
	}
}

func TestEventStreamReplaysHistoryOnlyOnAWorker(t *testing.T) {
	f := newFixture(t)
	f.commitPayments(1, 1, nil)
	release := occupyWorkers(t, f.server.historyWorkers)
	readers := make(chan *eventReader, 1)
	go func() { readers <- f.openEvents(&f.operator, "/v1/firms/1/feed?from_height=1", "") }()
	require.WaitUntil(t, "the event stream is queued", func() bool {
		return f.server.historyWorkers.countQueued(&f.server.limits.operator.historyQueue) == 1
	})
	release()
	expectEqual(t, "amount", (<-readers).readMovement().Amount, 1)
}

func TestWaitingFeedsHoldNoWorker(t *testing.T) {
	f := newFixture(t)
	var readers []*eventReader
	for range 2 * newWorkerPool(0).freeCount {
		readers = append(readers, f.openEvents(&f.operator, "/v1/firms/1/feed", ""))
	}
	f.commitPayments(1, 1, nil)
	for _, reader := range readers {
		expectEqual(t, "amount", reader.readMovement().Amount, 1)
	}
}

func TestWorkersServeTheCallerThatUsedLeastTime(t *testing.T) {
	pool := &workerPool{queueTimeout: time.Minute}
	var busy, quiet workQueue
	order := make(chan *workQueue, 101)
	for index, queue := range append([]*workQueue{&quiet}, make([]*workQueue, 100)...) {
		if index > 0 {
			queue = &busy
		}
		go func() {
			if pool.acquireWorker(t.Context(), queue, nil) == nil {
				order <- queue
				pool.releaseWorker(queue, time.Millisecond)
			}
		}()
	}
	require.WaitUntil(t, "every request is queued", func() bool { return pool.countQueued(&busy)+pool.countQueued(&quiet) == 101 })
	pool.releaseWorker(&busy, time.Millisecond)
	expectEqual(t, "the quiet caller is first", <-order == &quiet, true)
}

func TestAddedWorkerServesOthersWhileARequestWaitsForTheArchive(t *testing.T) {
	pool := newWorkerPool(time.Minute)
	release, remove := occupyWorkers(t, pool), pool.addWorker()
	var queue workQueue
	require.NoError(t, pool.acquireWorker(t.Context(), &queue, time.After(time.Minute)))
	remove()
	pool.releaseWorker(&queue, 0)
	expectEqual(t, "free workers while all others are held", pool.freeCount, 0)
	release()
	expectEqual(t, "free workers", pool.freeCount, newWorkerPool(0).freeCount)
}
