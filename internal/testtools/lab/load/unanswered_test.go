package load

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/plan"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

func TestAuditLooksUpEachUnansweredTransferAtItsHeight(t *testing.T) {
	s := require.Value(scenario.Read("../../../../scenarios/smoke.json"))
	s.Warmup, s.Faults, s.Load.Phases[0].Duration, s.Load.InvalidPercent = 0, nil, 1, 0
	p := require.Value(plan.New(s, plan.Topology{Hosts: []string{"127.0.0.1"}, BasePort: 10000}))
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		problem := client.Problem{Status: http.StatusNotFound, Code: client.CodeNotFound, Height: 7}
		if request.URL.Query().Get("min_height") != "7" {
			problem.Height = 1
		} else if requestCount.Add(1) == 1 {
			problem = client.Problem{Status: http.StatusServiceUnavailable, Code: client.CodeBehindMinHeight}
		}
		response.Header().Set("Content-Type", "application/problem+json")
		response.WriteHeader(problem.Status)
		_ = json.NewEncoder(response).Encode(problem)
	}))
	defer server.Close()
	d := NewDriver(p, 0, Options{}, new(history.Recorder))
	for _, endpoint := range d.endpoints {
		endpoint.URL, endpoint.HTTPClient = server.URL, server.Client()
	}
	d.clock, d.identity = history.NewClock(time.Now()), p.BuildIdentity(time.Now())
	d.builders.New = func() any { return p.Workload.NewBuilder(d.identity) }
	var expected, actual []uint32
	for index := range uint32(p.Workload.TransferCount) {
		answer := history.Answer{Transfer: index, Exchange: history.Exchange{Status: history.StatusOK}}
		if index%3 == 0 {
			answer.Status, expected = history.StatusPending, append(expected, index)
			d.unresolvedCount.Add(1)
		}
		d.recordAnswers(answer)
	}
	d.lookUpUnansweredTransfers(t.Context(), 7)
	d.recorder.Record(func(chunk *history.Chunk) {
		for _, answer := range chunk.Answers {
			if answer.IsLookup && answer.Status == history.StatusAbsent && answer.Height == 7 {
				actual = append(actual, answer.Transfer)
			}
		}
	})
	if slices.Sort(actual); len(expected) == 0 || !slices.Equal(actual, expected) {
		t.Errorf("the transfers that are absent at height 7 are %v, expected %v", actual, expected)
	}
}
