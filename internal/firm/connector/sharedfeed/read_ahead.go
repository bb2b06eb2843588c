package sharedfeed

import (
	"context"
	"slices"
	"sort"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/permits"
)

const (
	// maxCachedPages serves about 5 readers at different cursors. A page takes up to 5 MB.
	maxCachedPages = 12
	// Each page of a sequential reader is readAheadFactor times as long as its previous one. So a read from a new cursor costs only its own limit.
	readAheadFactor  = 4
	readAheadTimeout = 15 * time.Second
)

// cachedPage has the movements from cursor to page.Next, which never change. limit is that of its query.
type cachedPage struct {
	cursor client.Cursor
	limit  int
	page   *client.FeedPage
	// hasReadAhead is set once a read of the following page has started.
	hasReadAhead bool
}

func (c *cachedPage) getNextLimit() int { return min(readAheadFactor*c.limit, client.MaxPageLength) }

// slicePage returns the first query.Limit movements of page after query.Cursor.
func slicePage(page *client.FeedPage, query client.FeedQuery) *client.FeedPage {
	sliced := *page
	sliced.Movements = page.Movements[sort.Search(len(page.Movements), func(index int) bool { return page.Movements[index].Next > query.Cursor }):]
	if len(sliced.Movements) > query.Limit {
		sliced.Movements = sliced.Movements[:query.Limit]
		sliced.Next, sliced.HasMore = sliced.Movements[query.Limit-1].Next, true
	}
	return &sliced
}

// findCachedPage returns the page that reaches furthest of those that include or end at cursor, or nil. It requires r.mutex.
func (r *Reader) findCachedPage(cursor client.Cursor) (found *cachedPage) {
	for _, cached := range r.pages {
		if cached.cursor <= cursor && cursor <= cached.page.Next && (found == nil || cached.page.Next >= found.page.Next) {
			found = cached
		}
	}
	return found
}

// storePage makes stored the most recently used page. It requires r.mutex.
func (r *Reader) storePage(stored *cachedPage) {
	if len(stored.page.Movements) == 0 && !stored.page.HasMore {
		return
	}
	r.pages = append(slices.DeleteFunc(r.pages, func(cached *cachedPage) bool { return cached.cursor == stored.cursor }), stored)
	r.pages = slices.Delete(r.pages, 0, max(len(r.pages)-maxCachedPages, 0))
}

// readWithoutWait takes a page from the cache only if it has HasMore, and is as long as the validator's would be.
// So only the validator reports the end of the feed.
func (r *Reader) readWithoutWait(ctx context.Context, query client.FeedQuery) (*client.FeedPage, error) {
	r.mutex.Lock()
	if done := r.readAheads[query.Cursor]; done != nil {
		r.mutex.Unlock()
		select {
		case <-done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		r.mutex.Lock()
	}
	request, cached := query, r.findCachedPage(query.Cursor)
	if cached != nil {
		page := slicePage(cached.page, query)
		if isFull := len(page.Movements) == query.Limit || cached.cursor == query.Cursor && cached.limit >= query.Limit; isFull && page.HasMore {
			defer r.mutex.Unlock()
			r.storePage(cached)
			r.startReadAhead(query, cached)
			return page, nil
		}
		request.Limit = max(query.Limit, cached.getNextLimit())
	}
	r.mutex.Unlock()
	fetched, err := r.fetchPage(ctx, request)
	if err != nil {
		return nil, err
	}
	if cached != nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.startReadAhead(query, fetched)
	}
	return slicePage(fetched.page, query), nil
}

// startReadAhead reads the page after previous in the background. It requires r.mutex.
func (r *Reader) startReadAhead(query client.FeedQuery, previous *cachedPage) {
	query.Cursor, query.Limit = previous.page.Next, previous.getNextLimit()
	if !previous.page.HasMore || previous.hasReadAhead || len(r.readAheads) >= maxCachedPages/2 || r.readAheads[query.Cursor] != nil {
		return
	}
	done := make(chan struct{})
	r.readAheads[query.Cursor], previous.hasReadAhead = done, true
	go func() {
		ctx, cancel := context.WithTimeout(r.lifetime, readAheadTimeout)
		defer cancel()
		_, _ = r.fetchPage(ctx, query) // After a failure, the reader's own read gets the error.
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.readAheads, query.Cursor)
		close(done)
	}()
}

// fetchPage reads from the validator into the cache, without a wait.
func (r *Reader) fetchPage(ctx context.Context, query client.FeedQuery) (*cachedPage, error) {
	query.Wait = 0
	page, err := permits.Read(ctx, r.reads, func(ctx context.Context) (*client.FeedPage, error) { return r.ledger.GetFeed(ctx, query) })
	if err != nil {
		return nil, err
	}
	fetched := &cachedPage{cursor: query.Cursor, limit: query.Limit, page: page}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.storePage(fetched)
	return fetched, nil
}

// ListCached returns up to limit selected movements after cursor that need no read.
func (r *Reader) ListCached(cursor client.Cursor, limit int, isSelected func(*client.Movement) bool) (selected []*client.Movement) {
	r.mutex.Lock()
	cached := r.findCachedPage(cursor)
	r.mutex.Unlock()
	if cached == nil {
		return nil
	}
	following := slicePage(cached.page, client.FeedQuery{Cursor: cursor, Limit: client.MaxPageLength}).Movements
	selected = make([]*client.Movement, 0, min(limit, len(following)))
	for index := 0; index < len(following) && len(selected) < limit; index++ {
		if isSelected(&following[index]) {
			selected = append(selected, &following[index])
		}
	}
	return selected
}
