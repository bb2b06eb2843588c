package client

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// submitWait is long so that a halt causes few repeated requests. Probes, not this wait, detect a failure.
const submitWait = 45 * time.Second

// errNotAwaited cancels a request whose transactions all have an outcome from elsewhere, or no caller.
var errNotAwaited = errors.New("no call waits for the request")

// interruptedError is the error of a request that the client cancelled. Whatever the cause, the validator may have accepted it.
type interruptedError struct{ cause error }

func (e *interruptedError) Error() string { return e.cause.Error() }

func (e *interruptedError) Unwrap() error { return e.cause }

// attempt is one POST /v1/transactions.
type attempt struct {
	dispatcher *dispatcher
	validator  *validator
	element    *list.Element // in validator.attempts
	cancel     context.CancelCauseFunc

	items []*item
	// unreportedCounts is parallel to items, and counts the transfers that the validator has not reported.
	unreportedCounts         []int
	byteCount, transferCount int
	// byteLimit does not apply to the item at exemptIndex.
	byteLimit, exemptIndex int
	// isRetry reports that a validator may have accepted one of the items before.
	isRetry bool
	// awaitedCount counts the items that list this attempt.
	awaitedCount int
	// heldItems return to the queue with releaseWindow.
	heldItems []*item

	sendTime time.Time
	// progressTime is that of the latest certified outcome in this request, or in an earlier one that has ended.
	progressTime           time.Time
	isAcknowledged, isLate bool
	// hasFailed reports an answer that paused the validator.
	hasFailed bool
	// wasBodyRead is false as long as no validator can have seen the items.
	wasBodyRead atomic.Bool
}

func newAttempt(d *dispatcher, v *validator) *attempt {
	return &attempt{dispatcher: d, validator: v, byteLimit: v.getAllowedBytes()}
}

// extendLimit makes room for one more item, or for the validator's bypassBytes.
func (a *attempt) extendLimit() {
	a.byteLimit, a.exemptIndex = max(a.byteLimit, a.byteCount+a.validator.bypassBytes), len(a.items)
}

// countBypassingBytes returns the size of the items that the validator accepted after it had refused one.
func (a *attempt) countBypassingBytes() (byteCount int) {
	hasRefusal := false
	for _, sent := range a.items {
		if !sent.isDone() && !slices.Contains(sent.attempts, a) {
			hasRefusal = true
		} else if hasRefusal {
			byteCount += len(sent.getEncoded())
		}
	}
	return byteCount
}

// tryAddItem returns false if the request is full.
func (a *attempt) tryAddItem(added *item) bool {
	s := added.submission
	byteCount, transferCount := len(added.getEncoded()), s.transactions[added.index].EntryCount()
	isFull := a.byteCount+byteCount > a.byteLimit && len(a.items) > a.exemptIndex || a.transferCount+transferCount > MaxRequestTransfers || len(a.items) == MaxRequestTransactions
	if isFull && len(a.items) > 0 {
		return false
	}
	a.items, a.unreportedCounts = append(a.items, added), append(a.unreportedCounts, transferCount)
	a.byteCount += byteCount
	a.transferCount += transferCount
	a.awaitedCount++
	added.attempts, added.lastAttempt = append(added.attempts, a), a
	a.isRetry = a.isRetry || s.mayBeAccepted(added)
	s.recordAttempt(added)
	return true
}

