package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func (n *network) getConfigPath(id int) string {
	command := n.manifest.Validators[id].Command
	return command[len(command)-1]
}

func (n *network) listSegments(id int) []string {
	paths, err := filepath.Glob(n.manifest.Validators[id].DataDirectory + "/blocks/*.seg")
	require.NoError(n, err)
	return paths
}

func (n *network) signalValidators(signal syscall.Signal, ids ...int) {
	for _, id := range ids {
		require.NoError(n, syscall.Kill(n.manifest.Validators[id].PID, signal))
	}
}

// corruptLog flips one bit of each occurrence of content in the log of validator id.
func (n *network) corruptLog(id int, content []byte) {
	n.Helper()
	count := 0
	for _, path := range n.listSegments(id) {
		data := []byte(readText(n, path))
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(n, err)
		for offset := bytes.Index(data, content); offset >= 0; offset = bytes.Index(data, content) {
			data[offset] ^= 1
			_, err := file.WriteAt(data[offset:offset+1], int64(offset))
			require.NoError(n, err)
			count++
		}
		require.NoError(n, file.Close())
	}
	if count == 0 {
		n.Fatalf("the log of validator %d does not contain %x", id, content)
	}
}

func TestSecondProcessOnDataDirectoryIsRefused(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 1)
	config, err := node.ReadConfig(n.getConfigPath(0))
	require.NoError(t, err)
	config.PeerAddress, config.APIAddress = "127.0.0.1:0", "127.0.0.1:0"
	require.NoError(t, node.WriteConfig(n.getPath("second.json"), config))
	for _, command := range []string{"run", "recover --min-height 0 --accept-fork-risk"} {
		n.requireFailure("locked by another process", "node %s --config second.json", command)
	}
	n.requirePositions(n.sendTransfer(0, 1))
}

func TestFullDiskStopsValidatorWithCause(t *testing.T) {
	t.Parallel()
	const mountCommand = `mount -t tmpfs -o size=4m tmpfs "$0"`
	mountPoint := t.TempDir()
	if output, err := exec.Command("unshare", "-rm", "sh", "-c", mountCommand, mountPoint).CombinedOutput(); err != nil {
		t.Skipf("a small file system needs user and mount namespaces: %v: %s", err, output)
	}
	n := startDevnet(t, 4)
	holder := n.startProcess("namespace", "unshare", "-rm", "sh", "-c", mountCommand+` && mkdir "$0/data" && exec sleep 3600`, mountPoint)
	disk := fmt.Sprintf("/proc/%d/root%s", holder.PID(), mountPoint)
	waitUntil(t, func() error {
		_, err := os.Stat(disk + "/data")
		return err
	})
	n.killValidator(3)
	editConfig(t, n.getConfigPath(3), func(config *node.Config) { config.DataDirectory = disk + "/data" })
	process := n.restartValidator(3)
	outcome := n.sendTransfer(0, 1)
	n.requirePositions(outcome)

	if err := os.WriteFile(disk+"/padding", make([]byte, 4<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("filling the disk gave %v, expected ENOSPC", err)
	}
	waitForExit(t, process.PID())
	<-process.Exited
	if line := process.ReadLogTail(1); process.GetState().ExitCode() != 1 || !strings.Contains(line, "no space left on device") || !strings.Contains(line, disk) {
		t.Fatalf("%s with %q, expected status 1 with the path and the cause", process.GetState(), line)
	}
	require.NoError(t, os.Remove(disk+"/padding"))
	n.restartValidator(3)
	n.requirePositions(outcome, n.sendTransfer(1, 0))
}

func TestTornFinalWriteRecoversUnaided(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 4)
	first := n.sendTransfer(0, 1)
	n.requirePositions(first)
	// A crash during a block's write leaves the commit register below that block.
	directory := n.manifest.Validators[3].DataDirectory
	copyFiles(t, directory+"/commits.*", n.getPath("registers"))
	second := n.sendTransfer(1, 0)
	n.waitForHeight(second.Position.Height+3, n.urls[3])
	n.killValidator(3)
	segments := n.listSegments(3)
	last := segments[len(segments)-1]
	require.NoError(t, errors.Join(os.Truncate(last, int64(len(strings.TrimRight(readText(t, last), "\x00"))-100)),
		os.Remove(directory+"/commits.0"), os.Remove(directory+"/commits.1")))
	copyFiles(t, n.getPath("registers/*"), directory)

	process := n.restartValidator(3)
	n.requirePositions(first, second)
	// Without validator 0, a quorum needs validator 3.
	n.stopUsingValidator(0)
	n.requirePositions(n.sendTransfer(1, 2))
	n.verifyLedger()
	if log := readText(t, process.LogPath); strings.Contains(log, "damaged") {
		t.Errorf("a torn write was taken for damage:\n%s", log)
	}
}

