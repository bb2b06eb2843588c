package client_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestFallbackThatAnnouncesBlocksEarlyGetsNoTransfer(t *testing.T) {
	t.Parallel()
	runModelWithFallbacks(t, 1, 1, func(t *testing.T, m *model) {
		m.update(func() { m.validators[0].applyDelay, m.validators[1].announcesEarly = 300*time.Millisecond, true })
		m.sendLoad(100, 20*time.Second)
		expectAtMost(t, "transfers at the fallback", m.validators[1].receivedCount, 0)
	})
}

func TestFalseHeightOfAMuteFallbackDelaysNoPayment(t *testing.T) {
	t.Parallel()
	measureLatency := func(claimedHeight uint64) (latency time.Duration) {
		runModelWithFallbacks(t, 1, 3, func(_ *testing.T, m *model) {
			m.update(func() { m.validators[1].isMute, m.validators[1].claimedHeight = true, claimedHeight })
			time.Sleep(time.Second)
			m.update(func() { m.validators[0].isUnreachable = true })
			latency = m.sendLoad(10, 20*time.Second)
		})
		return latency
	}
	latencyWithTrueHeight := measureLatency(0)
	for _, claimedHeight := range []uint64{1, 8, 1 << 30} {
		expectAtMost(t, fmt.Sprint("latency with height ", claimedHeight), measureLatency(claimedHeight), latencyWithTrueHeight)
	}
}

// handlerTransport serves each request in the caller's goroutine.
type handlerTransport http.HandlerFunc

func (h handlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	h(recorder, request)
	response := recorder.Result()
	response.Request = request
	return response, nil
}

func TestResponseThatAFallbackCanSendNeedsLittleMemory(t *testing.T) {
	elements := strings.Repeat("{},", 2<<20) + "{}"
	for path, test := range map[string]struct {
		body   string
		result any
	}{
		"/v1/blocks/1":          {`{"certificate":{"committee":{"votes":[` + elements + `]}}}`, new(client.Block)},
		"/v1/epochs/1/snapshot": {`{"snapshot":{"validators":[` + elements + `]}}`, new(client.EpochSnapshot)},
		"/v1/registry":          {`{"firms":[` + elements + `]}`, new(client.Registry)},
		"/v1/versions":          {`{"releases":[` + elements + `]}`, new(client.Versions)},
		"/problem":              {`{"code":"overloaded","results":[` + elements + `]}`, nil},
	} {
		endpoint := client.Endpoint{URL: "http://0", HTTPClient: &http.Client{Transport: handlerTransport(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == path {
				http.Redirect(writer, request, "/other", http.StatusFound)
				return
			}
			if test.result == nil {
				writer.Header().Set("Content-Type", client.MediaTypeProblem)
				writer.WriteHeader(http.StatusServiceUnavailable)
			}
			require.Value(io.WriteString(writer, test.body))
		})}}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := endpoint.Get(t.Context(), path, nil, test.result)
		if runtime.ReadMemStats(&after); err == nil || after.TotalAlloc-before.TotalAlloc > 16*uint64(len(test.body)) {
			t.Errorf("%s allocates %d bytes for a body of %d, and has the error %.80v", path, after.TotalAlloc-before.TotalAlloc, len(test.body), err)
		}
	}
}

// newLostIDClient has validators that report a settled transfer, except for that at lostIndex, whose index has lost the ID.
func newLostIDClient(t *testing.T, lostIndex byte) *client.Client {
	position, ledgerTime := protocol.Position{Height: 1}, protocol.Time(time.Now().Add(time.Hour).UnixMilli())
	return require.Value(client.New(client.Config{
		URLs: []string{"http://0", "http://1", "http://2"}, Network: testNetwork, Signer: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)),
		HTTPClient: &http.Client{Transport: handlerTransport(func(writer http.ResponseWriter, request *http.Request) {
			var answer any = client.Health{Height: 1}
			switch isLost := request.URL.Host[0] == '0'+lostIndex; {
			case request.Method == http.MethodPost && isLost:
				answer = client.Outcome{ID: testTransfer.ID, Status: client.StatusExpired, Height: 1, LedgerTime: ledgerTime}
			case request.Method == http.MethodPost:
				answer = client.Outcome{ID: testTransfer.ID, Status: client.StatusSettled, Result: protocol.ResultSettled, Position: position}
			case request.URL.Path == "/readyz":
			case isLost:
				answer = client.TransferRecord{ID: testTransfer.ID, Status: client.StatusPending, Height: 1, LedgerTime: ledgerTime}
			default:
				answer = client.TransferRecord{ID: testTransfer.ID, Status: client.StatusSettled, Result: protocol.ResultSettled, Position: position}
			}
			require.Value(io.Copy(writer, bytes.NewReader(require.Value(json.Marshal(answer)))))
		})},
	}))
}

func TestOneValidatorsWrongAbsenceNeverGivesExpired(t *testing.T) {
	for lostIndex := range byte(3) {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			sender, reader := newLostIDClient(t, lostIndex), newLostIDClient(t, lostIndex)
			outcomes, err := sender.Resubmit(ctx, []*protocol.Transaction{require.Value(reader.Sign(testTransfer))}, nil)
			record, readErr := reader.GetTransfer(ctx, protocol.TransferKey{ID: testTransfer.ID})
			if err != nil || readErr != nil || outcomes[0].Status != client.StatusSettled || record.Status != client.StatusSettled {
				t.Errorf("with the ID lost at validator %d, Resubmit gives %+v, %v, and GetTransfer %+v, %v", lostIndex, outcomes, err, record, readErr)
			}
			time.Sleep(4 * client.DefaultAttemptTimeout) // ends the probes
		})
	}
}
