package ledger

import (
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Batches are the methods of batchstore.Store that the data plane and consensus call. The others are for commits, votes and recovery.
type Batches interface {
	AddBatch(batch *protocol.Batch) error
	DropBatch(hash protocol.Hash)
	StartBatchDrop(hash protocol.Hash) (finish func())
	RetainBatches(height uint64, manifest protocol.Manifest) (isComplete bool)
	SyncBatches(manifest protocol.Manifest) error
	HasBatch(hash protocol.Hash) bool
	GetBatch(hash protocol.Hash) ([]byte, error)
	LoadBatch(hash protocol.Hash) (*protocol.Batch, error)
	ListPendingBatches() []*protocol.Batch
}

// HasNewTransfer reports whether a pending batch has an entry that would take a position in a child of
// the head with the given timestamp. It is false for a batch with a firm that is far beyond its allowance, and for one
// that the child must not list.
func (l *Ledger) HasNewTransfer(hash protocol.Hash, timestamp protocol.Time) bool {
	batch := l.batches.FindPending(hash)
	if batch == nil || !batch.IsDecodableUnder(l.Head().Registry.Version.Rules()) || l.GetAllowances().HasExhaustedFirm(batch.Batch) {
		return false
	}
	return batch.HasNewEntry(l.getState(), timestamp)
}

// TrimManifest returns the longest prefix of manifest that is within the entry limit of the block at height.
func (l *Ledger) TrimManifest(height uint64, manifest protocol.Manifest) protocol.Manifest {
	return l.batches.TrimManifest(manifest, l.GetMaxEntries(height))
}

func (l *Ledger) prefetchState(batch *execution.Batch) error {
	view, _ := l.getView()
	_, _, err := view.ReadEntries(batch)
	return err
}
