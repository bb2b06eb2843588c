package ledger

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/history"
)

const (
	historyPollInterval = time.Second
	// After failures, the pause doubles up to maxHistoryRetryInterval.
	maxHistoryRetryInterval = 30 * time.Second
	// The scrub of an archive is slow, because each of the firm's validators runs one. They choose objects at random.
	historyScrubBytesPerSecond = 1 << 20
	minHistoryScrubInterval    = time.Minute
	// The search for unused log segments takes at most one part in logReleaseShare of the time, while a backlog is archived.
	logReleaseShare = 20
)

// historyWorker is the one writer of history segments and of the floor.
type historyWorker struct {
	*Archiver
	*history.History
	peers  HistoryPeers
	logger *slog.Logger
	// releasedHeight is the floor at the last release of the log.
	releasedHeight             uint64
	nextReleaseTime, scrubTime time.Time
}

// RunHistory moves old blocks to the archive, and fetches the segments that are missing or damaged, until ctx ends. It holds no
// lock while it waits for the archive or a peer.
func (a *Archiver) RunHistory(ctx context.Context, peers HistoryPeers, logger *slog.Logger) {
	if a.localBlocks == 0 && a.floor.getHeight() == 0 {
		return
	}
	w := &historyWorker{Archiver: a, History: a.history, peers: peers, logger: logger, scrubTime: time.Now().Add(minHistoryScrubInterval)}
	for retryInterval := historyPollInterval; ctx.Err() == nil && a.lifecycle.checkWritable() == nil; {
		hasWorked, err := w.runStep(ctx)
		if ctx.Err() != nil {
			return
		}
		a.mutex.Lock()
		a.lastErr = err
		a.mutex.Unlock()
		pause, requested := historyPollInterval, a.requested
		if err != nil {
			logger.Error("history is not archived or restored yet", "floor_height", a.floor.getHeight(), "error", err)
			pause, requested, retryInterval = retryInterval, nil, min(2*retryInterval, maxHistoryRetryInterval)
		} else if retryInterval = historyPollInterval; hasWorked {
			continue
		}
		select {
		case <-ctx.Done():
		case <-requested:
		case <-time.After(pause):
		}
	}
}

// runStep does one unit of each kind of work that is due, so that a failing one does not hold up the others.
func (w *historyWorker) runStep(ctx context.Context) (hasWorked bool, err error) {
	current := *w.floor.getFloor()
	if w.heads.Head().Header.Height < current.height {
		return false, nil // The block table is still being rebuilt.
	}
	if location := w.Archive.String(); current.location != location {
		current.location, current.unchecked = location, HeightRange{First: min(1, current.height), Last: current.height}
		return true, w.floor.saveFloor(current)
	}
	hasWorked, err = w.serveRepairRequest(ctx)
	switch hasBacklog := w.getArchivableHeight() > current.height; {
	case current.unchecked.Last > 0:
		return true, errors.Join(err, w.checkSegment(ctx, current))
	case w.localBlocks > 0 && w.releasedHeight < current.height && (!hasBacklog || time.Now().After(w.nextReleaseTime)):
		return true, errors.Join(err, w.releaseLocalCopy(current.height))
	case hasBacklog:
		return true, errors.Join(err, w.archiveSegment(ctx, current))
	case current.height > 0 && time.Now().After(w.scrubTime):
		return true, errors.Join(err, w.scrubSegment(ctx, current.height))
	}
	return hasWorked, err
}

// archiveSegment raises the floor by one segment, once that has been read back from the archive.
func (w *historyWorker) archiveSegment(ctx context.Context, current floor) error {
	for _, id := range history.ListObjectsEndingWith(current.height / w.SegmentBlocks) {
		if err := w.ensureObject(ctx, id, w.readLocalBlock); err != nil {
			return err
		}
	}
	// readLocalBlock may have completed block rows.
	if err := w.index.SyncBlockRows(); err != nil {
		return w.lifecycle.fail(err)
	}
	current.height += w.SegmentBlocks
	if err := w.floor.saveFloor(current); err != nil {
		return err
	}
	return w.releaseRows()
}

func (w *historyWorker) releaseLocalCopy(floorHeight uint64) error {
	startTime := time.Now()
	if err := w.releaseLog(); err != nil {
		return err
	}
	// Peers of protocol version 2 sync from the whole change log.
	if w.heads.Head().Header.Version.Rules().CommitsState {
		if err := w.checkpoints.ReleaseChanges(floorHeight); err != nil {
			return w.lifecycle.fail(fmt.Errorf("remove the change log up to height %d: %w", floorHeight, err))
		}
	}
	w.releasedHeight, w.nextReleaseTime = floorHeight, startTime.Add(logReleaseShare*time.Since(startTime))
	return nil
}

