package ledger

import (
	"errors"
	"fmt"
	"math"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
)

// recentBlocksAtOpen is the number of blocks whose batches GetBatch finds right after Open.
const recentBlocksAtOpen = 8

// maxSnapshotsAtOpen keeps the time of Open independent of the ledger's age.
const maxSnapshotsAtOpen = 256

// storedBlocks are the valid block records that Open found above the restart point.
type storedBlocks struct {
	baseHeight uint64
	addresses  []store.Address // of the heights above baseHeight; 0 for a damaged record
	// lowestAddresses[i] is the lowest of addresses[i:]. A repaired record is out of order.
	lowestAddresses []store.Address
}

func (s *storedBlocks) getLastHeight() uint64 { return s.baseHeight + uint64(len(s.addresses)) }

func (s *storedBlocks) getAddress(height uint64) store.Address {
	if height <= s.baseHeight || height > s.getLastHeight() {
		return 0
	}
	return s.addresses[height-s.baseHeight-1]
}

func (s *storedBlocks) getLowestAddressAbove(height uint64) store.Address {
	if height >= s.getLastHeight() {
		return math.MaxUint64
	}
	return s.lowestAddresses[height-s.baseHeight]
}

// scanBlocks finds the last valid record of each height above state. It adds to orphans each batch record
// that no block up to state can refer to.
func (l *Ledger) scanBlocks(state *restartPoint, orphans *orphanCandidates) (storedBlocks, error) {
	blocks := storedBlocks{baseHeight: state.header.Height}
	err := l.log.Scan(state.scanStart, func(address store.Address, label store.Label) error {
		if label.Kind == recordBatch && address > state.highestBatchAddress {
			orphans.addCandidate(address)
		}
		if label.Kind != recordBlock {
			return nil
		}
		if label.ID <= blocks.baseHeight {
			// RestoreBlock appends the batches of an earlier block.
			record, err := l.readBlockRecordAt(label.ID, address)
			if err == nil {
				orphans.removeBatches(record)
			}
			return ignoreDamage(err)
		}
		if _, err := l.log.Read(address, label); err != nil {
			return ignoreDamage(err)
		}
		for blocks.getLastHeight() < label.ID {
			blocks.addresses = append(blocks.addresses, 0)
		}
		blocks.addresses[label.ID-blocks.baseHeight-1] = address
		return nil
	})
	blocks.lowestAddresses = make([]store.Address, len(blocks.addresses))
	lowest := store.Address(math.MaxUint64)
	for index := len(blocks.addresses) - 1; index >= 0; index-- {
		if blocks.addresses[index] != 0 {
			lowest = min(lowest, blocks.addresses[index])
		}
		blocks.lowestAddresses[index] = lowest
	}
	return blocks, err
}

func ignoreDamage(err error) error {
	if errors.Is(err, store.ErrDamaged) {
		return nil
	}
	return err
}

// recoverState opens the files, imports any certified checkpoint above the restart point, and replays the later blocks.
func (l *Ledger) recoverState(options Options, forcesRebuild bool) (err error) {
	directory, logger := l.directory, options.Logger
	if err := directory.migrateStorage(logger); err != nil {
		return err
	}
	if l.commits, err = directory.openRegister(commitsName, &l.mark, &commitMark{}); err != nil {
		return err
	}
	if err := l.loadFloor(); err != nil {
		return err
	}
	state, err := l.loadRestartPoint(forcesRebuild)
	if err != nil {
		return err
	}
	if err := l.openIndex(state); err != nil {
		return err
	}
	l.log, err = store.OpenLog(directory.fileSystem, directory.getPath(blocksName), directory.secret, max(l.mark.address, state.scanStart), l.limits.segmentBytes)
	if err != nil {
		return err
	}
	if err := l.openCheckpoints(state.changes); err != nil {
		return err
	}
	l.missing.heights = state.missingHeights
	height := state.header.Height
	l.head = &Head{Header: state.header, Hash: state.header.Hash(l.network), Registry: state.registry}
	l.highestBatchAddress = state.highestBatchAddress
	if err := l.checkSnapshotFiles(); err != nil {
		return err
	}
	progress := l.startRebuildLog(logger)
	orphans := orphanCandidates{addresses: make(map[store.Address]struct{})}
	if err := l.loadPendingList(height, &orphans); err != nil {
		return err
	}
	if l.unapplied, err = l.scanBlocks(state, &orphans); err != nil {
		return err
	}
	// Only the last record can be torn, so this also holds if the commit register was lost.
	l.storedHeight = max(l.mark.height, height, max(l.unapplied.getLastHeight(), 1)-1)
	l.backgroundTasks.Go(l.runMerges)
	if err := l.importCheckpoints(options, state.scanStart, &orphans, progress); err != nil {
		return err
	}
	if err := l.startCompactor(); err != nil {
		return err
	}
	if err := l.loadRecentBatches(); err != nil {
		return err
	}
	if l.isReplayDeferred = l.shouldDeferReplay(height == 0, options.DeferredReplayBlocks); !l.isReplayDeferred {
		if err := l.replayBlocks(&orphans, progress); err != nil {
			return err
		}
		if err := l.waitForStates(logger); err != nil {
			return err
		}
		progress.logEnd()
	}
	clear(l.resultCounts[:])
	if err := l.openVotes(); err != nil {
		return err
	}
	l.releaseOrphans(&orphans)
	return l.releaseRows()
}

