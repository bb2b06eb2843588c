package ledger

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/changelog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/statesync"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/statetable"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// maxCheckedRowsPerSecond covers whole blocks at 4,000 transfers/s. Of a larger block a random range is checked. Fewer of its rows
// are looked up, because that costs four reads for each, and the scrubs look up all.
const maxCheckedRowsPerSecond, maxLookedUpRowsPerSecond = 5000, 500

// balanceScrubPause precedes the first scrub of the balances, and each continuation. balancePagePause limits it to about 2,000 a second.
const balanceScrubPause, balancePagePause = time.Minute, 4 * time.Second

const maxBalanceScrubJitter = 4 * time.Minute

// The scrub of the IDs starts after idScrubPause, and looks up idScrubRows a second, at two disk reads each.
const (
	idScrubPause = 30 * time.Minute
	idScrubRows  = 2000
)

// stateChecker compares the index with certified checkpoints, and stops the ledger if they differ.
type stateChecker struct {
	lifecycle   *lifecycle
	heads       *headTracker
	index       *index.Index
	checkpoints *statesync.Store
	parameters  *protocol.Parameters
}

func (c *stateChecker) getRoundInterval() time.Duration {
	return c.parameters.GetRoundInterval(&c.heads.Head().Header)
}

// runStateChecks compares the index with each newly certified checkpoint. That finds wrong values with valid
// checksums. It checks two blocks in a round's time, and nothing waits for it.
func (c *stateChecker) runStateChecks(checked changelog.Checkpoint) {
	for c.lifecycle.sleep(c.getRoundInterval() / 2) {
		certified := c.checkpoints.FindCertifiedCheckpoint(c.heads.Head())
		if certified.Height <= checked.Height {
			continue
		}
		// A difference stops the ledger. Any other error is of a record that is released, or that the scrub will find.
		_ = c.checkStoredState(checked, certified, c.getRoundInterval()/2)
		checked = certified
	}
}

// checkStoredState compares the index with the records between two checkpoints, and pauses after each.
func (c *stateChecker) checkStoredState(start, end changelog.Checkpoint, pause time.Duration) error {
	for reader := c.checkpoints.NewChangeReader(start, end); c.lifecycle.sleep(pause); {
		record := new(statesync.Record)
		if exists, err := reader.ReadRecord(record); !exists {
			return err
		}
		if err := c.checkStoredBlock(record); err != nil {
			return err
		}
	}
	return query.ErrClosed
}

func (c *stateChecker) checkStoredBlock(record *statesync.Record) error {
	block, err := c.index.ReadBlockRow(record.Height)
	if err != nil {
		return err
	}
	if block.Hash != record.Hash || block.Timestamp != record.Timestamp || block.EndRow-block.FirstRow != uint64(len(record.Rows)) {
		return c.lifecycle.ReportDivergence(fmt.Errorf("the row of block %d", record.Height))
	}
	firstRow, checkedRows := c.sampleRows(block.FirstRow, record.Rows, maxCheckedRowsPerSecond)
	rows, err := c.index.ReadEntryRows(firstRow, firstRow+uint64(len(checkedRows)))
	if err != nil {
		return err
	}
	for index := range rows {
		certified := &checkedRows[index]
		certified.Height, certified.Content.Address = record.Height, rows[index].Content.Address
		if certified.EntryRow != rows[index] {
			return c.lifecycle.ReportDivergence(fmt.Errorf("a row of the entry at %v", certified.GetPosition()))
		}
	}
	view, _ := c.heads.getView()
	firstRow, checkedRows = c.sampleRows(firstRow, checkedRows, maxLookedUpRowsPerSecond)
	if err := view.CheckLookups(record.Height, firstRow, checkedRows); err != nil {
		return err
	}
	for _, row := range record.StateRows {
		if err := c.checkStoredCounter(row); err != nil {
			return err
		}
	}
	return nil
}

// sampleRows returns a random range of rows, which start at firstRow, with at most a round's share of rowsPerSecond.
func (c *stateChecker) sampleRows(firstRow uint64, rows []execution.Row, rowsPerSecond float64) (uint64, []execution.Row) {
	count := min(len(rows), int(rowsPerSecond*c.getRoundInterval().Seconds()))
	skippedCount := rand.IntN(len(rows) - count + 1)
	return firstRow + uint64(skippedCount), rows[skippedCount:][:count]
}

// checkStoredCounter relies on a counter's only growing. It leaves other rows to checkStateTable.
func (c *stateChecker) checkStoredCounter(certified statetable.Row) error {
	if !execution.IsCounter(certified.Key) {
		return nil
	}
	stored, _, err := c.heads.readCounter(execution.Counter(certified.Key))
	if expected := execution.DecodeCounter(certified.Value); err == nil && stored < expected {
		return c.lifecycle.ReportDivergence(fmt.Errorf("counter %s is %d, expected at least %d", certified.Key, stored, expected))
	}
	return err
}

// runStateScrub repeats check, which compares all stored balances or rows of the state table from next on with a certified state. So it
// also covers those that no block uses.
func runStateScrub[Key any](l *lifecycle, check func(next *Key, pause time.Duration) error, pagePause time.Duration) {
	// Validators that start together would otherwise read their change logs in the same round.
	for pause := balanceScrubPause + rand.N(maxBalanceScrubJitter); l.sleep(pause); pause = scrubInterval {
		// After an error, which is that of a state that was replaced, it continues in the next one.
		for next := new(Key); check(next, pagePause) != nil && l.sleep(balanceScrubPause); {
		}
	}
}

// checkStoredBalances checks the accounts from next on, and advances next. It pauses after each page.
func (c *stateChecker) checkStoredBalances(next *protocol.AccountID, pause time.Duration) error {
	return c.checkpoints.VisitBalances(c.heads.Head().Header.Height, *next, func(balances []statesync.Balance, rowCount uint64) error {
		view, _ := c.heads.getView()
		for _, balance := range balances {
			*next = balance.Account
			if err := view.CheckBalance(balance.Account, balance.Amount, rowCount); err != nil {
				return err
			}
		}
		if !c.lifecycle.sleep(pause) {
			return query.ErrClosed
		}
		return nil
	})
}

// runIDScrub looks up every key of the key table, which runCheckpointScrub compares with the certified digests. A pass starts at a
// random row, so that restarts leave none out.
func (c *stateChecker) runIDScrub() {
	for pause := idScrubPause; c.lifecycle.sleep(pause); pause = scrubInterval {
		view, _ := c.heads.getView()
		rowCount := view.RowCount
		stepCount := (rowCount + idScrubRows - 1) / idScrubRows
		for step, firstStep := uint64(0), rand.Uint64N(stepCount+1); step < stepCount && c.lifecycle.sleep(time.Second); step++ {
			firstRow := (firstStep + step) % stepCount * idScrubRows
			view, _ = c.heads.getView()
			// A difference stops the ledger, and the next pass covers any other error.
			_ = view.CheckIDs(firstRow, min(rowCount, firstRow+idScrubRows))
		}
	}
}
