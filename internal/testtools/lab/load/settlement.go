package load

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/workload"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// settlementCase is a few transactions between two firms that probe one rule. It ends with the first error.
type settlementCase struct {
	driver        *Driver
	source        *rand.ChaCha8
	first, second int // firms
}

type probeFunc func(*settlementCase, context.Context) error

// RunSettlements runs the cases of load.settlements_per_s, and returns once each has its outcomes. The plan's
// settlement agent must have been appointed.
func (d *Driver) RunSettlements(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	probes := []probeFunc{(*settlementCase).probeReturns, (*settlementCase).probeGroups, (*settlementCase).probeFunding}
	pendingProbes := []probeFunc{(*settlementCase).probeReservation, (*settlementCase).probeQueue}
	seed, firmCount := d.plan.Scenario.DeriveSeed("settlements"), len(d.plan.Secrets.Firms)
	for index := range d.plan.Workload.CountSettlementCases(d.plan.Schedule.End) {
		if !d.clock.SleepUntil(ctx, time.Duration(float64(index)/d.plan.Scenario.Load.SettlementsPerSecond*float64(time.Second))) {
			return
		}
		for series, probe := range []probeFunc{probes[index%len(probes)], pendingProbes[index%len(pendingProbes)]} {
			caseSeed := seed
			binary.BigEndian.PutUint32(caseSeed[:], uint32(index))
			caseSeed[len(caseSeed)-1] += byte(series)
			c := &settlementCase{driver: d, source: rand.NewChaCha8(caseSeed)}
			c.first = rand.New(c.source).IntN(firmCount)
			c.second = (c.first + 1 + rand.New(c.source).IntN(max(firmCount-1, 1))) % firmCount
			group.Go(func() {
				if err := probe(c, ctx); err != nil {
					d.recorder.RecordFailure("settlement case %d: %v", index, err)
				}
			})
		}
	}
}

func (c *settlementCase) drawTransfer() protocol.Transfer {
	return workload.DrawSettlementTransfer(c.source, c.first, c.second, 0)
}

func (c *settlementCase) getExpiry() protocol.Time {
	return protocol.Time(time.Now().Add(c.driver.plan.Scenario.Load.Expiry.Duration()).UnixMilli())
}

func (c *settlementCase) buildTransaction(firm int, transfers ...protocol.Transfer) *protocol.Transaction {
	return &protocol.Transaction{Firm: protocol.FirmID(firm), Expiry: c.getExpiry(), Transfers: transfers}
}

// send signs transactions, and submits them concurrently. It returns the outcomes of the first.
func (c *settlementCase) send(ctx context.Context, transactions ...*protocol.Transaction) ([]client.Outcome, error) {
	d, outcomes, errs := c.driver, make([][]client.Outcome, len(transactions)), make([]error, len(transactions))
	var group sync.WaitGroup
	for index, transaction := range transactions {
		group.Go(func() {
			if errs[index] = transaction.Sign(d.plan.Network, d.plan.Secrets.Firms[transaction.Firm].Payment); errs[index] == nil {
				outcomes[index], errs[index] = d.submitRecorded(ctx, transaction)
			}
		})
	}
	group.Wait()
	return outcomes[0], errors.Join(errs...)
}

// probeReturns pays, and then sends three returns of which the original covers two.
func (c *settlementCase) probeReturns(ctx context.Context) error {
	original := c.drawTransfer()
	outcomes, err := c.send(ctx, c.buildTransaction(c.first, original))
	if err != nil || outcomes[0].Status != client.StatusSettled {
		return err
	}
	d, path := c.driver, fmt.Sprintf("/v1/transfers/%d/%s/proof", c.first, original.ID)
	var proven client.ProvenEntry
	for {
		if err = d.get(ctx, d.drawValidator(), path, buildMinHeightQuery(outcomes[0].Position.Height), &proven, d.timeout); err == nil {
			break
		}
		if !history.Sleep(ctx, pollInterval) {
			return fmt.Errorf("read the proof of the original: %w", err)
		}
	}
	returns := make([]*protocol.Transaction, 3)
	for index := range returns {
		returns[index] = c.buildTransaction(c.second, protocol.NewReturn(c.drawTransfer().ID, &original, original.Amount*2/5, nil))
		returns[index].Attachments = &protocol.Attachments{Originals: []protocol.OriginalProof{protocol.NewOriginalProof(&proven.Header, &proven.Entry)}}
	}
	_, err = c.send(ctx, returns...)
	return err
}

