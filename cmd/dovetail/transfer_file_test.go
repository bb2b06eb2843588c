package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/firm/paymentrun"
	"github.com/dovetail-clearing/dovetail/internal/firm/remittance"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	sendJanuary = "transfer send --file DIR/payments.csv --batch january --batch-dir DIR/batches"
	// onOtherMachine selects a directory without the record of earlier runs.
	onOtherMachine = " --batch-dir DIR/other"
	minorHeader    = "from,to,currency,amount_minor,reference\n"
)

func (f *paymentFixture) writePaymentFile(text string) {
	f.check(os.WriteFile(f.getPath("payments.csv"), []byte(text), 0o600))
}

// writeEqualPayments writes rows that differ only in their references.
func (f *paymentFixture) writeEqualPayments(references ...string) {
	f.writePaymentFile(minorHeader + "F0-1,F1-1,USD,1000," + strings.Join(references, "\nF0-1,F1-1,USD,1000,") + "\n")
}

// listPaidReferences returns the sorted references of the payments to firm 1.
func (f *paymentFixture) listPaidReferences() (references []string) {
	for line := range strings.Lines(f.expect("transfer feed --firm 1 --json", 0)) {
		var movement client.Movement
		f.check(json.Unmarshal([]byte(line), &movement))
		references = append(references, string(movement.Transfer.Reference))
	}
	slices.Sort(references)
	return references
}

func (f *paymentFixture) expectPaid(expected ...string) {
	f.t.Helper()
	if actual := f.listPaidReferences(); !slices.Equal(actual, slices.Sorted(slices.Values(expected))) {
		f.t.Fatalf("%d payments have the references %.300s, expected %d: %.300s", len(actual), fmt.Sprint(actual), len(expected), fmt.Sprint(expected))
	}
}

// interceptRequests routes later commands through a proxy. It passes each request and its payments to
// shouldForward, and holds the request until its client disconnects if that returns false.
func (f *paymentFixture) interceptRequests(shouldForward func(*http.Request, []*protocol.Transaction) bool) (restore func()) {
	return f.startProxy(func(_ http.ResponseWriter, request *http.Request, transactions []*protocol.Transaction) bool {
		if shouldForward(request, slices.DeleteFunc(transactions, isMarker)) {
			return true
		}
		<-request.Context().Done()
		return false
	})
}

func isMarker(transaction *protocol.Transaction) bool {
	return paymentrun.IsMarker(&transaction.Transfers[0])
}

// startProxy routes later commands through a proxy. handle answers a request, or returns true to have it forwarded.
func (f *paymentFixture) startProxy(handle func(http.ResponseWriter, *http.Request, []*protocol.Transaction) bool) (restore func()) {
	validatorURL := f.url
	target, err := url.Parse(validatorURL)
	f.check(err)
	genesis, err := protocol.ReadGenesis(devnet.GetGenesisPath(f.directory))
	f.check(err)
	proxy := &httputil.ReverseProxy{
		Rewrite:      func(request *httputil.ProxyRequest) { request.SetURL(target) },
		ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) },
	}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		request.Body = io.NopCloser(bytes.NewReader(body))
		var submitted client.SubmitRequest
		_ = json.Unmarshal(body, &submitted) // a GET has no body
		var transactions []*protocol.Transaction
		for _, encoded := range submitted.Transactions {
			if transaction, err := protocol.ParseTransaction(genesis.Hash(), encoded); err == nil {
				transactions = append(transactions, transaction)
			}
		}
		if handle(writer, request, transactions) {
			proxy.ServeHTTP(writer, request)
		}
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	f.url = server.URL
	return func() {
		server.Close()
		f.url = validatorURL
	}
}

// interruptRun runs commandLine until its first request with payments, and returns that request's undelivered transactions.
func (f *paymentFixture) interruptRun(commandLine string) (transactions []*protocol.Transaction) {
	ctx, interrupt := context.WithCancel(f.t.Context())
	defer interrupt()
	var once sync.Once
	defer f.interceptRequests(func(_ *http.Request, payments []*protocol.Transaction) bool {
		if len(payments) > 0 {
			once.Do(func() { transactions = payments })
			interrupt()
		}
		return len(payments) == 0
	})()
	if status, _, errorOutput := f.execute(ctx, commandLine); status != exitOutcomeUnknown {
		f.t.Fatalf("the interrupted run has exit status %d, expected %d: %s", status, exitOutcomeUnknown, errorOutput)
	}
	return transactions
}

