package client_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

// idleFeedTransport has a healthy validator, whose height rises every second, and one with faultyHost, which is frozen or cut off.
type idleFeedTransport struct {
	startTime  time.Time
	faultyHost string
	isFrozen   bool
}

func (f idleFeedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	isFaulty := request.URL.Host == f.faultyHost
	if isFaulty && f.isFrozen {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	time.Sleep(client.DefaultAttemptTimeout)
	page, recorder := client.FeedPage{Checkpoint: client.Checkpoint{Height: 1}}, httptest.NewRecorder()
	if !isFaulty {
		page.Height += uint64(time.Since(f.startTime).Seconds())
	}
	answerJSON(page)(recorder, request)
	response := recorder.Result()
	response.Request = request
	return response, nil
}

func TestIdleFeedLeavesOnlyAValidatorWithoutNewBlocks(t *testing.T) {
	for faultyHost, isFrozen := range map[string]bool{"0": false, "1": true} {
		synctest.Test(t, func(t *testing.T) {
			transport := idleFeedTransport{time.Now(), faultyHost, isFrozen}
			ledger := require.Value(client.New(client.Config{URLs: []string{"http://0", "http://1"}, HTTPClient: &http.Client{Transport: transport}}))
			defer ledger.Close()
			const expectedPageCount = 20
			pageCount := 0
			_ = ledger.FollowFeed(t.Context(), client.FeedQuery{}, func(page *client.FeedPage) error {
				if page.Height > 1 {
					pageCount++
				}
				if time.Since(transport.startTime) >= (expectedPageCount+2)*client.DefaultAttemptTimeout {
					return context.Canceled
				}
				return nil
			})
			if pageCount < expectedPageCount {
				t.Errorf("with faulty validator %s, %d pages were current, expected at least %d", faultyHost, pageCount, expectedPageCount)
			}
		})
	}
}
