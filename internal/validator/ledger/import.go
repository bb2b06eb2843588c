package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/changelog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/statesync"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/sortedruns"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/statetable"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// An import writes runs of as many times limits.flushRows, which leaves fewer to merge.
const (
	importRowFactor = 4
	importKeyFactor = 16 // also for balances
)

// A log without a restart point has fewer blocks than unsavedBlockFactor times limits.flushBlocks, unless the index was lost: two
// intervals if the first write was interrupted, and another opening's interval can be a third longer.
const unsavedBlockFactor = 3

// ErrOtherHistory reports a certified checkpoint that does not continue the stored blocks.
var ErrOtherHistory = errors.New("the checkpoint belongs to another history")

// ImportCheckpoint opens a data directory, moves its head to the checkpoint of remote, and closes it. After
// statesync.ErrDownloadFailed the head is at its old height, or at an earlier checkpoint than that one.
func ImportCheckpoint(ctx context.Context, fileSystem vfs.FS, path string, genesis *protocol.Genesis, logger *slog.Logger, remote statesync.Remote) error {
	return importWithLimits(ctx, fileSystem, path, genesis, newDefaultLimits(), logger, remote)
}

func importWithLimits(ctx context.Context, fileSystem vfs.FS, path string, genesis *protocol.Genesis, limits limits, logger *slog.Logger, remote statesync.Remote) error {
	limits.scrubBytesPerSecond = 0
	if err := saveStoredBlocks(ctx, fileSystem, path, genesis, limits, logger); err != nil {
		return err
	}
	l, err := openWithLimits(fileSystem, path, genesis, limits, Options{Logger: logger, importRemote: func(checkpoints *statesync.Store, target statesync.Index) error {
		return checkpoints.ImportRemote(ctx, target, remote)
	}})
	if errors.Is(err, changelog.ErrDiverged) {
		// The rebuilds have ruled out damage.
		return fmt.Errorf("%w: %w", ErrOtherHistory, err)
	} else if err != nil {
		return err
	}
	l.indexWriter.waitForWrite()
	return errors.Join(l.Err(), l.Close())
}

// saveStoredBlocks moves the restart point to the last block of the log, unless that needs a rebuild's long replay. An import
// starts at the restart point, and would leave the later blocks without their rows.
func saveStoredBlocks(ctx context.Context, fileSystem vfs.FS, path string, genesis *protocol.Genesis, limits limits, logger *slog.Logger) error {
	l, err := openWithLimits(fileSystem, path, genesis, limits, Options{Logger: logger, Context: ctx, DeferredReplayBlocks: unsavedBlockFactor * limits.flushBlocks})
	if err != nil {
		return err
	}
	if l.view != l.indexWriter.flushedView {
		l.commitMutex.Lock()
		l.startRestartPoint(l.log.GetEnd())
		l.commitMutex.Unlock()
	}
	l.indexWriter.waitForWrite()
	return errors.Join(l.Err(), l.Close())
}

// importer is the ledger as a statesync.Index, at Open.
type importer struct {
	*Ledger
	progress *rebuildLog
	// scanStart is as in restartPoint.
	scanStart         store.Address
	nextSnapshotEpoch uint64
	// hasUnlistedRuns means that the index was flushed since the last restart point.
	hasUnlistedRuns     bool
	hasImportedBalances bool
	// summaryHeight is that of the last block without rows.
	summaryHeight   uint64
	indexedKeyCount uint64
	balances        []sortedruns.Record
	stateRows       []statetable.Row
}

// importCheckpoints moves the head to the highest certified checkpoint. It executes nothing.
func (l *Ledger) importCheckpoints(options Options, scanStart store.Address, progress *rebuildLog) error {
	m := &importer{Ledger: l, progress: progress, scanStart: scanStart, nextSnapshotEpoch: l.head.Registry.NextSnapshotEpoch}
	err := l.checkpoints.ImportStored(l.background, m)
	if err == nil && options.importRemote != nil {
		err = options.importRemote(l.checkpoints, m)
	}
	if err == nil && m.hasImportedBalances {
		err = m.mergeBalances()
	}
	// A restart point updates l.checkpoints, and its PrepareStates is not safe for concurrent use.
	m.indexWriter.waitForWrite()
	return l.checkDerivedData(err)
}

// mergeBalances finishes the merges that a state has made due, which Close would abandon. Until then each lookup reads most of its runs.
func (m *importer) mergeBalances() error {
	m.indexWriter.waitForWrite()
	if err := m.index.MergeBalances(m.background); err != nil {
		return err
	}
	m.startRestartPoint(m.scanStart)
	return m.Err()
}

func (m *importer) StartImport(checkpointHeight uint64) {
	m.indexWriter.waitForWrite()
	m.progress.logImportStart(checkpointHeight)
}

func (m *importer) GetHasher() *execution.Hasher { return &m.executor.Hasher }

func (m *importer) CheckSummary(summary *statesync.Summary) error {
	row, err := m.index.ReadBlockRow(summary.Height)
	if err == nil && (row.Hash != summary.Hash || row.EndRow-row.FirstRow != uint64(summary.RowCount)) {
		return fmt.Errorf("the row of block %d: %w", summary.Height, changelog.ErrDiverged)
	}
	return err
}

