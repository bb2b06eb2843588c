package node

import (
	"context"
	"fmt"

	"github.com/dovetail-clearing/dovetail/internal/validator/catchup"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

// handoffWalk follows the changes of the snapshot, from the head's. It skips the epochs without a change: a stake
// quorum that could forge a later header under its snapshot could forge the next handoff as well.
type handoffWalk struct {
	node       *replica
	downloader *catchup.Downloader
	// set is certified for epoch.
	epoch uint64
	set   *verify.ValidatorSet
}

// advanceToHead starts the walk at the snapshot of the next block, unless it is further.
func (w *handoffWalk) advanceToHead() (err error) {
	n := w.node
	if epoch := n.parameters.GetEpoch(n.ledger.Head().Header.Height + 1); w.set == nil || epoch > w.epoch {
		if w.set, err = n.sets.getForEpoch(epoch); err != nil {
			return err
		}
		w.epoch = epoch
	}
	return nil
}

// verifyBlock checks the certificate of a block above the head.
func (w *handoffWalk) verifyBlock(ctx context.Context, block *protocol.CertifiedBlock) error {
	if err := w.advanceToHead(); err != nil {
		return err
	}
	for block.Header.SnapshotHash != w.set.Hash() && w.epoch < w.node.parameters.GetEpoch(block.Header.Height) {
		if err := w.followHandoff(ctx); err != nil {
			return err
		}
	}
	return w.verifyCertificate(block)
}

func (w *handoffWalk) verifyCertificate(block *protocol.CertifiedBlock) error {
	header, parameters := &block.Header, w.node.parameters
	if header.SnapshotHash != w.set.Hash() || parameters.GetEpoch(header.Height) < w.epoch {
		return fmt.Errorf("block %d has snapshot %s, expected a block from epoch %d on with snapshot %s", header.Height, header.SnapshotHash, w.epoch, w.set.Hash())
	}
	return verify.VerifyCertificate(parameters, w.set, header, &block.Certificate)
}

func (w *handoffWalk) followHandoff(ctx context.Context) error {
	n := w.node
	handoff, err := w.downloader.FetchHandoff(ctx, w.epoch, func(block *protocol.CertifiedBlock) error {
		// An earlier block of the epoch would move the walk past the epoch of every header that exists yet.
		height := block.Header.Height
		if block.Header.NextSnapshotHash == block.Header.SnapshotHash || height != n.parameters.GetLastHeight(n.parameters.GetEpoch(height)) {
			return fmt.Errorf("block %d is not the last before a change of the snapshot", height)
		}
		return w.verifyCertificate(block)
	})
	if err != nil {
		return fmt.Errorf("handoff from epoch %d: %w", w.epoch, err)
	}
	epoch := n.parameters.GetEpoch(handoff.Header.Height) + 1
	snapshot, err := w.downloader.FetchSnapshot(ctx, epoch, handoff.Header.NextSnapshotHash)
	if err != nil {
		return err
	}
	set, err := verify.NewValidatorSet(n.network, snapshot, w.set)
	if err == nil {
		w.epoch, w.set = epoch, set
	}
	return err
}
