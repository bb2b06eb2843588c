package paymentrun

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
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

// historyInterceptor calls intercept for each request whose path ends in pathSuffix. It forwards the request if both results are nil.
type historyInterceptor struct {
	http.RoundTripper
	pathSuffix string
	intercept  func(*http.Request) (*http.Response, error)
}

func (h historyInterceptor) RoundTrip(request *http.Request) (*http.Response, error) {
	if strings.HasSuffix(request.URL.Path, h.pathSuffix) {
		if response, err := h.intercept(request); response != nil || err != nil {
			return response, err
		}
	}
	return h.RoundTripper.RoundTrip(request)
}

func (m *machine) expectUnknownState(batchName, text string) {
	m.t.Helper()
	_, err := m.payFile(m.t.Context(), batchName, text)
	if _, isUnknown := errors.AsType[*UnknownStateError](err); !isUnknown || strings.Contains(err.Error(), "--new-rows") {
		m.t.Fatalf("the run has error %v, expected an UnknownStateError without --new-rows", err)
	}
}

func TestUnreadableStatementIsNoNegativeResult(t *testing.T) {
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		const edited = testHeader + "F0-4,F0-7,USD,200\n"
		m := newMachine(t, c)
		m.send(readBatch(testHeader + "F0-4,F0-7,USD,100\n").Rows[0].Transfer)
		time.Sleep(60 * nodetest.RoundInterval)
		m.sendOtherPayments()
		m.options.Client.HTTPClient, m.options.Client.ReadAttempts = &http.Client{Transport: statementTruncator{m}}, 3
		for _, m.options.MaxNewRows = range []int{1, 0} {
			m.expectUnknownState("suppliers", edited)
		}
		// Only the most recent range, which does not have the payment, is unavailable.
		m.options.Client.HTTPClient = &http.Client{Transport: historyInterceptor{m, "/statement", func(request *http.Request) (*http.Response, error) {
			if require.Value(strconv.Atoi(request.URL.Query().Get("to_height"))) < 60 {
				return nil, nil
			}
			return newUnavailableResponse(), nil
		}}}
		m.expectError("new suppliers", edited, "confirm with --new-rows 1")
		m.options.MaxNewRows = 1
		m.expectError("suppliers", edited, "already paid")
		m.expectError("new suppliers", edited, "")
	})
}

// A validator that reaches an unreadable block after it has sent status 200 can only abort the response.
func TestStatementThatBreaksOffAtUnavailableHistoryCanBeConfirmed(t *testing.T) {
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		const edited = testHeader + "F0-4,F0-7,USD,200\n"
		m := newMachine(t, c)
		m.send(readBatch(testHeader + "F0-4,F0-7,USD,100\n").Rows[0].Transfer)
		time.Sleep(60 * nodetest.RoundInterval)
		m.sendOtherPayments()
		m.options.Client.ReadAttempts = 3
		// The unreadable block follows the payment, in the earliest range.
		var earliestToHeight string
		m.options.Client.HTTPClient = &http.Client{Transport: historyInterceptor{m, "/statement", func(request *http.Request) (*http.Response, error) {
			switch query := request.URL.Query(); {
			case query.Get("from_height") == "1":
				earliestToHeight = query.Get("to_height")
				return statementTruncator{m}.RoundTrip(request)
			case query.Get("to_height") == earliestToHeight:
				return newUnavailableResponse(), nil
			}
			return nil, nil
		}}}
		m.expectError("new suppliers", edited, "confirm with --new-rows 1")
		m.options.MaxNewRows = 1
		m.expectError("suppliers", edited, "already paid")
		m.expectError("new suppliers", edited, "")
	})
}

func newUnavailableResponse() *http.Response {
	recorder := httptest.NewRecorder()
	recorder.Header().Set("Content-Type", "application/problem+json")
	recorder.WriteHeader(http.StatusServiceUnavailable)
	fmt.Fprintf(recorder, `{"status":503,"code":%q}`, client.CodeUnavailable)
	return recorder.Result()
}

func TestStalledFeedIsNoNegativeResult(t *testing.T) {
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		const edited = testHeader + "F0-1,F0-7,USD,200\n"
		m := newMachine(t, c)
		m.send(readBatch(testHeader + "F0-1,F0-7,USD,100\n").Rows[0].Transfer)
		var endTime time.Time
		m.options.Client.HTTPClient = &http.Client{Transport: historyInterceptor{m, "/feed", func(request *http.Request) (*http.Response, error) {
			select {
			case <-request.Context().Done():
				return nil, request.Context().Err()
			case <-time.After(time.Until(endTime)):
				return nil, nil
			}
		}}}
		m.options.Client.ReadAttempts, endTime = 5, time.Now().Add(20*time.Second)
		m.expectError("suppliers", edited, "already paid")
		endTime = time.Now().Add(time.Hour)
		m.expectUnknownState("suppliers", edited)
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

func TestUnmarkedBatchInASlowArchiveIsNotPaidAgain(t *testing.T) {
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		m := newMachine(t, c)
		m.send(readBatch(testHeader + "F0-1,F0-7,USD,100\n").Rows[0].Transfer)
		time.Sleep(250 * nodetest.RoundInterval)
		m.sendOtherPayments()
		m.options.Client.HTTPClient = &http.Client{Transport: slowHistory{m, 80 * time.Millisecond}}
		m.expectError("suppliers", testHeader+"F0-1,F0-7,USD,200\n", "already paid")
		var progress strings.Builder
		m.options.Progress = &progress
		if m.expectError("new", formatInvoices(300), ""); !strings.Contains(progress.String(), "complete only from height") {
			t.Errorf("a new batch printed %q, expected the reach of the search", progress.String())
		}
	})
}

// An ID does not show its batch name, so only a read of every debit tells this file from a new batch. The file has
// maxSearchedAccounts debit accounts, so that each has a small part of the limits.
func TestUnmarkedBatchBeyondTheSearchIsNotPaidAgain(t *testing.T) {
	for name, counts := range map[string]struct{ blockCount, paymentsPerBlock int }{
		"blocks":    {maxAccountBlocks/maxSearchedAccounts + 1, 1},
		"movements": {1, maxAccountEntries/maxSearchedAccounts + 1},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
				m, transfer := newMachine(t, c), readBatch(testHeader + "F0-1,F0-7,USD,100\n").Rows[0].Transfer
				m.send(transfer)
				time.Sleep(120 * nodetest.RoundInterval)
				transfer.Credit, transfer.Amount = protocol.NewAccountID(0, 8), 1
				for range counts.blockCount {
					transfers := make([]protocol.Transfer, counts.paymentsPerBlock)
					for index := range transfers {
						transfer.ID = client.NewTransferID()
						transfers[index] = transfer
					}
					m.send(transfers...)
				}
				m.sendOtherPayments()
				edited := testHeader + "F0-1,F0-7,USD,200\n"
				m.expectError("suppliers", edited, "already paid") // one account has the whole limits
				for index := range maxSearchedAccounts - 1 {
					edited += fmt.Sprintf("F0-%d,F0-8,USD,1\n", 500+index)
				}
				_, _ = m.payFile(t.Context(), "suppliers", edited)
				var violation error
				if count := m.countPayments(7); count > 1 {
					violation = fmt.Errorf("the row was paid %d times", count)
				}
				require.ExpectFailure(t, "unmarked-batch-fully-edited", violation)
			})
		})
	}
}
