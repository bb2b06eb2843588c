package lookup

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dovetail-clearing/dovetail/internal/firm/connector/lazytimeout"
)

// MaxWorkersPerRequest bounds the parts of one request that parse messages or read the ledger at the same time.
const MaxWorkersPerRequest = 8

// ForEachIndex calls visit concurrently for the indexes below count. It stops at the first error, and returns it.
func ForEachIndex(count int, visit func(index int) error) error {
	return ForEachIndexWithWorkers(count, MaxWorkersPerRequest, visit)
}

// ForEachIndexWithWorkers is ForEachIndex with at most maxWorkerCount concurrent visits.
func ForEachIndexWithWorkers(count, maxWorkerCount int, visit func(index int) error) error {
	if count == 1 {
		return visit(0)
	}
	var group errgroup.Group
	var nextIndex atomic.Int64
	for range min(count, maxWorkerCount) {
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

// ForEachWithTimeout is ForEachIndex for visits that read the ledger, with the context of NewReadContext.
func (f *Finder) ForEachWithTimeout(parent context.Context, count int, visit func(ctx context.Context, index int) error) error {
	ctx, cancel := f.NewReadContext(parent, count)
	defer cancel()
	return ForEachIndex(count, func(index int) error { return visit(ctx, index) })
}

// transactionsPerWorker is the number of a message's transactions whose share of the memory budget covers the payment that one more worker reads.
const transactionsPerWorker = 32

// ForEachTransaction is ForEachWithTimeout for the transactions of a message, of which each may look up its subject. A large message
// uses all permits of Finder.Lookups, because the round trips to a distant validator take most of its time.
func (f *Finder) ForEachTransaction(parent context.Context, count int, visit func(ctx context.Context, index int) error) error {
	ctx, cancel := f.NewReadContext(parent, count)
	defer cancel()
	workerCount := min(max(count/transactionsPerWorker, MaxWorkersPerRequest), MaxConcurrentLookups)
	return ForEachIndexWithWorkers(count, workerCount, func(index int) error { return visit(ctx, index) })
}

const outageReadTimeout = time.Second

// IsInOutage reports whether no validator answers reads, while fallbacks may carry payments.
func (f *Finder) IsInOutage() bool { return f.HasFallbacks && f.Head.IsSilent() }

// NewReadContext returns the context for the reads of count payments. For several, it ends only once no lookup has had
// an answer for ReadTimeout. So a large request completes at any latency, and a failed validator costs one timeout.
// While the fallbacks carry the payments, that is outageReadTimeout, so a payment that needs a read does not delay the others of its request.
func (f *Finder) NewReadContext(parent context.Context, count int) (context.Context, context.CancelFunc) {
	timeout := ReadTimeout
	if f.IsInOutage() {
		timeout = outageReadTimeout
	}
	if count <= 1 {
		return lazytimeout.New(parent, timeout)
	}
	ctx, cancel := context.WithCancelCause(parent)
	go func() {
		for delay := timeout; delay > 0; {
			select {
			case <-ctx.Done():
				return
			case <-time.After(delay):
			}
			if delay = 0; f.lastReadTime.Load() != nil {
				delay = time.Until(f.lastReadTime.Load().Add(timeout))
			}
		}
		cancel(context.DeadlineExceeded)
	}()
	return ctx, func() { cancel(nil) }
}
