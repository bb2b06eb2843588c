package client_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func newTransfers(count int) []protocol.Transfer {
	transfers := make([]protocol.Transfer, count)
	for index := range transfers {
		transfers[index] = testTransfer
		transfers[index].ID = client.NewTransferID()
	}
	return transfers
}

// sendEach calls Send for each transfer, one in each interval, and expects all to settle.
func (m *model) sendEach(transfers []protocol.Transfer, interval time.Duration) {
	var calls sync.WaitGroup
	for _, transfer := range transfers {
		calls.Go(func() {
			if outcome, err := m.client.Send(m.t.Context(), transfer); err != nil || outcome.ID != transfer.ID {
				m.t.Errorf("Send returned %+v, %v, expected that %s settles", outcome, err, transfer.ID)
			}
		})
		time.Sleep(interval)
	}
	calls.Wait()
}

func TestBusyCallerSharesSignatures(t *testing.T) {
	runModel(t, 1, func(t *testing.T, m *model) {
		m.sendEach(newTransfers(4000), time.Millisecond)
		expectAtMost(t, "signatures", m.signatureCount, 201)
		expectAtMost(t, "received transfers", m.receivedCount, 4000)
	})
}

func TestLonePaymentWaitsAtMost20Milliseconds(t *testing.T) {
	runModel(t, 1, func(t *testing.T, m *model) {
		for index, expectedDelay := range []time.Duration{0, 20 * time.Millisecond} {
			m.schedule(expectedDelay+modelRoundTrip+time.Duration(index+1)*time.Microsecond, func() {
				expectAtMost(t, "transfers still at the client", index+1-m.receivedCount, 0)
			})
		}
		m.sendEach(newTransfers(2), time.Microsecond)
	})
}

func TestBacklogSharesSignatures(t *testing.T) {
	runModel(t, 1, func(t *testing.T, m *model) {
		m.isHalted, m.validators[0].capacity = true, 1
		m.schedule(20*time.Second, func() { m.isHalted, m.validators[0].capacity, m.signatureCount = false, 0, 0 })
		m.sendEach(newTransfers(200), 100*time.Millisecond)
		expectAtMost(t, "signatures after the halt", m.signatureCount, 50)
	})
}

func TestCancellationChangesNoOtherOutcome(t *testing.T) {
	for _, isReachable := range []bool{true, false} {
		runModel(t, 1, func(t *testing.T, m *model) {
			m.validators[0].isUnreachable = !isReachable
			m.schedule(3*time.Second, func() { m.validators[0].isUnreachable = false })
			transfers := newTransfers(11)
			var others sync.WaitGroup
			others.Go(func() { m.sendEach(transfers[1:], time.Millisecond) })
			time.Sleep(5 * time.Millisecond)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			outcome, err := m.client.Send(ctx, transfers[0])
			others.Wait()
			_, isCertified := m.positions[transfers[0].ID]
			if errors.Is(err, client.ErrOutcomeUnknown) != isReachable || (outcome.Status == client.StatusRefused) == isReachable || isCertified != isReachable {
				t.Errorf("with isReachable %t, Send returned %+v, %v, and isCertified is %t", isReachable, outcome, err, isCertified)
			}
		})
	}
}

func TestSendInOrderKeepsEachAccountsOrderAcrossAFailover(t *testing.T) {
	runModel(t, 2, func(t *testing.T, m *model) {
		m.schedule(2500*time.Millisecond, func() { m.validators[0].isMute = true })
		transfers := newTransfers(1000)
		for index := range transfers {
			transfers[index].Debit, transfers[index].Reference = protocol.AccountID(10+index%2), make([]byte, 300)
		}
		transfers[7].Amount = 0
		reportCount := 0
		outcomes := require.Value(m.client.SendInOrder(t.Context(), transfers, func(int, client.Outcome) { reportCount++ }))
		if outcomes[7].Code != client.CodeInvalidAmount || reportCount != len(transfers) {
			t.Errorf("the invalid transfer is %+v, and %d outcomes were reported", outcomes[7], reportCount)
		}
		var previous [2]protocol.Position
		for index, outcome := range outcomes {
			last, position := &previous[index%2], outcome.Position
			if index == 7 {
				continue
			}
			if outcome.ID != transfers[index].ID || position.Height < last.Height || (position.Height == last.Height && position.Index <= last.Index) {
				t.Fatalf("transfer %d is %+v, expected a position after %v", index, outcome, *last)
			}
			*last = position
		}
	})
}

func TestTransferIDIsAVersion7UUID(t *testing.T) {
	runModel(t, 1, func(t *testing.T, _ *model) {
		// The clock starts at 2000-01-01, which is 0xdc6acfac00 ms.
		if id := client.NewTransferID().String(); id[:15] != "00dc6acf-ac00-7" || id[19] < '8' || id[19] > 'b' || id == client.NewTransferID().String() {
			t.Errorf("ID is %s, expected the time, version 7, variant 2 and random bits", id)
		}
	})
}
