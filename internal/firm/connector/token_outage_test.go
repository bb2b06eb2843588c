package connector

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

func TestTokenFileThatStaysUnreadableStopsEveryRouteButMetrics(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newConnector(0)
		defer payer.startServing()()
		require.NoError(f, os.Remove(filepath.Join(f.directory, "token")))
		time.Sleep(reloadInterval)
		payer.requireResponse("/v1/payments", buildPayment("after one failed read", "F1-1", "1"), http.StatusOK)
		payer.requireResponse("/v1/incoming?wait_ms=30000", "", http.StatusServiceUnavailable, "token file")
		payer.requireResponse("/v1/payments", buildPayment("key", "F1-1", "1"), http.StatusServiceUnavailable, "token file")
		payer.requireResponse("/v1/accounts", "", http.StatusServiceUnavailable, "token file")
		payer.requireResponse("/readyz", "", http.StatusServiceUnavailable, "token file")
		payer.requireResponse("/metrics", "", http.StatusOK, "dovetail_connector_file_error 1")
		f.writeFile("token", testToken)
		time.Sleep(reloadInterval + monitorInterval)
		payer.requireResponse("/readyz", "", http.StatusOK)
		payer.requireResponse("/v1/payments", buildPayment("key", "F1-1", "1"), http.StatusOK)
	})
}
