package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/verify"
)

// requireExitStatus returns the output of a command that must end with expected.
func (s *shell) requireExitStatus(expected int, format string, arguments ...any) string {
	s.Helper()
	output, err := s.execute(format, arguments...)
	if exitErr, hasExited := errors.AsType[*exec.ExitError](err); !hasExited || exitErr.ExitCode() != expected {
		s.Fatalf("dovetail %s: %v\n%s\nexpected exit status %d", fmt.Sprintf(format, arguments...), err, output, expected)
	}
	return output
}

// Three of four validators return to a snapshot, which is beyond the safety bound, and certify another history.
func TestForkIsNamedWithItsProof(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 4)
	const intact = 3
	intactURL := n.urls[intact]
	for id := range intact {
		n.killValidator(id)
		require.NoError(t, os.CopyFS(n.getPath("snapshot-%d", id), os.DirFS(n.manifest.Validators[id].DataDirectory)))
	}
	snapshotHeight := n.getStatus(intactURL).Height
	for id := range intact {
		n.restartValidator(id)
	}
	// The lost history has another stake table, so its validator cannot verify the other history's latest certificates.
	n.waitForHeight(snapshotHeight+2, n.urls...)
	n.waitForEpochs(n.govern("stake", "--action 'set_stake validator=0 stake=1000001'", 0, 1, 2), 2)
	observer := n.configureObserver("observer", n.urls[0]).startProcess()
	observer.waitUntilReady()
	intactHeight := n.getStatus(intactURL).Height
	n.stopUsingValidator(intact)
	for id := range intact {
		n.killValidator(id)
	}
	for id := range intact {
		require.NoError(t, os.RemoveAll(n.manifest.Validators[id].DataDirectory))
		require.NoError(t, os.Rename(n.getPath("snapshot-%d", id), n.manifest.Validators[id].DataDirectory))
		n.restartValidator(id)
	}
	n.waitForEpochs(intactHeight, 1)
	process := n.restartValidator(intact)

	var fork *client.Fork
	waitUntil(t, func() error {
		diagnosis, err := n.newReader(intactURL).GetDiagnosis(newContext(t))
		if err != nil {
			return err
		}
		if fork = diagnosis.Fork; fork == nil || fork.Local.Header.Parent != fork.Other.Header.Parent {
			return fmt.Errorf("diagnosis is %+v, expected a fork with a common parent", diagnosis)
		}
		return nil
	})
	chain := require.Value(verify.NewChain(n.genesis))
	require.NoError(t, verify.VerifyCertificate(chain.Parameters(), chain.Validators(), &fork.Local.Header, &fork.Local.Certificate))
	require.NoError(t, verify.VerifyCertificate(chain.Parameters(), chain.Validators(), &fork.Other.Header, &fork.Other.Certificate))
	if output := n.requireExitStatus(3, "status --node %s", intactURL); !strings.Contains(output, fmt.Sprint("FORKED at height ", fork.Height)) {
		t.Errorf("status does not name the fork at height %d:\n%s", fork.Height, output)
	}
	if log := process.ReadLogTail(1000); !strings.Contains(log, "the ledger has forked") || !strings.Contains(log, fmt.Sprintf("%x", fork.Other.Certificate.Commit.Signature[:])) {
		t.Error("the log lacks the fork or its proof")
	}
	if height := n.scrapeMetrics(intactURL)["dovetail_fork_height"]; height != float64(fork.Height) {
		t.Errorf("dovetail_fork_height is %v, expected %d", height, fork.Height)
	}
	observer.waitForStatusLine(fmt.Sprint("FORKED at height ", fork.Height))
	observer.waitUntilUnavailable()
	for _, urls := range []string{intactURL + "," + n.urls[0], n.urls[0] + "," + intactURL} {
		var report struct{ Failure struct{ Height uint64 } }
		require.NoError(t, json.Unmarshal([]byte(n.requireExitStatus(3, "verify --json --genesis %s --node %s", n.genesisPath, urls)), &report))
		if report.Failure.Height != fork.Height {
			t.Errorf("verify names height %d, expected %d", report.Failure.Height, fork.Height)
		}
	}
}

func TestStatusFailsWhileTheLedgerIsHalted(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 4)
	n.run("status --node %s", n.urls[0])
	n.killValidator(1)
	n.killValidator(2)
	waitUntil(t, func() error {
		if diagnosis, err := n.newReader(n.urls[0]).GetDiagnosis(newContext(t)); err != nil || diagnosis.IsAdvancing {
			return fmt.Errorf("diagnosis is %+v (error %w), expected a halt", diagnosis, err)
		}
		return nil
	})
	if output := n.requireExitStatus(1, "status --node %s", n.urls[0]); !strings.Contains(output, "NOT ADVANCING") {
		t.Errorf("status does not name the halt:\n%s", output)
	}
}
