package statesync

import (
	"context"
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/changelog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/statetable"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// A state's table is a tableHead, pages of balances, an empty record, and pages of the state table's rows. Without
// Rules.CommitsStateTable it ends with the pages of balances, whose last accounts stand for the counters.

// stateRowsPerPage is the length of every page of rows but the last. It is a consensus rule.
const stateRowsPerPage = 4096

// tableHead is the first record of a state's table.
type tableHead struct {
	header   protocol.Header
	registry *registry.Registry
}

func (h *tableHead) Code(c *codec.Coder) {
	h.header.Code(c)
	if c.IsDecoding() {
		h.registry = new(registry.Registry)
	}
	h.registry.Code(c)
}

func (h *tableHead) hasStateRows() bool { return h.header.Version.Rules().CommitsStateTable }

// tableReader reads a table of any version: first its balances, and then its rows.
type tableReader struct {
	head     tableHead
	records  *changelog.Reader
	readPage balanceIterator
	// counters are the rest of the page in which the accounts ended.
	counters         []Balance
	hasEndedBalances bool
}

// newTableReader reads the head of the table that records starts with.
func newTableReader(records *changelog.Reader) (*tableReader, error) {
	r := &tableReader{records: records, readPage: iteratePages(records)}
	exists, err := records.ReadRecord(&r.head)
	if err == nil && !exists {
		err = fmt.Errorf("%w: a table of balances is empty", store.ErrDamaged)
	}
	return r, err
}

// readStoredTable returns a reader of the table of state, which log has.
func (s *Store) readStoredTable(log *changelog.Log, state *State) (*tableReader, error) {
	return newTableReader(log.NewReader(changelog.Writer{Prefix: getFirstCheckpoint(s.genesis).Prefix}, state.Balances))
}

// readBalances is a balanceIterator of the accounts.
func (r *tableReader) readBalances() ([]Balance, error) {
	if r.hasEndedBalances {
		return nil, nil
	}
	page, err := r.readPage()
	accountCount, _ := slices.BinarySearchFunc(page, execution.FirstCounterAccount, compareAccount)
	r.counters, r.hasEndedBalances = page[accountCount:], err == nil && (len(page) == 0 || accountCount < len(page))
	return page[:accountCount], err
}

// iterateStateRows returns the rows. Its first call skips the balances that are unread by then.
func (r *tableReader) iterateStateRows() statetable.Iterator {
	return statetable.IteratePages(func() (page []byte, err error) {
		for !r.hasEndedBalances {
			if _, err := r.readBalances(); err != nil {
				return nil, err
			}
		}
		if r.head.hasStateRows() {
			return r.records.ReadEncodedRecord()
		}
		if len(r.counters) == 0 {
			r.counters, err = r.readPage()
		}
		page, r.counters = statetable.AppendRows(nil, decodeCounters(r.counters)), nil
		return page, err
	})
}

// writeTable fills the empty stream log, and returns its end and its size in balances, which is State.BalanceCount.
func (s *Store) writeTable(ctx context.Context, log *changelog.Log, head *tableHead, balances balanceIterator, rows statetable.Iterator) (changelog.Prefix, uint64, error) {
	height, end := head.header.Height, changelog.Writer{Prefix: getFirstCheckpoint(s.genesis).Prefix}
	if err := end.AppendRecord(log, height, head, false); err != nil {
		return end.Prefix, 0, err
	}
	balanceCount, err := writePages(log, &end, height, func() ([]Balance, error) {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		page, err := balances()
		if len(page) > 0 || err != nil || head.hasStateRows() {
			return page, err
		}
		counters, err := rows.ReadRows(stateRowsPerPage)
		return encodeCounters(counters), err
	})
	if err != nil || !head.hasStateRows() {
		return end.Prefix, balanceCount, err
	}
	if err := end.AppendRecord(log, height, encodedPage(nil), false); err != nil {
		return end.Prefix, 0, err
	}
	rowBytes, err := writeRowPages(ctx, log, &end, height, rows)
	return end.Prefix, balanceCount + rowBytes/changeBytesPerBalance, err
}

// encodedPage is a record that is only encoded.
type encodedPage []byte

func (p encodedPage) Code(c *codec.Coder) { c.Fixed(p) }

// writeRowPages appends rows to the stream that ends with writer, ends its last chunk, and returns the length of their encodings.
func writeRowPages(ctx context.Context, log *changelog.Log, writer *changelog.Writer, height uint64, rows statetable.Iterator) (byteCount uint64, _ error) {
	var page []byte
	for ctx.Err() == nil {
		listed, err := rows.ReadRows(stateRowsPerPage)
		if err != nil {
			return 0, err
		}
		if len(listed) == 0 {
			return byteCount, writer.AppendBytes(log, height, nil, changelog.MaxChunkBytes, true)
		}
		page = statetable.AppendRows(page[:0], listed)
		byteCount += uint64(len(page))
		if err := writer.AppendRecord(log, height, encodedPage(page), false); err != nil {
			return 0, err
		}
	}
	return 0, ctx.Err()
}

// encodeCounters returns the balances that stand for the rows of counters without Rules.CommitsStateTable.
func encodeCounters(rows []statetable.Row) []Balance {
	balances := make([]Balance, len(rows))
	for index, row := range rows {
		balances[index] = Balance{Account: execution.Counter(row.Key).EncodeAsAccount(), Amount: execution.DecodeCounter(row.Value)}
	}
	return balances
}

// decodeCounters is the inverse of encodeCounters.
func decodeCounters(balances []Balance) (rows []statetable.Row) {
	for _, balance := range balances {
		rows = append(rows, execution.DecodeCounterAccount(balance.Account).NewRow(balance.Amount))
	}
	return rows
}
