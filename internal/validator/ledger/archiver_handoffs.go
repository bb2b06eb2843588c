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

// copyHandoffs copies each handoff of a checked segment.
func (w *historyWorker) copyHandoffs(ctx context.Context) (hasWorked bool, _ error) {
	return w.drainHandoffs(ctx, func(height uint64) bool { return w.isChecked(w.GetSegment(height)) }, w.readArchivedHandoff)
}

// fetchHandoffs takes from peers the handoffs that copyHandoffs has left, because their segments are unchecked or unreadable.
func (w *historyWorker) fetchHandoffs(ctx context.Context) (hasWorked bool, _ error) {
	return w.drainHandoffs(ctx, func(uint64) bool { return true }, w.fetchHandoff)
}

// handoffSource returns the block at height, with a verified certificate.
type handoffSource func(ctx context.Context, height uint64) (*protocol.CertifiedBlock, error)

// drainHandoffs copies each handoff up to the floor for which isSelected holds. After a failure, that one is the last in the queue.
func (w *historyWorker) drainHandoffs(ctx context.Context, isSelected func(height uint64) bool, source handoffSource) (hasWorked bool, _ error) {
	queue := &w.handoffs
	if floorHeight := w.floor.getHeight(); floorHeight > queue.scannedHeight {
		heights, err := w.listHandoffHeights(queue.scannedHeight, floorHeight)
		if err != nil {
			return false, err
		}
		queue.heights, queue.scannedHeight = append(queue.heights, heights...), floorHeight
	}
	for ctx.Err() == nil {
		index := slices.IndexFunc(queue.heights, isSelected)
		if index < 0 {
			break
		}
		height := queue.heights[index]
		queue.heights = slices.Delete(queue.heights, index, index+1)
		if err := w.copyHandoff(ctx, height, source); err != nil {
			queue.heights = append(queue.heights, height)
			return false, fmt.Errorf("copy the handoff at height %d: %w", height, err)
		}
	}
	return false, nil
}

func (w *historyWorker) copyHandoff(ctx context.Context, height uint64, source handoffSource) (err error) {
	if w.findHandoffCopy(height) != nil {
		return nil
	}
	var block *protocol.CertifiedBlock
	if record, logErr := w.blocks.ReadRecord(height); logErr == nil {
		block = &record.CertifiedBlock
	} else if block, err = source(ctx, height); err != nil {
		return err
	}
	if err := store.WriteSealedFile(w.directory.fileSystem, w.getHandoffPath(height), block); err != nil {
		return w.lifecycle.fail(err)
	}
	return nil
}

func (w *historyWorker) readArchivedHandoff(ctx context.Context, height uint64) (*protocol.CertifiedBlock, error) {
	block, err := w.ReadBlock(ctx, height)
	if err != nil {
		return nil, err
	}
	if err := w.peers.VerifyCertificate(block); err != nil {
		w.requestRepair(w.GetSegment(height))
		return nil, err
	}
	return block, nil
}

func (w *historyWorker) fetchHandoff(ctx context.Context, height uint64) (*protocol.CertifiedBlock, error) {
	row, err := w.index.ReadBlockRow(height)
	if err != nil {
		return nil, err
	}
	return w.peers.FetchHandoff(ctx, w.parameters.GetEpoch(height), func(block *protocol.CertifiedBlock) error {
		if block.Header.Hash(w.network) != row.Hash || block.Manifest.Hash(w.network) != block.Header.ManifestHash {
			return fmt.Errorf("the handoff is not the certified block %d", height)
		}
		return w.peers.VerifyCertificate(block)
	})
}
