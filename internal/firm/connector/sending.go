package connector

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	// Two syncs of the audit log are commitIntervalPerPayment apart for each open payment, and at most maxCommitInterval.
	// So a lone payment does not wait, and under load many share a sync and a goroutine.
	commitIntervalPerPayment = time.Microsecond
	maxCommitInterval        = 10 * time.Millisecond
	// transactionBodyBytes leaves room for a transaction's other fields.
	transactionBodyBytes = protocol.MaxTransactionBytes - 256
	balanceReadTimeout   = time.Second
	// conflictsPerResolver keeps the goroutines for a retried batch within its openPaymentBytes.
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
			p.failPayments(admitted, admitted.payments, newUnsentFailure(client.CodeUnavailable, "%v", err))
		} else if (len(admitted.payments) == 1 || admitted.payments[0].transfer.Kind.IsAnswer()) && admitted.blocker == (protocol.TransferID{}) {
			// A request's answers draw on no funds, so they have no order.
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
	for _, sequence := range groupByDebitAccount(payments) {
		if countOwnPayments(admitted, sequence) == len(sequence) && countSharingPayments(sequence) == len(sequence) {
			ordered = append(ordered, sequence...)
		} else if slices.ContainsFunc(sequence, func(next *payment) bool { return next.admission == admitted }) {
			go p.sendSequence(admitted, sequence)
		}
	}
	p.sendPayments(ordered, p.ledger.SendInOrder)
}

func (p *payer) failPayments(admitted *admission, payments []*payment, failure outcome) {
	for _, failed := range payments {
		if failed.admission == admitted {
			p.finishPayment(failed, failure)
		}
	}
}

// holdPayments ends those of payments that admitted started, because earlierID precedes them and has no outcome. One
// that an earlier request has paid gets its outcome.
func (p *payer) holdPayments(admitted *admission, payments []*payment, earlierID protocol.TransferID) {
	_ = p.forEachWithTimeout(p.lifetime, len(payments), func(ctx context.Context, index int) error {
		if held := payments[index]; held.admission == admitted && !p.finishIfDecided(ctx, held) {
			p.finishPayment(held, newUnsentFailure(CodeEarlierPaymentPending, "payment %s precedes this one, and has no outcome", earlierID))
		}
		return nil
	})
}

