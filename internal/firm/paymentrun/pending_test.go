package paymentrun

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestDryRunDoesNotCountReservedFunds(t *testing.T) {
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		m, reserved := newMachine(t, c), readBatch(testHeader + "F0-1,F0-7,USD,100\n").Rows[0].Transfer
		reserved.ID[0]++
		m.send(protocol.NewReservation(reserved, protocol.Time(time.Now().Add(time.Hour).UnixMilli()), nil))
		m.options.IsDryRun = true
		for amount, isCovered := range map[protocol.Amount]bool{devnet.InitialBalance - 100: true, devnet.InitialBalance - 99: false} {
			run := require.Value(New(readBatch(fmt.Sprintf("%sF0-1,F0-8,USD,%d\n", testHeader, amount)), m.options))
			require.NoError(t, run.Prepare(t.Context()))
			if err := run.CheckFunds(t.Context()); (err == nil) != isCovered {
				t.Errorf("the dry run of %d has error %v, expected that the funds cover it: %t", amount, err, isCovered)
			}
			run.Close()
		}
	})
}

func TestIDOfAPendingTransferIsNotCalledPaid(t *testing.T) {
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		text := fmt.Sprintf("id,%s%032d,F0-1,F0-7,USD,%d\n", testHeader, 1, devnet.InitialBalance+1)
		m := newMachine(t, c)
		m.send(protocol.NewQueueable(readBatch(text).Rows[0].Transfer, protocol.Time(time.Now().Add(time.Hour).UnixMilli()), protocol.PriorityNormal))
		if _, err := m.payFile(t.Context(), "", text); !strings.Contains(fmt.Sprint(err), "result queued") || strings.Contains(fmt.Sprint(err), "already paid") {
			t.Errorf("the run has error %v, expected one that says that the ID is queued", err)
		}
	})
}
