package statesync

import (
	"cmp"
	"math"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/hashtable"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Record is what a block adds to the index, without the addresses and hash keys of one data directory. It is the
// element of the change log.
type Record struct {
	Height     uint64
	Hash       protocol.Hash
	Timestamp  protocol.Time
	BatchCount uint16
	Rows       []execution.Row
	Counters   []Balance // ascending
	// NextSnapshot is set if the block fixed a snapshot that differs from the one before.
	NextSnapshot *protocol.Snapshot
	// Header is set at the height of a checkpoint, and Registry too if it has changed since the previous one.
	Header   *protocol.Header
	Registry *registry.Registry
}

// Balance is the value of an account or a counter.
type Balance struct {
	Account protocol.AccountID
	Amount  protocol.Amount
}

// Code implements codec.Message.
func (r *Record) Code(c *codec.Coder) {
	r.codeAroundRows(c, func() { codec.List(c, "rows", &r.Rows, math.MaxInt32, (*execution.Row).CodePortable) })
}

// settledRowBytes is the encoding of a settled transfer's row, and recordHeadBytes covers the usual other fields.
const settledRowBytes, recordHeadBytes = 68, 4 << 10

// EstimateLength returns about the length of the encoding.
func (r *Record) EstimateLength() int { return recordHeadBytes + settledRowBytes*len(r.Rows) }

func (r *Record) codeAroundRows(c *codec.Coder, codeRows func()) {
	codec.Uint64(c, &r.Height)
	r.Hash.Code(c)
	codec.Uint64(c, &r.Timestamp)
	codec.Uint16(c, &r.BatchCount)
	codeRows()
	codec.List(c, "counters", &r.Counters, math.MaxInt32, func(counter *Balance, c *codec.Coder) {
		codec.Uint64(c, &counter.Account)
		codec.Uint64(c, &counter.Amount)
	})
	codec.Optional(c, &r.NextSnapshot, (*protocol.Snapshot).Code)
	codec.Optional(c, &r.Header, (*protocol.Header).Code)
	codec.Optional(c, &r.Registry, (*registry.Registry).Code)
}

// newRecord describes an applied block, without header and registry. parent is the registry before it.
func newRecord(head *execution.Head, parent *registry.Registry, executed *execution.Execution) *Record {
	record := &Record{
		Height: executed.Height, Hash: head.Hash, Timestamp: executed.Timestamp, BatchCount: uint16(len(executed.Manifest)), Rows: executed.Rows,
	}
	for _, change := range executed.Balances.Entries {
		if execution.IsCounter(change.Key) {
			record.Counters = append(record.Counters, Balance{Account: change.Key, Amount: change.Value})
		}
	}
	slices.SortFunc(record.Counters, func(left, right Balance) int { return cmp.Compare(left.Account, right.Account) })
	if head.Registry.NextSnapshotEpoch != parent.NextSnapshotEpoch {
		record.NextSnapshot = head.Registry.NextSnapshot
	}
	return record
}

// appendBalances appends each value that the block set, in execution order.
func (r *Record) appendBalances(balances []Balance) []Balance {
	for index := range r.Rows {
		row := &r.Rows[index]
		for side, account := range row.Accounts {
			if row.HasMovement(side) {
				balances = append(balances, Balance{Account: account, Amount: row.Balances[side]})
			}
		}
	}
	return append(balances, r.Counters...)
}

// buildExecution returns the parts of the block's execution that the index reads.
func (r *Record) buildExecution(hasher *execution.Hasher) *execution.Execution {
	executed := &execution.Execution{
		Height: r.Height, Timestamp: r.Timestamp, Rows: r.Rows,
		Keys:     hashtable.New[protocol.TransferKey, uint64](len(r.Rows)),
		Balances: hashtable.New[protocol.AccountID, protocol.Amount](2 * len(r.Rows)),
	}
	for index := range r.Rows {
		if row := &r.Rows[index]; row.HasKey() {
			executed.Keys.SetValue(hasher.HashTransferKey(row.GetKey()), row.GetKey(), uint64(index))
		}
	}
	for _, balance := range r.appendBalances(make([]Balance, 0, 2*len(r.Rows)+len(r.Counters))) {
		executed.Balances.SetValue(hasher.HashAccount(balance.Account), balance.Account, balance.Amount)
	}
	return executed
}

// Summary is what a validator keeps of a block forever, besides the keys of its rows.
type Summary struct {
	Height       uint64
	Hash         protocol.Hash
	Timestamp    protocol.Time
	RowCount     uint32
	RowsHash     protocol.Hash
	NextSnapshot *protocol.Snapshot // as in Record
}

// Code implements codec.Message.
func (s *Summary) Code(c *codec.Coder) {
	codec.Uint64(c, &s.Height)
	s.Hash.Code(c)
	codec.Uint64(c, &s.Timestamp)
	codec.Uint32(c, &s.RowCount)
	s.RowsHash.Code(c)
	codec.Optional(c, &s.NextSnapshot, (*protocol.Snapshot).Code)
}
