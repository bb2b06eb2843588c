package client_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

const streamedText = `{"to_height":7}`

// stallingTransport sends streamedText at one byte in 10 s. The host "stalled" stops after three.
type stallingTransport struct{}

func (stallingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	body, output := io.Pipe()
	context.AfterFunc(request.Context(), func() { output.CloseWithError(context.Canceled) })
	go func() {
		for index := range len(streamedText) {
			if index == 3 && request.URL.Host == "stalled" {
				return
			}
			time.Sleep(10 * time.Second)
			_, _ = output.Write([]byte{streamedText[index]}) // the client reports a closed pipe
		}
		output.Close()
	}()
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{client.HeaderToHeight: {"7"}}, Body: body, Request: request}, nil
}

// slowWriter is a consumer that takes longer than any timeout.
type slowWriter struct{ text strings.Builder }

func (w *slowWriter) Write(data []byte) (int, error) {
	time.Sleep(10 * time.Minute)
	return w.text.Write(data)
}

func TestStalledStreamContinuesAtTheNextValidator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 24*time.Hour)
		defer cancel()
		newClient := func(urls ...string) *client.Client {
			return require.Value(client.New(client.Config{URLs: urls, HTTPClient: &http.Client{Transport: stallingTransport{}}, ReadAttempts: 2}))
		}
		var output slowWriter
		err := newClient("http://stalled", "http://slow").WriteStatement(ctx, client.StatementQuery{}, client.MediaTypeJSON, &output)
		if err != nil || output.text.String() != streamedText {
			t.Errorf("the statement is %q with error %v, expected %q", output.text.String(), err, streamedText)
		}
		if report, err := newClient("http://stalled", "http://slow").GetReport(ctx, client.ReportQuery{}); err != nil || report.ToHeight != 7 {
			t.Errorf("the report is %v with error %v, expected that of the second validator", report, err)
		}
		if _, err := newClient("http://stalled").GetReport(ctx, client.ReportQuery{}); err == nil || !strings.Contains(err.Error(), "http://stalled did not answer in time") {
			t.Errorf("the report has error %v, expected a timeout that names the validator", err)
		}
	})
}
