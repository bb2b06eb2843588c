package api

import (
	"crypto/rand"
	"net/http"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

var monitoringPaths = []string{metricsPath, versionsPath, "/v1/diagnosis", "/v1/evidence"}

// The fixture is a validator of firm 0 with an empty disk, on a network that may have revoked every key of genesis.
func TestKeyOfAnUnconfirmedRegistryReadsNothing(t *testing.T) {
	f := newFixture(t)
	f.backend.update(func() { f.backend.isGated = true })
	owner, other := f.connectTLS(f.secrets.Firms[0].Access), f.connectTLS(f.secrets.Firms[1].Access)
	for _, path := range monitoringPaths {
		expectEqual(t, "operator's status for "+path, f.get(path).status, http.StatusOK)
		f.expectProblem(f.request(owner, path, nil), client.CodeCatchingUp)
		f.expectProblem(f.request(other, path, nil), client.CodeCatchingUp)
	}
	f.backend.update(func() { f.backend.isGated, f.backend.freshness = false, haltedFreshness })
	expectEqual(t, "another firm's status once the validator has caught up", f.request(other, "/v1/diagnosis", nil).status, http.StatusOK)
	expectEqual(t, "owner's status once the validator has caught up", f.request(owner, metricsPath, nil).status, http.StatusOK)
}

// The registry lacks the key, as it does one that the firm has registered since genesis.
func TestMonitoringKeyOnlyMonitorsAValidatorThatIsCatchingUp(t *testing.T) {
	key := require.Value(keys.GenerateSigner(rand.Reader))
	f := newFixture(t, func(config *Config) {
		config.MonitoringKeys = []protocol.PublicKey{require.Value(protocol.GetSignerKey(key))}
	})
	f.backend.update(func() { f.backend.isGated = true })
	monitor := f.connectTLS(key)
	for _, path := range monitoringPaths {
		expectEqual(t, "status for "+path, f.request(monitor, path, nil).status, http.StatusOK)
	}
	for _, route := range listRoutes() {
		if route.method == http.MethodGet && !route.isPublic && !slices.Contains(monitoringPaths, route.path) {
			f.expectProblem(f.request(monitor, route.path, nil), client.CodeCatchingUp)
		}
	}
	f.backend.update(func() { f.backend.isGated = false })
	for _, path := range monitoringPaths {
		f.expectProblem(f.request(monitor, path, nil), client.CodeUnauthenticated)
	}
}
