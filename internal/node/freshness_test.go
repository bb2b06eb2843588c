package node_test

import (
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/node/nodetest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestOnlyAValidatorWithRecentBlocksPassesForCurrent(t *testing.T) {
	t.Parallel()
	nodetest.Run(t, 4, nil, func(t *testing.T, c *nodetest.Cluster) {
		expectState := func(id protocol.ValidatorID, expected string) {
			t.Helper()
			var account client.Account
			accountErr := c.Endpoints[id].Get(t.Context(), "/v1/accounts/F0-1", nil, &account)
			actual := "current"
			if accountErr != nil {
				actual = string(client.GetCode(accountErr))
			} else if account.StaleMillis > 0 {
				actual = "marked"
			}
			if actual != expected {
				t.Errorf("validator %d is %s, expected %s", id, actual, expected)
			}
			if err := c.Endpoints[id].Get(t.Context(), "/readyz", nil, new(client.Health)); (err == nil) != (accountErr == nil) {
				t.Errorf("validator %d answers /readyz with %v, and a read with %v", id, err, accountErr)
			}
		}
		c.Isolate(3)
		time.Sleep(4*nodetest.RoundInterval + 100*time.Millisecond)
		expectState(3, "marked")
		time.Sleep(4 * nodetest.RoundInterval)
		expectState(3, "unavailable")
		expectState(0, "current")

		c.Isolate(2, 3) // 43% of stake, which halts the ledger
		time.Sleep(time.Minute)
		expectState(0, "marked")
		expectState(2, "marked")

		c.Isolate()
		time.Sleep(5 * nodetest.RoundInterval)
		for _, id := range c.ListValidators() {
			expectState(id, "current")
		}
	})
}
