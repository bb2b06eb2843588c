package api

import (
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
)

func TestPublicHostsHaveSeparateLimitsUnderASharedOne(t *testing.T) {
	table := newLimitTable(0)
	table.lastPruneTime = time.Now().Add(time.Hour)
	getLimits := func(address string) *callerLimits { return table.getHostLimits(netip.MustParseAddr(address)) }
	expectEqual(t, "a /64 is one host", getLimits("2001:db8::1") == getLimits("2001:db8::2"), true)
	expectEqual(t, "a mapped address is the same host", getLimits("::ffff:192.0.2.1") == getLimits("192.0.2.1"), true)
	getLimits("192.0.2.1").reads.SetBurst(0)
	expectEqual(t, "code of the busy host", client.GetCode(getLimits("192.0.2.1").checkReadRate()), client.CodeRateLimited)
	expectEqual(t, "error of another host", getLimits("192.0.2.2").checkReadRate(), nil)
	table.public.reads.SetBurst(0)
	expectEqual(t, "code above the shared rate", client.GetCode(getLimits("192.0.2.2").checkReadRate()), client.CodeRateLimited)
}

func TestHostTableIsBoundedAndKeepsActiveHosts(t *testing.T) {
	table, address := newLimitTable(0), netip.MustParseAddr("198.18.0.0")
	activeAddress, active := address, table.getHostLimits(address)
	active.requests.tryAcquire(1)
	table.lastPruneTime = time.Now().Add(time.Hour)
	for range 2 * maxHosts {
		address = address.Next()
		table.getHostLimits(address)
	}
	expectEqual(t, "host count", len(table.hosts), maxHosts)
	table.lastPruneTime = time.Time{}
	table.getHostLimits(address.Next())
	expectEqual(t, "host count after pruning", len(table.hosts), 2)
	expectEqual(t, "the active host keeps its limits", table.getHostLimits(activeAddress) == active, true)
}

func TestHealthChecksWorkWhilePublicReadersHoldEveryRequest(t *testing.T) {
	f := newFixture(t)
	public := f.connectTLS(nil)
	f.server.limits.public.requests.tryAcquire(maxPublicRequests)
	f.expectProblem(f.request(public, "/v1/status", nil), client.CodeRateLimited)
	expectEqual(t, "health status", f.request(public, "/healthz", nil).status, http.StatusOK)
}

func TestLongStatementDoesNotUseUpTheFirmsReads(t *testing.T) {
	f := newFixture(t, func(config *Config) { config.FirmRate = 1 })
	f.commitPayments(1, 2*movementsPerRead, nil)
	f.server.limits.getFirmLimits(0).reads.SetLimit(1e-9) // two requests, and no token returns
	member := f.connectTLS(f.secrets.Firms[0].Access)
	expectEqual(t, "statement status", f.request(member, "/v1/accounts/F0-1/statement", nil).status, http.StatusOK)
	expectEqual(t, "account status", f.request(member, "/v1/accounts/F0-1", nil).status, http.StatusOK)
}

func TestWaitingFeedPageCountsAsAStream(t *testing.T) {
	f := newFixture(t)
	streams := &f.server.limits.getFirmLimits(0).streams[streamPages]
	streams.tryAcquire(maxFirmStreams - 1)
	member, results := f.connectTLS(f.secrets.Firms[0].Access), make(chan error, 2)
	for range 2 {
		go func() {
			results <- member.Get(t.Context(), "/v1/firms/0/feed?wait_ms=60000", nil, new(client.FeedPage))
		}()
	}
	expectEqual(t, "code above the quota", client.GetCode(<-results), client.CodeRateLimited)
	f.commitPayments(1, 1, nil)
	f.check(<-results)
}

func TestPlainURLForATLSPortSuggestsHTTPS(t *testing.T) {
	f := newFixture(t)
	endpoint := client.Endpoint{URL: strings.Replace(f.tlsURL, "https", "http", 1), HTTPClient: f.operator.HTTPClient}
	if err := endpoint.Get(t.Context(), "/v1/status", nil, new(client.Status)); err == nil || !strings.Contains(err.Error(), f.tlsURL) {
		t.Errorf("error is %v, expected one that suggests %s", err, f.tlsURL)
	}
}

func TestSubmissionRejectsRepeatedAndWrongCaseNames(t *testing.T) {
	f := newFixture(t)
	body := encodeBody(f.sign(farExpiry, f.newTransfer(1)))
	for _, replacement := range []string{`{"Transactions"`, `{"transactions":[],"transactions"`} {
		altered := strings.Replace(body, `{"transactions"`, replacement, 1)
		f.expectProblem(f.request(&f.operator, "/v1/transactions", strings.NewReader(altered)), client.CodeInvalidRequest)
	}
}
