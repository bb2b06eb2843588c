package e2e

import (
	"encoding/json"
	"net"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// stopUp sends signal to 'devnet up', which must end all of its validators and then exit with status 0.
func (n *network) stopUp(signal syscall.Signal) {
	n.Helper()
	n.up.Signal(signal)
	waitForExit(n, n.up.PID())
	<-n.up.Exited
	if state := n.up.GetState(); !state.Success() {
		n.Fatalf("devnet up ended with %s, expected status 0", state)
	}
	written, err := devnet.ReadManifest(n.getPath("net"))
	require.NoError(n, err)
	for id, validator := range written.Validators {
		if isRunning(validator.PID) {
			n.Fatalf("validator %d outlived devnet up", id)
		}
	}
}

func TestDevnetSurvivesKillAndResumesSameLedger(t *testing.T) {
	require.KeepInShortMode(t)
	t.Parallel()
	n := startDevnet(t, 4)
	var outcomes [4]client.Outcome
	outcomes[0] = n.sendTransfer(0, 1)
	n.run("transfer send --devnet net --from F2-3 --to F3-3 --currency USD --amount 1250")
	n.requireFailure("already running", "devnet up --dir net")

	n.killValidator(0)
	outcomes[1] = n.sendTransfer(1, 2)
	n.waitForHeight(outcomes[1].Position.Height+3, n.urls[1:]...)
	if _, err := n.newClient(client.Config{URLs: n.urls[:1], ReadAttempts: 1}).GetStatus(newContext(t)); err == nil || n.up.GetState() != nil {
		t.Fatal("expected devnet up to keep running without restarting validator 0")
	}
	restarted := n.restartValidator(0)
	n.requirePositions(outcomes[:2]...)

	// Without validator 1, a quorum needs the restarted validator.
	n.killValidator(1)
	outcomes[2] = n.sendTransfer(2, 3)
	head, urls := n.getStatus(n.urls[2]), n.urls
	require.NoError(t, syscall.Kill(n.manifest.Validators[3].PID, syscall.SIGSTOP))
	restarted.Stop(stepTimeout)
	n.stopUp(syscall.SIGTERM)

	n.requireFailure("has 4", "devnet up --dir net --validators 5")
	n.runUp("--validators 4")
	if block, err := n.newReader(n.urls[2]).GetBlock(newContext(t), head.Height); err != nil || block.Hash != head.BlockHash || !slices.Equal(urls, n.urls) {
		t.Fatalf("after resuming: block %+v (error %v) at %v, expected hash %s at %v", block, err, n.urls, head.BlockHash, urls)
	}
	outcomes[3] = n.sendTransfer(3, 0)
	n.requirePositions(outcomes[:]...)
	if balance := n.getBalance(n.urls[1], protocol.NewAccountID(3, 3)); balance != devnet.InitialBalance+1250 {
		t.Errorf("balance is %d, expected %d", balance, devnet.InitialBalance+1250)
	}
	n.verifyLedger()
	n.stopUp(syscall.SIGINT)
}

func TestValidatorsEndWithKilledParent(t *testing.T) {
	t.Parallel()
	for _, validatorCount := range []int{1, 2} {
		n := startDevnet(t, validatorCount)
		outcome := n.sendTransfer(0, 1)
		n.up.Signal(syscall.SIGKILL)
		<-n.up.Exited
		for _, validator := range n.manifest.Validators {
			waitForExit(t, validator.PID)
		}
		n.runUp("")
		n.requirePositions(outcome, n.sendTransfer(1, 0))
		n.stopUp(syscall.SIGTERM)
	}
}

func TestDevnetReportsTakenPortAndLeavesNoProcess(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 2)
	n.stopUp(syscall.SIGTERM)
	listener, err := net.Listen("tcp", strings.TrimPrefix(n.urls[1], "http://"))
	require.NoError(t, err)
	defer listener.Close()
	n.requireFailure("address already in use", "devnet up --dir net")
	written, err := devnet.ReadManifest(n.getPath("net"))
	require.NoError(t, err)
	if isRunning(written.Validators[0].PID) {
		t.Error("validator 0 outlived the failed start")
	}
}

func TestDevnetKeepsUnrelatedFiles(t *testing.T) {
	s := newShell(t)
	require.NoError(t, os.MkdirAll(s.getPath("validators/notes"), 0o755))
	s.requireFailure("not a development network", "devnet up --dir .")
	s.requireFailure("--validators is 0", "devnet up --dir net --validators 0")
	if _, err := os.Stat(s.getPath("validators/notes")); err != nil {
		t.Error(err)
	}
}

func TestDemoShowsEveryRoundAndVerifies(t *testing.T) {
	require.KeepInShortMode(t)
	t.Parallel()
	s := newShell(t)
	command := s.buildCommand("devnet demo --round-interval 250ms --json")
	command.Env, command.Stderr = append(os.Environ(), "TMPDIR="+s.directory), t.Output()
	output, err := command.Output()
	require.NoError(t, err)
	var shownHeight, verifiedHeight uint64
	var settledCount, certifiedCount int
	for line := range strings.Lines(string(output)) {
		var event struct {
			Event         string
			Height        uint64
			Validators    []devnet.ManifestValidator
			Proposer      struct{ Seats int }
			Committee     []struct{ Seats int }
			Settled       int
			TransferCount int `json:"transfer_count"`
		}
		require.NoError(t, json.Unmarshal([]byte(line), &event))
		settledCount, certifiedCount = settledCount+event.Settled, certifiedCount+event.TransferCount
		switch event.Event {
		case "started":
			if slices.ContainsFunc(event.Validators, func(validator devnet.ManifestValidator) bool { return isRunning(validator.PID) }) {
				t.Error("a validator outlived the demonstration")
			}
		case "block":
			if shownHeight++; event.Height != shownHeight || event.Proposer.Seats == 0 || len(event.Committee) == 0 {
				t.Errorf("expected block %d with a proposer and a committee, got %s", shownHeight, line)
			}
		case "verified":
			verifiedHeight = event.Height
		}
	}
	if shownHeight < 6 || verifiedHeight < shownHeight || settledCount == 0 || settledCount != certifiedCount {
		t.Errorf("showed %d blocks, verified %d, settled %d and certified %d transfers:\n%s", shownHeight, verifiedHeight, settledCount, certifiedCount, output)
	}
	if entries, _ := os.ReadDir(s.directory); len(entries) > 0 {
		t.Errorf("the demonstration left %s", entries[0].Name())
	}
}
