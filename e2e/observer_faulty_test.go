package e2e

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/api"
	"github.com/dovetail-clearing/dovetail/internal/validator/catchup"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// requestWithKey makes one request with a client certificate for key.
func requestWithKey(t testing.TB, url string, roots *x509.CertPool, key ed25519.PrivateKey, path string) error {
	certificate, err := client.NewAccessCertificate(key)
	require.NoError(t, err)
	endpoint := client.Endpoint{URL: url, HTTPClient: client.NewHTTPClient(&tls.Config{RootCAs: roots, Certificates: []tls.Certificate{certificate}})}
	defer endpoint.HTTPClient.CloseIdleConnections()
	return endpoint.Get(newContext(t), path, nil, new(any))
}

// runInProcess runs the observer with options until the test ends.
func (o *observerProcess) runInProcess(options node.Options) (logPath string) {
	n := o.network
	log, err := os.Create(n.getPath("%s.log", o.name))
	require.NoError(n, err)
	options.Logger = slog.New(slog.NewJSONHandler(log, nil))
	result := make(chan error)
	go func() { result <- node.Run(n.Context(), o.config, options) }()
	n.Cleanup(func() {
		require.NoError(n, <-result)
		require.NoError(n, log.Close())
	})
	return log.Name()
}

// faultyValidator is a proxy of a validator that changes what an observer gets.
type faultyValidator struct {
	*httptest.Server
	// damagedKind, unless 0, is the catchup.Kind of the objects whose last byte changes.
	damagedKind atomic.Uint32
	// reportedHeight, unless 0, replaces the height of each report, and the head is reported as new.
	reportedHeight atomic.Uint64
	// With a falseOutcome, each submission gets only that, and is counted in droppedCount.
	falseOutcome atomic.Pointer[client.Outcome]
	droppedCount atomic.Int32
}

func startFaultyValidator(t *testing.T, validatorURL string) *faultyValidator {
	target, err := url.Parse(validatorURL)
	require.NoError(t, err)
	f := new(faultyValidator)
	proxy := &httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			if request.SetURL(target); request.In.URL.Path == api.ReportPath && f.reportedHeight.Load() > 0 {
				time.Sleep(50 * time.Millisecond)
				request.Out.URL.RawQuery = ""
			}
		},
		ModifyResponse: f.changeResponse,
		ErrorHandler:   func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
	}
	f.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodPost || f.falseOutcome.Load() == nil {
			proxy.ServeHTTP(writer, request)
			return
		}
		f.droppedCount.Add(1)
		_ = json.NewEncoder(writer).Encode(f.falseOutcome.Load()) // The observer is gone.
	}))
	f.Config.Protocols = new(http.Protocols)
	f.Config.Protocols.SetUnencryptedHTTP2(true)
	f.Start()
	t.Cleanup(f.stopServer)
	return f
}

func (f *faultyValidator) stopServer() {
	_ = f.Config.Close() // Close would wait for the observer's next request.
}

