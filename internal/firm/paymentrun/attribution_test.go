package paymentrun

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/paymentcsv"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func listEarlierFlags(results []paymentcsv.Result) (flags []bool) {
	for _, result := range results {
		flags = append(flags, result.IsEarlier)
	}
	return flags
}

func TestRowsBelongToTheRunWhoseTransactionPaidThem(t *testing.T) {
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		const text = testHeader + "F0-1,F0-7,USD,1\nF0-1,F0-7,USD,2\nF0-1,F0-7,USD,3\nF0-1,F0-7,USD,4\n"
		first, second := newMachine(t, c), newMachine(t, c)
		first.delays, second.delays = [][2]time.Duration{{}, {15 * time.Second, 0}}, [][2]time.Duration{{}, {time.Minute, 0}}
		var runs sync.WaitGroup
		defer runs.Wait()
		runs.Go(func() {
			time.Sleep(4 * time.Second)
			ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
			defer cancel()
			runs.Go(func() {
				time.Sleep(4 * time.Second)
				newMachine(t, c).send(readBatch(text).Rows[2].Transfer)
			})
			_, _ = second.payFile(ctx, "suppliers", text) // it is interrupted after its marker
			time.Sleep(time.Minute)
		})
		actual, expected := listEarlierFlags(require.Value(first.payFile(t.Context(), "suppliers", text))), []bool{false, false, true, false}
		if !slices.Equal(actual, expected) || second.submissionCount.Load() < 2 {
			t.Errorf("IsEarlier is %v after %d submissions of the second run, expected %v after its marker and rows", actual, second.submissionCount.Load(), expected)
		}
	})
}

func TestRowOfTwoDifferentFilesOfUUIDsIsCountedOnce(t *testing.T) {
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		const row = "%032d,F0-1,F0-7,USD,100\n"
		text, first := "id,"+testHeader+fmt.Sprintf(row, 1), newMachine(t, c)
		first.delays = [][2]time.Duration{{}, {15 * time.Second, 0}}
		var runs sync.WaitGroup
		defer runs.Wait()
		runs.Go(func() {
			time.Sleep(4 * time.Second)
			if flags := listEarlierFlags(require.Value(newMachine(t, c).payFile(t.Context(), "", text+fmt.Sprintf(row, 2)))); slices.Contains(flags, true) {
				t.Errorf("the run that paid both rows has IsEarlier %v, expected false", flags)
			}
		})
		if results := require.Value(first.payFile(t.Context(), "", text)); !results[0].IsEarlier {
			t.Errorf("the delayed run has the result %+v, expected IsEarlier", results[0])
		}
	})
}

func TestRunsThatSignAtTheSameTimeCountEachPaymentOnce(t *testing.T) {
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		var rows []string
		for number := range protocol.MaxTransactionTransfers + 1 {
			rows = append(rows, fmt.Sprintf("%032d,F0-1,F0-7,USD,1\n", number+1))
		}
		var runs sync.WaitGroup
		var countedRows atomic.Int64
		for _, rowCount := range []int{len(rows) - 1, len(rows)} {
			runs.Go(func() {
				for _, result := range require.Value(newMachine(t, c).payFile(t.Context(), "", "id,"+testHeader+strings.Join(rows[:rowCount], ""))) {
					if !result.IsEarlier {
						countedRows.Add(1)
					}
				}
			})
		}
		if runs.Wait(); countedRows.Load() != int64(len(rows)) {
			t.Errorf("the runs count %d payments, expected %d", countedRows.Load(), len(rows))
		}
	})
}

func TestLaggingValidatorDoesNotHideAnOverlappingRun(t *testing.T) {
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		const text = testHeader + "F0-1,F0-7,USD,1\n"
		first, second := newMachine(t, c), newMachine(t, c)
		first.delays = [][2]time.Duration{{}, {15 * time.Second, 0}}
		// Once laggingHeight is set, a validator at that height answers each lookup whose min_height allows it.
		var laggingHeight atomic.Uint64
		first.options.Client.HTTPClient = &http.Client{Transport: historyInterceptor{first, "/lookup", func(request *http.Request) (*http.Response, error) {
			minHeight, _ := strconv.ParseUint(request.URL.Query().Get("min_height"), 10, 64) // 0 without the parameter
			if height := laggingHeight.Load(); height == 0 || minHeight > height {
				return nil, nil
			}
			recorder := httptest.NewRecorder()
			fmt.Fprintf(recorder, `{"height":%d,"transfers":[]}`, laggingHeight.Load())
			return recorder.Result(), nil
		}}}
		var runs sync.WaitGroup
		defer runs.Wait()
		runs.Go(func() {
			time.Sleep(4 * time.Second)
			run := require.Value(New(readBatch(text), second.options))
			defer run.Close()
			laggingHeight.Store(require.Value(run.reader.GetStatus(t.Context())).Height)
			if require.Value(second.payFile(t.Context(), "suppliers", text))[0].IsEarlier {
				t.Error("the second run has IsEarlier, expected that it pays the row")
			}
		})
		if results := require.Value(first.payFile(t.Context(), "suppliers", text)); !results[0].IsEarlier {
			t.Errorf("the delayed run has the result %+v, expected IsEarlier", results[0])
		}
	})
}

