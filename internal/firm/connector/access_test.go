package connector

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/connector/tokens"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const otherToken = "another-token-of-the-connector-tests"

var usd = protocol.Currency{'U', 'S', 'D'}

// newAuditedConnector gives testToken the name app and options, and keeps the audit log in the fixture's directory.
func (f *fixture) newAuditedConnector(options string) *testConnector {
	f.writeFile("token", "token app "+testToken+" "+options+"\n"+otherToken)
	return f.newConnectorWith(f.buildClientConfig(0, 0), f.withAuditDirectory("audit", 1))
}

// withAuditDirectory configures one of ConnectorCount connectors, with the audit directory name.
func (f *fixture) withAuditDirectory(name string, connectorCount uint) func(*Config) {
	return func(config *Config) {
		config.AuditDirectory, config.ConnectorCount = filepath.Join(f.directory, name), connectorCount
	}
}

func (c *testConnector) withToken(secret string) *testConnector {
	other := *c
	other.token = secret
	return &other
}

func TestTokenPaysAndReadsOnlyWhatItMay(t *testing.T) {
	runFixture(t, func(f *fixture) {
		incoming := decodeJSON[PaymentResponse](f.newConnector(1).requireResponse("/v1/payments", strings.Replace(buildPayment("in", "F0-1", "5"), `"debit_account": "F0-1"`, `"debit_account": "F1-1"`, 1), http.StatusOK))
		limited := f.newAuditedConnector("rights=pay,read accounts=F0-1,F0-7..F0-8 payment_limit=USD:10")
		unlimited, fromOther := limited.withToken(otherToken), strings.Replace(buildPayment("other", "F1-1", "1"), "F0-1", "F0-2", 1)
		limited.requireResponse("/v1/payments", buildPayment("a", "F1-1", "10"), http.StatusOK)
		limited.requireResponse("/v1/payments", buildPayment("b", "F1-1", "10.01"), http.StatusForbidden, "payment_limit")
		limited.requireResponse("/v1/payments", strings.Replace(buildPayment("b", "F1-1", "1"), "USD", "EUR", 1), http.StatusForbidden, "EUR")
		limited.requireResponse("/v1/payments", fromOther, http.StatusForbidden, "F0-2")
		limited.requireResponse("/v1/payment-batches", `{"payments": [`+buildPayment("b", "F1-1", "1")+","+fromOther+`]}`, http.StatusForbidden, "payment 1")
		limited.requireResponse("/v1/iso20022", buildCreditTransfer(buildTransaction(1, "1")), http.StatusForbidden, "F0-0")
		limited.requireResponse("/v1/payments", strings.Replace(buildPayment("r", "F1-1", "1"), "{", `{"return_of": "`+incoming.TransferID.String()+`",`, 1), http.StatusForbidden, "right return")
		limited.requireResponse("/v1/group-approvals", buildGroup("deal", "1", time.Now().Add(time.Minute)), http.StatusForbidden, "payment_limit")
		limited.requireResponse("/metrics", "", http.StatusForbidden)
		if received := f.getReceivedAmount(1, 1); received != 500 {
			f.Errorf("the payee received %d, expected 500", received)
		}

		unlimited.requireResponse("/v1/payments", fromOther, http.StatusOK)
		unlimited.requireResponse("/v1/payments", strings.Replace(strings.Replace(fromOther, "other", "large", 1), ": 1,", ": 2000000,", 1), http.StatusUnprocessableEntity)
		unlimited.requireStatuses(buildCreditTransfer(buildTransaction(1, "1")), "ACSC")
		limited.requireResponse("/v1/iso20022", buildStatusRequest("pacs.008.001.09", time.Now(), formatOriginal(1, 1)), http.StatusForbidden)
		for _, target := range []string{"/v1/payments/other", "/v1/accounts/F0-2", "/v1/iso20022/camt.053?account=F0-2"} {
			limited.requireResponse(target, "", http.StatusForbidden)
		}
		for _, target := range []string{"/v1/outgoing", "/v1/rejected", "/v1/accounts", "/v1/iso20022/camt.054"} {
			unlimited.requireResponse(target, "", http.StatusOK, "F0-2")
			if body := limited.requireResponse(target, "", http.StatusOK).Body.String(); strings.Contains(body, "F0-2") {
				f.Errorf("%s shows another account: %s", target, body)
			}
		}
		limited.requireResponse("/v1/accounts?limit=1", "", http.StatusOK, `"F0-1"`, `"next":"7"`)
		limited.requireResponse("/v1/accounts?limit=2&cursor=7", "", http.StatusOK, `"F0-8"`, `"has_more":false`)

		// A retry needs neither the limit nor the right that the first attempt had.
		f.writeFile("token", "token app "+testToken+" rights=read accounts=F0-1 payment_limit=USD:1")
		limited.reloadFiles(f.Context())
		limited.requireResponse("/v1/payments", buildPayment("a", "F1-1", "10"), http.StatusOK)
		limited.requireResponse("/v1/payments", buildPayment("c", "F1-1", "1"), http.StatusForbidden, "right pay")
		unlimited.requireResponse("/v1/incoming", "", http.StatusUnauthorized)

		require.NoError(f, limited.close())
		log := string(require.Value(os.ReadFile(filepath.Join(f.directory, "audit", "2027-01-01.jsonl"))))
		for _, expected := range []string{
			fmt.Sprintf(`"event":"accepted","token":"app","transfer_id":"%s"`, limited.ids.DeriveTransferID("a")), `"event":"denied","token":"app"`, `"event":"finished","token":"sha256:`,
		} {
			if !strings.Contains(log, expected) || strings.Contains(log, "of-the-connector-tests") || strings.Contains(log, "Invoice") {
				f.Errorf("the audit log lacks %s, or has a secret or customer data:\n%s", expected, log)
			}
		}
	})
}