func (f *paymentFixture) deliverTransactions(transactions []*protocol.Transaction) {
	if _, err := f.client.Resubmit(f.t.Context(), transactions, nil); err != nil {
		f.t.Error(err)
	}
}

// completeUnrecordedRun shortens the wait for the rows of a run that has no record. On a busy machine, the short expiry
// may need a second run.
func (f *paymentFixture) completeUnrecordedRun(commandLine string) {
	f.t.Helper()
	if status, _, _ := f.execute(f.t.Context(), commandLine+" --expiry 2s"); status != 0 {
		f.expect(commandLine, 0)
	}
}

func listNumbers(format string, count int) (numbers []string) {
	for number := range count {
		numbers = append(numbers, fmt.Sprintf(format, number+1))
	}
	return numbers
}

func TestInterruptedFileIsPaidOnceAfterBeingSavedAgain(t *testing.T) {
	t.Parallel()
	f := newPaymentFixture(t)
	const rowCount, send = 9000, sendJanuary + " --results DIR/results.csv"
	formatFile := func(header, rowFormat string) string {
		var text strings.Builder
		for index := range rowCount {
			fmt.Fprintf(&text, rowFormat, index%devnet.AccountsPerFirm)
		}
		return header + text.String()
	}
	original := formatFile("from,to,currency,amount_major\n", "F0-1,F1-%d,USD,0.10\n")
	f.writePaymentFile(original + "F0-1,F1-1,USD,1.234\n")
	f.expect(send, 1, fmt.Sprintf("line %d", rowCount+2), "ambiguous", "nothing was sent")
	f.writePaymentFile(original)
	f.expect(send+" --results DIR/payments.csv", 1, "overwrite")
	f.expect(send+" --dry-run", 0, fmt.Sprintf("%d valid", rowCount))
	f.expectPaid()

	transactions := f.interruptRun(send)
	if len(transactions[0].Transfers) < 2 {
		t.Errorf("the first signature covers %d transfers, expected many", len(transactions[0].Transfers))
	}
	f.deliverTransactions(transactions[:1])
	f.writePaymentFile(formatFile("\ufeffFrom;To;Currency;Amount major\r\n", "F0-1;F1-%d;USD;0,1\r\n"))
	f.expect(send, 0, fmt.Sprintf("%d rows: %[1]d settled", rowCount), fmt.Sprintf("%d by earlier runs", len(transactions[0].Transfers)))
	f.deliverTransactions(transactions)
	results, err := os.ReadFile(f.getPath("results.csv"))
	f.check(err)
	if spent, settledCount := f.getSpentAmount(), bytes.Count(results, []byte(",settled,")); spent != 10*rowCount || settledCount != rowCount {
		t.Errorf("%d minor units moved and %d results are settled, expected %d and %d", spent, settledCount, 10*rowCount, rowCount)
	}
}

func TestRowsWithTheLongestReferencesFitTheirRequests(t *testing.T) {
	t.Parallel()
	f := newPaymentFixture(t)
	references := listNumbers(fmt.Sprintf("%%0%dd", remittance.MaxTextBytes), 600)
	f.writeEqualPayments(references...)
	f.expect(sendJanuary, 0)
	f.expectPaid(references...)
}

func TestAddedRowIsPaidWhateverItsReference(t *testing.T) {
	t.Parallel()
	f := newPaymentFixture(t)
	f.writeEqualPayments("EMP-200", "EMP-300")
	f.expect(sendJanuary, 0)
	f.writeEqualPayments("EMP-200", "EMP-300", "EMP-100")
	f.expect(sendJanuary, 1, "nothing was sent", "(lines 4)", "--new-rows 1")
	f.expect(sendJanuary+" --new-rows 1", 0, "1 by this run, 2 by earlier runs")
	f.expectPaid("EMP-100", "EMP-200", "EMP-300")

	f.writeEqualPayments("EMP-300", "EMP-150", "EMP-100", "EMP-200")
	f.expect(sendJanuary+onOtherMachine, 1, "not recorded on this machine", "(lines 3)")
	f.expect(sendJanuary+onOtherMachine+" --new-rows 1", 0)
	f.expect(sendJanuary, exitAlreadyPaid)
	f.expectPaid("EMP-100", "EMP-150", "EMP-200", "EMP-300")
}

