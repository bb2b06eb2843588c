package connector

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// maxWorkersPerRequest bounds the parts of one request that parse messages or read the ledger at the same time.
const maxWorkersPerRequest = 8

// forEachIndex calls visit concurrently for the indexes below count. It stops at the first error, and returns it.
func forEachIndex(count int, visit func(index int) error) error {
	if count == 1 {
		return visit(0)
	}
	var group errgroup.Group
	var nextIndex atomic.Int64
	for range min(count, maxWorkersPerRequest) {
		group.Go(func() error {
			for index := int(nextIndex.Add(1)) - 1; index < count; index = int(nextIndex.Add(1)) - 1 {
				if err := visit(index); err != nil {
					nextIndex.Store(int64(count))
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// forEachWithTimeout is forEachIndex for visits that read the ledger, with the context of newReadContext.
func (p *payer) forEachWithTimeout(parent context.Context, count int, visit func(ctx context.Context, index int) error) error {
	ctx, cancel := p.newReadContext(parent, count)
	defer cancel()
	return forEachIndex(count, func(index int) error { return visit(ctx, index) })
}

// newReadContext returns the context for the reads of count payments. For several, it ends only once no lookup has had
// an answer for ledgerReadTimeout. So a large request completes at any latency, and a failed validator costs one timeout.
func (p *payer) newReadContext(parent context.Context, count int) (context.Context, context.CancelFunc) {
	if count <= 1 {
		ctx := &lazyTimeout{ctx: parent, deadline: time.Now().Add(ledgerReadTimeout)}
		return ctx, ctx.cancel
	}
	ctx, cancel := context.WithCancelCause(parent)
	go func() {
		for delay := ledgerReadTimeout; delay > 0; {
			select {
			case <-ctx.Done():
				return
			case <-time.After(delay):
			}
			if delay = 0; p.lastReadTime.Load() != nil {
				delay = time.Until(p.lastReadTime.Load().Add(ledgerReadTimeout))
			}
		}
		cancel(context.DeadlineExceeded)
	}()
	return ctx, func() { cancel(nil) }
}
