package ledger

import (
	"github.com/dovetail-clearing/dovetail/internal/ledger/execution"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// headState is the ledger's State.
type headState struct{ ledger *Ledger }

func (s headState) Lock() { s.ledger.mutex.RLock() }

func (s headState) Unlock() { s.ledger.mutex.RUnlock() }

func (s headState) GetHead() *Head { return s.ledger.head }

func (s headState) FindBalance(account protocol.AccountID) (execution.StoredBalance, error) {
	return s.ledger.findBalance(account)
}

func (s headState) HasKey(hash uint64, key protocol.TransferKey) (bool, error) {
	_, exists, err := s.ledger.findRowNumber(hash, key)
	return exists, err
}

func (s headState) ReadEntries(batch *execution.Batch) ([]execution.EntryState, execution.Overlay, error) {
	prefetched, err := s.ledger.refreshPrefetch(batch)
	if err != nil {
		return nil, nil, err
	}
	return prefetched.Entries, s.ledger.listMemtablesAfter(prefetched.Height), nil
}

func (s headState) GetBlockHash(height uint64) (protocol.Hash, error) {
	row, err := s.ledger.readBlockRow(height)
	if err != nil {
		return protocol.Hash{}, err
	}
	return row.hash, nil
}

func (s headState) GetHistory() (protocol.HistoryFrontier, error) {
	return s.ledger.accumulator.GetFrontier(s.ledger.head.Header.Height)
}

func (s headState) GetCheckpointHash(height uint64, parent *Registry) (protocol.Hash, error) {
	checkpoint, err := s.ledger.findCheckpoint(height, parent)
	return checkpoint.Hash(s.ledger.network), err
}

// refreshPrefetch returns a prefetch of batch after which the memtables hold every block. It needs
// l.mutex for reading.
func (l *Ledger) refreshPrefetch(batch *execution.Batch) (*execution.Prefetch, error) {
	if current := batch.Prefetch.Load(); current != nil && current.Height >= l.previous.baseHeight {
		return current, nil
	}
	fresh := &execution.Prefetch{Height: l.head.Header.Height, Entries: make([]execution.EntryState, len(batch.Entries))}
	l.active.rowNumbers.WarmSlots(batch.KeyHashes)
	l.previous.rowNumbers.WarmSlots(batch.KeyHashes)
	l.index.runs[runsIDs].WarmFilters(batch.KeyHashes)
	l.balanceCache.warmSlots(batch.AccountHashes)
	for index := range batch.Entries {
		entry, result := &batch.Entries[index], &fresh.Entries[index]
		var err error
		if _, result.IsDuplicate, err = l.findRowNumber(batch.KeyHashes[index], entry.GetKey()); err != nil {
			return nil, err
		}
		if transfer := entry.GetTransfer(); transfer != nil && !result.IsDuplicate {
			for side, account := range [2]protocol.AccountID{transfer.Debit, transfer.Credit} {
				if result.Balances[side], err = l.findBalance(account); err != nil {
					return nil, err
				}
			}
		}
	}
	batch.Prefetch.Store(fresh)
	return fresh, nil
}
