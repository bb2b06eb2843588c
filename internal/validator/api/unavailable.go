package api

import (
	"context"
	"encoding/json"
	"io"
	"log"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/httplistener"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Unavailable stands in for a Server while the validator has no open ledger.
type Unavailable struct {
	GetDetail func() string
	Metrics   http.Handler
	// Over TLS, Metrics needs one of MonitoringKeys.
	MonitoringKeys []protocol.PublicKey
	// Registry only selects the limits of a connection.
	Registry *registry.Registry
}

func (u *Unavailable) mayReadMetrics(request *http.Request) bool {
	origin := getConnection(request)
	if (&call{request: request, connection: origin}).checkOrigin(&route{path: metricsPath}) != nil {
		return false
	}
	return origin.tls == nil || hasListedKey(origin, u.MonitoringKeys)
}

// Serve answers /healthz and /metrics until ctx ends, and gives every other request the code unavailable with the result
// of GetDetail. It closes listeners.
func (u *Unavailable) Serve(ctx context.Context, listeners ...*httplistener.Listener) {
	refuse := func(writer http.ResponseWriter, request *http.Request) {
		c := &call{writer: writer, request: request, connection: getConnection(request)}
		c.writeProblem(newProblem(wire.CodeUnavailable, "%s", u.GetDetail()))
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/", refuse)
	mux.HandleFunc(feedPath, refuse) // The pattern selects the answer to an event stream.
	mux.HandleFunc("/healthz", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", wire.MediaTypeJSON)
		_ = json.NewEncoder(writer).Encode(wire.Health{Status: "ok"}) // the client is gone
	})
	mux.HandleFunc(metricsPath, func(writer http.ResponseWriter, request *http.Request) {
		if u.mayReadMetrics(request) {
			u.Metrics.ServeHTTP(writer, request)
		} else {
			refuse(writer, request)
		}
	})
	server := &http.Server{ReadTimeout: time.Second, WriteTimeout: time.Second, ErrorLog: log.New(io.Discard, "", 0), Handler: mux}
	descriptorLimit, _ := readDescriptorLimit() // After an error no connection is served, and New reports it.
	connections := newConnectionTable(descriptorLimit, slog.New(slog.DiscardHandler))
	connections.getRegistry = func() *registry.Registry { return u.Registry }
	connections.configureServer(server)
	server.SetKeepAlivesEnabled(false)
	var group sync.WaitGroup
	for _, listener := range listeners {
		group.Go(func() { _ = server.Serve(connections.wrapListener(listener)) }) // The next start reports a listener that fails.
	}
	<-ctx.Done()
	_ = server.Close()
	group.Wait()
}
