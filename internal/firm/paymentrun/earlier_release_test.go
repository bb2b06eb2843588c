package paymentrun

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/firm/paymentcsv"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func readBatch(text string) *paymentcsv.File {
	return require.Value(paymentcsv.Read(strings.NewReader(text), paymentcsv.Options{BatchName: "suppliers", Now: time.Now()}))
}

// sendOtherPayments adds 24,000 movements to the firm's feed.
func (m *machine) sendOtherPayments() {
	m.expectError("other", testHeader+strings.Repeat("F0-2,F0-3,USD,1\n", 12_000), "")
}

func TestEditedRowOfAnUnmarkedBatchIsFoundBehindManyPayments(t *testing.T) {
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		m, file := newMachine(t, c), readBatch(formatInvoices(100))
		m.options.MaxNewRows = 1
		m.send(file.Rows[0].Transfer)
		time.Sleep(40 * nodetest.RoundInterval)
		m.sendOtherPayments()
		m.send(file.Rows[1].Transfer)
		m.expectError("suppliers", formatInvoices(200), "already paid")
	})
}

func TestChangedFileIsRefusedWhileARunWithoutADeadlineMayBeAlive(t *testing.T) {
	for name, startEarlierRun := range map[string]func(*machine, *Run){
		"a row of release 0.2": func(m *machine, run *Run) { m.send(run.file.Rows[1].Transfer) },
		"a record of release 0.2": func(m *machine, run *Run) {
			require.NoError(m.t, run.writeRunState(runState{Digest: protocol.Hash{1}, StartTime: time.Now(), Expiry: testExpiry}))
		},
		"a marker of release 0.3": func(m *machine, run *Run) {
			transfer := newMarkerTransfer(0)
			transfer.ID = paymentcsv.DeriveMarkerID("suppliers", 0)
			transfer.Reference = require.Value(json.Marshal(marker{NameDigest: run.hashBatchName("suppliers"), FileDigest: run.fileDigest, RowCount: 2, Expiry: testExpiry}))
			m.send(transfer)
		},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
				m := newMachine(t, c)
				earlier := require.Value(New(readBatch(formatInvoices(100)), m.options))
				defer earlier.Close()
				startEarlierRun(m, earlier)
				time.Sleep(4 * testExpiry)
				m.options.MaxNewRows = 2
				m.expectError("suppliers", formatInvoices(200), "--earlier-run-ended")
				startTime := time.Now()
				m.options.HasEarlierRunEnded = true
				m.expectError("suppliers", formatInvoices(200), "")
				if elapsed := time.Since(startTime); elapsed < testExpiry {
					t.Errorf("the confirmed run took %s, expected a wait of %s", elapsed, testExpiry)
				}
			})
		})
	}
}

// A run without markers leaves no trace until a row arrives, and a row's ID does not show its batch name.
func TestUnmarkedBatchWhoseEveryRowIsEditedIsNotPaidAgain(t *testing.T) {
	spec := devnet.NewSpec(1)
	spec.ProtocolVersion = protocol.Version2
	nodetest.RunSpec(t, spec, nil, func(t *testing.T, c *nodetest.Cluster) {
		const edited = testHeader + "F0-1,F0-7,USD,200\n"
		m := newMachine(t, c)
		m.options.MaxNewRows = 1
		m.expectError("suppliers", edited, "--unmarked-batches-closed")
		m.send(readBatch(testHeader + "F0-1,F0-7,USD,100\n").Rows[0].Transfer)
		m.expectError("suppliers", edited, "--unmarked-batches-closed")
		if count := m.countPayments(7); count != 1 {
			t.Fatalf("the row was paid %d times, expected once", count)
		}
		m.expectError("keyed", "id,"+testHeader+"A,F0-1,F0-8,USD,100\n", "")
		m.options.AreUnmarkedBatchesClosed = true
		m.expectError("new suppliers", edited, "")
		// The batch's marker keeps the declaration.
		m.options.AreUnmarkedBatchesClosed = false
		m.expectError("new suppliers", edited+"F0-1,F0-8,USD,300\n", "")
	})
}

