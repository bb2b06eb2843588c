package connector

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/connector/lookup"
	"github.com/dovetail-clearing/dovetail/internal/logqueue"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

// blockingWriter completes no write until it is closed.
type blockingWriter chan struct{}

func (w blockingWriter) Write(data []byte) (int, error) {
	<-w
	return len(data), nil
}

func TestBlockedAuditLogDelaysNoRevocationAndEndsReadiness(t *testing.T) {
	runFixture(t, func(f *fixture) {
		output := make(blockingWriter)
		payer := f.newConnectorWith(f.buildClientConfig(0, 0), func(config *Config) { config.AuditOutput = output })
		defer payer.startServing()()
		payer.requireResponse("/readyz", "", http.StatusOK)
		func() {
			defer close(output)
			payer.requireResponse("/v1/payments?wait_ms=30000", buildPayment("key", "F1-1", "1"), http.StatusServiceUnavailable)
			f.writeFile("token", otherToken)
			time.Sleep(reloadInterval)
			payer.requireResponse("/v1/incoming", "", http.StatusUnauthorized)
			payer.requireResponse("/readyz", "", http.StatusServiceUnavailable, "audit log")
		}()
		time.Sleep(2 * monitorInterval)
		payer.requireResponse("/readyz", "", http.StatusOK)
	})
}

func TestBlockedLoggerDelaysNoRevocation(t *testing.T) {
	runFixture(t, func(f *fixture) {
		output := make(blockingWriter)
		payer := f.newConnectorWith(f.buildClientConfig(0, 0), func(config *Config) { config.LogOutput = logqueue.New(output) })
		defer payer.startServing()()
		defer close(output)
		f.writeFile("token", testToken+"\ninvalid\n")
		time.Sleep(2 * reloadInterval)
		payer.requireResponse("/metrics", "", http.StatusOK, "dovetail_connector_file_error 1")
		f.writeFile("token", otherToken)
		time.Sleep(reloadInterval)
		payer.requireResponse("/metrics", "", http.StatusUnauthorized)
		payer.withToken(otherToken).requireResponse("/metrics", "", http.StatusOK, "dovetail_connector_file_error 0")
	})
}

func TestBlockedLoggerDoesNotFreezeReadiness(t *testing.T) {
	runFixture(t, func(f *fixture) {
		var isDown atomic.Bool
		output, config := make(blockingWriter), f.buildClientConfig(0, 0)
		config.HTTPClient = &http.Client{Transport: interceptor{config.HTTPClient.Transport, func(*http.Request) error {
			if isDown.Load() {
				return errors.New("the validator is down")
			}
			return nil
		}}}
		payer := f.newConnectorWith(config, func(config *Config) { config.LogOutput = logqueue.New(output) })
		defer payer.startServing()()
		defer close(output)
		for _, expectedStatus := range []int{http.StatusOK, http.StatusServiceUnavailable, http.StatusOK} {
			isDown.Store(expectedStatus != http.StatusOK)
			time.Sleep(2*monitorInterval + monitorTimeout)
			payer.requireResponse("/readyz", "", expectedStatus)
		}
	})
}

func TestBlockedLoggerDoesNotStopTheIndexRefresh(t *testing.T) {
	runFixture(t, func(f *fixture) {
		var outage archiveOutage
		outage.floorHeight.Store(1)
		output, config := make(blockingWriter), f.buildClientConfig(0, 0)
		config.HTTPClient = &http.Client{Transport: interceptor{config.HTTPClient.Transport, outage.interceptRequest}}
		payer := f.newConnectorWith(config, func(config *Config) { config.LogOutput = logqueue.New(output) })
		defer payer.startServing()()
		defer close(output)
		payer.sendForPosition(buildSharedReferenceMessage("A1", "AAAAUS33", "BBBBUS33", "5", 0), "ACSC")
		time.Sleep(2 * lookup.IndexRefreshInterval)
		readCount := outage.feedReadCount.Load()
		if time.Sleep(2 * lookup.IndexRefreshInterval); readCount == 0 || outage.feedReadCount.Load() == readCount {
			f.Errorf("the index made %d reads and then stopped, expected another update after the failed one", readCount)
		}
	})
}

func TestRetryBeforeTheFirstKnownHeightCountsOnce(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const payment = `{"idempotency_key": "key", "debit_account": "F0-1", "credit_account": "F1-1", "currency": "USD", "amount": "4"}`
		first := f.newAuditedConnector("rights=pay accounts=all daily_limit=USD:10")
		first.requireResponse("/v1/payments", payment, http.StatusOK)
		require.NoError(f, first.close())
		var isReachable atomic.Bool
		config := f.buildClientConfig(0, 0)
		config.HTTPClient = &http.Client{Transport: interceptor{config.HTTPClient.Transport, func(*http.Request) error {
			if !isReachable.Load() {
				return errors.New("the validator is down")
			}
			return nil
		}}}
		restarted := f.newConnectorWith(config, f.withAuditDirectory("audit", 1))
		startTime := time.Now()
		restarted.requireResponse("/v1/payments?wait_ms=0", payment, http.StatusServiceUnavailable)
		if elapsed := time.Since(startTime); elapsed > 2*time.Second {
			f.Errorf("a request with wait_ms=0 took %s, expected at most 2s", elapsed)
		}
		restarted.requireResponse("/v1/payments?wait_ms=1000", payment, http.StatusServiceUnavailable)
		time.AfterFunc(5*time.Second, func() { isReachable.Store(true) })
		restarted.requireResponse("/v1/payments", payment, http.StatusOK)
		restarted.requireResponse("/v1/payments", buildPayment("next", "F1-1", "6"), http.StatusOK)
	})
}
