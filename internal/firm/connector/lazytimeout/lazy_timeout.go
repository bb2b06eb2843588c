// Package lazytimeout has a context with a timeout that costs no timer until it is used.
package lazytimeout

import (
	"context"
	"sync"
	"time"
)

// lazyTimeout is context.WithTimeout that starts its timer at its first use. Most payments never read the ledger.
type lazyTimeout struct {
	deadline time.Time
	once     sync.Once
	// ctx is the parent until once has run.
	ctx       context.Context
	stopTimer context.CancelFunc
}

var cancelledContext = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

// New is context.WithTimeout.
func New(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx := &lazyTimeout{ctx: parent, deadline: time.Now().Add(timeout)}
	return ctx, ctx.cancel
}

func (t *lazyTimeout) getContext() context.Context {
	t.once.Do(func() { t.ctx, t.stopTimer = context.WithDeadline(t.ctx, t.deadline) })
	return t.ctx
}

func (t *lazyTimeout) cancel() {
	t.once.Do(func() { t.ctx, t.stopTimer = cancelledContext, func() {} })
	t.stopTimer()
}

func (t *lazyTimeout) Deadline() (time.Time, bool) { return t.getContext().Deadline() }

func (t *lazyTimeout) Done() <-chan struct{} { return t.getContext().Done() }

func (t *lazyTimeout) Err() error { return t.getContext().Err() }

func (t *lazyTimeout) Value(key any) any { return t.getContext().Value(key) }
