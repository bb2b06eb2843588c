package e2e

import (
	"net"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

func TestConnectionsCannotTakeTheDescriptorsOfStorage(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 4)
	n.sendTransfer(0, 1)
	n.killValidator(0)
	limited := n.startProcess("limited", append([]string{"/bin/sh", "-c", `ulimit -n 128 && exec "$@"`, "sh"}, n.manifest.Validators[0].Command...)...)
	n.waitForHeight(n.getStatus(n.urls[1]).Height, n.urls[0])
	for range 200 {
		connection, err := net.Dial("tcp", strings.TrimPrefix(n.urls[0], "http://"))
		require.NoError(t, err)
		defer connection.Close()
	}
	n.waitForEpochs(n.getStatus(n.urls[1]).Height, 1)
	if count := n.scrapeMetrics(n.urls[0])[`dovetail_api_evicted_connections_total{pool="operator"}`]; count < 200-128/8 {
		t.Errorf("%.0f connections were evicted, expected all but an eighth of the 128 descriptors", count)
	}
	if log := limited.ReadLogTail(100); !strings.Contains(log, "API connection pool is full") || strings.Contains(log, "too many open files") {
		t.Errorf("the log is\n%s\nexpected a warning about the pool, and no lack of descriptors", log)
	}
}
