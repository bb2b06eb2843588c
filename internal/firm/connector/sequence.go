package connector

import (
	"context"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/finality"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/ordering"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	// transactionBodyBytes leaves room for a transaction's other fields.
	transactionBodyBytes = protocol.MaxTransactionBytes - 256
	// maxKindFieldBytes bounds the fields that a transfer has besides those of a plain one.
	maxKindFieldBytes  = 64
	balanceReadTimeout = time.Second
)

var transferOverheadBytes = len(codec.Encode(new(protocol.Transfer)))

// needsOwnSignature reports whether the payment's transaction must come from payer.newTransactionSender.
func (p *payment) needsOwnSignature() bool {
	return p.transfer.Kind == protocol.TransferReturn || p.deadline != 0
}

// transactionSize counts what one transaction holds.
type transactionSize struct {
	first                    *payment
	transferCount, byteCount int
}

// addPayment returns false if next cannot join the transaction.
func (s *transactionSize) addPayment(next *payment) bool {
	if s.byteCount += transferOverheadBytes + len(next.transfer.Reference); next.transfer.Kind != protocol.TransferPlain {
		s.byteCount += maxKindFieldBytes
	}
	if s.transferCount++; s.first == nil {
		s.first = next
		return true
	}
	first := s.first
	hasSameExpiry := next.deadline == first.deadline || next.isDeadlineDistant && first.isDeadlineDistant
	hasSameKind := next.transfer.Kind != protocol.TransferReturn && next.transfer.Kind.CanShareTransaction(first.transfer.Kind)
	return next.admission == first.admission && hasSameExpiry && hasSameKind && s.byteCount <= transactionBodyBytes && s.transferCount <= protocol.MaxTransactionTransfers
}

// countSharingPayments returns the length of the prefix of sequence that one transaction holds, which is at least 1.
func countSharingPayments(sequence []*payment) int {
	var size transactionSize
	for index, next := range sequence {
		if !size.addPayment(next) {
			return index
		}
	}
	return len(sequence)
}

// sendSequence sends one request's payments from one account in rounds, so that they get the results of their order.
func (p *payer) sendSequence(admitted *admission, sequence []*payment) {
	// skippedAmount sums the payments that are pending for a cause of their own. The rest proceeds while the funds cover those too.
	var skippedAmount client.Total
	var skippedID protocol.TransferID
	isQueueClear := make(map[protocol.Priority]bool)
	for len(sequence) > 0 {
		count, knownHeight := 1, p.ledger.MinHeight()
		if own := sequence[:countOwnPayments(admitted, sequence)]; len(own) > 0 {
			var send sendFunc
			if count, send = p.planRound(admitted, sequence, len(own), skippedAmount, isQueueClear); count == 0 && p.finishIfDecided(p.lifetime, own[0]) {
				sequence = sequence[1:] // The balance already reflects it.
				continue
			} else if count == 0 {
				p.holdPayments(admitted, sequence, skippedID)
				return
			}
			p.sendPayments(own[:count], send)
		}
		for _, sent := range sequence[:count] {
			if <-sent.done; sent.outcome.Code == client.CodeUnavailable || sent.outcome.Code == finality.CodeEarlierPaymentPending {
				p.holdPayments(admitted, sequence[count:], sent.transfer.ID)
				return
			} else if sent.outcome.Status == client.StatusPending {
				skippedAmount, skippedID = skippedAmount.Add(sent.transfer.Amount), sent.transfer.ID
			} else if sent.outcome.Status == client.StatusQueued {
				clear(isQueueClear)
			} else if sent.transfer.Kind == protocol.TransferQueueable && sent.outcome.Status == client.StatusSettled && sent.outcome.Position.Height > knownHeight {
				isQueueClear[sent.transfer.Priority] = true
			}
		}
		sequence = sequence[count:]
	}
}

// planRound returns the longest prefix of the first maxCount payments of sequence that is one transaction, or that needs no order.
// It is empty only if skippedAmount is not 0, because an earlier payment without an outcome keeps its funds.
func (p *payer) planRound(admitted *admission, sequence []*payment, maxCount int, skippedAmount client.Total, isQueueClear map[protocol.Priority]bool) (count int, send sendFunc) {
	transfers := make([]*protocol.Transfer, maxCount)
	for index := range transfers {
		transfers[index] = &sequence[index].transfer
	}
	unorderedCount := 0
	if skippedAmount.Int().Sign() == 0 {
		count, unorderedCount = countSharingPayments(sequence[:maxCount]), ordering.CountLowPriorityTransfers(transfers)
	}
	if max(count, unorderedCount) < maxCount {
		funds := ordering.Funds{Uncommitted: p.readUncommittedFunds(admitted, sequence, skippedAmount), IsQueueClear: isQueueClear}
		unorderedCount = max(unorderedCount, ordering.CountFundedTransfers(transfers, funds))
	}
	if unorderedCount > count {
		return unorderedCount, p.ledger.SendAll
	}
	return count, p.ledger.SendInOrder
}

// readUncommittedFunds takes this connector's other open payments from the account of sequence, and skippedAmount, as committed.
// It returns 0 if the account cannot be read.
func (p *payer) readUncommittedFunds(admitted *admission, sequence []*payment, skippedAmount client.Total) protocol.Amount {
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
	for _, next := range sequence {
		if next.admission == admitted {
			committed = committed.Add(-next.transfer.Amount)
		}
	}
	shortfall := committed.Add(-computeAvailable(account)).Int()
	if shortfall.Add(shortfall, skippedAmount.Int()).Sign() >= 0 {
		return 0
	}
	return protocol.Amount(-shortfall.Int64())
}
