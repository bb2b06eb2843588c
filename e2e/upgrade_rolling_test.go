package e2e

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet/cluster"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// replaceRelease restarts a validator of a development network with another dovetail program.
func (n *network) replaceRelease(id int, program string) *cluster.Process {
	n.Helper()
	if isRunning(n.manifest.Validators[id].PID) {
		n.killValidator(id)
	}
	n.manifest.Validators[id].Command[0] = program
	return n.restartValidator(id)
}

func (n *network) waitUntilVoting(id int) {
	n.Helper()
	reader := n.newReader(n.manifest.Validators[id].APIURL)
	waitUntil(n, func() error {
		diagnosis, err := reader.GetDiagnosis(newContext(n))
		if err == nil && diagnosis.State != "voting" {
			err = fmt.Errorf("validator %d is %s, expected voting: %v", id, diagnosis.State, diagnosis.Causes)
		}
		return err
	})
}

// prepareActivation writes the proposal that activates version with its approvals, and returns the submit command.
func (n *network) prepareActivation(version protocol.Version, approvers ...protocol.FirmID) string {
	n.Helper()
	n.run("governance propose-activation %s --out activation.json %s", version, n.getNodeFlags())
	for _, firm := range approvers {
		n.run("governance sign activation.json --out activation.approval-%d %s", firm, n.getSignerFlags(firm))
	}
	return fmt.Sprintf("governance submit activation.json activation.approval-* %s ", n.getSignerFlags(approvers[0]))
}

func requireStop(t *testing.T, process *cluster.Process, expected string) {
	t.Helper()
	waitForExit(t, process.PID())
	<-process.Exited
	if tail := process.ReadLogTail(1); process.GetState().ExitCode() != 1 || !strings.Contains(tail, expected) {
		t.Fatalf("the validator ended with %s and %q, expected status 1 and %q", process.GetState(), tail, expected)
	}
}

func TestRollingUpgradeActivatesNextVersion(t *testing.T) {
	t.Parallel()
	// The last two validators together hold under 20% of stake.
	const validatorCount, runningID, stoppedID = 9, 7, 8
	n := startDevnet(t, validatorCount)
	nextProgram, nextVersion := n.getPath("dovetail-next"), protocol.GetLatestVersion().Next()
	if output, err := exec.Command("go", "build", "-tags", "testversion", "-o", nextProgram, "../cmd/dovetail").CombinedOutput(); err != nil {
		t.Fatalf("build dovetail with the tag testversion: %v\n%s", err, output)
	}
	versionLine := strings.Fields(string(require.Value(exec.Command(nextProgram, "--version").Output())))
	nextRelease := versionLine[len(versionLine)-1]
	approvers := []protocol.FirmID{0, 1, 2, 3, 4, 5}
	n.govern("before", "--action 'resume_firm firm=1'", approvers...)

	var outcomes []client.Outcome
	for id := range runningID {
		n.requireFailure(fmt.Sprintf("\n  firm %d ", id), "governance propose-activation %s --out activation.json %s", nextVersion, n.getNodeFlags())
		n.replaceRelease(id, nextProgram)
		n.waitUntilVoting(id)
		outcomes = append(outcomes, n.sendTransfer(0, 1))
	}
	readyLine := fmt.Sprintf("%q, up to version %s: validators 0-6, 84.", nextRelease, nextVersion)
	n.waitForStatusText(n.urls[0], readyLine)
	n.waitForStatusText(n.urls[0], "not ready    firm 7 ")
	submit := n.prepareActivation(nextVersion, approvers...)

	// A rollback between the proposal and its submission removes the safe quorum again.
	n.replaceRelease(6, *binary)
	n.waitUntilVoting(6)
	n.waitForStatusText(n.urls[0], "validators 6-8, ")
	n.requireFailure("a safe quorum needs 80%", "%s --node %s", submit, n.urls[0])
	n.replaceRelease(6, nextProgram)
	n.waitUntilVoting(6)
	n.waitForStatusText(n.urls[0], readyLine)

	running := n.replaceRelease(runningID, *binary)
	n.waitUntilVoting(runningID)
	n.killValidator(stoppedID)
	allURLs := slices.Clone(n.urls)
	n.urls = n.urls[:runningID]
	observer := n.configureObserver("observer", n.urls[0]).startProcess()
	observer.waitUntilReady()
	var activation client.Outcome
	n.runJSON(&activation, "%s --node %s", submit, n.urls[0])
	parameters := &n.genesis.Parameters
	firstHeight := parameters.GetFirstHeight(parameters.GetEpoch(activation.Position.Height) + 2)
	message := fmt.Sprintf("blocks from height %d need release %s or later", firstHeight, nextRelease)
	requireStop(t, running, message)
	if log := running.ReadLogTail(100); !strings.Contains(log, "lacks a scheduled protocol version") {
		t.Errorf("the outdated validator gave no warning before it stopped:\n%s", log)
	}
	requireStop(t, n.restartValidator(runningID), message)
	requireStop(t, observer.Process, message)
	n.waitForEpochs(firstHeight, 1)
	observer.Process = n.startProcess(observer.name, nextProgram, "node", "run", "--config", observer.writeConfig())
	observer.waitForBlocks(1)
	// This validator understands no consensus message any more, and has not seen the proposal.
	requireStop(t, n.restartValidator(stoppedID), message)

	n.urls = allURLs
	for _, id := range []int{runningID, stoppedID} {
		n.replaceRelease(id, nextProgram)
		n.waitUntilVoting(id)
	}
	requireStop(t, n.replaceRelease(0, *binary), "unsupported protocol version")
	n.replaceRelease(0, nextProgram)
	n.requirePositions(append(outcomes, n.sendTransfer(1, 0))...)
	n.requireFailure("malformed_operation", "%s", n.prepareProposal("after", "--action 'resume_firm firm=1'", approvers...))
	n.run("genesis public %s --out public.json", n.genesisPath)
	n.requireFailure(fmt.Sprintf("height %d: unsupported_version", firstHeight), "verify --genesis public.json --node %s", n.urls[0])
	if output, err := exec.Command(nextProgram, "verify", "--genesis", n.getPath("public.json"), "--node", strings.Join(n.urls, ",")).CombinedOutput(); err != nil {
		t.Errorf("verify: %v\n%s", err, output)
	}
}
