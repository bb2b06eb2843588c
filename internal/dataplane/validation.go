package dataplane

import (
	"errors"
	"time"
)

// maxValidationWait is the deadline of a batch that waits for a worker. By then a block has certified it, or
// its transactions were sent again.
const maxValidationWait = 8 * time.Second

// Verdicts of BatchValidated, for use with errors.Is.
var (
	// ErrInvalidBatch reports a batch, or a manifest, that no valid block has.
	ErrInvalidBatch = errors.New("invalid batch")
	// ErrUnregisteredKeys reports a batch that an honest batcher would not have built.
	ErrUnregisteredKeys = errors.New("most of the batch is signed by unregistered keys")
)

// validationJob is the Core's part of a ValidateBatch. Exactly one of assembly and pull is set.
type validationJob struct {
	assembly *assembly
	pull     *pull
	item     fairItem[*ValidateBatch]
}

// validation holds the received batches that wait for a worker.
type validation struct {
	required []*ValidateBatch
	// queue is divided among the firms that sent the batches.
	queue fairQueue[*ValidateBatch]
}

func (c *Core) enqueueAssembly(a *assembly) {
	a.state, a.job = stateValidating, &ValidateBatch{Codeword: a.codeword, HashPrefix: a.HashPrefix, validationJob: validationJob{assembly: a}}
	c.enqueueValidation(a.job, a.source, a.Length)
	if c.pulls.requiredPrefixCounts[a.HashPrefix] > 0 {
		c.expediteValidation(a.job)
	}
}

func (c *Core) enqueueValidation(job *ValidateBatch, from source, byteCount int) {
	job.item = fairItem[*ValidateBatch]{value: job, cost: computeCharge(byteCount), enqueueTime: c.now}
	c.validation.queue.push(uint32(from.firm.id), c.computeSourceWeight(from.firm, from.isElected), &job.item)
}

// expediteValidation moves a job that a proposal requires ahead of the others, unless it has started.
func (c *Core) expediteValidation(job *ValidateBatch) {
	if job.item.isQueued() {
		c.validation.queue.remove(&job.item)
		job.IsRequired, c.validation.required = true, append(c.validation.required, job)
	}
}

// expireValidation removes a job that has waited past its deadline, and reports that.
func (c *Core) expireValidation(job *ValidateBatch) bool {
	if !job.item.isQueued() || c.now-job.item.enqueueTime < maxValidationWait {
		return false
	}
	c.validation.queue.remove(&job.item)
	return true
}

func (c *Core) startRequiredValidation() bool {
	v := &c.validation
	if len(v.required) == 0 {
		return false
	}
	c.emit(v.required[0])
	v.required[0], v.required = nil, v.required[1:]
	return true
}

func (c *Core) startQueuedValidation() bool {
	if c.validation.queue.isEmpty() {
		return false
	}
	c.emit(c.validation.queue.pop().value)
	return true
}

func isSenderFault(err error) bool {
	return errors.Is(err, ErrInvalidBatch) || errors.Is(err, ErrUnregisteredKeys)
}

func (c *Core) handleValidatedBatch(event BatchValidated) {
	c.busyWorkerCount--
	if isSenderFault(event.Err) {
		c.counters.InvalidBatches++
	}
	a := event.Job.assembly
	if a == nil {
		c.finishPull(event)
		return
	}
	if event.Err != nil {
		c.finishAssembly(a, stateFailed)
		if isSenderFault(event.Err) {
			c.penalizePeer(a.peer, &a.peer.broadcastPenalty, event.Err)
		}
		return
	}
	c.finishAssembly(a, stateComplete)
	c.counters.DecodedBatches++
	c.insertBatch(event.Batch, a.source, event.HasNewTransfer && !a.isFlood)
	c.acknowledgeBatch(a.peer, event.Batch)
}
