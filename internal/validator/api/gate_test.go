package api

import (
	"errors"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

var (
	haltedFreshness = Freshness{HeadAge: time.Minute, IsStalled: true}
	cutOffFreshness = Freshness{HeadAge: time.Minute, IsStalled: true, Err: errors.New("it is cut off")}
)

func (f *fixture) setFreshness(freshness Freshness) {
	f.backend.update(func() { f.backend.freshness = freshness })
}

func TestNoAnswerOfAStaleValidatorPassesForCurrent(t *testing.T) {
	f := newFixture(t)
	settled := f.newTransfer(1)
	f.commitBlock(f.sign(farExpiry, settled))
	for _, path := range []string{
		"/v1/status", "/v1/accounts/F0-1", "/v1/accounts/F0-999", "/v1/accounts/F0-1/statement", "/v1/firms/0/feed", "/v1/registry",
		"/v1/transfers/0/" + f.newID().String(), "/v1/blocks/2", "/v1/blocks", "/v1/handoffs", "/v1/epochs/9/snapshot",
	} {
		f.setFreshness(Freshness{})
		current := f.get(path)
		expectEqual(t, "current header of "+path, current.header.Get(client.HeaderStale), "")
		f.setFreshness(haltedFreshness)
		halted := f.get(path)
		f.setFreshness(cutOffFreshness)
		f.expectProblem(f.get(path), client.CodeUnavailable)
		for _, marked := range []reply{halted, f.get(path + "?allow_stale=true")} {
			expectEqual(t, "status of "+path, marked.status, current.status)
			expectEqual(t, "header of "+path, marked.header.Get(client.HeaderStale), "60000")
		}
	}
	f.expectProblem(f.get("/readyz"), client.CodeUnavailable)
	f.expectProblem(f.post("", f.sign(farExpiry, f.newTransfer(1))), client.CodeUnavailable)
	for _, path := range []string{"/healthz", "/v1/diagnosis", "/v1/blocks/1", "/v1/transfers/0/" + settled.ID.String()} {
		expectEqual(t, "status of "+path, f.get(path).status, http.StatusOK)
	}
}

func TestClientPrefersACurrentValidator(t *testing.T) {
	behind, ahead := newFixture(t), newFixture(t)
	ahead.commitPayments(7, 7, nil)
	for name, test := range map[string]struct {
		behind, ahead       Freshness
		allowsStale         bool
		expectedCode        client.Code
		expectedStaleMillis int64
	}{
		"stalled":               {behind: haltedFreshness},
		"cut off":               {behind: cutOffFreshness},
		"cut off, with stale":   {behind: cutOffFreshness, allowsStale: true},
		"halted ledger":         {behind: haltedFreshness, ahead: Freshness{HeadAge: time.Second, IsStalled: true}, expectedStaleMillis: 1000},
		"all cut off":           {behind: cutOffFreshness, ahead: cutOffFreshness, expectedCode: client.CodeUnavailable},
		"all cut off, on stale": {behind: cutOffFreshness, ahead: Freshness{HeadAge: time.Second, Err: cutOffFreshness.Err}, allowsStale: true, expectedStaleMillis: 1000},
	} {
		behind.setFreshness(test.behind)
		ahead.setFreshness(test.ahead)
		var reportedAge time.Duration
		ledger := require.Value(client.New(client.Config{
			URLs: []string{behind.operator.URL, ahead.operator.URL}, ReadAttempts: 2, AllowStale: test.allowsStale,
			OnStaleRead: func(_ string, headAge time.Duration) { reportedAge = headAge },
		}))
		account, err := ledger.GetAccount(t.Context(), protocol.NewAccountID(1, 1))
		ledger.Close()
		if expectEqual(t, name+": code", client.GetCode(err), test.expectedCode); err == nil {
			expectEqual(t, name+": balance", account.Balance, devnet.InitialBalance+7)
			expectEqual(t, name+": stale_ms", account.StaleMillis, test.expectedStaleMillis)
			expectEqual(t, name+": reported age", reportedAge.Milliseconds(), test.expectedStaleMillis)
		}
	}
}

func TestEventSourceGetsRetryableErrorsAsEvents(t *testing.T) {
	f := newFixture(t)
	request := require.Value(http.NewRequest(http.MethodGet, f.operator.URL+"/v1/firms/0/feed", nil))
	request.Header.Set("Accept", client.MediaTypeEvents)
	readStream := func(expectedCode client.Code, afterHeader func()) {
		response, err := f.operator.HTTPClient.Do(request)
		f.check(err)
		defer response.Body.Close()
		afterHeader()
		body := string(require.Value(io.ReadAll(response.Body)))
		if response.StatusCode != http.StatusOK || !strings.Contains(body, "retry: 1000\nevent: problem\n") || !strings.Contains(body, string(expectedCode)) {
			t.Errorf("response is %d %q, expected 200 with a problem event for %s", response.StatusCode, body, expectedCode)
		}
	}
	readStream(client.CodeUnavailable, func() {
		f.setFreshness(cutOffFreshness)
		f.commitBlock()
	})
	f.backend.update(func() { f.backend.isGated = true })
	readStream(client.CodeCatchingUp, func() {})
}

func TestFeedRefusesACursorBeyondItsEnd(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	// Blocks 1 to 3 are proposed before each request, and later ones after it.
	arrivals := make(chan struct{}, 1)
	f := newFixture(t, func(config *Config) {
		config.WallClock = func() time.Time {
			sendSignal(arrivals)
			return time.UnixMilli(int64(startTime + 3*blockInterval))
		}
	})
	readFeed := func(cursor client.Cursor, commitBlocks func()) client.Code {
		errs := make(chan error)
		go func() {
			_, err := f.newClient().GetFeed(t.Context(), client.FeedQuery{Firm: 1, Cursor: cursor})
			errs <- err
		}()
		<-arrivals
		commitBlocks()
		return client.GetCode(<-errs)
	}
	expectEqual(t, "code for a cursor from a validator that is ahead", readFeed(4, func() {
		f.commitBlock()
		f.commitPayments(1, 2, nil)
	}), "")
	expectEqual(t, "code without a later block", readFeed(60, func() { f.commitBlock() }), client.CodeBehindMinHeight)
	expectEqual(t, "code after a later block", readFeed(60, func() {
		f.commitBlock()
		f.commitBlock()
	}), client.CodeUnknownCursor)
	expectEqual(t, "code if the later head has the cursor", readFeed(6, func() { f.commitPayments(3, 3, nil) }), "")
}

func TestStatusNeverHasARoundBelowItsHeight(t *testing.T) {
	f := newFixture(t)
	for height := range uint64(10) {
		status := decodeReply[client.Status](f, f.get("/v1/status"))
		expectEqual(t, "round", status.Node.Round, max(7, height+1)) // the backend stays in round 7
		f.commitBlock()
	}
}

// readEventStream returns all of firm 1's event stream, which must have the status 200.
func (f *fixture) readEventStream(endpoint *client.Endpoint) string {
	request := require.Value(http.NewRequest(http.MethodGet, endpoint.URL+"/v1/firms/1/feed", nil))
	request.Header.Set("Accept", client.MediaTypeEvents)
	response, err := endpoint.HTTPClient.Do(request)
	f.check(err)
	defer response.Body.Close()
	expectEqual(f.t, "status of the event stream", response.StatusCode, http.StatusOK)
	return string(require.Value(io.ReadAll(response.Body)))
}

func TestEventStreamHasOnlyWholeEventsWhereverItFails(t *testing.T) {
	f := newFixture(t)
	const movementCount = 300
	f.commitPayments(1, movementCount, make([]byte, 100))
	member := f.connectTLS(f.secrets.Firms[1].Access)
	eventPattern := regexp.MustCompile(`^(id: \d+\nevent: movement\ndata: \{.*\}\n\n)*retry: 1000\nevent: problem\ndata: \{.*\}\n\n$`)
	// Each page and each write checks the freshness once.
	for checkCount := 1; checkCount <= 6; checkCount++ {
		remainingCount := checkCount
		f.backend.update(func() {
			f.backend.freshness, f.backend.afterFreshness = Freshness{}, func() {
				if remainingCount--; remainingCount == 0 {
					f.backend.freshness = cutOffFreshness
				}
			}
		})
		body := f.readEventStream(member)
		if count := strings.Count(body, "event: movement"); !eventPattern.MatchString(body) || checkCount > 2 && count == 0 || count == movementCount {
			t.Errorf("after %d checks the stream has %d movements and ends with %q, expected a part of them, all whole, and a problem", checkCount, count, body[max(len(body)-600, 0):])
		}
	}
}
