package statesync

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/changelog"
	"github.com/dovetail-clearing/dovetail/internal/store"
)

const (
	// defaultMaxSortedBalances take 16 MiB, and as much while they are sorted.
	defaultMaxSortedBalances = 1 << 20
	// spillHeight names the temporary table of the sorted changes that exceed that. No state has this height.
	spillHeight = math.MaxUint64
)

// PrepareStates keeps the states that the change log can continue from its end. It returns store.ErrDamaged if the
// change log lacks that end.
func (s *Store) PrepareStates() error {
	if end := s.end.Prefix; end.ChunkCount > s.FirstChanges.ChunkCount {
		entry, err := s.changes.ReadEntry(end.ChunkCount - 1)
		if err != nil {
			return err
		}
		if entry.ComputeEnd(s.network) != end {
			return changelog.ErrDiverged
		}
	}
	err := s.updateCatalog(func(c *catalog) {
		c.States = slices.Insert(c.States, 0, newGenesisState(s.genesis))
		// A replay reaches the states above the end again, but not one that an unfinished import left after a gap.
		base := c.findBase(s.end.Height)
		count := base + 1
		for count < len(c.States) && c.States[count].PreviousHash == c.States[count-1].hash(s.network) {
			count++
		}
		if c.FirstChanges.Height > s.end.Height {
			c.FirstChanges = c.States[base].Changes
		}
		c.States = c.States[min(base, 1):count]
	})
	if err != nil {
		return err
	}
	for _, state := range s.States {
		if state.Changes.Height > 0 {
			if _, err := s.openTable(state.Changes.Height); err != nil {
				return err
			}
		}
	}
	s.knownHeight, s.compactorErr = s.getLastState().FromHeight, nil
	return s.removeTables(func(height uint64) bool { return !s.hasState(height) })
}

// findBase returns the index of the last state at or below height, or -1.
func (c *catalog) findBase(height uint64) int {
	for index := range slices.Backward(c.States) {
		if c.States[index].Changes.Height <= height {
			return index
		}
	}
	return -1
}

