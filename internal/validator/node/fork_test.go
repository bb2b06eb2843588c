package node_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// forkLedger returns the validators other than intact to a snapshot, and leaves intact stopped. hashes has their blocks from height 1 on.
func forkLedger(t *testing.T, c *nodetest.Cluster, intact []protocol.ValidatorID, runLostHistory func(), otherDuration time.Duration) (hashes []protocol.Hash) {
	snapshots := make(map[protocol.ValidatorID]string)
	for _, id := range c.ListValidators(intact...) {
		c.Kill(id)
		snapshots[id] = filepath.Join(t.TempDir(), "data")
		require.NoError(t, os.CopyFS(snapshots[id], os.DirFS(c.GetConfig(id).DataDirectory)))
	}
	for id := range snapshots {
		c.Restart(id, nil)
	}
	c.Isolate()
	runLostHistory()
	for height := range c.GetStatus(intact[0]).Height {
		hashes = append(hashes, c.GetBlock(intact[0], height+1).Hash)
	}
	for _, id := range c.ListValidators() {
		c.Kill(id)
	}
	for id, snapshot := range snapshots {
		c.GetConfig(id).DataDirectory = snapshot
		c.Restart(id, nil)
	}
	c.Isolate()
	time.Sleep(otherDuration)
	return hashes
}

func findForkHeight(c *nodetest.Cluster, hashes []protocol.Hash) (height uint64) {
	for height = 1; c.GetBlock(0, height).Hash == hashes[height-1]; {
		height++
	}
	return height
}

// Five of seven validators return to a snapshot. The other two must report the fork, and keep running.
func TestIntactValidatorsReportAForkAndImportNoCheckpoint(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		lostDuration, otherDuration time.Duration
		minCheckpointLead           uint64
	}{
		"without a checkpoint":  {20 * time.Second, 80 * time.Second, 0},
		"with a checkpoint":     {20 * time.Second, 80 * time.Second, 2 * shortEpochRounds},
		"shorter other history": {80 * time.Second, 20 * time.Second, 0},
	} {
		t.Run(name, func(t *testing.T) {
			spec := devnet.NewSpec(7)
			spec.Parameters.EpochRounds = shortEpochRounds
			nodetest.RunSpec(t, spec, nil, func(t *testing.T, c *nodetest.Cluster) {
				intact := []protocol.ValidatorID{5, 6}
				forkLedger(t, c, intact, func() { time.Sleep(test.lostDuration) }, test.otherDuration)
				for _, id := range intact {
					c.Restart(id, func(_ protocol.ValidatorID, options *node.Options) {
						options.MinCheckpointLead = test.minCheckpointLead
					})
				}
				time.Sleep(30 * time.Second)
				for _, id := range intact {
					var diagnosis client.Diagnosis
					require.NoError(t, c.Endpoints[id].Get(t.Context(), "/v1/diagnosis", nil, &diagnosis))
					if diagnosis.Fork == nil {
						t.Errorf("validator %d reports no fork: %q", id, diagnosis.Causes)
					}
				}
			})
		})
	}
}

func TestForkIsReportedWhileTheOtherSideServesNoBlockToCompare(t *testing.T) {
	t.Parallel()
	const intact, noHolder protocol.ValidatorID = 3, 99
	spec := devnet.NewSpec(4)
	spec.Parameters.EpochRounds = shortEpochRounds
	nodetest.RunSpec(t, spec, nil, func(t *testing.T, c *nodetest.Cluster) {
		hashes := forkLedger(t, c, []protocol.ValidatorID{intact}, func() { time.Sleep(20 * time.Second) }, 100*time.Second)
		forkHeight, log := findForkHeight(c, hashes), newMessageCounter(t)
		c.Restart(intact, func(_ protocol.ValidatorID, options *node.Options) {
			options.MinCheckpointLead, options.Logger = 2*shortEpochRounds, slog.New(log)
			options.WrapTransport = func(inner transport.Messenger) transport.Messenger {
				return &holderFilter{Messenger: inner, holder: noHolder, lastHeight: uint64(len(hashes)) + 4}
			}
		})
		time.Sleep(2 * time.Minute)
		if !hasCause(t, c, intact, "or below: a certified checkpoint") || c.ReadMetric(intact, "dovetail_fork_height") < float64(forkHeight) {
			t.Errorf("validator %d reports no upper bound of the fork at height %d", intact, forkHeight)
		}
		if count := log.getCount("checkpoint download started"); count != 1 {
			t.Errorf("%d imports started, expected 1", count)
		}
		c.Restart(intact, nil)
		time.Sleep(30 * time.Second)
		if actual := c.ReadMetric(intact, "dovetail_fork_height"); actual != float64(forkHeight) {
			t.Errorf("the fork height is %v once peers serve their blocks, expected %d", actual, forkHeight)
		}
		if lastHeight := uint64(len(hashes)); c.GetBlock(intact, lastHeight).Hash != hashes[lastHeight-1] {
			t.Errorf("validator %d has lost its block %d", intact, lastHeight)
		}
	})
}