// proofBlocker fails each request for a proof.
type proofBlocker struct{ http.RoundTripper }

func (p proofBlocker) RoundTrip(request *http.Request) (*http.Response, error) {
	if strings.HasSuffix(request.URL.Path, "/proof") {
		return nil, io.ErrUnexpectedEOF
	}
	return p.RoundTripper.RoundTrip(request)
}

func TestRunWithoutProofsSaysThatItsTotalIsUnconfirmed(t *testing.T) {
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		var progress strings.Builder
		m := newMachine(t, c)
		m.options.Client.HTTPClient, m.options.Client.ReadAttempts, m.options.Progress = &http.Client{Transport: proofBlocker{m}}, 2, &progress
		if m.expectError("", fmt.Sprintf("id,%s%032d,F0-1,F0-7,USD,1\n", testHeader, 1), ""); !strings.Contains(progress.String(), "their run is unknown") {
			t.Errorf("the run printed %q, expected that the run of its rows is unknown", progress.String())
		}
	})
}

func TestRunWithoutProofsDoesNotCountTheRowOfAnotherRun(t *testing.T) {
	nodetest.Run(t, 1, nil, func(f *testing.T, c *nodetest.Cluster) {
		const row = "%032d,F0-1,F0-7,USD,100\n"
		text, first := "id,"+testHeader+fmt.Sprintf(row, 1), newMachine(f, c)
		first.delays = [][2]time.Duration{{}, {15 * time.Second, 0}}
		first.options.Client.HTTPClient, first.options.Client.ReadAttempts = &http.Client{Transport: proofBlocker{first}}, 2
		var runs sync.WaitGroup
		runs.Go(func() {
			time.Sleep(4 * time.Second)
			if require.Value(newMachine(f, c).payFile(f.Context(), "", text+fmt.Sprintf(row, 2)))[0].IsEarlier {
				f.Error("the second run has IsEarlier, expected that it pays the row")
			}
		})
		if result := require.Value(first.payFile(f.Context(), "", text))[0]; !result.IsRunUnknown || result.Status != client.StatusSettled {
			f.Errorf("the delayed run has %+v, which the second run paid, expected a settled row with IsRunUnknown", result)
		}
		runs.Wait()
	})
}

// proofInterrupter calls interrupt before each request for a proof, and sends the request after delay.
type proofInterrupter struct {
	http.RoundTripper
	interrupt func()
	delay     time.Duration
}

func (p proofInterrupter) RoundTrip(request *http.Request) (*http.Response, error) {
	if strings.HasSuffix(request.URL.Path, "/proof") {
		p.interrupt()
		time.Sleep(p.delay)
		if err := request.Context().Err(); err != nil {
			return nil, err
		}
	}
	return p.RoundTripper.RoundTrip(request)
}

func TestInterruptedRunStillAttributesItsRows(t *testing.T) {
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		ctx, interrupt := context.WithCancel(t.Context())
		defer interrupt()
		m := newMachine(t, c)
		m.options.Client.HTTPClient = &http.Client{Transport: proofInterrupter{m, interrupt, 100 * time.Millisecond}}
		result := require.Value(m.payFile(ctx, "", fmt.Sprintf("id,%s%032d,F0-1,F0-7,USD,1\n", testHeader, 1)))[0]
		if ctx.Err() == nil || result.IsRunUnknown || result.IsEarlier {
			t.Errorf("the run has %+v and context error %v, expected its own row after an interruption", result, ctx.Err())
		}
	})
}

func TestProofCancellationLeavesTheRunOfASettledRowUnknown(t *testing.T) {
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		m, cancellation := newMachine(t, c), make(chan struct{})
		m.options.Client.HTTPClient = &http.Client{Transport: proofInterrupter{m, sync.OnceFunc(func() { close(cancellation) }), 100 * time.Millisecond}}
		file := require.Value(paymentcsv.Read(strings.NewReader(fmt.Sprintf("id,%s%032d,F0-1,F0-7,USD,1\n", testHeader, 1)), paymentcsv.Options{}))
		run := require.Value(New(file, m.options))
		defer run.Close()
		run.ProofCancellation = cancellation
		if err := errors.Join(run.Prepare(t.Context()), run.Send(t.Context())); err != nil || run.Results[0].Status != client.StatusSettled || !run.Results[0].IsRunUnknown {
			t.Errorf("the run has %+v and error %v, expected a settled row with IsRunUnknown", run.Results[0], err)
		}
	})
}

