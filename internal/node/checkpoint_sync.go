package node

import (
	"context"
	"errors"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/catchup"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// defaultMinCheckpointLead is about 8 minutes of blocks. Fewer are cheaper to execute than a restart is, and
	// leave no history to fetch.
	defaultMinCheckpointLead = 256
	checkpointPollInterval   = 500 * time.Millisecond
	// checkpointRetryInterval leaves the link to ordinary catch-up after a failed download.
	checkpointRetryInterval = 5 * time.Second
)

// errCheckpointDownloaded stops the validator's tasks. Opening the data directory again imports the checkpoint, and
// the restart procedure follows as after any start.
var errCheckpointDownloaded = errors.New("a checkpoint is ready for import")

// runCheckpointSync downloads a checkpoint whenever one is far above the head, and repairs the change log. Ordinary
// catch-up runs until a certificate proves the checkpoint, and again if the download fails.
func (n *node) runCheckpointSync(ctx context.Context) error {
	walk := &handoffWalk{node: n}
	for sleep(ctx, checkpointPollInterval) {
		if index, isDamaged := n.ledger.TakeDamagedChunk(); isDamaged {
			n.repairChangeLog(ctx, index)
		}
		if !n.isCheckpointAhead(n.syncer.GetClaimedHeight()) {
			continue
		}
		header, err := n.findCheckpointHeader(ctx, walk)
		if header == nil {
			n.logger.Debug("a peer offered no checkpoint above the head", "error", err)
			continue
		}
		if err := n.downloadCheckpoint(ctx, header); err == nil {
			return errCheckpointDownloaded
		} else if ctx.Err() == nil {
			n.logger.Warn("checkpoint download failed, and will continue", "error", err)
			sleep(ctx, checkpointRetryInterval)
		}
	}
	return nil
}

// isCheckpointAhead reports whether a header at height commits to a checkpoint that is worth a download.
func (n *node) isCheckpointAhead(height uint64) bool {
	return n.parameters.GetCheckpointHeight(height) >= n.ledger.Head().Header.Height+n.options.MinCheckpointLead
}

// findCheckpointHeader returns a certified header for which isCheckpointAhead holds, or nil.
func (n *node) findCheckpointHeader(ctx context.Context, walk *handoffWalk) (*protocol.Header, error) {
	block, err := n.syncer.FetchHeadBlock(ctx)
	if err != nil {
		return nil, err
	}
	if !n.ledger.IsCheckpointCommitted(&block.Header) || !n.isCheckpointAhead(block.Header.Height) {
		return nil, nil
	}
	if err := walk.verifyBlock(ctx, block); err != nil {
		return nil, err
	}
	return &block.Header, nil
}

func (n *node) downloadCheckpoint(ctx context.Context, header *protocol.Header) error {
	n.syncer.RaiseTarget(header.Height)
	if !n.acquireCatchUp(ctx) {
		return ctx.Err()
	}
	defer n.releaseCatchUp()
	download := catchup.CheckpointDownload{
		Height: n.parameters.GetCheckpointHeight(header.Height), Hash: header.CheckpointHash, FirstChunk: n.ledger.GetChangePrefix().ChunkCount,
	}
	startTime := time.Now()
	n.logger.Info("checkpoint download started", "height", n.ledger.Head().Header.Height, "checkpoint_height", download.Height)
	if err := n.syncer.DownloadCheckpoint(ctx, n.ledger.ChangeLog(), download); err != nil {
		return err
	}
	n.logger.Info("checkpoint download finished", "checkpoint_height", download.Height, "elapsed", time.Since(startTime).Round(time.Millisecond).String())
	return nil
}

// acquireCatchUp keeps ordinary catch-up and a checkpoint download from sharing the link. It reports false if ctx ends.
func (n *node) acquireCatchUp(ctx context.Context) bool {
	select {
	case n.catchUpTurn <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

func (n *node) releaseCatchUp() { <-n.catchUpTurn }

// repairChangeLog replaces the damaged chunks from firstChunk on. If it fails, the next scrub finds them again.
func (n *node) repairChangeLog(ctx context.Context, firstChunk uint64) {
	header := &n.ledger.Head().Header
	download := catchup.CheckpointDownload{
		Height: n.parameters.GetCheckpointHeight(header.Height), Hash: header.CheckpointHash, FirstChunk: firstChunk, Priority: catchup.PriorityBackground,
	}
	if err := n.syncer.DownloadCheckpoint(ctx, n.ledger.ChangeLog(), download); err == nil {
		n.logger.Warn("damaged change log replaced with a peer's copy", "first_chunk", firstChunk)
	} else if ctx.Err() == nil {
		n.logger.Error("damaged change log not replaced yet", "first_chunk", firstChunk, "error", err)
	}
}
