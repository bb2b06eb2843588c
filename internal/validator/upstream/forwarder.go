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

	"github.com/dovetail-clearing/dovetail/internal/validator/api"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	reviewInterval = 100 * time.Millisecond
	// An acknowledged transaction goes to the next validator after the blocks of resendInterval, and at least minResendBlocks, so a
	// halt does not count. One that every validator refuses is sent again after refusalBackoff.
	resendInterval  = 10 * time.Second
	minResendBlocks = 4
	refusalBackoff  = time.Second
	// maxRetainedBytes bounds the transfers that await their block. Operations have as much again, so no flood blocks a revocation.
	maxRetainedBytes = 256 << 20
	// retainedEntryBytes estimates the memory of a decoded transfer and its map entries.
	retainedEntryBytes = 256
)

var (
	// ErrNoDelivery reports that no validator accepts transactions.
	ErrNoDelivery   = errors.New("none of the observer's validators accepts transactions")
	errRetainedFull = errors.New("the observer holds too many pending transactions")
)

// Forwarder passes transactions to a validator, and keeps each until it has its positions or has expired. If that validator
// fails, or no block takes the transaction, the next gets the same bytes. It takes no outcome from a validator. It is safe for concurrent use.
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
	// The other fields belong to Run once the transaction is retained. verdict is that of the last send, at sendTime.
	verdict  verdict
	sendTime time.Time
	// dueHeight is that by which a block should have taken it.
	dueHeight uint64
	// spareCopyCount counts the further validators that get it without a wait, so that none can delay a revocation.
	spareCopyCount int
}

// NewForwarder returns a Forwarder that sends nothing again until Run.
func NewForwarder(validators *Validators, source *ledger.Ledger) *Forwarder {
	return &Forwarder{
		validators: validators, ledger: source, hashSeed: maphash.MakeSeed(),
		retained: make(map[uint64]*retainedTransaction), keyCounts: make(map[protocol.TransferKey]int), firmByteCounts: make(map[protocol.FirmID]int),
	}
}

// CheckDelivery returns ErrNoDelivery unless a validator accepts transactions.
func (f *Forwarder) CheckDelivery() error {
	if !slices.ContainsFunc(f.validators.ListLinks(), func(link Link) bool { return link.canDeliver() }) {
		return ErrNoDelivery
	}
	return nil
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
	verdicts, errs := f.sendAll(context.Background(), transactions, nil), make([]error, len(transactions))
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now, dueHeight := time.Now(), f.computeDueHeight()
	for index, transaction := range transactions {
		fingerprint := maphash.Bytes(f.hashSeed, transaction.Encoded)
		if f.retained[fingerprint] != nil {
			continue
		}
		if errs[index] = verdicts[index].getRefusal(); errs[index] == nil {
			retained := &retainedTransaction{Transaction: transaction, acceptTime: now, verdict: verdicts[index], sendTime: now, dueHeight: dueHeight}
			if transaction.Operation != nil {
				retained.spareCopyCount = len(f.validators.endpoints) - 1
			}
			f.retained[fingerprint] = retained
			f.countTransaction(transaction, 1)
		}
	}
	return errs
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
	// Operations have their own loop, so that a revocation waits for no transfers.
	var loops sync.WaitGroup
	loops.Go(func() { f.reviewRetained(ctx, true) })
	f.reviewRetained(ctx, false)
	loops.Wait()
}

// reviewRetained is Run for either the operations or the other transactions.
func (f *Forwarder) reviewRetained(ctx context.Context, selectsOperations bool) {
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
		transactions = slices.DeleteFunc(transactions, func(transaction *retainedTransaction) bool {
			return (transaction.Operation != nil) != selectsOperations
		})
		if head := f.ledger.Head(); head != reviewedHead {
			transactions, reviewedHead = f.releaseDecided(transactions, head), head
		}
		f.resendLost(ctx, transactions, reviewedHead.Header.Height)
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
		if canTakePosition(transaction.Transaction, isUsed[:count]) && head.Header.Timestamp <= transaction.Expiry && head.Registry.IsAuthorized(transaction.Transaction) {
			open = append(open, transaction)
		} else {
			f.releaseTransaction(transaction.Transaction)
		}
		isUsed = isUsed[count:]
	}
	return open
}