func TestInterruptedRunReadsProofsWhileTheyArrive(t *testing.T) {
	for delay, isUnknownExpected := range map[time.Duration]bool{attributionGracePeriod * 3 / 4: false, attributionGracePeriod * 5 / 4: true} {
		nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
			ctx, interrupt := context.WithCancel(t.Context())
			defer interrupt()
			const row = "%032d,F0-1,F0-7,USD,100\n"
			text, first := "id,"+testHeader+fmt.Sprintf(row, 1), newMachine(t, c)
			first.delays = [][2]time.Duration{{}, {15 * time.Second, 0}}
			first.options.Client.HTTPClient = &http.Client{Transport: proofInterrupter{first, interrupt, delay}}
			// A row that another run paid takes two consecutive requests for a proof.
			var runs sync.WaitGroup
			defer runs.Wait()
			runs.Go(func() {
				time.Sleep(4 * time.Second)
				require.Value(newMachine(t, c).payFile(t.Context(), "", text+fmt.Sprintf(row, 2)))
			})
			if result := require.Value(first.payFile(ctx, "", text))[0]; result.IsRunUnknown != isUnknownExpected || result.IsEarlier == isUnknownExpected {
				t.Errorf("with a delay of %s the run has %+v, expected IsRunUnknown %t", delay, result, isUnknownExpected)
			}
		})
	}
}

// Every proof arrives within attributionGracePeriod, but three rounds of concurrentLookups proofs outlast maxAttributionDelay.
func TestInterruptedRunCountsAllOfItsPayments(t *testing.T) {
	var violation error
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		ctx, interrupt := context.WithCancel(t.Context())
		defer interrupt()
		m, text := newMachine(t, c), []byte("id,"+testHeader)
		m.options.Client.HTTPClient = &http.Client{Transport: proofInterrupter{m, func() { time.AfterFunc(time.Millisecond, interrupt) }, attributionGracePeriod * 9 / 10}}
		for index := range 2*concurrentLookups*protocol.MaxTransactionTransfers + 1 {
			text = fmt.Appendf(text, "%032d,F0-1,F0-7,USD,1\n", index+1)
		}
		results, unknownCount := require.Value(m.payFile(ctx, "", string(text))), 0
		for _, result := range results {
			if result.Status != client.StatusSettled || result.IsEarlier {
				t.Fatalf("the only run has %+v, expected a settled row that is not earlier", result)
			}
			if result.IsRunUnknown {
				unknownCount++
			}
		}
		if unknownCount > 0 {
			violation = fmt.Errorf("%d of the only run's %d payments have IsRunUnknown, although no request failed", unknownCount, len(results))
		}
	})
	require.ExpectFailure(t, "files-interrupted-run-total-too-low", violation)
}

func TestResultsAreFinalWhileLaterRowsAreInFlight(t *testing.T) {
	for name, rowFormat := range map[string]string{"UUIDs": "%032d,F0-1,F0-7,USD,1\n", "keys": "key%d,F0-1,F0-7,USD,1\n"} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
				m, text := newMachine(t, c), []byte("id,"+testHeader)
				for index := range rowsPerRequest + 1 {
					text = fmt.Appendf(text, rowFormat, index+1)
				}
				// The last row's request hangs, and each proof takes too long for an interrupted run.
				m.options.Client.HTTPClient = &http.Client{Transport: lastRowBlocker{proofInterrupter{m, func() {}, 2 * attributionGracePeriod}, m}}
				run := require.Value(New(readBatch(string(text)), m.options))
				defer run.Close()
				require.NoError(t, run.Prepare(t.Context()))
				var finalResults []paymentcsv.Result
				run.OnFinalResults = func(rowCount int) { finalResults = slices.Clone(run.Results[:rowCount]) }
				ctx, cancel := context.WithTimeout(t.Context(), testExpiry*3/4)
				defer cancel()
				_ = run.Send(ctx)
				isOpen := func(result paymentcsv.Result) bool {
					return result.Status != client.StatusSettled || result.IsRunUnknown
				}
				if !slices.Equal(finalResults, run.Results[:rowsPerRequest]) || slices.ContainsFunc(finalResults, isOpen) {
					t.Errorf("%d results were reported, and the first is now %+v, expected %d settled by this run", len(finalResults), run.Results[0], rowsPerRequest)
				}
			})
		})
	}
}

// lastRowBlocker holds each small submission that follows the marker.
type lastRowBlocker struct {
	http.RoundTripper
	machine *machine
}

func (b lastRowBlocker) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == "/v1/transactions" && request.ContentLength < 1000 && b.machine.submissionCount.Load() > 0 {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	return b.RoundTripper.RoundTrip(request)
}

// A container runtime sends SIGKILL 10 s after SIGTERM by default, and the results must be written before that.
func TestArrivingProofsLeaveTimeToWriteTheResults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		proofArrivals := make(chan struct{}, 1)
		go func() {
			for {
				select {
				case <-t.Context().Done():
					return
				case <-time.After(100 * time.Millisecond):
					select {
					case proofArrivals <- struct{}{}:
					default:
					}
				}
			}
		}()
		for rowCount, expectedDelay := range map[int]time.Duration{1: 5 * time.Second, 1_000_000: 5 * time.Second, 2_500_000: 4 * time.Second, paymentcsv.MaxRows: 0} {
			start := time.Now()
			waitWhileProofsArrive(t.Context(), proofArrivals, rowCount)
			if delay := time.Since(start); delay != expectedDelay {
				t.Errorf("the proofs delayed %d results by %s, expected %s", rowCount, delay, expectedDelay)
			}
		}
	})
}
