package ledger

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/changelog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/statesync"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// maxCheckedRows covers a whole block at the peak load. Of a larger one a random range is checked, because a row's lookups
// cost as much as its execution.
const maxCheckedRows = 10_000

// balanceScrubPause precedes the first scrub of the balances, and each continuation.
const balanceScrubPause = time.Minute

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
		certified := l.checkpoints.FindCertifiedCheckpoint(l.Head())
		if certified.Height <= checked.Height {
			continue
		}
		// A difference stops the ledger. Any other error is of a record that is released, or that the scrub will find.
		_ = l.checkStoredState(checked, certified, pause)
		checked = certified
	}
}

// checkStoredState compares the index with the records between two checkpoints, and pauses after each.
func (l *Ledger) checkStoredState(start, end changelog.Checkpoint, pause time.Duration) error {
	for reader := l.checkpoints.NewChangeReader(start, end); l.sleep(pause); {
		record := new(statesync.Record)
		if exists, err := reader.ReadRecord(record); !exists {
			return err
		}
		if err := l.checkStoredBlock(record); err != nil {
			return err
		}
	}
	return ErrClosed
}

func (l *Ledger) checkStoredBlock(record *statesync.Record) error {
	block, err := l.index.ReadBlockRow(record.Height)
	if err != nil {
		return err
	}
	if block.Hash != record.Hash || block.Timestamp != record.Timestamp || block.EndRow-block.FirstRow != uint64(len(record.Rows)) {
		return l.ReportDivergence(fmt.Errorf("the row of block %d", record.Height))
	}
	skippedCount := rand.IntN(max(len(record.Rows)-maxCheckedRows, 0) + 1)
	firstRow, checkedRows := block.FirstRow+uint64(skippedCount), record.Rows[skippedCount:min(len(record.Rows), skippedCount+maxCheckedRows)]
	rows, err := l.index.ReadEntryRows(firstRow, firstRow+uint64(len(checkedRows)))
	if err != nil {
		return err
	}
	for index := range rows {
		certified := &checkedRows[index]
		certified.Height, certified.Content.Address = record.Height, rows[index].Content.Address
		if certified.EntryRow != rows[index] {
			return l.ReportDivergence(fmt.Errorf("a row of the entry at %v", certified.GetPosition()))
		}
	}
	if err := l.getState().CheckLookups(record.Height, firstRow, checkedRows); err != nil {
		return err
	}
	for _, counter := range record.Counters {
		if err := l.checkStoredCounter(counter); err != nil {
			return err
		}
	}
	return nil
}

// checkStoredCounter relies on a counter's only growing.
func (l *Ledger) checkStoredCounter(certified statesync.Balance) error {
	stored, _, err := l.findBalance(certified.Account)
	if err == nil && stored.Amount < certified.Amount {
		return l.ReportDivergence(fmt.Errorf("counter %d is %d, expected at least %d", uint64(certified.Account), stored.Amount, certified.Amount))
	}
	return err
}

// runBalanceScrub compares every stored balance with a certified state, so it also covers the accounts that no block uses.
func (l *Ledger) runBalanceScrub() {
	for pause := balanceScrubPause; l.sleep(pause); pause = scrubInterval {
		// After an error, which is that of a state that was replaced, it continues in the next one.
		for next := protocol.AccountID(0); l.checkStoredBalances(&next, time.Second) != nil && l.sleep(balanceScrubPause); {
		}
	}
}

// checkStoredBalances checks the accounts from next on, and advances next. It pauses after each page.
func (l *Ledger) checkStoredBalances(next *protocol.AccountID, pause time.Duration) error {
	return l.checkpoints.VisitBalances(l.Head().Header.Height, *next, func(balances []statesync.Balance, rowCount uint64) (err error) {
		state := l.getState()
		for _, balance := range balances {
			if *next = balance.Account; execution.IsCounter(balance.Account) {
				err = l.checkStoredCounter(balance)
			} else {
				err = state.CheckBalance(balance.Account, balance.Amount, rowCount)
			}
			if err != nil {
				return err
			}
		}
		if !l.sleep(pause) {
			return ErrClosed
		}
		return nil
	})
}
