package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/history"
)

const (
	historyPollInterval = time.Second
	// After failures, the pause doubles up to maxHistoryRetryInterval.
	maxHistoryRetryInterval = 30 * time.Second
	// maxRepairRequests bounds the objects that reads have moved to the front of the work.
	maxRepairRequests = 64
	// The scrub of an archive is slow, because each of the firm's validators runs one. They choose objects at random.
	historyScrubBytesPerSecond = 1 << 20
	minHistoryScrubInterval    = time.Minute
	// The search for unused log segments takes at most one part in logReleaseShare of the time, while a backlog is archived.
	logReleaseShare = 20
)

// archiver is the state of the history up to the floor.
type archiver struct {
	// history is the archive, or local if none is configured.
	history, local *history.History
	// localBlocks is 0 without an archive.
	localBlocks uint64

	readCount       atomic.Int64
	slowReadHandler atomic.Pointer[func() func()]
	servedRows      atomic.Pointer[encodedRows]

	mutex                        sync.Mutex
	requests                     []history.ObjectID
	requested                    chan struct{}
	lastErr                      error
	uploadedCount, repairedCount uint64
}

// HistoryStatus describes the history up to the floor. Counters start at Open.
type HistoryStatus struct {
	HasArchive  bool
	FloorHeight uint64
	// BacklogBlocks are due for the archive. UncheckedBlocks are up to the floor, and their segments may be missing.
	BacklogBlocks, UncheckedBlocks uint64
	// DamagedCount is the number of objects that are known to await their replacement.
	DamagedCount                 int
	UploadedCount, RepairedCount uint64
	// Err is the error of the latest step of RunHistory.
	Err error
	archive.Statistics
}

func (l *Ledger) newHistory(objects *archive.Archive, requestRepair func(history.ObjectID)) *history.History {
	return &history.History{Config: history.Config{
		Archive: objects, Network: l.network, SegmentBlocks: l.genesis.Parameters.GetCheckpointInterval(), ReadBlockRow: l.index.ReadBlockRow, RequestRepair: requestRepair,
	}}
}

// openLocalHistory opens the segments that a validator without an archive has fetched after a sync.
func (l *Ledger) openLocalHistory() {
	directory, a := l.directory, &l.archiver
	objects := archive.New(archive.NewDirectory(directory.fileSystem, directory.getPath(historyName), historyName), archive.Key(l.network.Digest("history-key", directory.secret[:])), l.network)
	a.local, a.requested = l.newHistory(objects, func(history.ObjectID) {}), make(chan struct{}, 1)
	a.history = l.newHistory(objects, a.requestRepair)
}

// OpenArchive makes the ledger use an archive, which it does not contact yet. It precedes RunHistory and every read.
func (l *Ledger) OpenArchive(config *archive.Config) error {
	writerName := l.network.Digest("archive-writer", l.directory.secret[:])
	objects, err := config.Open(l.directory.fileSystem, l.network, fmt.Sprintf("%x", writerName[:8]))
	if err != nil {
		return err
	}
	// The validators of a firm then reach a segment at different times, and most find it uploaded.
	localBlocks := cmp.Or(config.LocalBlocks, archive.DefaultLocalBlocks)
	l.useArchive(objects, localBlocks+rand.Uint64N(min(localBlocks, archive.DefaultLocalBlocks)/16))
	return nil
}

func (l *Ledger) useArchive(objects *archive.Archive, localBlocks uint64) {
	l.archiver.history, l.archiver.localBlocks = l.newHistory(objects, l.archiver.requestRepair), localBlocks
}

func (a *archiver) requestRepair(id history.ObjectID) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.requests) < maxRepairRequests && !slices.Contains(a.requests, id) {
		a.requests = append(a.requests, id)
		select {
		case a.requested <- struct{}{}:
		default:
		}
	}
}

// getArchivableHeight returns the highest height that may leave the disk. A start and a rebuild execute no block up to it.
func (l *Ledger) getArchivableHeight() uint64 {
	if l.archiver.localBlocks == 0 {
		return 0
	}
	headHeight, restartHeight := l.Head().Header.Height, l.restartHeight.Load()
	height := min(headHeight-min(headHeight, l.archiver.localBlocks), restartHeight-min(restartHeight, 1), l.checkpoints.GetCertified().Height)
	return height - height%l.genesis.Parameters.GetCheckpointInterval()
}

