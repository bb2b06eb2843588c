package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/internal/validator/archive/archivetest"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// restartWithArchive restarts a validator with config as its archive, after edit has had its data directory.
func (n *network) restartWithArchive(id int, config *archive.Config, edit func(dataDirectory string)) {
	n.Helper()
	n.killValidator(id)
	command := n.manifest.Validators[id].Command
	path := command[slices.Index(command, "--config")+1]
	settings := require.Value(node.ReadConfig(path))
	settings.Archive = config
	require.NoError(n, node.WriteConfig(path, settings))
	edit(settings.DataDirectory)
	n.restartValidator(id)
}

func (n *network) waitForMetric(id int, series string, isMet func(value float64) bool) {
	n.Helper()
	n.waitForHeight(1, n.urls[id])
	waitUntil(n, func() error {
		if value := n.scrapeMetrics(n.urls[id])[series]; !isMet(value) {
			return fmt.Errorf("validator %d has %s %v", id, series, value)
		}
		return nil
	})
}

// With scripts/run-with-s3 the archives are in S3-compatible storage.
func TestValidatorsServeAndRestoreArchivedHistory(t *testing.T) {
	t.Parallel()
	n := &network{shell: newShell(t)}
	n.checkLogsAtEnd()
	n.getFirmDirectory = func(firm protocol.FirmID) string { return devnet.GetFirmDirectory(n.getPath("net"), firm) }
	n.runUp("--validators 4 --round-interval 100ms --epoch-rounds 6")
	outcomes := []client.Outcome{n.sendTransfer(0, 1), n.sendTransfer(1, 0), n.sendTransfer(0, 2)}
	lastHeight := outcomes[2].Position.Height
	describeHistory := func(url string) string {
		return n.run("account statement F0-0 --to-height %d --node %s", lastHeight, url) + n.run("transfer feed --firm 0 --node %s", url)
	}
	n.requirePositions(outcomes...)
	expected := describeHistory(n.urls[0])
	requireHistory := func() {
		t.Helper()
		for id, url := range n.urls {
			n.waitForMetric(id, "dovetail_missing_history_height", func(height float64) bool { return height == 0 })
			if actual := describeHistory(url); actual != expected {
				t.Fatalf("validator %d shows:\n%s\nexpected:\n%s", id, actual, expected)
			}
		}
		n.requirePositions(outcomes...)
	}

	// Validators 0 and 1 share an archive, and each other one has its own.
	configs := []*archive.Config{archivetest.NewConfig(t), nil, archivetest.NewConfig(t), archivetest.NewConfig(t)}
	configs[1] = configs[0]
	for id, config := range configs {
		config.LocalBlocks = 16
		n.restartWithArchive(id, config, func(string) {})
		n.waitForHeight(lastHeight, n.urls[id])
	}
	for id := range configs {
		n.waitForMetric(id, "dovetail_history_floor_height", func(height float64) bool { return uint64(height) >= lastHeight })
	}
	requireHistory()
	n.run("transfer receipt --firm 0 %s --genesis %s --node %s --out receipt.json", outcomes[0].ID, n.genesisPath, n.urls[0])
	n.verifyLedger()
	n.run("verify receipt receipt.json --genesis public.json --node %s", n.urls[1])
	n.auditLedger()

	// One validator loses its archive, and another its disk. Their peers have the old blocks only in their archives.
	configs[2] = archivetest.NewConfig(t)
	n.restartWithArchive(2, configs[2], func(directory string) { require.NoError(t, os.RemoveAll(filepath.Join(directory, "index"))) })
	n.waitForMetric(2, "dovetail_archive_uploaded_objects_total", func(count float64) bool { return count > 0 })
	n.restartWithArchive(1, configs[1], func(directory string) { require.NoError(t, os.RemoveAll(directory)) })
	outcomes = append(outcomes, n.sendTransfer(2, 3))
	n.requirePositions(outcomes[3])
	requireHistory()
}
