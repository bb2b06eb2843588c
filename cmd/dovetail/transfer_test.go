package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/cli"
	"github.com/dovetail-clearing/dovetail/internal/devnet"
	"github.com/dovetail-clearing/dovetail/internal/node"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// paymentFixture is a network of one validator that runs in the test's process.
type paymentFixture struct {
	t         *testing.T
	directory string
	url       string
	client    *client.Client
	stop      func()
}

func newPaymentFixture(t *testing.T) *paymentFixture {
	f := &paymentFixture{t: t, directory: t.TempDir()}
	t.Setenv("XDG_CONFIG_HOME", f.getPath("configuration"))
	reservation, err := devnet.ReserveAddresses(1)
	f.check(err)
	config := node.Config{
		GenesisFile: devnet.GetGenesisPath(f.directory), KeyDirectory: f.getPath("keys"), DataDirectory: f.getPath("data"),
		PeerAddress: reservation.Addresses[0], APIAddress: reservation.Addresses[0],
	}
	spec := devnet.NewSpec(1)
	spec.Parameters.RoundIntervalMillis, spec.Parameters.EpochRounds, spec.Validators[0].Address = 100, 4, config.PeerAddress
	network, err := devnet.Generate(spec)
	f.check(err)
	f.check(errors.Join(network.WriteGenesis(config.GenesisFile), network.WriteKeyDirectory(config.KeyDirectory, 0),
		network.WriteFirmKeys(devnet.GetFirmDirectory(f.directory, 0), 0), node.Init(config, network.Genesis)))
	reservation.Release()

	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan error, 1)
	go func() {
		stopped <- node.Run(ctx, config, node.Options{})
		cancel()
	}()
	f.url = "http://" + config.APIAddress
	f.client, err = client.New(client.Config{URLs: []string{f.url}, MinHeight: 1})
	f.stop = sync.OnceFunc(func() {
		f.client.Close()
		cancel()
		f.check(<-stopped)
	})
	t.Cleanup(f.stop)
	f.check(err)
	_, err = f.client.GetStatus(ctx)
	f.check(err)
	return f
}

func (f *paymentFixture) check(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *paymentFixture) getPath(name string) string { return filepath.Join(f.directory, name) }

// execute runs a command line, in which DIR stands for the fixture's directory.
func (f *paymentFixture) execute(ctx context.Context, commandLine string) (status int, output, errorOutput string) {
	var outputBuffer, errorBuffer bytes.Buffer
	root := newRootCommand()
	root.SetOut(&outputBuffer)
	root.SetErr(&errorBuffer)
	arguments := strings.Fields(commandLine + " --devnet DIR")
	for index := range arguments {
		arguments[index] = strings.Replace(arguments[index], "DIR", f.directory, 1)
	}
	if arguments[0] != "verify" {
		arguments = append(arguments, "--node", f.url)
	}
	root.SetArgs(arguments)
	status = cli.ExecuteContext(ctx, root)
	return status, outputBuffer.String(), errorBuffer.String()
}

// expect requires expectedStatus and each of expectedTexts in either output, and returns standard output.
func (f *paymentFixture) expect(commandLine string, expectedStatus int, expectedTexts ...string) string {
	f.t.Helper()
	status, output, errorOutput := f.execute(f.t.Context(), commandLine)
	isMissing := func(text string) bool { return !strings.Contains(output+errorOutput, text) }
	if status != expectedStatus || slices.ContainsFunc(expectedTexts, isMissing) {
		f.t.Fatalf("%s: exit status %d, expected %d and %q\n%.1000s%.1000s", commandLine, status, expectedStatus, expectedTexts, output, errorOutput)
	}
	return output
}

func (f *paymentFixture) getSpentAmount() protocol.Amount {
	account, err := f.client.GetAccount(f.t.Context(), protocol.NewAccountID(0, 1))
	f.check(err)
	return devnet.InitialBalance - account.Balance
}

func TestPaymentCommands(t *testing.T) {
	f := newPaymentFixture(t)
	const id, send = "6f1c2a9e-0b7d-4c55-9a31-5d2e8c47f0aa", "transfer send --from F0-1 --to F1-1 --currency USD "
	f.expect(send+"--amount 1250 --dry-run", 0, "12.50 USD")
	first := f.expect(send+"--amount 1250 --reference invoice --json --id "+id, 0, `"status":"settled"`)
	f.expect(send+"--amount-major 12.50 --reference invoice --json --id "+id, 0, first)
	f.expect(send+"--amount 1 --id "+id, exitTransferNotSettled, "id_conflict")
	f.expect(send+"--amount 1 --to F1-999", exitTransferNotSettled, "unknown_credit_account")
	f.expect(send+"--amount 1 --currency EUR", exitTransferNotSettled, "currency_mismatch")
	f.expect(send+"--amount 999999999999", exitTransferNotSettled, "insufficient_funds")
	f.expect(send+"--amount 1 --id=", 1, "--id")
	for amount, cause := range map[string]string{"0": "zero", "-1": "negative", "1.5": "fractional", "9223372036854775808": "overflows", "1,234": "ambiguous"} {
		f.expect(send+"--amount="+amount, 1, "invalid_amount", cause)
	}
	f.expect("account get F0-1", 0, "99998750")
	f.expect("transfer get --firm 0 "+id, 0, "settled", `"invoice"`)
	f.expect("transfer get --firm 1 "+id, 1, "not_found")
	f.expect("transfer receipt --firm 0 --out DIR/receipt.json "+id, 0, "settled")
	f.expect("verify receipt DIR/receipt.json", 0, id)
	f.expect("account statement F1-1", 0, "credit,F1-1,USD", "closing_balance")
	f.expect("account statement F1-1 --json --from-time 2020-01-01", 0, `"closing_balance":"100001250"`)
	f.expect("status", 0, "100.0% reachable")

	var movement client.Movement
	f.check(json.Unmarshal([]byte(f.expect("transfer feed --firm 1 --json", 0, id)), &movement))
	if rest := f.expect("transfer feed --firm 1 --cursor "+movement.Next.String(), 0); rest != "" {
		t.Errorf("the feed after its last movement is %q, expected nothing", rest)
	}
	f.stop()
	f.expect(send+"--amount 1 --timeout 1ns", exitTransferNotSettled, "no validator accepted")
	f.expect(send+"--amount 1250 --timeout 1ns --id "+id, exitOutcomeUnknown, "--id "+id)
}

