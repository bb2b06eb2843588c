package node_test

import (
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

func TestFirmBeyondItsAllowanceIsRateLimitedAtEveryValidator(t *testing.T) {
	t.Parallel()
	nodetest.Run(t, 4, nil, func(t *testing.T, c *nodetest.Cluster) {
		// submit returns the last outcome of transactions.
		submit := func(id int, transactions ...*protocol.Transaction) (last client.Outcome) {
			var encodings [][]byte
			for _, transaction := range transactions {
				encodings = append(encodings, transaction.Encoded)
			}
			err := c.Endpoints[id].Submit(t.Context(), encodings, client.SubmitOptions{Wait: time.Minute, IsRetry: true}, func(outcome client.Outcome) {
				if outcome.TransactionIndex == len(transactions)-1 {
					last = outcome
				}
			})
			if problem, isProblem := errors.AsType[*client.Problem](err); isProblem {
				return client.Outcome{Status: client.StatusRefused, Code: problem.Code, Detail: problem.Detail, RetryAfterMillis: problem.RetryAfterMillis}
			}
			require.NoError(t, err)
			return last
		}
		requireStatus := func(name string, outcome client.Outcome, expected client.TransferStatus) {
			t.Helper()
			if outcome.Status != expected {
				t.Fatalf("%s has outcome %+v, expected %s", name, outcome, expected)
			}
		}
		signPayment := func(firm protocol.FirmID, lifetime time.Duration, transferCount int) *protocol.Transaction {
			for {
				if transaction := c.SignPayment(time.Now().Add(lifetime), transferCount, 0); transaction.Firm == firm {
					return transaction
				}
			}
		}
		change := protocol.Action{Type: protocol.ActionSetAllowance, Firm: 1, Allowance: protocol.Allowance{TransfersPerSecond: 1, Burst: 100}}
		requireStatus("the proposal", submit(1, nodetest.SignProposal(c.Secrets, protocol.Proposal{Actions: []protocol.Action{change}})), client.StatusSettled)

		burst, excess := signPayment(1, time.Hour, 160), signPayment(1, time.Hour, 1)
		requireStatus("the excess in the request of the burst", submit(1, burst, excess), client.StatusRefused)
		time.Sleep(nodetest.RoundInterval)
		var refusal client.Outcome
		for id := range c.Endpoints {
			refusal = submit(id, excess)
			if refusal.Code != client.CodeRateLimited || !strings.Contains(refusal.Detail, "allowance") {
				t.Fatalf("validator %d answers %+v, expected rate_limited for the allowance", id, refusal)
			}
			if refusal.RetryAfterMillis < 50_000 || refusal.RetryAfterMillis > 60_001 {
				t.Errorf("validator %d states a delay of %d ms, expected nearly 60 s", id, refusal.RetryAfterMillis)
			}
		}
		retryTime := time.Now().Add(time.Duration(refusal.RetryAfterMillis) * time.Millisecond)
		if remaining := c.ReadMetric(2, `dovetail_allowance_remaining_transfers{firm="1"}`); remaining > -50 {
			t.Errorf("the metric shows %v transfers left, expected nearly -60", remaining)
		}
		if isLow := c.ReadMetric(2, `dovetail_resource_low{resource="allowance_transfers",subject="firm 1"}`); isLow != 1 {
			t.Errorf("the allowance has dovetail_resource_low %v, expected 1", isLow)
		}
		requireStatus("a retry", submit(1, burst), client.StatusSettled)
		requireStatus("an expired transfer", submit(1, signPayment(1, -time.Hour, 1)), client.StatusExpired)
		requireStatus("another firm's payment", submit(1, signPayment(2, time.Hour, 200)), client.StatusSettled)
		address := protocol.Action{Type: protocol.ActionSetAddress, Validator: 1, Address: c.Secrets.Genesis.State.Registrations[1].Address}
		operation := &protocol.Transaction{Firm: 1, Expiry: math.MaxInt64, Operation: &protocol.Operation{
			ID: protocol.TransferID{0xfe}, Kind: protocol.OperationAdministration, Payload: codec.Encode(&protocol.Administration{Actions: []protocol.Action{address}}),
		}}
		require.NoError(t, operation.Sign(c.Network, signature.NewSigner(c.Secrets.Firms[1].Administration)))
		requireStatus("the firm's operation", submit(1, operation), client.StatusSettled)
		requireStatus("the excess before the delay", submit(3, excess), client.StatusRefused)
		time.Sleep(time.Until(retryTime) + nodetest.RoundInterval)
		requireStatus("the excess after the delay", submit(3, excess), client.StatusSettled)
	})
}