func TestAddedRowIsPaidThroughAValidatorThatLacksTheEarlierRun(t *testing.T) {
	t.Parallel()
	f := newPaymentFixture(t)
	earlier, err := f.client.GetStatus(t.Context())
	f.check(err)
	f.writeEqualPayments("EMP-200", "EMP-300")
	f.expect(sendJanuary, 0)

	// The proxy stays at the earlier height until a request needs a later one, or has a payment.
	restore := f.startProxy(func(writer http.ResponseWriter, request *http.Request, _ []*protocol.Transaction) bool {
		if minHeight, _ := strconv.ParseUint(request.URL.Query().Get("min_height"), 10, 64); minHeight > earlier.Height {
			return true
		}
		if request.URL.Path == "/v1/status" {
			_ = json.NewEncoder(writer).Encode(earlier)
			return false
		}
		if !strings.HasSuffix(request.URL.Path, "/lookup") {
			return true
		}
		_ = json.NewEncoder(writer).Encode(client.LookupResponse{LookupHead: client.LookupHead{Height: earlier.Height, LedgerTime: earlier.LedgerTime}})
		return false
	})
	f.writeEqualPayments("EMP-200", "EMP-300", "EMP-100")
	f.execute(t.Context(), sendJanuary+" --new-rows 1")
	restore()
	f.expectPaid("EMP-100", "EMP-200", "EMP-300")
}

func TestRewrittenReferencesAreFoundBeforeAnythingIsSent(t *testing.T) {
	t.Parallel()
	f := newPaymentFixture(t)
	const rowCount = 3000
	original := listNumbers("%06d", rowCount)
	f.writeEqualPayments(original...)
	transaction := f.interruptRun(sendJanuary)[1]
	f.deliverTransactions([]*protocol.Transaction{transaction})
	paid := f.listPaidReferences()

	f.writeEqualPayments(listNumbers("%d", rowCount)...)
	for _, flags := range []string{"", onOtherMachine} {
		f.expect(sendJanuary+flags+" --new-rows 3000", 1, "nothing was sent", "line ", paid[0], "leading zeros")
	}
	f.expectPaid(paid...)
	slices.Reverse(original)
	f.writeEqualPayments(original...)
	f.expect(sendJanuary, 0)
	f.expectPaid(original...)
}

func TestKeysKeepTheirRowsThroughEdits(t *testing.T) {
	t.Parallel()
	f := newPaymentFixture(t)
	const header = "id," + minorHeader
	f.writePaymentFile(header + "001,F0-1,F1-1,USD,1000,a\n002,F0-1,F1-1,USD,1000,b\n")
	f.expect(sendJanuary, 0)
	f.writePaymentFile(header + "3,F0-1,F1-1,USD,1000,c\n2,F0-1,F1-1,USD,1000,b\n1,F0-1,F1-2,USD,2000,a\n")
	f.expect(sendJanuary+onOtherMachine, 1, "nothing was sent", "line 4: id_conflict")
	f.writeEqualPayments("a", "b")
	f.expect(sendJanuary+" --new-rows 2", 1, "nothing was sent", "id column")
	f.writePaymentFile(header + "3,F0-1,F1-1,USD,1000,c\n2,F0-1,F1-1,USD,1000,b\n1,F0-1,F1-1,USD,1000,a\n")
	f.expect(sendJanuary+onOtherMachine, 1, "nothing was sent", "(lines 2)")
	f.expect(sendJanuary+onOtherMachine+" --new-rows 1", 0)
	f.expectPaid("a", "b", "c")
}

