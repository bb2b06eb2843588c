package ledger

import (
	"fmt"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// preparedOriginal is what a return's attachment proves, if the ledger has its block.
type preparedOriginal struct {
	position  protocol.Position
	blockHash protocol.Hash
	// isCertified means that an applied block has blockHash, so execution need not read its row.
	isCertified bool
}

// prepareOriginal returns nil if proof can never hold.
func (l *Ledger) prepareOriginal(proof *protocol.OriginalProof) *preparedOriginal {
	position, blockHash, err := proof.VerifyInclusion(l.network)
	if err != nil {
		return nil
	}
	original := &preparedOriginal{position: position, blockHash: blockHash}
	if position.Height > l.Head().Header.Height {
		return original
	}
	row, err := l.readBlockRow(position.Height)
	if err != nil {
		return original // execution reads the row again, and fails if it cannot
	}
	if original.isCertified = row.hash == blockHash; !original.isCertified {
		return nil
	}
	// Execution reads the counters one by one, so this brings the page into memory now. Execution reports any error.
	_, _, _ = l.GetReturnedAmount(position)
	return original
}

// SetBlockHash records the hash of the one block whose execution e is. A return in a descendant may name that
// block, so this precedes every Execute with e as the parent.
func (e *Execution) SetBlockHash(hash protocol.Hash) { e.blockHash.Store(&hash) }

// findBlockHash returns the hash of the block at height, which is below that of the execution.
func (x *executor) findBlockHash(height uint64) (protocol.Hash, error) {
	if height <= x.ledger.head.Header.Height {
		row, err := x.ledger.readBlockRow(height)
		if err != nil {
			return protocol.Hash{}, err
		}
		return row.hash, nil
	}
	ancestor := x.parent
	for ancestor.Height > height {
		ancestor = ancestor.parent
	}
	hash := ancestor.blockHash.Load()
	if hash == nil {
		return protocol.Hash{}, fmt.Errorf("%w: the execution at height %d has no block hash", ErrStaleExecution, height)
	}
	return *hash, nil
}

// hasOriginal reports whether an ancestor of this block settled original.
func (x *executor) hasOriginal(original *preparedOriginal) bool {
	if original == nil || original.position.Height >= x.Height {
		return false
	}
	if original.isCertified {
		return true
	}
	hash, err := x.findBlockHash(original.position.Height)
	if x.err == nil {
		x.err = err
	}
	return hash == original.blockHash
}

func (x *executor) executeReturn(entry *preparedEntry, stored *prefetchedEntry, row *executedRow) protocol.Result {
	transfer, original := entry.getTransfer(), entry.extension.original
	if !x.hasOriginal(original) {
		return protocol.ResultUnknownOriginal
	}
	counter := getReturnCounter(original.position)
	returned := x.readCounter(counter)
	if transfer.Amount > entry.transaction.Attachments.Originals[entry.index].Transfer.Amount-returned {
		return protocol.ResultReturnExceedsOriginal
	}
	result := x.executeTransfer(transfer, stored, row)
	if result == protocol.ResultSettled {
		x.setBalance(counter, returned+transfer.Amount)
	}
	return result
}
