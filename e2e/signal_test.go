package e2e

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

func TestValidatorSurvivesHangupAndClosedLog(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 4)
	n.killValidator(1)
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	arguments := n.manifest.Validators[1].Command
	validator := exec.CommandContext(newContext(t), arguments[0], arguments[1:]...)
	validator.Stderr = writer
	require.NoError(t, reader.Close())
	require.NoError(t, validator.Start())
	require.NoError(t, writer.Close())
	n.waitForEpochs(n.getStatus(n.urls[0]).Height, 1)

	require.NoError(t, validator.Process.Signal(syscall.SIGHUP))
	n.waitForEpochs(n.getStatus(n.urls[0]).Height, 1)
	require.NoError(t, validator.Process.Signal(syscall.SIGTERM))
	require.NoError(t, validator.Wait())
}
