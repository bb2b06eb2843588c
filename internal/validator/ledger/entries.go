package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/history"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// GetAccount returns an account and the head at which it read. It returns the head with ErrNotFound too.
func (l *Ledger) GetAccount(id protocol.AccountID) (Account, *Head, error) {
	stored, head, err := l.findBalance(id)
	accounts := head.Registry.FindAccountRange(id)
	if err != nil {
		return Account{}, head, err
	}
	if accounts == nil {
		return Account{}, head, ErrNotFound
	}
	return describeAccount(head.Registry, id, accounts, stored.Resolve(accounts)), head, nil
}

func (r *historyReader) findEntryRow(key protocol.TransferKey) (*execution.EntryRow, error) {
	rowNumber, exists, err := r.FindRow(key)
	if err != nil {
		return nil, err
	}
	if !exists || key.Firm == execution.RetiredKeyFirm {
		return nil, ErrNotFound
	}
	return r.readRow(rowNumber)
}

// readContent decodes the transfer or operation of row into content.
func (r *historyReader) readContent(row *execution.EntryRow, content codec.Message) error {
	if !r.isArchived(row.Height) {
		return r.ledger.readLoggedContent(row, content)
	}
	batchIndex, distance := splitRelative(row.Content)
	batch, err := r.readArchivedBatch(row.Height, int(batchIndex))
	if err != nil {
		return err
	}
	// The copy keeps a result from retaining the whole batch.
	return codec.Decode(bytes.Clone(batch[distance-store.RecordHeaderBytes:][:row.Content.Length]), content)
}

func (l *Ledger) readLoggedContent(row *execution.EntryRow, content codec.Message) error {
	address, err := l.locateContent(row)
	if err != nil {
		return err
	}
	data, err := l.log.ReadRange(address, int(row.Content.Length), row.Content.Checksum)
	if err == nil {
		return codec.Decode(data, content)
	}
	if !errors.Is(err, store.ErrDamaged) {
		return err
	}
	record, recordErr := l.readBlockRecord(row.Height)
	if recordErr != nil {
		return recordErr
	}
	damage := Damage{Height: row.Height}
	if index := record.findBatchIndex(address); index >= 0 {
		damage.Batch = record.Manifest[index]
	}
	return l.reportDamage(damage, err)
}

// getTransferMessage returns transfer in the encoding of the content of row.
func getTransferMessage(row *execution.EntryRow, transfer *protocol.Transfer) codec.Message {
	if row.Kind == execution.KindTransfer {
		return transfer
	}
	return (*protocol.ExtendedTransfer)(transfer)
}

// readTransfer decodes the transfer of row, of any kind, into transfer.
func (r *historyReader) readTransfer(row *execution.EntryRow, transfer *protocol.Transfer) error {
	return r.readContent(row, getTransferMessage(row, transfer))
}

// GetEntry returns the entry with key and the head at which it read. It returns the head with ErrNotFound
// too. If IsBlockUnavailable holds for its error, the entry exists.
func (l *Ledger) GetEntry(key protocol.TransferKey) (*Entry, *Head, error) {
	return l.getEntry(key, false)
}

// GetLocalEntry is GetEntry, but returns ErrArchived where that would wait for the archive.
func (l *Ledger) GetLocalEntry(key protocol.TransferKey) (*Entry, *Head, error) {
	return l.getEntry(key, true)
}

func (l *Ledger) getEntry(key protocol.TransferKey, isLocalOnly bool) (entry *Entry, head *Head, err error) {
	entry, err = readHistory(l, func(r *historyReader) (*Entry, error) {
		head, r.isLocalOnly = r.head, isLocalOnly
		row, err := r.findEntryRow(key)
		if err != nil {
			return nil, err
		}
		return r.readEntry(row)
	})
	return entry, head, err
}

// HasEntry reports whether key has a position. It never reads the archive, and reports false after a read error.
func (l *Ledger) HasEntry(key protocol.TransferKey) bool {
	return l.HasEntries([]protocol.TransferKey{key})[0]
}

// HasEntries is HasEntry for each of keys. Their disk reads overlap.
func (l *Ledger) HasEntries(keys []protocol.TransferKey) []bool {
	results, _ := l.FindEntries(keys)
	return results
}