// ensureObject is History.Ensure with counters. It asks for the repair of a child that fails a summary.
func (w *historyWorker) ensureObject(ctx context.Context, id history.ObjectID, source history.Source) error {
	uploadCause, err := w.Ensure(ctx, id, source, w.peers.VerifyCertificate)
	if child, isChildError := errors.AsType[*history.ChildError](err); isChildError && archive.NeedsReplacement(child.Cause) {
		w.requestRepair(child.Child)
	}
	if err != nil {
		return fmt.Errorf("store %s: %w", id, err)
	}
	a := w.Archiver
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.requests = slices.DeleteFunc(a.requests, func(requested history.ObjectID) bool { return requested == id })
	if uploadCause != nil {
		a.uploadedCount++
	}
	if first, end := id.GetSegmentRange(); errors.Is(uploadCause, archive.ErrDamaged) || uploadCause != nil && w.isChecked(first*w.SegmentBlocks+1, end*w.SegmentBlocks) {
		a.repairedCount++
		w.logger.Warn("damaged history object replaced", "object", id.String(), "cause", uploadCause)
	}
	return nil
}

// isChecked reports whether the object with the blocks from firstHeight to lastHeight was stored before.
func (w *historyWorker) isChecked(firstHeight, lastHeight uint64) bool {
	current := w.floor.getFloor()
	return lastHeight <= current.height && (lastHeight < current.unchecked.First || firstHeight > current.unchecked.Last)
}

// repairObject is ensureObject for an object up to the floor.
func (w *historyWorker) repairObject(ctx context.Context, id history.ObjectID) error {
	source := &repairSource{Archiver: w.Archiver, peers: w.peers, fetches: make(map[uint64]func() (*history.Block, error))}
	source.stored = []*history.History{w.newHistory(w.Archive, func(history.ObjectID) {})}
	if w.localBlocks > 0 {
		source.stored = append(source.stored, w.local)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer source.fetchers.Wait()
	defer cancel()
	return w.ensureObject(ctx, id, source.readBlock)
}

// serveRepairRequest repairs the object that has waited longest. After a failure, that is the last in the queue.
func (w *historyWorker) serveRepairRequest(ctx context.Context) (hasWorked bool, _ error) {
	a := w.Archiver
	a.mutex.Lock()
	if len(a.requests) == 0 {
		a.mutex.Unlock()
		return false, nil
	}
	id := a.requests[0]
	a.requests = a.requests[1:]
	// checkSegment builds a summary once it has all of its segments.
	isSkipped := id.Level > 0 && w.floor.getFloor().unchecked.Last > 0
	if !isSkipped {
		a.requests = append(a.requests, id)
	}
	a.mutex.Unlock()
	if isSkipped {
		return true, nil
	}
	return true, w.repairObject(ctx, id)
}

// checkSegment makes sure that the highest unchecked segment exists, and the summaries that it completes. It verifies those
// of which this validator has a copy that it will delete.
func (w *historyWorker) checkSegment(ctx context.Context, current floor) error {
	firstHeight := current.unchecked.Last - w.SegmentBlocks + 1
	isLast := firstHeight <= current.unchecked.First
	for _, id := range history.ListObjectsContaining(w.GetSegment(firstHeight).Number, current.height/w.SegmentBlocks) {
		if first, _ := id.GetSegmentRange(); first != w.GetSegment(firstHeight).Number && !isLast {
			break
		}
		hasLocalObject := w.localBlocks > 0 && w.local.CheckPresence(ctx, id) == nil
		err := w.CheckPresence(ctx, id)
		if archive.NeedsReplacement(err) || err == nil && (hasLocalObject || id.Level == 0 && w.isSegmentLogged(firstHeight)) {
			err = w.repairObject(ctx, id)
		}
		if err == nil && hasLocalObject {
			err = w.local.Archive.RemoveLocal(id.String())
		}
		if err != nil {
			return err
		}
	}
	if current.unchecked.Last = firstHeight - 1; isLast {
		current.unchecked = HeightRange{}
		w.logger.Info("history is complete", "floor_height", current.height)
	}
	return w.floor.saveFloor(current)
}

// isSegmentLogged reports whether the log has any block of the segment that starts at firstHeight.
func (w *historyWorker) isSegmentLogged(firstHeight uint64) bool {
	for height := firstHeight; height < firstHeight+w.SegmentBlocks; height++ {
		if _, err := w.blocks.ReadRecord(height); err == nil {
			return true
		}
	}
	return false
}

// scrubSegment verifies a random segment, and the summaries that end with it.
func (w *historyWorker) scrubSegment(ctx context.Context, floorHeight uint64) (err error) {
	bytesBefore := w.Archive.GetStatistics().ReadBytes
	for _, id := range history.ListObjectsEndingWith(rand.Uint64N(floorHeight / w.SegmentBlocks)) {
		err = errors.Join(err, w.repairObject(ctx, id))
	}
	readSeconds := (w.Archive.GetStatistics().ReadBytes - bytesBefore) / historyScrubBytesPerSecond
	w.scrubTime = time.Now().Add(minHistoryScrubInterval + time.Duration(readSeconds)*time.Second)
	return err
}
