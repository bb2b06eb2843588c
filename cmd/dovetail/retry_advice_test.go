package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const testPaymentFlags = " --from F0-1 --to F1-1 --currency USD --amount 5"

var advisedIDPattern = regexp.MustCompile(`--id [0-9a-f-]{36}`)

// createEntry runs commandLine with a new --id, and returns that.
func (f *paymentFixture) createEntry(commandLine string) string {
	id := client.NewTransferID().String()
	f.expect(commandLine+" --id "+id, 0)
	return id
}

// executeWithOutage runs commandLine while each request from firstFailedIndex on gets code. The validator still executes a
// submission if code is "", which stands for a lost response and an interrupt. wasReached is false if there were fewer requests.
func (f *paymentFixture) executeWithOutage(commandLine string, firstFailedIndex int64, code client.Code) (status int, errorOutput string, wasReached bool) {
	ctx, interrupt := context.WithCancel(f.t.Context())
	defer interrupt()
	var requestCount atomic.Int64
	defer f.startProxy(func(writer http.ResponseWriter, request *http.Request, transactions []*protocol.Transaction) bool {
		switch {
		case request.URL.Path == "/readyz" || requestCount.Add(1) <= firstFailedIndex:
			return true
		case code == "":
			if len(transactions) > 0 {
				f.deliverTransactions(transactions)
			}
			interrupt()
			<-request.Context().Done()
		default:
			writer.Header().Set("Content-Type", client.MediaTypeProblem)
			writer.WriteHeader(code.HTTPStatus())
			_ = json.NewEncoder(writer).Encode(client.Problem{Code: code})
		}
		return false
	})()
	status, _, errorOutput = f.execute(ctx, commandLine)
	return status, errorOutput, requestCount.Load() > firstFailedIndex
}

// checkRepetitions fails each request of a command that has taken effect in turn, and then its key.
func (f *paymentFixture) checkRepetitions(commandLine string, finalStatus int, expectedAdvice string) {
	f.t.Helper()
	for _, code := range []client.Code{"", client.CodeUnauthenticated, client.CodeUnknownRoute} {
		for index, wasReached := int64(0), true; wasReached; index++ {
			var status int
			var errorOutput string
			status, errorOutput, wasReached = f.executeWithOutage(commandLine, index, code)
			if status != finalStatus && (status != exitOutcomeUnknown || !strings.Contains(errorOutput, expectedAdvice)) {
				f.t.Errorf("with %q from request %d on, the exit status is %d, expected %d, or %d and %q: %s", code, index, status, finalStatus, exitOutcomeUnknown, expectedAdvice, errorOutput)
			}
		}
	}
	f.expect(commandLine+" --key DIR/missing.pem", exitOutcomeUnknown, "missing.pem", expectedAdvice)
}

func TestEntryThatTookEffectIsNeverCalledUnsent(t *testing.T) {
	t.Parallel()
	const reserve, enqueue = "reservation create --until 2h" + testPaymentFlags, "queue send --until 2h --from F0-2 --to F1-1 --currency USD --amount 900000000"
	for name, buildCommandLine := range map[string]func(*paymentFixture) string{
		"transfer send":      func(*paymentFixture) string { return "transfer send --reference invoice" + testPaymentFlags },
		"reservation create": func(*paymentFixture) string { return reserve + " --reference invoice" },
		"queue send":         func(*paymentFixture) string { return enqueue },
		"reservation post":   func(f *paymentFixture) string { return "reservation post --firm 0 " + f.createEntry(reserve) },
		"queue cancel":       func(f *paymentFixture) string { return "queue cancel --firm 0 " + f.createEntry(enqueue) },
		"transfer return": func(f *paymentFixture) string {
			return "transfer return --firm 0 --reference overpaid " + f.createEntry("transfer send"+testPaymentFlags)
		},
		"recall send": func(f *paymentFixture) string {
			return "recall send --firm 0 --reason DUPL " + f.createEntry("transfer send"+testPaymentFlags)
		},
		"firm close-accounts": func(f *paymentFixture) string {
			f.expect("firm open-accounts --firm 0 --first 500 --currency USD", 0)
			return "firm close-accounts --firm 0 --first 500"
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newPaymentFixture(t)
			commandLine := buildCommandLine(f) + " --json"
			// Without --id, an interrupt before the submission gives 1 or 4, and one after it must name the ID.
			var retry string
			for index := int64(0); retry == ""; index++ {
				status, errorOutput, wasReached := f.executeWithOutage(commandLine, index, "")
				if status == exitOutcomeUnknown {
					retry = commandLine + " " + advisedIDPattern.FindString(errorOutput)
				} else if !wasReached {
					t.Fatalf("no interrupt gave exit status %d; the last run has %d: %s", exitOutcomeUnknown, status, errorOutput)
				}
			}
			first := f.expect(retry, 0)
			f.checkRepetitions(retry, 0, advisedIDPattern.FindString(retry))
			f.expect(retry, 0, first)
		})
	}
}

