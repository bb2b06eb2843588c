package paymentrun

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/paymentcsv"
	"github.com/dovetail-clearing/dovetail/internal/firm/remittance"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	testExpiry = 20 * time.Second
	testHeader = "from,to,currency,amount_minor\n"
)

// machine runs payment files against one validator, in virtual time.
type machine struct {
	t       *testing.T
	cluster *nodetest.Cluster
	options Options
	// delays has those of the request and the response of each submission, in order. A delayed request is delivered even if its
	// client has given up.
	delays          [][2]time.Duration
	submissionCount atomic.Int64
}

func newMachine(t *testing.T, c *nodetest.Cluster) *machine {
	m := &machine{t: t, cluster: c}
	m.options = Options{
		Client:  client.Config{URLs: []string{c.Endpoints[0].URL}, HTTPClient: &http.Client{Transport: m}, Network: c.Network, Signer: c.Secrets.Firms[0].Payment, Expiry: testExpiry},
		Keyring: new(remittance.Keyring), IsPlaintext: true, RecordDirectory: t.TempDir(), Progress: io.Discard,
	}
	return m
}

func (m *machine) RoundTrip(request *http.Request) (*http.Response, error) {
	transport := m.cluster.Endpoints[0].HTTPClient.Transport
	if request.URL.Path != "/v1/transactions" {
		return transport.RoundTrip(request)
	}
	var delays [2]time.Duration
	if index := int(m.submissionCount.Add(1) - 1); index < len(m.delays) {
		delays = m.delays[index]
	}
	time.Sleep(delays[0])
	response, err := transport.RoundTrip(request.WithContext(m.t.Context()))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	response.Body = io.NopCloser(bytes.NewReader(body))
	time.Sleep(delays[1])
	return response, err
}

func (m *machine) payFile(ctx context.Context, batchName, text string) ([]paymentcsv.Result, error) {
	run := require.Value(New(require.Value(paymentcsv.Read(strings.NewReader(text), paymentcsv.Options{BatchName: batchName, Now: time.Now()})), m.options))
	defer run.Close()
	if err := run.Prepare(ctx); err != nil {
		return nil, err
	}
	err := run.Send(ctx)
	return run.Results, err
}

func (m *machine) expectError(batchName, text, expected string) {
	m.t.Helper()
	if _, err := m.payFile(m.t.Context(), batchName, text); (err == nil) != (expected == "") || !strings.Contains(fmt.Sprint(err), expected) {
		m.t.Fatalf("the run has error %v, expected %q", err, expected)
	}
}

// send pays transfers outside a run, as an earlier release would.
func (m *machine) send(transfers ...protocol.Transfer) {
	config := m.options.Client
	config.CertifyRejections = true
	signer := require.Value(client.New(config))
	defer signer.Close()
	require.Value(signer.SendAll(m.t.Context(), transfers, nil))
}

// countPayments returns the number of settled transfers to the account F0-number.
func (m *machine) countPayments(number uint64) int {
	reader := require.Value(client.New(m.options.Client))
	defer reader.Close()
	return len(require.Value(reader.GetStatement(m.t.Context(), client.StatementQuery{Account: protocol.NewAccountID(0, number)})).Entries)
}

func formatInvoices(amount int) string {
	return fmt.Sprintf("%sF0-1,F0-7,USD,%d\nF0-1,F0-8,USD,80\n", testHeader, amount)
}

// runOverlap starts a run, whose submissions have delays, and after startDelay a run of the corrected file.
func runOverlap(t *testing.T, delays [][2]time.Duration, startDelay time.Duration, sharesRecord bool) {
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		first, second := newMachine(t, c), newMachine(t, c)
		first.delays, first.options.MaxNewRows, second.options.MaxNewRows = delays, 2, 2
		if sharesRecord {
			second.options.RecordDirectory = first.options.RecordDirectory
		}
		var runs sync.WaitGroup
		runs.Go(func() { _, _ = first.payFile(t.Context(), "suppliers", formatInvoices(100)) })
		time.Sleep(startDelay)
		_, _ = second.payFile(t.Context(), "suppliers", formatInvoices(200)) // either run may be refused
		runs.Wait()
		time.Sleep(4 * testExpiry)
		_, _ = second.payFile(t.Context(), "suppliers", formatInvoices(200))
		if counts := [2]int{second.countPayments(7), second.countPayments(8)}; counts != [2]int{1, 1} {
			t.Errorf("with delays %v, a start after %s and sharesRecord %t, the rows were paid %v times, expected once each", delays, startDelay, sharesRecord, counts)
		}
	})
}

