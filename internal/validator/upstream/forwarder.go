package upstream

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/validator/api"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	submitTimeout  = 2 * time.Second
	reviewInterval = 100 * time.Millisecond
	// A transaction is sent again after resendInterval even if its validator stays healthy, and after refusalBackoff if that lacked capacity.
	resendInterval = 10 * time.Second
	refusalBackoff = time.Second
	// maxRetainedBytes bounds the transfers that await their block. Operations have as much again, so no flood blocks a revocation.
	maxRetainedBytes = 256 << 20
	// retainedEntryBytes estimates the memory of a decoded transfer and its map entries.
	retainedEntryBytes = 256
	// maxRequestBytes fits a request body in base64.
	maxRequestBytes = wire.MaxRequestBytes / 2
)

var (
	// ErrNoDelivery reports that no validator accepts transactions.
	ErrNoDelivery   = errors.New("none of the observer's validators accepts transactions")
	errRetainedFull = errors.New("the observer holds too many pending transactions")
)

// Forwarder passes transactions to a validator, and keeps each until it has its positions or has expired. If that validator
// fails, another gets the same bytes. It takes no outcome from a validator. It is safe for concurrent use.
type Forwarder struct {
	validators *Validators
	ledger     *ledger.Ledger
	hashSeed   maphash.Seed

	mutex     sync.Mutex
	retained  map[uint64]*retainedTransaction // by the hash of the encoding
	keyCounts map[protocol.TransferKey]int
	byteCount int
	// firmByteCounts divides byteCount by the signing firm.
	firmByteCounts map[protocol.FirmID]int
}

type retainedTransaction struct {
	*protocol.Transaction
	acceptTime time.Time
	// holder and resendTime belong to Run once the transaction is retained. holder is nil unless a validator has acknowledged it.
	holder     *Link
	resendTime time.Time
}

// verdict is what a validator did with a transaction. The zero value means that it may have queued it.
type verdict struct {
	// holder has queued it.
	holder *Link
	// isDecided means that the validator's ledger has a result for it, or is past its expiry.
	isDecided bool
	refusal   error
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

// NewForwarder returns a Forwarder that sends nothing again until Run.
func NewForwarder(validators *Validators, source *ledger.Ledger) *Forwarder {
	return &Forwarder{
		validators: validators, ledger: source, hashSeed: maphash.MakeSeed(),
		retained: make(map[uint64]*retainedTransaction), keyCounts: make(map[protocol.TransferKey]int), firmByteCounts: make(map[protocol.FirmID]int),
	}
}

// CheckDelivery returns ErrNoDelivery unless a validator accepts transactions.
func (f *Forwarder) CheckDelivery() error {
	if len(f.listDeliverers()) == 0 {
		return ErrNoDelivery
	}
	return nil
}

func (f *Forwarder) listDeliverers() []Link {
	return slices.DeleteFunc(f.validators.listAnswering(), func(link Link) bool { return !link.canDeliver() })
}

// CheckCapacity implements api.Backend. A firm may hold as much as is still free, so its flood leaves capacity to the others.
func (f *Forwarder) CheckCapacity(firm protocol.FirmID) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch freeBytes := maxRetainedBytes - f.byteCount; {
	case freeBytes < 0:
		return errRetainedFull
	case f.firmByteCounts[firm] > freeBytes:
		return fmt.Errorf("%w: the observer holds too many pending transactions of firm %d", api.ErrFirmQuota, firm)
	}
	return nil
}

func (f *Forwarder) checkRetainedBytes(limit int) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.byteCount > limit {
		return errRetainedFull
	}
	return nil
}

// FindPending implements api.Backend.
func (f *Forwarder) FindPending(keys ...protocol.TransferKey) []bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isPending := make([]bool, len(keys))
	for index, key := range keys {
		isPending[index] = f.keyCounts[key] > 0
	}
	return isPending
}

// MeasurePending returns the number of retained transfers, and the age of the oldest.
func (f *Forwarder) MeasurePending() (transferCount int, oldestAge time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	for _, transaction := range f.retained {
		oldestAge = max(oldestAge, now.Sub(transaction.acceptTime))
	}
	return len(f.keyCounts), oldestAge
}

