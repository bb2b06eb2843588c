package ledger

import (
	"context"
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// handoffQueue tracks the local copies of the blocks after which the snapshot changes. Each sync and each receipt needs all of them,
// so they must not depend on an archive.
type handoffQueue struct {
	// heights are up to scannedHeight, and may lack a copy.
	heights       []uint64
	scannedHeight uint64
}

func (a *Archiver) getHandoffPath(height uint64) string {
	return a.directory.getIndexPath(fmt.Sprintf("handoff-%010d", height))
}

// findHandoffCopy returns nil unless the block at height has an intact copy that belongs to this history.
func (a *Archiver) findHandoffCopy(height uint64) *protocol.CertifiedBlock {
	block := new(protocol.CertifiedBlock)
	if store.ReadSealedFile(a.directory.fileSystem, a.getHandoffPath(height), block) != nil {
		return nil
	}
	if row, err := a.index.ReadBlockRow(height); err != nil || row.Hash != block.Header.Hash(a.network) {
		return nil
	}
	return block
}

// copyHandoffs copies each handoff of a checked segment. After a failure, that one is the last in the queue.
func (w *historyWorker) copyHandoffs(ctx context.Context) (hasWorked bool, _ error) {
	queue := &w.handoffs
	if floorHeight := w.floor.getHeight(); floorHeight > queue.scannedHeight {
		heights, err := w.listHandoffHeights(queue.scannedHeight, floorHeight)
		if err != nil {
			return false, err
		}
		queue.heights, queue.scannedHeight = append(queue.heights, heights...), floorHeight
	}
	for ctx.Err() == nil {
		index := slices.IndexFunc(queue.heights, func(height uint64) bool { return w.isChecked(w.GetSegment(height)) })
		if index < 0 {
			break
		}
		height := queue.heights[index]
		queue.heights = slices.Delete(queue.heights, index, index+1)
		if err := w.copyHandoff(ctx, height); err != nil {
			queue.heights = append(queue.heights, height)
			return false, fmt.Errorf("copy the handoff at height %d: %w", height, err)
		}
	}
	return false, nil
}

func (w *historyWorker) copyHandoff(ctx context.Context, height uint64) (err error) {
	if w.findHandoffCopy(height) != nil {
		return nil
	}
	var block *protocol.CertifiedBlock
	if record, logErr := w.blocks.ReadRecord(height); logErr == nil {
		block = &record.CertifiedBlock
	} else if block, err = w.ReadBlock(ctx, height); err != nil {
		return err
	} else if err := w.peers.VerifyCertificate(block); err != nil {
		w.requestRepair(w.GetSegment(height))
		return err
	}
	if err := store.WriteSealedFile(w.directory.fileSystem, w.getHandoffPath(height), block); err != nil {
		return w.lifecycle.fail(err)
	}
	return nil
}
