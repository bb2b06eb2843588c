package connector

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	// commitInterval is the least time between two syncs of the audit log. The payments of one sync share a signature.
	commitInterval = 10 * time.Millisecond
	// transactionBodyBytes leaves room for a transaction's other fields.
	transactionBodyBytes = protocol.MaxTransactionBytes - 256
	balanceReadTimeout   = time.Second
	// conflictsPerResolver keeps the goroutines for a retried batch within its openPaymentBytes.
	conflictsPerResolver = 64
)

// scheduleCommit requires p.mutex.
func (p *payer) scheduleCommit(admitted *admission) {
	if p.uncommitted = append(p.uncommitted, admitted); len(p.uncommitted) == 1 {
		time.AfterFunc(time.Until(p.commitTime.Add(commitInterval)), p.commitAdmissions)
	}
}

// commitAdmissions sends payments once the audit log has them, so that no crash hides one from it or from a limit.
func (p *payer) commitAdmissions() {
	p.mutex.Lock()
	admissions := p.uncommitted
	p.uncommitted, p.commitTime = nil, time.Now()
	p.mutex.Unlock()
	var runs [][]*payment
	for _, admitted := range admissions {
		if err := p.auditLog.Sync(admitted.auditBatch); err != nil {
			p.failPayments(admitted, admitted.payments, newUnsentFailure(client.CodeUnavailable, "%v", err))
			continue
		}
		for _, sequence := range groupByDebitAccount(admitted.payments) {
			if countOwnPayments(admitted, sequence) == len(sequence) && countSharingPayments(sequence) == len(sequence) {
				runs = append(runs, sequence)
			} else if slices.ContainsFunc(sequence, func(next *payment) bool { return next.admission == admitted }) {
				go p.sendSequence(admitted, sequence)
			}
		}
	}
	p.sendRuns(runs)
}

func (p *payer) failPayments(admitted *admission, payments []*payment, failure outcome) {
	for _, failed := range payments {
		if failed.admission == admitted {
			p.finishPayment(failed, failure)
		}
	}
}

func groupByDebitAccount(payments []*payment) (sequences [][]*payment) {
	if len(payments) == 1 {
		return [][]*payment{payments}
	}
	indexes := make(map[protocol.AccountID]int)
	for _, next := range payments {
		index, exists := indexes[next.transfer.Debit]
		if !exists {
			index, sequences = len(sequences), append(sequences, nil)
			indexes[next.transfer.Debit] = index
		}
		sequences[index] = append(sequences[index], next)
	}
	return sequences
}

// countOwnPayments returns the length of the prefix of sequence that admitted started.
func countOwnPayments(admitted *admission, sequence []*payment) int {
	if index := slices.IndexFunc(sequence, func(next *payment) bool { return next.admission != admitted }); index >= 0 {
		return index
	}
	return len(sequence)
}

// countSharingPayments returns the length of the prefix of sequence that one transaction holds, which is at least 1.
func countSharingPayments(sequence []*payment) int {
	byteCount := 0
	for index, next := range sequence {
		byteCount += next.getEncodedBytes()
		if byteCount > transactionBodyBytes || index == protocol.MaxTransactionTransfers || next.transfer.Kind != protocol.TransferPlain {
			return max(index, 1)
		}
	}
	return len(sequence)
}

var transferOverheadBytes = len(codec.Encode(new(protocol.Transfer)))

func (p *payment) getEncodedBytes() int { return transferOverheadBytes + len(p.transfer.Reference) }

// sendSequence sends one request's payments from one account, so that they get the results of their order. The ledger
// orders only the transfers inside one transaction. So several transactions are sent together only while the
// account's funds cover all of them, and each other waits for the outcomes before it.
func (p *payer) sendSequence(admitted *admission, sequence []*payment) {
	for len(sequence) > 0 {
		count := 1
		if own := sequence[:countOwnPayments(admitted, sequence)]; len(own) > 0 {
			if count = countSharingPayments(own); count < len(own) {
				count = max(count, p.countFundedPayments(admitted, sequence, len(own)))
			}
			var runs [][]*payment
			for unsent := own[:count]; len(unsent) > 0; unsent = unsent[len(runs[len(runs)-1]):] {
				runs = append(runs, unsent[:countSharingPayments(unsent)])
			}
			p.sendRuns(runs)
		}
		for _, sent := range sequence[:count] {
			// Any other code is about that payment alone, and must not hold up the rest.
			if <-sent.done; sent.outcome.code == client.CodeUnavailable || sent.outcome.code == CodeEarlierPaymentPending {
				p.failPayments(admitted, sequence[count:], newUnsentFailure(CodeEarlierPaymentPending, "payment %s precedes this one, and has no outcome", sent.transfer.ID))
				return
			}
		}
		sequence = sequence[count:]
	}
}

