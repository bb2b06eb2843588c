package node

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	repairTimeout        = 20 * time.Second
	repairRetryInterval  = time.Second
	maxConcurrentRepairs = 8
)

// runRepairs replaces each damaged record with a peer's copy, until ctx ends.
func (n *replica) runRepairs(ctx context.Context) error {
	for {
		var repairs errgroup.Group
		repairs.SetLimit(maxConcurrentRepairs)
		for _, damage := range n.ledger.Repairer.ListDamage() {
			repairs.Go(func() error { return n.repairDamage(ctx, damage) })
		}
		var retry <-chan time.Time
		if repairs.Wait() != nil {
			retry = time.After(repairRetryInterval)
		}
		select {
		case <-n.ledger.Repairer.DamageFound():
		case <-retry:
		case <-ctx.Done():
			return nil
		}
	}
}

func (n *replica) repairDamage(parent context.Context, damage blocklog.Damage) (err error) {
	ctx, cancel := context.WithTimeout(parent, repairTimeout)
	defer cancel()
	if damage.IsBlock() {
		_, err = n.downloader.FetchBlock(ctx, damage.Height, func(block *protocol.CertifiedBlock) error {
			if block.Header.Height != damage.Height {
				return fmt.Errorf("block has height %d, expected %d", block.Header.Height, damage.Height)
			}
			if err := n.sets.verifyCertificate(block); err != nil {
				return err
			}
			return n.ledger.Repairer.RepairBlock(block)
		})
	} else {
		var batch *protocol.Batch
		if batch, err = n.downloader.FetchBatch(ctx, damage.Height, damage.Batch); err == nil {
			err = n.ledger.Repairer.RepairBatch(damage.Height, batch.Encoded)
		}
	}
	if err == nil {
		n.logger.Warn("damaged record replaced with a peer's copy", "height", damage.Height, "is_block", damage.IsBlock())
	} else if parent.Err() == nil {
		n.logger.Error("damaged record not replaced yet", "height", damage.Height, "is_block", damage.IsBlock(), "error", err)
	}
	return err
}

// readHeadBlock takes a peer's copy of the head's block if that is damaged, missing or in an archive that does not answer.
func (n *replica) readHeadBlock(ctx context.Context) (*protocol.CertifiedBlock, error) {
	for head := n.ledger.Head(); ; {
		block, err := n.ledger.GetLoggedBlock(head.Header.Height)
		if !query.IsBlockUnavailable(err) {
			return block, err
		}
		block, err = n.downloader.FetchBlock(ctx, head.Header.Height, func(block *protocol.CertifiedBlock) error {
			if hash := block.Header.Hash(n.network); hash != head.Hash {
				return fmt.Errorf("block %d has hash %s, expected %s", head.Header.Height, hash, head.Hash)
			}
			return n.sets.verifyCertificate(block)
		})
		if err != nil {
			block, err = n.ledger.GetBlock(head.Header.Height)
		}
		if !query.IsBlockUnavailable(err) {
			return block, err
		}
		if !sleep(ctx, repairRetryInterval) {
			return nil, ctx.Err()
		}
	}
}
