package e2e

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

// openFullPipe returns the write end of a pipe that has no space, and that nobody reads.
func openFullPipe(t *testing.T) *os.File {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() {
		reader.Close()
		writer.Close()
	})
	require.NoError(t, writer.SetWriteDeadline(time.Now().Add(time.Second)))
	if _, err := writer.Write(make([]byte, 4<<20)); !os.IsTimeout(err) {
		t.Fatalf("filling the pipe gives error %v, expected a timeout", err)
	}
	return writer
}

func TestValidatorWithAnUnreadLogVotesAndExits(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 2)
	n.killValidator(0)
	command := n.buildCommand("node run --config %s", n.getConfigPath(0))
	command.Stderr = openFullPipe(t)
	require.NoError(t, command.Start())
	n.waitForHeight(1, n.urls[0])
	n.requirePositions(n.sendTransfer(0, 1))
	if _, isExported := n.scrapeMetrics(n.urls[0])["dovetail_dropped_log_lines_total"]; !isExported {
		t.Error("the metrics lack dovetail_dropped_log_lines_total")
	}
	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	require.NoError(t, command.Wait())
}