// countFundedPayments returns the length, up to maxCount, of the prefix of sequence whose results do not depend on
// their order, even if this connector's other open payments from the account settle first.
func (p *payer) countFundedPayments(admitted *admission, sequence []*payment, maxCount int) int {
	debit := sequence[0].transfer.Debit
	ctx, cancel := context.WithTimeout(p.lifetime, balanceReadTimeout)
	defer cancel()
	// In the other order, a payment that settles between the two reads would be in neither.
	p.mutex.Lock()
	committed := p.openDebits[debit]
	p.mutex.Unlock()
	account, err := p.ledger.GetAccount(ctx, debit)
	if err != nil {
		return 0
	}
	shortfall := committed.Add(-account.Balance).Add(-account.CreditLimit)
	for _, next := range sequence {
		if next.admission == admitted {
			shortfall = shortfall.Add(-next.transfer.Amount)
		}
	}
	// Two returns of one original compete for its amount.
	isReturned := make(map[protocol.TransferID]bool)
	for index, next := range sequence[:maxCount] {
		original := next.transfer.ReturnOf
		if shortfall = shortfall.Add(next.transfer.Amount); shortfall.Int().Sign() > 0 || (original != nil && isReturned[*original]) {
			return index
		}
		if original != nil {
			isReturned[*original] = true
		}
	}
	return maxCount
}

// sendRuns sends each run inside one transaction, and returns once all payments are finished. A run that is not plain
// has one payment.
func (p *payer) sendRuns(runs [][]*payment) {
	var senders sync.WaitGroup
	var transactions [][]*payment
	byteCount := 0
	for _, run := range runs {
		if run[0].transfer.Kind != protocol.TransferPlain {
			senders.Go(func() { p.submitTransactions([][]*payment{run}) })
			continue
		}
		runBytes := 0
		for _, next := range run {
			runBytes += next.getEncodedBytes()
		}
		if last := len(transactions) - 1; last < 0 || byteCount+runBytes > transactionBodyBytes || len(transactions[last])+len(run) > protocol.MaxTransactionTransfers {
			transactions, byteCount = append(transactions, nil), 0
		}
		transactions[len(transactions)-1], byteCount = append(transactions[len(transactions)-1], run...), byteCount+runBytes
	}
	if len(transactions) > 0 {
		p.submitTransactions(transactions)
	}
	senders.Wait()
}

func (p *payer) signTransaction(ctx context.Context, payments []*payment) (*protocol.Transaction, error) {
	if first := &payments[0].transfer; first.Kind == protocol.TransferReturn {
		return p.signReturn(ctx, first)
	}
	transfers := make([]protocol.Transfer, len(payments))
	for index, signed := range payments {
		transfers[index] = signed.transfer
	}
	return p.ledger.Sign(transfers...)
}

// submitTransactions signs each element of paymentsByTransaction, and finishes its payments.
func (p *payer) submitTransactions(paymentsByTransaction [][]*payment) {
	ctx, cancel := context.WithTimeout(p.lifetime, p.config.Client.Expiry+expiryMargin)
	defer cancel()
	transactions, paymentCount := make([]*protocol.Transaction, len(paymentsByTransaction)), 0
	for index, payments := range paymentsByTransaction {
		paymentCount += len(payments)
		var err error
		if transactions[index], err = p.signTransaction(ctx, payments); err != nil {
			for _, unsigned := range slices.Concat(paymentsByTransaction...) {
				p.finishPayment(unsigned, newUnsentFailure(client.CodeUnavailable, "%v", err))
			}
			return
		}
	}
	var resolvers sync.WaitGroup
	defer resolvers.Wait()
	conflicts, conflictCount := make(chan *payment, paymentCount), 0
	defer close(conflicts)
	reports, err := p.ledger.Submit(ctx, transactions, func(report client.Outcome) {
		if reported := paymentsByTransaction[report.TransactionIndex][report.TransferIndex]; report.Code == client.CodeIDConflict {
			conflicts <- reported
			if conflictCount++; conflictCount%conflictsPerResolver == 1 {
				resolvers.Go(func() {
					for conflicting := range conflicts {
						p.resolveConflict(ctx, conflicting)
					}
				})
			}
		} else {
			p.finishPayment(reported, convertReport(&report))
		}
	})
	for _, report := range reports {
		if report.Status == client.StatusPending {
			p.finishPayment(paymentsByTransaction[report.TransactionIndex][report.TransferIndex], newFailure(client.CodeUnavailable, "%v", err))
		}
	}
}
