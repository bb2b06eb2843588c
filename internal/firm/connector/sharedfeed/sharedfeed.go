// Package sharedfeed lets any number of callers wait for a firm's movements with one long poll of a validator, which allows a firm
// only 64 concurrent feeds, lists and proofs.
package sharedfeed

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/dovetail-clearing/dovetail/client"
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
	reads    *semaphore.Weighted

	mutex sync.Mutex
	// running is nil while no poll runs.
	running *poll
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
	return &Reader{ledger: ledger, lifetime: lifetime, reads: semaphore.NewWeighted(maxConcurrentReads)}
}

// ReadPage is client.Client.GetFeed, but a page that has waited can exceed query.Limit. All queries must have the same Firm.
func (r *Reader) ReadPage(ctx context.Context, query client.FeedQuery) (*client.FeedPage, error) {
	timer := time.NewTimer(query.Wait)
	defer timer.Stop()
	page, err := r.readWithoutWait(ctx, query)
	for err == nil && query.Wait > 0 && len(page.Movements) == 0 && !page.HasMore {
		query.Cursor, query.FromHeight = page.Next, 0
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
			page = new(*shared.page)
			page.Movements = slices.DeleteFunc(slices.Clone(page.Movements), func(earlier client.Movement) bool { return earlier.Next <= query.Cursor })
		}
	}
	if err != nil {
		return nil, err
	}
	return page, nil
}

func (r *Reader) readWithoutWait(ctx context.Context, query client.FeedQuery) (*client.FeedPage, error) {
	if err := r.reads.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.reads.Release(1)
	query.Wait = 0
	return r.ledger.GetFeed(ctx, query)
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
			r.running = nil
			close(started.done)
		}()
	}
	return r.running
}
