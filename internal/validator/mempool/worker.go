package mempool

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// jobsPerWorker lets a worker with a backlog verify the signatures of several batches in one call, in which each
// costs less. See journal/validator-cpu.md.
const jobsPerWorker = 4

func (p *Pool) runJobs(lastJobTime time.Time) {
	jobs := p.takeJobs(lastJobTime)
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
	p.verifyBatches(batches)
}

// gatherTime is the longest wait of a job for others. It applies only while jobs arrive at shorter intervals.
const gatherTime = 10 * time.Millisecond

// takeJobs waits for one job, and adds those that follow it closely. It returns none after Close.
func (p *Pool) takeJobs(lastJobTime time.Time) (jobs []dataplane.Action) {
	defer func() { p.gatherTurn <- lastJobTime }()
	select {
	case job := <-p.jobs:
		jobs = append(jobs, job)
	case <-p.ctx.Done():
		return nil
	}
	var deadline <-chan time.Time
	if validation, isValidation := jobs[0].(*dataplane.ValidateBatch); isValidation && !validation.IsRequired && time.Since(lastJobTime) < gatherTime {
		deadline = time.After(gatherTime)
	}
	for lastJobTime = time.Now(); len(jobs) < jobsPerWorker && (deadline != nil || len(p.jobs) > 0); {
		select {
		case job := <-p.jobs:
			jobs, lastJobTime = append(jobs, job), time.Now()
		case <-deadline:
			return jobs
		}
	}
	return jobs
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
	if p.config.Ledger.GetAllowances().Get(ledger.GetAllowanceKey(transaction)).IsExhausted(ledger.StageBatching) {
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

// filterTransactions returns the encodings of the transactions that may go into a batch. A batcher answers for
// every signature in its batch, so it trusts no forwarder.
func (p *Pool) filterTransactions(transactions []dataplane.QueuedTransaction) (encodings [][]byte, invalidForwarders []protocol.ValidatorID) {
	var items []signature.Item
	var itemIndexes []int
	encodings = make([][]byte, len(transactions))
	firstKeys := make([]protocol.TransferKey, len(transactions))
	for index, queued := range transactions {
		firstKeys[index] = queued.Body.EntryKey(0)
	}
	isFirstUsed := p.config.Ledger.HasEntries(firstKeys)
	for index, queued := range transactions {
		if !p.canTakePosition(queued.Body, isFirstUsed[index]) {
			continue
		}
		encodings[index] = queued.Body.Encoded
		if !queued.IsVerified {
			items, itemIndexes = append(items, signature.NewTransactionItem(p.network, queued.Body)), append(itemIndexes, index)
		}
	}
	invalidItems := signature.FindInvalid(items)
	if len(invalidItems) == 0 {
		p.signatures.AddVerified(items)
	}
	for _, item := range invalidItems {
		encodings[itemIndexes[item]] = nil
		invalidForwarders = append(invalidForwarders, transactions[itemIndexes[item]].Forwarder)
	}
	return slices.DeleteFunc(encodings, func(encoded []byte) bool { return encoded == nil }), invalidForwarders
}

func (p *Pool) buildBatch(job *dataplane.BuildBatch) dataplane.BatchBuilt {
	encodings, invalidForwarders := p.filterTransactions(job.Transactions)
	event := dataplane.BatchBuilt{Job: job, InvalidForwarders: invalidForwarders}
	if len(encodings) == 0 {
		return event
	}
	batch, codeword, err := p.encodeBatch(job, protocol.EncodeBatchWithRoom(encodings, erasure.MaxPaddingBytes))
	if err != nil {
		p.config.Logger.Warn("cannot build a batch", "transaction_count", len(encodings), "error", err)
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

func (p *Pool) encodeBatch(job *dataplane.BuildBatch, encoded []byte) (*protocol.Batch, *erasure.Codeword, error) {
	batch, err := protocol.ParseBatch(p.network, encoded)
	if err != nil {
		return nil, nil, err
	}
	header := job.Header
	header.HashPrefix, header.ShardCount = dataplane.GetHashPrefix(batch.Hash), job.Parity.CountShards(len(encoded))
	codeword, err := erasure.Encode(p.network, header, encoded, signature.NewSigner(p.identity.Load().SigningKey))
	if err != nil {
		return nil, nil, err
	}
	return batch, codeword, p.config.Ledger.AddBatch(batch)
}

func (p *Pool) decodeBatch(job *dataplane.ValidateBatch) (batch *protocol.Batch, err error) {
	encoded := job.Encoded
	if job.Codeword != nil {
		if encoded, err = job.Codeword.(*erasure.Codeword).Decode(); err != nil {
			return nil, err
		}
	}
	if batch, err = protocol.ParseBatch(p.network, encoded); err != nil {
		return nil, err
	}
	if prefix := dataplane.GetHashPrefix(batch.Hash); prefix != job.HashPrefix {
		return nil, fmt.Errorf("its hash starts with %016x, expected %016x", prefix, job.HashPrefix)
	}
	return batch, nil
}

// checkedBatch has passed every check except that of its signatures.
type checkedBatch struct {
	job       *dataplane.ValidateBatch
	batch     *protocol.Batch
	described *dataplane.Batch
}

// verifyBatches stores those of batches whose signatures are valid, and posts an event for each.
func (p *Pool) verifyBatches(batches []checkedBatch) {
	itemLists := make([][]signature.Item, len(batches))
	for index, checked := range batches {
		if !p.config.Ledger.HasBatch(checked.batch.Hash) {
			itemLists[index] = p.listUnverifiedItems(checked.batch, checked.described)
		}
	}
	for index, isValid := range signature.VerifyBatches(itemLists) {
		if isValid {
			p.signatures.AddVerified(itemLists[index])
		}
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
	batch, err := p.decodeBatch(job)
	if err != nil {
		return checkedBatch{job: job}, fmt.Errorf("%w: %w", dataplane.ErrInvalidBatch, err)
	}
	if !job.IsRequired && !p.config.Ledger.HasBatch(batch.Hash) {
		err = p.checkKeys(job, batch)
	}
	return checkedBatch{job: job, batch: batch, described: p.describeBatch(batch)}, err
}

// listUnverifiedItems omits the transactions whose signatures this validator checked at submission.
func (p *Pool) listUnverifiedItems(batch *protocol.Batch, described *dataplane.Batch) []signature.Item {
	submitted := make([]*dataplane.Transaction, len(batch.Transactions))
	p.mutex.Lock()
	for index, entryIndex := 0, 0; index < len(submitted); index++ {
		submitted[index] = p.core.FindSubmission(described.Entries[entryIndex].Fingerprint)
		entryIndex += batch.Transactions[index].EntryCount()
	}
	p.mutex.Unlock()
	items := make([]signature.Item, 0, len(batch.Transactions))
	for index := range batch.Transactions {
		if transaction := &batch.Transactions[index]; submitted[index] == nil || !bytes.Equal(submitted[index].Body.Encoded, transaction.Encoded) {
			items = append(items, signature.NewTransactionItem(p.network, transaction))
		}
	}
	return items
}
