package cluster

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/require"
)

func readChildTimerSlack(t *testing.T, validatorCount int) time.Duration {
	s, err := newSpawner(validatorCount, 0)
	require.NoError(t, err)
	defer s.close()
	var output strings.Builder
	command := exec.Command("cat", "/proc/self/timerslack_ns")
	command.Stdout = &output
	require.NoError(t, s.start(command, 0))
	if err := command.Wait(); err != nil {
		t.Skipf("this kernel does not report the timer slack: %v", err)
	}
	return time.Duration(findNumber(output.String(), ""))
}

func TestOnlyOvercommittedCoresGetTimerSlack(t *testing.T) {
	cores, err := listCores()
	require.NoError(t, err)
	expected := minBatchScheduledPerCore * timerSlackPerValidator
	if slack := readChildTimerSlack(t, minBatchScheduledPerCore*len(cores)); slack != expected {
		t.Errorf("timer slack is %s, expected %s", slack, expected)
	}
	if slack := readChildTimerSlack(t, 2*len(cores)); slack >= 2*timerSlackPerValidator {
		t.Errorf("timer slack is %s with two validators on each core, expected the default", slack)
	}
}
