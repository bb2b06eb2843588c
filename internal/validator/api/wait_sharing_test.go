package api

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// longPollTest has a members' pool for about 100 long polls.
type longPollTest struct {
	*fixture
	members []*client.Endpoint
	// codes has the result of each request that has ended.
	codes chan client.Code
}

func newLongPollTest(t *testing.T) *longPollTest {
	p := &longPollTest{fixture: newFixture(t), codes: make(chan client.Code, 1000)}
	p.setMemoryLimits(4 << 20)
	for _, firm := range p.secrets.Firms {
		p.members = append(p.members, p.connectTLS(firm.Access))
	}
	return p
}

// startWait runs request, and returns once it waits or any request has ended. A broken connection has the code "broken".
func (p *longPollTest) startWait(request func(context.Context) error) (code client.Code, hasEnded bool) {
	waitingCount := p.server.waiters.countKeys()
	go func() {
		err := request(p.t.Context())
		if code := client.GetCode(err); err == nil || code != "" {
			p.codes <- code
		} else {
			p.codes <- "broken"
		}
	}()
	require.WaitUntil(p.t, "the request waits, or one has ended", func() bool { return len(p.codes) > 0 || p.server.waiters.countKeys() > waitingCount })
	if len(p.codes) == 0 {
		return "", false
	}
	return <-p.codes, true
}

func (p *longPollTest) startLookup(firm int) (client.Code, bool) {
	path := fmt.Sprintf("/v1/transfers/%d/%s?wait_ms=60000", firm, p.newID())
	return p.startWait(func(ctx context.Context) error {
		return p.members[firm].Get(ctx, path, nil, new(client.TransferRecord))
	})
}

func (p *longPollTest) startSubmission(firm int) (client.Code, bool) {
	transfer := p.newTransfer(1)
	transfer.Debit = protocol.NewAccountID(protocol.FirmID(firm), 2)
	encoded := listEncodings([]*protocol.Transaction{p.sign(farExpiry, transfer)})
	return p.startWait(func(ctx context.Context) error {
		return p.members[firm].Submit(ctx, encoded, client.SubmitOptions{Wait: maxWait}, func(outcome client.Outcome) {
			if outcome.Status != client.StatusPending {
				p.t.Errorf("the outcome is %+v, expected pending", outcome)
			}
		})
	})
}

// startUntilOneEnds returns the code of the first request that ends.
func startUntilOneEnds(start func(firm int) (client.Code, bool), firm int) client.Code {
	for {
		if code, hasEnded := start(firm); hasEnded {
			return code
		}
	}
}

func TestLongPollsShareTheMemoryAndLoseNoConnection(t *testing.T) {
	require.SkipInShortMode(t)
	for name, test := range map[string]struct {
		start           func(*longPollTest, int) (client.Code, bool)
		interruptedCode client.Code
	}{"lookups": {(*longPollTest).startLookup, client.CodeNotFound}, "submissions": {(*longPollTest).startSubmission, ""}} {
		t.Run(name, func(t *testing.T) {
			p := newLongPollTest(t)
			start := func(firm int) (client.Code, bool) { return test.start(p, firm) }
			expectEqual(t, "code for the firm that fills the pool", startUntilOneEnds(start, 0), client.CodeRateLimited)
			fullCount := p.server.waiters.countKeys()
			expectEqual(t, "status of a read in the reserve", p.request(p.members[0], versionsPath, nil).status, http.StatusOK)

			for code := test.interruptedCode; code != client.CodeRateLimited; code = startUntilOneEnds(start, 1) {
				if code != test.interruptedCode {
					t.Fatalf("a request has the code %q, expected %q", code, test.interruptedCode)
				}
			}
			if count := p.server.limits.getFirmLimits(1).requests.getUsed(); count < fullCount/3 {
				t.Errorf("the second firm has %d long polls, expected about half of %d", count, fullCount)
			}
			expectEqual(t, "status for a third firm", p.request(p.members[2], "/v1/accounts/F2-1", nil).status, http.StatusOK)
			expectEqual(t, "evictions", testutil.ToFloat64(p.server.connections.closedCounts.WithLabelValues("member")), 0)
		})
	}
}

func TestCancelledRequestsDoNotRaiseTheChargeOfOrdinaryOnes(t *testing.T) {
	const pollCount = 10
	socket := newScannedSocket()
	receiveRequest := func(id uint32) {
		socket.updateCharge(func() {
			socket.recordReceivedFrame(frameHeader{length: smallBlockBytes, kind: frameHeaders, flags: flagEndStream | flagEndHeaders, streamID: id})
		})
	}
	for index := range uint32(pollCount) {
		receiveRequest(4*index + 1)
		receiveEmptyFrame(socket, frameReset, 4*index+1)
		receiveRequest(4*index + 3)
		socket.startHandler()
		socket.finishHandler()
	}
	checkCharge(t, socket, pollCount*openStreamBytes)
}

func TestLongTargetIsNotRedirected(t *testing.T) {
	f := newFixture(t)
	request := "GET //v1/status?" + strings.Repeat("a", maxTargetBytes) + " HTTP/1.1\r\nHost: validator\r\n\r\n"
	expectEqual(t, "status", exchange(f.dialMember(0), request), http.StatusBadRequest)
}

func TestInputOfAFirmWithItsShareWaitsForMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, socket := newConnectionTable(1024, slog.New(slog.DiscardHandler)), newScannedSocket()
		socket.origin.table = table
		table.insertConnection(socket.origin, table.members, connectionOwner{})
		expectPause := func(name string, expected time.Duration) {
			startTime := time.Now()
			socket.waitForMemory()
			expectEqual(t, "pause "+name, time.Since(startTime).Truncate(maxInputPause/2), expected)
		}
		endStream := func() { socket.recordSentFrame(frameHeader{kind: frameReset}) }
		socket.origin.chargeMemory(maxMemberMemoryBytes / 10 * 9)
		endStream()
		expectPause("with few streams", 0)
		for index := range uint32(maxUnpausedStreams + 1) {
			receiveEmptyFrame(socket, frameHeaders, 2*index+1)
		}
		expectPause("while the pool stays full", maxInputPause)
		expectPause("without another response", 0)
		endStream()
		time.AfterFunc(maxInputPause/2, func() { socket.origin.chargeMemory(-maxMemberMemoryBytes / 10) })
		expectPause("until the pool drains", maxInputPause/2)
	})
}