// finishIfDecided gives unsent the final outcome that the ledger has for its key, and reports whether there is one.
func (p *payer) finishIfDecided(ctx context.Context, unsent *payment) bool {
	ctx, cancel := context.WithTimeout(ctx, ledgerReadTimeout)
	defer cancel()
	result, isFound := p.readFirstOutcome(ctx, unsent.transfer.ID, unsent.fingerprint)
	if !isFound || result.status == client.StatusPending {
		return false
	}
	result.hasNoEffect = true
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

// countSharingPayments returns the length of the prefix of sequence that one transaction holds, which is at least 1.
func countSharingPayments(sequence []*payment) int {
	byteCount := 0
	for index, next := range sequence {
		byteCount += next.getEncodedBytes()
		if byteCount > transactionBodyBytes || index == protocol.MaxTransactionTransfers || next.isSignedAlone() || !next.transfer.Kind.CanShareTransaction(sequence[0].transfer.Kind) {
			return max(index, 1)
		}
	}
	return len(sequence)
}

var transferOverheadBytes = len(codec.Encode(new(protocol.Transfer)))

// isSignedAlone reports whether the payment needs a transaction of its own, from payer.signAlone.
func (p *payment) isSignedAlone() bool {
	return p.transfer.Kind == protocol.TransferReturn || p.deadline != 0
}

func (p *payment) getEncodedBytes() int {
	const maxKindFieldBytes = 64
	if p.transfer.Kind != protocol.TransferPlain {
		return transferOverheadBytes + maxKindFieldBytes + len(p.transfer.Reference)
	}
	return transferOverheadBytes + len(p.transfer.Reference)
}

// sendSequence sends one request's payments from one account, so that they get the results of their order. The ledger
// orders only the transfers inside one transaction. So several transactions are sent together only while the
// account's funds cover all of them, and each other waits for the outcomes before it.
func (p *payer) sendSequence(admitted *admission, sequence []*payment) {
	// skippedAmount sums the payments that are pending for a cause of their own. The rest proceeds while the funds cover those too.
	var skippedAmount client.Total
	var skippedID protocol.TransferID
	for len(sequence) > 0 {
		count := 1
		if own := sequence[:countOwnPayments(admitted, sequence)]; len(own) > 0 {
			send, hasSkipped := p.ledger.SendInOrder, skippedID != protocol.TransferID{}
			if count = countSharingPayments(own); count < len(own) || hasSkipped {
				fundedCount := p.countFundedPayments(admitted, sequence, len(own), skippedAmount)
				switch {
				case hasSkipped && fundedCount == 0 && p.finishIfDecided(p.lifetime, own[0]):
					sequence = sequence[1:] // The balance already reflects it.
					continue
				case hasSkipped && fundedCount == 0:
					p.holdPayments(admitted, sequence, skippedID)
					return
				case hasSkipped || fundedCount > count:
					count, send = fundedCount, p.ledger.SendAll
				}
			}
			p.sendPayments(own[:count], send)
		}
		for _, sent := range sequence[:count] {
			if <-sent.done; sent.outcome.code == client.CodeUnavailable || sent.outcome.code == CodeEarlierPaymentPending {
				p.holdPayments(admitted, sequence[count:], sent.transfer.ID)
				return
			} else if sent.outcome.status == client.StatusPending {
				skippedAmount, skippedID = skippedAmount.Add(sent.transfer.Amount), sent.transfer.ID
			}
		}
		sequence = sequence[count:]
	}
}

// countFundedPayments returns the length, up to maxCount, of the prefix of sequence whose results do not depend on
// their order, even if this connector's other open payments from the account, and skippedAmount, settle first.
func (p *payer) countFundedPayments(admitted *admission, sequence []*payment, maxCount int, skippedAmount client.Total) int {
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
	shortfall := committed.Add(-account.GetAvailable()).Add(-account.CreditLimit)
	if skipped := skippedAmount.Int(); skipped.IsInt64() {
		shortfall = shortfall.Add(protocol.Amount(skipped.Int64()))
	} else {
		return 0
	}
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

// sendFunc is client.Client.SendAll or SendInOrder.
type sendFunc func(context.Context, []protocol.Transfer, func(int, client.Outcome)) ([]client.Outcome, error)

// sendPayments returns once all of payments are finished.
func (p *payer) sendPayments(payments []*payment, send sendFunc) {
	var senders sync.WaitGroup
	defer senders.Wait()
	var sharing []*payment
	for _, next := range payments {
		if next.isSignedAlone() {
			senders.Go(func() { p.followPayments([]*payment{next}, p.newAloneSender(next)) })
		} else {
			sharing = append(sharing, next)
		}
	}
	if len(sharing) > 0 {
		p.followPayments(sharing, send)
	}
}

// signAlone returns a transaction that expires no later than the payment's deadline.
func (p *payer) signAlone(ctx context.Context, signed *payment) (*protocol.Transaction, error) {
	if signed.transfer.Kind == protocol.TransferReturn {
		return p.signReturn(ctx, &signed.transfer, signed.deadline)
	}
	return p.ledger.SignWithDeadline(signed.deadline, signed.transfer)
}

func (p *payer) newAloneSender(sent *payment) sendFunc {
	return func(ctx context.Context, _ []protocol.Transfer, onOutcome func(int, client.Outcome)) ([]client.Outcome, error) {
		transaction, err := p.signAlone(ctx, sent)
		if err != nil {
			onOutcome(0, client.Outcome{Status: client.StatusRefused, Code: client.CodeUnavailable, Detail: err.Error()})
			return nil, err
		}
		return p.ledger.Submit(ctx, []*protocol.Transaction{transaction}, func(report client.Outcome) { onOutcome(0, report) })
	}
}

func (p *payer) followPayments(payments []*payment, send sendFunc) {
	ctx, cancel := context.WithTimeout(p.lifetime, p.config.Client.Expiry+expiryMargin)
	defer cancel()
	transfers := make([]protocol.Transfer, len(payments))
	for index, sent := range payments {
		transfers[index] = sent.transfer
	}
	group := p.outcomeQueue.newGroup()
	defer group.waitForTasks()
	var resolvers sync.WaitGroup
	defer resolvers.Wait()
	conflicts, conflictCount := make(chan *payment, len(payments)), 0
	defer close(conflicts)
	reports, err := send(ctx, transfers, func(index int, report client.Outcome) {
		if report.Code != client.CodeIDConflict {
			result := convertReport(&report)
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
			p.finishPayment(payments[index], newFailure(client.CodeUnavailable, "%v", err))
		}
	}
}
