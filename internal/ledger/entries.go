package ledger

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/store"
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

func (l *Ledger) findEntryRow(key protocol.TransferKey) (*execution.EntryRow, *Head, error) {
	state := l.getState()
	rowNumber, exists, err := state.FindRow(key)
	if err != nil {
		return nil, state.head, err
	}
	if !exists || key.Firm == execution.RetiredKeyFirm {
		return nil, state.head, ErrNotFound
	}
	row, err := l.readEntryRow(rowNumber)
	return row, state.head, err
}

func (l *Ledger) readEntryRow(rowNumber uint64) (*execution.EntryRow, error) {
	rows, err := l.index.ReadEntryRows(rowNumber, rowNumber+1)
	if err != nil {
		return nil, err
	}
	return &rows[0], nil
}

// readContent decodes the transfer or operation of row into content.
func (l *Ledger) readContent(row *execution.EntryRow, content codec.Message) error {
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

// readTransfer decodes the transfer of row, of any kind, into transfer.
func (l *Ledger) readTransfer(row *execution.EntryRow, transfer *protocol.Transfer) error {
	if row.Kind == execution.KindTransfer {
		return l.readContent(row, transfer)
	}
	return l.readContent(row, (*protocol.ExtendedTransfer)(transfer))
}

// GetEntry returns the entry with key and the head at which it read. It returns the head with ErrNotFound
// too. A *DamageError means that the entry exists, but that its content needs repair.
func (l *Ledger) GetEntry(key protocol.TransferKey) (*Entry, *Head, error) {
	row, head, err := l.findEntryRow(key)
	if err != nil {
		return nil, head, err
	}
	entry, err := l.readEntry(row)
	if err != nil {
		return nil, head, err
	}
	entry.Timestamp = head.Header.Timestamp
	if row.Height != head.Header.Height {
		block, err := l.index.ReadBlockRow(row.Height)
		if err != nil {
			return nil, head, err
		}
		entry.Timestamp = block.Timestamp
	}
	return entry, head, nil
}

// HasEntry reports whether key has a position. It reads no transaction, and reports false after a read error.
func (l *Ledger) HasEntry(key protocol.TransferKey) bool {
	_, exists, _ := l.getState().FindRow(key)
	return exists && key.Firm != execution.RetiredKeyFirm
}

// readEntry returns the entry of row, without its timestamp.
func (l *Ledger) readEntry(row *execution.EntryRow) (entry *Entry, err error) {
	entry = &Entry{Outcome: Outcome{Key: row.GetKey(), Position: row.GetPosition(), Result: row.Result}}
	transaction := protocol.Transaction{Firm: entry.Key.Firm}
	if row.Kind == execution.KindOperation {
		transaction.Operation = new(protocol.Operation)
		entry.Operation, err = transaction.Operation, l.readContent(row, transaction.Operation)
	} else {
		transaction.Transfers = make([]protocol.Transfer, 1)
		entry.Transfer, err = &transaction.Transfers[0], l.readTransfer(row, &transaction.Transfers[0])
	}
	if err != nil {
		return nil, err
	}
	entry.ContentHash = transaction.HashEntryContent(l.network, 0)
	return entry, nil
}

// readBlockEntries returns the rows of the block at height that have a position.
func (l *Ledger) readBlockEntries(height uint64) ([]execution.EntryRow, error) {
	if height == 0 || height > l.Head().Header.Height {
		return nil, fmt.Errorf("block %d: %w", height, ErrNotFound)
	}
	block, err := l.index.ReadBlockRow(height)
	if err != nil {
		return nil, err
	}
	rows, err := l.index.ReadEntryRows(block.FirstRow, block.EndRow)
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
	rows, err := l.readBlockEntries(height)
	if err != nil {
		return nil, err
	}
	outcomes := make([]Outcome, len(rows))
	for index := range rows {
		entry, err := l.readEntry(&rows[index])
		if err != nil {
			return nil, err
		}
		outcomes[index] = entry.Outcome
	}
	return outcomes, nil
}
