package mempool

import (
	"runtime"

	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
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

// ListReceivedItems returns the signatures that receiver would verify for a broadcast of bodies by p.
func (p *Pool) ListReceivedItems(receiver *Pool, bodies []*protocol.Transaction) ([]signature.Item, error) {
	_, codeword, err := p.encodeBatch(&dataplane.BuildBatch{Parity: dataplane.Parity{DeliveryRatio: 1}}, bodies)
	if err != nil {
		return nil, err
	}
	checked, err := receiver.checkBatch(&dataplane.ValidateBatch{Codeword: codeword, HashPrefix: codeword.HashPrefix})
	if err != nil {
		return nil, err
	}
	return receiver.appendUnverifiedItems(nil, checked), nil
}