func TestForkHeightIsExactIfTheLocalBlocksAreUnreadable(t *testing.T) {
	t.Parallel()
	const intact = syncingValidator
	spec := devnet.NewSpec(4)
	spec.Parameters.EpochRounds = shortEpochRounds
	nodetest.RunSpec(t, spec, nil, func(t *testing.T, c *nodetest.Cluster) {
		config, directory := c.GetConfig(intact), t.TempDir()
		config.Archive = &archive.Config{Directory: filepath.Join(directory, "archive"), KeyFile: filepath.Join(directory, "key")}
		require.NoError(t, os.WriteFile(config.Archive.KeyFile, []byte(strings.Repeat("5a", 32)), 0o600))
		require.NoError(t, os.Mkdir(config.Archive.Directory, 0o700))
		// A sync from a checkpoint leaves the older blocks only in the archive.
		syncEmptyDisk := func() {
			s := newSyncTest(t, c)
			time.Sleep(time.Minute)
			c.Kill(intact)
			require.NoError(t, os.RemoveAll(config.DataDirectory))
			c.Isolate()
			s.withholdCatchUp()
			s.startOnDisk(vfs.OS{})
			s.waitUntilCurrent()
			s.waitForMessage("history is complete")
		}
		forkHeight := findForkHeight(c, forkLedger(t, c, []protocol.ValidatorID{intact}, syncEmptyDisk, 100*time.Second))
		require.NoError(t, os.RemoveAll(config.Archive.Directory))
		c.Restart(intact, nil)
		time.Sleep(30 * time.Second)
		if floorHeight := c.ReadMetric(intact, "dovetail_history_floor_height"); floorHeight <= float64(forkHeight) {
			t.Fatalf("the floor is %v, expected it above the fork at height %d", floorHeight, forkHeight)
		}
		if actual := c.ReadMetric(intact, "dovetail_fork_height"); actual != float64(forkHeight) {
			t.Errorf("the fork height is %v, expected %d", actual, forkHeight)
		}
	})
}

func TestWrongHashInTheBlockTableIsNoFork(t *testing.T) {
	t.Parallel()
	nodetest.Run(t, 4, nil, func(t *testing.T, c *nodetest.Cluster) {
		time.Sleep(5 * time.Second)
		c.Kill(2)
		c.Kill(3)
		time.Sleep(5 * time.Second)
		file := require.Value(vfs.OS{}.Open(filepath.Join(c.GetConfig(0).DataDirectory, "index", "blocks")))
		defer file.Close()
		// The row starts with the block's hash, and Write gives it a valid checksum.
		blocks, row, headIndex := store.Table{File: file, RowBytes: 128}, make([]byte, 128), c.GetStatus(0).Height-1
		require.NoError(t, blocks.Read(headIndex, row))
		row[0] ^= 1
		require.NoError(t, blocks.Write(headIndex, row))
		time.Sleep(time.Minute)
		if height := c.ReadMetric(0, "dovetail_fork_height"); height != 0 {
			t.Errorf("the fork height is %v, expected 0", height)
		}
	})
}
