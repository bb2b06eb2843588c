package api

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/httplistener"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestOnlyTheOwnerReadsMetricsWithoutALedger(t *testing.T) {
	f := newFixture(t)
	secure, plain := require.Value(httplistener.Listen(f.writeServerCertificate())), require.Value(httplistener.Listen(httplistener.Config{Address: "127.0.0.1:0"}))
	f.tlsURL = "https://" + secure.Addr().String()
	unavailable := &Unavailable{
		GetDetail: func() string { return "loading" }, Metrics: promhttp.Handler(),
		Registry: f.ledger.Head().Registry, MonitoringKeys: []protocol.PublicKey{require.Value(protocol.GetSignerKey(f.secrets.Firms[1].Access))},
	}
	var server sync.WaitGroup
	defer server.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	server.Go(func() { unavailable.Serve(ctx, secure, plain) })
	local := &client.Endpoint{URL: "http://" + plain.Addr().String(), HTTPClient: http.DefaultClient}
	for _, owner := range []*client.Endpoint{local, f.connectTLS(f.secrets.Firms[1].Access)} {
		expectEqual(t, "status", f.request(owner, metricsPath, nil).status, http.StatusOK)
		expectEqual(t, "status of another route", f.request(owner, "/v1/status", nil).status, http.StatusServiceUnavailable)
		expectEqual(t, "status for a web page", f.request(owner, metricsPath, nil, "Origin", "https://example.org").status, http.StatusServiceUnavailable)
	}
	if body := f.readEventStream(local); !strings.Contains(body, "event: problem\n") {
		t.Errorf("an event stream has %q, expected a problem event", body)
	}
	for _, other := range []*client.Endpoint{f.connectTLS(nil), f.connectTLS(f.secrets.Firms[0].Access), f.connectTLS(f.secrets.Firms[1].Payment)} {
		expectEqual(t, "status for another caller", f.request(other, metricsPath, nil).status, http.StatusServiceUnavailable)
	}
}
