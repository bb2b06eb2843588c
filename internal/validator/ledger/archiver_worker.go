package ledger

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/history"
)

const (
	historyPollInterval = time.Second
	// After failures, a task's pause doubles up to maxHistoryRetryInterval.
	maxHistoryRetryInterval = 30 * time.Second
	// The scrub of an archive is slow, because each of the firm's validators runs one. They choose objects at random.
	historyScrubBytesPerSecond = 1 << 20
	minHistoryScrubInterval    = time.Minute
	// The search for unused log segments takes at most one part in logReleaseShare of the time, while segments are stored.
	logReleaseShare = 20
	// Without an archive, the segments share the disk with the log, so it is also freed each time they have grown by one part in this.
	localCopyShare = 64
)

// historyWorker is the one writer of history segments and of the floor.
type historyWorker struct {
	*Archiver
	*history.History
	peers  HistoryPeers
	logger *slog.Logger

	locations, replays, repairs, checks, releases, uploads, handoffCopies, handoffFetches, scrubs historyTask
	// releasedFloor is the floor at the last release of the log, and releasedBytes the archive's WrittenBytes then.
	releasedFloor                            *floor
	releasedBytes                            uint64
	nextReleaseTime, scrubTime, locationTime time.Time
	// skipped has the unchecked segments that have failed in the current pass, and failed those of any pass.
	skipped, failed blocklog.HeightSet
	replay          rowReplay
	handoffs        handoffQueue
	// lastUpload is the segment that this worker uploaded last, or nil.
	lastUpload *history.ObjectID
	// otherTasksDuration is the time of the last step without its replay.
	otherTasksDuration time.Duration
}

// historyTask is the state of one kind of work. Each kind has its own backoff, so that a failing one does not hold up the others.
type historyTask struct {
	err           error // of the latest attempt
	retryInterval time.Duration
	retryTime     time.Time
}

// runTask calls attempt unless task pauses after a failure. It reports whether attempt found work and completed it.
func (w *historyWorker) runTask(ctx context.Context, task *historyTask, attempt func(context.Context) (hasWorked bool, _ error)) bool {
	if time.Now().Before(task.retryTime) || ctx.Err() != nil {
		return false
	}
	hasWorked, err := attempt(ctx)
	if err == nil {
		*task = historyTask{}
		return hasWorked
	}
	if ctx.Err() == nil {
		w.logger.Error("history is not archived or restored yet", "floor_height", w.floor.getHeight(), "error", err)
	}
	task.err, task.retryInterval = err, min(max(2*task.retryInterval, historyPollInterval), maxHistoryRetryInterval)
	task.retryTime = time.Now().Add(task.retryInterval)
	w.locationTime = time.Time{}
	return false
}

// RunHistory moves old blocks to the archive, and fetches the segments that are missing or damaged, until ctx ends. It holds no
// lock while it waits for the archive or a peer.
func (a *Archiver) RunHistory(ctx context.Context, peers HistoryPeers, logger *slog.Logger) {
	if a.localBlocks == 0 && a.floor.getHeight() == 0 {
		return
	}
	w := &historyWorker{Archiver: a, History: a.history, peers: peers, logger: logger, scrubTime: time.Now().Add(minHistoryScrubInterval)}
	defer w.replay.closeLedger()
	for ctx.Err() == nil && a.lifecycle.checkWritable() == nil {
		hasWorked, err := w.runStep(ctx)
		if ctx.Err() != nil {
			return
		}
		a.mutex.Lock()
		a.lastErr = err
		a.mutex.Unlock()
		if hasWorked {
			continue
		}
		select {
		case <-ctx.Done():
		case <-a.requested:
			w.repairs.retryTime = time.Time{}
		case <-time.After(historyPollInterval):
		}
	}
}

// runStep does one unit of each kind of work that is due. err joins the latest errors of all kinds.
func (w *historyWorker) runStep(ctx context.Context) (hasWorked bool, err error) {
	if w.heads.Head().Header.Height < w.floor.getHeight() {
		return false, nil // The block table is still being rebuilt.
	}
	if time.Now().After(w.locationTime) {
		if w.runTask(ctx, &w.locations, func(ctx context.Context) (bool, error) { return true, w.checkLocation(ctx) }); w.locations.err != nil {
			w.runTask(ctx, &w.handoffFetches, w.fetchHandoffs)
			// An upload relies on no earlier segment, and its read-back tells a damaged first segment from an outage.
			return w.runTask(ctx, &w.uploads, w.archiveSegment), w.locations.err
		}
	}
	// A failing download takes long, so the replay that makes it unnecessary gets as much time as the other tasks have had.
	for deadline := time.Now().Add(w.otherTasksDuration); w.runTask(ctx, &w.replays, w.replaySegment); {
		if hasWorked = true; !time.Now().Before(deadline) {
			break
		}
	}
	err, startTime := w.replays.err, time.Now()
	for _, task := range []struct {
		state   *historyTask
		attempt func(context.Context) (bool, error)
	}{
		{&w.repairs, w.serveRepairRequest}, {&w.checks, w.checkNextSegment},
		{&w.uploads, w.archiveSegment}, {&w.handoffCopies, w.copyHandoffs}, {&w.handoffFetches, w.fetchHandoffs},
		{&w.releases, w.releaseLocalCopy}, {&w.scrubs, w.scrubIfDue},
	} {
		hasWorked = w.runTask(ctx, task.state, task.attempt) || hasWorked
		// A failure of the peers is none of the archive.
		if task.state != &w.handoffFetches {
			err = errors.Join(err, task.state.err)
		}
	}
	w.otherTasksDuration = time.Since(startTime)
	return hasWorked, err
}

