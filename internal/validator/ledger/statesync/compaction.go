package statesync

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/dovetail-clearing/dovetail/internal/validator/changelog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/statetable"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	// defaultMaxSortedBalances take 16 MiB, and as much while they are sorted. The changes of the state table may take 16 MiB too.
	defaultMaxSortedBalances = 1 << 20
	balanceBytes             = 16
	// spillHeight names the temporary table of the sorted changes that exceed that. No state has this height.
	spillHeight = math.MaxUint64
)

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
	// rowRuns are the spilled changes of the state table, oldest first. unspilledRows follow them, one for each block.
	rowRuns, unspilledRows []statetable.Iterator
	unspilledBytes         int
	// These are buffers.
	scratch []Balance
	rows    []execution.Row
	keyData []byte
}

// writeState fills the streams of state from previous and the records between them, and adds it to the catalog.
func (s *Store) writeState(ctx context.Context, previous, state *State) error {
	c := &compaction{Store: s, height: state.Changes.Height, summaryEnd: changelog.Writer{Prefix: previous.Summaries}, keyEnd: changelog.Writer{Prefix: previous.Keys}}
	previousBalances, previousRows := iterateSlice(nil), statetable.IterateSlice(nil)
	if previous.Changes.Height > 0 {
		table, err := s.readTable(previous)
		if err != nil {
			return err
		}
		c.head, previousBalances, previousRows = table.head, table.readBalances, table.iterateStateRows()
	}
	// Growth by append would touch five times the memory. An eighth is for the block that exceeds maxSortedBalances.
	c.unsorted = make([]Balance, 0, min(2*(state.Changes.ByteCount-previous.Changes.ByteCount)/settledRowBytes, uint64(s.maxSortedBalances)*9/8))
	for reader := s.changes.NewReader(changelog.Writer{Prefix: previous.Changes.Prefix}, state.Changes.Prefix); ; {
		encoded, err := reader.ReadEncodedRecord()
		if encoded != nil {
			err = errors.Join(ctx.Err(), c.addRecord(ctx, encoded))
		}
		if err != nil {
			return err
		}
		if encoded == nil {
			break
		}
	}
	c.unsorted, _ = sortBalances(c.unsorted, c.scratch)
	table, err := s.openTable(c.height)
	if err != nil {
		return err
	}
	balances := mergeBalances(previousBalances, mergeBalances(append(c.runs, iterateSlice(c.unsorted))...))
	rows := statetable.Merge(previousRows, statetable.Merge(append(c.rowRuns, c.unspilledRows...)...)).SkipTombstones()
	state.Balances, state.BalanceCount, err = s.writeTable(ctx, table, &c.head, balances, rows)
	if err == nil && c.spillEnd.ChunkCount > 0 {
		err = s.removeTables(func(height uint64) bool { return height == spillHeight })
	}
	if err != nil {
		return err
	}
	state.Summaries, state.Keys = c.summaryEnd.Prefix, c.keyEnd.Prefix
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

// readTable returns a reader of the stored table of state.
func (s *Store) readTable(state *State) (*tableReader, error) {
	log, err := s.openTable(state.Changes.Height)
	if err != nil {
		return nil, err
	}
	return s.readStoredTable(log, state)
}

// decodeRows passes the rows at the position of decoder, which decodes encoded, to the keys and the balances. It hashes their
// stored bytes and keeps only a few decoded at a time.
func (c *compaction) decodeRows(decoder *codec.Coder, encoded []byte, summary *Summary) {
	codec.Uint32(decoder, &summary.RowCount)
	var digests []byte
	for remaining := int(summary.RowCount); remaining > 0 && decoder.Err() == nil; remaining -= len(c.rows) {
		c.rows = append(c.rows[:0], make([]execution.Row, min(remaining, index.ChunkRows))...)
		start := len(encoded) - decoder.Remaining()
		for rowIndex := range c.rows {
			c.rows[rowIndex].CodePortable(decoder)
		}
		digest := index.DigestChunk(c.network, encoded[start:len(encoded)-decoder.Remaining()])
		digests, c.keyData = append(digests, digest[:]...), appendRowKeys(c.keyData, c.rows)
		c.unsorted = (&Record{Rows: c.rows}).appendBalances(c.unsorted)
	}
	summary.RowsHash = index.HashDigests(c.network, digests)
}

func (c *compaction) addRecord(ctx context.Context, encoded []byte) error {
	var record Record
	var summary Summary
	c.keyData = c.keyData[:0]
	err := codec.Decode(encoded, codec.Func(func(decoder *codec.Coder) {
		record.codeAroundRows(decoder, func() { c.decodeRows(decoder, encoded, &summary) })
	}))
	if err != nil {
		return fmt.Errorf("decode the record of block %d: %w", record.Height, err)
	}
	summary.Height, summary.Hash, summary.Timestamp, summary.NextSnapshot = record.Height, record.Hash, record.Timestamp, record.NextSnapshot
	isLast := record.Height == c.height
	if err := c.summaryEnd.AppendRecord(c.summaries, record.Height, &summary, isLast); err != nil {
		return err
	}
	if err := c.keyEnd.AppendBytes(c.keys, record.Height, c.keyData, keyChunkBytes, isLast); err != nil {
		return err
	}
	if record.Header != nil {
		c.head.header = *record.Header
	}
	if record.Registry != nil {
		c.head.registry = record.Registry
	}
	if err := c.addStateRows(ctx, record.StateRows); err != nil {
		return err
	}
	if len(c.unsorted) < c.maxSortedBalances {
		return nil
	}
	if c.unsorted, c.scratch = sortBalances(c.unsorted, c.scratch); len(c.unsorted) < c.maxSortedBalances/2 {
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

func (c *compaction) addStateRows(ctx context.Context, rows []statetable.Row) error {
	if len(rows) == 0 {
		return nil
	}
	// The copy keeps the rest of the record from being retained.
	page := statetable.AppendRows(nil, rows)
	c.unspilledBytes += len(page)
	c.unspilledRows = append(c.unspilledRows, statetable.IteratePages(func() (unread []byte, _ error) {
		unread, page = page, nil
		return unread, nil
	}))
	if c.unspilledBytes < c.maxSortedBalances*balanceBytes {
		return nil
	}
	spill, err := c.openTable(spillHeight)
	if err != nil {
		return err
	}
	start := changelog.Writer{Prefix: c.spillEnd.Prefix}
	if _, err := writeRowPages(ctx, spill, &c.spillEnd, c.height, statetable.Merge(c.unspilledRows...)); err != nil {
		return err
	}
	c.rowRuns = append(c.rowRuns, statetable.IteratePages(spill.NewReader(start, c.spillEnd.Prefix).ReadEncodedRecord))
	c.unspilledRows, c.unspilledBytes = nil, 0
	return nil
}
