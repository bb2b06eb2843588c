package ledger

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/history"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// maxCertifiedLagBlocks exceeds the distance from the head to the last checkpoint that a restart point has saved as certified.
const maxCertifiedLagBlocks = 384

// IsReplayDeferred reports that a rebuild found no recent checkpoint, and did not execute the log. The caller imports a peer's
// checkpoint. Or it calls ReplayHistory, and opens the directory again without Options.DeferredReplayBlocks.
func (l *Ledger) IsReplayDeferred() bool { return l.isReplayDeferred }

func (l *Ledger) shouldDeferReplay(isRebuild bool, deferredReplayBlocks uint64) bool {
	height := l.head.Header.Height
	isLong := isRebuild && l.unapplied.getLastHeight() >= height+min(height, maxCertifiedLagBlocks)+deferredReplayBlocks
	return deferredReplayBlocks > 0 && (isLong || height < l.floor.getHeight())
}

// ReplayHistory executes the blocks from the head to the floor from their segments, which writes their checkpoints again. It keeps
// no rows of them. verifyCertificate gets each while it is the head's child.
func (l *Ledger) ReplayHistory(ctx context.Context, verifyCertificate history.CertificateVerifier, logger *slog.Logger) error {
	l.commitMutex.Lock()
	defer l.commitMutex.Unlock()
	progress := l.startRebuildLog(logger)
	archived, local := l.Archiver.history.NewReplay(), l.Archiver.local.NewReplay()
	for height := l.head.Header.Height + 1; height <= l.floor.getHeight(); height++ {
		if err := errors.Join(ctx.Err(), l.replayArchivedBlock(ctx, archived, local, verifyCertificate)); err != nil {
			return fmt.Errorf("replay block %d: %w", height, err)
		}
		if height == l.floor.getHeight() {
			l.startRestartPoint(0)
		}
		if err := l.releaseReplayedData(); err != nil {
			return err
		}
		progress.logProgress()
	}
	l.indexWriter.waitForWrite()
	return l.Err()
}

func (l *Ledger) replayArchivedBlock(ctx context.Context, archived, local *history.Replay, verifyCertificate history.CertificateVerifier) error {
	block, err := archived.ReadChild(ctx, l.head.Header.Height, l.head.Hash)
	if err != nil {
		var localErr error
		if block, localErr = local.ReadChild(ctx, l.head.Header.Height, l.head.Hash); localErr != nil {
			return err
		}
	}
	if err := errors.Join(l.CheckVersion(l.head), verifyCertificate(block.CertifiedBlock)); err != nil {
		return err
	}
	batches := make([]*execution.Batch, len(block.Batches))
	for index, encoded := range block.Batches {
		batch, err := protocol.ParseBatch(l.network, encoded)
		if err != nil {
			return err
		}
		batches[index] = l.prepareBatch(batch)
	}
	return l.replayBlock(&blocklog.Record{CertifiedBlock: *block.CertifiedBlock, BatchAddresses: blocklog.ListRelativeAddresses(uint16(len(batches)))}, 0, batches)
}

// releaseReplayedData keeps the disk from filling with what the archive has.
func (l *Ledger) releaseReplayedData() error {
	if l.view != l.indexWriter.flushedView {
		return nil
	}
	l.indexWriter.waitForWrite()
	if err := l.Archiver.releaseRows(); err != nil || !l.head.Header.Version.Rules().CommitsState {
		return err
	}
	return l.checkpoints.ReleaseChanges(l.head.Header.Height)
}
