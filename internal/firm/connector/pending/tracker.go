// Package pending follows a firm's pending transfers: those that have a position and a deadline, and have not moved money.
//
// Each has a start, and later exactly one ending. One reader of the validator's pending feed serves all of a connector's requests.
package pending

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/permits"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	retryDelay = 250 * time.Millisecond
	// feedWait is the duration of one long poll.
	feedWait = 30 * time.Second
	// maxConcurrentReads bounds the reads of single entries.
	maxConcurrentReads = 32
	// maxConcurrentScans bounds the reads of lists, of which a validator allows a firm 64.
	maxConcurrentScans = 8
)

// Start identifies the entry that started a pending transfer.
type Start struct {
	Key      protocol.TransferKey
	Position protocol.Position
	// IsQueued is set for a queued payment, which is only in its payer's pending feed.
	IsQueued bool
}

// GetStart takes a record whose status has an ending.
func GetStart(record *client.TransferRecord) Start {
	return Start{Key: record.Transfer.GetPaymentKey(), Position: record.Position, IsQueued: record.Status == client.StatusQueued}
}

// SettlesStart reports whether transfer, which has settled, is the ending of a pending transfer. Only the start has the payer's reference.
func SettlesStart(transfer *protocol.Transfer) bool {
	return transfer.Kind == protocol.TransferPost || transfer.Kind == protocol.TransferSettlement
}

// MergeSettlement returns ending, for which SettlesStart holds, with the ID and the reference of start.
func MergeSettlement(start, ending *protocol.Transfer) *protocol.Transfer {
	merged := *ending
	merged.ID, merged.Reference = start.ID, start.Reference
	return &merged
}

// Tracker reads the pending feed from its first use on. It is safe for concurrent use. Callers must not change the records that it returns.
type Tracker struct {
	ledger    *client.Client
	firm      protocol.FirmID
	lifetime  context.Context
	reads     *permits.Pool
	scans     *semaphore.Weighted
	checks    WorkQueue
	startOnce sync.Once

	mutex    sync.Mutex
	window   window
	starts   startCache
	watchers map[protocol.TransferKey][]*watcher
	// changed is closed and replaced after each read of the feed, whose error is feedErr.
	changed chan struct{}
	feedErr error
}

type watcher struct {
	onEnding func(*client.TransferRecord)
	// detach ends the wait for the watcher's context.
	detach func() bool
}

// NewTracker returns a Tracker that stops once lifetime ends. It keeps about maxBytes of the latest entries.
func NewTracker(lifetime context.Context, ledger *client.Client, firm protocol.FirmID, maxBytes int) *Tracker {
	return &Tracker{
		ledger: ledger, firm: firm, lifetime: lifetime, reads: permits.NewPool(maxConcurrentReads, maxConcurrentReads), changed: make(chan struct{}),
		scans: semaphore.NewWeighted(maxConcurrentScans), window: newWindow(maxBytes), watchers: make(map[protocol.TransferKey][]*watcher),
	}
}

func (t *Tracker) start() { t.startOnce.Do(func() { go t.followFeed() }) }

func (t *Tracker) followFeed() {
	query := client.FeedQuery{Firm: t.firm, Limit: client.MaxPageLength, Wait: feedWait}
	for hasStarted := false; t.lifetime.Err() == nil; {
		var err error
		if hasStarted {
			var page *client.PendingFeedPage
			if page, err = t.ledger.GetPendingFeed(t.lifetime, query); err == nil {
				query.Cursor, query.FromHeight = page.Next, 0
				t.applyPage(page)
			}
		} else {
			var status *client.Status
			if status, err = t.ledger.GetStatus(t.lifetime); err == nil {
				hasStarted, query.FromHeight = true, status.Height+1
				t.mutex.Lock()
				t.window.open(query.FromHeight)
				t.mutex.Unlock()
			}
		}
		t.mutex.Lock()
		close(t.changed)
		t.changed, t.feedErr = make(chan struct{}), err
		t.mutex.Unlock()
		if client.GetCode(err) == client.CodeUnknownRoute {
			sleep(t.lifetime, feedWait) // The validator's release has no pending transfers.
		} else if err != nil {
			sleep(t.lifetime, retryDelay)
		}
	}
}

func sleep(ctx context.Context, delay time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(delay):
	}
}

func (t *Tracker) applyPage(page *client.PendingFeedPage) {
	t.mutex.Lock()
	t.window.addPage(page)
	t.mutex.Unlock()
	for index := range page.Transfers {
		if record := &page.Transfers[index]; !record.Status.HasEnding() {
			t.notifyWatchers(record)
		}
	}
}

