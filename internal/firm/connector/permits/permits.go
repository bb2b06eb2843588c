// Package permits bounds a connector's concurrent reads of its validators. Each class of request has its own Pool, and
// within it the reads that wait for a validator's archive have their own permits, so none can take another's.
package permits

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/dovetail-clearing/dovetail/client"
)

// Pool is safe for concurrent use.
type Pool struct{ recent, archived *semaphore.Weighted }

// NewPool returns a Pool for recentCount concurrent reads that need no archive, and archivedCount that do.
func NewPool(recentCount, archivedCount int64) *Pool {
	return &Pool{recent: semaphore.NewWeighted(recentCount), archived: semaphore.NewWeighted(archivedCount)}
}

type (
	poolKey  struct{}
	guardKey struct{}
)

// WithPool returns a context for which SelectPool returns pool.
func WithPool(ctx context.Context, pool *Pool) context.Context {
	return context.WithValue(ctx, poolKey{}, pool)
}

// SelectPool returns the pool of the request with ctx, or else defaultPool.
func SelectPool(ctx context.Context, defaultPool *Pool) *Pool {
	if pool, hasPool := ctx.Value(poolKey{}).(*Pool); hasPool {
		return pool
	}
	return defaultPool
}

// ArchiveGuard runs or refuses read, which needs the archive and has no permit yet. It is called concurrently.
type ArchiveGuard func(ctx context.Context, read func(context.Context) error) error

// WithArchiveGuard returns a context whose reads of the archive go through guard.
func WithArchiveGuard(ctx context.Context, guard ArchiveGuard) context.Context {
	return context.WithValue(ctx, guardKey{}, guard)
}

// Read calls read with a permit of pool. If the validator reports that the answer is archived, it exchanges the permit, and calls read again.
func Read[Result any](ctx context.Context, pool *Pool, read func(context.Context) (Result, error)) (result Result, err error) {
	readWithPermit := func(ctx context.Context, permits *semaphore.Weighted) (err error) {
		if err = permits.Acquire(ctx, 1); err == nil {
			defer permits.Release(1)
			result, err = read(ctx)
		}
		return err
	}
	if err = readWithPermit(client.WithRecentOnly(ctx), pool.recent); client.GetCode(err) != client.CodeArchived {
		return result, err
	}
	err = RunArchiveRead(ctx, func(ctx context.Context) error { return readWithPermit(ctx, pool.archived) })
	return result, err
}

// RunArchiveRead calls read, which may wait for the archive, through the guard of ctx, if that has one.
func RunArchiveRead(ctx context.Context, read func(context.Context) error) error {
	if guard, hasGuard := ctx.Value(guardKey{}).(ArchiveGuard); hasGuard {
		return guard(ctx, read)
	}
	return read(ctx)
}
