package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet/cluster"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestBothReleasesLoadEachOthersCheckpoints(t *testing.T) {
	if *previousReleaseDirectory == "" {
		t.Skip("-previous-release is not set")
	}
	// Catch-up runs during the search for a checkpoint, which takes one or more polls of 500 ms and ends without a download
	// once the head is within 256 blocks of it. Catch-up executes about 200 of these blocks a second.
	const blockCount, transferCount = 2000, 40_000
	directory, reservation := t.TempDir(), reserveAddresses(t, 4)
	getPath := func(id int, name string) string { return filepath.Join(directory, fmt.Sprintf("%d-%s", id, name)) }
	secrets, genesisPath := generateHistoryNetwork(reservation.Addresses, protocol.Version2), filepath.Join(directory, "genesis.json")
	generateHistory(t, secrets, getPath(0, "data"), blockCount, transferCount)
	require.NoError(t, secrets.WriteGenesis(genesisPath))
	for id := range 2 {
		require.NoError(t, errors.Join(secrets.WriteKeyDirectory(getPath(id, "keys"), protocol.ValidatorID(id)), node.WriteConfig(getPath(id, "config.json"), node.Config{
			GenesisFile: genesisPath, KeyDirectory: getPath(id, "keys"), DataDirectory: getPath(id, "data"), PeerAddress: reservation.Addresses[id], APIAddress: reservation.Addresses[2+id],
		})))
	}
	reservation.Release()
	startCount := 0
	// runUntilLogged also requires that the validator has found no damage.
	runUntilLogged := func(id int, binaryPath string, messages ...string) *cluster.Process {
		startCount++
		logPath := getPath(id, fmt.Sprint(startCount, ".log"))
		process := require.Value(cluster.StartProcess([]string{binaryPath, "node", "run", "--config", getPath(id, "config.json")}, logPath))
		t.Cleanup(func() { process.Stop(stepTimeout) })
		for deadline := time.Now().Add(stepTimeout); len(messages) > 0; time.Sleep(50 * time.Millisecond) {
			log := string(require.Value(os.ReadFile(logPath)))
			if time.Now().After(deadline) || strings.Contains(log, "damaged") {
				t.Fatalf("start %d logs:\n%s\nexpected %q and no damage", startCount, log, messages[0])
			}
			if strings.Contains(log, messages[0]) {
				messages = messages[1:]
			}
		}
		return process
	}
	previousBinary, syncMessages := filepath.Join(*previousReleaseDirectory, "dovetail"), []string{"checkpoint download finished", "history download finished"}
	current := runUntilLogged(0, *binary, "validator started")
	previous := runUntilLogged(1, previousBinary, syncMessages...)

	current.Stop(stepTimeout)
	require.NoError(t, os.RemoveAll(getPath(0, "data")))
	current = runUntilLogged(0, *binary, syncMessages...)

	// The upgraded validator serves the change log that the previous release wrote.
	current.Stop(stepTimeout)
	previous.Stop(stepTimeout)
	require.NoError(t, os.RemoveAll(getPath(0, "data")))
	runUntilLogged(1, *binary, "validator started")
	runUntilLogged(0, *binary, syncMessages...)
}