// probeGroups sends four exchanges: an ordinary one, one whose second leg lacks funds, one with a forged approval, and
// one that races a plain transfer for the ID of its second leg.
func (c *settlementCase) probeGroups(ctx context.Context) error {
	const unfundedIndex, forgedIndex, racedIndex = 1, 2, 3
	plan := c.driver.plan
	var transactions []*protocol.Transaction
	for index := range racedIndex + 1 {
		group := protocol.Group{Expiry: c.getExpiry(), Legs: []protocol.Transfer{c.drawTransfer(), workload.DrawSettlementTransfer(c.source, c.second, c.first, 1)}}
		if index == unfundedIndex {
			group.Legs[1].Amount = math.MaxInt32
		}
		approval, err := group.Approve(plan.Network, protocol.FirmID(c.second), plan.Secrets.Firms[c.second].Payment)
		if err != nil {
			return err
		}
		if index == forgedIndex {
			approval.Signature[32] ^= 1
		}
		transaction, err := group.BuildTransaction(plan.Network, protocol.FirmID(c.first), []protocol.Approval{approval})
		if err != nil {
			return err
		}
		if transactions = append(transactions, transaction); index == racedIndex {
			transactions = append(transactions, c.buildTransaction(c.second, group.Legs[1]))
		}
	}
	_, err := c.send(ctx, transactions...)
	return err
}

// probeFunding sends funding above the limit, funding within it, and defunding, each to two validators.
func (c *settlementCase) probeFunding(ctx context.Context) error {
	excessive, deposit, withdrawal := c.drawTransfer(), c.drawTransfer(), c.drawTransfer()
	transfers := []protocol.Transfer{
		protocol.NewFunding(excessive.ID, excessive.Credit, excessive.Currency, workload.MaxSettlementAmount+1, nil),
		protocol.NewFunding(deposit.ID, deposit.Credit, deposit.Currency, deposit.Amount, []byte("deposit")),
		protocol.NewDefunding(withdrawal.ID, withdrawal.Debit, withdrawal.Currency, withdrawal.Amount, nil),
	}
	transaction := c.buildTransaction(0, transfers...)
	_, err := c.send(ctx, transaction, new(*transaction))
	return err
}

func isUnresolved(outcome client.Outcome) bool {
	finalCodes := []client.Code{client.CodeIDConflict, client.CodeGroupConflict, client.CodeInvalidSignature}
	return !outcome.HasPosition() && outcome.Status != client.StatusExpired && !slices.Contains(finalCodes, outcome.Code)
}

// submitRecorded submits a transaction that the seed does not give until each entry has a final outcome, and records
// those with a position.
func (d *Driver) submitRecorded(ctx context.Context, transaction *protocol.Transaction) ([]client.Outcome, error) {
	outcomes := make([]client.Outcome, transaction.EntryCount())
	for {
		attemptContext, cancel := context.WithTimeout(ctx, d.timeout+responseAllowance)
		err := d.endpoints[d.drawValidator()].Submit(attemptContext, [][]byte{transaction.Encoded}, client.SubmitOptions{Wait: d.timeout}, func(outcome client.Outcome) {
			if outcome.TransferIndex < 0 || outcome.TransferIndex >= len(outcomes) || !isUnresolved(outcomes[outcome.TransferIndex]) {
				return
			}
			if outcomes[outcome.TransferIndex] = outcome; outcome.HasPosition() {
				d.finishExchange(history.Exchange{}, outcome.Position.Height, nil)
				operation := history.Operation{Encoded: transaction.Encoded, EntryIndex: outcome.TransferIndex, Position: outcome.Position, Result: outcome.Result}
				d.recorder.Record(func(chunk *history.Chunk) { chunk.Operations = append(chunk.Operations, operation) })
			}
		})
		cancel()
		index := slices.IndexFunc(outcomes, isUnresolved)
		if index < 0 {
			return outcomes, nil
		}
		if !history.Sleep(ctx, pollInterval) {
			return nil, fmt.Errorf("entry %d has no final outcome, but %s %s: %w", index, outcomes[index].Status, outcomes[index].Detail, errors.Join(err, ctx.Err()))
		}
	}
}