func TestRunThatLearnsOfItsMarkerLateSignsNoRow(t *testing.T) {
	runOverlap(t, [][2]time.Duration{{0, 40 * time.Second}}, 5*time.Second, true)
}

func TestWaitCountsFromALateMarker(t *testing.T) {
	runOverlap(t, [][2]time.Duration{{15 * time.Second, 0}, {17 * time.Second, 0}}, 19*time.Second, true)
}

func TestNoRowOfOverlappingVersionsIsPaidTwice(t *testing.T) {
	require.SkipInShortMode(t)
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			drawDelay := func() time.Duration { return time.Duration(random.IntN(2)*random.IntN(45_000)) * time.Millisecond }
			runOverlap(t, [][2]time.Duration{{drawDelay() / 2, drawDelay()}, {drawDelay() / 2, drawDelay()}, {drawDelay(), 0}}, drawDelay()/2+time.Duration(seed)*time.Second, seed%2 == 0)
		})
	}
}

func TestRunRenewsItsMarkerAfterADelay(t *testing.T) {
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		m := newMachine(t, c)
		m.delays = [][2]time.Duration{{0, 40 * time.Second}}
		m.expectError("suppliers", formatInvoices(100), "")
	})
}

func TestOverlappingRunsCountEachPaymentOnce(t *testing.T) {
	for _, startDelay := range []time.Duration{0, 3 * time.Second} {
		nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
			var runs sync.WaitGroup
			var countedRows atomic.Int64
			for range 2 {
				m := newMachine(t, c)
				m.delays = [][2]time.Duration{{}, {startDelay, 0}}
				runs.Go(func() {
					for _, result := range require.Value(m.payFile(t.Context(), "suppliers", formatInvoices(100))) {
						if result.Status == client.StatusSettled && !result.IsEarlier {
							countedRows.Add(1)
						}
					}
				})
				time.Sleep(startDelay)
			}
			if runs.Wait(); countedRows.Load() != 2 {
				t.Errorf("with a start after %s, the runs count %d payments, expected 2", startDelay, countedRows.Load())
			}
		})
	}
}

func TestNewUUIDsUnderAPaidNameNeedConfirmation(t *testing.T) {
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		const format = "id," + testHeader + "%032d,F0-1,F0-7,USD,100\n"
		newMachine(t, c).expectError("payroll", fmt.Sprintf(format, 1), "")
		newMachine(t, c).expectError("payroll", fmt.Sprintf(format, 2), "--new-rows 1")
	})
}

func TestEditedRowIsFoundAfterManyRejections(t *testing.T) {
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		const amount = 100_000_001
		m, other := newMachine(t, c), newMachine(t, c)
		m.options.ShouldRetryRejected, other.options.MaxNewRows = true, 1
		for range 6 {
			m.expectError("suppliers", formatInvoices(amount), "")
		}
		m.expectError("funding", testHeader+"F0-2,F0-1,USD,1000\n", "")
		m.expectError("suppliers", formatInvoices(amount), "")
		other.expectError("suppliers", formatInvoices(10), "already paid")
	})
}

