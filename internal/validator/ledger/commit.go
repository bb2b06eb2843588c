package ledger

import (
	"fmt"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// blockRecord is the payload of a block's log record.
type blockRecord struct {
	protocol.CertifiedBlock
	batchAddresses []store.Address // in manifest order
}

func (r *blockRecord) Code(c *codec.Coder) {
	r.CertifiedBlock.Code(c)
	if c.IsDecoding() {
		r.batchAddresses = make([]store.Address, len(r.Manifest))
	}
	for index := range r.batchAddresses {
		codec.Uint64(c, &r.batchAddresses[index])
	}
}

// findBatchIndex returns the index of the batch that holds the byte at address, or -1.
func (r *blockRecord) findBatchIndex(address store.Address) int {
	closestIndex, closestAddress := -1, store.Address(0)
	for index, start := range r.batchAddresses {
		if start < address && start > closestAddress {
			closestIndex, closestAddress = index, start
		}
	}
	return closestIndex
}

func getBlockLabel(height uint64) store.Label { return store.Label{Kind: recordBlock, ID: height} }

// commitMark is the value of the commit register. It is written after the log is synced, so an invalid
// block at or below its height is damaged, and one above it is a torn write.
type commitMark struct {
	height  uint64
	address store.Address // of the last record that was appended for a block
}

func (m *commitMark) Code(c *codec.Coder) {
	codec.Uint64(c, &m.height)
	codec.Uint64(c, &m.address)
}

// replacedBatchHeights is the number of further blocks for which a proposed batch that pruning replaced stays
// available, to validators that have the certificate and still lack the batch.
const replacedBatchHeights = 4

// Commit makes the child of the head durable, and then visible. The caller has verified the certificate and
// the header. block has its proposed or its stored manifest. A block that is not the head's child gives ErrStaleExecution, and a header that differs
// from execution gives ErrInvalidBlock; every other error is fatal.
func (l *Ledger) Commit(block *protocol.CertifiedBlock, execution *Execution) error {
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

func (l *Ledger) checkChild(block *protocol.Block, execution *Execution) error {
	if execution.ParentStateHash != l.head.Header.StateHash || block.Header.Parent != l.head.Hash {
		return fmt.Errorf("%w: block %d is not a child of block %d", ErrStaleExecution, block.Header.Height, l.head.Header.Height)
	}
	if !slices.Equal(block.Manifest, execution.ProposedManifest) && !slices.Equal(block.Manifest, execution.Manifest) {
		return fmt.Errorf("%w: block %d has another manifest than its execution", ErrInvalidBlock, block.Header.Height)
	}
	return execution.CheckHeader(&block.Header)
}

func (l *Ledger) commitBlock(block *protocol.CertifiedBlock, execution *Execution) (err error) {
	record := &blockRecord{CertifiedBlock: *block, batchAddresses: make([]store.Address, len(execution.Batches))}
	record.Manifest = execution.Manifest
	claimed := l.batches.claimRecords(block.Header.Height, execution.Batches)
	for _, stored := range claimed {
		stored.setPermanent(true)
	}
	if err := writeTogether(l.log, claimed); err != nil {
		return err
	}
	for index, stored := range claimed {
		if record.batchAddresses[index], err = stored.writeTo(l.log); err != nil {
			return err
		}
	}
	l.releaseReplacedBatches(execution)
	address, err := l.appendBlockRecord(record)
	if err != nil {
		return err
	}
	if err := l.applyBlock(record, address, execution); err != nil {
		return err
	}
	return l.writeCommitMark(address)
}

// releaseReplacedBatches ends the pending state of the proposed batches that the block does not store.
func (l *Ledger) releaseReplacedBatches(execution *Execution) {
	if slices.Equal(execution.ProposedManifest, execution.Manifest) {
		return
	}
	l.batches.retainManifest(execution.Height+replacedBatchHeights, execution.ProposedManifest)
	for _, hash := range execution.ProposedManifest {
		l.DropBatch(hash)
	}
}

func (l *Ledger) appendBlockRecord(record *blockRecord) (store.Address, error) {
	address, err := l.log.Append(getBlockLabel(record.Header.Height), codec.Encode(record))
	if err != nil {
		return 0, err
	}
	return address, l.log.Sync()
}

func (l *Ledger) writeCommitMark(address store.Address) error {
	l.mark = commitMark{height: l.storedHeight, address: max(address, l.mark.address)}
	return l.commits.Write(&l.mark)
}

// applyBlock makes a durable block the head. Address 0 means that it is in a history segment. It needs l.commitMutex.
func (l *Ledger) applyBlock(record *blockRecord, address store.Address, executed *Execution) error {
	registry, parentRegistry := executed.Registry, l.head.Registry
	head := &Head{Header: record.Header, Hash: record.Header.Hash(l.network), Registry: registry}
	if registry.NextSnapshotEpoch != parentRegistry.NextSnapshotEpoch {
		if err := l.index.WriteSnapshot(registry.NextSnapshotEpoch, registry.NextSnapshot); err != nil {
			return err
		}
	}
	view, err := l.view.AddBlock(index.BlockRow{Hash: head.Hash, Address: address, NextSnapshotEpoch: registry.NextSnapshotEpoch}, record.batchAddresses, executed)
	if err != nil {
		return err
	}
	var released []*batchRecord
	if address != 0 {
		released, l.highestBatchAddress = l.batches.markCertified(record), slices.Max(append([]store.Address{l.highestBatchAddress}, record.batchAddresses...))
	}
	var resultCounts [256]uint64
	for index := range executed.Outcomes {
		resultCounts[executed.Outcomes[index].Result]++
	}

	l.waitForLogEndRead()
	l.checkpoints.ReserveAppend()
	l.mutex.Lock()
	l.publishHead(head, view, executed.Outcomes)
	for result, count := range &resultCounts {
		l.resultCounts[result] += count
	}
	l.storedHeight = max(l.storedHeight, executed.Height)
	if executed.Height >= l.unapplied.getLastHeight() {
		l.unapplied = storedBlocks{}
	}
	l.mutex.Unlock()
	executed.ReleaseParent()

	l.backgroundTasks.Go(func() { l.appendChanges(head, parentRegistry, executed) })
	l.discardRecords(released)
	l.startRestartPointIfDue(address)
	return nil
}

// publishHead shows a block to readers, and wakes the waiters.
func (l *Ledger) publishHead(head *Head, view *index.View, outcomes []Outcome) {
	l.headMutex.Lock()
	defer l.headMutex.Unlock()
	copy(l.recentOutcomes[1:], l.recentOutcomes[:])
	l.head, l.headTime, l.view, l.recentOutcomes[0] = head, time.Now(), view, outcomes
	close(l.headChanged)
	l.headChanged = make(chan struct{})
}
