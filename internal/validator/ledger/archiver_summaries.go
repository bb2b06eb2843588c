package ledger

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/history"
)

// unboundQueue has the summaries that await their replacement or verification because of history.ErrUnboundSummary. They do not count
// as damaged. It is safe for concurrent use.
type unboundQueue struct {
	mutex     sync.Mutex
	summaries []history.ObjectID
}

func (q *unboundQueue) addSummary(id history.ObjectID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !slices.Contains(q.summaries, id) {
		q.summaries = append(q.summaries, id)
	}
}

func (q *unboundQueue) takeSummary() (id history.ObjectID, exists bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if exists = len(q.summaries) > 0; exists {
		id, q.summaries = q.summaries[0], q.summaries[1:]
	}
	return id, exists
}

func (q *unboundQueue) hasSummary(id history.ObjectID) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.Contains(q.summaries, id)
}

// replaceUnboundSummary calls ensureObject for the first summary in the queue. After a failure, that is the last.
func (w *historyWorker) replaceUnboundSummary(ctx context.Context) (hasWorked bool, _ error) {
	if time.Now().Before(w.unboundRetryTime) {
		return false, nil
	}
	id, exists := w.unbound.takeSummary()
	// checkSegment builds a summary once it has all of its segments.
	if !exists || !w.isChecked(id) {
		return exists, nil
	}
	err := w.ensureObject(ctx, id, nil)
	if err != nil {
		w.unbound.addSummary(id)
	}
	if w.unbound.hasSummary(id) {
		w.unboundRetryTime = time.Now().Add(maxHistoryRetryInterval)
	}
	return true, err
}
