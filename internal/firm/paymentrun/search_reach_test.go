package paymentrun

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/paymentcsv"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
)

func TestRejectedRowsDoNotExhaustTheSearch(t *testing.T) {
	formatRows := func(debit string, first, last int) string {
		var text strings.Builder
		for amount := first; amount <= last; amount++ {
			fmt.Fprintf(&text, "%s,F0-7,USD,%d\n", debit, amount)
		}
		return text.String()
	}
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		m, other := newMachine(t, c), newMachine(t, c)
		m.expectError("suppliers", testHeader+formatRows("F0-500", 1, 20_000), "")
		m.expectError("other", testHeader+formatRows("F0-1", 1, 7000), "")
		other.options.MaxNewRows = 1
		other.expectError("suppliers", testHeader+formatRows("F0-500", 2, 20_001), "")
	})
}

func TestOldRetryOfAnUnmarkedBatchIsFound(t *testing.T) {
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		m, transfer := newMachine(t, c), readBatch(testHeader + "F0-1,F0-7,USD,100000001\n").Rows[0].Transfer
		m.send(transfer)
		m.expectError("funding", testHeader+"F0-2,F0-1,USD,1000\n", "")
		transfer.ID = paymentcsv.DeriveRetryID(transfer.ID)
		m.send(transfer)
		time.Sleep(40 * nodetest.RoundInterval)
		m.sendOtherPayments()
		m.expectError("suppliers", testHeader+"F0-1,F0-7,USD,200\n", "already paid")
		m.expectError("new suppliers", testHeader+"F0-1,F0-7,USD,200\n", "")
	})
}

// Until the first row of commit ec07d0b arrives, the ledger and the machine are exactly as for a new batch.
func TestUnmarkedBatchInFlightIsNotPaidAgain(t *testing.T) {
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		m := newMachine(t, c)
		_, _ = m.payFile(t.Context(), "suppliers", testHeader+"F0-1,F0-7,USD,200\n")
		m.send(readBatch(testHeader + "F0-1,F0-7,USD,100\n").Rows[0].Transfer)
		var violation error
		if count := m.countPayments(7); count > 1 {
			violation = fmt.Errorf("the row was paid %d times", count)
		}
		require.ExpectFailure(t, "unmarked-batch-fully-edited", violation)
	})
}