func TestChangedFileWaitsForRowsInFlight(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string]string{"same machine": "", "other machine": onOtherMachine} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newPaymentFixture(t)
			const send = sendJanuary + " --expiry 2s --new-rows 9"
			const otherRow = "F0-1,F1-2,USD,1000,rent\n"
			f.writePaymentFile(minorHeader + otherRow)
			f.expect(sendJanuary, 0)
			f.writePaymentFile(minorHeader + otherRow + "F0-1,F1-1,USD,1000,EMP-200\n")
			inFlight := f.interruptRun(send)

			// The delayed transaction arrives after the rerun's first lookups.
			var deliver sync.Once
			var hasLookedUp atomic.Bool
			restore := f.interceptRequests(func(request *http.Request, payments []*protocol.Transaction) bool {
				if len(payments) > 0 || hasLookedUp.Load() && request.URL.Path == "/v1/status" {
					deliver.Do(func() { f.deliverTransactions(inFlight) })
				}
				if request.Method == http.MethodPost {
					hasLookedUp.Store(true)
				}
				return true
			})
			f.writePaymentFile(minorHeader + otherRow + "F0-1,F1-1,USD,1000,EMP-200\nF0-1,F1-1,USD,1000,EMP-100\n")
			f.execute(t.Context(), send+flags) // on a busy machine, its rows may expire
			restore()
			f.execute(t.Context(), sendJanuary+flags)
			f.expectPaid("EMP-100", "EMP-200", "rent")
		})
	}
}

func TestPaidRowMustStayInTheFile(t *testing.T) {
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	const sendJanuary = "transfer send --file DIR/payments.csv --batch january" // with the default --batch-dir
	f := newPaymentFixture(t)
	f.writePaymentFile(minorHeader + "F0-1,F1-1,USD,1000,a\nF0-1,F1-2,USD,1000,b\n")
	f.expect(sendJanuary, 0)
	f.writePaymentFile(minorHeader + "F0-1,F1-1,USD,1000,a\nF0-1,F1-2,USD,1001,b\n")
	f.expect(sendJanuary+" --new-rows 1", 1, "nothing was sent", `reference "b"`, "(lines 3)")
	f.expect(sendJanuary+onOtherMachine, 1, "nothing was sent", `reference "b"`, "(lines 3)")
	f.expectPaid("a", "b")
}

func TestEditedPaymentIsFoundWithoutTheRecord(t *testing.T) {
	t.Parallel()
	for name, otherRows := range map[string]string{
		"only row": "", "other payee": "F0-1,F1-2,USD,1000,a\n", "equal payments": strings.Repeat("F0-1,F1-1,USD,1000,a\n", 5),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newPaymentFixture(t)
			f.writePaymentFile(minorHeader + otherRows + "F0-1,F1-1,USD,1000,b\n")
			f.expect(sendJanuary, 0)
			paid := f.listPaidReferences()
			for _, editedRow := range []string{"F0-1,F1-1,USD,1001,b\n", "F0-2,F1-3,USD,1000,b\n"} {
				f.writePaymentFile(minorHeader + otherRows + editedRow)
				f.expect(sendJanuary+onOtherMachine+" --new-rows 1", 1, "nothing was sent", "already paid", `reference "b"`)
			}
			f.expectPaid(paid...)
		})
	}
}

func TestRowInFlightIsPaidOnceAfterAnotherWasDeleted(t *testing.T) {
	t.Parallel()
	f := newPaymentFixture(t)
	const send, otherRow = sendJanuary + " --expiry 2s --new-rows 9", "F0-1,F1-2,USD,1000,rent\n"
	f.writePaymentFile(minorHeader + otherRow)
	f.expect(sendJanuary, 0)
	f.writePaymentFile(minorHeader + otherRow + "F0-1,F1-1,USD,1000,a\nF0-1,F1-1,USD,1000,b\n")
	inFlight := f.interruptRun(send)
	f.writePaymentFile(minorHeader + otherRow + "F0-1,F1-1,USD,1000,b\n")
	f.expect(sendJanuary+onOtherMachine+" --new-rows 1 --control-count 2", 0)
	f.deliverTransactions(inFlight)
	f.expectPaid("b", "rent")
}

func TestRerunOfAShorterFileNeedsItsRowCount(t *testing.T) {
	t.Parallel()
	f := newPaymentFixture(t)
	const firstRow = minorHeader + "F0-1,F1-1,USD,1000,a\n"
	f.writePaymentFile(firstRow + fmt.Sprintf("F0-1,F1-2,USD,%d,b\n", devnet.InitialBalance+1))
	f.expect(sendJanuary, exitTransferNotSettled)
	f.writePaymentFile(firstRow)
	f.expect(sendJanuary+" --retry-rejected", 1, "nothing was sent", "line 2", "had 2 rows", "--control-count 1")
	f.expect(sendJanuary+" --control-count 1", exitAlreadyPaid)
	f.expect(sendJanuary, exitAlreadyPaid)
}

