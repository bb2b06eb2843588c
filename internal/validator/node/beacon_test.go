package node_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
)

func TestRestartKeepsTheSeedAndTheNameOfALostBeaconKey(t *testing.T) {
	t.Parallel()
	const epochRounds = 16
	spec := devnet.NewSpec(4)
	spec.Parameters.EpochRounds = epochRounds
	nodetest.RunSpec(t, spec, nil, func(t *testing.T, c *nodetest.Cluster) {
		restartWithoutShares := func() {
			for _, id := range c.ListValidators() {
				c.Kill(id)
				for _, path := range require.Value(filepath.Glob(filepath.Join(c.GetConfig(id).KeyDirectory, "beacon-*"))) {
					require.NoError(t, os.Remove(path))
				}
			}
			for _, id := range c.ListValidators() {
				c.Restart(id, nil)
			}
			c.Isolate()
		}
		for c.GetStatus(0).Height < epochRounds-4 {
			time.Sleep(time.Second)
		}
		restartWithoutShares()
		time.Sleep(time.Minute)
		if height := c.GetStatus(0).Height; height != 2*epochRounds {
			t.Errorf("height is %d, expected %d: the end of the epoch whose seed was known before the restart", height, 2*epochRounds)
		}

		restartWithoutShares()
		time.Sleep(15 * time.Second)
		var diagnosis client.Diagnosis
		require.NoError(t, c.Endpoints[0].Get(t.Context(), "/v1/diagnosis", nil, &diagnosis))
		if expected := "lacks its seed from beacon key " + diagnosis.Beacon.KeyHash.String(); !strings.Contains(fmt.Sprint(diagnosis.Causes), expected) {
			t.Errorf("causes are %q, expected %q", diagnosis.Causes, expected)
		}
	})
}