func TestFileOrGroupThatSettledIsNeverCalledUnsent(t *testing.T) {
	t.Parallel()
	f := newPaymentFixture(t)
	f.writePaymentFile(minorHeader + "F0-1,F1-1,USD,5,invoice\n")
	sendGroup := f.createGroup()
	f.expect(sendGroup, 0)
	f.checkRepetitions(sendGroup, 0, "repeat the command")
	f.expect(sendJanuary, 0)
	f.checkRepetitions(sendJanuary, exitAlreadyPaid, rerunAdvice)
	f.expect(sendJanuary+" --results DIR/missing/results.csv", exitOutcomeUnknown, "results.csv")
}

func TestRepeatedCommandKeepsItsFirstDeadline(t *testing.T) {
	t.Parallel()
	f := newFixtureWithoutEncryption(t)
	const reserve = "reservation create --id " + testTransferID + testPaymentFlags + " --until "
	first := f.expect(reserve+"1h", 0)
	f.expect(reserve+"1h", 0, first)
	f.expect(reserve+"1h --amount 6", exitTransferNotSettled, "id_conflict")
	f.expect(reserve+time.Now().Add(2*time.Hour).Format(time.RFC3339), exitTransferNotSettled, "id_conflict")
}

func TestRandomIDIsPrintedBeforeItIsSent(t *testing.T) {
	t.Parallel()
	f := newFixtureWithoutEncryption(t)
	for _, commandLine := range []string{"transfer send" + testPaymentFlags, "firm open-accounts --firm 0 --first 500 --currency USD"} {
		_, output, errorOutput := f.execute(t.Context(), commandLine+" --json")
		var outcome client.Outcome
		f.check(json.Unmarshal([]byte(output), &outcome))
		if expected := fmt.Sprintf("{\"sending_id\":%q}\n", outcome.ID); errorOutput != expected {
			t.Errorf("%s printed %q to standard error, expected %q", commandLine, errorOutput, expected)
		}
	}
}

func TestWaitReportsEveryFinalState(t *testing.T) {
	t.Parallel()
	f := newFixtureWithoutEncryption(t)
	f.expect("queue wait --firm 0 "+f.createEntry("queue send --until 1h"+testPaymentFlags), 0, "settled")
	f.expect("reservation create --until 1h --id "+testTransferID+testPaymentFlags+"000000000", exitTransferNotSettled, "insufficient_funds")
	f.expect("reservation wait --firm 0 "+testTransferID, exitTransferNotSettled, "rejected")
	wait := "reservation wait --firm 0 " + f.createEntry("reservation create --until 1h"+testPaymentFlags)
	for index := range int64(2) {
		if status, errorOutput, _ := f.executeWithOutage(wait, index, client.CodeUnauthenticated); status != exitOutcomeUnknown {
			t.Errorf("after a failure of request %d, the exit status is %d, expected %d: %s", index, status, exitOutcomeUnknown, errorOutput)
		}
	}
}

func TestRejectedOperationHasTheStatusOfARejection(t *testing.T) {
	t.Parallel()
	newFixtureWithoutEncryption(t).expect("firm close-accounts --firm 0 --first 1", exitTransferNotSettled, "rejected")
}
