package ledger

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/history"
)

const (
	// locationCheckInterval is the pause between two calls of checkLocation while nothing is released and nothing fails.
	locationCheckInterval = 10 * time.Second
	// recentSegmentCount is several times the validators of a large firm.
	recentSegmentCount = 256
)

// formatLocation takes the UploadID of segment 0, which is empty if the archive lacks that.
func (w *historyWorker) formatLocation(uploadID string) string {
	return w.Archive.String() + "#" + uploadID
}

// checkLocation makes every segment unchecked unless the archive is the one in which they were checked. An archive is identified
// by its name and the upload of its first segment, so one that was emptied or replaced differs, also after another validator has
// begun to refill it. One that was restored from a backup lacks its latest uploads.
func (w *historyWorker) checkLocation(ctx context.Context) error {
	if current := w.floor.getFloor(); current.height > 0 {
		uploadID, err := w.ReadUploadID(ctx, history.ObjectID{})
		if err != nil && !archive.NeedsReplacement(err) {
			// If this read succeeds, the next attempt can tell a damaged first segment from an outage.
			_ = w.CheckPresence(ctx, w.GetSegment(current.height))
			return err
		}
		if location := w.formatLocation(uploadID); location != current.location {
			err = w.uncheckSegments(location)
		} else {
			err = errors.Join(w.checkWitness(ctx), w.checkLastUpload(ctx))
		}
		if err != nil {
			return err
		}
	}
	w.locationTime = time.Now().Add(locationCheckInterval)
	w.isLocationChecked.Store(true)
	return nil
}

// checkWitness makes every segment unchecked unless the archive has the same upload of floor.witness. Another upload may be that
// of a validator that refills the archive.
func (w *historyWorker) checkWitness(ctx context.Context) error {
	current := w.floor.getFloor()
	if current.witness.uploadID == "" {
		return nil
	}
	id := history.ObjectID{Number: current.witness.number}
	switch uploadID, err := w.ReadUploadID(ctx, id); {
	case errors.Is(err, archive.ErrDamaged):
		return w.checkForLoss(ctx, id)
	case errors.Is(err, archive.ErrMissing) || err == nil && uploadID != current.witness.uploadID:
		w.logger.Warn("the archive has lost or replaced an object, so all of its segments are checked", "object", id.String())
		return w.uncheckSegments(current.location)
	default:
		return err
	}
}

// checkLastUpload is checkForLoss for lastUpload, which differs from the witness during a refill and after a repair.
func (w *historyWorker) checkLastUpload(ctx context.Context) error {
	if w.lastUpload == nil || w.lastUpload.Number == w.floor.getFloor().witness.number {
		return nil
	}
	return w.checkForLoss(ctx, *w.lastUpload)
}

// advanceWitness returns the current floor, with the highest of its witness and segment. It checks the old witness after it has
// read the new one, so an archive that is restored at any time lacks one of them.
func (w *historyWorker) advanceWitness(ctx context.Context, segment history.ObjectID) (floor, error) {
	if current := w.floor.getFloor(); current.witness.uploadID != "" && current.witness.number >= segment.Number {
		return *current, nil
	}
	uploadID, err := w.ReadUploadID(ctx, segment)
	if err == nil {
		err = w.checkWitness(ctx)
	}
	next := *w.floor.getFloor()
	next.witness = segmentUpload{number: segment.Number, uploadID: uploadID}
	return next, err
}

// checkForLoss makes every segment unchecked if the archive lacks an object that it had, because it may lack others too.
func (w *historyWorker) checkForLoss(ctx context.Context, id history.ObjectID) error {
	if !w.isChecked(id) {
		return nil
	}
	switch err := w.CheckPresence(ctx, id); {
	case errors.Is(err, archive.ErrMissing):
		w.logger.Warn("the archive has lost an object, so all of its segments are checked", "object", id.String())
		return w.uncheckSegments(w.floor.getFloor().location)
	case errors.Is(err, archive.ErrDamaged):
		w.requestRepair(id)
		return nil
	default:
		return err
	}
}

// uncheckSegments makes every segment unchecked, at location.
func (w *historyWorker) uncheckSegments(location string) error {
	next := *w.floor.getFloor()
	all := blocklog.HeightSet{{First: 1, Last: next.height}}
	if strings.HasPrefix(next.location, w.formatLocation("")) {
		w.suspected = all.RemoveRanges(next.unchecked.RemoveRanges(w.suspected...)...)
	}
	next.location, next.unchecked, next.witness = location, all, segmentUpload{}
	return w.floor.saveFloor(next)
}

