package chaintest

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strconv"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

// serverPageLength is short, so that readers must handle pages with fewer blocks than they requested.
const serverPageLength = 3

// StartServer serves the public endpoints that a verifier reads, on loopback. alterStatus may be nil.
func (l *Ledger) StartServer(alterStatus func(*client.Status)) *httptest.Server {
	mux := http.NewServeMux()
	handle := func(pattern string, buildResponse func(*http.Request) any) {
		mux.HandleFunc(pattern, func(response http.ResponseWriter, request *http.Request) {
			_ = json.NewEncoder(response).Encode(buildResponse(request))
		})
	}
	handle("GET /v1/status", func(*http.Request) any {
		head := l.GetHead()
		status := client.Status{Network: l.Network, Height: head.Height, BlockHash: head.Hash(l.Network)}
		if alterStatus != nil {
			alterStatus(&status)
		}
		return status
	})
	handle("GET /v1/blocks", func(request *http.Request) any {
		var page client.BlockPage
		from := require.Value(strconv.Atoi(request.FormValue("from")))
		for _, record := range l.Records[min(from-1, len(l.Records)):min(from-1+serverPageLength, len(l.Records))] {
			page.Blocks = append(page.Blocks, client.Block{Height: record.Header.Height, Hash: record.Header.Hash(l.Network), CertifiedHeader: record.CertifiedHeader})
		}
		return page
	})
	handle("GET /v1/epochs/{epoch}/snapshot", func(request *http.Request) any {
		epoch := require.Value(strconv.ParseUint(request.PathValue("epoch"), 10, 64))
		return client.EpochSnapshot{Epoch: epoch, Snapshot: l.GetRegistry(epoch).Snapshot}
	})
	handle("GET /v1/blocks/{height}/history-proof", func(request *http.Request) any {
		return l.BuildHistoryProof(require.Value(strconv.ParseUint(request.PathValue("height"), 10, 64)), require.Value(strconv.ParseUint(request.FormValue("checkpoint"), 10, 64)))
	})
	server := httptest.NewUnstartedServer(mux)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	return server
}
