package node_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// hangingDisk makes the next sync of a vote record take a minute, once isHung is set.
type hangingDisk struct {
	vfs.FS
	isHung *atomic.Bool
}

type hangingFile struct {
	vfs.File
	isHung *atomic.Bool
}

func (d hangingDisk) Open(path string) (vfs.File, error) {
	file, err := d.FS.Open(path)
	if err != nil || !strings.Contains(path, "/votes") {
		return file, err
	}
	return hangingFile{file, d.isHung}, nil
}

func (f hangingFile) Sync() error {
	if f.isHung.Swap(false) {
		time.Sleep(time.Minute)
	}
	return f.File.Sync()
}

func getHealthError(t *testing.T, c *nodetest.Cluster, id protocol.ValidatorID) error {
	return c.Endpoints[id].Get(t.Context(), "/healthz", nil, new(struct{}))
}

func TestDiagnosisNamesAHungDisk(t *testing.T) {
	t.Parallel()
	nodetest.Run(t, 4, nil, func(t *testing.T, c *nodetest.Cluster) {
		const cause = "A sync of this validator's data_directory has not returned"
		var isHung atomic.Bool
		c.Restart(0, func(_ protocol.ValidatorID, options *node.Options) { options.FS = hangingDisk{vfs.OS{}, &isHung} })
		time.Sleep(10 * time.Second)
		c.Kill(3)
		isHung.Store(true)
		time.Sleep(30 * time.Second)
		if isNamed, isPeerNamed := hasCause(t, c, 0, cause), hasCause(t, c, 1, cause); !isNamed || isPeerNamed {
			t.Errorf("the hung disk is named: %t, and a healthy one: %t; expected true and false", isNamed, isPeerNamed)
		}
		time.Sleep(10 * time.Second)
		if getHealthError(t, c, 0) == nil || getHealthError(t, c, 1) != nil {
			t.Errorf("/healthz gives %v with the hung disk and %v without, expected an error only with it", getHealthError(t, c, 0), getHealthError(t, c, 1))
		}
		if time.Sleep(time.Minute); hasCause(t, c, 0, cause) || getHealthError(t, c, 0) != nil {
			t.Error("the disk is named, or /healthz fails, after its sync has returned")
		}
	})
}

func TestKeyFileThatArrivesAfterItsBoundaryEndsTheHalt(t *testing.T) {
	t.Parallel()
	spec := devnet.NewSpec(4)
	spec.Parameters.EpochRounds = shortEpochRounds
	nodetest.RunSpec(t, spec, nil, func(t *testing.T, c *nodetest.Cluster) {
		s, builder := newSyncTest(t, c), ledgertest.Builder{T: t, Secrets: c.Secrets, NetworkHash: c.Network}
		builder.SetSeed(1)
		s.Kill(2)
		pattern := filepath.Join(s.GetConfig(1).KeyDirectory, "validator-*.key")
		oldPath, latePath := require.Value(filepath.Glob(pattern))[0], filepath.Join(t.TempDir(), "late")
		s.settleRotation(&builder, 1, false)
		newPath := slices.DeleteFunc(require.Value(filepath.Glob(pattern)), func(path string) bool { return path == oldPath })[0]
		require.NoError(t, os.Rename(newPath, latePath))
		time.Sleep(4 * shortEpochRounds * nodetest.RoundInterval)
		haltHeight := s.GetStatus(0).Height
		if time.Sleep(10 * time.Second); s.GetStatus(0).Height > haltHeight {
			t.Fatal("the ledger advances without the new key")
		}
		require.NoError(t, os.Rename(latePath, newPath))
		if time.Sleep(30 * time.Second); s.GetStatus(0).Height == haltHeight {
			t.Error("the ledger is still halted 30 s after the key file has arrived")
		}
	})
}

// The quorum needs validator 1, whose key directory also has a file that others may read.
func TestInvalidKeyFileHidesNoOtherKey(t *testing.T) {
	t.Parallel()
	for name, isKeyLate := range map[string]bool{"timely key": false, "late key": true} {
		t.Run(name, func(t *testing.T) {
			spec := devnet.NewSpec(4)
			spec.Parameters.EpochRounds = shortEpochRounds
			nodetest.RunSpec(t, spec, nil, func(t *testing.T, c *nodetest.Cluster) {
				const cause, rotationTime = "The key directory has an invalid file", 4 * shortEpochRounds * nodetest.RoundInterval
				s, builder := newSyncTest(t, c), ledgertest.Builder{T: t, Secrets: c.Secrets, NetworkHash: c.Network}
				builder.SetSeed(1)
				s.Kill(2)
				pattern := filepath.Join(s.GetConfig(1).KeyDirectory, "validator-*.key")
				oldPath := require.Value(filepath.Glob(pattern))[0]
				require.NoError(t, os.Chmod(oldPath, 0o644))
				s.settleRotation(&builder, 1, false)
				if isKeyLate {
					newPath := slices.DeleteFunc(require.Value(filepath.Glob(pattern)), func(path string) bool { return path == oldPath })[0]
					require.NoError(t, os.Rename(newPath, newPath+".late"))
					time.Sleep(rotationTime)
					require.NoError(t, os.Rename(newPath+".late", newPath))
				}
				time.Sleep(rotationTime)
				if blockCount, _ := s.MeasureBlockGaps(0, 10*time.Second); blockCount == 0 || !hasCause(t, c, 1, cause) {
					t.Errorf("%d blocks follow the rotation, and the file is named: %t; expected some and true", blockCount, hasCause(t, c, 1, cause))
				}
				require.NoError(t, os.Chmod(oldPath, 0o600))
				if time.Sleep(10 * time.Second); hasCause(t, c, 1, cause) {
					t.Error("the file is named after its repair")
				}
			})
		})
	}
}

// Validator 3, with 20% of stake, is down. The restarted validator has under a third.
func TestRestartOfANeededValidatorWaitsOutNoTimer(t *testing.T) {
	t.Parallel()
	nodetest.Run(t, 4, nil, func(t *testing.T, c *nodetest.Cluster) {
		c.Kill(3)
		time.Sleep(20 * time.Second)
		c.Restart(2, nil)
		if _, gap := c.MeasureBlockGaps(0, 15*time.Second); gap > 2*nodetest.RoundInterval {
			t.Errorf("the longest gap is %v, expected at most two rounds", gap)
		}
	})
}
