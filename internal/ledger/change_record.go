package ledger

import (
	"cmp"
	"math"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/ledger/hashtable"
	"github.com/dovetail-clearing/dovetail/internal/ledger/index"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// changeRecord is what a block adds to the index, without the addresses and hash keys of one data directory. Headers
// commit to its encoding, so that is a consensus rule: docs/specification.md#checkpoints.
type changeRecord struct {
	height     uint64
	hash       protocol.Hash
	timestamp  protocol.Time
	batchCount uint16
	rows       []execution.Row
	counters   []changedCounter // ascending
	// nextSnapshot is set if the block fixed a snapshot that differs from the one before.
	nextSnapshot *protocol.Snapshot
	// header is set at the height of a checkpoint, and registry too if it has changed since the previous one.
	header   *protocol.Header
	registry *Registry
}

type changedCounter struct {
	id    protocol.AccountID
	value protocol.Amount
}

func (r *changeRecord) Code(c *codec.Coder) {
	codec.Uint64(c, &r.height)
	r.hash.Code(c)
	codec.Uint64(c, &r.timestamp)
	codec.Uint16(c, &r.batchCount)
	codec.List(c, "rows", &r.rows, math.MaxInt32, (*execution.Row).CodePortable)
	codec.List(c, "counters", &r.counters, math.MaxInt32, func(counter *changedCounter, c *codec.Coder) {
		codec.Uint64(c, &counter.id)
		codec.Uint64(c, &counter.value)
	})
	codec.Optional(c, &r.nextSnapshot, (*protocol.Snapshot).Code)
	codec.Optional(c, &r.header, (*protocol.Header).Code)
	codec.Optional(c, &r.registry, (*Registry).Code)
}

// newChangeRecord describes an applied block, without header and registry. parent is the registry before it.
func newChangeRecord(head *Head, parent *Registry, executed *Execution) *changeRecord {
	record := &changeRecord{
		height: executed.Height, hash: head.Hash, timestamp: executed.Timestamp, batchCount: uint16(len(executed.Manifest)), rows: executed.Rows,
	}
	for _, change := range executed.Balances.Entries {
		if execution.IsCounter(change.Key) {
			record.counters = append(record.counters, changedCounter{id: change.Key, value: change.Value})
		}
	}
	slices.SortFunc(record.counters, func(left, right changedCounter) int { return cmp.Compare(left.id, right.id) })
	if head.Registry.NextSnapshotEpoch != parent.NextSnapshotEpoch {
		record.nextSnapshot = head.Registry.NextSnapshot
	}
	return record
}

// buildExecution returns the parts of the block's execution that the index reads.
func (r *changeRecord) buildExecution(x *index.Index) *Execution {
	execution := &Execution{
		Height: r.height, Timestamp: r.timestamp, Rows: r.rows,
		Keys:     hashtable.New[protocol.TransferKey, uint64](len(r.rows)),
		Balances: hashtable.New[protocol.AccountID, protocol.Amount](2 * len(r.rows)),
	}
	for index := range r.rows {
		row := &r.rows[index]
		if row.HasKey() {
			execution.Keys.SetValue(x.HashTransferKey(row.GetKey()), row.GetKey(), uint64(index))
		}
		for side, account := range row.Accounts {
			if row.HasMovement(side) {
				execution.Balances.SetValue(x.HashAccount(account), account, row.Balances[side])
			}
		}
	}
	for _, counter := range r.counters {
		execution.Balances.SetValue(x.HashAccount(counter.id), counter.id, counter.value)
	}
	return execution
}
