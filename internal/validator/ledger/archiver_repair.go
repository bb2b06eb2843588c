package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/history"
)

// ensureObject is History.Ensure with counters. It asks for the repair of a child that fails a summary.
func (w *historyWorker) ensureObject(ctx context.Context, id history.ObjectID, source history.Source) error {
	uploadCause, err := w.Ensure(ctx, id, source, w.peers.VerifyCertificate)
	child, isChildError := errors.AsType[*history.ChildError](err)
	if isChildError && archive.NeedsReplacement(child.Cause) {
		w.requestRepair(child.Child)
	}
	if err != nil {
		return fmt.Errorf("store %s: %w", id, err)
	}
	w.countUpload(id, uploadCause)
	if uploadCause != nil && id.Level == 0 {
		if err := w.checkLastUpload(ctx); err != nil {
			return err
		}
		w.lastUpload = &id
	}
	return nil
}

// countUpload takes a result of History.Ensure, and ends the request for the object's repair.
func (w *historyWorker) countUpload(id history.ObjectID, uploadCause error) {
	a := w.Archiver
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.requests = slices.DeleteFunc(a.requests, func(requested history.ObjectID) bool { return requested == id })
	if uploadCause != nil {
		a.uploadedCount++
	}
	if errors.Is(uploadCause, archive.ErrDamaged) || uploadCause != nil && (w.isChecked(id) || w.suspected.HasHeight(w.getObjectHeights(id).Last)) {
		a.repairedCount++
		w.logger.Warn("damaged history object replaced", "object", id.String(), "cause", uploadCause)
	}
}

// useRepairSource calls use with a source of the blocks up to the floor.
func (w *historyWorker) useRepairSource(ctx context.Context, use func(context.Context, *repairSource) error) error {
	source := &repairSource{Archiver: w.Archiver, peers: w.peers, fetches: make(map[uint64]func() (*history.Block, error))}
	source.stored = []*history.History{w.newHistory(w.Archive, func(history.ObjectID) {})}
	if w.localBlocks > 0 {
		source.stored = append(source.stored, w.local)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer source.fetchers.Wait()
	defer cancel()
	return use(ctx, source)
}

// rebuildObject is ensureObject for an object up to the floor. If only its rows are not found, a replay derives them.
func (w *historyWorker) rebuildObject(ctx context.Context, id history.ObjectID) error {
	heights := w.getObjectHeights(id)
	replayed := w.replay.findLedger(heights)
	err := w.useRepairSource(ctx, func(ctx context.Context, source *repairSource) error {
		source.replayed = replayed
		return w.ensureObject(ctx, id, source.readBlock)
	})
	if errors.Is(err, errNoRows) {
		w.replay.needed = w.replay.needed.AddRange(heights)
	} else if err == nil && id.Level == 0 {
		w.replay.hasDerivedRows = w.replay.hasDerivedRows || replayed != nil && w.replay.needed.OverlapsRange(heights)
		w.replay.needed = w.replay.needed.RemoveRanges(heights)
	}
	return err
}

// repairObject is rebuildObject for an object that may be checked. A segment of which no copy is found becomes unchecked, so the
// history does not count as complete, and no summary waits for it.
func (w *historyWorker) repairObject(ctx context.Context, id history.ObjectID) error {
	heights := w.getObjectHeights(id)
	err := w.checkForLoss(ctx, id)
	if err == nil && id.Level == 0 {
		err = w.completeRowsHashes(heights)
	}
	if err == nil {
		err = w.rebuildObject(ctx, id)
	}
	if next := *w.floor.getFloor(); errors.Is(err, errNoCopy) && w.isChecked(id) && ctx.Err() == nil {
		w.requestRepair(id)
		next.unchecked, w.suspected = next.unchecked.AddRange(heights), w.suspected.AddRange(heights)
		return errors.Join(err, w.floor.saveFloor(next))
	}
	return err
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
	isSkipped := id.Level > 0 && !w.isChecked(id)
	if !isSkipped {
		a.requests = append(a.requests, id)
	}
	a.mutex.Unlock()
	if isSkipped {
		return true, nil
	}
	return true, w.repairObject(ctx, id)
}
