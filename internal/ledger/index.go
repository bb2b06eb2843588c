package ledger

import (
	"errors"
	"fmt"
	"io"
	"math"
	"path/filepath"
	"slices"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/parallel"
	"github.com/dovetail-clearing/dovetail/internal/store"
	"github.com/dovetail-clearing/dovetail/internal/store/sortedruns"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// The sorted-run indexes.
const (
	runsIDs      = iota // hash of the transfer key to entry row number
	runsBalances        // account to balance
	runsPostings        // account, or firm's feed, to cursors
	runsCount
)

// Every transfer reads the first two, so they keep few runs. Postings merge rarely, to save writes.
var runOptions = [runsCount]sortedruns.Options{
	runsIDs:      {Name: "ids", FanIn: 4, FilterMemoryBytes: 64 << 20},
	runsBalances: {Name: "balances", FanIn: 4, FilterMemoryBytes: 16 << 20, KeepsNewest: true},
	runsPostings: {Name: "postings", FanIn: 16},
}

// index is the data that execution derives from the log. All of it can be rebuilt.
type index struct {
	fileSystem vfs.FS
	directory  string
	execution.Hasher

	entries, batches, blocks store.Table
	// blockMutex keeps a reader from seeing half of a block row's repair.
	blockMutex sync.RWMutex
	runs       [runsCount]*sortedruns.Index
	closers    []io.Closer
}

// open opens the files that state describes. Rows beyond its counts are overwritten by the replay.
func (x *index) open(state *checkpoint) error {
	openFile := x.fileSystem.Open
	if state.header.Height == 0 {
		openFile = x.fileSystem.Create
	}
	for _, layout := range []struct {
		table    *store.Table
		name     string
		rowBytes int
		rowCount uint64
	}{
		{&x.entries, "entries", entryRowBytes, state.rowCount},
		{&x.batches, "batches", batchRowBytes, state.batchRowCount},
		{&x.blocks, "blocks", blockRowBytes, state.header.Height},
	} {
		path := filepath.Join(x.directory, layout.name)
		file, err := openFile(path)
		if err != nil {
			return store.ClassifyReadError(err)
		}
		x.closers = append(x.closers, file)
		*layout.table = store.Table{File: file, Name: path, RowBytes: layout.rowBytes}
		if layout.rowCount > 0 {
			if err := layout.table.Read(layout.rowCount-1, make([]byte, layout.rowBytes)); err != nil {
				return err
			}
		}
	}
	for kind, options := range runOptions {
		runs, err := sortedruns.Open(x.fileSystem, x.directory, options, state.runs[kind])
		if err != nil {
			return err
		}
		x.runs[kind], x.closers = runs, append(x.closers, runs)
	}
	return nil
}

func (x *index) Close() (err error) {
	for _, closer := range x.closers {
		err = errors.Join(err, closer.Close())
	}
	return err
}

// hashFeed returns the posting key of a firm's feed, which is that of an account of an impossible firm.
func (x *index) hashFeed(firm protocol.FirmID) uint64 {
	return x.HashAccount(protocol.NewAccountID(math.MaxUint16, uint64(firm)))
}

// findRowNumber compares each candidate's row, because different keys can have one hash.
func (x *index) findRowNumber(hash uint64, key protocol.TransferKey) (rowNumber uint64, exists bool, err error) {
	findErr := x.runs[runsIDs].Find(hash, func(candidate uint64) bool {
		var rows []execution.EntryRow
		rows, err = readRows[execution.EntryRow](&x.entries, candidate, candidate+1)
		rowNumber, exists = candidate, err == nil && rows[0].GetKey() == key
		return err == nil && !exists
	})
	return rowNumber, exists, errors.Join(findErr, err)
}

func (x *index) findBalance(accountHash uint64) (balance execution.StoredBalance, err error) {
	err = x.runs[runsBalances].Find(accountHash, func(value uint64) bool {
		balance = execution.StoredBalance{Amount: protocol.Amount(value), Exists: true}
		return false
	})
	return balance, err
}

func (x *index) writeBlockRow(height uint64, row *blockRow) error {
	x.blockMutex.Lock()
	defer x.blockMutex.Unlock()
	return writeRows(&x.blocks, height-1, 1, func(int) codec.Message { return row })
}

func (x *index) writeBatchRows(row *blockRow, record *blockRecord) error {
	return writeRows(&x.batches, row.firstBatchRow, len(record.batchAddresses), func(index int) codec.Message {
		return (*batchRow)(&record.batchAddresses[index])
	})
}

// writeBlock writes the table rows of a block, without syncing them.
func (x *index) writeBlock(row *blockRow, record *blockRecord, executed *Execution) error {
	err := parallel.RunChunks(len(executed.Rows), execution.ChunkEntries, func(start, end int) error {
		var stored execution.EntryRow
		return writeRows(&x.entries, row.firstRow+uint64(start), end-start, func(index int) codec.Message {
			source := &executed.Rows[start+index]
			stored = source.EntryRow
			stored.Height = executed.Height
			if stored.Content.Length > 0 {
				stored.Content.Address += record.batchAddresses[source.BatchIndex] + store.RecordHeaderBytes
			}
			return &stored
		})
	})
	if err != nil {
		return err
	}
	if err := x.writeBatchRows(row, record); err != nil {
		return err
	}
	return x.writeBlockRow(executed.Height, row)
}

// writeMemtable adds one run to each sorted-run index.
func (x *index) writeMemtable(table *memtable) error {
	var records []sortedruns.Record
	for firm, cursors := range &table.feedPostings {
		for _, cursor := range cursors {
			records = append(records, sortedruns.Record{Key: x.hashFeed(protocol.FirmID(firm)), Value: cursor})
		}
	}
	records = slices.Grow(records, len(table.accountPostings))
	for _, posting := range table.accountPostings {
		records = append(records, sortedruns.Record{Key: x.HashAccount(protocol.AccountID(posting.Key)), Value: posting.Value})
	}
	if err := x.runs[runsPostings].Add(records); err != nil {
		return err
	}
	records = records[:0]
	for _, entry := range table.rowNumbers.Entries {
		records = append(records, sortedruns.Record{Key: entry.Hash, Value: entry.Value})
	}
	if err := x.runs[runsIDs].Add(records); err != nil {
		return err
	}
	records = records[:0]
	for _, entry := range table.balances.Entries {
		records = append(records, sortedruns.Record{Key: entry.Hash, Value: uint64(entry.Value)})
	}
	return x.runs[runsBalances].Add(records)
}

func (x *index) getSnapshotPath(epoch uint64) string {
	return filepath.Join(x.directory, fmt.Sprintf("snapshot-%010d", epoch))
}

// checkIndexError returns err, and stops the ledger first if err is damage of the index.
func (l *Ledger) checkIndexError(err error) error {
	if !errors.Is(err, store.ErrDamaged) {
		return err
	}
	l.requestRebuild.Do(func() {
		if l.checkWritable() == nil {
			// If this fails, the next process finds the same damage.
			_ = vfs.ReplaceFile(l.index.fileSystem, filepath.Join(l.index.directory, rebuildMarkerName), nil)
		}
	})
	return l.fail(fmt.Errorf("%w: %w", ErrIndexDamaged, err))
}

// readBlockRow needs a height from 1 to the head's.
func (l *Ledger) readBlockRow(height uint64) (*blockRow, error) {
	l.index.blockMutex.RLock()
	rows, err := readRows[blockRow](&l.index.blocks, height-1, height)
	l.index.blockMutex.RUnlock()
	if err != nil {
		return nil, l.checkIndexError(err)
	}
	return &rows[0], nil
}

func (l *Ledger) readEntryRows(first, end uint64) ([]execution.EntryRow, error) {
	rows, err := readRows[execution.EntryRow](&l.index.entries, first, end)
	return rows, l.checkIndexError(err)
}

func (l *Ledger) readEntryRow(rowNumber uint64) (*execution.EntryRow, error) {
	rows, err := l.readEntryRows(rowNumber, rowNumber+1)
	if err != nil {
		return nil, err
	}
	return &rows[0], nil
}
