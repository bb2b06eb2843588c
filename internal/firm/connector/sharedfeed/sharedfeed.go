// Package sharedfeed lets any number of callers wait for a firm's movements with one long poll of a validator, which allows a firm
// only 64 concurrent feeds and lists. It reads ahead of a sequential caller, so that a short page costs no round trip.
package sharedfeed

import (
	"context"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/permits"
)

const (
	// maxConcurrentReads bounds the reads that do not wait.
	maxConcurrentReads = 8
	pollWait           = 30 * time.Second
)

// Reader is safe for concurrent use. Callers must not change the movements that it returns.
type Reader struct {
	ledger   *client.Client
	lifetime context.Context
	reads    *permits.Pool

	mutex sync.Mutex
	// running is nil while no poll runs.
	running *poll
	// pages ends with the most recently used one.
	pages []*cachedPage
	// readAheads has, for the cursor of each read in the background, a channel that is closed at its end.
	readAheads map[client.Cursor]chan struct{}
}

// poll is one long poll from cursor. done is closed once page or err is set.
type poll struct {
	cursor client.Cursor
	done   chan struct{}
	page   *client.FeedPage
	err    error
}

// NewReader returns a Reader whose polls end with lifetime.
func NewReader(lifetime context.Context, ledger *client.Client) *Reader {
	return &Reader{ledger: ledger, lifetime: lifetime, reads: permits.NewPool(maxConcurrentReads, maxConcurrentReads), readAheads: make(map[client.Cursor]chan struct{})}
}

// ReadPage is client.Client.GetFeed. All queries must have the same Firm, a Limit, and no FromHeight.
func (r *Reader) ReadPage(ctx context.Context, query client.FeedQuery) (*client.FeedPage, error) {
	timer := time.NewTimer(query.Wait)
	defer timer.Stop()
	page, err := r.readWithoutWait(ctx, query)
	for err == nil && query.Wait > 0 && len(page.Movements) == 0 && !page.HasMore {
		query.Cursor = page.Next
		shared := r.joinPoll(query)
		if shared.cursor > query.Cursor {
			// The poll omits the movements between the two cursors. The client's next read has them.
			if page, err = r.readWithoutWait(ctx, query); err != nil || len(page.Movements) > 0 || page.HasMore || shared.cursor > page.Next {
				return page, err
			}
			query.Cursor = page.Next
		}
		select {
		case <-timer.C:
			return page, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-shared.done:
		}
		if err = shared.err; err == nil && shared.page.Next > query.Cursor {
			page = slicePage(shared.page, query)
		}
	}
	if err != nil {
		return nil, err
	}
	return page, nil
}

// joinPoll starts a poll from query.Cursor, unless one runs.
func (r *Reader) joinPoll(query client.FeedQuery) *poll {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.running == nil {
		started := &poll{cursor: query.Cursor, done: make(chan struct{})}
		r.running, query.Limit, query.Wait = started, client.MaxPageLength, pollWait
		go func() {
			started.page, started.err = r.ledger.GetFeed(r.lifetime, query)
			r.mutex.Lock()
			defer r.mutex.Unlock()
			if r.running = nil; started.err == nil {
				r.storePage(&cachedPage{cursor: query.Cursor, limit: query.Limit, page: started.page})
			}
			close(started.done)
		}()
	}
	return r.running
}
