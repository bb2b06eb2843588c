package connector

import (
	"net/http"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestClosedAccountHasNoAvailableFunds(t *testing.T) {
	if account := convertAccount(&client.Account{Currency: usd, CreditLimit: 100, IsClosed: true}, false); account.Available != "0.00" {
		t.Errorf("a closed account has %s available, expected 0.00", account.Available)
	}
}

func TestSuspendedFirmHasNoAvailableFunds(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newConnector(1)
		payer.requireResponse("/v1/accounts/F1-1", "", http.StatusOK, `"available":"1000000.00"`)
		proposal := nodetest.SignProposal(f.Secrets, protocol.Proposal{Actions: []protocol.Action{{Type: protocol.ActionSuspendFirm, Firm: 1}}})
		require.Value(f.newClient(1).Submit(f.Context(), []*protocol.Transaction{proposal}, nil))
		payer.requireResponse("/v1/accounts/F1-1", "", http.StatusOK, `"balance":"1000000.00"`, `"available":"0.00"`)
		payer.requireResponse("/v1/accounts?limit=1", "", http.StatusOK, `"available":"0.00"`)
	})
}
