package ledger

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/changelog"
	"github.com/dovetail-clearing/dovetail/internal/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/store"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// ReportDivergence stops the ledger with ErrIndexDamaged, because cause shows that its state is not the certified one.
// The next Open rebuilds the index.
func (l *Ledger) ReportDivergence(cause error) error {
	return l.checkIndexError(fmt.Errorf("%w: stored state differs from the certified one: %w", store.ErrDamaged, cause))
}

// runStateChecks compares the index with each newly certified checkpoint. That finds wrong values with valid
// checksums. It checks two blocks in a round's time, and nothing waits for it.
func (l *Ledger) runStateChecks(checked changelog.Checkpoint) {
	pause := time.Duration(l.genesis.Parameters.RoundIntervalMillis) * time.Millisecond / 2
	for l.sleep(pause) {
		certified := l.findCertifiedCheckpoint(l.Head())
		if certified.Height <= checked.Height {
			continue
		}
		err := l.checkStoredState(checked.Prefix, certified.Prefix, pause)
		if l.checkWritable() != nil {
			return
		}
		if errors.Is(err, store.ErrDamaged) {
			l.damage.addChunk(checked.ChunkCount)
		}
		checked = certified
	}
}

// checkStoredState compares the index with the records between two checkpoints, and pauses after each.
func (l *Ledger) checkStoredState(start, end changelog.Prefix, pause time.Duration) error {
	reader := l.changes.log.NewReader(changelog.Writer{Prefix: start}, end.ChunkCount)
	for l.sleep(pause) {
		record, err := readChangeRecord(reader)
		if record == nil {
			return err
		}
		if err := l.checkStoredBlock(record); err != nil {
			return err
		}
	}
	return ErrClosed
}

func (l *Ledger) checkStoredBlock(record *changeRecord) error {
	block, err := l.readBlockRow(record.height)
	if err != nil {
		return err
	}
	if block.hash != record.hash || block.timestamp != record.timestamp || block.endRow-block.firstRow != uint64(len(record.rows)) {
		return l.ReportDivergence(fmt.Errorf("the row of block %d", record.height))
	}
	rows, err := l.readEntryRows(block.firstRow, block.endRow)
	if err != nil {
		return err
	}
	for index := range rows {
		certified := &record.rows[index]
		certified.Height, certified.Content.Address = record.height, rows[index].Content.Address
		if certified.EntryRow != rows[index] {
			return l.ReportDivergence(fmt.Errorf("a row of the entry at %v", certified.GetPosition()))
		}
		if err := l.checkStoredLookups(certified, block.firstRow+uint64(index)); err != nil {
			return err
		}
	}
	for _, counter := range record.counters {
		l.mutex.RLock()
		stored, err := l.findBalance(counter.id)
		l.mutex.RUnlock()
		if err != nil {
			return err
		}
		// A counter only grows.
		if stored.Amount < counter.value {
			return l.ReportDivergence(fmt.Errorf("counter %d is %d, expected at least %d", uint64(counter.id), stored.Amount, counter.value))
		}
	}
	return nil
}

// checkStoredLookups checks that the sorted runs have the row's ID and balances, unless a memtable hides them.
func (l *Ledger) checkStoredLookups(row *execution.Row, rowNumber uint64) error {
	x := l.index
	var isHidden [2]bool
	l.mutex.RLock()
	isInMemory := rowNumber >= l.previous.baseRow
	for side, account := range row.Accounts {
		isHidden[side] = (execution.Overlay{l.active.getChanges(), l.previous.getChanges()}).FindBalance(x.HashAccount(account), account, execution.StoredBalance{}).Exists
	}
	l.mutex.RUnlock()
	if isInMemory {
		return nil
	}
	if row.HasKey() {
		isFound := false
		err := x.runs[runsIDs].Find(x.HashTransferKey(row.GetKey()), func(candidate uint64) bool {
			isFound = candidate == rowNumber
			return !isFound
		})
		if err != nil {
			return l.checkIndexError(err)
		}
		if !isFound {
			return l.ReportDivergence(fmt.Errorf("the ID index lacks %s", row.ID))
		}
	}
	for side, account := range row.Accounts {
		if !row.HasMovement(side) || isHidden[side] {
			continue
		}
		if err := l.checkStoredBalance(account, row.Balances[side], newCursor(rowNumber, side)); err != nil {
			return err
		}
	}
	return nil
}

// checkStoredBalance checks that account has the balance that the movement at cursor left, or a later movement.
func (l *Ledger) checkStoredBalance(account protocol.AccountID, expected protocol.Amount, cursor Cursor) error {
	hash := l.index.HashAccount(account)
	stored, err := l.index.findBalance(hash)
	if err != nil || stored == (execution.StoredBalance{Amount: expected, Exists: true}) {
		return l.checkIndexError(err)
	}
	// writeMemtable adds postings before balances, so this read finds the movement of any balance that the first one found.
	later, err := l.index.runs[runsPostings].ListValues(hash, uint64(cursor)+1, math.MaxUint64, 1)
	if err != nil || len(later) > 0 {
		return l.checkIndexError(err)
	}
	return l.ReportDivergence(fmt.Errorf("account %s has balance %d, expected %d", account, stored.Amount, expected))
}