func (f *faultyValidator) changeResponse(response *http.Response) error {
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	switch target := response.Request.URL; {
	case response.StatusCode != http.StatusOK:
	case target.Path == api.ObjectPath && target.Query().Get("kind") == fmt.Sprint(f.damagedKind.Load()):
		body[len(body)-1] ^= 1
	case target.Path == api.ReportPath && f.reportedHeight.Load() > 0:
		if body, err = json.Marshal(api.Report{Height: f.reportedHeight.Load(), Time: 1}); err != nil {
			return err
		}
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	response.Header.Set("Content-Length", strconv.Itoa(len(body)))
	return nil
}

// waitUntilUnavailable returns the highest height that the observer shows, once it refuses to show one as current.
func (o *observerProcess) waitUntilUnavailable() uint64 {
	o.network.Helper()
	var status client.Status
	waitUntil(o.network, func() error {
		if err := o.get("/v1/status", &status); client.GetCode(err) != client.CodeUnavailable {
			return fmt.Errorf("the status is %+v (error %w), expected %s", status, err, client.CodeUnavailable)
		}
		return nil
	})
	require.NoError(o.network, o.get("/v1/status?allow_stale=true", &status))
	return status.Height
}

func TestObserverAppliesNothingFromALyingValidatorAndUsesAnother(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 1)
	faulty := startFaultyValidator(t, n.urls[0])
	dependent, redundant := n.configureObserver("dependent", faulty.URL).startProcess(), n.configureObserver("redundant", faulty.URL, n.urls[0]).startProcess()
	dependent.waitUntilReady()
	redundant.waitUntilReady()
	for name, startFault := range map[string]func(){
		"a forged certificate": func() { faulty.damagedKind.Store(uint32(catchup.KindCertifiedBlock)) },
		"a changed batch":      func() { faulty.damagedKind.Store(uint32(catchup.KindCertifiedBatch)) },
		"an old head":          func() { faulty.reportedHeight.Store(n.getStatus(n.urls[0]).Height) },
	} {
		startFault()
		n.waitForHeight(n.getStatus(n.urls[0]).Height+2, n.urls...)
		outcome := n.sendTransfer(0, 1)
		if height := dependent.waitUntilUnavailable(); height >= outcome.Position.Height {
			t.Fatalf("with %s the observer reached height %d, expected less than %d", name, height, outcome.Position.Height)
		}
		if err := dependent.get("/readyz", new(client.Health)); client.GetCode(err) != client.CodeUnavailable {
			t.Errorf("with %s /readyz gave %v, expected %s", name, err, client.CodeUnavailable)
		}
		redundant.waitForBlocks(1)
		faulty.damagedKind.Store(0)
		faulty.reportedHeight.Store(0)
		dependent.waitForBlocks(1)
	}
	faulty.reportedHeight.Store(1 << 30)
	redundant.waitForBlocks(8)
	redundant.waitForStatusLine(faulty.URL + " did not deliver a valid object")
}

func TestEmptyObserverShowsNoShorterHistoryFromALaggingValidator(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 1)
	lagging := startFaultyValidator(t, n.urls[0])
	observer := n.configureObserver("observer", lagging.URL).startProcess()
	observer.watchHistory()
	observer.waitUntilReady()
	shownHeight := n.getStatus(observer.url).Height
	observer.killProcess()
	require.NoError(t, os.RemoveAll(observer.config.DataDirectory))
	lagging.reportedHeight.Store(shownHeight - 2)
	observer.startProcess()
	waitUntil(t, func() error {
		var diagnosis client.Diagnosis
		if err := observer.get(fmt.Sprint("/v1/diagnosis?min_height=", shownHeight-2), &diagnosis); err != nil {
			return err
		}
		if diagnosis.State != "catching_up" {
			t.Fatalf("at height %d the state is %s, after the observer had shown %d", shownHeight-2, diagnosis.State, shownHeight)
		}
		return nil
	})
	n.waitForHeight(n.getStatus(n.urls[0]).Height+2, n.urls...)
	lagging.reportedHeight.Store(0)
	observer.waitForBlocks(1)
}

