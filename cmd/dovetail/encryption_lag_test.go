package main

import (
	"bytes"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// startLaggingProxy answers each read with its first response, which it stores in responses, until a submission reaches the ledger.
func (f *paymentFixture) startLaggingProxy(responses *sync.Map, acceptsSubmissions bool) (restore func()) {
	target, err := url.Parse(f.url)
	f.check(err)
	proxy := &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) { request.SetURL(target) }}
	var isCurrent atomic.Bool
	return f.startProxy(func(writer http.ResponseWriter, request *http.Request, transactions []*protocol.Transaction) bool {
		if len(transactions) > 0 && !acceptsSubmissions {
			writeProblem(writer, http.StatusUnauthorized, client.CodeUnauthenticated)
			return false
		}
		if len(transactions) > 0 || isCurrent.Load() {
			isCurrent.Store(true)
			return true
		}
		body, _ := io.ReadAll(request.Body)
		request.Body = io.NopCloser(bytes.NewReader(body))
		response := httptest.NewRecorder()
		proxy.ServeHTTP(response, request)
		stored, _ := responses.LoadOrStore(request.URL.Path+string(body), response)
		response = stored.(*httptest.ResponseRecorder)
		maps.Copy(writer.Header(), response.Header())
		writer.WriteHeader(response.Code)
		_, _ = writer.Write(response.Body.Bytes())
		return false
	})
}

func TestEncryptionErrorAtALaggingValidatorDoesNotDenyAnEarlierPayment(t *testing.T) {
	t.Parallel()
	const unpublishedKey, replacedKey = "firm 1 has published no key", "lacks firm 0's published key"
	for name, test := range map[string]struct {
		commandLine, retryFlags, cause string
		lateFirm                       protocol.FirmID
		retryStatus                    int
	}{
		"file with an unpublished key": {sendJanuary, " --batch-dir DIR/other", unpublishedKey, 1, exitAlreadyPaid},
		"file with a replaced key":     {sendJanuary, " --batch-dir DIR/other", replacedKey, 0, exitAlreadyPaid},
		"transfer with a replaced key": {sendWithReference, "", replacedKey, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixtureWithoutEncryption(t)
			f.writeEqualPayments("secret-1")
			f.publishEncryptionKey(0, "1.pem")
			if test.cause == replacedKey {
				f.publishEncryptionKey(1, "1.pem")
				f.check(os.Remove(f.getPath("firms/0/encryption/1.pem")))
			}
			var responses sync.Map
			expectWithLag := func(acceptsSubmissions bool, status int, texts ...string) {
				defer f.startLaggingProxy(&responses, acceptsSubmissions)()
				f.expect(test.commandLine+test.retryFlags, status, texts...)
			}
			// This run stores the responses of a validator that lacks the late key and the payment.
			expectWithLag(false, exitOutcomeUnknown, test.cause, "the validator may lag")
			f.expect(test.commandLine, 1, test.cause)

			f.publishEncryptionKey(test.lateFirm, "2.pem")
			f.expect(test.commandLine, 0)
			expectWithLag(false, exitOutcomeUnknown, test.cause, "the validator may lag")
			expectWithLag(true, test.retryStatus)
			f.expectPaid("secret-1")
		})
	}
}
