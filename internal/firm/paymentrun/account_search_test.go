package paymentrun

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/paymentcsv"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// statementTruncator breaks each statement before the end of its entries, like a validator that cannot read an archived block.
type statementTruncator struct{ http.RoundTripper }

func (s statementTruncator) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := s.RoundTripper.RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusOK || !strings.HasSuffix(request.URL.Path, "/statement") {
		return response, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	response.Body = io.NopCloser(io.MultiReader(bytes.NewReader(body[:bytes.LastIndexByte(body, ']')]), iotest.ErrReader(io.ErrUnexpectedEOF)))
	return response, err
}

func TestIncompleteStatementIsSearchedAndANewBatchNeedsConfirmation(t *testing.T) {
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		m := newMachine(t, c)
		m.send(readBatch(testHeader + "F0-4,F0-7,USD,100\n").Rows[0].Transfer)
		time.Sleep(40 * nodetest.RoundInterval)
		m.sendOtherPayments()
		m.options.Client.HTTPClient = &http.Client{Transport: statementTruncator{m}}
		m.options.Client.ReadAttempts = 3
		m.expectError("suppliers", testHeader+"F0-4,F0-7,USD,200\nF0-1,F0-7,USD,300\n", "already paid")
		m.expectError("new suppliers", testHeader+"F0-4,F0-7,USD,200\n", "confirm with --new-rows 1")
		m.options.MaxNewRows = 1
		m.expectError("suppliers", testHeader+"F0-4,F0-7,USD,200\n", "already paid")
		m.expectError("new suppliers", testHeader+"F0-4,F0-7,USD,200\n", "")
	})
}

// slowHistory makes a statement take blockDelay for each block of its range, like an archive.
type slowHistory struct {
	http.RoundTripper
	blockDelay time.Duration
}

func (s slowHistory) RoundTrip(request *http.Request) (*http.Response, error) {
	fromHeight, _ := strconv.Atoi(request.URL.Query().Get("from_height")) // 0 is genesis
	toHeight, _ := strconv.Atoi(request.URL.Query().Get("to_height"))
	response, err := s.RoundTripper.RoundTrip(request)
	if err != nil || !strings.HasSuffix(request.URL.Path, "/statement") {
		return response, err
	}
	original := response.Body
	input, output := io.Pipe()
	go func() {
		defer original.Close()
		select {
		case <-request.Context().Done():
			output.CloseWithError(request.Context().Err())
		case <-time.After(time.Duration(toHeight-fromHeight) * s.blockDelay):
			_, err := io.Copy(output, original)
			output.CloseWithError(err)
		}
	}()
	response.Body = input
	return response, nil
}

// runWithSlowHistory calls test once a firm with many payments has paid one row of an unmarked batch 250 blocks ago, and one of
// another 20 blocks ago.
func runWithSlowHistory(t *testing.T, test func(*testing.T, *machine)) {
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		m := newMachine(t, c)
		transfer := readBatch(testHeader + "F0-1,F0-7,USD,100\n").Rows[0].Transfer
		m.send(transfer)
		time.Sleep(230 * nodetest.RoundInterval)
		transfer.Credit = protocol.NewAccountID(0, 8)
		transfer.ID = paymentcsv.DeriveSlotID("recent", &transfer, 0)
		m.send(transfer)
		time.Sleep(20 * nodetest.RoundInterval)
		m.sendOtherPayments()
		m.options.Client.HTTPClient = &http.Client{Transport: slowHistory{m, 80 * time.Millisecond}}
		test(t, m)
	})
}

func TestSearchOfSlowHistoryStartsAtTheHeadAndEndsInTime(t *testing.T) {
	runWithSlowHistory(t, func(t *testing.T, m *machine) {
		m.expectError("recent", testHeader+"F0-1,F0-8,USD,200\n", "already paid")
		var progress strings.Builder
		m.options.Progress, m.options.IsDryRun = &progress, true
		run := require.Value(New(require.Value(paymentcsv.Read(strings.NewReader(formatInvoices(300)), paymentcsv.Options{BatchName: "new"})), m.options))
		defer run.Close()
		startTime := time.Now()
		require.NoError(t, run.Prepare(t.Context()))
		if elapsed := time.Since(startTime); elapsed > 6*time.Second || !strings.Contains(progress.String(), "complete only from height") {
			t.Errorf("a new batch took %s and printed %q, expected at most 6s and the reach of the search", elapsed, progress.String())
		}
	})
}

// An ID does not show its batch name, so only a read of every debit tells this file from a new batch.
func TestUnmarkedBatchBeyondTheSearchIsNotPaidAgain(t *testing.T) {
	runWithSlowHistory(t, func(t *testing.T, m *machine) {
		_, _ = m.payFile(t.Context(), "suppliers", testHeader+"F0-1,F0-7,USD,200\n")
		m.options.Client.HTTPClient = &http.Client{Transport: m}
		var violation error
		if count := m.countPayments(7); count > 1 {
			violation = fmt.Errorf("the row was paid %d times", count)
		}
		require.ExpectFailure(t, "unmarked-batch-fully-edited", violation)
	})
}
