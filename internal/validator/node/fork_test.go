package node_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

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
				intact, snapshots := []protocol.ValidatorID{5, 6}, make(map[protocol.ValidatorID]string)
				for _, id := range c.ListValidators(intact...) {
					c.Kill(id)
					snapshots[id] = filepath.Join(t.TempDir(), "data")
					require.NoError(t, os.CopyFS(snapshots[id], os.DirFS(c.GetConfig(id).DataDirectory)))
				}
				for id := range snapshots {
					c.Restart(id, nil)
				}
				c.Isolate()
				time.Sleep(test.lostDuration)
				for _, id := range c.ListValidators() {
					c.Kill(id)
				}
				for id, snapshot := range snapshots {
					c.GetConfig(id).DataDirectory = snapshot
					c.Restart(id, nil)
				}
				c.Isolate()
				time.Sleep(test.otherDuration)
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
