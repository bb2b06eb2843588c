package collect

import (
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

func startReceiver(ctx context.Context, t *testing.T, directory string) (address string, result chan error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	result = make(chan error, 1)
	go func() { result <- Receive(ctx, listener, 2, directory) }()
	return listener.Addr().String(), result
}

func TestFilesOfAllHostsArrive(t *testing.T) {
	directory := t.TempDir()
	address, result := startReceiver(t.Context(), t, directory)
	for host := range 2 {
		source := t.TempDir()
		for _, name := range []string{"run.history", "validator.log"} {
			require.NoError(t, os.WriteFile(filepath.Join(source, name), fmt.Append(nil, name, host), 0o600))
		}
		require.NoError(t, Send(t.Context(), address, host, []string{source}))
	}
	require.NoError(t, <-result)
	history, err := os.ReadFile(filepath.Join(directory, "host-0", "run.history"))
	require.NoError(t, err)
	file, err := os.Open(filepath.Join(directory, "host-1", "validator.log.gz"))
	require.NoError(t, err)
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	require.NoError(t, err)
	if log, err := io.ReadAll(decompressor); string(history) != "run.history0" || string(log) != "validator.log1" {
		t.Errorf("the history is %q and the log is %q, error %v", history, log, err)
	}
}

func TestErrorsNameTheirCause(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	address, result := startReceiver(ctx, t, t.TempDir())
	require.NoError(t, Send(ctx, address, 0, nil))
	errs := map[string]error{
		"expected 0 to 1":     Send(ctx, address, 2, nil),
		"no such file":        Send(ctx, address, 1, []string{filepath.Join(t.TempDir(), "missing")}),
		"without a directory": putFile(ctx, "http://"+address+"/hosts/1/files/logs%2Fvalidator.log", os.DevNull),
	}
	cancel()
	errs["hosts [1] have not sent"] = <-result
	for expected, err := range errs {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}
