package connector

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/logqueue"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// versionsTransport answers GET /v1/versions as a validator of a later release would.
type versionsTransport struct {
	http.RoundTripper
	versions client.Versions
}

func (t *versionsTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	if err == nil && request.URL.Path == "/v1/versions" {
		response.Body.Close()
		response.Body = io.NopCloser(bytes.NewReader(require.Value(json.Marshal(&t.versions))))
	}
	return response, err
}

func TestUnsupportedVersionWarnsBeforeItIsActive(t *testing.T) {
	runFixture(t, func(f *fixture) {
		config, latest := f.buildClientConfig(0, 0), protocol.GetLatestVersion()
		pending := new(client.PendingActivation)
		pending.Version = latest.Next()
		transport := &versionsTransport{config.HTTPClient.Transport, client.Versions{Active: latest, Pending: pending}}
		config.HTTPClient = &http.Client{Transport: transport}
		var log bytes.Buffer
		payer := f.newConnectorWith(config, func(config *Config) { config.LogOutput = logqueue.New(&log) })
		payer.checkLedger(f.Context())
		payer.requireResponse("/readyz", "", http.StatusOK)
		payer.requireResponse("/metrics", "", http.StatusOK, "dovetail_connector_upgrade_required 1")
		synctest.Wait()
		if !strings.Contains(log.String(), "upgrade required") {
			f.Errorf("the log has no warning: %s", &log)
		}
		transport.versions = client.Versions{Active: latest.Next()}
		payer.checkLedger(f.Context())
		payer.requireResponse("/readyz", "", http.StatusServiceUnavailable, "upgrade the connector")
	})
}

func TestEveryAlertHasItsSeriesRuleTestAndResponse(t *testing.T) {
	runFixture(t, func(f *fixture) {
		readText := func(path string) string { return string(require.Value(os.ReadFile("../../../" + path))) }
		payer := f.newConnectorWith(f.buildClientConfig(0, 0), func(config *Config) { config.LowBalances = []string{"F0-1=USD:1"} })
		payer.readBalances(f.Context())
		payer.requireResponse("/other", "", http.StatusNotFound)
		rules := readText("deploy/connector-alerts.yml")
		payer.requireResponse("/metrics", "", http.StatusOK, regexp.MustCompile(`dovetail_connector_\w+`).FindAllString(rules, -1)...)
		for _, path := range []string{"deploy/connector-alerts_test.yml", "docs/connector.md"} {
			for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(rules, -1) {
				if !strings.Contains(readText(path), alert[1]) {
					f.Errorf("%s lacks alert %s", path, alert[1])
				}
			}
		}
	})
}