// RunCompactor writes each state once the change log has reached it. It returns when ctx ends, or with the first error.
func (s *Store) RunCompactor(ctx context.Context) (err error) {
	defer func() { s.updateShared(func() { s.compactorErr = err }) }()
	current := s.getShared()
	last := *current.getLastState()
	for examined := last.Changes; ; current = s.getShared() {
		if examined.Height >= current.checkpoints[1].Height {
			select {
			case <-current.changed:
				continue
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		next, err := s.readNextCheckpoint(examined)
		if err != nil {
			return err
		}
		if last.isFollowedAt(next) {
			state := State{
				Changes: next, PreviousChanges: examined, PreviousHash: last.hash(s.network),
				FromHeight: s.getNextFromHeight(&last, next.Height),
			}
			s.raiseKnownHeight(state.FromHeight - 1)
			if err := s.writeState(ctx, &last, &state); err != nil {
				return fmt.Errorf("write the state at height %d: %w", next.Height, err)
			}
			last = state
		}
		examined = next
		s.raiseKnownHeight(max(examined.Height, last.FromHeight))
	}
}

func (s *Store) raiseKnownHeight(height uint64) {
	s.updateShared(func() { s.knownHeight = max(s.knownHeight, height) })
}

func (s *Store) readNextCheckpoint(previous changelog.Checkpoint) (changelog.Checkpoint, error) {
	for end := previous.Prefix; ; {
		entry, err := s.changes.ReadEntry(end.ChunkCount)
		if err != nil {
			return previous, err
		}
		if entry.Start != end {
			return previous, changelog.ErrDiverged
		}
		if end = entry.ComputeEnd(s.network); entry.EndsCheckpoint {
			return changelog.Checkpoint{Height: entry.Height, Prefix: end}, nil
		}
	}
}

// compaction is one state in progress.
type compaction struct {
	*Store
	height             uint64
	head               tableHead
	summaryEnd, keyEnd changelog.Writer
	// runs are the spilled changes of balances, oldest first. unsorted follow them.
	runs     []balanceIterator
	spillEnd changelog.Writer
	unsorted []Balance
}

// writeState fills the streams of state from previous and the records between them, and adds it to the catalog.
func (s *Store) writeState(ctx context.Context, previous, state *State) error {
	c := &compaction{Store: s, height: state.Changes.Height, summaryEnd: changelog.Writer{Prefix: previous.Summaries}, keyEnd: changelog.Writer{Prefix: previous.Keys}}
	readPrevious := iterateSlice(nil)
	if previous.Changes.Height > 0 {
		reader, err := s.readTable(previous, &c.head)
		if err != nil {
			return err
		}
		readPrevious = iteratePages(reader)
	}
	for reader := s.changes.NewReader(changelog.Writer{Prefix: previous.Changes.Prefix}, state.Changes.Prefix); ; {
		var record Record
		exists, err := reader.ReadRecord(&record)
		if exists {
			err = errors.Join(ctx.Err(), c.addRecord(&record))
		}
		if err != nil {
			return err
		}
		if !exists {
			break
		}
	}
	table, err := s.openTable(c.height)
	if err != nil {
		return err
	}
	tableEnd := changelog.Writer{Prefix: getFirstCheckpoint(s.genesis).Prefix}
	if err := tableEnd.AppendRecord(table, c.height, &c.head, false); err != nil {
		return err
	}
	merged := mergeBalances(readPrevious, mergeBalances(append(c.runs, iterateSlice(sortBalances(c.unsorted)))...))
	state.BalanceCount, err = writePages(table, &tableEnd, c.height, func() ([]Balance, error) {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		return merged()
	})
	if err == nil && len(c.runs) > 0 {
		err = s.removeTables(func(height uint64) bool { return height == spillHeight })
	}
	if err != nil {
		return err
	}
	state.Summaries, state.Keys, state.Balances = c.summaryEnd.Prefix, c.keyEnd.Prefix, tableEnd.Prefix
	return s.saveState(table, func(c *catalog) { c.States = append(c.States, *state) })
}

// saveState makes the streams of a state durable, and then the edit that lists it.
func (s *Store) saveState(table *changelog.Log, edit func(*catalog)) error {
	for _, log := range []*changelog.Log{s.summaries, s.keys, table} {
		if err := log.Sync(); err != nil {
			return err
		}
	}
	return s.updateCatalog(edit)
}

// readTable decodes the head of the stored table of state, and returns a reader of its pages.
func (s *Store) readTable(state *State, head *tableHead) (*changelog.Reader, error) {
	table, err := s.openTable(state.Changes.Height)
	if err != nil {
		return nil, err
	}
	reader := table.NewReader(changelog.Writer{Prefix: getFirstCheckpoint(s.genesis).Prefix}, state.Balances)
	return reader, readTableHead(reader, head)
}

func readTableHead(reader *changelog.Reader, head *tableHead) error {
	exists, err := reader.ReadRecord(head)
	if err == nil && !exists {
		return fmt.Errorf("%w: a table of balances is empty", store.ErrDamaged)
	}
	return err
}

func (c *compaction) addRecord(record *Record) error {
	isLast := record.Height == c.height
	if err := c.summaryEnd.AppendRecord(c.summaries, record.Height, record.buildSummary(c.network), isLast); err != nil {
		return err
	}
	c.keyEnd.Tail = appendRowKeys(c.keyEnd.Tail, record.Rows)
	if err := c.keyEnd.WriteChunks(c.keys, record.Height, keyChunkBytes, isLast); err != nil {
		return err
	}
	if record.Header != nil {
		c.head.header = *record.Header
	}
	if record.Registry != nil {
		c.head.registry = record.Registry
	}
	if c.unsorted = record.appendBalances(c.unsorted); len(c.unsorted) < c.maxSortedBalances {
		return nil
	}
	if c.unsorted = sortBalances(c.unsorted); len(c.unsorted) < c.maxSortedBalances/2 {
		return nil
	}
	return c.spillBalances()
}

func (c *compaction) spillBalances() error {
	spill, err := c.openTable(spillHeight)
	if err != nil {
		return err
	}
	start := c.spillEnd.Prefix
	if _, err := writePages(spill, &c.spillEnd, c.height, iterateSlice(c.unsorted)); err != nil {
		return err
	}
	c.runs, c.unsorted = append(c.runs, iteratePages(spill.NewReader(changelog.Writer{Prefix: start}, c.spillEnd.Prefix))), c.unsorted[:0]
	return nil
}
