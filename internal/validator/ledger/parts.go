package ledger

import (
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/batchstore"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// connectParts creates the parts that need the open log, index and checkpoints. It does no I/O.
func (l *Ledger) connectParts(missingHeights blocklog.HeightRange) {
	l.blocks = blocklog.New(blocklog.Config{
		Records: l.log, Index: l.index, Network: l.network, GetHead: l.Head, LocateBlock: l.locateBlock, GetFloor: l.floor.getHeight,
		ForgetBatch: func(hash protocol.Hash) { l.batches.ForgetCertified(hash) },
	}, missingHeights)
	l.batches = batchstore.New(batchstore.Config{
		Log: l.log, Network: l.network, PrepareBatch: l.prepareBatch, PrefetchState: l.prefetchState,
		ReportDamage: l.blocks.ReportDamage, CheckWritable: l.checkWritable, Fail: l.fail,
	})
	l.Batches = l.batches
	l.Votes = &VoteStore{lifecycle: l.lifecycle, batches: l.batches}
	l.Evidence = &EvidenceStore{lifecycle: l.lifecycle, directory: l.directory, commitMutex: &l.commitMutex}
	l.Repairer = &Repairer{
		lifecycle: l.lifecycle, heads: l.headTracker, floor: l.floor, network: l.network, log: l.log, blocks: l.blocks, index: l.index,
		restoreMutex: &l.restoreMutex, commitMutex: &l.commitMutex, markSegmentUsed: l.markSegmentUsed,
	}
	l.Archiver = &Archiver{
		lifecycle: l.lifecycle, heads: l.headTracker, floor: l.floor, directory: l.directory,
		network: l.network, segmentBlocks: l.genesis.Parameters.GetCheckpointInterval(),
		log: l.log, blocks: l.blocks, batches: l.batches, index: l.index, checkpoints: l.checkpoints,
		restoreMutex: &l.restoreMutex, commitMutex: &l.commitMutex, getRestartHeight: l.indexWriter.restartHeight.Load,
		openScratchLedger: l.openScratchLedger, parameters: &l.genesis.Parameters,
	}
	l.Archiver.openLocalHistory()
	l.Reader, l.PeerReader = l.newReader(archive.ClientReads), l.newReader(archive.PeerReads)
	l.Archiver.listHandoffHeights = l.ListHandoffHeights
}

func (l *Ledger) newReader(class archive.ReadClass) *query.Reader {
	return query.NewReader(query.Config{
		Context: archive.WithReadClass(l.background, class), Genesis: l.genesis, Network: l.network, Hasher: &l.executor.Hasher,
		Index: l.index, Blocks: l.blocks, Accumulator: l.accumulator, FeedPageTimeout: l.limits.feedPageTimeout,
		GetHead: l.Head, GetView: l.getView, FindBalance: l.findBalance, ReadCounter: l.readCounter, FindRecentOutcomes: l.findRecentOutcomes,
		FindStateBalance: l.checkpoints.FindStateBalance, ReportDivergence: l.ReportDivergence,
		GetFloor: func() query.Floor {
			current := l.floor.getFloor()
			return query.Floor{Height: current.height, Unchecked: current.unchecked, Retained: current.retained}
		},
		ListSegmentStores: l.Archiver.listSegmentStores, ReadLocalBlock: l.Archiver.readLocalBlock, FindHandoffCopy: l.Archiver.findHandoffCopy,
	})
}

func (l *Ledger) newStateChecker() *stateChecker {
	return &stateChecker{
		lifecycle: l.lifecycle, heads: l.headTracker, index: l.index, checkpoints: l.checkpoints,
		parameters: &l.genesis.Parameters,
	}
}

// startMaintenance starts the background tasks for which nothing waits. It follows the recovery.
func (l *Ledger) startMaintenance() {
	height, checker := l.head.Header.Height, l.newStateChecker()
	scrubs := &scrubber{
		lifecycle: l.lifecycle, heads: l.headTracker, floor: l.floor, log: l.log, index: l.index, blocks: l.blocks,
		checkpoints: l.checkpoints, bytesPerSecond: l.limits.scrubBytesPerSecond,
	}
	l.unscannedHeight.Store(height)
	l.backgroundTasks.Go(func() {
		for scrubs.scrubLostFiles(height) != nil {
			if !l.sleep(time.Second) {
				return
			}
		}
		l.unscannedHeight.Store(0)
		scrubs.runLogScrub(height)
	})
	l.backgroundTasks.Go(scrubs.runCheckpointScrub)
	l.backgroundTasks.Go(func() { runStateScrub(l.lifecycle, checker.checkStoredBalances, balancePagePause) })
	l.backgroundTasks.Go(func() { runStateScrub(l.lifecycle, checker.checkStateTable, stateTableScrubPause) })
	l.backgroundTasks.Go(checker.runIDScrub)
	l.backgroundTasks.Go(l.runAccumulatorCache)
	checked := l.checkpoints.GetCertified()
	l.backgroundTasks.Go(func() { checker.runStateChecks(checked) })
}
