package client_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/protocol"
)

var (
	testNetwork  = protocol.Network{7}
	testTransfer = protocol.Transfer{ID: protocol.TransferID{1}, Debit: 1, Credit: 2, Currency: protocol.Currency{'U', 'S', 'D'}, Amount: 5}
	testPosition = protocol.Position{Height: 9, Index: 2}
)

// step answers one request.
type step func(http.ResponseWriter, *http.Request)

// script is a set of fake validators that answer the client's requests with its steps, in order.
// The last step repeats.
type script struct {
	steps []step

	mutex      sync.Mutex
	servers    []int // the validator of each request
	minHeights []string
	bodies     [][][]byte
}

func (s *script) newClient(t *testing.T, validatorCount int) *client.Client {
	config := client.Config{Network: testNetwork, Signer: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	for index := range validatorCount {
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/readyz" {
				answerJSON(client.Health{})(writer, request)
				return
			}
			var body client.SubmitRequest
			_ = json.NewDecoder(request.Body).Decode(&body) // a GET has none
			s.mutex.Lock()
			next := s.steps[min(len(s.servers), len(s.steps)-1)]
			s.servers, s.bodies = append(s.servers, index), append(s.bodies, body.Transactions)
			s.minHeights = append(s.minHeights, request.URL.Query().Get("min_height"))
			s.mutex.Unlock()
			next(writer, request)
		}))
		server.Config.Protocols = new(http.Protocols)
		server.Config.Protocols.SetUnencryptedHTTP2(true)
		server.Start()
		t.Cleanup(server.Close)
		config.URLs = append(config.URLs, server.URL)
	}
	ledger, err := client.New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(ledger.Close)
	return ledger
}

func answerJSON(value any) step {
	return func(writer http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(writer).Encode(value) }
}

func answerProblem(problem client.Problem) step {
	return func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", client.MediaTypeProblem)
		writer.WriteHeader(problem.Code.HTTPStatus())
		answerJSON(problem)(writer, request)
	}
}

func answerRefusal(code client.Code) step {
	return answerProblem(client.Problem{Code: code, Results: []client.Outcome{{ID: testTransfer.ID, Status: client.StatusRefused, Code: code}}})
}

func answerExpired(ledgerTime protocol.Time) step {
	return answerJSON(client.Outcome{ID: testTransfer.ID, Status: client.StatusExpired, Height: 3, LedgerTime: ledgerTime})
}

var (
	answerSettled = answerJSON(client.Outcome{ID: testTransfer.ID, Status: client.StatusSettled, Result: protocol.ResultSettled, Position: testPosition})
	answerPending = answerJSON(client.Outcome{ID: testTransfer.ID, Status: client.StatusPending})
)

