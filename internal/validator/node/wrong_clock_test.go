package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestValidatorWithWrongClockIsCurrentAndTakesPayments(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-10 * time.Minute, 10 * time.Minute} {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			nodetest.Run(t, 16, nil, func(t *testing.T, c *nodetest.Cluster) {
				c.Restart(0, func(_ protocol.ValidatorID, options *node.Options) {
					options.WallClock = func() time.Time { return time.Now().Add(offset) }
				})
				time.Sleep(30 * time.Second)
				var account client.Account
				require.NoError(t, c.Endpoints[0].Get(t.Context(), "/v1/accounts/F0-1", nil, &account))
				if account.StaleMillis > 0 {
					t.Errorf("a read is marked as %d ms old, expected no mark", account.StaleMillis)
				}
				nodetest.RequireSettled(t, c.StartLoad(nodetest.Load{Duration: 20 * time.Second, Interval: time.Second, Validators: []protocol.ValidatorID{0}})())
			})
		})
	}
}
