package ledger

import (
	"cmp"
	"math"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/store"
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
	rows       []executedRow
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
	codec.List(c, "rows", &r.rows, math.MaxInt32, (*executedRow).codePortable)
	codec.List(c, "counters", &r.counters, math.MaxInt32, func(counter *changedCounter, c *codec.Coder) {
		codec.Uint64(c, &counter.id)
		codec.Uint64(c, &counter.value)
	})
	codec.Optional(c, &r.nextSnapshot, (*protocol.Snapshot).Code)
	codec.Optional(c, &r.header, (*protocol.Header).Code)
	codec.Optional(c, &r.registry, (*Registry).Code)
}

// codePortable omits the height, and the fields that the kind and result leave zero.
func (r *executedRow) codePortable(c *codec.Coder) {
	codec.Uint8(c, &r.kind)
	codec.Uint8(c, &r.result)
	codec.Uint32(c, &r.index)
	codec.Uint16(c, &r.firms[sideDebit])
	c.Fixed(r.id[:])
	if r.kind == kindOperation {
		c.Bool(&r.isProposal)
	}
	offset := uint32(r.content.address)
	codec.Uint16(c, &r.batchIndex)
	codec.Uint32(c, &offset)
	codec.Uint16(c, &r.content.length)
	codec.Uint32(c, &r.content.checksum)
	if c.IsDecoding() {
		r.content.address = store.Address(offset)
	}
	for side := range 2 {
		if !r.hasMovement(side) {
			continue
		}
		codec.Uint64(c, &r.accounts[side])
		codec.Uint64(c, &r.balances[side])
		if c.IsDecoding() && side == sideCredit {
			r.firms[side] = r.accounts[side].Firm()
		}
	}
}

// newChangeRecord describes an applied block, without header and registry. parent is the registry before it.
func newChangeRecord(head *Head, parent *Registry, execution *Execution) *changeRecord {
	record := &changeRecord{
		height: execution.Height, hash: head.Hash, timestamp: execution.Timestamp, batchCount: uint16(len(execution.Manifest)), rows: execution.rows,
	}
	for _, change := range execution.balances.entries {
		if change.key&(agentCounterBit|returnCounterBit) != 0 {
			record.counters = append(record.counters, changedCounter{id: change.key, value: change.value})
		}
	}
	slices.SortFunc(record.counters, func(left, right changedCounter) int { return cmp.Compare(left.id, right.id) })
	if head.Registry.nextSnapshotEpoch != parent.nextSnapshotEpoch {
		record.nextSnapshot = head.Registry.NextSnapshot
	}
	return record
}

// hasKey reports whether the ID index finds the row.
func (r *entryRow) hasKey() bool { return r.isEntry() || r.kind == kindRetiredKey }

// buildExecution returns the parts of the block's execution that the index reads.
func (r *changeRecord) buildExecution(x *index) *Execution {
	execution := &Execution{
		Height: r.height, Timestamp: r.timestamp, rows: r.rows,
		keys:     newHashTable[protocol.TransferKey, uint64](len(r.rows)),
		balances: newHashTable[protocol.AccountID, protocol.Amount](2 * len(r.rows)),
	}
	for index := range r.rows {
		row := &r.rows[index]
		if row.hasKey() {
			execution.keys.setValue(x.hashTransferKey(row.getKey()), row.getKey(), uint64(index))
		}
		for side, account := range row.accounts {
			if row.hasMovement(side) {
				execution.balances.setValue(x.hashAccount(account), account, row.balances[side])
			}
		}
	}
	for _, counter := range r.counters {
		execution.balances.setValue(x.hashAccount(counter.id), counter.id, counter.value)
	}
	return execution
}