// SubmitAll implements api.Backend. It waits for a validator's acknowledgment, so that its refusals reach the client.
func (f *Forwarder) SubmitAll(transactions []*protocol.Transaction) []error {
	if err := f.checkRetainedBytes(2 * maxRetainedBytes); err != nil {
		return slices.Repeat([]error{err}, len(transactions))
	}
	verdicts, errs := f.sendAll(context.Background(), transactions), make([]error, len(transactions))
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	for index, transaction := range transactions {
		fingerprint := maphash.Bytes(f.hashSeed, transaction.Encoded)
		if f.retained[fingerprint] != nil {
			continue
		}
		if errs[index] = verdicts[index].refusal; errs[index] == nil {
			f.retained[fingerprint] = &retainedTransaction{Transaction: transaction, acceptTime: now}
			f.retained[fingerprint].recordVerdict(verdicts[index], now)
			f.countTransaction(transaction, 1)
		}
	}
	return errs
}

func (t *retainedTransaction) recordVerdict(result verdict, now time.Time) {
	switch t.holder, t.resendTime = result.holder, now; {
	case result.holder != nil || result.isDecided:
		t.resendTime = now.Add(resendInterval)
	case result.refusal != nil && !errors.Is(result.refusal, ErrNoDelivery):
		t.resendTime = now.Add(refusalBackoff)
	}
}

// countTransaction adds transaction to the totals if sign is 1, and subtracts it if sign is -1. It needs f.mutex.
func (f *Forwarder) countTransaction(transaction *protocol.Transaction, sign int) {
	byteCount := sign * (len(transaction.Encoded) + retainedEntryBytes*transaction.EntryCount())
	f.byteCount += byteCount
	f.firmByteCounts[transaction.Firm] += byteCount
	for index := range transaction.EntryCount() {
		key := transaction.EntryKey(index)
		if f.keyCounts[key] += sign; f.keyCounts[key] == 0 {
			delete(f.keyCounts, key)
		}
	}
}

func (f *Forwarder) releaseTransaction(transaction *protocol.Transaction) {
	fingerprint := maphash.Bytes(f.hashSeed, transaction.Encoded)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.retained, fingerprint)
	f.countTransaction(transaction, -1)
}

// Run releases decided transactions, and sends those again that may be lost, until ctx ends.
func (f *Forwarder) Run(ctx context.Context) {
	ticker := time.NewTicker(reviewInterval)
	defer ticker.Stop()
	for reviewedHead := f.ledger.Head(); ; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		f.mutex.Lock()
		transactions := slices.Collect(maps.Values(f.retained))
		f.mutex.Unlock()
		if head := f.ledger.Head(); head != reviewedHead {
			transactions, reviewedHead = f.releaseDecided(transactions, head), head
		}
		f.resendLost(ctx, transactions)
	}
}

// releaseDecided returns the transactions that can still take a position after head.
func (f *Forwarder) releaseDecided(transactions []*retainedTransaction, head *execution.Head) []*retainedTransaction {
	var keys []protocol.TransferKey
	for _, transaction := range transactions {
		for index := range transaction.EntryCount() {
			keys = append(keys, transaction.EntryKey(index))
		}
	}
	isUsed := f.ledger.HasEntries(keys)
	var open []*retainedTransaction
	for _, transaction := range transactions {
		count := transaction.EntryCount()
		if slices.Contains(isUsed[:count], false) && head.Header.Timestamp <= transaction.Expiry && head.Registry.IsAuthorized(transaction.Transaction) {
			open = append(open, transaction)
		} else {
			f.releaseTransaction(transaction.Transaction)
		}
		isUsed = isUsed[count:]
	}
	return open
}

