package connector

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

func TestExpiredGroupIsNotRefusedWhileItsRenewalCanSettle(t *testing.T) {
	runFixture(t, func(f *fixture) {
		approver, sibling, counterparty := f.newConnector(0), f.newConnector(0), f.newConnector(1)
		buildApproved := func(approving *testConnector, key string, lifetime time.Duration) string {
			expiry := time.Now().Add(lifetime)
			return buildGroup(key, "10", expiry, approving.requireResponse("/v1/group-approvals", buildGroup(key, "10", expiry), http.StatusOK).Body.String())
		}
		expired, renewed := buildApproved(counterparty, "deal", time.Second), buildApproved(approver, "deal", time.Hour)
		abandoned := buildApproved(counterparty, "abandoned", time.Second)
		buildApproved(approver, "abandoned", time.Minute)
		time.Sleep(5 * time.Second)
		approver.requireResponse("/v1/groups?wait_ms=5000", expired, http.StatusServiceUnavailable, `"pending"`)
		siblingStatus := sibling.sendRequest("/v1/groups?wait_ms=5000", expired).Code
		counterparty.requireResponse("/v1/groups", renewed, http.StatusOK)
		time.Sleep(time.Second)
		approver.requireResponse("/v1/groups", expired, http.StatusOK, `"settled"`)
		time.Sleep(time.Minute)
		approver.requireResponse("/v1/groups", abandoned, http.StatusUnprocessableEntity, "group_expired", "a later expiry_ms can still settle")

		// An approval is in no block, so only the process that gave it knows of it.
		var violation error
		if siblingStatus != http.StatusServiceUnavailable {
			violation = errors.New("the firm's other connector refused legs that have settled since")
		}
		require.ExpectFailure(f, "connector-expired-group-then-settles", violation)
	})
}
