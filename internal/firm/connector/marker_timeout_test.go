package connector

import (
	"net/http"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/connector/amounts"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestResubmissionSettlesAtLongRoundIntervals(t *testing.T) {
	for _, interval := range []time.Duration{12 * time.Second, 30 * time.Second} {
		t.Run(interval.String(), func(t *testing.T) {
			spec := devnet.NewSpec(4)
			spec.Parameters.RoundIntervalMillis = uint32(interval.Milliseconds())
			runFixtureWithSpec(t, spec, func(f *fixture) {
				const target = "/v1/iso20022?wait_ms=60000"
				payer, message := f.newConnector(0), buildCreditTransfer(buildTransaction(1, amounts.Format(devnet.InitialBalance+100, usd)))
				payer.requireStatusesAt(target, message, "RJCT AM04")
				payer.requireStatusesAt(target, message, "RJCT AM04")
				// The second request arrives after the first one's marker, and so waits for two blocks.
				go payer.sendRequest(target, message)
				time.Sleep(time.Second)
				payer.requireStatuses(buildPlainStatusRequest(formatOriginal(1, 1)), "RJCT AM04")
				time.Sleep(time.Second)
				payer.requireResponse("/v1/payments?wait_ms=60000", buildPayment("funds", "F0-0", "1"), http.StatusOK)
				payer.sendRequest(target+"&resubmission=1", message)
				time.Sleep(interval)
				payer.requireStatusesAt(target, message, "ACSC")
			})
		})
	}
}

func TestMarkerTimeoutFollowsTheRoundInterval(t *testing.T) {
	spec := devnet.NewSpec(4)
	spec.Parameters.EpochRounds = 4
	runFixtureWithSpec(t, spec, func(f *fixture) {
		payer := f.newConnector(0)
		before := require.Value(payer.payer.readMarkerTimeout())
		action := protocol.Action{Type: protocol.ActionSetRoundInterval, RoundIntervalMillis: 10_000}
		proposal := nodetest.SignProposal(f.Secrets, protocol.Proposal{Actions: []protocol.Action{action}})
		require.Value(f.newClient(0).Submit(f.Context(), []*protocol.Transaction{proposal}, nil))
		time.Sleep(10 * nodetest.RoundInterval)
		if after := require.Value(payer.payer.readMarkerTimeout()); before != minMarkerTimeout || after != 26*time.Second {
			f.Errorf("timeouts are %v and %v, expected %v and 26s", before, after, minMarkerTimeout)
		}
	})
}
