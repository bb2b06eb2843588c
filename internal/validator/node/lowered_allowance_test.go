package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestLoweredAllowanceKeepsTheEarlierRefill(t *testing.T) {
	t.Parallel()
	var violation error
	nodetest.Run(t, 4, nil, func(t *testing.T, c *nodetest.Cluster) {
		settleTransaction := func(transaction *protocol.Transaction) error {
			var last client.Outcome
			err := c.Endpoints[1].Submit(t.Context(), [][]byte{transaction.Encoded}, client.SubmitOptions{Wait: time.Minute}, func(outcome client.Outcome) { last = outcome })
			if err == nil && last.Status != client.StatusSettled {
				return fmt.Errorf("the outcome is %+v, expected %s", last, client.StatusSettled)
			}
			return err
		}
		signPayment := func(transferCount int) *protocol.Transaction {
			for {
				if transaction := c.SignPayment(time.Now().Add(time.Hour), transferCount, 0); transaction.Firm == 1 {
					return transaction
				}
			}
		}
		require.NoError(t, settleTransaction(signPayment(200)))
		time.Sleep(10 * time.Second) // refills the bucket at the default rate
		change := protocol.Action{Type: protocol.ActionSetAllowance, Firm: 1, Allowance: protocol.Allowance{TransfersPerSecond: 1, Burst: 100}}
		require.NoError(t, settleTransaction(nodetest.SignProposal(c.Secrets, protocol.Proposal{Actions: []protocol.Action{change}})))
		time.Sleep(2 * nodetest.RoundInterval)
		violation = settleTransaction(signPayment(1))
	})
	require.ExpectFailure(t, "consensus-lowered-allowance-undoes-refill", violation)
}