// The command of release 0.2 can pay on a network of any protocol version.
func TestRecentUnmarkedBatchIsFoundOnALaterNetwork(t *testing.T) {
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		m := newMachine(t, c)
		m.sendOtherPayments()
		time.Sleep(40 * nodetest.RoundInterval)
		m.send(readBatch(testHeader + "F0-1,F0-7,USD,100\n").Rows[0].Transfer)
		time.Sleep(40 * nodetest.RoundInterval)
		m.expectError("suppliers", testHeader+"F0-1,F0-7,USD,200\n", "already paid 1.00 USD")
		m.expectError("new suppliers", testHeader+"F0-1,F0-7,USD,200\n", "")
	})
}

func TestOldUnmarkedBatchIsFoundOnALaterNetwork(t *testing.T) {
	var violation error
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		m := newMachine(t, c)
		m.send(readBatch(testHeader + "F0-1,F0-7,USD,100\n").Rows[0].Transfer)
		time.Sleep(40 * nodetest.RoundInterval)
		m.sendOtherPayments()
		if _, err := m.payFile(t.Context(), "suppliers", testHeader+"F0-1,F0-7,USD,200\n"); err == nil {
			violation = errors.New("the edited row was paid again")
		}
	})
	require.ExpectFailure(t, "edited-batch-without-marker", violation)
}

func TestFirstRunOnALaterNetworkNeedsNoHistory(t *testing.T) {
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		m := newMachine(t, c)
		m.options.Client.ReadAttempts = 1
		failRequest := func(*http.Request) (*http.Response, error) { return nil, errors.New("the history is unreachable") }
		m.expectError("january", formatInvoices(100), "")
		m.options.Client.HTTPClient = &http.Client{Transport: historyInterceptor{m, "/feed", failRequest}}
		m.expectError("february", formatInvoices(100), "")
		// The first block shows that the network is a later one.
		m.options.Client.HTTPClient = &http.Client{Transport: historyInterceptor{m, "/blocks/1", failRequest}}
		m.expectError("march", formatInvoices(100), "--unmarked-batches-closed")
	})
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

func TestRecordWithAnotherRunsIDsCountsAsLost(t *testing.T) {
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		const format = "id," + testHeader + "A,F0-1,F0-7,USD,100\n"
		m := newMachine(t, c)
		m.expectError("suppliers", format, "")
		changed := format + "B,F0-1,F0-8,USD,100\n"
		other := require.Value(New(readBatch(changed), m.options))
		defer other.Close()
		ids := fmt.Sprintln(other.file.Rows[0].Transfer.ID) + fmt.Sprintln(other.file.Rows[1].Transfer.ID)
		require.NoError(t, os.WriteFile(other.getRecordPath("suppliers", ".ids"), []byte(ids), 0o600))
		m.expectError("suppliers", changed, "--new-rows 1")
	})
}

func TestUnchangedFileIsAcceptedInAnotherTimeZone(t *testing.T) {
	dueTime := time.Date(2027, time.February, 28, 0, 0, 0, 0, time.UTC)
	const text = "from,to,currency,amount_minor,payment_date\nF0-1,F1-1,USD,1,2027-02-28\n"
	file := require.Value(paymentcsv.Read(strings.NewReader(text), paymentcsv.Options{BatchName: "suppliers", Now: dueTime}))
	paid := &entry{transfer: &file.Rows[0].Transfer, result: protocol.ResultSettled, timestamp: protocol.Time(dueTime.Add(-9 * time.Hour).UnixMilli())}
	run := &Run{file: file, slots: []slot{{last: paid}}, markers: []*marker{{Days: file.Days}}}
	require.NoError(t, run.checkDates())
}
