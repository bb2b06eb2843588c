package api

import (
	"net/http"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
)

// The fixture is a validator of firm 0 with an empty disk, on a network that may have revoked the keys of genesis.
func TestKeyOfAnUnconfirmedRegistryReadsNothing(t *testing.T) {
	f := newFixture(t)
	f.backend.update(func() { f.backend.isGated = true })
	owner, other := f.connectTLS(f.secrets.Firms[0].Access), f.connectTLS(f.secrets.Firms[1].Access)
	for _, path := range []string{metricsPath, versionsPath, "/v1/diagnosis", "/v1/evidence"} {
		expectEqual(t, "operator's status for "+path, f.get(path).status, http.StatusOK)
		f.expectProblem(f.request(owner, path, nil), client.CodeCatchingUp)
		f.expectProblem(f.request(other, path, nil), client.CodeCatchingUp)
	}
	f.backend.update(func() { f.backend.isGated, f.backend.freshness = false, cutOffFreshness })
	expectEqual(t, "owner's status once the validator has caught up", f.request(owner, metricsPath, nil).status, http.StatusOK)
	expectEqual(t, "another firm's status once the validator has caught up", f.request(other, "/v1/diagnosis", nil).status, http.StatusOK)
}
