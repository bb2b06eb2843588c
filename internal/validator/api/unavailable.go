package api

import (
	"context"
	"encoding/json"
	"io"
	"log"
	"net/http"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/client/wire"
)

// ServeUnavailable stands in for a Server while the validator has no open ledger. Until ctx ends, it answers /healthz, and gives
// every other request the code unavailable with the result of getDetail. It closes listeners.
func ServeUnavailable(ctx context.Context, getDetail func() string, listeners ...*Listener) {
	server := &http.Server{
		ReadTimeout: time.Second, WriteTimeout: time.Second, MaxHeaderBytes: 16 << 10, Protocols: listProtocols(), ErrorLog: log.New(io.Discard, "", 0),
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/healthz" {
				writer.Header().Set("Content-Type", "application/json")
				_ = json.NewEncoder(writer).Encode(wire.Health{Status: "ok"}) // the client is gone
				return
			}
			code := wire.CodeUnavailable
			writer.Header().Set("Content-Type", wire.MediaTypeProblem)
			writer.Header().Set("Retry-After", "1")
			writer.WriteHeader(code.HTTPStatus())
			_ = json.NewEncoder(writer).Encode(wire.Problem{
				Type: "urn:dovetail:problem:" + string(code), Title: string(code), Status: code.HTTPStatus(), Detail: getDetail(), Code: code, RetryAfterSeconds: 1,
			})
		}),
	}
	server.SetKeepAlivesEnabled(false)
	var group sync.WaitGroup
	for _, listener := range listeners {
		group.Go(func() { _ = listener.Serve(server) }) // The next start reports a listener that fails.
	}
	<-ctx.Done()
	_ = server.Close()
	group.Wait()
}

func listProtocols() *http.Protocols {
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	return protocols
}
