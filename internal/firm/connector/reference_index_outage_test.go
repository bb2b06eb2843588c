package connector

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

func TestStatusByKeyNeedsNoArchive(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newInterceptedConnector(0, func(request *http.Request) error {
			if strings.HasSuffix(request.URL.Path, "/feed") && request.URL.Query().Get("from_height") == "1" {
				return errors.New("block 1 is in an unreachable archive")
			}
			return nil
		})
		position := payer.sendForPosition(buildSharedReferenceMessage("A1", "AAAAUS33", "BBBBUS33", "5", 0), "ACSC")
		references := buildOriginalGroup("A1") + sharedReference
		payer.requireStatuses(buildPlainStatusRequest(references+"<ClrSysRef>"+position+"</ClrSysRef>"), "ACSC")
		var violation error
		if response := payer.sendRequest("/v1/iso20022", buildPlainStatusRequest(references)); !strings.Contains(response.Body.String(), "ACSC") {
			violation = fmt.Errorf("the response has status %d, expected ACSC: %s", response.Code, response.Body)
		}
		require.ExpectFailure(f, "connector-status-by-key-needs-archive", violation)
	})
}
