package e2e

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

var storedReleaseDirectories = flag.String("stored-releases", "", "comma-separated absolute paths of outputs of scripts/build-previous-release, whose stored networks are then upgraded")

// activateNextVersion returns once the version after current applies.
func (n *network) activateNextVersion(current protocol.Version, approvers ...protocol.FirmID) {
	n.Helper()
	n.waitForStatusText(n.urls[0], fmt.Sprintf("version %s; 100.0%% of stake is ready for version %s", current, current.Next()))
	var activation client.Outcome
	n.runJSON(&activation, "%s --node %s", n.prepareActivation(current.Next(), approvers...), n.urls[0])
	n.waitForEpochs(activation.Position.Height, 2)
	for _, path := range require.Value(filepath.Glob(n.getPath("activation.*"))) {
		require.NoError(n, os.Remove(path))
	}
}

func TestStoredNetworkOfEachReleaseReachesTheLatestVersion(t *testing.T) {
	if *storedReleaseDirectories == "" {
		t.Skip("-stored-releases is not set")
	}
	for directory := range strings.SplitSeq(*storedReleaseDirectories, ",") {
		t.Run(filepath.Base(directory), func(t *testing.T) {
			t.Parallel()
			n := &network{shell: newShell(t), upBinary: filepath.Join(directory, "dovetail")}
			n.checkLogsAtEnd()
			n.getFirmDirectory = func(firm protocol.FirmID) string { return devnet.GetFirmDirectory(n.getPath("net"), firm) }
			n.runUp("--validators 4 " + fastTiming)
			outcomes := []client.Outcome{n.sendTransfer(0, 1)}
			n.waitForEpochs(outcomes[0].Position.Height, 2)
			for id := range n.manifest.Validators {
				n.killValidator(id)
			}
			for id := range n.manifest.Validators {
				n.replaceRelease(id, *binary)
			}
			for id := range n.manifest.Validators {
				n.waitUntilVoting(id)
			}
			for version := require.Value(n.newReader(n.urls[0]).GetVersions(newContext(t))).Active; version != protocol.GetLatestVersion(); version = version.Next() {
				outcomes = append(outcomes, n.sendTransfer(0, 1))
				n.activateNextVersion(version, 0, 1, 2)
			}
			outcomes = append(outcomes, n.sendTransfer(0, 1))
			n.requirePositions(outcomes...)
			for _, url := range n.urls {
				if versions := require.Value(n.newReader(url).GetVersions(newContext(t))); versions.Active != protocol.GetLatestVersion() {
					t.Errorf("%s has version %s, expected %s", url, versions.Active, protocol.GetLatestVersion())
				}
			}
			n.verifyLedger()
			n.auditLedger()
		})
	}
}
