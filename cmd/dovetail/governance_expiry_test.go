package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestProposalIsValidFromALedgerTimeThatIsAhead(t *testing.T) {
	t.Parallel()
	f := newFixtureWithoutEncryption(t)
	status := require.Value(f.client.GetStatus(t.Context()))
	status.LedgerTime += protocol.Time((30 * 24 * time.Hour).Milliseconds())
	mux := http.NewServeMux()
	for path, response := range map[string]any{"/v1/status": status, "/v1/registry": require.Value(f.client.GetRegistry(t.Context()))} {
		mux.HandleFunc(path, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", client.MediaTypeJSON)
			_ = json.NewEncoder(writer).Encode(response)
		})
	}
	server := httptest.NewUnstartedServer(mux)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()
	f.url = server.URL
	var report struct{ Proposal protocol.Proposal }
	output := f.expect("governance propose --json --valid-for 1h --out DIR/proposal --action fundSPACEaccount=F0-1SPACEcurrency=USDSPACEamount=5", 0)
	f.check(json.Unmarshal([]byte(output), &report))
	if expected := status.LedgerTime + protocol.Time(time.Hour.Milliseconds()); report.Proposal.Expiry != expected {
		t.Errorf("the expiry is %d, expected %d", report.Proposal.Expiry, expected)
	}
}
