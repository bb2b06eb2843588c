package node

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"
)

// backfillBlocks are fetched at once, besides those that reads wait for.
const backfillBlocks = 8

// runBackfill fetches the blocks that a checkpoint covers and the log lacks, newest first, and returns once it has all.
func (n *replica) runBackfill(ctx context.Context) error {
	missing := n.ledger.Repairer.GetMissingRange()
	if missing.Last == 0 {
		return nil
	}
	n.logger.Info("history download started", "first_height", missing.First, "last_height", missing.Last)
	// Old epochs must not evict the current ones from n.sets.
	sets := newValidatorSets(n.ledger)
	for {
		heights, err := n.ledger.Repairer.TakeMissingBlocks(backfillBlocks)
		if err != nil {
			return err
		}
		if len(heights) == 0 {
			n.logger.Info("history download finished")
			return nil
		}
		var downloads errgroup.Group
		for _, height := range heights {
			downloads.Go(func() error { return n.restoreBlock(ctx, sets, height) })
		}
		if err := downloads.Wait(); err != nil {
			if !sleep(ctx, repairRetryInterval) {
				return nil
			}
			n.logger.Warn("block of the history not fetched yet", "error", err)
		}
	}
}

func (n *replica) restoreBlock(ctx context.Context, sets *validatorSets, height uint64) error {
	block, batches, err := n.downloader.FetchHistory(ctx, height, sets.verifyCertificate)
	if err != nil {
		return err
	}
	if err := n.ledger.Repairer.RestoreBlock(block, batches); err != nil {
		return fmt.Errorf("restore block %d: %w", height, err)
	}
	return nil
}