func TestDailyLimitHoldsAcrossConcurrencyAndRestarts(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const options = "rights=pay accounts=all daily_limit=USD:10"
		plainPayment := strings.Replace(buildPayment("plain", "F1-1", "2"), ", "+customerData, "", 1)
		payer := f.newAuditedConnector(options)
		// Neither a rejection nor a retry uses the limit.
		payer.requireResponse("/v1/payments", buildPayment("rejected", "F1-999", "5"), http.StatusUnprocessableEntity)
		for range 3 {
			payer.requireResponse("/v1/payments", buildPayment("first", "F1-1", "2"), http.StatusOK)
			payer.requireResponse("/v1/payments", plainPayment, http.StatusOK)
		}
		payer.requireResponse("/v1/payment-batches", buildBatch(7, "1"), http.StatusTooManyRequests, "has used 4.00")
		payer.withToken(otherToken).requireResponse("/metrics", "", http.StatusOK, "max_daily_limit_ratio 0.4\n")
		require.NoError(f, payer.close())

		payer = f.newAuditedConnector(options)
		payer.requireResponse("/v1/payments", plainPayment, http.StatusOK)
		var callers sync.WaitGroup
		for index := range 20 {
			callers.Go(func() { payer.sendRequest("/v1/payments", buildPayment(fmt.Sprint(index), "F1-1", "1")) })
		}
		callers.Wait()
		payer.requireResponse("/v1/payments", buildPayment("last", "F1-1", "0.01"), http.StatusTooManyRequests, "daily_limit_exceeded")
		payer.requireResponse("/v1/iso20022", buildCreditTransfer(buildTransaction(1, "1")), http.StatusTooManyRequests)
		payer.requireResponse("/v1/group-approvals", buildGroup("deal", "1", time.Now().Add(time.Minute)), http.StatusTooManyRequests)
		payer.requireResponse("/v1/payments", buildPayment("first", "F1-1", "2"), http.StatusOK)
		if received := f.getReceivedAmount(1, 1); received != 1000 {
			f.Errorf("the payee received %d, expected 1000", received)
		}
		if _, err := New(payer.config); err == nil || !strings.Contains(err.Error(), "own directory") {
			f.Errorf("a second connector with the audit directory gives %v, expected a refusal", err)
		}
	})
}

