package connector

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/finality"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/instant"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// Two syncs of the audit log are commitIntervalPerPayment apart for each open payment, and at most maxCommitInterval.
	// So a lone payment does not wait, and under load many share a sync and a goroutine.
	commitIntervalPerPayment = 8 * time.Microsecond
	maxCommitInterval        = 10 * time.Millisecond
	// conflictsPerResolver keeps the goroutines for a retried batch within its OpenPaymentBytes.
	conflictsPerResolver = 64
)

// scheduleCommit requires p.mutex.
func (p *payer) scheduleCommit(admitted *admission) {
	if p.uncommitted = append(p.uncommitted, admitted); len(p.uncommitted) == 1 {
		interval := min(time.Duration(len(p.open))*commitIntervalPerPayment, maxCommitInterval)
		// Under testing/synctest, Go's race detector crashes if two goroutines start expired timers at once.
		if delay := time.Until(p.commitTime.Add(interval)); delay > 0 {
			time.AfterFunc(delay, p.commitAdmissions)
		} else {
			go p.commitAdmissions()
		}
	}
}

// commitAdmissions sends payments once the audit log has them, so that no crash hides one from it or from a limit.
func (p *payer) commitAdmissions() {
	p.mutex.Lock()
	admissions := p.uncommitted
	p.uncommitted, p.commitTime = nil, time.Now()
	p.mutex.Unlock()
	var singles []*payment
	for _, admitted := range admissions {
		if err := p.auditLog.Sync(admitted.auditBatch); err != nil {
			p.failPayments(admitted, admitted.payments, finality.NewUnsentFailure(client.CodeUnavailable, "%v", err))
		} else if (len(admitted.payments) == 1 || admitted.payments[0].transfer.Kind.IsSignedEnding()) && admitted.blocker == (protocol.TransferID{}) {
			// A request's endings draw on no funds, so they have no order.
			for _, single := range admitted.payments {
				if single.admission == admitted {
					singles = append(singles, single)
				}
			}
		} else {
			go p.sendBatch(admitted)
		}
	}
	// A transaction has one kind.
	slices.SortStableFunc(singles, func(left, right *payment) int { return cmp.Compare(left.transfer.Kind, right.transfer.Kind) })
	p.sendPayments(singles, p.ledger.SendAll)
}

// sendBatch keeps the order of the payments from each account.
func (p *payer) sendBatch(admitted *admission) {
	var ordered []*payment
	payments := admitted.payments
	if admitted.blocker != (protocol.TransferID{}) {
		go p.holdPayments(admitted, payments[admitted.blockedIndex:], admitted.blocker)
		payments = payments[:admitted.blockedIndex]
	}
	sequences := groupByDebitAccount(payments)
	// Each change of kind starts another transaction.
	slices.SortStableFunc(sequences, func(left, right []*payment) int { return cmp.Compare(left[0].transfer.Kind, right[0].transfer.Kind) })
	for _, sequence := range sequences {
		// Only SendInOrder keeps each account's payments in one transaction when it combines several accounts.
		if countOwnPayments(admitted, sequence) == len(sequence) && countSharingPayments(sequence) == len(sequence) && !sequence[0].needsOwnSignature() {
			ordered = append(ordered, sequence...)
		} else if slices.ContainsFunc(sequence, func(next *payment) bool { return next.admission == admitted }) {
			go p.sendSequence(admitted, sequence)
		}
	}
	p.sendPayments(ordered, p.ledger.SendInOrder)
}

func (p *payer) failPayments(admitted *admission, payments []*payment, failure finality.Outcome) {
	for _, failed := range payments {
		if failed.admission == admitted {
			p.finishPayment(failed, failure)
		}
	}
}

// holdPayments ends those of payments that admitted started, because earlierID precedes them and has no outcome. One
// that an earlier request has paid gets its outcome.
func (p *payer) holdPayments(admitted *admission, payments []*payment, earlierID protocol.TransferID) {
	_ = p.finder.ForEachWithTimeout(p.lifetime, len(payments), func(ctx context.Context, index int) error {
		if held := payments[index]; held.admission == admitted && !p.finishIfDecided(ctx, held) {
			p.finishPayment(held, finality.NewUnsentFailure(finality.CodeEarlierPaymentPending, "payment %s precedes this one, and has no outcome", earlierID))
		}
		return nil
	})
}

