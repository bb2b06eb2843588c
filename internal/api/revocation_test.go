package api

import (
	"net/http"
	"testing"

	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestRevocationIsAcceptedWhilePaymentsExhaustTheFirmsQuota(t *testing.T) {
	f := newFixture(t)
	f.backend.update(func() { f.backend.capacityErr = ErrFirmQuota })
	expectEqual(t, "status", f.post("", f.signRevocation(protocol.RolePayment, f.secrets.Firms[0].Payment)).status, http.StatusAccepted)
}
