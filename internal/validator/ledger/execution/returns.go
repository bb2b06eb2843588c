package execution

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

// BlockHashFinder returns the hash of the applied block that has position. It may miss any block.
type BlockHashFinder func(position protocol.Position) (hash protocol.Hash, isFound bool)

// prepareOriginal returns nil if proof can never hold.
func (e *Executor) prepareOriginal(proof *protocol.OriginalProof, findBlockHash BlockHashFinder) *preparedOriginal {
	position, blockHash, err := proof.VerifyInclusion(e.network)
	if err != nil {
		return nil
	}
	appliedHash, isApplied := findBlockHash(position)
	if isApplied && appliedHash != blockHash {
		return nil
	}
	return &preparedOriginal{position: position, blockHash: blockHash, isCertified: isApplied}
}

// findBlockHash returns the hash of the block at height, which is below that of the execution.
func (x *blockRun) findBlockHash(height uint64) (protocol.Hash, error) {
	if height <= x.head.Header.Height {
		return x.state.GetBlockHash(height)
	}
	ancestor := x.parent.Load()
	for ancestor != nil && ancestor.Height > height {
		ancestor = ancestor.parent.Load()
	}
	if ancestor == nil {
		return protocol.Hash{}, fmt.Errorf("%w: the block at height %d was committed meanwhile", ErrStaleExecution, height)
	}
	hash := ancestor.blockHash.Load()
	if hash == nil {
		return protocol.Hash{}, fmt.Errorf("%w: the execution at height %d has no block hash", ErrStaleExecution, height)
	}
	return *hash, nil
}

// hasOriginal reports whether an ancestor of this block settled original.
func (x *blockRun) hasOriginal(original *preparedOriginal) bool {
	if original == nil || original.position.Height >= x.Height {
		return false
	}
	if original.isCertified {
		return true
	}
	hash, err := x.findBlockHash(original.position.Height)
	x.recordError(err)
	return hash == original.blockHash
}

func (x *blockRun) executeReturn(entry *Entry, stored *EntryState, row *Row) protocol.Result {
	transfer, original := entry.GetTransfer(), entry.extension.original
	if !x.hasOriginal(original) {
		return protocol.ResultUnknownOriginal
	}
	counter := GetReturnCounter(original.position)
	returned := x.readCounter(counter)
	if transfer.Amount > entry.Transaction.Attachments.Originals[entry.Index].Transfer.Amount-returned {
		return protocol.ResultReturnExceedsOriginal
	}
	result := x.executeTransfer(transfer, stored, row)
	if result == protocol.ResultSettled {
		x.setCounter(counter, returned+transfer.Amount)
	}
	return result
}
