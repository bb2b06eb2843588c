package connector

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/connector/finality"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/memory"
	"github.com/dovetail-clearing/dovetail/internal/firm/h2server"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func (c *call) waitForOutcomes(payments []*payment, wait time.Duration) []finality.Outcome {
	ctx, cancel := c.newContext(wait)
	defer cancel()
	outcomes := make([]finality.Outcome, len(payments))
	for index, started := range payments {
		select {
		case <-started.done:
		case <-ctx.Done():
		}
		outcomes[index] = started.getOutcome()
	}
	return outcomes
}

// encodeFunc returns the response for an outcome. It must not use the request, and may read the ledger only for a
// conflict or for insufficient funds, because any other outcome arrives on a goroutine that many payments share.
type encodeFunc func(finality.Outcome) (status int, mediaType string, body []byte)

// waiter is a request that waits for a payment without a goroutine.
type waiter struct {
	// respond is nil once it was called.
	respond atomic.Pointer[func()]
	timer   *time.Timer
}

func (w *waiter) wake() {
	if respond := w.respond.Swap(nil); respond != nil {
		(*respond)()
	}
}

// respondAfterOutcome answers call once awaited has its outcome, or after wait. Tens of thousands of requests wait for
// each block, so over HTTP/2 it returns at once, and keeps only what the response needs.
func (c *Connector) respondAfterOutcome(call *call, awaited *payment, wait time.Duration, encode encodeFunc) {
	finish := h2server.Detach(call.writer.ResponseWriter)
	if finish == nil {
		call.writeBody(encode(call.waitForOutcomes([]*payment{awaited}, wait)[0]))
		return
	}
	detached := call.detach()
	write := func(status int, mediaType string, body []byte) {
		detached.writeBody(status, mediaType, body)
		detached.memory.Release()
		finish()
	}
	respond := func() {
		result := awaited.getOutcome()
		if result.Result == protocol.ResultInsufficientFunds {
			go func() { write(encode(result)) }()
		} else if status, mediaType, body := encode(result); len(body) > h2server.MaxBufferedBytes {
			go write(status, mediaType, body) // A caller that does not read must not delay the outcomes of others.
		} else {
			write(status, mediaType, body)
		}
	}
	added := new(waiter)
	added.respond.Store(&respond)
	if added.timer = time.AfterFunc(wait, added.wake); !c.payer.addWaiter(awaited, added) {
		added.timer.Stop()
		added.wake()
	}
}

// detach returns a call that has the writer, and the part of the memory that the response needs.
func (c *call) detach() *call {
	_ = c.memory.Resize(min(c.memory.ByteCount, 2*memory.OutcomeBytes))
	detached := &call{writer: c.writer, memory: c.memory, measurement: c.measurement}
	c.memory.ByteCount = 0
	return detached
}

// addWaiter returns false if awaited has its outcome.
func (p *payer) addWaiter(awaited *payment, added *waiter) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if awaited.isFinished {
		return false
	}
	if len(awaited.waiters) == cap(awaited.waiters) {
		awaited.waiters = slices.DeleteFunc(awaited.waiters, func(earlier *waiter) bool { return earlier.respond.Load() == nil })
	}
	awaited.waiters = append(awaited.waiters, added)
	return true
}
