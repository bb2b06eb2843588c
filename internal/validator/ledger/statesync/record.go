package statesync

import (
	"math"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/hashtable"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/statetable"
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
	// StateRows are the block's changes of the state table, ascending and with tombstones.
	StateRows []statetable.Row
	// commitsStateTable is that of the block's rules. Without it, StateRows has only counters.
	commitsStateTable bool
	// NextSnapshot is set if the block fixed a snapshot that differs from the one before.
	NextSnapshot *protocol.Snapshot
	// Header is set at the height of a checkpoint, and Registry too if it has changed since the previous one.
	Header   *protocol.Header
	Registry *registry.Registry
}

// Balance is the value of an account.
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
func (r *Record) EstimateLength() int {
	length := recordHeadBytes + settledRowBytes*len(r.Rows)
	for index := range r.StateRows {
		length += r.StateRows[index].CountBytes()
	}
	return length
}

func (r *Record) codeAroundRows(c *codec.Coder, codeRows func()) {
	codec.Uint64(c, &r.Height)
	r.Hash.Code(c)
	codec.Uint64(c, &r.Timestamp)
	codec.Uint16(c, &r.BatchCount)
	codeRows()
	r.codeStateRows(c)
	codec.Optional(c, &r.NextSnapshot, (*protocol.Snapshot).Code)
	codec.Optional(c, &r.Header, (*protocol.Header).Code)
	codec.Optional(c, &r.Registry, (*registry.Registry).Code)
}

// stateRowsMarker takes the place of the number of counters with Rules.CommitsStateTable.
const stateRowsMarker = math.MaxUint32

func (r *Record) codeStateRows(c *codec.Coder) {
	counterCount := uint32(len(r.StateRows))
	if r.commitsStateTable {
		counterCount = stateRowsMarker
	}
	codec.Uint32(c, &counterCount)
	if c.IsDecoding() {
		r.commitsStateTable, r.StateRows = counterCount == stateRowsMarker, nil
	}
	if r.commitsStateTable {
		codec.List(c, "state rows", &r.StateRows, math.MaxInt32, (*statetable.Row).Code)
		return
	}
	counters := encodeCounters(r.StateRows)
	for index := 0; index < int(counterCount) && c.Err() == nil; index++ {
		if c.IsDecoding() {
			counters = append(counters, Balance{})
		}
		codec.Uint64(c, &counters[index].Account)
		codec.Uint64(c, &counters[index].Amount)
	}
	if c.IsDecoding() {
		r.StateRows = decodeCounters(counters)
	}
}

// newRecord describes an applied block, without header and registry. parent is the registry before it.
func newRecord(head *execution.Head, parent *registry.Registry, executed *execution.Execution) *Record {
	record := &Record{
		Height: executed.Height, Hash: head.Hash, Timestamp: executed.Timestamp, BatchCount: uint16(len(executed.Manifest)), Rows: executed.Rows,
		StateRows: executed.StateChanges.ListRows(), commitsStateTable: executed.Version.Rules().CommitsStateTable,
	}
	if head.Registry.NextSnapshotEpoch != parent.NextSnapshotEpoch {
		record.NextSnapshot = head.Registry.NextSnapshot
	}
	return record
}

// appendBalances appends each balance that the block set, in execution order.
func (r *Record) appendBalances(balances []Balance) []Balance {
	for index := range r.Rows {
		row := &r.Rows[index]
		for side, account := range row.Accounts {
			if row.HasMovement(side) {
				balances = append(balances, Balance{Account: account, Amount: row.Balances[side]})
			}
		}
	}
	return balances
}

// buildExecution returns the parts of the block's execution that the index reads.
func (r *Record) buildExecution(hasher *execution.Hasher) *execution.Execution {
	executed := &execution.Execution{
		Height: r.Height, Timestamp: r.Timestamp, Rows: r.Rows, StateChanges: statetable.NewChanges(r.StateRows),
		Keys:     hashtable.New[protocol.TransferKey, uint64](len(r.Rows)),
		Balances: hashtable.New[protocol.AccountID, protocol.Amount](2 * len(r.Rows)),
	}
	for index := range r.Rows {
		if row := &r.Rows[index]; row.HasKey() {
			executed.Keys.SetValue(hasher.HashTransferKey(row.GetKey()), row.GetKey(), uint64(index))
		}
	}
	for _, balance := range r.appendBalances(make([]Balance, 0, 2*len(r.Rows))) {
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
