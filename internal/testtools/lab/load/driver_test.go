package load

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/plan"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// BenchmarkOfferCapacityLoad offers 10 s of the highest rate of capacity-4.json to a server that settles
// each transfer after 2 s. It reports the rate at which the transfers reached that server.
func BenchmarkOfferCapacityLoad(b *testing.B) {
	s, err := scenario.Read("../../../../scenarios/capacity-4.json")
	require.NoError(b, err)
	s.Warmup, s.Load.Phases = 0, []scenario.Phase{{Duration: 10, TransfersPerS: s.Load.Phases[1].TransfersPerS}}
	p, err := plan.New(s, plan.Topology{Hosts: []string{"127.0.0.1"}, BasePort: 10000})
	require.NoError(b, err)
	var lastArrival atomic.Pointer[time.Time]
	server := &http.Server{Protocols: new(http.Protocols), Handler: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		var decoded client.SubmitRequest
		if json.NewDecoder(request.Body).Decode(&decoded) != nil {
			http.NotFound(response, request)
			return
		}
		lastArrival.Store(new(time.Now()))
		time.Sleep(2 * time.Second)
		for index := range decoded.Transactions {
			_ = json.NewEncoder(response).Encode(client.Outcome{TransactionIndex: index, Status: client.StatusSettled, Result: protocol.ResultSettled})
		}
	})}
	server.Protocols.SetUnencryptedHTTP2(true)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	for b.Loop() {
		d := NewDriver(p, 0, Options{}, new(history.Recorder))
		for _, endpoint := range d.endpoints {
			endpoint.URL = "http://" + listener.Addr().String()
		}
		ctx, cancel := context.WithTimeout(b.Context(), time.Minute)
		start := time.Now().Add(300 * time.Millisecond)
		d.Start(ctx, start)
		for d.unresolvedCount.Load() > 0 && history.Sleep(ctx, pollInterval) {
		}
		require.NoError(b, ctx.Err())
		cancel()
		d.Wait()
		b.ReportMetric(float64(p.Workload.TransferCount)/lastArrival.Load().Sub(start).Seconds(), "transfers/s")
	}
}
