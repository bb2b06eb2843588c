package ledger

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// headTracker shows the latest applied block to readers. After Open its fields change only under Ledger.commitMutex, whose holder may read
// them without the mutexes here.
type headTracker struct {
	closed <-chan struct{}

	// storedMutex is taken before headMutex. head changes under both.
	storedMutex  sync.RWMutex
	storedHeight uint64
	unapplied    storedBlocks
	resultCounts [256]uint64

	// No holder of headMutex waits for anything.
	headMutex      sync.Mutex
	view           *index.View
	head           *execution.Head
	headTime       time.Time
	headChanged    chan struct{}
	recentOutcomes [2][]execution.Outcome // by distance from the head; nil for blocks not applied by this process
}

// Head returns the latest applied block. Only Commit changes it.
func (t *headTracker) Head() *execution.Head {
	t.headMutex.Lock()
	defer t.headMutex.Unlock()
	return t.head
}

// GetHeadTime returns when the head became visible, which can be long before Commit returns. It is zero if this Ledger has applied no block.
func (t *headTracker) GetHeadTime() time.Time {
	t.headMutex.Lock()
	defer t.headMutex.Unlock()
	return t.headTime
}

// GetStoredHeight returns the highest height that was committed. It exceeds the head's only if damage stopped
// the replay at Open. Ordinary catch-up repairs that, and the head must not be shown until then.
// GetBlock and ReadBatch serve the intact objects up to this height.
func (t *headTracker) GetStoredHeight() uint64 {
	t.storedMutex.RLock()
	defer t.storedMutex.RUnlock()
	return t.storedHeight
}

// WaitForHeight returns the head once it has at least height.
func (t *headTracker) WaitForHeight(ctx context.Context, height uint64) (*execution.Head, error) {
	for {
		t.headMutex.Lock()
		head, changed := t.head, t.headChanged
		t.headMutex.Unlock()
		if head.Header.Height >= height {
			return head, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-t.closed:
			return nil, query.ErrClosed
		}
	}
}

// getView returns the head with its view of the index.
func (t *headTracker) getView() (*index.View, *execution.Head) {
	t.headMutex.Lock()
	defer t.headMutex.Unlock()
	return t.view, t.head
}

// readExactly returns the result of read at the head. It repeats a call that later commits may have affected.
func readExactly[Result any](t *headTracker, read func(*index.View, *execution.Head) (Result, error)) (Result, *execution.Head, error) {
	for {
		view, head := t.getView()
		result, err := read(view, head)
		if view.IsExact() && (!errors.Is(err, execution.ErrStaleExecution) || t.Head() == head) {
			return result, head, err
		}
	}
}

func (t *headTracker) findBalance(account protocol.AccountID) (execution.StoredBalance, *execution.Head, error) {
	return readExactly(t, func(view *index.View, _ *execution.Head) (execution.StoredBalance, error) {
		return view.FindBalance(account)
	})
}

func (t *headTracker) readCounter(counter execution.Counter) (protocol.Amount, *execution.Head, error) {
	return readExactly(t, func(view *index.View, _ *execution.Head) (protocol.Amount, error) { return counter.ReadTotal(view) })
}

// findRecentOutcomes returns nil unless the outcomes of the block at height are in memory.
func (t *headTracker) findRecentOutcomes(height uint64) []execution.Outcome {
	t.headMutex.Lock()
	defer t.headMutex.Unlock()
	if distance := t.head.Header.Height - height; distance < uint64(len(t.recentOutcomes)) {
		return t.recentOutcomes[distance]
	}
	return nil
}

// locateBlock is blocklog.Config.LocateBlock.
func (t *headTracker) locateBlock(height uint64) (headHeight, storedHeight uint64, unappliedAddress store.Address) {
	t.storedMutex.RLock()
	defer t.storedMutex.RUnlock()
	return t.head.Header.Height, t.storedHeight, t.unapplied.getAddress(height)
}

// getResultCounts returns Statistics.ResultCounts.
func (t *headTracker) getResultCounts() map[protocol.Result]uint64 {
	counts := make(map[protocol.Result]uint64)
	t.storedMutex.RLock()
	defer t.storedMutex.RUnlock()
	for result, count := range &t.resultCounts {
		if count > 0 {
			counts[protocol.Result(result)] = count
		}
	}
	return counts
}

// advanceHead makes a durable block the head. resultCounts counts its outcomes by result.
func (t *headTracker) advanceHead(head *execution.Head, view *index.View, outcomes []execution.Outcome, resultCounts *[256]uint64) {
	t.storedMutex.Lock()
	defer t.storedMutex.Unlock()
	t.publishHead(head, view, outcomes)
	for result, count := range resultCounts {
		t.resultCounts[result] += count
	}
	t.storedHeight = max(t.storedHeight, head.Header.Height)
	if head.Header.Height >= t.unapplied.getLastHeight() {
		t.unapplied = storedBlocks{}
	}
}

// publishHead shows a block to readers, and wakes the waiters.
func (t *headTracker) publishHead(head *execution.Head, view *index.View, outcomes []execution.Outcome) {
	t.headMutex.Lock()
	defer t.headMutex.Unlock()
	copy(t.recentOutcomes[1:], t.recentOutcomes[:])
	t.head, t.headTime, t.view, t.recentOutcomes[0] = head, time.Now(), view, outcomes
	close(t.headChanged)
	t.headChanged = make(chan struct{})
}
