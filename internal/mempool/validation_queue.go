package mempool

import (
	"runtime"
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// validationQueue limits the batches that are validated at once to the number of cores. Go's scheduler
// has no priorities, so each further one would delay every packet and vote by its time slice.
// It is guarded by Pool.mutex. Its callers bound the number of waiters.
type validationQueue struct {
	runningCount int
	waiters      []validationWaiter
}

type validationWaiter struct {
	hash    protocol.Hash
	route   route
	started chan struct{}
}

// startValidation blocks until the batch with hash may be validated. The caller then calls finishValidation.
func (p *Pool) startValidation(hash protocol.Hash, r route) {
	p.mutex.Lock()
	q := &p.validations
	if q.runningCount < runtime.GOMAXPROCS(0) {
		q.runningCount++
		p.mutex.Unlock()
		return
	}
	waiter := validationWaiter{hash, r, make(chan struct{})}
	q.waiters = append(q.waiters, waiter)
	p.mutex.Unlock()
	<-waiter.started
}

// finishValidation starts the oldest batch that a proposal requires, or else the oldest broadcast, or
// else the oldest advertised batch.
func (p *Pool) finishValidation() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	q := &p.validations
	if len(q.waiters) == 0 {
		q.runningCount--
		return
	}
	index := slices.IndexFunc(q.waiters, func(waiter validationWaiter) bool {
		_, isRequired := p.pins[waiter.hash]
		return isRequired
	})
	if index < 0 {
		index = max(slices.IndexFunc(q.waiters, func(waiter validationWaiter) bool { return waiter.route == routeBroadcast }), 0)
	}
	close(q.waiters[index].started)
	q.waiters = slices.Delete(q.waiters, index, index+1)
}
