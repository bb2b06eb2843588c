package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// signingInterval is the least time between two signatures of bundles that are not full, and so the longest
	// wait of a payment while validators accept transactions.
	signingInterval = 20 * time.Millisecond
	// maxOpenSignatures makes payments wait for a slow signer here, where they can still join one bundle.
	maxOpenSignatures = 4
	// maxBundleBytes leaves room for a transaction's other fields.
	maxBundleBytes = protocol.MaxTransactionBytes - 256
)

// bundler signs the payments of concurrent calls together. A payment whose bundle ends without an outcome for it goes into
// another, which is safe because an ID takes at most one position. Its mutex is taken before Client.mutex.
type bundler struct {
	client *Client

	mutex sync.Mutex
	// ready has the sequences that have unsigned payments and no bundle. Those of a cancelled call have become empty.
	ready []*sequence
	// signingTime is the earliest for the next bundle that is not full.
	signingTime time.Time
	isScheduled bool
	lastBundle  *bundle
	// openSignatureCount counts the calls of the signer that have not returned.
	openSignatureCount int
}

// bundle is one transaction of payments. Its sequences are in ready again once it has ended.
type bundle struct {
	payments []*payment
	// parts is parallel to sequences, and has the payments of each.
	sequences []*sequence
	parts     [][]*payment
	// waitingCount counts the sequences whose call is not cancelled.
	waitingCount int
	// submission is nil until the transaction is signed, and cancel ends it.
	submission  *submission
	cancel      context.CancelFunc
	isCancelled bool
}

func (b *bundler) enqueueSequences(sequences []*sequence) {
	b.ready = append(b.ready, sequences...)
	if b.isScheduled || len(b.ready) == 0 {
		return
	}
	if delay := time.Until(b.signingTime); delay > 0 {
		b.scheduleSigning(delay)
	} else {
		b.startBundles()
	}
}

func (b *bundler) scheduleSigning(delay time.Duration) {
	b.isScheduled = true
	time.AfterFunc(delay, func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.isScheduled = false
		b.startBundles()
	})
}

// startBundles signs all ready payments. While the previous bundle still waits for its first request, as in a backlog, the last
// of them wait for more: they could not be sent either.
func (b *bundler) startBundles() {
	isBlocked := b.lastBundle != nil && b.lastBundle.isQueued()
	for len(b.ready) > 0 {
		if b.openSignatureCount == maxOpenSignatures {
			return // finishSignature continues
		}
		if isBlocked && !b.canFillBundle() {
			b.scheduleSigning(signingInterval)
			return
		}
		if next := b.takeBundle(); len(next.payments) > 0 {
			var ctx context.Context
			ctx, next.cancel = context.WithCancel(context.Background())
			b.lastBundle, b.signingTime = next, time.Now().Add(signingInterval)
			b.openSignatureCount++
			go b.submitBundle(ctx, next)
		}
	}
	b.ready = nil
}

func (b *bundler) finishSignature() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.openSignatureCount--; b.openSignatureCount == maxOpenSignatures-1 && !b.isScheduled {
		b.startBundles()
	}
}

func (b *bundler) canFillBundle() bool {
	var size bundleSize
	for _, waiting := range b.ready {
		if size.addPayments(waiting.unsigned) < len(waiting.unsigned) {
			return true
		}
	}
	return false
}

// bundleSize counts what a bundle holds.
type bundleSize struct {
	transferCount, byteCount int
	// isClosed is set by a transfer that shares no transaction, and isFull once one has exceeded a limit.
	isClosed, isFull bool
	kind             protocol.TransferKind // of the last transfer
}

// addPayments returns the length of the prefix of payments that fits. A settlement agent's transfer has its own transaction, and so
// has one with a deadline.
func (s *bundleSize) addPayments(payments []*payment) (count int) {
	for _, next := range payments {
		canShare := !next.transfer.Kind.NeedsAgent() && next.deadline == 0
		canJoin := canShare && !s.isClosed && s.kind.CanShareTransaction(next.transfer.Kind)
		s.isFull = s.transferCount == protocol.MaxTransactionTransfers || s.byteCount+next.byteCount > maxBundleBytes
		if s.transferCount > 0 && (!canJoin || s.isFull) {
			break
		}
		s.transferCount, s.byteCount, s.isClosed, s.kind = s.transferCount+1, s.byteCount+next.byteCount, !canShare, next.transfer.Kind
		count++
	}
	return count
}

// takeBundle takes the first ready sequence, and each later one that can share its transaction, until that is full. It splits only
// its first, because the rest waits for a round.
func (b *bundler) takeBundle() *bundle {
	taken := new(bundle)
	var size bundleSize
	var skipped []*sequence
	index := 0
	for ; index < len(b.ready) && !size.isClosed; index++ {
		next, extended := b.ready[index], size
		count := extended.addPayments(next.unsigned)
		if len(taken.payments) > 0 && (count < len(next.unsigned) || count > 0 && next.cancelledBundle != taken.sequences[0].cancelledBundle) {
			if extended.isFull {
				break
			}
			skipped = append(skipped, next)
		} else if size = extended; count > 0 {
			part := next.unsigned[:count:count]
			taken.payments, taken.sequences, taken.parts = append(taken.payments, part...), append(taken.sequences, next), append(taken.parts, part)
			next.unsigned, next.bundle = next.unsigned[count:], taken
			taken.waitingCount++
		}
	}
	b.ready = b.ready[index-len(skipped):]
	copy(b.ready, skipped)
	return taken
}

// isQueued reports whether the bundle waits for its first request.
func (u *bundle) isQueued() bool {
	if u.submission == nil || u.isCancelled {
		return false
	}
	u.submission.client.mutex.Lock()
	defer u.submission.client.mutex.Unlock()
	return len(u.submission.unsent) > 0 && !u.submission.items[0].isDone()
}

