package ledger

import (
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/batchstore"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// commitMarkInterval is the ledger time in milliseconds between writes of the commit register, so that short rounds share one.
const commitMarkInterval = 1000

// commitMark is the value of the commit register. It is written after the log is synced, so an invalid
// block at or below its height is damaged. One above it may be a torn write.
type commitMark struct {
	height  uint64
	address store.Address // of the last record that was appended for a block
}

func (m *commitMark) Code(c *codec.Coder) {
	codec.Uint64(c, &m.height)
	codec.Uint64(c, &m.address)
}

// Commit makes the child of the head durable, and then visible. The caller has verified the certificate and
// the header. block has its proposed or its stored manifest. A block that is not the head's child gives execution.ErrStaleExecution, and a header that differs
// from execution gives execution.ErrInvalidBlock; every other error is fatal.
func (l *Ledger) Commit(block *protocol.CertifiedBlock, execution *execution.Execution) error {
	l.commitMutex.Lock()
	defer l.commitMutex.Unlock()
	if err := l.checkWritable(); err != nil {
		return err
	}
	if err := l.checkChild(&block.Block, execution); err != nil {
		return err
	}
	if err := l.commitBlock(block, execution); err != nil {
		return l.fail(fmt.Errorf("commit block %d: %w", block.Header.Height, err))
	}
	return nil
}

func (l *Ledger) checkChild(block *protocol.Block, executed *execution.Execution) error {
	if executed.ParentStateHash != l.head.Header.StateHash || block.Header.Parent != l.head.Hash {
		return fmt.Errorf("%w: block %d is not a child of block %d", execution.ErrStaleExecution, block.Header.Height, l.head.Header.Height)
	}
	if !slices.Equal(block.Manifest, executed.ProposedManifest) && !slices.Equal(block.Manifest, executed.Manifest) {
		return fmt.Errorf("%w: block %d has another manifest than its execution", execution.ErrInvalidBlock, block.Header.Height)
	}
	return executed.CheckHeader(&block.Header)
}

func (l *Ledger) commitBlock(block *protocol.CertifiedBlock, execution *execution.Execution) (err error) {
	record := &blocklog.Record{CertifiedBlock: *block}
	record.Manifest = execution.Manifest
	if record.BatchAddresses, err = l.batches.WriteBlockBatches(execution); err != nil {
		return err
	}
	address, err := l.blocks.AppendRecord(record)
	if err != nil {
		return err
	}
	if err := l.applyBlock(record, address, execution); err != nil {
		return err
	}
	if record.Header.Timestamp < l.markTime+commitMarkInterval && l.isSegmentMarked(address) {
		l.unmarkedAddress = address
		return nil
	}
	return l.writeCommitMark(address)
}

func (l *Ledger) isSegmentMarked(address store.Address) bool {
	return address>>blocklog.AddressOffsetBits <= l.mark.address>>blocklog.AddressOffsetBits
}

func (l *Ledger) writeCommitMark(address store.Address) error {
	l.mark = commitMark{height: l.storedHeight, address: max(address, l.unmarkedAddress, l.mark.address)}
	l.markTime, l.unmarkedAddress = l.head.Header.Timestamp, 0
	return l.commits.Write(&l.mark)
}

// markSegmentUsed keeps a later process from reusing address, even if its segment is lost.
func (l *Ledger) markSegmentUsed(address store.Address) error {
	l.commitMutex.Lock()
	defer l.commitMutex.Unlock()
	if l.isSegmentMarked(address) {
		return nil
	}
	return l.writeCommitMark(address)
}

// applyBlock makes a durable block the head. Address 0 means that it is in a history segment. It needs l.commitMutex.
func (l *Ledger) applyBlock(record *blocklog.Record, address store.Address, executed *execution.Execution) error {
	registry, parentRegistry := executed.Registry, l.head.Registry
	head := &execution.Head{Header: record.Header, Hash: record.Header.Hash(l.network), Registry: registry}
	if registry.NextSnapshotEpoch != parentRegistry.NextSnapshotEpoch {
		if err := l.index.WriteSnapshot(registry.NextSnapshotEpoch, registry.NextSnapshot); err != nil {
			return err
		}
	}
	view, err := l.view.AddBlock(index.BlockRow{Hash: head.Hash, Address: address, NextSnapshotEpoch: registry.NextSnapshotEpoch}, record.BatchAddresses, executed)
	if err != nil {
		return err
	}
	var released batchstore.Released
	if address != 0 {
		l.orphans.removeBatches(record)
		released, l.highestBatchAddress = l.batches.MarkCertified(record), slices.Max(append([]store.Address{l.highestBatchAddress}, record.BatchAddresses...))
	}
	var resultCounts [256]uint64
	for index := range executed.Outcomes {
		resultCounts[executed.Outcomes[index].Result]++
	}

	l.indexWriter.waitForLogEndRead()
	l.checkpoints.ReserveAppend()
	l.advanceHead(head, view, executed.Outcomes, &resultCounts)
	executed.ReleaseParent()

	l.backgroundTasks.Go(func() { l.appendChanges(head, parentRegistry, executed) })
	l.batches.DiscardReleased(released)
	if l.indexWriter.isRestartPointDue(view, &l.limits) {
		l.scheduleRestartPoint(address)
	}
	return nil
}

// startRestartPoint writes a restart point of the head in the background. headAddress is at or before every record that is
// appended later.
func (l *Ledger) startRestartPoint(headAddress store.Address) {
	l.scheduleRestartPoint(headAddress)
	l.indexWriter.waitForLogEndRead()
}

// scheduleRestartPoint is startRestartPoint without the wait for the head's change record, which takes longer than the rest of a commit.
func (l *Ledger) scheduleRestartPoint(headAddress store.Address) {
	state := &restartPoint{
		header: l.head.Header, registry: l.head.Registry,
		scanStart: min(headAddress, l.unapplied.getLowestAddressAbove(l.view.Height)), highestBatchAddress: l.highestBatchAddress,
		missingHeights: l.blocks.Missing.GetRange(),
	}
	l.indexWriter.startRestartPoint(l.view, l.head, state, l.buildPendingList(state), l.checkpoints)
}
