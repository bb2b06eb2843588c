package ledger

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/history"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Downloads of a needed segment take at most one part in rowDownloadShare of the time of a replay.
const rowDownloadShare = 5

// rowReplay derives the rows that no validator has, of blocks that one has. It executes the history from genesis in a scratch
// ledger, which keeps only its latest blocks, and continues after a restart.
type rowReplay struct {
	// needed has the segments whose rows were not found.
	needed blocklog.HeightSet
	// ledger is nil before a segment is needed. nextHeight starts the segment of the next step.
	ledger     *Ledger
	nextHeight uint64
	// isRemoved means that the scratch ledger's directory does not exist.
	isRemoved bool
	// hasDerivedRows means that a needed segment was built from the open ledger.
	hasDerivedRows bool
	// downloadTime is when peers are next asked for a needed segment.
	downloadTime time.Time
}

func (l *Ledger) openScratchLedger() (*Ledger, error) {
	limits := l.limits
	limits.scrubBytesPerSecond = 0
	return openWithLimits(l.directory.fileSystem, l.directory.getPath(replayName), l.genesis, limits, Options{})
}

// findLedger returns the scratch ledger if that has the blocks of heights, and otherwise nil.
func (r *rowReplay) findLedger(heights blocklog.HeightRange) *Ledger {
	if r.ledger == nil || heights.First <= r.ledger.floor.getHeight() || heights.Last > r.ledger.Head().Header.Height {
		return nil
	}
	return r.ledger
}

func (r *rowReplay) closeLedger() {
	if r.ledger != nil {
		_ = r.ledger.Close() // Its next Open is a crash recovery.
		r.ledger, r.hasDerivedRows = nil, false
	}
}

// removeScratchLedger makes the next replay start at genesis.
func (w *historyWorker) removeScratchLedger() error {
	w.replay.closeLedger()
	if w.replay.isRemoved {
		return nil
	}
	err := removeTree(w.directory.fileSystem, w.directory.getPath(replayName))
	w.replay.isRemoved = err == nil
	return err
}

// removeTree removes the file or directory at path, if it exists.
func removeTree(fileSystem vfs.FS, path string) error {
	names, _ := fileSystem.ListDirectory(path) // If a directory is not listed, its removal fails.
	for _, name := range names {
		if err := removeTree(fileSystem, filepath.Join(path, name)); err != nil {
			return err
		}
	}
	if err := fileSystem.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// retryNeededDownload asks peers again for the lowest needed segment, if that is due, and reports whether it is stored. Its
// rows may have been unavailable only for a moment.
func (w *historyWorker) retryNeededDownload(ctx context.Context) bool {
	r, startTime := &w.replay, time.Now()
	if len(r.needed) == 0 || r.hasDerivedRows || startTime.Before(r.downloadTime) {
		return false
	}
	if w.rebuildObject(ctx, w.GetSegment(r.needed[0].First)) == nil {
		return true
	}
	r.downloadTime = startTime.Add(max(maxHistoryRetryInterval, rowDownloadShare*time.Since(startTime)))
	return false
}

// replaySegment executes the next segment, and stores it if it is unchecked. A replay starts once a segment is needed, and ends if
// peers deliver every needed one. Otherwise it continues to the last unchecked one, which probably lacks its rows too.
func (w *historyWorker) replaySegment(ctx context.Context) (hasWorked bool, err error) {
	r := &w.replay
	if w.retryNeededDownload(ctx) {
		return true, nil
	}
	if len(r.needed) == 0 && r.ledger != nil && !r.hasDerivedRows {
		r.downloadTime = time.Time{}
		return true, w.removeScratchLedger()
	}
	unchecked := w.floor.getFloor().unchecked
	if len(r.needed) == 0 && (r.ledger == nil || r.nextHeight > unchecked.GetBounds().Last) {
		if len(unchecked) > 0 {
			return false, nil
		}
		return false, w.removeScratchLedger()
	}
	if r.ledger == nil {
		r.isRemoved = false
		if r.ledger, err = w.openScratchLedger(); err != nil {
			return false, errors.Join(err, w.removeScratchLedger())
		}
		r.ledger.Archiver.localBlocks, r.nextHeight = w.SegmentBlocks, r.ledger.floor.getHeight()+1
		w.logger.Warn("no peer has the rows of a block, so the history is executed again", "height", r.ledger.Head().Header.Height, "needed_height", r.needed[0].Last)
	}
	if len(r.needed) > 0 {
		r.nextHeight = min(r.nextHeight, r.needed[0].First)
	}
	if r.nextHeight <= r.ledger.floor.getHeight() || r.ledger.Head().Header.Height < r.ledger.floor.getHeight() {
		return true, w.removeScratchLedger()
	}
	segment := w.GetSegment(r.nextHeight)
	if err := w.storeReplayedSegment(ctx, segment); err != nil {
		// The ledger's own copy of a block can be damaged, and nothing repairs that.
		if r.ledger.Err() != nil || len(r.ledger.Repairer.ListDamage()) > 0 {
			err = errors.Join(err, w.removeScratchLedger())
		}
		return false, fmt.Errorf("replay %s: %w", segment, err)
	}
	r.nextHeight += w.SegmentBlocks
	return true, nil
}

func (w *historyWorker) storeReplayedSegment(ctx context.Context, segment history.ObjectID) error {
	scratch, heights := w.replay.ledger, w.getObjectHeights(segment)
	err := w.useRepairSource(ctx, func(ctx context.Context, source *repairSource) error {
		source.omitsRows = true
		for height := scratch.Head().Header.Height + 1; height <= heights.Last; height++ {
			block, err := source.readBlock(ctx, height)
			if err == nil {
				err = errors.Join(ctx.Err(), scratch.commitHistoryBlock(block))
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil && w.replay.needed.OverlapsRange(heights) {
		err = w.rebuildObject(ctx, segment)
	}
	if err == nil && !w.isChecked(segment) {
		err = w.checkSegment(ctx, segment)
	}
	if err != nil {
		return err
	}
	return scratch.Archiver.discardBlocks(heights.Last)
}

// commitHistoryBlock executes and commits the child of the head.
func (l *Ledger) commitHistoryBlock(block *history.Block) error {
	for _, encoded := range block.Batches {
		batch, err := protocol.ParseBatch(l.network, encoded)
		if err == nil {
			err = l.AddBatch(batch)
		}
		if err != nil {
			return err
		}
	}
	executed, err := l.Execute(nil, block.Header.Timestamp, block.Header.Period, block.Manifest)
	if err != nil {
		return err
	}
	return l.Commit(block.CertifiedBlock, executed)
}

// discardBlocks frees the blocks of a scratch ledger up to height, as far as its next Open does not need them.
func (a *Archiver) discardBlocks(height uint64) error {
	next := floor{height: min(height, a.getArchivableHeight())}
	if next.height <= a.floor.getHeight() {
		return nil
	}
	if err := a.floor.saveFloor(next); err != nil {
		return err
	}
	needed, err := a.findNeededLog()
	if err != nil {
		return err
	}
	return errors.Join(a.releaseRows(), a.releaseFiles(needed))
}
