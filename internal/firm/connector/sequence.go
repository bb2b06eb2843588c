package connector

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/finality"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/lookup"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/memory"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/ordering"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/permits"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	// transactionBodyBytes leaves room for a transaction's other fields.
	transactionBodyBytes = protocol.MaxTransactionBytes - 256
	// maxKindFieldBytes bounds the fields that a transfer has besides those of a plain one.
	maxKindFieldBytes  = 64
	balanceReadTimeout = time.Second
	// decidedLookupTimeout is short because that lookup only saves work, and ordering.NewChain may wait for the same IDs again.
	decidedLookupTimeout = lookup.ReadTimeout / 3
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

// computeSequenceBytes returns the memory that instructions take because the kind changes between two payments from one account. The first
// change needs a sendSequence for that account, and each one another transaction.
func computeSequenceBytes(instructions []*instruction) (byteCount int) {
	if len(instructions) < 2 {
		return 0
	}
	lastKinds, hasSequence := make(map[protocol.AccountID]protocol.TransferKind), make(map[protocol.AccountID]bool)
	for _, in := range instructions {
		debit, kind := in.transfer.Debit, in.transfer.Kind
		if lastKind, exists := lastKinds[debit]; exists && !kind.CanShareTransaction(lastKind) {
			if byteCount += memory.ChainedTransactionBytes; !hasSequence[debit] {
				byteCount, hasSequence[debit] = byteCount+memory.OwnTransactionBytes, true
			}
		}
		lastKinds[debit] = kind
	}
	return byteCount
}

// sendSequence sends one request's payments from one account, so that they get the results of their order.
func (p *payer) sendSequence(admitted *admission, sequence []*payment) {
	if countSharingPayments(sequence) < len(sequence) && !p.finder.IsInOutage() {
		sequence = p.finishDecidedPayments(admitted, sequence)
	}
	// skippedAmount sums the payments that are pending for a cause of their own. The rest proceeds while the funds cover those too.
	var skippedAmount client.Total
	var skippedID protocol.TransferID
	for len(sequence) > 0 {
		count := 1
		if sequence[0].admission == admitted {
			if sendable := p.listSendablePayments(admitted, sequence, skippedAmount); len(sendable) > 0 {
				sentCount := p.sendPrefix(sendable, func() int { return p.countFundedPayments(admitted, sequence, sendable, skippedAmount) })
				count = slices.Index(sequence, sendable[sentCount-1]) + 1
			} else if !p.finishIfDecided(p.lifetime, sequence[0]) {
				p.holdPayments(admitted, sequence, skippedID)
				return
			} else {
				sequence = sequence[1:] // The balance already reflects it.
				continue
			}
		}
		for _, sent := range sequence[:count] {
			if <-sent.done; sent.outcome.Code == client.CodeUnavailable || sent.outcome.Code == finality.CodeEarlierPaymentPending {
				p.holdPayments(admitted, sequence[count:], sent.transfer.ID)
				return
			} else if sent.outcome.Status == client.StatusPending {
				skippedAmount, skippedID = skippedAmount.Add(sent.transfer.Amount), sent.transfer.ID
			}
		}
		sequence = sequence[count:]
	}
}

// finishDecidedPayments is finishIfDecided, with bulk lookups, for the payments of sequence that admitted started. It returns the other
// payments in order, including those whose lookup failed. Without it, a retry costs a lookup for each payment and a proof for each return.
// A payment whose entry is in an archive that does not answer has a position too, so it is sent apart, and no other waits for it.
func (p *payer) finishDecidedPayments(admitted *admission, sequence []*payment) []*payment {
	var ids []protocol.TransferID
	indexes := make(map[protocol.TransferID]int)
	for index, next := range sequence {
		if next.admission == admitted {
			ids, indexes[next.transfer.ID] = append(ids, next.transfer.ID), index
		}
	}
	ctx, cancel := context.WithTimeout(p.lifetime, decidedLookupTimeout)
	defer cancel()
	detectionContext := permits.WithOutageDetection(ctx)
	var isOutage atomic.Bool
	undecided, chunks := slices.Clone(sequence), slices.Collect(slices.Chunk(ids, client.MaxLookupIDs))
	_ = lookup.ForEachIndex(len(chunks), func(chunkIndex int) error {
		response, err := p.finder.LookUpOwnTransfers(detectionContext, chunks[chunkIndex])
		if errors.Is(err, permits.ErrArchiveOutage) {
			isOutage.Store(true)
			return nil
		} else if err != nil {
			return err
		}
		records := make(map[protocol.TransferID]*client.TransferRecord)
		for index := range response.Transfers {
			records[response.Transfers[index].ID] = &response.Transfers[index]
		}
		return lookup.ForEachIndex(len(chunks[chunkIndex]), func(idIndex int) error {
			id := chunks[chunkIndex][idIndex]
			record, unsent := records[id], sequence[indexes[id]]
			if record == nil || record.Position.Height == 0 {
				return nil
			}
			if result := p.convertFirstRecord(ctx, record, unsent.fingerprint); result.Status != client.StatusPending {
				result.HasNoEffect, undecided[indexes[id]] = true, nil
				p.finishPayment(unsent, result)
			}
			return nil
		})
	})
	if isOutage.Load() {
		p.sendArchivedPayments(admitted, undecided)
	}
	return slices.DeleteFunc(undecided, func(next *payment) bool { return next == nil })
}

