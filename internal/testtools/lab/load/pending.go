package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/workload"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// unfundedAmount exceeds the balance of every settlement account.
const unfundedAmount protocol.Amount = 1 << 30

func (c *settlementCase) drawPendingPayment(payer, payee int) protocol.Transfer {
	return workload.DrawSettlementTransfer(c.source, payer, payee, workload.PendingCurrencyIndex)
}

// drawDeadline returns a deadline in a few rounds, and a time for the attempts to end the transfer, which may be after it.
func (c *settlementCase) drawDeadline() (deadline protocol.Time, attemptTime time.Time) {
	duration := time.Second + 3*time.Duration(c.driver.plan.Genesis.Parameters.RoundIntervalMillis)*time.Millisecond
	return protocol.Time(time.Now().Add(duration).UnixMilli()), time.Now().Add(time.Duration(rand.New(c.source).Int64N(int64(duration) * 5 / 4)))
}

// probeReservation sends a reservation and a plain transfer that competes for its funds. A partial post then races a void and the deadline.
func (c *settlementCase) probeReservation(ctx context.Context) error {
	deadline, attemptTime := c.drawDeadline()
	reservation, competitor := protocol.NewReservation(c.drawPendingPayment(c.first, c.second), deadline, nil), c.drawPendingPayment(c.first, c.second)
	competitor.Debit, competitor.Credit = reservation.Debit, reservation.Credit
	outcomes, err := c.send(ctx, c.buildTransaction(c.first, reservation), c.buildTransaction(c.first, competitor))
	if err != nil || !outcomes[0].Result.IsPending() {
		return err
	}
	history.Sleep(ctx, time.Until(attemptTime))
	post, void := protocol.NewPost(c.drawTransfer().ID, &reservation, reservation.Amount/2, nil), protocol.NewVoid(c.drawTransfer().ID, &reservation)
	_, err = c.send(ctx, c.buildTransaction(c.second, post), c.buildTransaction(c.second, void))
	return errors.Join(err, c.driver.recordLedgerEnding(ctx, &reservation))
}

// probeQueue sends two payments that only offset each other, and one that nothing funds. A cancellation of that one then races its deadline.
func (c *settlementCase) probeQueue(ctx context.Context) error {
	deadline, attemptTime := c.drawDeadline()
	outbound, inbound, unfunded := c.drawPendingPayment(c.first, c.second), c.drawPendingPayment(c.second, c.first), c.drawPendingPayment(c.first, c.second)
	inbound.Debit, inbound.Credit = outbound.Credit, outbound.Debit
	outbound.Amount, inbound.Amount, unfunded.Amount = unfundedAmount, unfundedAmount, protocol.MaxQueuedAmount
	var queued []protocol.Transfer
	for _, payment := range []protocol.Transfer{unfunded, outbound, inbound} {
		transfer := protocol.NewQueueable(payment, deadline, protocol.PriorityLow)
		outcomes, err := c.send(ctx, c.buildTransaction(int(transfer.Debit.Firm()), transfer))
		if err != nil {
			return err
		} else if outcomes[0].Result.IsPending() {
			queued = append(queued, transfer)
		}
	}
	history.Sleep(ctx, time.Until(attemptTime))
	_, err := c.send(ctx, c.buildTransaction(c.first, protocol.NewCancellation(c.drawTransfer().ID, &unfunded)))
	for index := range queued {
		err = errors.Join(err, c.driver.recordLedgerEnding(ctx, &queued[index]))
	}
	return err
}

// recordLedgerEnding waits for the ending of pending, and records it if the ledger wrote it. Its sender records any other.
func (d *Driver) recordLedgerEnding(ctx context.Context, pending *protocol.Transfer) error {
	var ending client.TransferRecord
	for {
		err := d.get(ctx, d.drawValidator(), fmt.Sprintf("/v1/transfers/%d/%s/ending", pending.Debit.Firm(), pending.ID), nil, &ending, d.timeout)
		if err == nil {
			break
		} else if !history.Sleep(ctx, pollInterval) {
			return fmt.Errorf("read the ending of %s %s: %w", pending.Kind, pending.ID, err)
		}
	}
	if ending.Transfer != nil && ending.Transfer.Kind.IsLedgerEnding() {
		d.finishExchange(history.Exchange{}, ending.Position.Height, nil)
		operation := history.Operation{LedgerEnding: ending.Transfer, Position: ending.Position, Result: ending.Result}
		d.recorder.Record(func(chunk *history.Chunk) { chunk.Operations = append(chunk.Operations, operation) })
	}
	return nil
}
