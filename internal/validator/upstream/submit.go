package upstream

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/validator/api"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	submitTimeout = 2 * time.Second
	// maxRequestBytes fits a request body in base64.
	maxRequestBytes = wire.MaxRequestBytes / 2
)

// verdict is what the validators claim to have done with a transaction in one send.
type verdict struct {
	// recipient may have queued it, and isAcknowledged means that it says so. Every validator before it has queued nothing.
	recipient      *Link
	isAcknowledged bool
	// isDecided means that a validator's ledger has a result for it, or is past its expiry.
	isDecided bool
	// finalCount counts the validators with that claim, or with a refusal that is not retryable.
	finalCount int
	// refusal is the one with the shortest delay, or ErrNoDelivery.
	refusal error
}

// getRefusal returns nil if the transaction may be queued, or if the observer's ledger may soon have its result.
func (v *verdict) getRefusal() error {
	if v.recipient != nil || v.isDecided {
		return nil
	}
	return v.refusal
}

func (v *verdict) addRefusal(refusal *refusalError) {
	if earlier, exists := errors.AsType[*refusalError](v.refusal); !exists || refusal.delay < earlier.delay {
		v.refusal = refusal
	}
}

// answer is one validator's response for a transaction. The zero value means that it may have queued it.
type answer struct {
	isPending, isDecided bool
	refusal              *refusalError
}

func (a *answer) addOutcome(outcome *wire.Outcome) {
	switch {
	case outcome.Status == wire.StatusPending:
		a.isPending = true
	// The observer's ledger will show a conflict too, and refuses another firm's account by itself.
	case outcome.Status != wire.StatusRefused, outcome.Code == wire.CodeIDConflict, outcome.Code == wire.CodeGroupConflict, outcome.Code == wire.CodeUnauthorizedAccount:
		a.isDecided = true
	case a.refusal == nil:
		a.refusal = newRefusal(outcome.Code, outcome.Detail, outcome.RetryAfterMillis)
	}
}

// addAnswer combines the outcomes of a transaction's transfers: one that is pending outweighs a refusal, and that outweighs a result.
func (v *verdict) addAnswer(received answer, link *Link) {
	switch {
	case received.isPending || received == answer{}:
		v.recipient, v.isAcknowledged = link, received.isPending
	case received.refusal != nil:
		if v.addRefusal(received.refusal); !received.refusal.code.IsRetryable() {
			v.finalCount++
		}
	default:
		v.isDecided, v.finalCount = true, v.finalCount+1
	}
}

// refusalError is a validator's refusal. It is always reported as retryable, because only the observer's own ledger proves a final one.
type refusalError struct {
	code   wire.Code
	detail string
	delay  time.Duration
}

func newRefusal(code wire.Code, detail string, retryAfterMillis int64) *refusalError {
	delay := refusalBackoff
	if retryAfterMillis > 0 {
		delay = time.Duration(min(retryAfterMillis, wire.MaxWaitMillis)) * time.Millisecond
	}
	return &refusalError{code, detail, delay}
}

func (e *refusalError) Error() string {
	return fmt.Sprintf("the observer's validator answers %.40s: %.300s", e.code, e.detail)
}

func (e *refusalError) Is(target error) bool {
	return e.code == wire.CodeRateLimited && target == api.ErrFirmQuota
}

// RetryDelay implements api.RetryDelayer.
func (e *refusalError) RetryDelay() time.Duration { return e.delay }

// sendAll returns a verdict for each of transactions. It splits them to fit the limits of a request.
// previous is the validator that had them last, or nil.
func (f *Forwarder) sendAll(ctx context.Context, transactions []*protocol.Transaction, previous *Link) (verdicts []verdict) {
	for len(transactions) > 0 {
		count, byteCount, entryCount := 0, 0, 0
		for ; count < min(len(transactions), wire.MaxRequestTransactions); count++ {
			byteCount, entryCount = byteCount+len(transactions[count].Encoded), entryCount+transactions[count].EntryCount()
			if byteCount > maxRequestBytes || entryCount > wire.MaxRequestTransfers {
				break
			}
		}
		verdicts, transactions = append(verdicts, f.sendRequest(ctx, transactions[:count], previous)...), transactions[count:]
	}
	return verdicts
}

// listDeliverers returns the validators that accept transactions. Without previous they are in the order of preference, and those
// that dropped a transaction are last. Otherwise they follow previous in rotation, so each gets its turn. One that failed is last in both.
func (f *Forwarder) listDeliverers(previous *Link) []Link {
	links := f.validators.ListLinks()
	if previous != nil {
		links = slices.Concat(links[previous.Index+1:], links[:previous.Index+1])
	} else {
		slices.SortStableFunc(links, func(a, b Link) int {
			return getPenaltyEnd(a.dropTime, dropPenalty).Compare(getPenaltyEnd(b.dropTime, dropPenalty))
		})
	}
	slices.SortStableFunc(links, func(a, b Link) int {
		return getPenaltyEnd(a.failureTime, failurePenalty).Compare(getPenaltyEnd(b.failureTime, failurePenalty))
	})
	return slices.DeleteFunc(links, func(link Link) bool { return !link.canDeliver() })
}

// sendRequest offers each transaction to one validator after another, until one may have queued it.
func (f *Forwarder) sendRequest(ctx context.Context, transactions []*protocol.Transaction, previous *Link) []verdict {
	verdicts := slices.Repeat([]verdict{{refusal: ErrNoDelivery}}, len(transactions))
	for _, link := range f.listDeliverers(previous) {
		var open []*verdict
		var encoded [][]byte
		for index, transaction := range transactions {
			if verdicts[index].recipient == nil {
				open, encoded = append(open, &verdicts[index]), append(encoded, transaction.Encoded)
			}
		}
		if len(open) == 0 {
			break
		}
		for index, received := range f.submitToValidator(ctx, &link, encoded) {
			open[index].addAnswer(received, &link)
		}
	}
	return verdicts
}

// submitToValidator returns an answer for each of encoded, or none if the validator has queued nothing for another reason than its capacity.
func (f *Forwarder) submitToValidator(parent context.Context, link *Link, encoded [][]byte) []answer {
	ctx, cancel := link.newRequestContext(parent, submitTimeout)
	defer cancel()
	answers := make([]answer, len(encoded))
	// The observer has checked the accounts with its client's access, which the validator does not know.
	options := client.SubmitOptions{IsRetry: true, CertifiesRejections: true}
	err := f.validators.endpoints[link.Index].Submit(ctx, encoded, options, func(outcome client.Outcome) {
		if index := outcome.TransactionIndex; index >= 0 && index < len(answers) {
			answers[index].addOutcome(&outcome)
		}
	})
	problem, isProblem := errors.AsType[*wire.Problem](err)
	switch {
	case err == nil:
		return answers
	case !isProblem:
		f.validators.recordFailure(link.Index, fmt.Errorf("did not acknowledge transactions: %w", err))
		return make([]answer, len(encoded))
	case problem.Code == wire.CodeOverloaded || problem.Code == wire.CodeRateLimited:
		return slices.Repeat([]answer{{refusal: newRefusal(problem.Code, problem.Detail, problem.RetryAfterMillis)}}, len(encoded))
	}
	return nil
}
