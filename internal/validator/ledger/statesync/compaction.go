package statesync

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/dovetail-clearing/dovetail/internal/validator/changelog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	// defaultMaxSortedBalances take 16 MiB, and as much while they are sorted.
	defaultMaxSortedBalances = 1 << 20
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
	// These are buffers.
	scratch []Balance
	rows    []execution.Row
	keyData []byte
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
		encoded, err := reader.ReadEncodedRecord()
		if encoded != nil {
			err = errors.Join(ctx.Err(), c.addRecord(encoded))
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
	tableEnd := changelog.Writer{Prefix: getFirstCheckpoint(s.genesis).Prefix}
	if err := tableEnd.AppendRecord(table, c.height, &c.head, false); err != nil {
		return err
	}
	merged := mergeBalances(readPrevious, mergeBalances(append(c.runs, iterateSlice(c.unsorted))...))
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

func (c *compaction) addRecord(encoded []byte) error {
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
	if c.unsorted = append(c.unsorted, record.Counters...); len(c.unsorted) < c.maxSortedBalances {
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