// start sends the request, unless it is empty.
func (a *attempt) start(now time.Time) {
	if len(a.items) == 0 {
		return
	}
	v, c := a.validator, a.dispatcher.client
	var ctx context.Context
	ctx, a.cancel = context.WithCancelCause(context.Background())
	a.sendTime, a.element = now, v.attempts.PushBack(a)
	v.unacknowledgedBytes += a.byteCount
	requiresAllValid := a.mayRequireAllValid()
	go func() {
		defer a.cancel(nil)
		ctx, cancel := context.WithTimeout(ctx, submitWait+c.config.AttemptTimeout)
		defer cancel()
		encoded := make([][]byte, len(a.items))
		for index, sent := range a.items {
			encoded[index] = sent.getEncoded()
		}
		options := SubmitOptions{
			Wait: submitWait, MinHeight: c.MinHeight(), OnAcknowledge: a.handleAcknowledgment, WithProofs: v.isFallback, IsRetry: a.isRetry,
			RequiresAllValid: requiresAllValid, CertifiesRejections: c.config.CertifyRejections,
		}
		body := newSubmitBody(encoded)
		body.wasRead = &a.wasBodyRead
		err := v.sendSubmitBody(ctx, body, options, func(report Outcome) { a.handleReport(ctx, &report) })
		if err != nil && ctx.Err() != nil {
			err = &interruptedError{context.Cause(ctx)}
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		a.finish(err)
	}()
}

// mayRequireAllValid reports whether each transaction with several transfers can be signed again without one that is refused.
func (a *attempt) mayRequireAllValid() bool {
	return !a.isRetry && !a.validator.isFallback && !slices.ContainsFunc(a.items, func(sent *item) bool {
		return sent.submission.transactions[sent.index].EntryCount() > 1 && (!sent.submission.hasOnlyNewIDs || sent.deferCount > 0)
	})
}

func (a *attempt) handleAcknowledgment() {
	a.dispatcher.client.mutex.Lock()
	defer a.dispatcher.client.mutex.Unlock()
	a.validator.lastAnswerTime = time.Now()
	a.releaseWindow()
}

func (a *attempt) releaseWindow() {
	if a.isAcknowledged {
		return
	}
	v := a.validator
	wasFull := v.getAllowedBytes() == 0
	a.isAcknowledged = true
	v.unacknowledgedBytes -= a.byteCount
	// A request that was sent before a pause says nothing about the validator's state after it.
	if !a.hasFailed && !a.sendTime.Before(v.resumeTime) {
		v.recordAcceptance(a.byteCount)
	}
	if a.hasFailed {
		v.bypassBytes = min(2*a.countBypassingBytes(), maxJoinedBytes/2)
	}
	for _, held := range a.heldItems {
		if !held.isDone() {
			a.dispatcher.enqueueItem(held)
		}
	}
	if wasFull || len(a.heldItems) > 0 {
		sendSignal(a.dispatcher.wake)
	}
}

func (a *attempt) handleReport(ctx context.Context, report *Outcome) {
	index, v, c := report.TransactionIndex, a.validator, a.dispatcher.client
	if index < 0 || index >= len(a.items) {
		return
	}
	reported := a.items[index]
	isTrusted := !v.isFallback || c.confirmer.verifyOutcome(ctx, &v.Endpoint, reported.submission.transactions[reported.index], report)
	report.Proof = nil
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	isCertified := isTrusted && report.HasPosition()
	if isCertified && (reported.lastAttempt == a || !a.isRetry && !reported.lastAttempt.sendTime.Before(v.skipTime)) {
		v.revokeSkip(now)
	}
	if v.lastAnswerTime = now; isCertified && reported.lastAttempt == a {
		a.progressTime, v.lastOutcomeTime = now, now
		a.dispatcher.hedgeBudget = min(a.dispatcher.hedgeBudget+hedgeCredit, maxHedgeBudget)
		if a.isAcknowledged && !a.isRetry {
			a.dispatcher.recordLatency(v, a.sendTime, now)
		}
	} else if last := reported.lastAttempt; isCertified && last.isAcknowledged && slices.Contains(reported.attempts, last) {
		// This report may cancel the last attempt before that repeats it.
		last.progressTime, last.validator.lastOutcomeTime = now, now
	}
	a.applyReport(index, report, isTrusted, now)
}

// applyReport applies a report on one transfer of items[index], or a refusal of all of them.
func (a *attempt) applyReport(index int, report *Outcome, isTrusted bool, now time.Time) {
	reported := a.items[index]
	if !slices.Contains(reported.attempts, a) {
		return
	}
	s := reported.submission
	if isTrusted && report.Status == StatusExpired && s.client.hasExpired(report.Key(), report.LedgerTime) && a.needsExpiryConfirmation(reported, now) {
		reported.needsOwnValidator = true
		// Like a retryable refusal, this only undoes recordAttempt.
		s.applyReport(reported, &Outcome{
			TransferIndex: report.TransferIndex, Firm: report.Firm, ID: report.ID, Height: report.Height, LedgerTime: report.LedgerTime, Status: StatusRefused, Code: CodeUnavailable,
		})
	} else if isTrusted && !report.IsArchived { // an archived ID has a position, so its attempt is never undone
		s.applyReport(reported, report)
	}
	if reported.isDone() {
		a.dispatcher.finishItem(reported, a)
		return
	}
	if a.unreportedCounts[index]--; report.ID == (protocol.TransferID{}) {
		a.unreportedCounts[index] = 0
	}
	switch {
	case report.IsArchived:
		s.lastCause = fmt.Errorf("%s cannot read the result of %s from its archive: %s", a.validator.URL, report.ID, report.Detail)
	case report.Code.IsRetryable():
		s.lastCause = &Problem{Code: report.Code, Status: report.Code.HTTPStatus(), Detail: report.Detail, RetryAfterSeconds: 1, RetryAfterMillis: report.RetryAfterMillis}
		a.recordFailure(now, s.lastCause)
	case report.Status == StatusPending:
		s.lastCause = fmt.Errorf("%s reported no final outcome", a.validator.URL)
		if now.Sub(a.sendTime) < submitWait/2 { // the validator is stopping
			a.recordFailure(now, s.lastCause)
		}
	case !isTrusted:
		reported.needsOwnValidator = true
		if report.HasPosition() {
			a.dispatcher.markSlow(a.validator, now)
		}
		s.lastCause = fmt.Errorf("%s reported %s without a valid proof, and no validator of Config.URLs has confirmed it", a.validator.URL, report.Status)
	case report.Status == StatusRefused && len(s.outcomes) == 1:
		s.lastCause = &Problem{Code: report.Code, Status: report.Code.HTTPStatus(), Detail: report.Detail}
	case report.Status == StatusRefused:
		// A *Problem would give its code to the other transfers.
		s.lastCause = fmt.Errorf("%s refused a transaction with several transfers, or one of several transactions", a.validator.URL)
		if !s.isBundle {
			s.lastCause = fmt.Errorf("%w: %s: %s", s.lastCause, report.Code, report.Detail)
		}
	}
	if a.unreportedCounts[index] == 0 {
		a.releaseItem(reported, report.Code.IsRetryable() && !report.IsArchived || report.Status == StatusPending, now)
	}
}

// needsExpiryConfirmation reports whether this is the first attempt to report an expiry of reported, and another of the firm's
// validators can check that. An absence has no proof, so one wrong bit in a validator's index could invite a second payment.
func (a *attempt) needsExpiryConfirmation(reported *item, now time.Time) bool {
	if reported.expiryAttempt == nil && slices.ContainsFunc(a.dispatcher.validators, func(other *validator) bool {
		return other != a.validator && !other.isFallback && !other.hasFailed(now)
	}) {
		reported.expiryAttempt = a
	}
	return reported.expiryAttempt == a
}

// recordFailure pauses a validator that lacks capacity, and avoids one that failed otherwise.
func (a *attempt) recordFailure(now time.Time, cause error) {
	if a.hasFailed {
		return
	}
	a.hasFailed = true
	if code := GetCode(cause); code == CodeOverloaded || code == CodeRateLimited {
		a.validator.pause(now, getRetryDelay(cause))
		a.dispatcher.lastCause = cause
	} else {
		a.dispatcher.recordFailure(a.validator, now, cause)
	}
	sendSignal(a.dispatcher.wake)
}

// releaseItem removes an unresolved item from the attempt. If that was its last, it joins the retries,
// where the validators' windows pace it, or else is deferred.
func (a *attempt) releaseItem(released *item, shouldEnqueue bool, now time.Time) {
	a.awaitedCount--
	released.attempts = slices.DeleteFunc(released.attempts, func(open *attempt) bool { return open == a })
	// Only a deferred item can go to another firm's validator while one of the firm's own seems healthy.
	prefersFallback := a.isAcknowledged && a.validator.isUndelivering(now)
	switch {
	case len(released.attempts) > 0:
	case released.submission.applyRefusals(released):
		a.dispatcher.finishItem(released, a)
	case shouldEnqueue && !released.needsOwnValidator && !prefersFallback:
		a.dispatcher.enqueueRetry(released)
		sendSignal(a.dispatcher.wake)
	default:
		a.dispatcher.deferItem(released, a.validator, now)
	}
}

// finish ends the attempt with the error of its request.
func (a *attempt) finish(err error) {
	d, v, now := a.dispatcher, a.validator, time.Now()
	code, isRefusal := classifyRequestError(err)
	isValidatorFailure := !isRefusal || code.IsRetryable() || isEndpointMisconfigured(err)
	if err == nil && a.awaitedCount > 0 {
		err = fmt.Errorf("the response of %s lacks an outcome", v.URL)
	}
	if errors.Is(err, errNotAwaited) {
		a.hasFailed = true // it shows no acceptance
	} else if err != nil && isValidatorFailure {
		a.recordFailure(now, err)
	}
	for index, unresolved := range a.items {
		if !slices.Contains(unresolved.attempts, a) {
			continue
		}
		refusal := &Outcome{TransferIndex: -1, Status: StatusRefused, Code: code, Detail: getDetail(err)}
		if !isValidatorFailure {
			a.applyReport(index, refusal, !v.isFallback, now)
			continue
		}
		// Another firm's validator may keep a request and then declare it unprocessed, so no error of it is proof.
		if isRefusal && (!v.isFallback || GetCode(err) == "" && !a.wasBodyRead.Load()) {
			unresolved.submission.applyReport(unresolved, refusal) // never definite: it undoes recordAttempt
		}
		unresolved.submission.lastCause = err
		a.releaseItem(unresolved, true, now)
	}
	a.releaseWindow()
	if next := a.element.Next(); next != nil {
		successor := next.Value.(*attempt)
		successor.progressTime = getLater(successor.progressTime, a.progressTime)
	}
	v.attempts.Remove(a.element)
	if isEndpointMisconfigured(err) {
		v.isMisconfigured = true
		d.refuseQueuedItems(code, err)
	}
}

// classifyRequestError reports whether err proves that the validator accepted nothing of the request.
// A connection error does so only while dialing or in the TLS handshake; the transport repeats a POST
// on a new connection only if the server declared it unprocessed.
func classifyRequestError(err error) (code Code, isRefusal bool) {
	if _, isInterrupted := errors.AsType[*interruptedError](err); isInterrupted {
		return CodeUnavailable, false
	}
	if code := GetCode(err); code != "" {
		return code, true
	}
	if isEndpointMisconfigured(err) {
		return CodeUnauthenticated, true
	}
	networkErr, isNetworkErr := errors.AsType[*net.OpError](err)
	return CodeUnavailable, isNetworkErr && (networkErr.Op == "dial" || networkErr.Op == "proxyconnect")
}

func getDetail(err error) string {
	if problem, isProblem := errors.AsType[*Problem](err); isProblem {
		return problem.Detail
	}
	return err.Error()
}