func TestRowIsFoundAfterAnUnpaidRowWasDeleted(t *testing.T) {
	t.Parallel()
	f := newPaymentFixture(t)
	f.writeEqualPayments("a", "b", "c")
	transfers := f.interruptRun(sendJanuary)[0].Transfers
	f.sendSingly(transfers[0], transfers[2])
	f.writeEqualPayments("a", "c")
	f.expect(sendJanuary+onOtherMachine+" --control-count 2", exitAlreadyPaid)
	f.expectPaid("a", "c")
}

// sendSingly pays transfers as they are, each in its own transaction.
func (f *paymentFixture) sendSingly(transfers ...protocol.Transfer) {
	connection := cli.Connection{URLs: []string{f.url}, DevnetDirectory: f.directory}
	signer, err := connection.NewSigningClient(0, protocol.RolePayment)
	f.check(err)
	defer signer.Close()
	for _, transfer := range transfers {
		_, err := signer.Send(f.t.Context(), transfer)
		f.check(err)
	}
}

// first-release-results.ndjson is the output of that release for first-release-payments.csv, with --batch january --dry-run --json.
func TestFileOfTheFirstReleaseIsNotPaidAgain(t *testing.T) {
	t.Parallel()
	f := newPaymentFixture(t)
	original, err := os.ReadFile("testdata/first-release-payments.csv")
	f.check(err)
	results, err := os.ReadFile("testdata/first-release-results.ndjson")
	f.check(err)
	for _, line := range bytes.Split(results, []byte("\n"))[:3] {
		var transfer protocol.Transfer
		f.check(json.Unmarshal(line, &transfer))
		f.sendSingly(transfer)
	}
	const withoutIDs = " --ignore-column EndToEndId"
	f.writePaymentFile(string(original))
	f.expect(sendJanuary, 1, "does not state its unit")
	f.writePaymentFile(strings.Replace(string(original), "amount", "amount_major", 1))
	f.expect(sendJanuary+withoutIDs, 1, "nothing was sent", "already paid")
	f.writePaymentFile(strings.Replace(string(original), "amount", "amount_minor", 1))
	f.expect(sendJanuary, 1, "nothing was sent", "already paid")
	f.expect(sendJanuary+withoutIDs, 1, "(lines 5, 6)", "--new-rows 2")
	f.expect(sendJanuary+withoutIDs+" --new-rows 2", 1, "nothing was sent", "--earlier-run-ended")
	f.completeUnrecordedRun(sendJanuary + withoutIDs + " --new-rows 2 --earlier-run-ended")
	f.expectPaid("EMP-100", "EMP-200", "EMP-300", "rent", "rent")
}

func TestAmbiguousFileSendsNothing(t *testing.T) {
	t.Parallel()
	f := newPaymentFixture(t)
	const header, valid = "from,to,currency,amount_major,reference\n", "F0-1,F1-1,USD,1.00,a\n"
	for text, expected := range map[string]string{
		header + valid + "F0-1,F1-1,USD,12":                                        "line 3: the file ends without a line break",
		header + valid + "F0-1,F1-1,USD,2,500.00\n":                                "line 3: 2,500.00 could be one amount",
		header + valid + "Total,,,2.00\n":                                          "line 3: the Total row",
		header + "F0-1,F1-1,USD,1.00,\"a\n" + valid + "F0-1,F1-1,USD,1.00,b\"\n":   "line 2: a quoted value continues",
		header + "F0-1,F1-1,USD,1.00,M\xfcller\n":                                  "--encoding",
		"From,To,Currency,Amount\nF0-1,F1-1,USD,2500\n":                            "does not state its unit",
		"from,to,currency,amount_major,Payment Date\nF0-1,F1-1,USD,1,2999-01-01\n": "line 2: \"2999-01-01\"",
	} {
		f.writePaymentFile(text)
		f.expect(sendJanuary, 1, "nothing was sent", expected)
	}
	const id = "6f1c2a9e-0b7d-4c55-9a31-5d2e8c47f0aa"
	f.writePaymentFile("from,to,currency,amount_major,Payment Date,Payment Reference,End To End Id\nF0-1,F1-1,USD,25,2020-01-01,M\xfcller," + id + "\n")
	f.expect(sendJanuary+" --encoding windows-1252 --control-count 2", 1, "--control-count")
	f.expectPaid()
	f.expect(sendJanuary+" --encoding windows-1252 --control-count 1 --control-total 25", 0)
	f.expect("transfer get --firm 0 "+id, 0, "25.00 USD", "Müller")
}

