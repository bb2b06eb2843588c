package api

import (
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"golang.org/x/time/rate"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

var exampleParameterValues = map[string]string{
	"allow_stale": "true", "min_height": "1", "wait_ms": "1", "from_height": "1", "to_height": "1", "from_time": "2020-01-01T00:00:00Z",
	"to_time": "2021-01-01T00:00:00Z", "format": "csv", "cursor": "0", "limit": "1", "from": "1", "direction": "outgoing", "checkpoint": "1",
	"from_epoch": "0", "after_height": "0", "kind": "1", "key": "00",
}

var exampleHeaders = []http.Header{
	{},
	{"Accept": {wire.MediaTypeEvents}, "Last-Event-Id": {"0"}},
	{"Accept": {wire.MediaTypeNDJSON}, "Prefer": {wire.PreferAcknowledgment, wire.PreferProofs, wire.PreferResults, wire.PreferAllValid, wire.PreferCertification}},
	{"Prefer": {wire.PreferRecent}, "Sec-Fetch-Site": {"none"}, "X-Forwarded-For": {"127.0.0.1"}},
}

// listExampleQueries returns no parameter and each one of the route, both with and without allow_stale.
func listExampleQueries(t *testing.T, route *route) []string {
	queries := []string{"", "allow_stale=true"}
	for _, name := range route.listParameters() {
		value, exists := exampleParameterValues[name]
		if !exists {
			t.Fatalf("parameter %s of route %s has no example value", name, route.path)
		}
		queries = append(queries, name+"="+value, name+"="+value+"&allow_stale=true")
	}
	return queries
}

// readResponse returns the status and the body, which is empty for the status 200 of an event stream that has no problem.
func (f *fixture) readResponse(endpoint *client.Endpoint, example *routeExample, query string, header http.Header) (status int, body string) {
	request := require.Value(http.NewRequest(example.method, endpoint.URL+example.target+"?"+query, example.openBody()))
	request.Header = header
	response, err := endpoint.HTTPClient.Do(request)
	f.check(err)
	defer response.Body.Close()
	if response.Header.Get("Content-Type") == wire.MediaTypeEvents && response.Header.Get("Retry-After") == "" {
		return response.StatusCode, ""
	}
	return response.StatusCode, string(require.Value(io.ReadAll(response.Body)))
}

// A validator and an observer differ only in when their Backend reports each state.
func TestRevokedKeyReadsOnlyWhatThePublicDoesInEveryState(t *testing.T) {
	t.Parallel()
	f, supervisorKey := newFixture(t), require.Value(keys.GenerateSigner(rand.Reader))
	examples, accessKey := f.listRouteExamples(), f.secrets.Firms[0].Access
	for _, route := range listObserverRoutes() {
		examples = append(examples, routeExample{route: route, target: route.path})
	}
	examples[0].body = encodeBody(f.sign(farExpiry, f.newTransfer(1)))
	supervisor := protocol.Action{Type: protocol.ActionAddSupervisor, Name: "bank", SupervisorKey: keys.GetPublicKey(supervisorKey)}
	f.commitGovernance(supervisor)
	public, holders := f.connectTLS(nil), map[string]*client.Endpoint{"access key": f.connectTLS(accessKey), "supervisor": f.connectTLS(supervisorKey)}
	for name, holder := range holders {
		expectEqual(t, "status of the current "+name, f.request(holder, "/v1/accounts/F0-1", nil).status, http.StatusOK)
	}
	for limits := f.server.limits.getHostLimits(netip.MustParseAddr("127.0.0.1")); limits != nil; limits = limits.shared {
		limits.reads.SetLimit(rate.Inf)
		limits.records.SetLimit(rate.Inf)
	}
	checkState := func(state string, isGated bool, freshness Freshness, expectedCode client.Code) {
		f.backend.update(func() { f.backend.isGated, f.backend.freshness = isGated, freshness })
		for _, example := range examples {
			for _, query := range listExampleQueries(t, &example.route) {
				for _, header := range exampleHeaders {
					publicStatus, publicBody := f.readResponse(public, &example, query, header)
					for name, holder := range holders {
						status, body := f.readResponse(holder, &example, query, header)
						if status != publicStatus || body != publicBody || !example.isPublic && !strings.Contains(body, fmt.Sprintf(`"code":%q`, expectedCode)) {
							t.Errorf("%s: the %s gets %d %.200s for %s?%s with %v, expected %d %.200s", state, name, status, body, example.target, query, header, publicStatus, publicBody)
							return
						}
					}
				}
			}
		}
	}
	// The ledger of the first two states lacks the revocations.
	checkState("catching up", true, Freshness{}, client.CodeCatchingUp)
	checkState("not current", false, cutOffFreshness, client.CodeUnavailable)
	f.commitBlock(f.signRevocation(protocol.RoleAccess, accessKey))
	f.commitGovernance(protocol.Action{Type: protocol.ActionRemoveSupervisor, SupervisorKey: supervisor.SupervisorKey})
	checkState("current", false, Freshness{}, client.CodeUnauthenticated)
	checkState("halted", false, haltedFreshness, client.CodeUnauthenticated)
	expectEqual(t, "queued transaction count", len(f.takeQueue(0)), 0)
}

func TestNoRouteAnswersAKeyOnceTheValidatorIsNoLongerCurrent(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for _, example := range f.listRouteExamples() {
		if example.isPublic {
			continue
		}
		f.setFreshness(Freshness{})
		if slices.Contains(example.listParameters(), "allow_stale") {
			example.target += "?allow_stale=true"
		}
		status := f.requestWithDelay(&example, func() { f.setFreshness(cutOffFreshness) })
		expectEqual(t, "status of "+example.target, status, http.StatusServiceUnavailable)
	}
}

func TestMonitoringKeyReplacesTheRegistryOfAValidatorThatIsNotCurrent(t *testing.T) {
	f := newFixture(t)
	key := f.secrets.Firms[0].Access
	f.server.monitoringKeys = []protocol.PublicKey{keys.GetPublicKey(key)}
	f.setFreshness(cutOffFreshness)
	monitor := f.connectTLS(key)
	readDiagnosis := func() *client.Diagnosis {
		return decodeReply[client.Status](f, f.request(monitor, "/v1/status?allow_stale=true", nil)).Node
	}
	for _, path := range monitoringPaths {
		expectEqual(t, "status for "+path, f.request(monitor, path, nil).status, http.StatusOK)
	}
	expectEqual(t, "presence of the diagnosis", readDiagnosis() != nil, true)
	f.expectProblem(f.request(monitor, "/v1/status", nil), client.CodeUnavailable)
	f.expectProblem(f.request(monitor, "/v1/accounts/F0-1?allow_stale=true", nil), client.CodeUnavailable)

	f.commitBlock(f.signRevocation(protocol.RoleAccess, key))
	for _, path := range monitoringPaths {
		f.expectProblem(f.request(monitor, path, nil), client.CodeUnavailable)
	}
	expectEqual(t, "diagnosis for a key whose revocation is known", readDiagnosis(), nil)
}
