package api

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

// The fixture is a validator with an empty disk, on a network that may have revoked any key of genesis.
func TestKeyOfAnUnconfirmedRegistryReadsNothing(t *testing.T) {
	f := newFixture(t)
	f.backend.update(func() { f.backend.isGated = true })
	member, answeredPaths := f.connectTLS(f.secrets.Firms[0].Access), []string(nil)
	for _, path := range []string{metricsPath, versionsPath, "/v1/diagnosis", "/v1/evidence"} {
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