func TestRunThatPaysNothingSaysSo(t *testing.T) {
	t.Parallel()
	f := newPaymentFixture(t)
	f.writeEqualPayments("salary")
	f.expect(sendJanuary, 0, ",this,salary", "total: 10.00 USD", "has 1 rows, which add up to 10.00 USD (1000 minor units). No control confirms")
	for _, flags := range []string{"", onOtherMachine, " --dry-run"} {
		f.expect(sendJanuary+flags, exitAlreadyPaid, ",earlier,salary", "this run paid nothing")
	}
	f.expect(sendJanuary+" --json --results DIR/results.json", exitAlreadyPaid, `"paid_by_this_run":0`, `"totals":{}`, `"earlier_totals":{"USD":"1000"}`)
	f.expectPaid("salary")
}

func TestRejectedRowsArePaidOnceByARetry(t *testing.T) {
	t.Parallel()
	for _, idColumn := range []string{"Row", "id"} {
		t.Run(idColumn, func(t *testing.T) {
			t.Parallel()
			f := newPaymentFixture(t)
			const rowCount, amount = 10, devnet.InitialBalance / 4
			references := listNumbers("EMP-%d", rowCount)
			text := idColumn + ",Name," + minorHeader
			for index, reference := range references {
				text += fmt.Sprintf("%d,Name %[1]d,F0-1,F1-1,USD,%d,%s\n", index, amount, reference)
			}
			f.writePaymentFile(text)
			f.expect(sendJanuary+" --dry-run", 1, "line 6: insufficient_funds", "2500000.00 USD")
			f.expect(sendJanuary, exitTransferNotSettled, "6 rejected, 4 settled", "--retry-rejected", "Name 9")
			for number, expected := range []string{"2 rejected, 8 settled (4 by this run", "10 settled (2 by this run"} {
				f.expect(fmt.Sprintf("transfer send --from F0-%d --to F0-1 --currency USD --amount %d", 2+number, devnet.InitialBalance), 0)
				f.expect(sendJanuary+" --json", exitTransferNotSettled, `"run":"earlier"`, `"Name":"Name 9"`)
				f.expect(sendJanuary+" --retry-rejected", []int{exitTransferNotSettled, 0}[number], expected)
			}
			f.expect(sendJanuary+" --retry-rejected"+onOtherMachine, exitAlreadyPaid)
			f.expect(sendJanuary, exitAlreadyPaid)
			f.expectPaid(references...)
		})
	}
}

func TestRejectedRowIsPaidAfterItsCorrection(t *testing.T) {
	t.Parallel()
	f := newPaymentFixture(t)
	const send, format = "transfer send --file DIR/payments.csv", "id," + minorHeader + "%032d,F0-1,F1-1,USD,1000,a\n%032d,F0-1,%s,USD,1000,b\n"
	f.writePaymentFile(fmt.Sprintf(format, 1, 2, "F1-999"))
	f.expect(send, exitTransferNotSettled, "rejected,unknown_credit_account")
	f.writePaymentFile(fmt.Sprintf(format, 1, 2, "F1-99"))
	f.expect(send, exitTransferNotSettled, "the rejected version of this row", "--retry-rejected")
	f.expect(send+" --retry-rejected", 0)
	f.expectPaid("a", "b")
}

func TestEditedRowWaitsForItsRetryInFlight(t *testing.T) {
	t.Parallel()
	f := newPaymentFixture(t)
	const format = minorHeader + "F0-1,F1-1,USD,%d,rent\n"
	f.writePaymentFile(fmt.Sprintf(format, devnet.InitialBalance+1))
	f.expect(sendJanuary, exitTransferNotSettled)
	f.interruptRun(sendJanuary + " --retry-rejected --expiry 1h")
	f.expect(sendJanuary, exitOutcomeUnknown)
	f.writePaymentFile(fmt.Sprintf(format, 1000))
	f.expect(sendJanuary+" --new-rows 1 --timeout 2s", exitOutcomeUnknown, "this run sent no row")
	f.expectPaid()
}
