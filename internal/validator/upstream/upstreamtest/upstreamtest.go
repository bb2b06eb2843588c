// Package upstreamtest connects an observer to handlers in the same process, so that its tests can run in virtual time.
package upstreamtest

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/api"
	"github.com/dovetail-clearing/dovetail/internal/validator/upstream"
)

// ReportInterval is the time that a Validator takes for each report.
const ReportInterval = 20 * time.Millisecond

// Validator answers an observer. Its functions are called concurrently.
type Validator struct {
	GetReport func() api.Report
	// Handle serves every other request.
	Handle http.HandlerFunc
}

type transport map[string]Validator

func (t transport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder, validator := httptest.NewRecorder(), t[request.URL.Host]
	if request.URL.Path != api.ReportPath {
		validator.Handle(recorder, request)
	} else if Sleep(request, ReportInterval) {
		WriteJSON(recorder, validator.GetReport())
	}
	if err := request.Context().Err(); err != nil {
		return nil, err
	}
	response := recorder.Result()
	response.Request, response.ContentLength = request, int64(recorder.Body.Len())
	return response, nil
}

// Connect returns once each of validators has reported. The links close at the end of the test.
func Connect(t *testing.T, validators ...Validator) *upstream.Validators {
	hosts := make(transport)
	config := upstream.Config{HTTPClient: &http.Client{Transport: hosts}, Logger: slog.New(slog.DiscardHandler)}
	for index, validator := range validators {
		host := fmt.Sprint("validator-", index)
		hosts[host], config.URLs = validator, append(config.URLs, "http://"+host)
	}
	links := upstream.Connect(config)
	t.Cleanup(links.Close)
	time.Sleep(2 * ReportInterval)
	return links
}

// Sleep reports whether duration has passed before the end of request.
func Sleep(request *http.Request, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-request.Context().Done():
		return false
	}
}

// WriteJSON writes value as one line.
func WriteJSON(writer http.ResponseWriter, value any) {
	if err := json.NewEncoder(writer).Encode(value); err != nil {
		panic(err)
	}
}