// findStoredBlock returns the log's record of a certified block, or nil.
func (m *importer) findStoredBlock(height uint64, hash protocol.Hash) (*blocklog.Record, store.Address, error) {
	address := m.unapplied.getAddress(height)
	if address == 0 {
		return nil, 0, nil
	}
	record, err := m.blocks.ReadRecordAt(height, address)
	if err != nil {
		return nil, 0, ignoreDamage(err)
	}
	if storedHash := record.Header.Hash(m.network); storedHash != hash {
		return nil, 0, fmt.Errorf("%w: the log has block %s, but the certified checkpoint has block %s", ErrOtherHistory, storedHash, hash)
	}
	m.orphans.removeBatches(record)
	m.scanStart, m.highestBatchAddress = max(m.scanStart, address), slices.Max(append([]store.Address{m.highestBatchAddress}, record.BatchAddresses...))
	return record, address, nil
}

// addSnapshot stores the snapshot that the block at height fixed, unless that is nil.
func (m *importer) addSnapshot(height uint64, snapshot *protocol.Snapshot) error {
	if m.progress.logProgress(); snapshot == nil {
		return nil
	}
	m.nextSnapshotEpoch = m.genesis.Parameters.GetEpoch(height) + 2
	return m.index.WriteSnapshot(m.nextSnapshotEpoch, snapshot)
}

func (m *importer) AddSummary(summary *statesync.Summary) error {
	_, address, err := m.findStoredBlock(summary.Height, summary.Hash)
	if err := errors.Join(err, m.addSnapshot(summary.Height, summary.NextSnapshot)); err != nil {
		return err
	}
	row := index.BlockRow{Hash: summary.Hash, Address: address, Timestamp: summary.Timestamp, RowsHash: summary.RowsHash, NextSnapshotEpoch: m.nextSnapshotEpoch}
	view, err := m.view.AddSummary(row, uint64(summary.RowCount))
	if err == nil {
		m.view, m.summaryHeight = view, summary.Height
	}
	return err
}

func (m *importer) IndexKeys(ctx context.Context, endRow uint64) error {
	m.progress.logProgress()
	if endRow = min(endRow, m.view.RowCount); endRow < m.indexedKeyCount+importKeyFactor*m.limits.flushRows {
		return m.Err()
	}
	m.indexedKeyCount = endRow
	m.indexWriter.waitForWrite()
	return m.index.IndexKeys(ctx, endRow)
}

func (m *importer) AddRecord(record *statesync.Record, executed *execution.Execution) error {
	stored, address, err := m.findStoredBlock(record.Height, record.Hash)
	if err := errors.Join(err, m.addSnapshot(record.Height, record.NextSnapshot)); err != nil {
		return err
	}
	if stored == nil {
		m.blocks.Missing.AddHeight(record.Height)
		stored = &blocklog.Record{BatchAddresses: blocklog.ListRelativeAddresses(record.BatchCount)}
	}
	view, err := m.view.AddBlock(index.BlockRow{Hash: record.Hash, Address: address, NextSnapshotEpoch: m.nextSnapshotEpoch}, stored.BatchAddresses, executed)
	if err != nil {
		return err
	}
	if m.view = view; view.RowCount-m.indexWriter.flushedView.RowCount >= importRowFactor*m.limits.flushRows {
		m.startFlush()
	}
	return m.Err()
}

func (m *importer) startFlush() {
	view := m.view
	m.indexWriter.startWrite(m.view, func() error { return view.Flush(m.background) })
	m.hasUnlistedRuns = true
}

func (m *importer) AddBalances(balances []statesync.Balance) error {
	// A run has each account once, and a table that is downloaded again starts with its lowest account.
	if count := len(m.balances); count > 0 && uint64(balances[0].Account) <= m.balances[count-1].Key {
		m.balances = nil
	}
	for _, balance := range balances {
		m.balances = append(m.balances, sortedruns.Record{Key: uint64(balance.Account), Value: uint64(balance.Amount)})
	}
	if m.progress.logProgress(); uint64(len(m.balances)) >= importKeyFactor*m.limits.flushRows {
		m.startBalanceWrite()
	}
	return m.Err()
}

// startTableWrite runs write, which changes the runs, after the flush of all added blocks.
func (m *importer) startTableWrite(write func() error) {
	if m.indexWriter.flushedView != m.view {
		m.startFlush()
	}
	m.indexWriter.startWrite(m.view, write)
}

func (m *importer) startBalanceWrite() {
	balances := m.balances
	m.balances, m.hasImportedBalances = nil, true
	m.startTableWrite(m.index.PrepareBalances(balances))
}

func (m *importer) ClearStateTable() error {
	m.stateRows = nil
	m.startTableWrite(m.index.ClearStateTable)
	return m.Err()
}

func (m *importer) AddStateRows(rows []statetable.Row) error {
	m.progress.logProgress()
	if m.stateRows = append(m.stateRows, rows...); uint64(len(m.stateRows)) >= m.limits.flushRows {
		m.startStateRowWrite()
	}
	return m.Err()
}

func (m *importer) startStateRowWrite() {
	rows := m.stateRows
	m.stateRows = nil
	m.startTableWrite(func() error { return m.index.AddStateRows(rows) })
}

func (m *importer) SetHead(header *protocol.Header, newRegistry *registry.Registry, mustPersist bool) error {
	if len(m.balances) > 0 {
		m.startBalanceWrite()
	}
	if len(m.stateRows) > 0 {
		m.startStateRowWrite()
	}
	if err := m.floor.raiseFloor(m.head.Header.Height, m.summaryHeight); err != nil {
		return err
	}
	m.head = &execution.Head{Header: *header, Hash: header.Hash(m.network), Registry: cmp.Or(newRegistry, m.head.Registry)}
	m.storedHeight = max(m.storedHeight, header.Height)
	if mustPersist || m.hasUnlistedRuns {
		m.startRestartPoint(m.scanStart)
		m.hasUnlistedRuns = false
	}
	return m.Err()
}
