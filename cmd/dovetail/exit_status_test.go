package main

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const testTransferID = "6f1c2a9e-0b7d-4c55-9a31-5d2e8c47f0aa"

type fullDisk struct{}

func (fullDisk) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

// expectWithOutput is expect for a command whose standard output is output.
func (f *paymentFixture) expectWithOutput(output io.Writer, commandLine string, expectedStatus int, expectedText string) {
	f.t.Helper()
	var errorOutput bytes.Buffer
	root := newRootCommand()
	root.SetOut(output)
	root.SetErr(&errorOutput)
	root.SetArgs(strings.Fields(strings.ReplaceAll(commandLine+" --devnet DIR --node "+f.url, "DIR", f.directory)))
	if status := cli.ExecuteContext(f.t.Context(), root); status != expectedStatus || !strings.Contains(errorOutput.String(), expectedText) {
		f.t.Errorf("%s: exit status %d, expected %d and %q: %s", commandLine, status, expectedStatus, expectedText, &errorOutput)
	}
}

// createGroup returns the command line that sends a new group of firm 0.
func (f *paymentFixture) createGroup() string {
	var output bytes.Buffer
	root := newRootCommand()
	root.SetOut(&output)
	root.SetArgs([]string{
		"group", "create", "--json", "--devnet", f.directory, "--out", f.getPath("group.json"),
		"--leg", "from=F0-1 to=F1-1 currency=USD amount=1", "--leg", "from=F0-2 to=F1-2 currency=USD amount=2",
	})
	cli.ExecuteContext(f.t.Context(), root)
	var created struct{ Digest string }
	f.check(json.Unmarshal(output.Bytes(), &created))
	return "group send DIR/group.json --firm 0 --digest " + created.Digest
}

func TestLostOutputIsNeitherSuccessNorNothingSent(t *testing.T) {
	t.Parallel()
	f := newFixtureWithoutEncryption(t)
	sendGroup := f.createGroup()
	for _, format := range []string{"", " --json"} {
		f.expectWithOutput(fullDisk{}, "transfer send --from F0-1 --to F1-1 --currency USD --amount 1"+format, exitOutcomeUnknown, "repeat the command with --id ")
		f.expectWithOutput(fullDisk{}, sendGroup+format, exitOutcomeUnknown, "the group settled")
		for _, read := range []string{"account list --firm 0", "firm report --firm 0", "account get F0-1", "transfer feed --firm 0"} {
			f.expectWithOutput(fullDisk{}, read+format, 1, syscall.ENOSPC.Error())
		}
	}
}

func TestRefusedConnectionDoesNotDenyAnEarlierPayment(t *testing.T) {
	t.Parallel()
	f := newFixtureWithoutEncryption(t)
	f.writePaymentFile(minorHeader + "F0-1,F1-1,USD,5,\n")
	commandLines := []string{
		f.createGroup(), "transfer send --from F0-1 --to F1-1 --currency USD --amount 1 --id " + testTransferID,
		"transfer return --firm 0 --id " + testTransferID + " " + testTransferID, sendJanuary,
	}
	for _, commandLine := range commandLines {
		f.expect(commandLine, 0)
	}
	defer f.startProxy(func(writer http.ResponseWriter, _ *http.Request, _ []*protocol.Transaction) bool {
		writer.Header().Set("Content-Type", client.MediaTypeProblem)
		writer.WriteHeader(http.StatusUnauthorized)
		_ = json.NewEncoder(writer).Encode(client.Problem{Code: client.CodeUnauthenticated})
		return false
	})()
	for _, commandLine := range commandLines {
		f.expect(commandLine, exitOutcomeUnknown, string(client.CodeUnauthenticated))
	}
}

func TestLaggingValidatorDoesNotDenyAnEarlierReturn(t *testing.T) {
	t.Parallel()
	f := newFixtureWithoutEncryption(t)
	const sendReturn, idFlag = "transfer return --firm 0 --amount 1 " + testTransferID, " --id 00000000-0000-4000-8000-0000000000aa"
	f.expect("transfer send --from F0-1 --to F1-1 --currency USD --amount 5 --id "+testTransferID, 0)
	f.expect(sendReturn+idFlag, 0)
	for _, testCase := range []struct {
		pathSuffix, expectedText string
		httpStatus               int
		response                 any
	}{
		{testTransferID, "not_found", http.StatusNotFound, client.Problem{Code: client.CodeNotFound}},
		{testTransferID, "forbidden", http.StatusForbidden, client.Problem{Code: client.CodeForbidden}},
		{testTransferID, "pending", http.StatusOK, client.TransferRecord{Status: client.StatusPending}},
		{"/proof", "not_found", http.StatusNotFound, client.Problem{Code: client.CodeNotFound}},
	} {
		stopProxy := f.startProxy(func(writer http.ResponseWriter, request *http.Request, _ []*protocol.Transaction) bool {
			if !strings.HasSuffix(request.URL.Path, testCase.pathSuffix) {
				return true
			}
			if testCase.httpStatus != http.StatusOK {
				writer.Header().Set("Content-Type", client.MediaTypeProblem)
			}
			writer.WriteHeader(testCase.httpStatus)
			_ = json.NewEncoder(writer).Encode(testCase.response)
			return false
		})
		f.expect(sendReturn+idFlag, exitOutcomeUnknown, testCase.expectedText, idFlag)
		f.expect(sendReturn, 1, testCase.expectedText)
		stopProxy()
	}
	// A final result is the same at every validator.
	f.expect("transfer return --firm 1 --id "+testTransferID+strings.TrimPrefix(idFlag, " --id"), 1, "cannot be returned")
}
