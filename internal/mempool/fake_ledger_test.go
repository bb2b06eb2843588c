package mempool

import (
	"maps"
	"slices"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/ledger"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// fakeLedger keeps pending batches, the batches of the latest block and the certified keys in memory.
type fakeLedger struct {
	firmKeys []protocol.PublicKey

	mutex           sync.Mutex
	header          protocol.Header
	pending, recent map[protocol.Hash]*protocol.Batch
	entries         map[protocol.TransferKey]bool
	// onAdd is optional, and runs for each new batch.
	onAdd func(*protocol.Batch)
}

func newFakeLedger(firmKeys []protocol.PublicKey) *fakeLedger {
	return &fakeLedger{firmKeys: firmKeys, pending: map[protocol.Hash]*protocol.Batch{}, entries: map[protocol.TransferKey]bool{}}
}

func (l *fakeLedger) findBatch(hash protocol.Hash) *protocol.Batch {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if batch := l.pending[hash]; batch != nil {
		return batch
	}
	return l.recent[hash]
}

func (l *fakeLedger) AddBatch(batch *protocol.Batch) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.pending[batch.Hash] == nil && l.recent[batch.Hash] == nil {
		l.pending[batch.Hash] = batch
		if l.onAdd != nil {
			l.onAdd(batch)
		}
	}
	return nil
}

func (l *fakeLedger) DropBatch(hash protocol.Hash) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.pending, hash)
}

func (l *fakeLedger) HasBatch(hash protocol.Hash) bool { return l.findBatch(hash) != nil }

func (l *fakeLedger) GetBatch(hash protocol.Hash) ([]byte, error) {
	if batch := l.findBatch(hash); batch != nil {
		return batch.Encoded, nil
	}
	return nil, ledger.ErrNotFound
}

func (l *fakeLedger) HasNewTransfer(hash protocol.Hash, timestamp protocol.Time) bool {
	batch := l.findBatch(hash)
	return batch != nil && slices.ContainsFunc(batch.Transactions, func(transaction protocol.Transaction) bool {
		return transaction.Expiry >= timestamp && l.IsAuthorized(&transaction) && !l.HasEntry(transaction.EntryKey(0))
	})
}

func (l *fakeLedger) ListPendingBatches() []*protocol.Batch {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Collect(maps.Values(l.pending))
}

func (l *fakeLedger) GetHeader() *protocol.Header {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	header := l.header
	return &header
}

func (l *fakeLedger) IsAuthorized(transaction *protocol.Transaction) bool {
	return int(transaction.Firm) < len(l.firmKeys) && l.firmKeys[transaction.Firm] == transaction.PublicKey
}

func (l *fakeLedger) HasEntry(key protocol.TransferKey) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.entries[key]
}

func (l *fakeLedger) commitBlock(block *protocol.Block, batches []*protocol.Batch) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.header, l.recent = block.Header, map[protocol.Hash]*protocol.Batch{}
	for _, batch := range batches {
		delete(l.pending, batch.Hash)
		l.recent[batch.Hash] = batch
		for index := range batch.Transactions {
			l.entries[batch.Transactions[index].EntryKey(0)] = true
		}
	}
}
