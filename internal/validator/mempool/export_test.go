package mempool

import (
	"runtime"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// Submit is SubmitAll for one transaction.
func (p *Pool) Submit(body *protocol.Transaction) error {
	return p.SubmitAll([]*protocol.Transaction{body})[0]
}

// IsMutexAvailable reports whether the mutex is free, or soon released by another goroutine.
func (p *Pool) IsMutexAvailable() bool {
	const attemptCount = 1_000_000
	for range attemptCount {
		if p.mutex.TryLock() {
			p.mutex.Unlock()
			return true
		}
		runtime.Gosched()
	}
	return false
}