func TestObserverBelievesNoOutcomeAndResendsWhatItsValidatorLost(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 1)
	faulty := startFaultyValidator(t, n.urls[0])
	dependent, observer := n.configureObserver("dependent", faulty.URL).startProcess(), n.configureObserver("observer", faulty.URL, n.urls[0]).startProcess()
	dependent.waitUntilReady()
	observer.waitUntilReady()
	sender := n.newClient(client.Config{URLs: []string{observer.url}, Signer: n.readSigner(0, protocol.RolePayment)})
	for _, falseOutcome := range []client.Outcome{
		{Status: client.StatusRefused, Code: client.CodeRateLimited}, {Status: client.StatusRefused, Code: client.CodeInvalidSignature},
		{Status: client.StatusSettled, Result: protocol.ResultSettled, Position: protocol.Position{Height: 1}},
	} {
		faulty.falseOutcome.Store(&falseOutcome)
		outcome, err := sender.Send(newContext(t), newTransfer(0, 1, 1))
		if droppedCount := faulty.droppedCount.Swap(0); err != nil || droppedCount == 0 {
			t.Fatalf("with the false outcome %+v the payment gives %v after %d dropped submissions, expected it to settle after one", falseOutcome, err, droppedCount)
		}
		n.requirePositions(outcome)
	}
	sender.Close()
	transaction := &protocol.Transaction{Expiry: protocol.Time(time.Now().Add(time.Hour).UnixMilli()), Transfers: []protocol.Transfer{newTransfer(0, 1, 1)}}
	require.NoError(t, transaction.Sign(n.genesis.Hash(), n.readSigner(0, protocol.RolePayment)))
	for index, test := range []struct {
		observer     *observerProcess
		falseOutcome client.Outcome
		status       client.TransferStatus
		code         client.Code
	}{
		{dependent, client.Outcome{Status: client.StatusRefused, Code: client.CodeRateLimited}, client.StatusRefused, client.CodeRateLimited},
		{dependent, client.Outcome{Status: client.StatusRefused, Code: client.CodeInvalidSignature}, client.StatusRefused, client.CodeOverloaded},
		{observer, client.Outcome{Status: client.StatusPending}, client.StatusPending, ""},
		{dependent, client.Outcome{Status: client.StatusSettled, Result: protocol.ResultSettled, Position: protocol.Position{Height: 1}}, client.StatusPending, ""},
	} {
		faulty.falseOutcome.Store(&test.falseOutcome)
		var outcome client.Outcome
		endpoint := client.Endpoint{URL: test.observer.url, HTTPClient: http.DefaultClient}
		require.NoError(t, endpoint.Submit(context.Background(), [][]byte{transaction.Encoded}, client.SubmitOptions{}, func(received client.Outcome) { outcome = received }))
		if count := int(faulty.droppedCount.Load()); outcome.Status != test.status || outcome.Code != test.code || count != index+1 {
			t.Fatalf("the outcome is %+v after %d dropped submissions, expected %+v", outcome, count, test)
		}
	}
	faulty.stopServer()
	waitUntil(t, func() error {
		record, err := n.newReader(n.urls[0]).GetTransfer(newContext(t), transaction.EntryKey(0))
		if err != nil || record.Status != client.StatusSettled || !strings.Contains(observer.readPage("/metrics"), "dovetail_pending_transfers 0\n") {
			return fmt.Errorf("the transfer is %+v (error %w), expected it settled and released", record, err)
		}
		return nil
	})
}

func TestObserversThatStopReadingDelayNoOtherRequest(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 1)
	transfers := make([]protocol.Transfer, 12)
	for index := range transfers {
		transfers[index] = newTransfer(0, 1, 1)
		transfers[index].Reference = make([]byte, 4000)
	}
	var height uint64
	_, err := n.newSigningClient(0, protocol.RolePayment).SendAll(newContext(t), transfers, func(_ int, outcome client.Outcome) { height = outcome.Position.Height })
	require.NoError(t, err)
	validator, block := &observerProcess{network: n, url: n.urls[0]}, new(protocol.CertifiedBlock)
	require.NoError(t, codec.Decode([]byte(validator.readPage(fmt.Sprintf("%s?kind=%d&key=%016x", api.ObjectPath, catchup.KindCertifiedBlock, height))), block))

	// Each connection asks for 48 MB, which no socket buffers. There are more of them than the validator has workers.
	request := fmt.Sprintf("GET %s?kind=%d&key=%016x%s HTTP/1.1\r\nHost: localhost\r\n\r\n", api.ObjectPath, catchup.KindCertifiedBatch, height, block.Manifest[0])
	for range runtime.NumCPU() + 1 {
		connection, err := net.Dial("tcp", strings.TrimPrefix(n.urls[0], "http://"))
		require.NoError(t, err)
		defer connection.Close()
		go func() { _, _ = io.WriteString(connection, strings.Repeat(request, 1000)) }() // It ends with the connection.
	}
	for range 12 {
		n.sendTransfer(0, 1)
		require.NoError(t, validator.get("/v1/firms/0/feed", new(any)))
	}
}
