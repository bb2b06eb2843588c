package api

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

var monitoringPaths = []string{metricsPath, versionsPath, "/v1/diagnosis", "/v1/evidence"}

func TestOnlyItsOwnFirmMonitorsAValidatorThatIsCatchingUp(t *testing.T) {
	f := newFixture(t)
	f.backend.update(func() { f.backend.isGated = true })
	owner, other := f.connectTLS(f.secrets.Firms[0].Access), f.connectTLS(f.secrets.Firms[1].Access)
	for _, path := range monitoringPaths {
		expectEqual(t, "operator's status for "+path, f.get(path).status, http.StatusOK)
		expectEqual(t, "owner's status for "+path, f.request(owner, path, nil).status, http.StatusOK)
		f.expectProblem(f.request(other, path, nil), client.CodeCatchingUp)
	}
	f.backend.update(func() { f.backend.isGated, f.backend.freshness = false, cutOffFreshness })
	expectEqual(t, "another firm's status once the validator has caught up", f.request(other, "/v1/diagnosis", nil).status, http.StatusOK)
}

// The fixture is a validator of firm 0 with an empty disk, on a network that may have revoked that firm's key of genesis.
func TestKeyOfAnUnconfirmedRegistryReadsNothing(t *testing.T) {
	f := newFixture(t)
	f.backend.update(func() { f.backend.isGated = true })
	member, answeredPaths := f.connectTLS(f.secrets.Firms[0].Access), []string(nil)
	for _, path := range monitoringPaths {
		if f.request(member, path, nil).status == http.StatusOK {
			answeredPaths = append(answeredPaths, path)
		}
	}
	var violation error
	if answeredPaths != nil {
		violation = fmt.Errorf("the key reads %v", answeredPaths)
	}
	require.ExpectFailure(t, "api-revoked-key-reads-while-catching-up", violation)
}
