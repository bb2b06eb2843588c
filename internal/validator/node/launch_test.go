package node_test

import (
	"os"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
)

func TestHostThatIsInitializedAfterTheLaunchCountsAsEmpty(t *testing.T) {
	t.Parallel()
	nodetest.Run(t, 4, nil, func(t *testing.T, c *nodetest.Cluster) {
		c.Kill(2)
		c.Kill(3)
		c.Isolate()
		// The host is rebuilt on the launch date, with keys from a backup that has no marker.
		config := *c.GetConfig(3)
		require.NoError(t, os.RemoveAll(config.DataDirectory))
		require.NoError(t, node.InitBeforeLaunch(config, c.Secrets.Genesis, time.Now(), time.Now()))
		time.Sleep(10 * time.Second)
		haltedHeight := c.GetStatus(0).Height
		// The state outlasts a restart.
		for range 2 {
			c.Restart(3, nil)
			if time.Sleep(time.Minute); c.GetStatus(0).Height != haltedHeight {
				t.Fatal("a validator that has lost its votes completed the quorum")
			}
		}
		c.Restart(2, nil)
		time.Sleep(time.Minute)
		c.Kill(1)
		if blockCount, _ := c.MeasureBlockGaps(0, time.Minute); blockCount < 10 {
			t.Errorf("%d blocks were certified with its vote after its recovery, expected at least 10", blockCount)
		}
	})
}

func TestValidatorThatStartsAfterTheLaunchCompletesAQuorum(t *testing.T) {
	t.Parallel()
	nodetest.Run(t, 4, nil, func(t *testing.T, c *nodetest.Cluster) {
		c.Kill(2)
		c.Kill(3)
		c.Isolate()
		// This gives the directories of a "node init" that was run an hour before block 1.
		config, initTime := *c.GetConfig(3), time.Now().Add(-time.Hour)
		require.NoError(t, os.RemoveAll(config.DataDirectory))
		require.NoError(t, node.InitBeforeLaunch(config, c.Secrets.Genesis, initTime, initTime))
		time.Sleep(10 * time.Second)
		// The state outlasts a restart.
		for range 2 {
			c.Restart(3, nil)
			if blockCount, _ := c.MeasureBlockGaps(0, time.Minute); blockCount < 10 {
				t.Fatalf("%d blocks were certified with 77%% of stake connected, expected at least 10", blockCount)
			}
		}
	})
}