func abortResponse(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

func answerProxyError(writer http.ResponseWriter, _ *http.Request) {
	http.Error(writer, "gateway", http.StatusServiceUnavailable)
}

func answerFromOtherNetwork(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set(client.HeaderNetwork, protocol.Network{8}.String())
	answerSettled(writer, request)
}

func TestSendAcceptsOnlyDefiniteOutcomes(t *testing.T) {
	unknownAccount := answerRefusal(client.CodeUnknownCreditAccount)
	for name, test := range map[string]struct {
		steps    []step
		expected string
	}{
		"first refusal":                 {[]step{unknownAccount}, "refused unknown_credit_account"},
		"refusal after overload":        {[]step{answerProblem(client.Problem{Code: client.CodeOverloaded}), unknownAccount}, "refused unknown_credit_account"},
		"refusal after a lost response": {[]step{abortResponse, unknownAccount, answerSettled}, "settled "},
		"refusal after a proxy error":   {[]step{answerProxyError, unknownAccount, answerSettled}, "settled "},
		"revocation after pending":      {[]step{answerPending, answerRefusal(client.CodeUnauthorizedKey), answerExpired(1 << 60), answerExpired(1 << 60)}, "expired "},
		"conflict after pending":        {[]step{answerPending, answerRefusal(client.CodeIDConflict)}, "refused id_conflict"},
		"outcome of another ID":         {[]step{answerJSON(client.Outcome{ID: protocol.TransferID{2}, Status: client.StatusRejected}), answerSettled}, "settled "},
		"expiry before its time":        {[]step{answerExpired(1), answerSettled}, "settled "},
		"one other network":             {[]step{answerFromOtherNetwork, answerSettled}, "settled "},
		"only other networks":           {[]step{answerFromOtherNetwork, answerFromOtherNetwork, answerFromOtherNetwork}, "refused wrong_network"},
	} {
		t.Run(name, func(t *testing.T) {
			validators := &script{steps: test.steps}
			outcome, err := validators.newClient(t, 3).Send(t.Context(), testTransfer)
			_, isOutcomeError := errors.AsType[*client.OutcomeError](err)
			if actual := fmt.Sprint(outcome.Status, " ", outcome.Code); actual != test.expected || isOutcomeError == (outcome.Status == client.StatusSettled) {
				t.Errorf("outcome is %q with error %v, expected %q", actual, err, test.expected)
			}
			if expected := fmt.Sprint([]int{0, 1, 2, 1}[:len(test.steps)]); fmt.Sprint(validators.servers) != expected {
				t.Errorf("requests went to validators %v, expected %s", validators.servers, expected)
			}
			for _, body := range validators.bodies {
				if !bytes.Equal(body[0], validators.bodies[0][0]) {
					t.Error("a retry has other bytes than the first attempt")
				}
			}
		})
	}
}

func TestCancellationIsUnknownOnlyAfterPossibleAcceptance(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	stall := func(_ http.ResponseWriter, request *http.Request) {
		cancel()
		<-request.Context().Done()
	}
	ledger := (&script{steps: []step{stall, answerRefusal(client.CodeUnauthorizedKey), answerSettled}}).newClient(t, 2)
	if outcome, err := ledger.Send(ctx, testTransfer); !errors.Is(err, client.ErrOutcomeUnknown) || !errors.Is(err, context.Canceled) || outcome.Status != client.StatusPending {
		t.Errorf("outcome is %s with error %v, expected an unknown outcome", outcome.Status, err)
	}
	other := testTransfer
	other.ID[0]++
	if outcome, err := ledger.Send(ctx, other); errors.Is(err, client.ErrOutcomeUnknown) || outcome.Status != client.StatusRefused {
		t.Errorf("unsent transfer is %s with error %v, expected a refusal", outcome.Status, err)
	}
	// The first call's bytes can still settle, so a later call must not believe the refusal.
	if outcome, err := ledger.Send(t.Context(), testTransfer); err != nil || outcome.Position != testPosition {
		t.Errorf("second call returned %+v, %v, expected position %v", outcome, err, testPosition)
	}
}

func TestResubmitDistrustsRefusalsAndSendsOnlyTheUnresolved(t *testing.T) {
	other := testTransfer
	other.ID[0]++
	validators := &script{steps: []step{func(writer http.ResponseWriter, request *http.Request) {
		answerJSON(client.Outcome{ID: other.ID, Status: client.StatusSettled, Position: protocol.Position{Height: 4}})(writer, request)
		answerJSON(client.Outcome{TransactionIndex: 1, ID: testTransfer.ID, Status: client.StatusRefused, Code: client.CodeUnauthorizedKey})(writer, request)
	}, answerSettled}}
	ledger := validators.newClient(t, 2)
	first, firstErr := ledger.Sign(other)
	second, secondErr := ledger.Sign(testTransfer)
	if err := errors.Join(firstErr, secondErr); err != nil {
		t.Fatal(err)
	}
	outcomes, err := ledger.Resubmit(t.Context(), []*protocol.Transaction{first, second}, nil)
	if err != nil || outcomes[1].Position != testPosition || outcomes[1].TransactionIndex != 1 {
		t.Fatalf("Resubmit returned %+v, %v, expected position %v for the second transaction", outcomes, err, testPosition)
	}
	if len(validators.bodies[1]) != 1 || validators.minHeights[1] != "4" {
		t.Errorf("the retry has %d transactions and min_height %q, expected 1 and 4", len(validators.bodies[1]), validators.minHeights[1])
	}
}

func TestExpiredNeedsTheLatestSignedExpiry(t *testing.T) {
	validators := new(script)
	ledger := validators.newClient(t, 2)
	late, err := ledger.Sign(testTransfer)
	if err != nil {
		t.Fatal(err)
	}
	early := *late
	early.Expiry -= 1000
	notFound := func(ledgerTime protocol.Time) step {
		return answerProblem(client.Problem{Code: client.CodeNotFound, Height: 3, LedgerTime: ledgerTime})
	}
	validators.steps = []step{notFound(late.Expiry), notFound(late.Expiry + 1), answerExpired(late.Expiry), answerExpired(late.Expiry + 1)}
	if _, err := ledger.GetTransfer(t.Context(), late.EntryKey(0)); client.GetCode(err) != client.CodeNotFound {
		t.Errorf("lookup at the expiry returned %v, expected not_found", err)
	}
	if record, err := ledger.GetTransfer(t.Context(), late.EntryKey(0)); err != nil || record.Status != client.StatusExpired {
		t.Errorf("lookup after the expiry returned %+v, %v, expected expired", record, err)
	}
	if outcomes, err := ledger.Submit(t.Context(), []*protocol.Transaction{&early}, nil); err != nil || outcomes[0].LedgerTime != late.Expiry+1 {
		t.Errorf("Submit returned %+v, %v, expected expiry at ledger time %d", outcomes, err, late.Expiry+1)
	}
}

func TestReadsCarryTheGreatestHeightSeen(t *testing.T) {
	validators := &script{steps: []step{
		answerJSON(client.Status{Height: 8}), answerProblem(client.Problem{Code: client.CodeBehindMinHeight}),
		answerProblem(client.Problem{Code: client.CodeNotFound, Height: 10}), answerJSON(client.Block{Height: 2}),
	}}
	ledger := validators.newClient(t, 2)
	_, statusErr := ledger.GetStatus(t.Context())
	_, accountErr := ledger.GetAccount(t.Context(), 1)
	_, blockErr := ledger.GetBlock(t.Context(), 2)
	if statusErr != nil || client.GetCode(accountErr) != client.CodeNotFound || blockErr != nil {
		t.Fatalf("errors are %v, %v and %v, expected only not_found", statusErr, accountErr, blockErr)
	}
	if actual := fmt.Sprint(validators.servers, validators.minHeights, ledger.MinHeight()); actual != "[0 0 1 1] [ 8 8 10] 10" {
		t.Errorf("validators, min_height values and MinHeight are %s", actual)
	}
}

func TestReadEndsAtItsDeadlineDespiteRetryAfter(t *testing.T) {
	ledger := (&script{steps: []step{answerProblem(client.Problem{Code: client.CodeCatchingUp, RetryAfterSeconds: 3600})}}).newClient(t, 1)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := ledger.GetStatus(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("error is %v, expected the deadline", err)
	}
}

func TestSubmitSplitsAtTheRequestLimit(t *testing.T) {
	validators := &script{steps: []step{answerProblem(client.Problem{Code: client.CodeForbidden})}}
	ledger := validators.newClient(t, 1)
	transactions := make([]*protocol.Transaction, client.MaxRequestTransactions+1)
	for index := range transactions {
		transfer := testTransfer
		copy(transfer.ID[1:], strconv.Itoa(index))
		transactions[index] = &protocol.Transaction{Transfers: []protocol.Transfer{transfer}, Encoded: []byte{1}}
	}
	outcomes, err := ledger.Submit(t.Context(), transactions, nil)
	// The requests are concurrent, so either can arrive first.
	if err != nil || len(validators.bodies) != 2 || min(len(validators.bodies[0]), len(validators.bodies[1])) != 1 || outcomes[client.MaxRequestTransactions].Code != client.CodeForbidden {
		t.Errorf("Submit made %d requests with error %v, expected 2 requests that are both refused", len(validators.bodies), err)
	}
}