func (t *Tracker) notifyWatchers(ending *client.TransferRecord) {
	key := ending.Transfer.GetPaymentKey()
	t.mutex.Lock()
	watchers := t.watchers[key]
	delete(t.watchers, key)
	t.mutex.Unlock()
	for _, notified := range watchers {
		notified.detach()
		notified.onEnding(ending)
	}
}

// waitUntilOpen returns once the window has its first position, or a read has failed.
func (t *Tracker) waitUntilOpen(ctx context.Context) error {
	for t.start(); ; {
		t.mutex.Lock()
		isOpen, changed, err := t.window.isOpen(), t.changed, t.feedErr
		t.mutex.Unlock()
		if isOpen {
			return nil
		} else if err != nil {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Watch calls onEnding once with the certified ending of start, which is no queued payment of another firm, unless ctx ends first. onEnding must not block.
func (t *Tracker) Watch(ctx context.Context, start Start, onEnding func(*client.TransferRecord)) {
	t.start()
	t.mutex.Lock()
	if ending := t.window.endings[start.Key]; ending != nil {
		t.mutex.Unlock()
		onEnding(ending)
		return
	}
	defer t.mutex.Unlock()
	added := &watcher{onEnding: onEnding}
	added.detach = context.AfterFunc(ctx, func() { t.removeWatcher(start.Key, added) })
	if t.watchers[start.Key] = append(t.watchers[start.Key], added); !t.window.covers(start.Position) {
		t.checks.Add(func() { t.checkEarlierEnding(ctx, start.Key) })
	}
}

func (t *Tracker) removeWatcher(key protocol.TransferKey, removed *watcher) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.watchers[key] = slices.DeleteFunc(t.watchers[key], func(other *watcher) bool { return other == removed }); len(t.watchers[key]) == 0 {
		delete(t.watchers, key)
	}
}

// checkEarlierEnding finds an ending that precedes the window. The client reads no lower height than the feed has shown.
func (t *Tracker) checkEarlierEnding(ctx context.Context, key protocol.TransferKey) {
	if ctx.Err() != nil || t.lifetime.Err() != nil {
		return
	}
	readContext, cancel := context.WithTimeout(t.lifetime, feedWait)
	defer cancel()
	var ending *client.TransferRecord
	err := t.waitUntilOpen(readContext)
	if err == nil {
		ending, err = t.fetchEnding(readContext, key)
	}
	if err != nil {
		sleep(t.lifetime, retryDelay)
		t.checks.Add(func() { t.checkEarlierEnding(ctx, key) })
	} else if ending != nil {
		t.notifyWatchers(ending)
	}
}

func (t *Tracker) fetchEnding(ctx context.Context, key protocol.TransferKey) (*client.TransferRecord, error) {
	ending, err := permits.Read(ctx, permits.SelectPool(ctx, t.reads), func(ctx context.Context) (*client.TransferRecord, error) { return t.ledger.GetEnding(ctx, key, 0) })
	if client.GetCode(err) == client.CodeNotFound {
		return nil, nil
	}
	return ending, err
}

// ReadEnding returns nil if start is still open at a height that is at least the highest that the client has seen.
func (t *Tracker) ReadEnding(ctx context.Context, start Start) (*client.TransferRecord, error) {
	for minHeight := t.ledger.MinHeight(); ; {
		t.mutex.Lock()
		isCovered := t.window.covers(start.Position) && (!start.IsQueued || start.Key.Firm == t.firm)
		ending, endHeight, changed, feedErr := t.window.endings[start.Key], t.window.end.Height, t.changed, t.feedErr
		t.mutex.Unlock()
		if ending != nil || isCovered && endHeight > minHeight {
			return ending, nil
		} else if !isCovered || endHeight > start.Position.Height || feedErr != nil {
			return t.fetchEnding(ctx, start.Key)
		}
		// The page with the start is on its way, and serves all payments of that block.
		select {
		case <-changed:
		case <-time.After(retryDelay):
			return t.fetchEnding(ctx, start.Key)
		}
	}
}

// FindCachedStart returns the record that started the pending transfer with key, if that needs no read.
func (t *Tracker) FindCachedStart(key protocol.TransferKey) *client.TransferRecord {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if record := t.window.starts[key]; record != nil {
		return record
	}
	return t.starts.find(key)
}

// ReadStart is client.Client.GetTransfer with a cache of the records that start a pending transfer.
func (t *Tracker) ReadStart(ctx context.Context, key protocol.TransferKey) (*client.TransferRecord, error) {
	t.start()
	if record := t.FindCachedStart(key); record != nil {
		return record, nil
	}
	record, err := permits.Read(ctx, permits.SelectPool(ctx, t.reads), func(ctx context.Context) (*client.TransferRecord, error) { return t.ledger.GetTransfer(ctx, key) })
	if err == nil && record.Status.HasEnding() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.starts.add(key, record)
	}
	return record, err
}
