package api

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
)

// shortenRounds commits blocks 1 to 9, of which the last has an interval of 250 ms.
func (f *fixture) shortenRounds() {
	f.commitGovernance(ledgertest.BuildIntervalChange(250))
	changes := decodeReply[client.Registry](f, f.get("/v1/registry")).PendingChanges
	expectEqual(f.t, "pending change", changes[0].Description, "set_round_interval: 250 ms")
	for range 8 {
		expectEqual(f.t, "round_interval_ms", decodeReply[client.Status](f, f.get("/v1/status")).RoundIntervalMillis, 2000)
		f.commitBlock()
	}
	expectEqual(f.t, "round_interval_ms", decodeReply[client.Status](f, f.get("/v1/status")).RoundIntervalMillis, 250)
	expectEqual(f.t, "round_interval_ms of the header", decodeReply[client.Block](f, f.get("/v1/blocks/9")).Header.RoundIntervalMillis, 250)
}

func TestSubmissionMayBeFourSecondsOfShortRoundsBelowMinHeight(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.shortenRounds()
	member := f.connectTLS(f.secrets.Firms[0].Access)
	submit := func(query string) reply {
		return f.request(member, submitPath+query, strings.NewReader(encodeBody(f.sign(farExpiry, f.newTransfer(1)))))
	}
	expectEqual(t, "status 16 blocks below min_height", submit("?min_height=25").status, http.StatusAccepted)
	f.expectProblem(submit("?min_height=26"), client.CodeBehindMinHeight)
}

func TestCursorIsUnknownOnlyAfterTwoSecondsOfShortRounds(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.shortenRounds()
	arrival := cursorArrival{height: f.ledger.Head().Header.Height}
	for blockCount := 1; blockCount <= 8; blockCount++ {
		f.commitBlock()
		expectEqual(t, "proof after "+(time.Duration(blockCount)*250*time.Millisecond).String(), f.server.isProposedAfter(f.ledger.Head(), arrival), blockCount == 8)
	}
}
