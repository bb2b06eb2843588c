package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
)

// recentBlocksAtOpen is the number of blocks whose batches GetBatch finds right after Open.
const recentBlocksAtOpen = 8

// maxSnapshotsAtOpen keeps the time of Open independent of the ledger's age.
const maxSnapshotsAtOpen = 256

// recoverState opens the files, imports any certified checkpoint above the restart point, and replays the later blocks.
func (l *Ledger) recoverState(options Options, forcesRebuild bool) (err error) {
	directory, logger := l.directory, options.Logger
	if err := directory.migrateStorage(logger); err != nil {
		return err
	}
	if l.commits, err = directory.openRegister(commitsName, &l.mark, &commitMark{}); err != nil {
		return err
	}
	if options.Context != nil && l.mark.height > 0 {
		stop := context.AfterFunc(options.Context, l.stopBackground)
		defer func() {
			if !stop() {
				l.stopBackground()
				err = query.ErrClosed
			}
		}()
	}
	if err := l.floor.loadFloor(); err != nil {
		return err
	}
	state, err := directory.loadRestartPoint(l.genesis, forcesRebuild)
	if err != nil {
		return err
	}
	if err := l.floor.limitRetained(state.header.Height); err != nil {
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
	l.connectParts(state.missingHeights)
	height := state.header.Height
	l.head = &execution.Head{Header: state.header, Hash: state.header.Hash(l.network), Registry: state.registry}
	l.highestBatchAddress = state.highestBatchAddress
	if err := l.checkSnapshotFiles(); err != nil {
		return err
	}
	if err := l.checkIndexOrigin(state.files.Postings); err != nil {
		return err
	}
	progress := l.startRebuildLog(logger)
	l.orphans = orphanCandidates{addresses: make(map[store.Address]struct{})}
	if err := directory.loadPendingList(height, &l.orphans); err != nil {
		return err
	}
	if l.unapplied, err = l.scanBlocks(state, &l.orphans); err != nil {
		return err
	}
	// Only the last record can be torn, so this also holds if the commit register was lost.
	l.storedHeight = max(l.mark.height, height, max(l.unapplied.getLastHeight(), 1)-1)
	l.backgroundTasks.Go(l.runMerges)
	if err := l.importCheckpoints(options, state.scanStart, progress); err != nil {
		return err
	}
	if err := l.startCompactor(options.DelaysCompaction); err != nil {
		return err
	}
	if err := l.loadRecentBatches(); err != nil {
		return err
	}
	if l.isReplayDeferred = l.shouldDeferReplay(height == 0, options.DeferredReplayBlocks); !l.isReplayDeferred {
		if err := l.replayBlocks(progress); err != nil {
			return err
		}
		if err := l.waitForStates(logger); err != nil {
			return err
		}
		progress.logEnd()
	}
	clear(l.resultCounts[:])
	if err := l.Votes.openRegister(directory); err != nil {
		return err
	}
	l.releaseOrphans()
	return l.Archiver.releaseRows()
}

// openIndex opens the files of state, and migrates those of an earlier storage version.
func (l *Ledger) openIndex(state *restartPoint) (err error) {
	l.index, l.view, err = index.Open(index.Config{
		FileSystem: l.directory.fileSystem, Directory: l.directory.getPath(indexName), KeyDirectory: l.directory.getPath(idsName),
		Network: l.network, Hasher: l.executor.Hasher, HotIDCount: l.limits.hotIDCount, ReportDamage: l.reportIndexDamage,
	}, state.header.Height, l.floor.getHeight(), state.files)
	if err == nil {
		err = store.ClassifyReadError(l.indexWriter.checkRunChecksums(state.files.ListRunNames()))
	}
	if errors.Is(err, store.ErrDamaged) {
		return fmt.Errorf("%w: %w", ErrIndexDamaged, err)
	}
	if err != nil {
		return err
	}
	l.indexWriter.flushedView = l.view
	if err := l.migrateIndex(state); err != nil {
		return err
	}
	l.indexWriter.restartHeight.Store(state.header.Height)
	return l.directory.removeIndexFiles(earlierRestartPointName)
}

// migrateIndex adds what the index of state lacks, and then replaces the restart point. Until then the earlier index stays whole.
func (l *Ledger) migrateIndex(state *restartPoint) error {
	if !state.lacksStateTable {
		return nil
	}
	if state.isEarlier {
		if err := l.view.FillKeyTable(); err != nil {
			return err
		}
	}
	if err := l.index.MigrateCounters(l.background, int(l.limits.flushRows)); err != nil {
		return fmt.Errorf("move the counters to the state table: %w", err)
	}
	state.isEarlier, state.lacksStateTable = false, false
	return l.indexWriter.saveRestartPoint(l.view, state)
}

func (l *Ledger) runMerges() {
	if err := l.index.RunMerges(l.background); l.background.Err() == nil {
		_ = l.fail(fmt.Errorf("merge index files: %w", err))
	}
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
	// The log may have freed the batches of a block up to the floor, and kept its record.
	for height := max(headHeight-min(headHeight, recentBlocksAtOpen), l.floor.getHeight()) + 1; height <= headHeight; height++ {
		if record, err := l.blocks.ReadRecord(height); err == nil {
			l.batches.MarkCertified(record)
		} else if !query.IsBlockUnavailable(err) {
			return err
		}
	}
	return nil
}

// replayBlocks applies stored blocks up to the first that is torn or damaged. Later blocks stay in the log.
func (l *Ledger) replayBlocks(progress *rebuildLog) error {
	l.commitMutex.Lock()
	defer l.commitMutex.Unlock()
	var lastAddress store.Address
	for {
		height := l.head.Header.Height + 1
		address := l.unapplied.getAddress(height)
		if address == 0 {
			break
		}
		if err := cmp.Or(l.checkWritable(), l.CheckVersion(l.head)); err != nil {
			return err
		}
		record, batches, err := l.loadBlock(height, address)
		if errors.Is(err, store.ErrDamaged) {
			break
		}
		// The commit register follows a successful sync, so only a block beyond it can be in the page cache alone.
		isBeyondMark := height > l.mark.height || address > l.mark.address
		if err == nil && isBeyondMark {
			err = l.blocks.RefreshBlock(record, address)
		}
		if err == nil {
			err = l.replayBlock(record, address, batches)
		}
		if err != nil {
			return fmt.Errorf("replay block %d: %w", height, err)
		}
		lastAddress = address
		progress.logProgress()
	}
	if l.storedHeight > l.mark.height {
		return l.writeCommitMark(lastAddress)
	}
	return nil
}

func (l *Ledger) loadBlock(height uint64, address store.Address) (*blocklog.Record, []*execution.Batch, error) {
	record, err := l.blocks.ReadRecordAt(height, address)
	if err != nil {
		return nil, nil, err
	}
	batches := make([]*execution.Batch, len(record.Manifest))
	for index, hash := range record.Manifest {
		batch, err := l.blocks.ParseBatchAt(hash, record.BatchAddresses[index])
		if err != nil {
			return nil, nil, err
		}
		batches[index] = l.prepareBatch(batch)
	}
	return record, batches, nil
}

func (l *Ledger) replayBlock(record *blocklog.Record, address store.Address, batches []*execution.Batch) error {
	execution, err := l.executor.Execute(l.getState(), nil, record.Header.Timestamp, record.Header.Period, batches)
	if err != nil {
		return l.checkDerivedData(err)
	}
	if err := l.checkChild(&record.Block, execution); err != nil {
		return err
	}
	if err := l.applyBlock(record, address, execution); err != nil {
		return err
	}
	return l.Err()
}