func TestUUIDFileResumesWithoutAFlagAndShowsItsRetry(t *testing.T) {
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		text := fmt.Sprintf("id,%s%032d,F0-1,F0-7,USD,100000001\n%032d,F0-2,F0-1,USD,5\n", testHeader, 1, 2)
		file := require.Value(paymentcsv.Read(strings.NewReader(text), paymentcsv.Options{}))
		m, interrupted := newMachine(t, c), newMachine(t, c)
		runUntilRows := func() {
			// It delivers its marker, and no transaction with a row.
			interrupted.options.Client.HTTPClient = &http.Client{Transport: markerFilter{interrupted}}
			ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
			defer cancel()
			_, _ = interrupted.payFile(ctx, "", text)
		}
		runUntilRows()
		m.send(file.Rows[0].Transfer)
		if results := require.Value(m.payFile(t.Context(), "", text)); results[0].Status != client.StatusRejected || results[1].Status != client.StatusSettled {
			t.Fatalf("the results are %+v, expected a rejected and a settled row", results)
		}
		interrupted.options.ShouldRetryRejected = true
		runUntilRows()
		m.expectError("", text, ErrRetryInFlight.Error())
		time.Sleep(2 * testExpiry)
		m.expectError("", text, "")
	})
}

func TestRetryFromAnotherFileIsShown(t *testing.T) {
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		rejected := fmt.Sprintf("id,%s%032d,F0-1,F0-7,USD,100000001\n", testHeader, 1)
		whole := rejected + fmt.Sprintf("%032d,F0-2,F0-1,USD,5\n", 2)
		m, retrier := newMachine(t, c), newMachine(t, c)
		m.expectError("", whole, "")
		retrier.options.ShouldRetryRejected, retrier.options.Client.HTTPClient = true, &http.Client{Transport: markerFilter{retrier}}
		ctx, cancel := context.WithTimeout(t.Context(), 12*time.Second)
		defer cancel()
		_, _ = retrier.payFile(ctx, "", rejected)
		m.expectError("", whole, ErrRetryInFlight.Error())
		time.Sleep(2 * testExpiry)
		m.expectError("", whole, "")
	})
}

// markerFilter holds each submission of a row until its client disconnects.
type markerFilter struct{ *machine }

func (f markerFilter) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == "/v1/transactions" {
		body := require.Value(io.ReadAll(request.Body))
		var submitted client.SubmitRequest
		require.NoError(f.t, json.Unmarshal(body, &submitted))
		if !IsMarker(&require.Value(protocol.ParseTransaction(f.cluster.Network, submitted.Transactions[0])).Transfers[0]) {
			<-request.Context().Done()
			return nil, request.Context().Err()
		}
		request.Body = io.NopCloser(bytes.NewReader(body))
	}
	return f.machine.RoundTrip(request)
}

func TestRunThatLosesTheMarkerDoesNotTrustItsOwnRecord(t *testing.T) {
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		const format = "id," + testHeader + "%s,F0-1,F0-7,USD,100\n"
		winner, loser := newMachine(t, c), newMachine(t, c)
		loser.delays = [][2]time.Duration{{10 * time.Second, 0}}
		var runs sync.WaitGroup
		runs.Go(func() { _, _ = loser.payFile(t.Context(), "suppliers", fmt.Sprintf(format, "INV-01")) })
		winner.expectError("suppliers", fmt.Sprintf(format, "INV-1"), "")
		runs.Wait()
		loser.expectError("suppliers", fmt.Sprintf(format, "INV-01"), "--new-rows 1")
	})
}

func TestEditedPaymentIsFoundAmongManyEqualRows(t *testing.T) {
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		formatFile := func(amount int) string {
			text := "reference," + testHeader
			for number := 1040; number > 1000; number-- {
				text += fmt.Sprintf("%d,F0-1,F0-7,USD,%d\n", number, amount)
			}
			return text
		}
		newMachine(t, c).expectError("fees", formatFile(30_000_000), "") // the funds cover 3 rows
		other := newMachine(t, c)
		other.options.MaxNewRows = 40
		other.expectError("fees", formatFile(10), "already paid")
	})
}

func TestDatedFileOfUUIDsThatLostRowsNeedsItsCount(t *testing.T) {
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		const row = "%032d,1999-12-01,F0-1,F0-7,USD,100000001\n"
		cut := "id,date," + testHeader + fmt.Sprintf(row, 1)
		newMachine(t, c).expectError("", cut+fmt.Sprintf(row, 2), "")
		newMachine(t, c).expectError("", cut, "--control-count 1")
	})
}