func TestConnectorsTogetherStayWithinADailyLimit(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.writeFile("token", "token app "+testToken+" rights=pay accounts=all daily_limit=USD:10.01\n")
		for _, name := range []string{"primary", "standby"} {
			payer := f.newConnectorWith(f.buildClientConfig(0, 0), f.withAuditDirectory(name, 2))
			payer.requireResponse("/v1/payments", buildPayment(name, "F1-1", "5"), http.StatusOK)
			payer.requireResponse("/v1/payments", buildPayment(name+" excess", "F1-1", "0.01"), http.StatusTooManyRequests, "5.00 that this connector has of its daily_limit")
		}
		config := Config{Client: f.buildClientConfig(0, 0), TokenFile: filepath.Join(f.directory, "token"), EncryptionKeyDirectory: f.getKeyDirectory(0)}
		f.withAuditDirectory("uncounted", 0)(&config)
		if _, err := New(config); err == nil || !strings.Contains(err.Error(), "--connector-count") {
			f.Errorf("a daily limit without a connector count gives %v, expected a refusal", err)
		}
	})
}

func TestTokenFileIsReadAsTypedOrNamesItsFault(t *testing.T) {
	offline := tokens.Settings{HasAuditDirectory: true, ConnectorCount: 1}
	named := "token app " + testToken + " rights=pay accounts=all"
	for text, expectedCount := range map[string]int{
		testToken + "\r\n" + otherToken + "\r\n":      2,
		testToken + "\n" + testToken + "==":           2,
		"key=" + testToken:                            1,
		testToken + "\n" + testToken:                  1,
		"\t" + named + "  # payroll\r\n\r\n":          1,
		"#" + named + "\n#" + otherToken:              0,
		strings.Repeat("#", 40) + "\n" + named + "\n": 1,
		named + " daily_limit=USD:1.50,JPY:100 \n":    1,
	} {
		if table, err := offline.Parse(text); err != nil || len(table) != expectedCount {
			t.Errorf("%q has %d tokens and error %v, expected %d", text, len(table), err, expectedCount)
		}
	}
	for line, expected := range map[string]string{
		"short": "at least 22",
		testToken + " accounts=F0-1,F0-2,F0-3,F0-4":                "token NAME",
		"token " + testToken + " rights=pay accounts=all":          "NAME",
		"token app accounts=F0-1,F0-2,F0-3,F0-4":                   "SECRET",
		"token app " + testToken + " rights=pay":                   "required",
		"token app " + testToken + " rights=metrics accounts=F0-1": "accounts=all",
		named + " accounts=F0-1":                                   "repeated",
		named + " dayly_limit=USD:1":                               "unknown",
		named + "\n  daily_limit=USD:5000000":                      "one line",
		named + " # payroll\n\ndayly_limit=USD:5000000":            "one line",
		named + "\npayment_limit=USD:1 daily_limit=USD:1":          "one line",
		named + " daily_limit=USD:1,000":                           "group separators",
		named + " daily_limit=USD:1.001":                           "daily_limit",
		named + " payment_limit=":                                  "payment_limit",
		named + " payment_limit=USD:1,USD:2":                       "repeated",
		strings.Replace(named, "pay", "pay, read", 1):              "rights",
		strings.Replace(named, "=all", "=", 1):                     "accounts",
		strings.Replace(named, "=all", "=F0-9..F0-1", 1):           "ascending",
		named + "\n" + strings.Replace(named, "p", "b", 1):         "same secret",
	} {
		table, err := offline.Parse(otherToken + "\n# a comment\n" + line + "\n")
		if err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), testToken) || len(table) != 1 {
			t.Errorf("%q leaves %d tokens with error %v, expected 1 and %q", line, len(table), err, expected)
		}
	}
	if _, err := new(tokens.Settings).Parse(named + " daily_limit=USD:1"); err == nil || !strings.Contains(err.Error(), "--audit-dir") {
		t.Errorf("a daily limit without a directory gives %v", err)
	}
}

// failingWriter fails while isFull is set.
type failingWriter struct{ isFull atomic.Bool }

func (w *failingWriter) Write(data []byte) (int, error) {
	if w.isFull.Load() {
		return 0, syscall.ENOSPC
	}
	return len(data), nil
}