func TestInterruptedFileIsPaidOnceAfterBeingSavedAgain(t *testing.T) {
	f := newPaymentFixture(t)
	const rowCount = rowsPerRequest*concurrentRequests + 1 // the last row needs a second round
	writeFile := func(header, rowFormat string, lastRow string) {
		var text strings.Builder
		text.WriteString(header)
		for index := range rowCount {
			fmt.Fprintf(&text, rowFormat, index%devnet.AccountsPerFirm)
		}
		f.check(os.WriteFile(f.getPath("payments.csv"), []byte(text.String()+lastRow), 0o600))
	}
	const send = "transfer send --file DIR/payments.csv --batch january --results DIR/results.csv"
	writeFile("from,to,currency,amount_major\n", "F0-1,F1-%d,USD,0.10\n", "F0-1,F1-1,USD,1.234\n")
	f.expect(send, 1, fmt.Sprintf("line %d", rowCount+2), "ambiguous", "nothing was sent")
	writeFile("from,to,currency,amount_major\n", "F0-1,F1-%d,USD,0.10\n", "")
	f.expect(send+" --results DIR/payments.csv", 1, "overwrite")
	f.expect(send+" --dry-run", 0, fmt.Sprintf("%d valid", rowCount))
	if spent := f.getSpentAmount(); spent != 0 {
		t.Fatalf("%d minor units moved before the first valid run", spent)
	}

	ctx, interrupt := context.WithCancel(t.Context())
	statuses := make(chan int, 1)
	go func() {
		status, _, _ := f.execute(ctx, send)
		statuses <- status
	}()
	for len(statuses) == 0 && f.getSpentAmount() == 0 {
	}
	interrupt()
	if status := <-statuses; status != exitOutcomeUnknown && status != 0 {
		t.Fatalf("the interrupted run has exit status %d", status)
	}
	writeFile("\ufeffFrom;To;Currency;Amount major\r\n", "F0-1;F1-%d;USD;0,1\r\n", "")
	f.expect(send, 0, fmt.Sprintf("%d rows: %[1]d settled", rowCount))
	if lineCount := strings.Count(f.expect("transfer feed --firm 1", 0), "\n"); lineCount != rowCount {
		t.Errorf("the payee's feed has %d lines, expected %d", lineCount, rowCount)
	}
	results, err := os.ReadFile(f.getPath("results.csv"))
	f.check(err)
	if spent, settledCount := f.getSpentAmount(), bytes.Count(results, []byte(",settled,")); spent != 10*rowCount || settledCount != rowCount {
		t.Errorf("%d minor units moved and %d results are settled, expected %d and %d", spent, settledCount, 10*rowCount, rowCount)
	}
}

func TestEditedBatchRowIsSentOnlyAfterConfirmation(t *testing.T) {
	f := newPaymentFixture(t)
	expectRun := func(amounts []int, flags string, expectedStatus int, expectedSpent protocol.Amount, expectedTexts ...string) {
		t.Helper()
		text := "from,to,currency,amount\n"
		for _, amount := range amounts {
			text += fmt.Sprintf("F0-1,F1-1,USD,%d\n", amount)
		}
		f.check(os.WriteFile(f.getPath("payments.csv"), []byte(text), 0o600))
		f.expect("transfer send --file DIR/payments.csv --batch january "+flags, expectedStatus, expectedTexts...)
		if spent := f.getSpentAmount(); spent != expectedSpent {
			t.Fatalf("%d minor units moved after the rows %v with %q, expected %d", spent, amounts, flags, expectedSpent)
		}
	}
	expectRun([]int{1}, "", 0, 1)
	expectRun([]int{2}, "", 1, 1, "nothing was sent", "(lines 2)", "--new-rows 1")
	expectRun([]int{1, 10, 100}, "--new-rows 1", 1, 1, "(lines 3, 4)", "--new-rows 2")
	expectRun([]int{1, 10, 100}, "--new-rows 2", 0, 111)
	expectRun([]int{100, 1, 10}, "", 0, 111)
	// Another directory stands for another machine.
	expectRun([]int{1, 10, 1000}, "--batch-dir DIR/other", 1, 111, "not recorded on this machine", "(lines 4)")
	expectRun([]int{1, 10, 100}, "--batch-dir DIR/other", 0, 111)
}
