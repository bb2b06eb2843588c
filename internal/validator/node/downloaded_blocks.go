package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/dovetail-clearing/dovetail/internal/parallel"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

// verifyDownloadedBlock checks a block that a peer claims to be the child of the head.
func (n *replica) verifyDownloadedBlock(block *protocol.CertifiedBlock) error {
	err := n.verifyChild(&n.ledger.Head().Header, block)
	if errors.Is(err, verify.ErrWrongParent) {
		n.hasSeenOtherParent.Store(true)
	}
	return err
}

// verifyChild checks the header, the manifest and the certificate of block. parent is trusted.
func (n *replica) verifyChild(parent *protocol.Header, block *protocol.CertifiedBlock) error {
	if err := n.sets.checkHeader(parent, &block.Header); err != nil {
		return err
	}
	if hash := block.Manifest.Hash(n.network); hash != block.Header.ManifestHash {
		return fmt.Errorf("manifest has hash %s, expected %s", hash, block.Header.ManifestHash)
	}
	return n.sets.verifyCertificate(block)
}

// prepareChild verifies child and stores its batches, while parent is executed and synced. It ignores errors, which recur once parent
// is the head. The first block of an epoch is not prepared, so that only applied blocks select a snapshot.
func (n *node) prepareChild(parent *protocol.Header, child *protocol.CertifiedBlock, batches []*protocol.Batch) {
	if n.parameters.GetEpoch(parent.Height+1) != n.parameters.GetEpoch(parent.Height) || n.verifyChild(parent, child) != nil {
		return
	}
	n.preparedBlock.Store(child)
	_ = n.storeCertifiedBatches(child, batches)
}

// verifyUnlessPrepared is verifyDownloadedBlock without the checks that prepareChild has made.
func (n *node) verifyUnlessPrepared(block *protocol.CertifiedBlock) error {
	if n.preparedBlock.Load() == block && block.Header.Parent == n.ledger.Head().Hash {
		return nil
	}
	return n.verifyDownloadedBlock(block)
}

// storeCertifiedBatches takes batches of the verified block. Its certificate covers their signatures.
func (n *replica) storeCertifiedBatches(block *protocol.CertifiedBlock, batches []*protocol.Batch) error {
	n.ledger.RetainBatches(block.Header.Height, block.Manifest)
	return cmp.Or(parallel.CollectErrors(len(batches), func(index int) error { return n.ledger.AddBatch(batches[index]) })...)
}

// applyDownloadedBlock applies a verified block.
func (n *node) applyDownloadedBlock(ctx context.Context, block *protocol.CertifiedBlock, batches []*protocol.Batch) error {
	execution, err := n.executeDownloadedBlock(ctx, block, batches, func() (*execution.Execution, error) {
		return n.executeBlock(block.Header.Parent, block.Header.Height, block.Header.Timestamp, block.Header.Period, block.Manifest)
	})
	if err != nil {
		return err
	}
	return n.commitBlock(ctx, block, execution)
}

// executeDownloadedBlock stores batches and calls execute.
func (n *replica) executeDownloadedBlock(
	ctx context.Context, block *protocol.CertifiedBlock, batches []*protocol.Batch, execute func() (*execution.Execution, error),
) (*execution.Execution, error) {
	for ctx.Err() == nil {
		if err := n.storeCertifiedBatches(block, batches); err != nil {
			return nil, err
		}
		execution, err := execute()
		if isMissingBatches(err) {
			sleep(ctx, executionRetryInterval)
			continue // A stored copy proved damaged, so AddBatch now replaces it.
		}
		if err != nil {
			return nil, fmt.Errorf("execute certified block %d: %w", block.Header.Height, err)
		}
		return execution, nil
	}
	return nil, ctx.Err()
}
