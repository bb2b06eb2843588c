package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// runOffline runs a command that takes no --node.
func (f *paymentFixture) runOffline(commandLine string) {
	f.t.Helper()
	root := newRootCommand()
	root.SetOut(io.Discard)
	root.SetArgs(strings.Fields(strings.ReplaceAll(commandLine, "DIR", f.directory)))
	if status := cli.ExecuteContext(f.t.Context(), root); status != 0 {
		f.t.Fatalf("%s: exit status %d, expected 0", commandLine, status)
	}
}

// proposeAction returns the command line that submits a proposal of action.
func (f *paymentFixture) proposeAction(name, action string) string {
	f.expect("governance propose --out DIR/"+name+" --action "+strings.ReplaceAll(action, " ", "SPACE"), 0)
	f.runOffline("governance sign DIR/" + name + " --devnet DIR --firm 0 --out DIR/" + name + ".0")
	return "governance submit DIR/" + name + " DIR/" + name + ".0 --firm 1"
}

func TestRepeatedSubmissionReturnsItsFirstResult(t *testing.T) {
	t.Parallel()
	f := newFixtureWithoutEncryption(t)
	submit := f.proposeAction("first", "fund account=F0-1 currency=USD amount=5") + " --id " + testTransferID
	first := f.expect(submit, 0)
	f.expect(f.proposeAction("second", "fund account=F0-1 currency=USD amount=6")+" --id "+testTransferID, 1, "id_conflict")
	f.runOffline("keys init --firm-dir DIR/new --validators 1")
	f.expect("firm rotate-key --firm 0 --role administration --old DIR/firms/0/administration.pem --new DIR/new/administration.pem", 0)
	f.expect(submit, 0, first)
}

func TestClosingContinuesWithThePrintedID(t *testing.T) {
	t.Parallel()
	f := newFixtureWithoutEncryption(t)
	const closeAccounts = "firm close-accounts --firm 0 --first 500 --count 120"
	f.expect("firm open-accounts --firm 0 --first 500 --count 120 --currency USD", 0)
	f.expect(f.proposeAction("limit", "set_credit_limit account=F0-500 currency=USD amount=1000"), 0)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	var submissionCount atomic.Int64
	restore := f.startProxy(func(_ http.ResponseWriter, request *http.Request, transactions []*protocol.Transaction) bool {
		if len(transactions) == 0 || submissionCount.Add(1) == 1 {
			return true
		}
		f.deliverTransactions(transactions)
		interrupt()
		<-request.Context().Done()
		return false
	})
	status, _, errorOutput := f.execute(ctx, closeAccounts)
	restore()
	if status != exitOutcomeUnknown {
		t.Errorf("the interrupted command has exit status %d, expected %d", status, exitOutcomeUnknown)
	}
	f.expect(closeAccounts+" "+regexp.MustCompile(`--id \S+`).FindString(errorOutput), 0)
	f.expect("account get F0-619", 0, "closed")

	// A closed account keeps its credit limit, but funds nothing.
	f.writePaymentFile(minorHeader + "F0-500,F1-1,USD,5,\n")
	f.expect(sendJanuary+" --dry-run", 1, "is closed")
}

func TestDryRunFailsForASuspendedFirm(t *testing.T) {
	t.Parallel()
	f := newFixtureWithoutEncryption(t)
	f.expect(f.proposeAction("suspension", "suspend_firm firm=1")+" --firm 0", 0)
	f.writePaymentFile(minorHeader + "F1-1,F0-1,USD,5,\n")
	f.expect(sendJanuary+" --dry-run", 1, "firm_suspended")
}

func TestRefusedOperationWithAnIDMayHaveSettledEarlier(t *testing.T) {
	t.Parallel()
	f := newFixtureWithoutEncryption(t)
	const setAddress = "firm set-address --firm 0 --validator 0 --address 127.0.0.1:7411 --key DIR/firms/0/payment.pem"
	f.expect(setAddress, 1, "unauthorized_key")
	f.expect(setAddress+" --id "+testTransferID, exitOutcomeUnknown, "unauthorized_key", "--id "+testTransferID)
}

