package mempool

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/erasure"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// minUnregisteredBytes: a smaller batch from unregistered keys is no fault, because an honest batcher sends one
// if a key was just revoked.
const minUnregisteredBytes = 4096

func (p *Pool) runWorker() {
	for {
		var job dataplane.Action
		select {
		case job = <-p.jobs:
		case <-p.ctx.Done():
			return
		}
		// A worker with a backlog would otherwise keep consensus and the receiver waiting for its time slice.
		runtime.Gosched()
		switch job := job.(type) {
		case *dataplane.BuildBatch:
			p.postEvent(p.buildBatch(job))
		case *dataplane.ValidateBatch:
			event := dataplane.BatchValidated{Job: job}
			if event.Batch, event.Err = p.validateBatch(job); event.Err == nil {
				event.HasNewTransfer = p.hasNewTransfer(event.Batch.Hash)
			}
			p.postEvent(event)
		}
	}
}

func (p *Pool) hasNewTransfer(hash protocol.Hash) bool {
	return p.config.Ledger.HasNewTransfer(hash, p.config.Ledger.Head().Header.Timestamp+1)
}

// filterTransactions returns the encodings of the transactions that may go into a batch. A batcher answers for
// every signature in its batch, so it trusts no forwarder.
func (p *Pool) filterTransactions(transactions []dataplane.QueuedTransaction) (encodings [][]byte, invalidForwarders []protocol.ValidatorID) {
	items, itemIndexes := make([]signature.Item, 0, len(transactions)), make([]int, 0, len(transactions))
	encodings = make([][]byte, len(transactions))
	for index, queued := range transactions {
		if !p.canTakePosition(queued.Body) {
			continue
		}
		encodings[index] = queued.Body.Encoded
		if !queued.IsVerified {
			items, itemIndexes = append(items, signature.NewTransactionItem(p.network, queued.Body)), append(itemIndexes, index)
		}
	}
	for _, item := range signature.FindInvalid(items) {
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
	batch, codeword, err := p.encodeBatch(job, slices.Grow(protocol.EncodeBatch(encodings), erasure.MaxPaddingBytes))
	if err != nil {
		p.config.Logger.Warn("cannot build a batch", "transaction_count", len(encodings), "error", err)
		return event
	}
	event.Batch, event.Codeword = p.describeBatch(batch), codeword
	return event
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

// validateBatch checks and stores a batch. The cheap checks come before the signatures.
func (p *Pool) validateBatch(job *dataplane.ValidateBatch) (*dataplane.Batch, error) {
	batch, err := p.decodeBatch(job)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", dataplane.ErrInvalidBatch, err)
	}
	described := p.describeBatch(batch)
	if !p.config.Ledger.HasBatch(batch.Hash) {
		if !job.IsRequired && p.isMostlyUnregistered(batch) {
			return nil, dataplane.ErrUnregisteredKeys
		}
		if !signature.VerifyBatch(p.listUnverifiedItems(batch, described)) {
			return nil, fmt.Errorf("%w %s: a transaction has an invalid signature", dataplane.ErrInvalidBatch, batch.Hash)
		}
	}
	if err := p.config.Ledger.AddBatch(batch); err != nil {
		return nil, fmt.Errorf("store batch %s: %w", batch.Hash, err)
	}
	return described, nil
}

// isMostlyUnregistered needs a majority, because honest validators see key changes at different times.
func (p *Pool) isMostlyUnregistered(batch *protocol.Batch) bool {
	registry, byteCount := p.config.Ledger.Head().Registry, 0
	for index := range batch.Transactions {
		if transaction := &batch.Transactions[index]; !registry.IsAuthorized(transaction) {
			byteCount += len(transaction.Encoded)
		}
	}
	return byteCount > max(len(batch.Encoded)/2, minUnregisteredBytes)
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
