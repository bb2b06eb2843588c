package query

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/history"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

func (r *historyReader) findEntryRow(key protocol.TransferKey) (_ *execution.EntryRow, rowNumber uint64, _ error) {
	if key.Firm >= protocol.MaxFirms {
		return nil, 0, ErrNotFound
	}
	return r.findKeyRow(key)
}

// findKeyRow also finds the keys of impossible firms, which are no entry's ID.
func (r *historyReader) findKeyRow(key protocol.TransferKey) (_ *execution.EntryRow, rowNumber uint64, _ error) {
	rowNumber, exists, err := r.FindRow(key)
	if err != nil {
		return nil, 0, err
	}
	if !exists {
		return nil, 0, ErrNotFound
	}
	row, err := r.readRow(rowNumber)
	return row, rowNumber, err
}

// readContent decodes the transfer or operation of row into content.
func (r *historyReader) readContent(row *execution.EntryRow, content codec.Message) error {
	if !r.isArchived(row.Height) {
		return r.config.Blocks.ReadContent(row, content)
	}
	batchIndex, distance := blocklog.SplitRelative(row.Content)
	batch, err := r.readArchivedBatch(row.Height, int(batchIndex))
	if err != nil {
		return err
	}
	// The copy keeps a result from retaining the whole batch.
	return codec.Decode(bytes.Clone(batch[distance-store.RecordHeaderBytes:][:row.Content.Length]), content)
}

// readTransfer decodes the transfer of row, of any kind, into transfer.
func (r *historyReader) readTransfer(row *execution.EntryRow, transfer *protocol.Transfer) error {
	if row.IsLedgerEnding() {
		*transfer = row.GetLedgerEnding(r.head.Registry)
		return nil
	}
	return r.readContent(row, row.GetTransferMessage(transfer))
}

// GetEntry returns the entry with key and the head at which it read. It returns the head with ErrNotFound
// too. If IsBlockUnavailable holds for its error, the entry exists.
func (q *Reader) GetEntry(key protocol.TransferKey) (entry *Entry, head *execution.Head, err error) {
	entry, err = readHistory(q, func(r *historyReader) (*Entry, error) {
		head = r.head
		row, rowNumber, err := r.findEntryRow(key)
		if err != nil {
			return nil, err
		}
		return r.readVerifiedEntry(key, rowNumber, row)
	})
	return entry, head, err
}

// GetLocalEntry is GetEntry, but returns ErrArchived where that would wait for the archive.
func (q *Reader) GetLocalEntry(key protocol.TransferKey) (*Entry, *execution.Head, error) {
	return q.WithArchiveHook(refuseArchive).GetEntry(key)
}

// HasEntry reports whether key has a position. It never reads the archive, and reports false after a read error.
func (q *Reader) HasEntry(key protocol.TransferKey) bool {
	return q.HasEntries([]protocol.TransferKey{key})[0]
}

// HasEntries is HasEntry for each of keys. Their disk reads overlap.
func (q *Reader) HasEntries(keys []protocol.TransferKey) []bool {
	results, _ := q.FindEntries(keys)
	return results
}

// FindEntries is HasEntries with its read error.
func (q *Reader) FindEntries(keys []protocol.TransferKey) ([]bool, error) {
	results, err := q.findKeys(keys)
	for index, key := range keys {
		results[index] = results[index] && key.Firm < protocol.MaxFirms
	}
	return results, err
}

// findKeys is FindEntries, also for the keys of impossible firms.
func (q *Reader) findKeys(keys []protocol.TransferKey) ([]bool, error) {
	view, _ := q.config.GetView()
	hashes, results := make([]uint64, len(keys)), make([]bool, len(keys))
	for index, key := range keys {
		hashes[index] = q.config.Hasher.HashTransferKey(key)
	}
	rows, err := view.FindRows(keys, hashes)
	if err == nil {
		for index, rowNumber := range rows {
			results[index] = rowNumber < view.RowCount
		}
	}
	return results, err
}

func (r *historyReader) readEntry(row *execution.EntryRow) (entry *Entry, err error) {
	entry = &Entry{Outcome: execution.Outcome{Key: row.GetKey(), Position: row.GetPosition(), Result: row.Result}}
	transaction := protocol.Transaction{Firm: row.GetOwner()}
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
	entry.ContentHash = transaction.HashEntryContent(r.config.Network, 0)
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
func (q *Reader) ListOutcomes(height uint64) ([]execution.Outcome, error) {
	if recent := q.config.FindRecentOutcomes(height); recent != nil {
		return recent, nil
	}
	return readHistory(q, func(r *historyReader) ([]execution.Outcome, error) { return r.readOutcomes(height) })
}

func (r *historyReader) readOutcomes(height uint64) ([]execution.Outcome, error) {
	rows, err := r.readBlockEntries(height)
	if err != nil {
		return nil, err
	}
	outcomes := make([]execution.Outcome, len(rows))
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
func (q *Reader) HasArchivedEntries() bool { return q.config.GetFloor().Height > 0 }

// ReadDecoyEntry follows a GetEntry whose caller must not learn whether key is used. Unless that has read the archive, this reads
// an archived entry that key selects, so the archive's errors and delays are alike for both kinds of key.
func (q *Reader) ReadDecoyEntry(key protocol.TransferKey) error {
	_, err := readHistory(q, func(r *historyReader) (*Entry, error) {
		floorRow := r.floorCursor.GetRowNumber()
		if rowNumber, exists, err := r.FindRow(key); err != nil || floorRow == 0 || exists && rowNumber < floorRow {
			return nil, err
		}
		row, err := r.readRow(q.config.Hasher.HashTransferKey(key) % floorRow)
		if err != nil || !row.IsEntry() {
			return nil, err
		}
		return r.readEntry(row)
	})
	return err
}

// GetEntryAt returns the entry at position. It reads all rows of that block.
func (q *Reader) GetEntryAt(position protocol.Position) (*Entry, error) {
	key, err := readHistory(q, func(r *historyReader) (protocol.TransferKey, error) {
		rows, err := r.readBlockEntries(position.Height)
		if err == nil && int(position.Index) >= len(rows) {
			err = ErrNotFound
		}
		if err != nil {
			return protocol.TransferKey{}, err
		}
		return rows[position.Index].GetKey(), nil
	})
	if err != nil {
		return nil, err
	}
	return readHistory(q, func(r *historyReader) (*Entry, error) {
		row, rowNumber, err := r.findKeyRow(key)
		if err != nil {
			return nil, err
		}
		return r.readVerifiedEntry(key, rowNumber, row)
	})
}

// GetReturnedAmount returns the sum of the settled returns of the transfer at position, and the head at which it read.
func (q *Reader) GetReturnedAmount(position protocol.Position) (protocol.Amount, *execution.Head, error) {
	return q.config.ReadCounter(execution.GetReturnCounter(position))
}