// finishIfDecided gives unsent the final outcome that the ledger has for its key, and reports whether there is one.
func (p *payer) finishIfDecided(ctx context.Context, unsent *payment) bool {
	ctx, cancel := p.finder.NewReadContext(ctx, 1)
	defer cancel()
	result, isFound := p.readFirstOutcome(ctx, unsent.transfer.ID, unsent.fingerprint)
	if !isFound || result.Status == client.StatusPending {
		return false
	}
	result.HasNoEffect = true
	p.finishPayment(unsent, result)
	return true
}

func groupByDebitAccount(payments []*payment) (sequences [][]*payment) {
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

// sendFunc is client.Client.SendAll or SendInOrder.
type sendFunc func(context.Context, []protocol.Transfer, func(int, client.Outcome)) ([]client.Outcome, error)

// renewInstantDeadlines must precede the signing of payments, so that no wait in this connector takes a payee's time to answer.
func (p *payer) renewInstantDeadlines(payments []*payment) {
	for _, next := range payments {
		if next.maxReserveUntil != 0 {
			head := p.head.GetCached()
			next.transfer.ReserveUntil = instant.ComputeDeadline(next.maxReserveUntil, head.GetTime(), head.RoundInterval)
		}
	}
}

// sendPayments returns once all of payments are finished.
func (p *payer) sendPayments(payments []*payment, send sendFunc) {
	p.renewInstantDeadlines(payments)
	var senders sync.WaitGroup
	defer senders.Wait()
	var bundled, signed []*payment
	for _, next := range payments {
		if next.needsOwnSignature() {
			signed = append(signed, next)
		} else {
			bundled = append(bundled, next)
		}
	}
	for len(signed) > 0 {
		shared := signed[:countSharingPayments(signed)]
		senders.Go(func() { p.followPayments(shared, p.newTransactionSender(shared)) })
		signed = signed[len(shared):]
	}
	if len(bundled) > 0 {
		p.followPayments(bundled, send)
	}
}

// signPayments returns one transaction of payments, which expires no later than any of their deadlines.
func (p *payer) signPayments(ctx context.Context, payments []*payment) (*protocol.Transaction, error) {
	deadline := slices.MinFunc(payments, func(left, right *payment) int { return cmp.Compare(left.deadline, right.deadline) }).deadline
	if first := &payments[0].transfer; first.Kind == protocol.TransferReturn {
		return p.signReturn(ctx, first, deadline)
	}
	transfers := make([]protocol.Transfer, len(payments))
	for index, signed := range payments {
		transfers[index] = signed.transfer
	}
	return p.ledger.SignWithDeadline(deadline, transfers...)
}

// newTransactionSender returns a sendFunc for the transaction of signPayments.
func (p *payer) newTransactionSender(payments []*payment) sendFunc {
	return func(ctx context.Context, transfers []protocol.Transfer, onOutcome func(int, client.Outcome)) ([]client.Outcome, error) {
		transaction, err := p.signPayments(ctx, payments)
		if err != nil {
			for index := range transfers {
				onOutcome(index, client.Outcome{Status: client.StatusRefused, Code: client.CodeUnavailable, Detail: err.Error()})
			}
			return nil, err
		}
		return p.ledger.Submit(ctx, []*protocol.Transaction{transaction}, func(report client.Outcome) { onOutcome(report.TransferIndex, report) })
	}
}

func (p *payer) followPayments(payments []*payment, send sendFunc) {
	ctx, cancel := context.WithTimeout(p.lifetime, p.config.Client.Expiry+expiryMargin)
	defer cancel()
	transfers := make([]protocol.Transfer, len(payments))
	for index, sent := range payments {
		transfers[index], sent.submitOffset = sent.transfer, sent.admission.measurement.ReadOffset()
	}
	group := p.outcomeQueue.newGroup()
	defer group.waitForTasks()
	var resolvers sync.WaitGroup
	defer resolvers.Wait()
	conflicts, conflictCount := make(chan *payment, len(payments)), 0
	defer close(conflicts)
	reports, err := send(ctx, transfers, func(index int, report client.Outcome) {
		if report.Code != client.CodeIDConflict {
			result := finality.ConvertReport(&report)
			group.addTask(func() { p.finishPayment(payments[index], result) })
			return
		}
		conflicts <- payments[index]
		if conflictCount++; conflictCount%conflictsPerResolver == 1 {
			resolvers.Go(func() {
				for conflicting := range conflicts {
					p.resolveConflict(ctx, conflicting)
				}
			})
		}
	})
	for index, report := range reports {
		if report.Status == client.StatusPending {
			p.finishPayment(payments[index], finality.NewFailure(client.CodeUnavailable, "%v", err))
		}
	}
}
