package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

// startPrometheus runs program with deploy/prometheus-fleet.yml and the files that docs/fleet.md lists, and returns its URL.
func (f *fleetNetwork) startPrometheus(program string) string {
	for _, pattern := range []string{"../deploy/alerts.yml", f.getPath("fleet/targets.json"), f.getPath("firm-0/access.pem")} {
		copyFiles(f, pattern, f.getPath("prometheus"))
	}
	f.run("keys certificate --access-key firm-0/access.pem --out prometheus/access.crt")
	require.NoError(f, os.Link(f.getPath("server.crt"), f.getPath("prometheus/ca.crt")))
	config := strings.ReplaceAll(readText(f, "../deploy/prometheus-fleet.yml"), "15s", "2s")
	require.NoError(f, os.WriteFile(f.getPath("prometheus/prometheus.yml"), []byte(config), 0o644))
	port := reserveAddresses(f, 1)
	port.Release()
	f.startProcess("prometheus", program, "--config.file", f.getPath("prometheus/prometheus.yml"),
		"--storage.tsdb.path", f.getPath("prometheus/data"), "--web.listen-address", port.Addresses[0])
	return "http://" + port.Addresses[0]
}

// waitForSeries polls until query has a result of at least minCount series.
func (s *shell) waitForSeries(prometheusURL, query string, minCount int) {
	s.Helper()
	waitUntil(s, func() error {
		var response struct {
			Data struct{ Result []json.RawMessage }
		}
		status, body := s.fetchURL(prometheusURL + "/api/v1/query?query=" + url.QueryEscape(query))
		if status == http.StatusBadRequest {
			s.Fatalf("query %s is invalid: %s", query, body)
		}
		if json.Unmarshal([]byte(body), &response) != nil || len(response.Data.Result) < minCount {
			return fmt.Errorf("query %s gave %d %.1000s, expected at least %d series", query, status, body, minCount)
		}
		return nil
	})
}

func TestFleetDashboardQueriesHaveDataInPrometheus(t *testing.T) {
	program, err := exec.LookPath("prometheus")
	if err != nil {
		t.Skip("needs prometheus in PATH")
	}
	t.Parallel()
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal([]byte(readText(t, "../deploy/grafana-dashboard.json")), &dashboard))
	if len(dashboard.Panels) < 10 {
		t.Fatalf("found %d panels, expected at least 10", len(dashboard.Panels))
	}
	f := startFleet(t, 2)
	prometheusURL := f.startPrometheus(program)
	f.sendTransfer(0, 1)
	f.waitForSeries(prometheusURL, `dovetail_height{instance="v0", role="validator", site="site-0"} or dovetail_height{instance="v1", site="site-1"} or dovetail_height{role="observer"}`, 3)
	variables := strings.NewReplacer("$site", ".*", "$instance", ".*", "$__rate_interval", "1m")
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			// The comparison drops NaN.
			f.waitForSeries(prometheusURL, "("+variables.Replace(target.Expr)+") >= 0", 1)
		}
	}
}
