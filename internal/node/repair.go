package node

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dovetail-clearing/dovetail/internal/ledger"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	repairTimeout        = 20 * time.Second
	repairRetryInterval  = time.Second
	maxConcurrentRepairs = 8
)

// runRepairs replaces each damaged record with a peer's copy, until ctx ends.
func (n *node) runRepairs(ctx context.Context) error {
	for {
		var repairs errgroup.Group
		repairs.SetLimit(maxConcurrentRepairs)
		for _, damage := range n.ledger.ListDamage() {
			repairs.Go(func() error { return n.repairDamage(ctx, damage) })
		}
		var retry <-chan time.Time
		if repairs.Wait() != nil {
			retry = time.After(repairRetryInterval)
		}
		select {
		case <-n.ledger.DamageFound():
		case <-retry:
		case <-ctx.Done():
			return nil
		}
	}
}

func (n *node) repairDamage(parent context.Context, damage ledger.Damage) (err error) {
	ctx, cancel := context.WithTimeout(parent, repairTimeout)
	defer cancel()
	if damage.IsBlock() {
		_, err = n.syncer.FetchBlock(ctx, damage.Height, func(block *protocol.CertifiedBlock) error {
			if block.Header.Height != damage.Height {
				return fmt.Errorf("block has height %d, expected %d", block.Header.Height, damage.Height)
			}
			if err := n.sets.verifyCertificate(block); err != nil {
				return err
			}
			return n.ledger.RepairBlock(block)
		})
	} else {
		var batch *protocol.Batch
		if batch, err = n.syncer.FetchBatch(ctx, damage.Height, damage.Batch); err == nil {
			err = n.ledger.RepairBatch(damage.Height, batch.Encoded)
		}
	}
	if err == nil {
		n.logger.Warn("damaged record replaced with a peer's copy", "height", damage.Height, "is_block", damage.IsBlock())
	} else if parent.Err() == nil {
		n.logger.Error("damaged record not replaced yet", "height", damage.Height, "is_block", damage.IsBlock(), "error", err)
	}
	return err
}

// readOrRepairBlock reads a block, and waits for runRepairs or runBackfill if it is damaged or missing.
func (n *node) readOrRepairBlock(ctx context.Context, height uint64) (*protocol.CertifiedBlock, error) {
	for {
		block, err := n.ledger.GetBlock(height)
		if !ledger.IsBlockUnavailable(err) {
			return block, err
		}
		if !sleep(ctx, repairRetryInterval/10) {
			return nil, ctx.Err()
		}
	}
}
