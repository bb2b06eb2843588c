package paymentrun

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/paymentcsv"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
)

// payCountedFile is payFile of the batch "suppliers" with --control-count 1.
func (m *machine) payCountedFile(text string) error {
	file := require.Value(paymentcsv.Read(strings.NewReader(text), paymentcsv.Options{BatchName: "suppliers", ControlCount: 1, Now: time.Now()}))
	run := require.Value(New(file, m.options))
	defer run.Close()
	if err := run.Prepare(m.t.Context()); err != nil {
		return err
	}
	return run.Send(m.t.Context())
}

func TestNoRowIsPaidAfterARunThatDeletedIt(t *testing.T) {
	for name, delays := range map[string][][2]time.Duration{
		"suspended after its marker": {{0, 45 * time.Second}},
		"with the row in flight":     {{}, {15 * time.Second, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
				const kept = testHeader + "F0-2,F0-8,USD,80\n"
				const whole = kept + "F0-1,F0-7,USD,100000001\n"
				m, retrier := newMachine(t, c), newMachine(t, c)
				m.expectError("suppliers", whole, "")
				m.expectError("funding", testHeader+"F0-2,F0-1,USD,1000\n", "")
				retrier.delays, retrier.options.ShouldRetryRejected = delays, true
				var runs sync.WaitGroup
				runs.Go(func() { _, _ = retrier.payFile(t.Context(), "suppliers", whole) })
				time.Sleep(8 * time.Second)
				err := m.payCountedFile(kept)
				runs.Wait()
				time.Sleep(2 * testExpiry)
				if count := m.countPayments(7); (err == nil) != (count == 0) {
					t.Errorf("the changed file has error %v, and its deleted row was paid %d times", err, count)
				}
			})
		})
	}
}

func TestDeletedPaidRowIsFoundWithoutTheRecord(t *testing.T) {
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		newMachine(t, c).expectError("suppliers", formatInvoices(100), "")
		if err := newMachine(t, c).payCountedFile(testHeader + "F0-1,F0-8,USD,80\n"); !strings.Contains(fmt.Sprint(err), "the paid row was deleted") {
			t.Errorf("the run has error %v, expected one that names the deleted row", err)
		}
	})
}

func TestEditedReferenceAmongEqualRowsWaitsForRowsInFlight(t *testing.T) {
	const format = "reference," + testHeader + "%s,F0-1,F0-7,USD,100\n%s,F0-1,F0-7,USD,100\n"
	for _, isEdited := range []bool{false, true} {
		nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
			first, text := newMachine(t, c), fmt.Sprintf(format, "A", "B")
			first.options.Client.HTTPClient = &http.Client{Transport: markerFilter{first}}
			ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
			defer cancel()
			_, _ = first.payFile(ctx, "suppliers", text)
			startTime := time.Now()
			if isEdited {
				text = fmt.Sprintf(format, "C", "B") // B now has the ID that the first run gave to A
			}
			newMachine(t, c).expectError("suppliers", text, "")
			if elapsed := time.Since(startTime); (elapsed > testExpiry/2) != isEdited {
				t.Errorf("with isEdited %t, the run took %s, expected a wait only after an edit", isEdited, elapsed)
			}
		})
	}
}

func TestSuspendedRunStopsAfterAnEditOfReferences(t *testing.T) {
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		const format = "reference," + testHeader + "%s,F0-1,F0-7,USD,100\nB,F0-1,F0-7,USD,100\n"
		first := newMachine(t, c)
		first.delays = [][2]time.Duration{{0, 45 * time.Second}}
		var runs sync.WaitGroup
		var err error
		runs.Go(func() { _, err = first.payFile(t.Context(), "suppliers", fmt.Sprintf(format, "A")) })
		time.Sleep(8 * time.Second)
		newMachine(t, c).expectError("suppliers", fmt.Sprintf(format, "C"), "")
		if runs.Wait(); !strings.Contains(fmt.Sprint(err), errOtherRunStarted.Error()) {
			t.Errorf("the suspended run has error %v, expected %v", err, errOtherRunStarted)
		}
	})
}

func TestNewSetOfUUIDsIsPaidOnceConfirmed(t *testing.T) {
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		const header, row = "id," + testHeader, "%032d,F0-1,F0-7,USD,100\n"
		m, whole := newMachine(t, c), fmt.Sprintf(header+row+row, 1, 2)
		m.expectError("", fmt.Sprintf(header+row, 1), "")
		m.expectError("", whole, "--new-rows 1")
		m.options.MaxNewRows = 1
		m.expectError("", whole, "")
		m.options.MaxNewRows = 0
		m.expectError("", fmt.Sprintf(header+row, 2), "") // a new set without a new row
		if count := m.countPayments(7); count != 2 {
			t.Errorf("the rows were paid %d times, expected 2", count)
		}
	})
}
