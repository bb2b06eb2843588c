package api

import (
	"crypto/tls"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestOnlyPublicRoutesWorkWithoutAnAccessKey(t *testing.T) {
	f := newFixture(t)
	transaction := f.sign(farExpiry, f.newTransfer(1))
	f.commitBlock(transaction)
	f.commitBlock()
	for _, endpoint := range []*client.Endpoint{f.connectTLS(nil), f.connectTLS(f.secrets.Firms[0].Payment), f.connectTLS(f.secrets.Validators[0].Signing)} {
		for _, route := range listRoutes() {
			var body io.Reader
			if route.method == http.MethodPost {
				body = strings.NewReader(encodeBody(transaction))
			}
			actual := f.request(endpoint, fillPath(route, transaction.Transfers[0].ID), body)
			if !route.isPublic {
				f.expectProblem(actual, client.CodeUnauthenticated)
				continue
			}
			expectEqual(t, "status of "+route.path, actual.status, http.StatusOK)
			for _, secret := range []string{"127.0.0.1", "F0-1", "firm 1 is unreachable"} {
				expectEqual(t, secret+" in "+route.path, strings.Contains(actual.body, secret), false)
			}
		}
	}
}

func TestCertificateWithoutItsPrivateKeyIsRefused(t *testing.T) {
	f := newFixture(t)
	certificate := require.Value(client.NewAccessCertificate(f.secrets.Firms[0].Access))
	certificate.PrivateKey = f.secrets.Firms[1].Access
	endpoint := client.Endpoint{URL: f.tlsURL, HTTPClient: client.NewHTTPClient(&tls.Config{RootCAs: f.rootCAs, Certificates: []tls.Certificate{certificate}})}
	if err := endpoint.Get(t.Context(), "/v1/accounts/F0-1", nil, new(client.Account)); err == nil {
		t.Error("the request succeeded, expected a handshake failure")
	}
}

func TestFirmLearnsNothingAboutAnotherFirm(t *testing.T) {
	f := newFixture(t)
	transaction := f.sign(farExpiry, f.newTransfer(1))
	f.commitBlock(transaction)
	owner, other := f.connectTLS(f.secrets.Firms[0].Access), f.connectTLS(f.secrets.Firms[2].Access)
	existing, absent := "/v1/transfers/0/"+transaction.Transfers[0].ID.String(), "/v1/transfers/0/"+f.newID().String()
	for existingPath, absentPath := range map[string]string{
		existing: absent, existing + "/receipt": absent + "/receipt", "/v1/accounts/F0-1": "/v1/accounts/F0-999",
		"/v1/accounts/F0-1/statement": "/v1/accounts/F0-999/statement", "/v1/firms/0/feed": "/v1/firms/0/feed?from_height=99", "/metrics": "/metrics",
		existing + "/proof": absent + "/proof", existing + "/returned": absent + "/returned", "/v1/firms/0/accounts": "/v1/firms/0/accounts?from=999",
		"/v1/firms/0/rejections": "/v1/firms/0/rejections?from_height=99", "/v1/firms/0/report": "/v1/firms/0/report?to_height=99",
		"/v1/blocks/1/export": "/v1/blocks/99/export", existing + "/trace": absent + "/trace",
	} {
		expectEqual(t, "owner's status for "+existingPath, f.request(owner, existingPath, nil).status, http.StatusOK)
		actual := f.request(other, existingPath, nil)
		f.expectProblem(actual, client.CodeForbidden)
		expectEqual(t, "body for "+absentPath, f.request(other, absentPath, nil).body, actual.body)
	}
	f.expectProblem(f.request(other, "/v1/transactions", strings.NewReader(encodeBody(transaction))), client.CodeForbidden)
	probe := f.newTransfer(1)
	probe.Credit += devnet.AccountsPerFirm
	expectEqual(t, "status for an unknown payee", f.request(owner, "/v1/transactions", strings.NewReader(encodeBody(f.sign(farExpiry, probe)))).status, http.StatusAccepted)
}

func TestRevokedAccessKeyLosesOpenConnectionsAndStreams(t *testing.T) {
	f := newFixture(t)
	member := f.connectTLS(f.secrets.Firms[0].Access)
	f.commitPayments(1, 1, nil)
	events := f.openEvents(member, "/v1/firms/0/feed", "")
	expectEqual(t, "amount", events.readMovement().Amount, -1)
	f.commitBlock(f.signRevocation(protocol.RoleAccess, f.secrets.Firms[0].Access), f.sign(farExpiry, f.newTransfer(2)))
	expectEqual(t, "movement after the revocation", events.readMovement(), nil)
	f.expectProblem(f.request(member, "/v1/accounts/F0-1", nil), client.CodeUnauthenticated)
}

func TestRevokedAccessKeyLosesAnExportInProgress(t *testing.T) {
	f := newFixture(t)
	member, requests := f.connectTLS(f.secrets.Firms[0].Access), &f.server.limits.getFirmLimits(0).requests
	revocation := f.signRevocation(protocol.RoleAccess, f.secrets.Firms[0].Access)
	replies := make(chan reply, 1)
	// min_height delays the authenticated request until the revocation is applied.
	go func() { replies <- f.request(member, "/v1/blocks/1/export?min_height=1", nil) }()
	for requests.isUnused() && len(replies) == 0 {
		time.Sleep(time.Millisecond)
	}
	f.commitBlock(revocation)
	f.expectProblem(<-replies, client.CodeUnauthenticated)
}

func TestEachFirmHasItsOwnRateLimits(t *testing.T) {
	f := newFixture(t, func(config *Config) { config.FirmRate = 1 })
	limits := f.server.limits.getFirmLimits(0)
	for _, limiter := range []*rate.Limiter{limits.reads, limits.transfers} {
		limiter.SetLimit(1e-9) // no token returns during the test
	}
	busy, quiet := f.connectTLS(f.secrets.Firms[0].Access), f.connectTLS(f.secrets.Firms[1].Access)
	for range 2 {
		expectEqual(t, "status", f.request(busy, "/v1/accounts/F0-1", nil).status, http.StatusOK)
	}
	f.expectProblem(f.request(busy, "/v1/accounts/F0-1", nil), client.CodeRateLimited)
	expectEqual(t, "health status", f.request(busy, "/healthz", nil).status, http.StatusOK)
	body := encodeBody(f.sign(farExpiry, f.newTransfer(1), f.newTransfer(1), f.newTransfer(1)))
	expectEqual(t, "status above the burst", f.request(busy, "/v1/transactions", strings.NewReader(body)).status, http.StatusAccepted)
	f.expectProblem(f.request(busy, "/v1/transactions", strings.NewReader(body)), client.CodeRateLimited)
	expectEqual(t, "other firm's status", f.request(quiet, "/v1/accounts/F1-1", nil).status, http.StatusOK)
}

func TestBurstOfWaitingRequestsStaysWithinTheConnectionLimit(t *testing.T) {
	f := newFixture(t)
	member := f.connectTLS(f.secrets.Firms[0].Access)
	const requestCount = 3 * maxConnectionStreams
	encoded := listEncodings([]*protocol.Transaction{f.sign(farExpiry, f.newTransfer(1))})
	errs := make(chan error, requestCount)
	for range requestCount {
		go func() {
			errs <- member.Submit(t.Context(), encoded, client.SubmitOptions{Wait: time.Minute}, func(outcome client.Outcome) {
				expectEqual(t, "status", outcome.Status, client.StatusSettled)
			})
		}()
	}
	f.commitBlock(f.takeQueue(requestCount)[0])
	for range requestCount {
		f.check(<-errs)
	}
}

func TestOperatorListenerRefusesBrowsersAndProxies(t *testing.T) {
	f := newFixture(t)
	// HTTP/1.1 sends a changed Host on the connection to the fixture's own listener.
	endpoint := &client.Endpoint{URL: f.operator.URL, HTTPClient: &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}}
	for _, header := range [][]string{
		{"Origin", "https://page.example"}, {"Origin", "null"}, {"Sec-Fetch-Site", "cross-site"}, {"Sec-Fetch-Site", "same-site"},
		{"Host", "page.example:7400"}, {"Host", "localhost.example"}, {"X-Forwarded-For", "unknown"}, {"Forwarded", "for=unknown"},
	} {
		f.expectProblem(f.request(endpoint, "/v1/accounts/F0-1", nil, header...), client.CodeForbidden)
	}
	for _, header := range [][]string{{"Sec-Fetch-Site", "none"}, {"Host", "localhost:7400"}, {"Host", "[::1]:7400"}, {"Host", "127.9.9.9"}} {
		expectEqual(t, "status with "+header[1], f.request(endpoint, "/v1/accounts/F0-1", nil, header...).status, http.StatusOK)
	}
}
