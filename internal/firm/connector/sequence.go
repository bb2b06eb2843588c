package connector

import (
	"context"
	"math"
	"sync"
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
			round := p.planRound(admitted, sequence, len(own), skippedAmount, isQueueClear)
			if count = round.Count; count == 0 && p.finishIfDecided(p.lifetime, own[0]) {
				sequence = sequence[1:] // The balance already reflects it.
				continue
			} else if count == 0 {
				p.holdPayments(admitted, sequence, skippedID)
				return
			}
			p.sendRound(own, round)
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

// planRound returns the longest round among the first maxCount payments of sequence. It is empty only if skippedAmount is not 0.
func (p *payer) planRound(admitted *admission, sequence []*payment, maxCount int, skippedAmount client.Total, isQueueClear map[protocol.Priority]bool) ordering.Round {
	transfers := make([]*protocol.Transfer, maxCount)
	for index := range transfers {
		transfers[index] = &sequence[index].transfer
	}
	planOrdered := func(funds ordering.Funds) ordering.Round {
		var size transactionSize
		return ordering.PlanOrderedRound(transfers, funds, func(index int) bool { return size.addPayment(sequence[index]) })
	}
	unknownFunds := ordering.Funds{Available: math.MaxInt64, IsQueueClear: isQueueClear}
	if skippedAmount.Int().Sign() != 0 {
		// No payment is rejected while an earlier one has no outcome.
		unknownFunds.Uncommitted = p.readFunds(admitted, sequence, skippedAmount).Uncommitted
		return ordering.PlanFundedRound(transfers, unknownFunds)
	}
	if round := planOrdered(unknownFunds); round.Count == maxCount {
		return round
	}
	funds := p.readFunds(admitted, sequence, skippedAmount)
	funds.IsQueueClear = isQueueClear
	ordered, funded := planOrdered(funds), ordering.PlanFundedRound(transfers, funds)
	if funded.Count > ordered.Count {
		return funded
	}
	return ordered
}

// readFunds takes this connector's other open payments from the account of sequence, and skippedAmount, as committed. If the account
// cannot be read, the result covers no payment, and excludes none.
func (p *payer) readFunds(admitted *admission, sequence []*payment, skippedAmount client.Total) ordering.Funds {
	debit := sequence[0].transfer.Debit
	ctx, cancel := context.WithTimeout(p.lifetime, balanceReadTimeout)
	defer cancel()
	// In the other order, a payment that settles between the two reads would be in neither.
	p.mutex.Lock()
	committed := p.openDebits[debit]
	p.mutex.Unlock()
	account, err := p.ledger.GetAccount(ctx, debit)
	if err != nil {
		return ordering.Funds{Available: math.MaxInt64}
	}
	for _, next := range sequence {
		if next.admission == admitted {
			committed = committed.Add(-next.transfer.Amount)
		}
	}
	funds := ordering.Funds{Available: computeAvailable(account)}
	shortfall := committed.Add(-funds.Available).Int()
	if shortfall.Add(shortfall, skippedAmount.Int()).Sign() < 0 {
		funds.Uncommitted = protocol.Amount(-shortfall.Int64())
	}
	return funds
}

// sendRound returns once the payments of round, which is a prefix of sequence, are finished.
func (p *payer) sendRound(sequence []*payment, round ordering.Round) {
	var ordered, others []*payment
	for index, isOrdered := range round.IsOrdered {
		if isOrdered {
			ordered = append(ordered, sequence[index])
		} else {
			others = append(others, sequence[index])
		}
	}
	var sender sync.WaitGroup
	defer sender.Wait()
	sender.Go(func() { p.sendPayments(others, p.ledger.SendAll) })
	p.sendPayments(ordered, p.ledger.SendInOrder)
}
