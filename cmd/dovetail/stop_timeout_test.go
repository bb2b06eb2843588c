package main

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/firm/paymentcsv"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// interruptedOutput counts all lines, and apart from that the lines that are written after the end of ctx.
type interruptedOutput struct {
	ctx                      context.Context
	lineCount, lateLineCount int
}

func (o *interruptedOutput) Write(data []byte) (int, error) {
	count := bytes.Count(data, []byte("\n"))
	if o.lineCount += count; o.ctx.Err() != nil {
		o.lateLineCount += count
	}
	return len(data), nil
}

// The file is a scale model of one with paymentcsv.MaxRows rows. The test counts lines instead of measuring time, and converts them
// with the rate that was measured for JSON with two descriptive columns on four overloaded cores.
func TestLargestInterruptedRunWritesItsResultsWithinTheStopTimeout(t *testing.T) {
	t.Parallel()
	const rowCount, lineWriteDuration, stopTimeout = 500, 3 * time.Microsecond, 10 * time.Second
	f := newFixtureWithoutEncryption(t)
	f.writePaymentFile("id,from,to,currency,amount_minor\n" + strings.Join(listNumbers("%032d,F0-1,F1-1,USD,1\n", rowCount), ""))
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	defer f.interceptRequests(func(_ *http.Request, payments []*protocol.Transaction) bool {
		if len(payments) > 0 {
			interrupt()
		}
		return len(payments) == 0
	})()
	output, root := &interruptedOutput{ctx: ctx}, newRootCommand()
	var errorOutput bytes.Buffer
	root.SetOut(output)
	root.SetErr(&errorOutput)
	root.SetArgs([]string{"transfer", "send", "--json", "--file", f.getPath("payments.csv"), "--batch-dir", f.getPath("batches"), "--devnet", f.directory, "--node", f.url})
	if status := cli.ExecuteContext(ctx, root); status != exitOutcomeUnknown || output.lineCount != rowCount {
		t.Fatalf("the run has exit status %d and %d results, expected %d and %d: %s", status, output.lineCount, exitOutcomeUnknown, rowCount, &errorOutput)
	}
	var violation error
	if duration := time.Duration(output.lateLineCount) * (paymentcsv.MaxRows / rowCount) * lineWriteDuration; duration > stopTimeout {
		violation = fmt.Errorf("%d of %d results are written after the interruption, which takes %s for %d rows, expected at most %s",
			output.lateLineCount, rowCount, duration, paymentcsv.MaxRows, stopTimeout)
	}
	require.ExpectFailure(t, "files-interrupted-large-run-loses-results", violation)
}
