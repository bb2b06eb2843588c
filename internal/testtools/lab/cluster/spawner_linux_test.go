package cluster

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

func readChildTimerSlack(t *testing.T, validatorCount int) time.Duration {
	cores, err := divideCores(0)
	require.NoError(t, err)
	s := newSpawner(cores, validatorCount, 0)
	defer s.close()
	var output strings.Builder
	command := exec.Command("cat", "/proc/self/timerslack_ns")
	command.Stdout = &output
	require.NoError(t, s.start(command, s.selectCores(0, 0)))
	if err := command.Wait(); err != nil {
		t.Skipf("this kernel does not report the timer slack: %v", err)
	}
	return time.Duration(findNumber(output.String(), ""))
}

func TestOnlyOvercommittedCoresGetTimerSlack(t *testing.T) {
	cores, err := listCores()
	require.NoError(t, err)
	// A child inherits the slack of this process, which package timerslack has raised.
	inherited := time.Duration(require.Value(unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)))
	const validatorsPerCore = 2 * minBatchScheduledPerCore
	expected := validatorsPerCore * timerSlackPerValidator
	if slack := readChildTimerSlack(t, validatorsPerCore*len(cores)); slack != expected || slack == inherited {
		t.Errorf("timer slack is %s, expected %s instead of the inherited %s", slack, expected, inherited)
	}
	if slack := readChildTimerSlack(t, 2*len(cores)); slack != inherited {
		t.Errorf("timer slack is %s with two validators on each core, expected the inherited %s", slack, inherited)
	}
}

func TestValidatorCoresMustLeaveOneForTheClients(t *testing.T) {
	cores, err := listCores()
	require.NoError(t, err)
	if _, err := divideCores(len(cores)); err == nil || !strings.Contains(err.Error(), "validators.cpu_cores") {
		t.Errorf("error is %v, expected one that names validators.cpu_cores", err)
	}
}