// GetHistoryStatus returns the current gauges and counters.
func (l *Ledger) GetHistoryStatus() HistoryStatus {
	a, current := &l.archiver, l.floor.Load()
	status := HistoryStatus{
		HasArchive: a.localBlocks > 0, FloorHeight: current.height, BacklogBlocks: max(l.getArchivableHeight(), current.height) - current.height,
		Statistics: a.history.Archive.GetStatistics(),
	}
	if current.unchecked.Last > 0 {
		status.UncheckedBlocks = current.unchecked.Last + 1 - current.unchecked.First
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	status.DamagedCount, status.Err = len(a.requests), a.lastErr
	status.UploadedCount, status.RepairedCount = a.uploadedCount, a.repairedCount
	return status
}

// historyWorker is the one writer of history segments and of the floor.
type historyWorker struct {
	*Ledger
	*history.History
	peers  HistoryPeers
	logger *slog.Logger
	// releasedHeight is the floor at the last release of the log.
	releasedHeight             uint64
	nextReleaseTime, scrubTime time.Time
}

// RunHistory moves old blocks to the archive, and fetches the segments that are missing or damaged, until ctx ends. It holds no
// lock while it waits for the archive or a peer.
func (l *Ledger) RunHistory(ctx context.Context, peers HistoryPeers, logger *slog.Logger) {
	a := &l.archiver
	if a.localBlocks == 0 && l.getFloor() == 0 {
		return
	}
	w := &historyWorker{Ledger: l, History: a.history, peers: peers, logger: logger, scrubTime: time.Now().Add(minHistoryScrubInterval)}
	for retryInterval := historyPollInterval; ctx.Err() == nil && l.checkWritable() == nil; {
		hasWorked, err := w.runStep(ctx)
		if ctx.Err() != nil {
			return
		}
		a.mutex.Lock()
		a.lastErr = err
		a.mutex.Unlock()
		pause, requested := historyPollInterval, a.requested
		if err != nil {
			logger.Error("history is not archived or restored yet", "floor_height", l.getFloor(), "error", err)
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
	current := *w.floor.Load()
	if w.Head().Header.Height < current.height {
		return false, nil // The block table is still being rebuilt.
	}
	if location := w.Archive.String(); current.location != location {
		current.location, current.unchecked = location, HeightRange{First: min(1, current.height), Last: current.height}
		return true, w.saveFloor(current)
	}
	hasWorked, err = w.serveRepairRequest(ctx)
	switch hasBacklog := w.getArchivableHeight() > current.height; {
	case current.unchecked.Last > 0:
		return true, errors.Join(err, w.checkSegment(ctx, current))
	case w.archiver.localBlocks > 0 && w.releasedHeight < current.height && (!hasBacklog || time.Now().After(w.nextReleaseTime)):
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
		return w.fail(err)
	}
	current.height += w.SegmentBlocks
	if err := w.saveFloor(current); err != nil {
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
	if w.Head().Header.Version.Rules().CommitsState {
		if err := w.checkpoints.ReleaseChanges(floorHeight); err != nil {
			return w.fail(fmt.Errorf("remove the change log up to height %d: %w", floorHeight, err))
		}
	}
	w.releasedHeight, w.nextReleaseTime = floorHeight, startTime.Add(logReleaseShare*time.Since(startTime))
	return nil
}

// ensureObject is History.Ensure with counters. It asks for the repair of a child that fails a summary.
func (w *historyWorker) ensureObject(ctx context.Context, id history.ObjectID, source history.Source) error {
	uploadCause, err := w.Ensure(ctx, id, source, w.peers.VerifyCertificate)
	if child, isChildError := errors.AsType[*history.ChildError](err); isChildError && archive.NeedsReplacement(child.Cause) {
		w.archiver.requestRepair(child.Child)
	}
	if err != nil {
		return fmt.Errorf("store %s: %w", id, err)
	}
	a := &w.archiver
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
	current := w.floor.Load()
	return lastHeight <= current.height && (lastHeight < current.unchecked.First || firstHeight > current.unchecked.Last)
}

// repairObject is ensureObject for an object up to the floor.
func (w *historyWorker) repairObject(ctx context.Context, id history.ObjectID) error {
	source := &repairSource{Ledger: w.Ledger, peers: w.peers, fetches: make(map[uint64]func() (*history.Block, error))}
	source.stored = []*history.History{w.newHistory(w.Archive, func(history.ObjectID) {})}
	if w.archiver.localBlocks > 0 {
		source.stored = append(source.stored, w.archiver.local)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer source.fetchers.Wait()
	defer cancel()
	return w.ensureObject(ctx, id, source.readBlock)
}

// serveRepairRequest repairs the object that has waited longest. After a failure, that is the last in the queue.
func (w *historyWorker) serveRepairRequest(ctx context.Context) (hasWorked bool, _ error) {
	a := &w.archiver
	a.mutex.Lock()
	if len(a.requests) == 0 {
		a.mutex.Unlock()
		return false, nil
	}
	id := a.requests[0]
	a.requests = a.requests[1:]
	// checkSegment builds a summary once it has all of its segments.
	isSkipped := id.Level > 0 && w.floor.Load().unchecked.Last > 0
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
		hasLocalObject := w.archiver.localBlocks > 0 && w.archiver.local.CheckPresence(ctx, id) == nil
		err := w.CheckPresence(ctx, id)
		if archive.NeedsReplacement(err) || err == nil && (hasLocalObject || id.Level == 0 && w.isSegmentLogged(firstHeight)) {
			err = w.repairObject(ctx, id)
		}
		if err == nil && hasLocalObject {
			err = w.archiver.local.Archive.RemoveLocal(id.String())
		}
		if err != nil {
			return err
		}
	}
	if current.unchecked.Last = firstHeight - 1; isLast {
		current.unchecked = HeightRange{}
		w.logger.Info("history is complete", "floor_height", current.height)
	}
	return w.saveFloor(current)
}

// isSegmentLogged reports whether the log has any block of the segment that starts at firstHeight.
func (w *historyWorker) isSegmentLogged(firstHeight uint64) bool {
	for height := firstHeight; height < firstHeight+w.SegmentBlocks; height++ {
		if _, err := w.readBlockRecord(height); err == nil {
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