// isChecked reports whether the object has been seen in the archive.
func (w *historyWorker) isChecked(id history.ObjectID) bool {
	current, heights := w.floor.getFloor(), w.getObjectHeights(id)
	return heights.Last <= current.height && !current.unchecked.OverlapsRange(heights)
}

// checkNextSegment checks the lowest unchecked segment if the log has it, so that the log can be freed from its start, and
// otherwise a recent one. A segment that fails waits for the next pass.
func (w *historyWorker) checkNextSegment(ctx context.Context) (hasWorked bool, _ error) {
	unchecked := w.floor.getFloor().unchecked
	if len(unchecked.RemoveRanges(w.skipped...)) == 0 {
		w.skipped = nil
	}
	candidates := unchecked.RemoveRanges(w.skipped...)
	if len(candidates) == 0 {
		return false, nil
	}
	segment := w.GetSegment(candidates[0].First)
	if !w.isSegmentLogged(segment) {
		segment = w.selectRecentSegment(candidates)
	}
	err := w.checkSegment(ctx, segment)
	if heights := w.getObjectHeights(segment); err != nil {
		if !w.failed.OverlapsRange(heights) {
			w.checks.retryInterval = 0 // The next segment may succeed.
		}
		w.skipped, w.failed = w.skipped.AddRange(heights), w.failed.AddRange(heights)
	}
	return true, err
}

// selectRecentSegment returns the highest segment of candidates, or with an archive a random one of the highest. Validators that
// fill one archive then rarely fetch the same segment.
func (w *historyWorker) selectRecentSegment(candidates blocklog.HeightSet) history.ObjectID {
	var skippedBlocks uint64
	if w.localBlocks > 0 {
		skippedBlocks = rand.Uint64N(min(candidates.CountHeights(), recentSegmentCount*w.SegmentBlocks))
	}
	last := len(candidates) - 1
	for ; skippedBlocks >= candidates[last:last+1].CountHeights(); last-- {
		skippedBlocks -= candidates[last : last+1].CountHeights()
	}
	return w.GetSegment(candidates[last].Last - skippedBlocks)
}

// checkSegment makes sure that an unchecked segment exists, and the summaries that it completes. It verifies those that seem
// damaged, and those of which this validator has a copy that it will delete.
func (w *historyWorker) checkSegment(ctx context.Context, segment history.ObjectID) error {
	heights := w.getObjectHeights(segment)
	if err := w.completeRowsHashes(heights); err != nil {
		return err
	}
	current := w.floor.getFloor()
	others := current.unchecked.RemoveRanges(heights)
	for _, id := range history.ListObjectsContaining(segment.Number, current.height/w.SegmentBlocks) {
		if others.OverlapsRange(w.getObjectHeights(id)) {
			break
		}
		if err := w.checkObject(ctx, id, id.Level == 0 && (current.retained.OverlapsRange(heights) || w.isSegmentLogged(id))); err != nil {
			return err
		}
	}
	if segment.Number == 0 || len(others) == 0 {
		if err := w.checkLocation(ctx); err != nil {
			return err
		}
	}
	next, err := w.advanceWitness(ctx, segment)
	if err != nil {
		return err
	}
	next.unchecked, next.retained = next.unchecked.RemoveRanges(heights), next.retained.RemoveRanges(heights)
	w.replay.needed = w.replay.needed.RemoveRanges(heights)
	if len(next.unchecked) == 0 {
		w.suspected, w.failed = nil, nil
		w.logger.Info("history is complete", "floor_height", next.height)
	}
	return w.saveVerifiedFloor(next)
}

// checkObject is checkSegment for one object. hasLoggedCopy means that the log or the index has some of its blocks.
func (w *historyWorker) checkObject(ctx context.Context, id history.ObjectID, hasLoggedCopy bool) error {
	w.mutex.Lock()
	isRequested := slices.Contains(w.requests, id)
	w.mutex.Unlock()
	hasLocalObject := w.localBlocks > 0 && w.local.CheckPresence(ctx, id) == nil
	err := w.CheckDurability(ctx, id)
	if archive.NeedsReplacement(err) || err == nil && (hasLocalObject || hasLoggedCopy || isRequested) {
		err = w.rebuildObject(ctx, id)
	}
	if err == nil && hasLocalObject {
		err = w.local.RemoveLocal(id)
	}
	return err
}

// isSegmentLogged reports whether the log has any block of segment.
func (w *historyWorker) isSegmentLogged(segment history.ObjectID) bool {
	heights := w.getObjectHeights(segment)
	for height := heights.First; height <= heights.Last; height++ {
		if _, err := w.blocks.ReadRecord(height); err == nil {
			return true
		}
	}
	return false
}
