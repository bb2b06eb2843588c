package node_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestRepeatedPartitionsExtendNoPeriod(t *testing.T) {
	t.Parallel()
	nodetest.Run(t, 4, nil, func(t *testing.T, c *nodetest.Cluster) {
		time.Sleep(20 * time.Second) // No period is extended for 15 s after a start.
		splitInHalves := func() { c.Isolate(1, 2) }
		dropAllPackets := func() { c.Links.SetFilter(func(int, int, []byte) bool { return false }) }
		for range 3 {
			for index, fault := range []struct {
				begin    func()
				duration time.Duration
			}{{splitInHalves, 25 * time.Second}, {splitInHalves, 25 * time.Second}, {dropAllPackets, 4 * time.Second}, {dropAllPackets, 4 * time.Second}} {
				fault.begin()
				time.Sleep(fault.duration)
				height, healTime := c.GetStatus(0).Height, time.Now()
				c.Isolate()
				for ; c.GetStatus(0).Height == height; time.Sleep(5 * time.Millisecond) {
					if time.Since(healTime) > 5*nodetest.RoundInterval {
						t.Fatalf("no block came within 5 rounds after fault %d", index)
					}
				}
			}
		}
	})
}

func hasCause(t *testing.T, c *nodetest.Cluster, id protocol.ValidatorID, text string) bool {
	var diagnosis client.Diagnosis
	require.NoError(t, c.Endpoints[id].Get(t.Context(), "/v1/diagnosis", nil, &diagnosis))
	return slices.ContainsFunc(diagnosis.Causes, func(cause string) bool { return strings.Contains(cause, text) })
}

// restartWithSlowClock halts the ledger for 70 s, and ends the halt with validator 3, whose clock is 10 minutes slow.
func restartWithSlowClock(c *nodetest.Cluster, isSynchronized bool) {
	c.Kill(2)
	c.Kill(3)
	c.Isolate()
	time.Sleep(70 * time.Second)
	c.Restart(3, func(_ protocol.ValidatorID, options *node.Options) {
		options.IsClockSynchronized = func() bool { return isSynchronized }
		options.WallClock = func() time.Time { return time.Now().Add(-10 * time.Minute) }
	})
	time.Sleep(30 * time.Second)
}

func TestDiagnosisNamesTheClocksThatDisagreeAfterARestart(t *testing.T) {
	t.Parallel()
	nodetest.Run(t, 4, nil, func(t *testing.T, c *nodetest.Cluster) {
		const cause = "differ from this validator's"
		for _, id := range c.ListValidators() {
			c.Kill(id)
		}
		c.Isolate()
		time.Sleep(11 * time.Minute)
		c.Restart(0, nil)
		c.Restart(1, nil)
		c.Restart(3, func(_ protocol.ValidatorID, options *node.Options) {
			options.WallClock = func() time.Time { return time.Now().Add(-10 * time.Minute) }
		})
		time.Sleep(30 * time.Second)
		if !hasCause(t, c, 0, cause+": validator 3 by -600 s.") || !hasCause(t, c, 3, "validator 0 by +600 s") {
			t.Error("the two sides do not name each other's clocks")
		}
		if hasCause(t, c, 0, "validator 1 by") || hasCause(t, c, 1, "validator 0 by") {
			t.Error("a correct clock names another correct one")
		}
		c.Restart(3, nil)
		time.Sleep(30 * time.Second)
		if hasCause(t, c, 3, cause) {
			t.Error("the diagnosis names the clock after its correction")
		}
		nodetest.RequireSettled(t, c.StartLoad(nodetest.Load{Duration: 5 * time.Second, Interval: time.Second, Validators: []protocol.ValidatorID{0}})())
	})
}

func TestLedgerTimeAdvancesWithASlowClockAfterALongHalt(t *testing.T) {
	t.Parallel()
	for _, isSynchronized := range []bool{false, true} {
		nodetest.Run(t, 4, nil, func(t *testing.T, c *nodetest.Cluster) {
			restartWithSlowClock(c, isSynchronized)
			if age := time.Since(time.UnixMilli(int64(c.GetStatus(0).LedgerTime))); age > time.Minute {
				t.Fatalf("ledger time is %v old with 77%% of stake connected, expected at most 1m", age)
			}
			load := nodetest.Load{Duration: 30 * time.Second, Interval: time.Second, Validators: []protocol.ValidatorID{0, 3}, Lifetimes: []time.Duration{time.Minute}}
			nodetest.RequireSettled(t, c.StartLoad(load)())
		})
	}
}

func TestNetworkWithoutSynchronizedClocksSurvivesRollingRestartsAndExplainsAFullOne(t *testing.T) {
	t.Parallel()
	nodetest.Run(t, 4, nil, func(t *testing.T, c *nodetest.Cluster) {
		var isSynchronized atomic.Bool
		configure := func(_ protocol.ValidatorID, options *node.Options) { options.IsClockSynchronized = isSynchronized.Load }
		load := nodetest.Load{Duration: 4 * time.Second, Interval: time.Second, Validators: c.ListValidators()}
		for _, id := range c.ListValidators() {
			c.Restart(id, configure)
			time.Sleep(10 * time.Second)
		}
		nodetest.RequireSettled(t, c.StartLoad(load)())
		for _, id := range c.ListValidators() {
			c.Kill(id)
		}
		c.Isolate()
		for _, id := range c.ListValidators() {
			c.Restart(id, configure)
		}
		time.Sleep(10 * time.Second)
		if !hasCause(t, c, 0, "trust_clock") {
			t.Error("the diagnosis does not name the unconfirmed clock")
		}
		isSynchronized.Store(true)
		time.Sleep(10 * time.Second)
		nodetest.RequireSettled(t, c.StartLoad(load)())
	})
}
