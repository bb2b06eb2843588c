package ledger

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/store"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// migrationRetryInterval is the wait for the repair of a damaged block.
const migrationRetryInterval = time.Second

// IsMigratingChanges reports whether the change log still lacks blocks that an earlier release applied.
func (l *Ledger) IsMigratingChanges() bool { return !l.changes.isCurrent.Load() }

// runChangeMigration builds the change log of an index that an earlier release wrote, beside the rounds.
func (l *Ledger) runChangeMigration(logger *slog.Logger) {
	logger.Info("change log migration started", "height", l.changes.getState().height, "head_height", l.Head().Header.Height)
	if err := l.waitForChangeMigration(); err != nil {
		_ = l.fail(fmt.Errorf("build the change log: %w", err))
		return
	}
	logger.Info("change log migration finished")
}

// waitForChangeMigration is migrateChanges, and waits for the repair of each damaged block.
func (l *Ledger) waitForChangeMigration() error {
	for {
		if err := l.migrateChanges(); !isDamageError(err) || !l.sleep(migrationRetryInterval) {
			return err
		}
	}
}

// migrateChanges appends the records of the applied blocks that the change log lacks. Those have protocol version 1,
// because it precedes the execution of any block that commits to a checkpoint. Calls may overlap.
func (l *Ledger) migrateChanges() error {
	w := &l.changes
	for !w.isCurrent.Load() {
		if err := l.checkWritable(); err != nil {
			return err
		}
		w.acquireTurn()
		height := w.state.height + 1
		w.isCurrent.Store(height > l.Head().Header.Height)
		w.releaseTurn()
		if w.isCurrent.Load() {
			break
		}
		record, err := l.readStoredChanges(height)
		if err != nil {
			return err
		}
		w.acquireTurn()
		err = w.appendRecord(record)
		w.releaseTurn()
		if err != nil {
			return l.fail(err)
		}
	}
	return nil
}

// readStoredChanges derives the record of an executed block of protocol version 1, which has no counters.
func (l *Ledger) readStoredChanges(height uint64) (*changeRecord, error) {
	block, err := l.index.ReadBlockRow(height)
	if err != nil {
		return nil, err
	}
	stored, err := l.readBlockRecord(height)
	if err != nil {
		return nil, err
	}
	rows, err := l.index.ReadEntryRows(block.FirstRow, block.EndRow)
	if err != nil {
		return nil, err
	}
	record := &changeRecord{height: height, hash: block.Hash, timestamp: block.Timestamp, batchCount: uint16(len(stored.Manifest)), rows: make([]execution.Row, len(rows))}
	for index := range rows {
		if record.rows[index], err = l.readExecutedRow(&rows[index], stored); err != nil {
			return nil, err
		}
	}
	parameters := &l.genesis.Parameters
	if epoch := parameters.GetEpoch(height); height == parameters.GetLastHeight(epoch) && block.NextSnapshotEpoch == epoch+2 {
		record.nextSnapshot, err = l.GetSnapshot(epoch + 2)
	}
	return record, err
}

func (l *Ledger) readExecutedRow(stored *execution.EntryRow, block *blockRecord) (execution.Row, error) {
	row := execution.Row{EntryRow: *stored}
	if !stored.IsEntry() {
		account, _ := stored.GetAdjustment()
		row.Accounts = [2]protocol.AccountID{account, account}
		return row, nil
	}
	batchIndex := block.findBatchIndex(stored.Content.Address)
	if batchIndex < 0 {
		return row, l.ReportDivergence(errors.New("an entry row refers to no batch of its block"))
	}
	row.BatchIndex = uint16(batchIndex)
	row.Content.Address -= block.batchAddresses[batchIndex] + store.RecordHeaderBytes
	if stored.Kind == execution.KindOperation {
		var operation protocol.Operation
		err := l.readContent(stored, &operation)
		row.IsProposal = operation.Kind == protocol.OperationGovernance
		return row, err
	}
	if stored.Result != protocol.ResultSettled {
		return row, nil
	}
	var transfer protocol.Transfer
	err := l.readContent(stored, &transfer)
	row.Accounts = [2]protocol.AccountID{transfer.Debit, transfer.Credit}
	return row, err
}
