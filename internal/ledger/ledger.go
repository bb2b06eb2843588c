// Package ledger executes blocks and serves the certified history.
package ledger

import (
	"context"
	"errors"

	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const maxRevokedKeys = 256

var errPending = errors.New("not implemented yet")

// Ledger is safe for concurrent use.
type Ledger struct{}

// Execution is the immutable result of Execute.
type Execution struct {
	Height                         uint64
	Timestamp                      protocol.Time
	Manifest                       protocol.Manifest
	EntryCount                     uint32
	EntriesRoot, StateHash         protocol.Hash
	SnapshotHash, NextSnapshotHash protocol.Hash
	Registry                       *Registry // after the block
}

// FillHeader sets Height, Timestamp, ManifestHash, EntryCount, EntriesRoot, StateHash and the snapshot hashes.
func (e *Execution) FillHeader(header *protocol.Header) {}

// CheckHeader returns ErrInvalidBlock if header differs in a field that FillHeader sets.
func (e *Execution) CheckHeader(header *protocol.Header) error { return errPending }

// Init creates a data directory that is not in the empty state, or returns ErrAlreadyInitialized.
func Init(fs vfs.FS, directory string, genesis *protocol.Genesis) error { return errPending }

// Open opens a data directory, and creates one in the empty state if there is none.
func Open(fs vfs.FS, directory string, genesis *protocol.Genesis) (*Ledger, error) {
	return nil, errPending
}
func (l *Ledger) Close() error { return errPending }

// Failed is closed after a fatal storage error, which Err then returns. The validator must stop.
func (l *Ledger) Failed() <-chan struct{}    { return nil }
func (l *Ledger) Err() error                 { return nil }
func (l *Ledger) Genesis() *protocol.Genesis { return nil }
func (l *Ledger) Network() protocol.Network  { return protocol.Network{} }
func (l *Ledger) Head() *Head                { return nil }

// GetStoredHeight returns the highest committed height. It exceeds the head's only if damage stopped
// the replay at Open; ordinary catch-up repairs that, and the head must not be shown until then.
func (l *Ledger) GetStoredHeight() uint64 { return 0 }
func (l *Ledger) WaitForHeight(ctx context.Context, height uint64) (*Head, error) {
	return nil, errPending
}
func (l *Ledger) GetStatistics() Statistics { return Statistics{} }

// AddBatch is idempotent. The caller bounds the pending batches; Commit removes those of its block.
func (l *Ledger) AddBatch(batch *protocol.Batch) error { return errPending }
func (l *Ledger) DropBatch(hash protocol.Hash)         {}

// HasBatch reports whether the batch is pending or recently certified, so that Execute can use it.
func (l *Ledger) HasBatch(hash protocol.Hash) bool            { return false }
func (l *Ledger) GetBatch(hash protocol.Hash) ([]byte, error) { return nil, errPending }

// HasNewTransfer reports whether a pending batch has an entry that would take a position in a child of the head.
func (l *Ledger) HasNewTransfer(hash protocol.Hash, timestamp protocol.Time) bool { return false }

// ListPendingBatches returns, right after Open, the batches that the vote record retains.
func (l *Ledger) ListPendingBatches() []*protocol.Batch { return nil }

// Execute executes a child of parent, or of the head if parent is nil.
func (l *Ledger) Execute(parent *Execution, timestamp protocol.Time, manifest protocol.Manifest) (*Execution, error) {
	return nil, errPending
}
func (l *Ledger) Commit(block *protocol.CertifiedBlock, execution *Execution) error {
	return errPending
}

// SaveVoteRecord replaces the record and the set of retained batches.
func (l *Ledger) SaveVoteRecord(record []byte, retained ...protocol.Manifest) error {
	return errPending
}
func (l *Ledger) LoadVoteRecord() VoteState { return VoteState{} }

func (l *Ledger) GetBlock(height uint64) (*protocol.CertifiedBlock, error)    { return nil, errPending }
func (l *Ledger) ReadBatch(height uint64, hash protocol.Hash) ([]byte, error) { return nil, errPending }

// GetSnapshot knows the epochs up to the one after that of the head's child.
func (l *Ledger) GetSnapshot(epoch uint64) (*protocol.Snapshot, error) { return nil, errPending }

// GetAccount returns the head at which it read, also with ErrNotFound.
func (l *Ledger) GetAccount(id protocol.AccountID) (Account, *Head, error) {
	return Account{}, nil, errPending
}

// GetEntry returns the head at which it read, also with ErrNotFound.
func (l *Ledger) GetEntry(key protocol.TransferKey) (*Entry, *Head, error) {
	return nil, nil, errPending
}
func (l *Ledger) GetEntryProof(key protocol.TransferKey) (*protocol.EntryProof, error) {
	return nil, errPending
}

// ListOutcomes returns the outcomes of a block's entries in position order.
func (l *Ledger) ListOutcomes(height uint64) ([]Outcome, error) { return nil, errPending }

// FindHeight returns the highest height with a timestamp of at most timestamp, or 0. The answer is final
// only if the head's timestamp is at least timestamp.
func (l *Ledger) FindHeight(timestamp protocol.Time) (uint64, *Head, error) {
	return 0, nil, errPending
}

// GetCursor returns the cursor at which the block at height starts; height may be the head's plus 1.
func (l *Ledger) GetCursor(height uint64) (Cursor, error) { return 0, errPending }

// ReadFeed returns up to limit movements of firm's accounts whose cursor is at least start.
func (l *Ledger) ReadFeed(firm protocol.FirmID, start Cursor, limit int) (*MovementPage, error) {
	return nil, errPending
}
func (l *Ledger) ReadStatement(query StatementQuery) (*Statement, error) { return nil, errPending }

// ListDamage returns damaged objects at or below the head. DamageFound receives a value after each addition.
func (l *Ledger) ListDamage() []Damage         { return nil }
func (l *Ledger) DamageFound() <-chan struct{} { return nil }

// RepairBlock checks the header and manifest against the stored hash. The caller verifies the certificate.
func (l *Ledger) RepairBlock(block *protocol.CertifiedBlock) error { return errPending }

// RepairBatch checks encoded against the block's manifest.
func (l *Ledger) RepairBatch(height uint64, encoded []byte) error { return errPending }

// SaveEvidence durably stores an opaque record, unless key has one already. The store is bounded.
func (l *Ledger) SaveEvidence(key uint64, record []byte) error { return errPending }
func (l *Ledger) ListEvidence() ([][]byte, error)              { return nil, errPending }
