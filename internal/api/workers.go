package api

import (
	"cmp"
	"container/list"
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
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
	waiting   []*workQueue // the queues that are not empty
	// virtualTime is the usedTime of the queue served last. A caller that was idle starts there.
	virtualTime time.Duration
}

// workQueue is one caller's part of a workerPool, whose mutex guards it.
type workQueue struct {
	requests list.List // of *queuedRequest
	usedTime time.Duration
}

type queuedRequest struct {
	arrivalTime time.Time
	granted     chan struct{}
}

func newWorkerPool(queueTimeout time.Duration) *workerPool {
	return &workerPool{queueTimeout: queueTimeout, freeCount: max(1, runtime.GOMAXPROCS(0)/2)}
}

func newQueueProblem() *client.Problem {
	return &client.Problem{Code: client.CodeOverloaded, Detail: "this validator's CPU is saturated", RetryAfterMillis: submitQueueTimeout.Milliseconds() / 2}
}

// checkQueue refuses a request that would probably time out in queue.
func (p *workerPool) checkQueue(queue *workQueue) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	oldest := queue.requests.Front()
	if oldest == nil {
		return nil
	}
	if queue.requests.Len() >= maxQueuedRequests || time.Since(oldest.Value.(*queuedRequest).arrivalTime) > p.queueTimeout/2 {
		return newQueueProblem()
	}
	return nil
}

// acquireWorker waits for a worker until ctx ends or timeout, which may be nil, fires.
func (p *workerPool) acquireWorker(ctx context.Context, queue *workQueue, timeout <-chan time.Time) error {
	p.mutex.Lock()
	queue.usedTime = max(queue.usedTime, p.virtualTime)
	if p.freeCount > 0 {
		p.freeCount--
		p.virtualTime = queue.usedTime
		p.mutex.Unlock()
		return nil
	}
	if queue.requests.Len() == 0 {
		p.waiting = append(p.waiting, queue)
	}
	request := &queuedRequest{arrivalTime: time.Now(), granted: make(chan struct{})}
	element := queue.requests.PushBack(request)
	p.mutex.Unlock()
	var err error
	select {
	case <-request.granted:
		return nil
	case <-timeout:
		err = newQueueProblem()
	case <-ctx.Done():
		err = ctx.Err()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	select {
	case <-request.granted:
		p.grantWorker()
	default:
		p.removeRequest(queue, element)
	}
	return err
}

func (p *workerPool) releaseWorker(queue *workQueue, usedTime time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	queue.usedTime += usedTime
	p.grantWorker()
}

// grantWorker passes on a worker that has become free.
func (p *workerPool) grantWorker() {
	if len(p.waiting) == 0 {
		p.freeCount++
		return
	}
	queue := slices.MinFunc(p.waiting, func(a, b *workQueue) int { return cmp.Compare(a.usedTime, b.usedTime) })
	p.virtualTime = max(p.virtualTime, queue.usedTime)
	close(p.removeRequest(queue, queue.requests.Front()).granted)
}

func (p *workerPool) removeRequest(queue *workQueue, element *list.Element) *queuedRequest {
	request := queue.requests.Remove(element).(*queuedRequest)
	if queue.requests.Len() == 0 {
		p.waiting = slices.DeleteFunc(p.waiting, func(other *workQueue) bool { return other == queue })
	}
	return request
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
