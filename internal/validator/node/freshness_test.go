package node_test

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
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

func TestOutboundIsolatedValidatorsAreNotReady(t *testing.T) {
	t.Parallel()
	const firstIsolated = 5
	nodetest.Run(t, 7, nil, func(t *testing.T, c *nodetest.Cluster) {
		expectCode := func(id protocol.ValidatorID, expected client.Code) {
			t.Helper()
			if err := c.Endpoints[id].Get(t.Context(), "/readyz", nil, new(client.Health)); client.GetCode(err) != expected {
				t.Errorf("validator %d answers /readyz with %v, expected the code %q", id, err, expected)
			}
		}
		c.Links.SetFilter(func(from, to int, _ []byte) bool { return from < firstIsolated || to >= firstIsolated })
		time.Sleep(18 * time.Second)
		expectCode(0, "")
		expectCode(firstIsolated, client.CodeUnavailable)
		expectCode(firstIsolated+1, client.CodeUnavailable)

		c.Isolate()
		time.Sleep(5 * nodetest.RoundInterval)
		for _, id := range c.ListValidators() {
			expectCode(id, "")
		}
	})
}

// fetchBlocker keeps its validator from downloading blocks.
type fetchBlocker struct{ transport.Messenger }

func (b fetchBlocker) Send(channel transport.Channel, to protocol.ValidatorID, data []byte) {
	if channel != transport.Fetch {
		b.Messenger.Send(channel, to, data)
	}
}

func TestDiagnosisShowsNoHeightAfterTheDiskIsLost(t *testing.T) {
	t.Parallel()
	nodetest.Run(t, 4, nil, func(t *testing.T, c *nodetest.Cluster) {
		c.Replace(3, func(_ protocol.ValidatorID, options *node.Options) {
			options.WrapTransport = func(inner transport.Messenger) transport.Messenger { return fetchBlocker{inner} }
		})
		time.Sleep(3 * time.Second)
		var diagnosis client.Diagnosis
		require.NoError(t, c.Endpoints[3].Get(t.Context(), "/v1/diagnosis", nil, &diagnosis))
		hasPosition := regexp.MustCompile(`(height|block|round|epoch) \d`).MatchString(fmt.Sprint(diagnosis.Causes))
		if diagnosis.State != "catching_up" || diagnosis.Round != 0 || hasPosition {
			t.Errorf("the diagnosis is %+v, expected catching_up with no height, round or epoch", diagnosis)
		}
	})
}

// A peer's fetch-only notice follows its handshake, and is repeated after a second if it is lost.
func TestStalledValidatorWaitsForFetchOnlyNoticesBeforeItIsCurrent(t *testing.T) {
	t.Parallel()
	const minDelay, maxDelay = 1500 * time.Millisecond, 2500 * time.Millisecond
	nodetest.RunWithMessenger(t, 4, 0, func(t *testing.T, c *nodetest.Cluster, messenger transport.Messenger) {
		isCurrent := func() bool {
			return c.Endpoints[0].Get(t.Context(), "/v1/accounts/F0-1", nil, new(client.Account)) == nil
		}
		c.Links.SetFilter(func(int, int, []byte) bool { return false })
		if time.Sleep(20 * time.Second); isCurrent() {
			t.Fatal("validator 0 is current without any peer")
		}

		c.Isolate(0, 1) // 57% of stake, so the ledger stays halted
		require.WaitUntil(t, "validator 0 reaches validator 1", func() bool { return messenger.(*transport.Transport).GetPeerStatus(1).IsReachable })
		sessionTime := time.Now()
		require.WaitUntil(t, "validator 0 is current", isCurrent)
		if delay := time.Since(sessionTime); delay < minDelay || delay > maxDelay {
			t.Errorf("validator 0 is current %v after its session returned, expected %v to %v", delay, minDelay, maxDelay)
		}
	})
}
