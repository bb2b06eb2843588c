package main

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/remittance"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	referenceID       = "6f1c2a9e-0b7d-4c55-9a31-5d2e8c47f0aa"
	sendWithReference = "transfer send --from F0-1 --to F1-1 --currency USD --amount 1250 --id " + referenceID + " --reference secret-1"
)

func TestOnlyTheTwoFirmsReadAReference(t *testing.T) {
	t.Parallel()
	f := newPaymentFixture(t)
	first := f.expect(sendWithReference, 0)
	f.writeEqualPayments("=secret-2")
	f.expect(sendJanuary, 0, "secret-2")
	const sendReturn = "transfer return --firm 0 --amount 1 --reference secret-3 --id 7f1c2a9e-0b7d-4c55-9a31-5d2e8c47f0aa " + referenceID
	f.expect(sendReturn, 0, f.expect(sendReturn, 0))
	page, err := f.client.GetFeed(t.Context(), client.FeedQuery{Firm: 1})
	f.check(err)
	for _, movement := range page.Movements {
		if bytes.Contains(movement.Transfer.Reference, []byte("secret")) {
			t.Errorf("the ledger has the reference %q", movement.Transfer.Reference)
		}
	}

	f.publishEncryptionKey(0, "2.pem")
	f.expect(sendWithReference, 0, first)
	f.expect(sendWithReference+" --plaintext-references", 0, first)
	f.expect(sendWithReference+"0", exitTransferNotSettled, "id_conflict")
	f.expect("transfer get --firm 0 "+referenceID, 0, `"secret-1"`)
	f.expect("transfer feed --firm 1", 0, `"secret-1"`, `"=secret-2"`, `"secret-3"`)
	for _, account := range []string{"F0-1", "F1-1"} {
		f.expect("account statement "+account, 0, ",secret-1,\n", ",'=secret-2,base64:", ",secret-3,\n", "closing_balance")
		f.expect("account statement --json "+account, 0, base64.StdEncoding.EncodeToString([]byte("secret-1")), `"closing_balance"`)
	}

	f.check(os.Mkdir(f.getPath("empty"), 0o700))
	const withoutKeys = " --encryption-keys DIR/empty"
	f.expect("transfer get --firm 0 "+referenceID+withoutKeys, 0, "(encrypted)", "NOT DECRYPTED")
	f.expect("transfer receipt --firm 0 --out DIR/receipt.json "+referenceID, 0)
	f.expect("verify receipt DIR/receipt.json", 0, "reference   (encrypted)\n")
	f.expect("account statement F1-1"+withoutKeys, 0, ",,base64:", "NOT DECRYPTED")
	f.expect(sendWithReference+withoutKeys, exitOutcomeUnknown, "--encryption-keys")
	f.expect(sendJanuary+withoutKeys, 1, "nothing was sent", "--encryption-keys")
	f.expect(sendJanuary+" --batch february"+withoutKeys, 1, "nothing was sent", "lacks firm 0's published key")
}

func TestReferenceIsNotSentInPlaintextByDefault(t *testing.T) {
	t.Parallel()
	f := newFixtureWithoutEncryption(t)
	f.expect(sendWithReference, 1, "firm 0 has published no key", "--plaintext-references")
	f.publishEncryptionKey(0, "1.pem")
	f.expect(sendWithReference, 1, "firm 1 has published no key")
	f.writePaymentFile(minorHeader + "F0-1,F1-1,USD,1,\nF0-1,F1-1,USD,1,a\n")
	f.expect(sendJanuary, 1, "nothing was sent", "line 3: no_encryption_key")
	f.expectPaid()

	first := f.expect(sendWithReference+" --plaintext-references", 0)
	f.expect(sendJanuary+" --plaintext-references", 0)
	f.expect(sendWithReference, 0, first)
	f.publishEncryptionKey(1, "1.pem")
	f.expect(sendWithReference, 0, first)
	f.expect(sendJanuary, exitAlreadyPaid)
	f.writeEqualPayments(strings.Repeat("a", remittance.MaxTextBytes+1))
	f.expect(sendJanuary+" --batch february", 1, "line 2: the reference has")
	f.expectPaid("", "a", "secret-1")
}

func TestResumedRunRecognizesItsRowsInFlight(t *testing.T) {
	t.Parallel()
	f := newPaymentFixture(t)
	f.writeEqualPayments("a", "b")
	inFlight := f.interruptRun(sendJanuary)
	var deliver sync.Once
	defer f.interceptRequests(func(_ *http.Request, payments []*protocol.Transaction) bool {
		if len(payments) > 0 {
			deliver.Do(func() { f.deliverTransactions(inFlight) })
		}
		return true
	})()
	f.expect(sendJanuary, exitAlreadyPaid, "2 settled (0 by this run, 2 by earlier runs)")
	f.expectPaid("a", "b")
}

func TestUnreadableKeyStopsOnlyPaymentsThatNeedIt(t *testing.T) {
	t.Parallel()
	f := newPaymentFixture(t)
	f.check(os.WriteFile(f.getPath("firms/0/encryption/broken.pem"), []byte("text"), 0o600))
	f.writeEqualPayments("a")
	f.expect(sendJanuary, 1, "nothing was sent", "broken.pem")
	f.expect(sendJanuary+" --plaintext-references", 0)
}

func TestValidatorThatLacksAPublishedKeyDoesNotDenyAnEarlierPayment(t *testing.T) {
	t.Parallel()
	f := newFixtureWithoutEncryption(t)
	f.publishEncryptionKey(0, "1.pem")
	oldRegistry, err := f.client.GetRegistry(t.Context())
	f.check(err)
	f.publishEncryptionKey(1, "1.pem")
	first := f.expect(sendWithReference, 0)
	for _, acceptsSubmissions := range []bool{true, false} {
		// Reads lag until a submission has reached the ledger.
		var isCurrent atomic.Bool
		stopProxy := f.startProxy(func(writer http.ResponseWriter, request *http.Request, transactions []*protocol.Transaction) bool {
			if len(transactions) > 0 && acceptsSubmissions {
				isCurrent.Store(true)
			}
			switch {
			case isCurrent.Load():
				return true
			case len(transactions) > 0:
				writeProblem(writer, http.StatusUnauthorized, client.CodeUnauthenticated)
			case strings.HasSuffix(request.URL.Path, referenceID):
				writeProblem(writer, http.StatusNotFound, client.CodeNotFound)
			case strings.HasSuffix(request.URL.Path, "/registry"):
				_ = json.NewEncoder(writer).Encode(oldRegistry)
			default:
				return true
			}
			return false
		})
		if acceptsSubmissions {
			f.expect(sendWithReference, 0, first)
		} else {
			f.expect(sendWithReference, exitOutcomeUnknown, "firm 1 has published no key", "--id "+referenceID)
		}
		stopProxy()
	}
	f.expectPaid("secret-1")
}

func writeProblem(writer http.ResponseWriter, httpStatus int, code client.Code) {
	writer.Header().Set("Content-Type", client.MediaTypeProblem)
	writer.WriteHeader(httpStatus)
	_ = json.NewEncoder(writer).Encode(client.Problem{Code: code})
}