// canTakePosition reports whether an entry of transaction lacks a position and may get one. isUsed has an element for each entry.
func canTakePosition(transaction *protocol.Transaction, isUsed []bool) bool {
	if transaction.Operation != nil || transaction.GetKind() == protocol.TransferLeg {
		return !slices.Contains(isUsed, true)
	}
	for index := range isUsed {
		if !isUsed[index] && transaction.MayDebit(index) {
			return true
		}
	}
	return false
}

// isOverdue reports whether the ledger has advanced to height for so long that a block should have taken t.
func (t *retainedTransaction) isOverdue(height uint64) bool {
	return time.Since(t.sendTime) >= resendInterval && height >= t.dueHeight
}

func (f *Forwarder) computeDueHeight() uint64 {
	header := &f.ledger.Head().Header
	return header.Height + max(minResendBlocks, f.ledger.Genesis().Parameters.CountRounds(header, resendInterval))
}

// mayBeLost takes the result of ListLinks.
func (t *retainedTransaction) mayBeLost(links []Link, height uint64) bool {
	switch recipient := t.verdict.recipient; {
	case recipient == nil:
		return errors.Is(t.verdict.getRefusal(), ErrNoDelivery) || time.Since(t.sendTime) >= refusalBackoff
	case !t.verdict.isAcknowledged || t.spareCopyCount > 0 || t.isOverdue(height):
		return true
	default:
		return recipient.session.Err() != nil || !links[recipient.Index].canDeliver()
	}
}

// resendLost sends each transaction that may be lost to the validator after its last recipient. None of transactions has all of its positions at height.
func (f *Forwarder) resendLost(ctx context.Context, transactions []*retainedTransaction, height uint64) {
	links := f.validators.ListLinks()
	lost := slices.DeleteFunc(transactions, func(transaction *retainedTransaction) bool { return !transaction.mayBeLost(links, height) })
	// A payer may depend on the order in which it submitted.
	slices.SortFunc(lost, func(a, b *retainedTransaction) int { return a.acceptTime.Compare(b.acceptTime) })
	// The last group has no recipient.
	groups, hasDropped := make([][]*retainedTransaction, len(links)+1), make([]bool, len(links))
	for _, transaction := range lost {
		index := len(links)
		if recipient := transaction.verdict.recipient; recipient != nil {
			index = recipient.Index
			// An honest validator holds a transaction until its predecessor has a position.
			hasDropped[index] = hasDropped[index] || transaction.isOverdue(height) && transaction.Predecessor == nil
		}
		groups[index] = append(groups[index], transaction)
	}
	for index := range links {
		if hasDropped[index] {
			f.validators.recordDrop(index)
		}
	}
	for _, group := range groups {
		if len(group) > 0 {
			f.resendGroup(ctx, group)
		}
	}
}

// resendGroup takes transactions with the same last recipient.
func (f *Forwarder) resendGroup(ctx context.Context, group []*retainedTransaction) {
	bodies := make([]*protocol.Transaction, len(group))
	for index, transaction := range group {
		bodies[index] = transaction.Transaction
	}
	for index, result := range f.sendAll(ctx, bodies, group[0].verdict.recipient) {
		transaction := group[index]
		transaction.verdict, transaction.sendTime, transaction.dueHeight = result, time.Now(), f.computeDueHeight()
		transaction.spareCopyCount = max(transaction.spareCopyCount-1, 0)
		// The ledger does not show every reason why a transaction takes no position. One of the validators is honest.
		if result.finalCount == len(f.validators.endpoints) {
			f.releaseTransaction(transaction.Transaction)
		}
	}
}
