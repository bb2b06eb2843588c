package api

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

type deadlineRecorder struct{ *httptest.ResponseRecorder }

func (deadlineRecorder) SetWriteDeadline(time.Time) error { return nil }

// serveInProcess serves one operator request without a socket, and checks that it gets a well-formed answer.
func (f *fixture) serveInProcess(t *testing.T, route route, path, query string, body []byte) {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond) // cuts every wait short
	defer cancel()
	request := httptest.NewRequestWithContext(ctx, route.method, "http://127.0.0.1"+path, bytes.NewReader(body))
	request.RemoteAddr, request.URL.RawQuery = "127.0.0.1:1", query
	recorder := deadlineRecorder{httptest.NewRecorder()}
	origin := &connection{table: f.server.connections, address: netip.IPv6Loopback()}
	origin.plaintext = &meteredSocket{origin: origin}
	f.server.mux.ServeHTTP(recorder, request.WithContext(context.WithValue(request.Context(), connectionKey{}, origin)))
	if err := validateReply(request, reply{status: recorder.Code, header: recorder.Header(), body: recorder.Body.String()}); err != nil {
		t.Fatal(err)
	}
}

func FuzzSubmitRequest(fuzzer *testing.F) {
	f := newFixture(fuzzer)
	transaction := f.sign(farExpiry, f.newTransfer(1), f.newTransfer(2))
	fuzzer.Add([]byte(encodeBody(transaction)), false)
	fuzzer.Add(transaction.Encoded, true)
	fuzzer.Add(f.signRevocation(protocol.RoleAccess, f.secrets.Firms[0].Access).Encoded, true)
	fuzzer.Fuzz(func(t *testing.T, body []byte, isTransaction bool) {
		f.t = t
		defer func() { f.t = fuzzer }()
		if isTransaction {
			body = require.Value(json.Marshal(client.SubmitRequest{Transactions: [][]byte{body}}))
		}
		f.serveInProcess(t, listRoutes()[0], "/v1/transactions", "", body)
		for _, queued := range f.takeQueue(0) {
			if !signature.VerifyTransaction(f.network, queued) {
				t.Fatalf("queued a transaction with an invalid signature: %x", queued.Encoded)
			}
		}
	})
}

func FuzzQueryParameters(fuzzer *testing.F) {
	f := newFixture(fuzzer)
	transfer := f.newTransfer(1)
	f.commitBlock(f.sign(farExpiry, transfer))
	routes := slices.DeleteFunc(listRoutes(), func(route route) bool { return route.method != http.MethodGet || route.parameters == nil })
	for index := range routes {
		for _, query := range []string{"min_height=1", "cursor=1&limit=2", "from=1", "from_epoch=0", "from_height=1&to_time=2027-01-15T08:00:00Z&format=csv"} {
			fuzzer.Add(uint8(index), query)
		}
	}
	fuzzer.Fuzz(func(t *testing.T, index uint8, query string) {
		route := routes[int(index)%len(routes)]
		f.serveInProcess(t, route, fillPath(route, transfer.ID), query, nil)
	})
}

func FuzzLookupRequest(fuzzer *testing.F) {
	f := newFixture(fuzzer)
	transfer := f.newTransfer(1)
	f.commitBlock(f.sign(farExpiry, transfer))
	routes := listRoutes()
	lookup := routes[slices.IndexFunc(routes, func(route route) bool { return route.path == lookupPath })]
	fuzzer.Add([]byte(`{"ids": ["` + transfer.ID.String() + `", "` + protocol.TransferID{9}.String() + `"]}`))
	fuzzer.Fuzz(func(t *testing.T, body []byte) { f.serveInProcess(t, lookup, fillPath(lookup, transfer.ID), "", body) })
}