// archiveSegment raises the floor by one segment, once that is due and has been read back from the archive.
func (w *historyWorker) archiveSegment(ctx context.Context) (hasWorked bool, _ error) {
	floorHeight := w.floor.getHeight()
	if w.getArchivableHeight() <= floorHeight {
		return false, nil
	}
	segment := w.GetSegment(floorHeight + 1)
	for _, id := range history.ListObjectsEndingWith(segment.Number) {
		// checkSegment builds a summary once it has all of its segments.
		if w.floor.getFloor().unchecked.OverlapsRange(w.getObjectHeights(id)) {
			break
		}
		if err := w.ensureObject(ctx, id, w.readLocalBlock); w.isBlockLost(ctx, err) {
			return true, w.deferSegment(segment, err)
		} else if err != nil {
			return false, err
		}
	}
	next, err := w.advanceWitness(ctx, segment)
	if err != nil {
		return false, err
	}
	if floorHeight == 0 {
		next.location = w.formatLocation(next.witness.uploadID)
	}
	next.height += w.SegmentBlocks
	return true, w.saveVerifiedFloor(next)
}

// isBlockLost reports whether an upload has failed with err for some time, because the log lacks a block that no peer has either.
func (w *historyWorker) isBlockLost(ctx context.Context, err error) bool {
	var height uint64
	if missing, isMissing := errors.AsType[*blocklog.MissingBlockError](err); isMissing {
		height = missing.Height
	} else if damage, isDamaged := errors.AsType[*blocklog.DamageError](err); isDamaged {
		height = damage.Height
	}
	if height == 0 || w.uploads.retryInterval < maxHistoryRetryInterval {
		return false
	}
	_, _, err = w.peers.FetchBlock(ctx, height)
	return err != nil && ctx.Err() == nil
}

// deferSegment raises the floor over segment without storing it. It is then unchecked, and keeps its rows and its log.
func (w *historyWorker) deferSegment(segment history.ObjectID, cause error) error {
	w.logger.Error("no peer has a block, so later segments are archived first", "object", segment.String(), "error", cause)
	lastHeight := w.getObjectHeights(segment).Last
	if err := w.floor.raiseFloor(lastHeight, lastHeight); err != nil {
		return err
	}
	return w.releaseRows()
}

// saveVerifiedFloor saves a floor that includes a further verified segment, and frees the rows that it no longer needs.
func (w *historyWorker) saveVerifiedFloor(next floor) error {
	// readLocalBlock may have completed block rows.
	if err := w.index.SyncBlockRows(); err != nil {
		return w.lifecycle.fail(err)
	}
	if err := w.floor.saveFloor(next); err != nil {
		return err
	}
	return w.releaseRows()
}

// releaseLocalCopy frees the log of the checked segments, if the archive is still the one in which they were checked.
func (w *historyWorker) releaseLocalCopy(ctx context.Context) (hasWorked bool, _ error) {
	current := w.floor.getFloor()
	isBusy := w.getArchivableHeight() > current.height || len(current.unchecked) > 0
	writtenBytes := w.Archive.GetStatistics().WrittenBytes
	needsSpace := w.localBlocks == 0 && writtenBytes-w.releasedBytes > writtenBytes/localCopyShare
	if current.height == 0 || current == w.releasedFloor || isBusy && !needsSpace && time.Now().Before(w.nextReleaseTime) {
		return false, nil
	}
	if err := w.checkLocation(ctx); err != nil {
		return false, err
	}
	startTime := time.Now()
	needed, err := w.findNeededLog()
	if err != nil {
		return false, fmt.Errorf("find the unused log: %w", err)
	}
	w.releasedFloor, w.nextReleaseTime = w.floor.getFloor(), startTime.Add(logReleaseShare*time.Since(startTime))
	w.releasedBytes = writtenBytes
	return true, w.releaseFiles(needed)
}

func (w *historyWorker) scrubIfDue(ctx context.Context) (hasWorked bool, _ error) {
	floorHeight := w.floor.getHeight()
	if floorHeight == 0 || time.Now().Before(w.scrubTime) {
		return false, nil
	}
	return true, w.scrubSegment(ctx, floorHeight)
}

// scrubSegment verifies a random segment, and the summaries that end with it, unless they are unchecked.
func (w *historyWorker) scrubSegment(ctx context.Context, floorHeight uint64) (err error) {
	bytesBefore := w.Archive.GetStatistics().ReadBytes
	for _, id := range history.ListObjectsEndingWith(rand.Uint64N(floorHeight / w.SegmentBlocks)) {
		if w.isChecked(id) {
			err = errors.Join(err, w.repairObject(ctx, id))
		}
	}
	readSeconds := (w.Archive.GetStatistics().ReadBytes - bytesBefore) / historyScrubBytesPerSecond
	w.scrubTime = time.Now().Add(minHistoryScrubInterval + time.Duration(readSeconds)*time.Second)
	return err
}