func TestDamagedRecordIsNeverServedAndIsFetchedAgain(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 4)
	transfer := newTransfer(0, 1, 1)
	transfer.Reference = []byte("invoice 2027-0001")
	outcome, err := n.newSigningClient(0, protocol.RolePayment).Send(newContext(t), transfer)
	require.NoError(t, err)
	n.waitForEpochs(outcome.Position.Height, 2)
	block, err := n.newReader(n.urls[3]).GetBlock(newContext(t), outcome.Position.Height)
	require.NoError(t, err)
	_, transferBody := n.fetchURL(fmt.Sprintf("%s/v1/transfers/0/%s", n.urls[3], transfer.ID))
	// A replacement's certificate may have other signers, so only the block's header is compared.
	expectedTexts := map[string]string{
		fmt.Sprintf("%s/v1/transfers/0/%s", n.urls[3], transfer.ID): transferBody,
		fmt.Sprintf("%s/v1/blocks/%d", n.urls[3], block.Height):     block.Header.EntriesRoot.String(),
	}
	corruptRecords := func() {
		n.corruptLog(3, transfer.Reference)
		n.corruptLog(3, block.Header.EntriesRoot[:])
	}
	requireRefusalUntilPeersResume := func() {
		for url := range expectedTexts {
			if status, body := n.fetchURL(url); status != http.StatusServiceUnavailable {
				t.Errorf("%s gave %d %s, expected 503", url, status, body)
			}
		}
		n.signalValidators(syscall.SIGCONT, 0, 1, 2)
		for url, expected := range expectedTexts {
			n.waitForResponse(url, http.StatusOK, expected)
		}
		n.waitForResponse(n.urls[3]+"/metrics", http.StatusOK, "\ndovetail_damaged_records 0")
	}

	n.signalValidators(syscall.SIGSTOP, 0, 1, 2)
	corruptRecords()
	requireRefusalUntilPeersResume()

	// The same damage, found by the replay at start-up.
	n.killValidator(3)
	n.signalValidators(syscall.SIGSTOP, 0, 1, 2)
	corruptRecords()
	n.restartValidator(3)
	n.waitForResponse(n.urls[3]+"/healthz", http.StatusOK, "ok")
	requireRefusalUntilPeersResume()
	n.requirePositions(outcome, n.sendTransfer(1, 0))
	n.verifyLedger()
}

func TestLedgerHaltedByEmptyDisksSaysWhyAndResumesAfterRecovery(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 4)
	outcome := n.sendTransfer(0, 1)
	n.requirePositions(outcome)
	n.killValidator(2)
	n.killValidator(3)
	for id := 2; id <= 3; id++ {
		require.NoError(t, os.RemoveAll(n.manifest.Validators[id].DataDirectory))
		n.requireFailure("has no ledger", "node recover --config %s --min-height 0 --accept-fork-risk", n.getConfigPath(id))
		n.requireFailure("has passed", "node init --config %s --launch-date 2020-01-01", n.getConfigPath(id))
		n.restartValidator(id)
	}
	n.waitForStatusText(n.urls[0], "NOT ADVANCING", "100.0% reachable", "empty data directory")
	haltedHeight := n.getStatus(n.urls[0]).Height
	for id := 2; id <= 3; id++ {
		n.waitForStatusText(n.urls[id], "NOT ADVANCING", "the data directory began empty")
		n.waitForResponse(n.urls[id]+"/readyz", http.StatusServiceUnavailable, "catching_up")
	}

	// The empty state outlasts a restart, and the validator has fetched the blocks that its peers hold.
	const recoverCommand = "node recover --config %s --min-height %d --accept-fork-risk"
	n.killValidator(2)
	n.restartValidator(2)
	n.waitForStatusText(n.urls[2], "the data directory began empty")
	n.waitForResponse(fmt.Sprintf("%s/v1/blocks/%d", n.urls[2], haltedHeight), http.StatusOK, "")
	n.killValidator(2)
	n.requireFailure("--accept-fork-risk", "node recover --config %s --min-height %d", n.getConfigPath(2), haltedHeight)
	n.requireFailure("min-height", "node recover --config %s --accept-fork-risk", n.getConfigPath(2))
	n.requireFailure("nothing was authorized", recoverCommand, n.getConfigPath(2), haltedHeight+2)
	n.restartValidator(2)
	n.waitForStatusText(n.urls[2], "the data directory began empty")
	n.killValidator(2)
	if height := n.getStatus(n.urls[0]).Height; height != haltedHeight {
		t.Fatalf("height went from %d to %d without a quorum", haltedHeight, height)
	}
	var recovered struct{ Height uint64 }
	if n.runJSON(&recovered, recoverCommand, n.getConfigPath(2), haltedHeight); recovered.Height < outcome.Position.Height {
		t.Errorf("recovered at height %d, expected at least %d", recovered.Height, outcome.Position.Height)
	}
	n.restartValidator(2)
	// Validator 3 needs no recovery command once the others certify a block.
	n.requirePositions(outcome, n.sendTransfer(1, 0))
	n.waitForStatusText(n.urls[3], "3, voting")
	n.verifyLedger()
}
