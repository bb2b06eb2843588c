package ledger

import (
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Execute executes a child of parent, or of the head if parent is nil, and changes nothing. parent is the
// head's execution or descends from the head; otherwise the error is execution.ErrStaleExecution. The other errors
// are *MissingBatchesError, execution.ErrInvalidBlock, protocol.ErrUnsupportedVersion and storage failures.
func (l *Ledger) Execute(parent *execution.Execution, timestamp protocol.Time, period uint32, manifest protocol.Manifest) (*execution.Execution, error) {
	limits, maxEntries := l.getChildLimits(parent)
	batches, err := l.batches.CollectBatches(manifest, limits, maxEntries)
	if err != nil {
		return nil, err
	}
	executed, _, err := readExactly(l.headTracker, func(view *index.View, head *execution.Head) (*execution.Execution, error) {
		return l.executor.Execute(l.newState(view, head), parent, timestamp, period, batches)
	})
	return executed, l.checkDerivedData(err)
}

func (l *Ledger) prepareBatch(batch *protocol.Batch) *execution.Batch {
	return l.executor.PrepareBatch(batch, l.findOriginalBlockHash)
}

// findOriginalBlockHash is a BlockHashFinder. It ignores errors, because execution reads the same data again.
func (l *Ledger) findOriginalBlockHash(position protocol.Position) (protocol.Hash, bool) {
	if position.Height > l.Head().Header.Height {
		return protocol.Hash{}, false
	}
	// Execution reads the counters one by one, so this brings the page into memory now.
	_, _, _ = l.GetReturnedAmount(position)
	hash, err := l.getState().GetBlockHash(position.Height)
	return hash, err == nil
}

// GetAllowances returns the buckets at the head. After a read error, which execution reports, none is exhausted.
func (l *Ledger) GetAllowances() *execution.Allowances {
	if cached := l.allowances.Load(); cached != nil && cached.Head == l.Head() {
		return cached
	}
	loaded, _, err := readExactly(l.headTracker, func(view *index.View, head *execution.Head) (*execution.Allowances, error) {
		return l.executor.ReadAllowances(l.newState(view, head))
	})
	if err != nil {
		return new(execution.Allowances)
	}
	l.allowances.Store(loaded)
	return loaded
}

// GetBlockLimits returns the limits of the block at height, which is above the head by at most an epoch.
func (l *Ledger) GetBlockLimits(height uint64) protocol.BlockLimits {
	return l.Head().Registry.GetBlockLimits(l.genesis.Parameters.GetEpoch(height))
}

// GetMaxEntries returns the entry limit of the block at height, which is above the head by at most an epoch.
func (l *Ledger) GetMaxEntries(height uint64) int {
	return l.Head().Registry.GetMaxEntries(l.genesis.Parameters.GetEpoch(height))
}

// getChildLimits returns the limits of a child of parent, or of the head if parent is nil.
func (l *Ledger) getChildLimits(parent *execution.Execution) (limits protocol.BlockLimits, maxEntries int) {
	head := l.Head()
	parentRegistry, parentHeight := head.Registry, head.Header.Height
	if parent != nil {
		parentRegistry, parentHeight = parent.Registry, parent.Height
	}
	epoch := l.genesis.Parameters.GetEpoch(parentHeight + 1)
	return parentRegistry.GetBlockLimits(epoch), parentRegistry.GetMaxEntries(epoch)
}

// GetAgentTotal returns how much of its daily limit the settlement agent of currency has used for kind, on the head's UTC day.
func (l *Ledger) GetAgentTotal(kind protocol.TransferKind, currency protocol.Currency) (protocol.Amount, error) {
	total, _, err := readExactly(l.headTracker, func(view *index.View, head *execution.Head) (protocol.Amount, error) {
		return execution.ReadAgentTotal(l.newState(view, head), kind, currency)
	})
	return total, err
}