// FindEntries is HasEntries with its read error.
func (l *Ledger) FindEntries(keys []protocol.TransferKey) ([]bool, error) {
	state, hashes, results := l.getState(), make([]uint64, len(keys)), make([]bool, len(keys))
	for index, key := range keys {
		hashes[index] = l.executor.HashTransferKey(key)
	}
	rows, err := state.FindRows(keys, hashes)
	if err == nil {
		for index, rowNumber := range rows {
			results[index] = rowNumber < state.RowCount && keys[index].Firm != execution.RetiredKeyFirm
		}
	}
	return results, err
}

func (r *historyReader) readEntry(row *execution.EntryRow) (entry *Entry, err error) {
	entry = &Entry{Outcome: Outcome{Key: row.GetKey(), Position: row.GetPosition(), Result: row.Result}}
	transaction := protocol.Transaction{Firm: entry.Key.Firm}
	if row.Kind == execution.KindOperation {
		transaction.Operation = new(protocol.Operation)
		entry.Operation, err = transaction.Operation, r.readContent(row, transaction.Operation)
	} else {
		transaction.Transfers = make([]protocol.Transfer, 1)
		entry.Transfer, err = &transaction.Transfers[0], r.readTransfer(row, &transaction.Transfers[0])
	}
	if err != nil {
		return nil, err
	}
	entry.ContentHash = transaction.HashEntryContent(r.ledger.network, 0)
	entry.Timestamp, err = r.readTimestamp(row.Height)
	return entry, err
}

// readBlockEntries returns the rows of the block at height that have a position.
func (r *historyReader) readBlockEntries(height uint64) ([]execution.EntryRow, error) {
	if height == 0 || height > r.Height {
		return nil, fmt.Errorf("block %d: %w", height, ErrNotFound)
	}
	block, err := r.readBlockRow(height)
	if err != nil {
		return nil, err
	}
	r.readAhead = history.SequentialAccess
	rows, err := r.readRows(block.FirstRow, block.EndRow)
	return slices.DeleteFunc(rows, func(row execution.EntryRow) bool { return !row.IsEntry() }), err
}

// ListOutcomes returns the outcomes of a block's entries in position order. Those of the last few blocks
// come from memory; for the others it reads each entry.
func (l *Ledger) ListOutcomes(height uint64) ([]Outcome, error) {
	l.headMutex.Lock()
	recent, distance := l.recentOutcomes, l.head.Header.Height-height
	l.headMutex.Unlock()
	if distance < uint64(len(recent)) && recent[distance] != nil {
		return recent[distance], nil
	}
	return readHistory(l, func(r *historyReader) ([]Outcome, error) { return r.readOutcomes(height) })
}

func (r *historyReader) readOutcomes(height uint64) ([]Outcome, error) {
	rows, err := r.readBlockEntries(height)
	if err != nil {
		return nil, err
	}
	outcomes := make([]Outcome, len(rows))
	for index := range rows {
		entry, err := r.readEntry(&rows[index])
		if err != nil {
			return nil, err
		}
		outcomes[index] = entry.Outcome
	}
	return outcomes, nil
}

// HasArchivedEntries reports whether GetLocalEntry can return ErrArchived.
func (l *Ledger) HasArchivedEntries() bool { return l.getFloor() > 0 }

// ReadDecoyEntry follows a GetEntry whose caller must not learn whether key is used. Unless that has read the archive, this reads
// an archived entry that key selects, so the archive's errors and delays are alike for both kinds of key.
func (l *Ledger) ReadDecoyEntry(key protocol.TransferKey) error {
	_, err := readHistory(l, func(r *historyReader) (*Entry, error) {
		floorRow := r.floorCursor.GetRowNumber()
		if rowNumber, exists, err := r.FindRow(key); err != nil || floorRow == 0 || exists && rowNumber < floorRow {
			return nil, err
		}
		row, err := r.readRow(l.executor.HashTransferKey(key) % floorRow)
		if err != nil || !row.IsEntry() {
			return nil, err
		}
		return r.readEntry(row)
	})
	return err
}