// checkSnapshotFiles reads the files of the latest distinct snapshots, so that their damage shows at Open.
func (l *Ledger) checkSnapshotFiles() error {
	epoch := l.head.Registry.NextSnapshotEpoch
	for count := 0; epoch > 0 && count < maxSnapshotsAtOpen; count++ {
		if _, err := l.index.ReadSnapshot(epoch); err != nil {
			return err
		}
		// The last block of epoch-2 fixed this snapshot, so its parent's row names the previous one.
		row, err := l.index.ReadBlockRow(l.genesis.Parameters.GetLastHeight(epoch-2) - 1)
		if err != nil {
			return err
		}
		epoch = row.NextSnapshotEpoch
	}
	return nil
}

func (l *Ledger) loadRecentBatches() error {
	headHeight := l.head.Header.Height
	for height := max(headHeight, recentBlocksAtOpen) - recentBlocksAtOpen + 1; height <= headHeight; height++ {
		if record, err := l.readBlockRecord(height); err == nil {
			l.batches.markCertified(record)
		} else if !IsBlockUnavailable(err) {
			return err
		}
	}
	return nil
}

// replayBlocks applies stored blocks up to the first that is torn or damaged. Later blocks stay in the log.
func (l *Ledger) replayBlocks(orphans *orphanCandidates, progress *rebuildLog) error {
	l.commitMutex.Lock()
	defer l.commitMutex.Unlock()
	var lastAddress store.Address
	for {
		height := l.head.Header.Height + 1
		address := l.unapplied.getAddress(height)
		if address == 0 {
			break
		}
		if err := l.CheckVersion(l.head); err != nil {
			return err
		}
		record, batches, err := l.loadBlock(height, address)
		if errors.Is(err, store.ErrDamaged) {
			break
		}
		// The commit register follows a successful sync, so only a block beyond it can be in the page cache alone.
		isBeyondMark := height > l.mark.height || address > l.mark.address
		if err == nil && isBeyondMark {
			err = l.refreshBlock(record, address)
		}
		if err == nil {
			err = l.replayBlock(record, address, batches)
		}
		if err != nil {
			return fmt.Errorf("replay block %d: %w", height, err)
		}
		orphans.removeBatches(record)
		lastAddress = address
		progress.logProgress()
	}
	if l.storedHeight > l.mark.height {
		return l.writeCommitMark(lastAddress)
	}
	return nil
}

func (l *Ledger) loadBlock(height uint64, address store.Address) (*blockRecord, []*execution.Batch, error) {
	record, err := l.readBlockRecordAt(height, address)
	if err != nil {
		return nil, nil, err
	}
	batches := make([]*execution.Batch, len(record.Manifest))
	for index, hash := range record.Manifest {
		if batches[index], err = l.loadBatch(&batchRecord{hash: hash, address: record.batchAddresses[index]}); err != nil {
			return nil, nil, err
		}
	}
	return record, batches, nil
}

// refreshBlock makes a stored block and its batches durable.
func (l *Ledger) refreshBlock(record *blockRecord, address store.Address) error {
	for index, hash := range record.Manifest {
		if err := l.log.Refresh(record.batchAddresses[index], getBatchLabel(hash)); err != nil {
			return err
		}
	}
	if err := l.log.Refresh(address, getBlockLabel(record.Header.Height)); err != nil {
		return err
	}
	return l.log.Sync()
}

func (l *Ledger) replayBlock(record *blockRecord, address store.Address, batches []*execution.Batch) error {
	execution, err := l.executor.Execute(l.getState(), nil, record.Header.Timestamp, batches)
	if err != nil {
		return err
	}
	if err := l.checkChild(&record.Block, execution); err != nil {
		return err
	}
	if err := l.applyBlock(record, address, execution); err != nil {
		return err
	}
	return l.Err()
}
