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

// forEachWithTimeout is forEachIndex for visits that read the ledger. Their context ends once no visit has finished for
// ledgerReadTimeout, so a large request completes at any latency, and a failed validator costs one timeout.
func forEachWithTimeout(parent context.Context, count int, visit func(ctx context.Context, index int) error) error {
	if count == 1 {
		ctx := &lazyTimeout{ctx: parent, deadline: time.Now().Add(ledgerReadTimeout)}
		defer ctx.cancel()
		return visit(ctx, 0)
	}
	ctx, reportProgress, cancel := newProgressContext(parent)
	defer cancel()
	return forEachIndex(count, func(index int) error {
		defer reportProgress()
		return visit(ctx, index)
	})
}

// newProgressContext returns a context that ends ledgerReadTimeout after the last call of reportProgress.
func newProgressContext(parent context.Context) (_ context.Context, reportProgress, cancel func()) {
	ctx, cancelContext := context.WithCancelCause(parent)
	timer := time.AfterFunc(ledgerReadTimeout, func() { cancelContext(context.DeadlineExceeded) })
	return ctx, func() { timer.Reset(ledgerReadTimeout) }, func() {
		timer.Stop()
		cancelContext(nil)
	}
}
