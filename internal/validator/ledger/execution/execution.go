package execution

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/statetable"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Errors for use with errors.Is.
var (
	// ErrStaleExecution reports an execution that does not descend from the head.
	ErrStaleExecution = errors.New("execution does not descend from the head")
	// ErrInvalidBlock reports a manifest or timestamp that no valid block has, or a header that differs
	// from the execution of its block.
	ErrInvalidBlock = errors.New("invalid block")
)

// Execution is the result of executing a block. It is immutable, except for SetBlockHash.
type Execution struct {
	Version   protocol.Version
	Height    uint64
	Timestamp protocol.Time
	Period    uint32
	// ListsUndecodableBatch reports a proposed batch that fails protocol.Batch.IsDecodableUnder.
	ListsUndecodableBatch bool
	// ProposedManifest lists the batches that were executed, and Manifest those that are stored, which are Batches.
	ProposedManifest, Manifest     protocol.Manifest
	EntryCount                     uint32
	EntriesRoot, StateHash         protocol.Hash
	SnapshotHash, NextSnapshotHash protocol.Hash
	CheckpointHash, HistoryRoot    protocol.Hash
	RoundIntervalMillis            uint32
	Registry                       *registry.Registry // after the block

	manifestHash, proposedManifestHash protocol.Hash // as in the header
	proposedEntryCount                 int
	proposedBytes                      int
	pendingRowCount                    int // of StateChanges. Its counters are a few for each firm, or are small beside their returns
	ParentStateHash                    protocol.Hash
	ChangesRegistry                    bool
	blockHash                          atomic.Pointer[protocol.Hash]
	parent                             atomic.Pointer[Execution]
	Batches                            []*protocol.Batch
	Rows                               []Row
	Outcomes                           []Outcome
	Keys                               KeyTable // to the index in rows
	Balances                           BalanceTable
	StateChanges                       *statetable.Changes
}

// executionBytesPerEntry is the memory of an entry in an Execution and in its decoded, prepared batch.
const executionBytesPerEntry = 736

// bytesPerStateRow is the memory of a row of StateChanges, with the pending transfer that it describes.
const bytesPerStateRow = 128

// EstimateBytes returns about how much memory e keeps reachable, with its batches and without its parent.
func (e *Execution) EstimateBytes() int {
	return e.proposedBytes + max(e.proposedEntryCount, int(e.EntryCount))*executionBytesPerEntry + e.pendingRowCount*bytesPerStateRow
}

func (e *Execution) getChanges() BlockChanges {
	return BlockChanges{Keys: &e.Keys, Balances: &e.Balances, State: e.StateChanges}
}

// FillHeader sets Version, Height, Timestamp, EntryCount, EntriesRoot, StateHash, CheckpointHash, HistoryRoot,
// RoundIntervalMillis, and the hashes of the manifests and snapshots.
func (e *Execution) FillHeader(header *protocol.Header) {
	header.Version, header.Height, header.Timestamp, header.ManifestHash = e.Version, e.Height, e.Timestamp, e.manifestHash
	header.EntryCount, header.EntriesRoot, header.StateHash = e.EntryCount, e.EntriesRoot, e.StateHash
	header.SnapshotHash, header.NextSnapshotHash = e.SnapshotHash, e.NextSnapshotHash
	header.CheckpointHash, header.ProposedManifestHash, header.HistoryRoot = e.CheckpointHash, e.proposedManifestHash, e.HistoryRoot
	header.RoundIntervalMillis = e.RoundIntervalMillis
}

// CheckHeader returns ErrInvalidBlock if header differs in a field that FillHeader sets. The exception is
// ProposedManifestHash, which consensus checks: e may be an execution of the stored block.
func (e *Execution) CheckHeader(header *protocol.Header) error {
	for _, field := range []struct {
		name             string
		actual, expected any
	}{
		{"version", header.Version, e.Version},
		{"height", header.Height, e.Height},
		{"timestamp_ms", header.Timestamp, e.Timestamp},
		{"manifest_hash", header.ManifestHash, e.manifestHash},
		{"entry_count", header.EntryCount, e.EntryCount},
		{"entries_root", header.EntriesRoot, e.EntriesRoot},
		{"state_hash", header.StateHash, e.StateHash},
		{"snapshot_hash", header.SnapshotHash, e.SnapshotHash},
		{"next_snapshot_hash", header.NextSnapshotHash, e.NextSnapshotHash},
		{"checkpoint_hash", header.CheckpointHash, e.CheckpointHash},
		{"history_root", header.HistoryRoot, e.HistoryRoot},
		{"round_interval_ms", header.RoundIntervalMillis, e.RoundIntervalMillis},
	} {
		if field.actual != field.expected {
			return fmt.Errorf("%w: header %d has %s %v, but execution gives %v", ErrInvalidBlock, header.Height, field.name, field.actual, field.expected)
		}
	}
	return nil
}

// ReleaseParent keeps a committed execution from retaining its ancestors.
func (e *Execution) ReleaseParent() { e.parent.Store(nil) }

// SetBlockHash records the hash of the one block whose execution e is. It precedes every Execute with e as the parent.
func (e *Execution) SetBlockHash(hash protocol.Hash) { e.blockHash.Store(&hash) }

// Outcome is the position and result of an entry.
type Outcome struct {
	Key      protocol.TransferKey
	Position protocol.Position
	Result   protocol.Result
	// ContentHash is as Transaction.HashEntryContent. A submission with another hash is an id_conflict.
	ContentHash protocol.Hash
}