func TestNothingIsSignedWithoutItsAuditRecord(t *testing.T) {
	runFixture(t, func(f *fixture) {
		output := new(failingWriter)
		payer := f.newConnectorWith(f.buildClientConfig(0, 0), func(config *Config) { config.AuditOutput = output })
		output.isFull.Store(true)
		payer.requireResponse("/v1/payments", buildPayment("key", "F1-1", "1"), http.StatusServiceUnavailable, "audit log")
		payer.requireResponse("/v1/payment-batches", buildBatch(2, "1"), http.StatusServiceUnavailable, "audit log")
		payer.requireResponse("/v1/group-approvals", buildGroup("deal", "1", time.Now().Add(time.Minute)), http.StatusServiceUnavailable, "audit log")
		_ = payer.auditLog.Flush() // It fails, and leaves no record for the next flush.
		payer.checkLedger(f.Context())
		payer.requireResponse("/readyz", "", http.StatusServiceUnavailable, "audit log")
		time.Sleep(5 * time.Second)
		if received := f.getReceivedAmount(1, 1); received != 0 {
			f.Errorf("the payee received %d, expected 0", received)
		}
		output.isFull.Store(false)
		require.NoError(f, payer.auditLog.Flush())
		payer.checkLedger(f.Context())
		payer.requireResponse("/readyz", "", http.StatusOK)
		payer.requireResponse("/v1/payments", buildPayment("key", "F1-1", "1"), http.StatusOK)
	})
}

func TestRefusedGroupDoesNotReleaseTheLimitOfALegThatSettles(t *testing.T) {
	runFixture(t, func(f *fixture) {
		other, limited, expiry := f.newConnector(1), f.newAuditedConnector("rights=pay accounts=all daily_limit=USD:22"), time.Now().Add(time.Minute)
		approve := func(approver *testConnector, amount string) string {
			return approver.requireResponse("/v1/group-approvals", buildGroup("deal", amount, expiry), http.StatusOK).Body.String()
		}
		other.requireResponse("/v1/groups", buildGroup("deal", "10", expiry, approve(limited, "10")), http.StatusOK)
		time.Sleep(time.Second)
		// The token's leg has the same key and amount in this group, which the settled one excludes.
		limited.requireResponse("/v1/groups", buildGroup("deal", "12", expiry, approve(other, "12")), http.StatusConflict)
		limited.requireResponse("/v1/payments", buildPayment("next", "F1-1", "11.01"), http.StatusTooManyRequests, "has used 11.00")
	})
}

func TestRefusalRevealsNothingAboutAnotherAccount(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.newConnector(0).requireStatuses(buildCreditTransfer(buildTransaction(1, "7")), "ACSC")
		f.newConnector(1).requireResponse("/v1/payments", editMessage(buildPayment("own", "F0-2", "1"), "F0-1", "F1-0"), http.StatusOK)
		time.Sleep(time.Second)
		jsonReturn := editMessage(buildPayment("r", "F0-9", "1"), `"debit_account": "F0-1"`, `"debit_account": "F1-1", "return_of": "`+formatUETR(1)+`"`)
		messageReturn := buildReturn("R1", formatOriginal(1, 1), "1")
		requests := [][2]string{
			{"/v1/payments", jsonReturn},
			{"/v1/payments", editMessage(jsonReturn, "USD", "EUR")},
			{"/v1/payments", editMessage(buildPayment("own", "F0-2", "1"), "F0-1", "F1-1")},
			{"/v1/iso20022", editMessage(messageReturn, "<BICFI>AAAAUS33</BICFI>", "<Othr><Id>F0-9</Id></Othr>")},
			{"/v1/iso20022", editMessage(messageReturn, "<RtrdIntrBkSttlmAmt", `<OrgnlIntrBkSttlmAmt Ccy="USD">8</OrgnlIntrBkSttlmAmt><RtrdIntrBkSttlmAmt`)},
			{"/v1/iso20022", editMessage(messageReturn, "AAAAUS33", "CCCCUS33")},
		}
		// The original went from F0-0 to F1-0.
		for _, options := range []string{"rights=pay,return accounts=F1-1", "rights=pay accounts=F1-0..F1-1"} {
			f.writeFile("token", "token app "+testToken+" "+options+"\n")
			limited := f.newConnector(1)
			for _, request := range requests {
				response := limited.sendRequest(request[0], request[1]).Body.String()
				for _, detail := range []string{"F0-0", "F1-0", "original is", "has another", "settled", "at height"} {
					if strings.Contains(response, detail) {
						f.Errorf("with %s, the response to %s has %q: %s", options, request[1], detail, response)
					}
				}
			}
		}
	})
}
