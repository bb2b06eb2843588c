package api

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/httplistener"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

// occupyBudget keeps all other work of budget waiting until release is called.
func occupyBudget(t *testing.T, budget *cpuBudget) (release func()) {
	finish := require.Value(budget.startWork(t.Context(), workSource{}))
	return func() { finish(0) }
}

func waitUntilQueued(t *testing.T, budget *cpuBudget, count int) {
	t.Helper()
	require.WaitUntil(t, "the budget's queue has the expected length", func() bool {
		budget.worker.mutex.Lock()
		defer budget.worker.mutex.Unlock()
		return budget.worker.waiting.Len() == count
	})
}

func TestHandshakesOfStrangersWaitForTheirOwnBudget(t *testing.T) {
	f := newFixture(t)
	established, budget := f.dialMember(0), f.server.connections.publicHandshakes
	expectEqual(t, "status", exchange(established, statusRequest), http.StatusOK)
	release := occupyBudget(t, budget)
	errs := make(chan error)
	go func() {
		dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
		stranger, err := tls.DialWithDialer(dialer, "tcp", strings.TrimPrefix(f.tlsURL, "https://"), &tls.Config{RootCAs: f.rootCAs})
		if err == nil {
			err = stranger.Close()
		}
		errs <- err
	}()
	waitUntilQueued(t, budget, 1)
	defer occupyBudget(t, f.server.connections.publicInput)()
	expectEqual(t, "status on an established connection", exchange(established, statusRequest), http.StatusOK)
	expectEqual(t, "status on a new connection", exchange(f.dialMember(0), statusRequest), http.StatusOK)
	release()
	f.check(<-errs)
}

func TestHandshakesContinueAfterARequestWithoutTLS(t *testing.T) {
	f := newFixture(t)
	plain := require.Value(net.Dial("tcp", strings.TrimPrefix(f.tlsURL, "https://")))
	defer plain.Close()
	require.Value(io.WriteString(plain, statusRequest))
	if response := string(require.Value(io.ReadAll(plain))); !strings.HasPrefix(response, "HTTP/1.0 400") {
		t.Errorf("the response is %q, expected status 400", response)
	}
	expectEqual(t, "status on a new connection", exchange(f.dialMember(0), statusRequest), http.StatusOK)
}

// net/http reads again after a failed handshake, which would also release the worker.
func TestReplyToARequestWithoutTLSHoldsNoHandshakeWorker(t *testing.T) {
	f := newFixture(t)
	listener := require.Value(httplistener.Listen(f.writeServerCertificate()))
	defer listener.Close()
	plain := require.Value(net.Dial("tcp", listener.Addr().String()))
	defer plain.Close()
	require.Value(io.WriteString(plain, statusRequest))
	accepted := require.Value(f.server.connections.wrapListener(listener).Accept()).(*meteredSocket)
	defer accepted.Close()
	if _, err := accepted.Read(make([]byte, 1)); err == nil {
		t.Fatal("the handshake succeeded")
	}
	if accepted.ciphertext.finishWork != nil {
		t.Error("the connection holds the handshake worker after its reply")
	}
}

func TestInputOfStrangersWaitsForItsBudgetUntilTheServerStops(t *testing.T) {
	f := newFixture(t)
	budget := f.server.connections.publicInput
	defer occupyBudget(t, budget)()
	f.dialStalled(nil).startRequest(http.MethodGet, "/v1/status", "")
	waitUntilQueued(t, budget, 1)
	f.stop()
	waitUntilQueued(t, budget, 0)
}

func TestBudgetBoundsAFloodAndServesAnotherHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cost, duration, coreCount = time.Millisecond, 9 * time.Second, 0.25
		budget := newCPUBudget(coreCount)
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		var usedTime time.Duration
		runWork := func(host string) bool {
			finish, err := budget.startWork(ctx, workSource{host: netip.MustParsePrefix(host)})
			if err == nil {
				time.Sleep(cost)
				usedTime += cost
				finish(cost)
			}
			return err == nil
		}
		for range 1000 {
			go func() {
				for runWork("192.0.2.1/32") {
				}
			}()
		}
		time.Sleep(duration / 2)
		if startTime := time.Now(); !runWork("192.0.2.2/32") || time.Since(startTime) > 3*cost/time.Duration(100*coreCount)*100 {
			t.Errorf("another host waited %s, expected at most three pieces of work", time.Since(startTime))
		}
		time.Sleep(duration)
		synctest.Wait()
		expected := time.Duration(coreCount * float64(duration+time.Second))
		if usedTime < expected*9/10 || usedTime > expected+cost {
			t.Errorf("the work took %s, expected about %s", usedTime, expected)
		}
		expectEqual(t, "queues after the work", len(budget.queues), 0)
	})
}

func TestOneFirmCannotDisplaceTheHostsOfAnother(t *testing.T) {
	var hosts memberHosts
	getHost := func(index int) netip.Prefix {
		return getHostPrefix(netip.AddrFrom4([4]byte{10, 0, byte(index >> 8), byte(index)}))
	}
	hosts.addHost(0, getHost(0))
	for index := range 4 * maxMemberHosts {
		hosts.addHost(1, getHost(index/2))
	}
	expectEqual(t, "firms at the first host", hosts.firmCounts[getHost(0)], 1)
	expectEqual(t, "hosts", len(hosts.firmCounts), maxMemberHosts+1)
}

func TestRequestsOfOneFirmWaitForItsOwnTurns(t *testing.T) {
	f := newFixture(t)
	busy, table := f.dialMember(0), f.server.connections
	expectEqual(t, "status", exchange(busy, statusRequest), http.StatusOK)
	table.mutex.Lock()
	budget := table.members.owners[connectionOwner{firm: 0}].input
	table.mutex.Unlock()
	for range firmInputConcurrency - 1 {
		defer occupyBudget(t, budget)()
	}
	release, statuses := occupyBudget(t, budget), make(chan int)
	go func() { statuses <- exchange(busy, statusRequest) }()
	waitUntilQueued(t, budget, 1)
	expectEqual(t, "status for another firm", exchange(f.dialMember(1), statusRequest), http.StatusOK)
	release()
	expectEqual(t, "status after the wait", <-statuses, http.StatusOK)
}

func TestFirstConnectionOfAMemberDoesNotWaitForStrangers(t *testing.T) {
	f := newFixture(t)
	// A flood keeps this budget busy.
	finish := require.Value(f.server.connections.publicHandshakes.startWork(t.Context(), workSource{}))
	defer finish(0)
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	require.ExpectFailure(t, "handshake-flood-delays-new-host", f.connectTLS(f.secrets.Firms[0].Access).Get(ctx, statusPath, nil, new(any)))
}