// sendArchivedPayments sends those of payments that admitted started and whose entries are archived, without an order, and replaces them with nil.
func (p *payer) sendArchivedPayments(admitted *admission, payments []*payment) {
	archived := make([]*payment, len(payments))
	_ = p.finder.ForEachTransaction(p.lifetime, len(payments), func(ctx context.Context, index int) error {
		if next := payments[index]; next != nil && next.admission == admitted && p.finder.IsArchived(ctx, next.transfer.ID) {
			archived[index], payments[index] = next, nil
		}
		return ctx.Err()
	})
	go p.sendPayments(slices.DeleteFunc(archived, func(next *payment) bool { return next == nil }), p.ledger.SendAll)
}

// isSkipped reports whether an element of admission.payments is pending for a cause of its own, and has no attempt to wait for.
func (p *payment) isSkipped() bool {
	return p.admission == nil && p.outcome.Code != client.CodeUnavailable
}

// listSendablePayments returns the first payments of sequence that admitted started and that need no earlier outcome. One that follows a
// skipped payment, or skippedAmount, needs the funds for those too, because an earlier payment without an outcome keeps its funds.
func (p *payer) listSendablePayments(admitted *admission, sequence []*payment, skippedAmount client.Total) []*payment {
	candidateCount, unconditionalCount := 0, 0
	for index, next := range sequence {
		if next.admission == admitted {
			candidateCount = index + 1
		} else if !next.isSkipped() {
			break
		}
	}
	if skippedAmount.Int().Sign() == 0 {
		unconditionalCount = countOwnPayments(admitted, sequence)
	}
	if candidateCount > unconditionalCount {
		candidateCount = max(unconditionalCount, p.countFundedPayments(admitted, sequence, sequence[:candidateCount], skippedAmount))
	}
	return slices.DeleteFunc(slices.Clone(sequence[:candidateCount]), func(next *payment) bool { return next.admission != admitted })
}

// countFundedPayments is ordering.CountFundedTransfers for candidates, with the funds of readUncommittedFunds.
func (p *payer) countFundedPayments(admitted *admission, sequence, candidates []*payment, skippedAmount client.Total) int {
	transfers := make([]*protocol.Transfer, len(candidates))
	for index := range transfers {
		transfers[index] = &candidates[index].transfer
	}
	return ordering.CountFundedTransfers(transfers, p.readUncommittedFunds(admitted, sequence, skippedAmount))
}

// sendPrefix sends as many of payments as keep their order, at least one, and returns that number once they are finished. countFunded
// returns the length of their prefix that the funds cover.
func (p *payer) sendPrefix(payments []*payment, countFunded func() int) int {
	count, send := countSharingPayments(payments), sendFunc(p.ledger.SendInOrder)
	// Without the reads that several transactions need, one keeps the order too.
	if count < len(payments) && !p.finder.IsInOutage() {
		if head, err := p.head.Read(p.lifetime); err == nil && head.Version.Rules().AllowsPredecessors {
			if chain, chainedCount := p.buildChain(payments, head.RoundInterval); chain != nil {
				p.followPayments(payments[:chainedCount], chain.Submit)
				return chainedCount
			}
		} else if err == nil {
			// Before protocol version 5, funded payments take any positions, and another sender can break their order.
			if fundedCount := countFunded(); fundedCount > count {
				count, send = fundedCount, p.ledger.SendAll
			}
		}
	}
	p.sendPayments(payments[:count], send)
	return count
}

// buildChain returns the chain of the first paymentCount payments of sequence, which end before any that cannot be signed. It is nil if
// that leaves one transaction or none, or if the ledger cannot be read.
func (p *payer) buildChain(sequence []*payment, roundInterval time.Duration) (_ *ordering.Chain, paymentCount int) {
	p.renewInstantDeadlines(sequence)
	var groups [][]*payment
	for len(sequence) > 0 {
		count := countSharingPayments(sequence)
		groups, sequence = append(groups, sequence[:count]), sequence[count:]
	}
	ctx, cancel := context.WithTimeout(p.lifetime, p.config.Client.Expiry)
	defer cancel()
	transactions := make([]*protocol.Transaction, len(groups))
	// Each return needs a round trip for its proof, and nothing is submitted before the last.
	_ = lookup.ForEachIndexWithWorkers(len(groups), lookup.MaxConcurrentLookups, func(index int) (err error) {
		transactions[index], err = p.signPayments(ctx, groups[index])
		return err
	})
	if index := slices.Index(transactions, nil); index >= 0 {
		transactions = transactions[:index]
	}
	if len(transactions) < 2 {
		return nil, 0
	}
	for _, transaction := range transactions {
		paymentCount += len(transaction.Transfers)
	}
	chain, _ := ordering.NewChain(ctx, p.finder, transactions, roundInterval)
	return chain, paymentCount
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
