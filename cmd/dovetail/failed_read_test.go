package main

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestFailedSecondaryReadIsNotTakenForAnAnswer(t *testing.T) {
	t.Parallel()
	f := newPaymentFixture(t)
	const send = "transfer send --from F0-1 --to F1-1 --currency USD --amount 1 "
	f.expect(send+"--id "+testTransferID, 0)
	defer f.startProxy(func(writer http.ResponseWriter, request *http.Request, _ []*protocol.Transaction) bool {
		isFailing := request.URL.Path == "/v1/registry" || strings.HasSuffix(request.URL.Path, "/returned")
		if isFailing {
			writer.WriteHeader(http.StatusBadGateway)
		}
		return !isFailing
	})()
	f.expect("transfer get --firm 0 "+testTransferID, 0, "returned   unknown")
	f.expect(send+"--reference a --id "+client.NewTransferID().String(), exitOutcomeUnknown, "published encryption keys")
	f.writeEqualPayments("a")
	f.expect(sendJanuary, exitOutcomeUnknown, "published encryption keys")
}

func TestReceiptIsConfirmedByTheValidatorThatHasItsBlock(t *testing.T) {
	t.Parallel()
	f := newFixtureWithoutEncryption(t)
	f.expect("transfer send --from F0-1 --to F1-1 --currency USD --amount 1 --id "+testTransferID, 0)
	f.expect("transfer receipt --firm 0 --out DIR/receipt.json "+testTransferID, 0)
	currentURL := f.url
	// This validator is at height 0.
	defer f.startProxy(func(writer http.ResponseWriter, request *http.Request, _ []*protocol.Transaction) bool {
		var body any = client.BlockPage{}
		if request.URL.Query().Has("min_height") {
			writer.Header().Set("Content-Type", client.MediaTypeProblem)
			writer.WriteHeader(client.CodeBehindMinHeight.HTTPStatus())
			body = client.Problem{Code: client.CodeBehindMinHeight}
		}
		_ = json.NewEncoder(writer).Encode(body)
		return false
	})()
	f.expect("verify receipt DIR/receipt.json --node "+f.url+" --node "+currentURL, 0)
}

func TestNewBatchNeedsNoArchivedBlock(t *testing.T) {
	t.Parallel()
	f := newFixtureWithoutEncryption(t)
	f.expect("transfer send"+testPaymentFlags, 0)
	defer f.startProxy(func(writer http.ResponseWriter, request *http.Request, _ []*protocol.Transaction) bool {
		isHistory := strings.HasPrefix(request.URL.Path, "/v1/blocks/") || strings.HasSuffix(request.URL.Path, "/feed")
		if isHistory {
			writer.WriteHeader(http.StatusBadGateway)
		}
		return !isHistory
	})()
	f.writePaymentFile(minorHeader + "F0-1,F1-1,USD,5,\n")
	f.expect(sendJanuary, 0)
}