func (b *bundler) submitBundle(ctx context.Context, sent *bundle) {
	defer sent.cancel()
	transfers := make([]protocol.Transfer, len(sent.payments))
	for index, signed := range sent.payments {
		transfers[index] = signed.transfer
		if signed.signingTime.IsZero() {
			signed.signingTime = time.Now()
		}
	}
	transaction, err := b.client.SignWithDeadline(sent.payments[0].deadline, transfers...)
	b.finishSignature()
	if err != nil {
		b.finishBundle(sent, func(_ int, unsigned *payment) {
			unsigned.call.signerErr = err
			unsigned.abandon(newUnacceptedRefusal(err), err)
		})
		return
	}
	s := b.newSubmission(sent, transaction)
	_, _ = s.run(ctx, func(outcome Outcome) { // its error only follows a cancellation
		b.mutex.Lock()
		defer b.mutex.Unlock()
		decided := sent.payments[outcome.TransferIndex]
		switch {
		case outcome.Status == StatusRefused && (outcome.Code == CodeOtherTransferRefused || sent.isCancelled):
			// After a cancellation, a refusal may only say that the bundle was not sent.
		case decided.deadline == 0 && s.hasExpiredEarly(outcome.TransferIndex, decided.signingTime):
		case outcome.Code == CodeInvalidSignature:
			// This says nothing about an earlier signature.
			decided.abandon(outcome, &OutcomeError{Outcome: outcome})
		default:
			decided.finish(outcome)
		}
	})
	b.client.mutex.Lock()
	acceptedCounts, lastCause := slices.Clone(s.acceptedCounts), s.getLastCause()
	b.client.mutex.Unlock()
	b.finishBundle(sent, func(index int, unfinished *payment) {
		unfinished.mayBeAccepted = unfinished.mayBeAccepted || acceptedCounts[index] > 0 && s.outcomes[index].Status != StatusExpired
		if call := unfinished.call; call.contextErr != nil {
			call.cause = joinCauses(call.contextErr, lastCause)
			unfinished.abandon(newUnacceptedRefusal(call.cause), call.cause)
		}
	})
}

func (b *bundler) newSubmission(sent *bundle, transaction *protocol.Transaction) *submission {
	c := b.client
	s := c.newSubmission([]*protocol.Transaction{transaction}, 0)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	sent.submission, s.isBundle, s.hasOnlyNewIDs = s, true, true
	newOrder := s.order
	for index, signed := range sent.payments {
		signed.order = cmp.Or(signed.order, newOrder)
		s.order = min(s.order, signed.order)
		if signed.mayBeAccepted {
			s.acceptedCounts[index]++
		}
		s.hasOnlyNewIDs = s.hasOnlyNewIDs && !c.mayBeAccepted(signed.getKey())
	}
	return s
}

// finishBundle calls resolve for each unfinished payment, and returns those that it leaves to their sequences.
func (b *bundler) finishBundle(finished *bundle, resolve func(index int, unfinished *payment)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for index, member := range finished.payments {
		if !member.isFinished {
			resolve(index, member)
		}
	}
	var ready []*sequence
	for index, member := range finished.sequences {
		if unfinished := slices.DeleteFunc(finished.parts[index], func(p *payment) bool { return p.isFinished }); len(unfinished) > 0 {
			member.unsigned = slices.Concat(unfinished, member.unsigned)
		}
		if member.bundle = nil; len(member.unsigned) > 0 {
			ready, member.cancelledBundle = append(ready, member), nil
			if finished.isCancelled {
				member.cancelledBundle = finished
			}
		}
	}
	if b.lastBundle == finished {
		b.lastBundle = nil
	}
	if finished.isCancelled {
		b.ready, ready = ready, b.ready // the older calls go first
	}
	b.enqueueSequences(ready)
}

// cancelCall ends the call's payments, at once or with the end of their bundle.
func (b *bundler) cancelCall(call *sendCall, contextErr error) {
	b.client.mutex.Lock()
	call.contextErr, call.cause = contextErr, joinCauses(contextErr, b.client.transfers.lastCause)
	b.client.mutex.Unlock()
	var bundles []*bundle
	for _, cancelled := range call.sequences {
		for _, unsigned := range cancelled.unsigned {
			unsigned.abandon(newUnacceptedRefusal(call.cause), call.cause)
		}
		if cancelled.unsigned = nil; cancelled.bundle != nil {
			cancelled.bundle.waitingCount--
			if len(bundles) == 0 || bundles[len(bundles)-1] != cancelled.bundle {
				bundles = append(bundles, cancelled.bundle)
			}
		}
	}
	for _, shared := range bundles {
		b.leaveBundle(shared, call)
	}
}

// leaveBundle removes a cancelled call from a bundle. A bundle that no validator can hold ends, so that the call's payments are
// refused and the others are signed again. Otherwise it continues for the others, and the call's outcomes are unknown.
func (b *bundler) leaveBundle(shared *bundle, call *sendCall) {
	c, s := b.client, shared.submission
	if s == nil {
		// The signer may block for any time, and the bundle is cancelled before it can be sent.
		for _, member := range shared.payments {
			if member.call == call && !member.isFinished {
				member.abandon(newUnacceptedRefusal(call.cause), call.cause)
			}
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s != nil && s.mayBeAccepted(&s.items[0]) && shared.waitingCount > 0 && !shared.isCancelled {
		for _, member := range shared.payments {
			if member.call == call && !member.isFinished {
				member.finish(Outcome{Status: StatusPending})
			}
		}
		return
	}
	shared.isCancelled = true
	shared.cancel()
}