func TestFailedReadOfARepeatedOperationLeavesItsOutcomeUnknown(t *testing.T) {
	t.Parallel()
	f := newFixtureWithoutEncryption(t)
	submit := f.proposeAction("first", "fund account=F0-1 currency=USD amount=5")
	f.runOffline("keys init --firm-dir DIR/new --validators 1")
	defer f.startProxy(func(writer http.ResponseWriter, _ *http.Request, _ []*protocol.Transaction) bool {
		writer.Header().Set("Content-Type", "application/problem+json")
		writer.WriteHeader(http.StatusUnauthorized)
		fmt.Fprintf(writer, `{"status":401,"code":%q,"detail":"the access key is not registered"}`, client.CodeUnauthenticated)
		return false
	})()
	for _, commandLine := range []string{
		submit, "firm close-accounts --firm 0 --first 500 --count 10",
		"firm rotate-key --firm 0 --role access --old DIR/firms/0/access.pem --new DIR/new/access.pem",
	} {
		f.expect(commandLine, 1)
		f.expect(commandLine+" --id "+testTransferID, exitOutcomeUnknown, "--id "+testTransferID, "--access-key")
	}
}

func TestProposalThatTheLedgersStateRefusesMayBePendingUnderItsID(t *testing.T) {
	t.Parallel()
	f := newFixtureWithoutEncryption(t)
	const otherID = "00000000-0000-4000-8000-0000000000aa"
	f.expect(f.proposeAction("first", "fund account=F0-1 currency=USD amount=5")+" --id "+otherID, 0)
	f.proposeAction("second", "fund account=F0-1 currency=USD amount=6")
	const submit, cause = "governance submit DIR/second DIR/first.0 --firm 1", "expected more than two thirds"
	f.expect(submit, 1, cause)
	f.expect(submit+" --id "+testTransferID, exitOutcomeUnknown, cause, "--id "+testTransferID)
	f.expect(submit+" --id "+otherID, 1, cause)
}

func TestProposalThatCanNoLongerApplyIsNotPendingUnderItsID(t *testing.T) {
	t.Parallel()
	f := newFixtureWithoutEncryption(t)
	const flags, cause = " DIR/applied.0 --firm 1 --id " + testTransferID, "expected more than two thirds"
	f.proposeAction("voided", "fund account=F0-1 currency=USD amount=6")
	submit := f.proposeAction("applied", "fund account=F0-1 currency=USD amount=5")
	f.expect("governance submit DIR/voided"+flags, exitOutcomeUnknown, cause)
	f.expect(submit, 0)
	f.expect("governance submit DIR/voided"+flags, 1, cause)

	f.expect("governance propose --out DIR/expiring --action fundSPACEaccount=F0-1SPACEcurrency=USDSPACEamount=7", 0)
	f.expect("governance submit DIR/expiring"+flags, exitOutcomeUnknown, cause)
	defer f.startProxy(func(writer http.ResponseWriter, request *http.Request, _ []*protocol.Transaction) bool {
		if !strings.HasSuffix(request.URL.Path, testTransferID) {
			return true
		}
		writer.Header().Set("Content-Type", client.MediaTypeProblem)
		writer.WriteHeader(http.StatusNotFound)
		_ = json.NewEncoder(writer).Encode(client.Problem{Code: client.CodeNotFound, LedgerTime: protocol.Time(time.Now().AddDate(0, 1, 0).UnixMilli())})
		return false
	})()
	f.expect("governance submit DIR/expiring"+flags, 1, cause)
}

func TestProposalThatAnEarlierRunAppliesDuringItsRetryIsSettled(t *testing.T) {
	t.Parallel()
	f := newFixtureWithoutEncryption(t)
	submit := f.proposeAction("first", "fund account=F0-1 currency=USD amount=5") + " --id " + testTransferID
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	submissions := make(chan []*protocol.Transaction, 1)
	restore := f.startProxy(func(_ http.ResponseWriter, request *http.Request, transactions []*protocol.Transaction) bool {
		if len(transactions) == 0 {
			return true
		}
		select {
		case submissions <- transactions:
		default:
		}
		interrupt()
		<-request.Context().Done()
		return false
	})
	if status, _, errorOutput := f.execute(ctx, submit); status != exitOutcomeUnknown || len(submissions) == 0 {
		t.Fatalf("the interrupted command has exit status %d, expected %d after a submission: %s", status, exitOutcomeUnknown, errorOutput)
	}
	restore()
	// An approval by another key gives the retry other content.
	f.runOffline("keys init --firm-dir DIR/new --validators 1")
	f.expect("firm add-key --firm 0 --role administration --new DIR/new/administration.pem", 0)
	f.runOffline("governance sign DIR/first --devnet DIR --firm 0 --key DIR/new/administration.pem --out DIR/first.new")
	deliverFirst := sync.OnceFunc(func() { f.deliverTransactions(<-submissions) })
	defer f.startProxy(func(_ http.ResponseWriter, _ *http.Request, transactions []*protocol.Transaction) bool {
		if len(transactions) > 0 {
			deliverFirst()
		}
		return true
	})()
	f.expect(strings.Replace(submit, "first.0", "first.new", 1), 0, "settled")
}
