package api

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/fairqueue"
)

const (
	// A submission that waits longer for a worker would miss its block, so another validator serves it sooner.
	submitQueueTimeout  = time.Second
	historyQueueTimeout = 4 * time.Second
	// maxQueuedRequests bounds each caller's queue.
	maxQueuedRequests = 4096
)

// workerPool bounds the requests that compute at once, so that clients cannot take every core from
// consensus. A free worker goes to the waiting caller that has used the least worker time.
type workerPool struct {
	queueTimeout time.Duration

	mutex     sync.Mutex
	freeCount int
	waiting   fairqueue.Queue[struct{}, queuedRequest]
}

// workQueue is one caller's part of a workerPool, whose mutex guards it. It is charged the worker time in nanoseconds.
type workQueue = fairqueue.Flow[queuedRequest]

// callerWeight is equal for all callers.
const callerWeight = 1

type queuedRequest struct {
	arrivalTime time.Time
	granted     chan struct{}
}

func newWorkerPool(queueTimeout time.Duration) *workerPool {
	return &workerPool{queueTimeout: queueTimeout, freeCount: max(1, runtime.GOMAXPROCS(0)/2)}
}

func newQueueProblem() *wire.Problem {
	return &wire.Problem{Code: wire.CodeOverloaded, Detail: "this validator's CPU is saturated", RetryAfterMillis: submitQueueTimeout.Milliseconds() / 2}
}

// checkQueue refuses a request that would probably time out in queue.
func (p *workerPool) checkQueue(queue *workQueue) error {
	return p.checkQueueDelay(queue, p.queueTimeout/2)
}

// checkQueueDelay refuses a request if queue is full, or its oldest request has waited for more than maxDelay.
func (p *workerPool) checkQueueDelay(queue *workQueue, maxDelay time.Duration) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	oldest := queue.Peek()
	if oldest == nil {
		return nil
	}
	if queue.Len() >= maxQueuedRequests || time.Since(oldest.Value.arrivalTime) > maxDelay {
		return newQueueProblem()
	}
	return nil
}

// acquireWorker waits for a worker until ctx ends or timeout, which may be nil, fires.
func (p *workerPool) acquireWorker(ctx context.Context, queue *workQueue, timeout <-chan time.Time) error {
	p.mutex.Lock()
	item := &fairqueue.Item[queuedRequest]{Value: queuedRequest{arrivalTime: time.Now()}}
	p.waiting.PushToFlow(queue, callerWeight, item)
	if p.freeCount > 0 {
		p.freeCount--
		p.waiting.Pop() // item, because no request waits while a worker is free
		p.mutex.Unlock()
		return nil
	}
	item.Value.granted = make(chan struct{})
	p.mutex.Unlock()
	var err error
	select {
	case <-item.Value.granted:
		return nil
	case <-timeout:
		err = newQueueProblem()
	case <-ctx.Done():
		err = ctx.Err()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if item.IsQueued() {
		p.waiting.Remove(item)
	} else {
		p.grantWorker()
	}
	return err
}

func (p *workerPool) releaseWorker(queue *workQueue, usedTime time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.waiting.ChargeFlow(queue, callerWeight, int(usedTime))
	p.grantWorker()
}

// grantWorker passes on a worker that has become free.
func (p *workerPool) grantWorker() {
	if p.freeCount < 0 {
		p.freeCount++
	} else if next := p.waiting.Pop(); next != nil {
		close(next.Value.granted)
	} else {
		p.freeCount++
	}
}

// addWorker enlarges the pool until remove is called, for a request that holds a worker and does not compute.
func (p *workerPool) addWorker() (remove func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.grantWorker()
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.freeCount--
	}
}

// workerLease is one request's use of a workerPool. The zero value holds no worker and needs none.
type workerLease struct {
	pool      *workerPool
	queue     *workQueue
	startTime time.Time // zero while no worker is held
}

// acquire waits for the request's first worker, for at most the pool's queueTimeout.
func (l *workerLease) acquire(ctx context.Context, pool *workerPool, queue *workQueue) error {
	l.pool, l.queue = pool, queue
	timer := time.NewTimer(pool.queueTimeout)
	defer timer.Stop()
	return l.waitForWorker(ctx, timer.C)
}

func (l *workerLease) waitForWorker(ctx context.Context, timeout <-chan time.Time) error {
	if err := l.pool.acquireWorker(ctx, l.queue, timeout); err != nil {
		return err
	}
	// Without this, short requests would never find the workers busy, and all would run ahead of consensus.
	runtime.Gosched()
	l.startTime = time.Now()
	return nil
}

func (l *workerLease) release() {
	if !l.startTime.IsZero() {
		l.pool.releaseWorker(l.queue, time.Since(l.startTime))
		l.startTime = time.Time{}
	}
}

// runBlocking gives up the worker, if one is held, while wait runs. The wait for the next worker has no
// timeout, because a refusal would waste the work done so far.
func (l *workerLease) runBlocking(ctx context.Context, wait func() error) error {
	if l.startTime.IsZero() {
		return wait()
	}
	l.release()
	if err := wait(); err != nil {
		return err
	}
	return l.waitForWorker(ctx, nil)
}

// yield lets other requests run first.
func (l *workerLease) yield(ctx context.Context) error { return l.runBlocking(ctx, ctx.Err) }
