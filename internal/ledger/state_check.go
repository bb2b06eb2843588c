package ledger

import (
	"errors"
	"fmt"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/changelog"
	"github.com/dovetail-clearing/dovetail/internal/store"
)

// ReportDivergence stops the ledger with ErrIndexDamaged, because cause shows that its state is not the certified one.
// The next Open rebuilds the index.
func (l *Ledger) ReportDivergence(cause error) error {
	return l.reportIndexDamage(fmt.Errorf("%w: stored state differs from the certified one: %w", store.ErrDamaged, cause))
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
	block, err := l.index.ReadBlockRow(record.height)
	if err != nil {
		return err
	}
	if block.Hash != record.hash || block.Timestamp != record.timestamp || block.EndRow-block.FirstRow != uint64(len(record.rows)) {
		return l.ReportDivergence(fmt.Errorf("the row of block %d", record.height))
	}
	rows, err := l.index.ReadEntryRows(block.FirstRow, block.EndRow)
	if err != nil {
		return err
	}
	for index := range rows {
		certified := &record.rows[index]
		certified.Height, certified.Content.Address = record.height, rows[index].Content.Address
		if certified.EntryRow != rows[index] {
			return l.ReportDivergence(fmt.Errorf("a row of the entry at %v", certified.GetPosition()))
		}
	}
	if err := l.getState().CheckLookups(record.height, block.FirstRow, record.rows); err != nil {
		return err
	}
	for _, counter := range record.counters {
		stored, _, err := l.findBalance(counter.id)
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
