package nodetest

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// defaultLoadInterval does not divide the round interval, so submissions fall on every part of a round.
	defaultLoadInterval = 97 * time.Millisecond
	// outcomeTimeout ends the retries of one payment.
	outcomeTimeout = 5 * time.Minute
)

// Load describes payments that are submitted on a schedule, whatever the earlier outcomes.
type Load struct {
	Duration time.Duration
	// Interval is the time between two payments; 0 gives about 10 a second.
	Interval time.Duration
	// Validators get the payments in turn. A payment whose request fails goes to the next one.
	Validators []protocol.ValidatorID
	// Lifetimes are used in turn, as the time from submission to expiry. The default is an hour.
	Lifetimes []time.Duration
	// Each payment has TransferCount transfers, or one, with references of ReferenceBytes.
	TransferCount, ReferenceBytes int
	// IsRefusalFinal disables the retry after a retryable refusal.
	IsRefusalFinal bool
}

// Payment is one transaction of a Load, with the last outcome of its first transfer.
type Payment struct {
	client.Outcome
	Expiry              protocol.Time
	SubmitTime, EndTime time.Time
}

// SignPayment returns a transaction with new IDs. Each firm signs in turn.
func (c *Cluster) SignPayment(expiry time.Time, transferCount, referenceBytes int) *protocol.Transaction {
	number, firmCount := c.lastID.Add(1), uint64(len(c.Secrets.Firms))
	payer, payee := protocol.FirmID(number%firmCount), protocol.FirmID((number+1)%firmCount)
	transaction := &protocol.Transaction{Firm: payer, Expiry: protocol.Time(expiry.UnixMilli())}
	for index := range transferCount {
		id := protocol.TransferID{byte(index)}
		binary.BigEndian.PutUint64(id[8:], number)
		transaction.Transfers = append(transaction.Transfers, protocol.Transfer{
			ID: id, Debit: protocol.NewAccountID(payer, 0), Credit: protocol.NewAccountID(payee, 0),
			Currency: devnet.Currency, Amount: 1, Reference: make([]byte, referenceBytes),
		})
	}
	if err := transaction.Sign(c.Network, signature.NewSigner(c.Secrets.Firms[payer].Payment)); err != nil {
		c.t.Error(err)
	}
	return transaction
}

// StartLoad returns a function that waits until every payment of load has ended, and returns them.
func (c *Cluster) StartLoad(load Load) (waitForPayments func() []Payment) {
	interval, lifetimes := cmp.Or(load.Interval, defaultLoadInterval), load.Lifetimes
	if lifetimes == nil {
		lifetimes = []time.Duration{time.Hour}
	}
	payments := make([]Payment, load.Duration/interval)
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		for index := 0; index < len(payments) && ctx.Err() == nil; index++ {
			transaction := c.SignPayment(time.Now().Add(lifetimes[index%len(lifetimes)]), max(load.TransferCount, 1), load.ReferenceBytes)
			group.Go(func() { payments[index] = c.submitPayment(ctx, &load, index, transaction) })
			time.Sleep(interval)
		}
	})
	c.t.Cleanup(func() {
		cancel()
		group.Wait()
	})
	return func() []Payment {
		group.Wait()
		return payments
	}
}

func (c *Cluster) submitPayment(ctx context.Context, load *Load, validatorIndex int, transaction *protocol.Transaction) Payment {
	payment := Payment{Outcome: client.Outcome{Status: client.StatusPending}, Expiry: transaction.Expiry, SubmitTime: time.Now()}
	for ctx.Err() == nil && time.Since(payment.SubmitTime) < outcomeTimeout {
		endpoint := c.Endpoints[load.Validators[validatorIndex%len(load.Validators)]]
		err := endpoint.Submit(ctx, [][]byte{transaction.Encoded}, client.SubmitOptions{Wait: time.Minute}, func(outcome client.Outcome) {
			if outcome.TransferIndex == 0 {
				payment.Outcome = outcome
			}
		})
		if code := client.GetCode(err); code != "" {
			payment.Status, payment.Code = client.StatusRefused, code
		} else if err != nil {
			validatorIndex++
		}
		if payment.Status == client.StatusRefused && payment.Code.IsRetryable() && !load.IsRefusalFinal {
			time.Sleep(time.Second)
		} else if payment.Status != client.StatusPending {
			break
		} else {
			time.Sleep(pollInterval)
		}
	}
	payment.EndTime = time.Now()
	return payment
}

// RequireSettled fails the test unless every payment has settled, and returns the p99 of their latencies.
func RequireSettled(t *testing.T, payments []Payment) time.Duration {
	t.Helper()
	latencies := make([]time.Duration, len(payments))
	for index, payment := range payments {
		if payment.Status != client.StatusSettled {
			t.Fatalf("payment %d of %d has outcome %+v, expected settled", index, len(payments), payment.Outcome)
		}
		latencies[index] = payment.EndTime.Sub(payment.SubmitTime)
	}
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100]
}