func (f *Forwarder) resendLost(ctx context.Context, transactions []*retainedTransaction) {
	links, now := f.validators.ListLinks(), time.Now()
	lost := slices.DeleteFunc(transactions, func(transaction *retainedTransaction) bool {
		holder := transaction.holder
		return now.Before(transaction.resendTime) && (holder == nil || holder.session.Err() == nil && links[holder.Index].canDeliver())
	})
	// A payer may depend on the order in which it submitted.
	slices.SortFunc(lost, func(a, b *retainedTransaction) int { return a.acceptTime.Compare(b.acceptTime) })
	bodies := make([]*protocol.Transaction, len(lost))
	for index, transaction := range lost {
		bodies[index] = transaction.Transaction
	}
	for index, result := range f.sendAll(ctx, bodies) {
		if refusal, isRefusal := errors.AsType[*refusalError](result.refusal); result.isDecided || isRefusal && !refusal.code.IsRetryable() {
			f.releaseTransaction(bodies[index])
		} else {
			lost[index].recordVerdict(result, time.Now())
		}
	}
}

// sendAll returns a verdict for each of transactions. It splits them to fit the limits of a request.
func (f *Forwarder) sendAll(ctx context.Context, transactions []*protocol.Transaction) (verdicts []verdict) {
	for len(transactions) > 0 {
		count, byteCount, entryCount := 0, 0, 0
		for ; count < min(len(transactions), wire.MaxRequestTransactions); count++ {
			byteCount, entryCount = byteCount+len(transactions[count].Encoded), entryCount+transactions[count].EntryCount()
			if byteCount > maxRequestBytes || entryCount > wire.MaxRequestTransfers {
				break
			}
		}
		verdicts, transactions = append(verdicts, f.sendRequest(ctx, transactions[:count])...), transactions[count:]
	}
	return verdicts
}

// sendRequest tries the next validator only if one has certainly queued nothing, because a refusal promises that.
func (f *Forwarder) sendRequest(parent context.Context, transactions []*protocol.Transaction) []verdict {
	encoded := make([][]byte, len(transactions))
	for index, transaction := range transactions {
		encoded[index] = transaction.Encoded
	}
	refusal := ErrNoDelivery
	for _, link := range f.listDeliverers() {
		verdicts := make([]verdict, len(transactions))
		ctx, cancel := link.newRequestContext(parent, submitTimeout)
		// The observer has checked the accounts with its client's access, which the validator does not know.
		options := client.SubmitOptions{IsRetry: true, CertifiesRejections: true}
		err := f.validators.endpoints[link.Index].Submit(ctx, encoded, options, func(outcome client.Outcome) {
			if index := outcome.TransactionIndex; index >= 0 && index < len(verdicts) {
				verdicts[index].addOutcome(&outcome, &link)
			}
		})
		cancel()
		problem, isProblem := errors.AsType[*wire.Problem](err)
		if err == nil {
			return verdicts
		} else if !isProblem {
			f.validators.recordFailure(link.Index, fmt.Errorf("did not acknowledge transactions: %w", err))
			return make([]verdict, len(transactions))
		} else if problem.Code == wire.CodeOverloaded || problem.Code == wire.CodeRateLimited {
			refusal = newRefusal(problem.Code, problem.Detail, problem.RetryAfterMillis)
		}
	}
	return slices.Repeat([]verdict{{refusal: refusal}}, len(transactions))
}

// addOutcome combines the outcomes of a transaction's transfers: one that is pending outweighs a refusal, and that outweighs a result.
func (v *verdict) addOutcome(outcome *wire.Outcome, link *Link) {
	// The observer's ledger will show a conflict too, and refuses another firm's account by itself.
	isDecided := outcome.Status != wire.StatusRefused || outcome.Code == wire.CodeIDConflict || outcome.Code == wire.CodeGroupConflict || outcome.Code == wire.CodeUnauthorizedAccount
	switch {
	case outcome.Status == wire.StatusPending:
		*v = verdict{holder: link}
	case v.holder != nil || v.refusal != nil:
	case isDecided:
		v.isDecided = true
	default:
		*v = verdict{refusal: newRefusal(outcome.Code, outcome.Detail, outcome.RetryAfterMillis)}
	}
}
