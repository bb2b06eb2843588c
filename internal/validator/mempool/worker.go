package mempool

import (
	"bytes"
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func (p *Pool) runJobs(gathered *gathering) {
	jobs, startTime := p.waitForJobs(gathered), time.Now()
	// A worker with a backlog would otherwise keep consensus and the receiver waiting for its time slice.
	runtime.Gosched()
	var batches []checkedBatch
	for _, job := range jobs {
		if build, isBuild := job.(*dataplane.BuildBatch); isBuild {
			p.postEvent(p.buildBatch(build))
		} else if checked, err := p.checkBatch(job.(*dataplane.ValidateBatch)); err != nil {
			p.postEvent(dataplane.BatchValidated{Job: checked.job, Err: err})
		} else {
			batches = append(batches, checked)
		}
	}
	if len(batches) > 0 {
		p.verifyBatches(batches)
		gathered.lastDuration.Store(int64(time.Since(startTime)))
	}
}

func (p *Pool) hasNewTransfer(hash protocol.Hash) bool {
	return p.config.Ledger.HasNewTransfer(hash, p.config.Ledger.Head().Header.Timestamp+1)
}

func (p *Pool) findObsolete(check dataplane.CheckObsolete) dataplane.ObsoleteFound {
	return dataplane.ObsoleteFound{
		Batches: slices.DeleteFunc(check.Batches, p.hasNewTransfer),
		Transactions: slices.DeleteFunc(check.Transactions, func(transaction *dataplane.Transaction) bool {
			return p.canTakePosition(transaction.Body, p.config.Ledger.HasEntry(transaction.Body.EntryKey(0)))
		}),
	}
}

// canTakePosition takes whether the ID of the transaction's first entry is used.
func (p *Pool) canTakePosition(transaction *protocol.Transaction, isFirstUsed bool) bool {
	if head := p.config.Ledger.Head(); transaction.Expiry <= head.Header.Timestamp || !head.Registry.IsAuthorized(transaction) {
		return false
	}
	if p.config.Ledger.GetAllowances().Get(registry.GetAllowanceKey(transaction)).IsExhausted(execution.StageBatching) {
		return false
	}
	// One used ID decides for a group, and one unused ID that it may use for any other transaction.
	isGroup := transaction.GetKind() == protocol.TransferLeg
	for index := range transaction.EntryCount() {
		isUsed := isFirstUsed
		if index > 0 {
			isUsed = p.config.Ledger.HasEntry(transaction.EntryKey(index))
		}
		if isUsed == isGroup && mayUseID(transaction, index) {
			return !isUsed
		}
	}
	return isGroup
}

// filterTransactions returns the transactions that may go into a batch. A batcher answers for
// every signature in its batch, so it trusts no forwarder.
func (p *Pool) filterTransactions(transactions []dataplane.QueuedTransaction) (bodies []*protocol.Transaction, invalidForwarders []protocol.ValidatorID) {
	var items []signature.Item
	var itemIndexes []int
	bodies = make([]*protocol.Transaction, len(transactions))
	firstKeys := make([]protocol.TransferKey, len(transactions))
	for index, queued := range transactions {
		firstKeys[index] = queued.Body.EntryKey(0)
	}
	isFirstUsed := p.config.Ledger.HasEntries(firstKeys)
	for index, queued := range transactions {
		if !p.canTakePosition(queued.Body, isFirstUsed[index]) {
			continue
		}
		bodies[index] = queued.Body
		if !queued.IsVerified {
			items, itemIndexes = append(items, signature.NewTransactionItem(p.network, queued.Body)), append(itemIndexes, index)
		}
	}
	invalidItems := signature.FindInvalid(items)
	if len(invalidItems) == 0 {
		p.signatures.AddVerified(items)
	}
	for _, item := range invalidItems {
		bodies[itemIndexes[item]] = nil
		invalidForwarders = append(invalidForwarders, transactions[itemIndexes[item]].Forwarder)
	}
	return slices.DeleteFunc(bodies, func(body *protocol.Transaction) bool { return body == nil }), invalidForwarders
}

func (p *Pool) buildBatch(job *dataplane.BuildBatch) dataplane.BatchBuilt {
	bodies, invalidForwarders := p.filterTransactions(job.Transactions)
	event := dataplane.BatchBuilt{Job: job, InvalidForwarders: invalidForwarders}
	if len(bodies) == 0 {
		return event
	}
	batch, codeword, err := p.encodeBatch(job, bodies)
	if err != nil {
		p.config.Logger.Warn("cannot build a batch", "transaction_count", len(bodies), "error", err)
		event.Err = err
		return event
	}
	event.Batch, event.Codeword, event.Replacements = p.describeBatch(batch), codeword, listReplacements(job.Transactions, batch)
	return event
}

// listReplacements returns those of queued that were submitted here and are in batch, each with the batch's copy as its body.
func listReplacements(queued []dataplane.QueuedTransaction, batch *protocol.Batch) []*dataplane.Transaction {
	bodies := batch.Transactions
	copies, replacements := make([]dataplane.Transaction, 0, len(bodies)), make([]*dataplane.Transaction, 0, len(bodies))
	for _, original := range queued {
		if len(bodies) == 0 || !bytes.Equal(original.Body.Encoded, bodies[0].Encoded) {
			continue
		}
		if original.IsVerified {
			copies = append(copies, *original.Transaction)
			replacement := &copies[len(copies)-1]
			replacement.Body, replacements = &bodies[0], append(replacements, replacement)
		}
		bodies = bodies[1:]
	}
	return replacements
}

func (p *Pool) encodeBatch(job *dataplane.BuildBatch, bodies []*protocol.Transaction) (*protocol.Batch, *erasure.Codeword, error) {
	payload, batch, err := encodePayload(p.network, bodies, p.getHintBytes() > 0)
	if err != nil {
		return nil, nil, err
	}
	header := job.Header
	header.HashPrefix, header.ShardCount = dataplane.GetHashPrefix(batch.Hash), job.Parity.CountShards(len(payload))
	codeword, err := erasure.Encode(p.network, header, payload, signature.NewSigner(p.identity.Load().SigningKey))
	if err != nil {
		return nil, nil, err
	}
	return batch, codeword, p.config.Ledger.AddBatch(batch)
}

// checkedBatch has passed every check except that of its signatures.
type checkedBatch struct {
	job       *dataplane.ValidateBatch
	batch     *protocol.Batch
	described *dataplane.Batch
	hints     hintList
}

var itemBuffers = sync.Pool{New: func() any { return new([]signature.Item) }}

// verifyBatches stores those of batches whose signatures are valid, and posts an event for each.
func (p *Pool) verifyBatches(batches []checkedBatch) {
	buffer := itemBuffers.Get().(*[]signature.Item)
	items, itemCounts := (*buffer)[:0], make([]int, len(batches))
	for index, checked := range batches {
		if start := len(items); p.needsVerification(checked.batch.Hash) {
			items = p.appendUnverifiedItems(items, checked)
			itemCounts[index] = len(items) - start
		}
	}
	*buffer = items
	defer func() {
		clear(*buffer) // The hints would retain their batches.
		itemBuffers.Put(buffer)
	}()
	for index, isValid := range signature.VerifyBatches(items, itemCounts) {
		if isValid {
			p.signatures.AddVerified(items[:itemCounts[index]])
		}
		items = items[itemCounts[index]:]
		checked := &batches[index]
		event := dataplane.BatchValidated{Job: checked.job}
		if !isValid {
			event.Err = fmt.Errorf("%w %s: a transaction has an invalid signature", dataplane.ErrInvalidBatch, checked.batch.Hash)
		} else if err := p.config.Ledger.AddBatch(checked.batch); err != nil {
			event.Err = fmt.Errorf("store batch %s: %w", checked.batch.Hash, err)
		} else {
			event.Batch, event.HasNewTransfer = checked.described, p.hasNewTransfer(checked.batch.Hash)
		}
		p.postEvent(event)
	}
}

// checkBatch makes the checks that cost less than the signatures.
func (p *Pool) checkBatch(job *dataplane.ValidateBatch) (checkedBatch, error) {
	batch, hints, err := p.decodeBatch(job)
	if err != nil {
		return checkedBatch{job: job}, fmt.Errorf("%w: %w", dataplane.ErrInvalidBatch, err)
	}
	if prefix := dataplane.GetHashPrefix(batch.Hash); prefix != job.HashPrefix {
		return checkedBatch{job: job}, fmt.Errorf("%w: its hash starts with %016x, expected %016x", dataplane.ErrInvalidBatch, prefix, job.HashPrefix)
	}
	if !job.IsRequired && !p.config.Ledger.HasBatch(batch.Hash) {
		err = cmp.Or(p.checkKeys(job, batch), p.checkVersion(batch))
	}
	return checkedBatch{job: job, batch: batch, described: p.describeBatch(batch), hints: hints}, err
}

// checkVersion does not blame the sender, which may have applied the activation already.
func (p *Pool) checkVersion(batch *protocol.Batch) error {
	if version := p.config.Ledger.Head().Registry.Version; !batch.IsDecodableUnder(version.Rules()) {
		return fmt.Errorf("batch %s has a transaction of a protocol version after %s", batch.Hash, version)
	}
	return nil
}

// appendUnverifiedItems omits the transactions whose signatures this validator checked at submission.
func (p *Pool) appendUnverifiedItems(items []signature.Item, checked checkedBatch) []signature.Item {
	batch, described := checked.batch, checked.described
	submitted := make([]*dataplane.Transaction, len(batch.Transactions))
	p.mutex.Lock()
	for index, entryIndex := 0, 0; index < len(submitted); index++ {
		submitted[index] = p.core.FindSubmission(described.Entries[entryIndex].Fingerprint)
		entryIndex += batch.Transactions[index].EntryCount()
	}
	p.mutex.Unlock()
	for index := range batch.Transactions {
		if transaction := &batch.Transactions[index]; submitted[index] == nil || !bytes.Equal(submitted[index].Body.Encoded, transaction.Encoded) {
			item := signature.NewTransactionItem(p.network, transaction)
			item.Hint = checked.hints.findHint(index)
			items = append(items, item)
		}
	}
	return items
}
