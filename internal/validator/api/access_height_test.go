package api

import (
	"crypto/rand"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestUnknownKeyIsNotRefusedBelowMinHeight(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	stranger := f.connectTLS(require.Value(keys.GenerateSigner(rand.Reader)))
	submit := func(endpoint *client.Endpoint) reply {
		return f.request(endpoint, submitPath+"?min_height=1", strings.NewReader(encodeBody(f.sign(farExpiry, f.newTransfer(1)))))
	}
	f.expectProblem(submit(stranger), client.CodeBehindMinHeight)
	f.expectProblem(f.request(stranger, "/v1/accounts/F0-1?min_height=1", nil), client.CodeBehindMinHeight)
	f.expectProblem(submit(f.connectTLS(nil)), client.CodeUnauthenticated)
	f.commitBlock()
	f.expectProblem(submit(stranger), client.CodeUnauthenticated)
}

func TestRevocationOfTheCallersOwnKeyGetsItsOutcome(t *testing.T) {
	f := newFixture(t)
	key, replies := f.secrets.Firms[0].Access, make(chan reply)
	member, body := f.connectTLS(key), encodeBody(f.signRevocation(protocol.RoleAccess, key))
	go func() { replies <- f.request(member, submitPath+"?wait_ms=60000", strings.NewReader(body)) }()
	f.commitBlock(f.takeQueue(1)...)
	expectEqual(t, "status", decodeReply[client.SubmitResponse](f, <-replies).Results[0].Status, client.StatusSettled)
}

func TestHistoryProofOfTheHeadIsMarkedStale(t *testing.T) {
	f := newFixture(t)
	f.commitBlock()
	f.commitBlock()
	f.setFreshness(haltedFreshness)
	expectEqual(t, "mark", f.get("/v1/blocks/1/history-proof").header.Get(client.HeaderStale), "60000")
	f.backend.update(func() { f.backend.isGated = true })
	f.expectProblem(f.get("/v1/blocks/2/history-proof"), client.CodeCatchingUp)
	expectEqual(t, "status with a checkpoint", f.get("/v1/blocks/1/history-proof?checkpoint=2").status, http.StatusOK)
}

func TestSlowClockDoesNotMakeACursorUnknown(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	arrivals := make(chan struct{}, 1)
	f := newFixture(t, func(config *Config) {
		config.WallClock = func() time.Time {
			sendSignal(arrivals)
			return time.UnixMilli(int64(startTime)).Add(-time.Hour)
		}
	})
	f.commitBlock()
	f.lacksOwnVote = true
	replies := make(chan reply)
	go func() { replies <- f.get("/v1/firms/1/feed?cursor=60") }()
	<-arrivals
	for range 3 {
		f.commitBlock() // certified before the request, and delayed
	}
	f.expectProblem(<-replies, client.CodeBehindMinHeight)
}

// The caller selects min_height, so waiting for it would not restrict a revoked key.
func TestSubmissionIsAuthenticatedAtMostTwoBlocksBelowMinHeight(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	key := f.secrets.Firms[0].Access
	member := f.connectTLS(key)
	submit := func(query string) reply {
		return f.request(member, submitPath+query, strings.NewReader(encodeBody(f.sign(farExpiry, f.newTransfer(1)))))
	}
	expectEqual(t, "status without min_height", submit("").status, http.StatusAccepted)
	expectEqual(t, "status two blocks below min_height", submit("?min_height=2").status, http.StatusAccepted)
	f.expectProblem(submit("?min_height=3"), client.CodeBehindMinHeight)
	f.expectProblem(f.request(member, "/v1/accounts/F0-1?min_height=1", nil), client.CodeBehindMinHeight)
	f.commitBlock(f.signRevocation(protocol.RoleAccess, key))
	f.expectProblem(submit("?min_height=1"), client.CodeUnauthenticated)
	expectEqual(t, "queued transaction count", len(f.takeQueue(0)), 2)
}
