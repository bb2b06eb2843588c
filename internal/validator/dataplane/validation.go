package dataplane

import (
	"errors"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/fairqueue"
)

// Verdicts of BatchValidated, for use with errors.Is.
var (
	// ErrInvalidBatch reports a batch, or a manifest, that no valid block has.
	ErrInvalidBatch = errors.New("invalid batch")
	// ErrUnregisteredKeys reports a batch that an honest sender would not have built.
	ErrUnregisteredKeys = errors.New("most of the batch is signed by unregistered keys")
)

func isSenderFault(err error) bool {
	return errors.Is(err, ErrInvalidBatch) || errors.Is(err, ErrUnregisteredKeys)
}

// validationQueue holds the received batches that wait for a worker. Those that a proposal requires go first, and
// the senders of the others share the workers by weight.
type validationQueue struct {
	required []*ValidateBatch
	queue    fairqueue.Queue[*peer, *ValidateBatch]
}

func (v *validationQueue) push(now time.Duration, job *ValidateBatch, sender *peer, weight float64, byteCount int) {
	job.item = fairqueue.Item[*ValidateBatch]{Value: job, Cost: computeCharge(byteCount), EnqueueTime: now}
	v.queue.Push(sender, weight, &job.item)
}

func (v *validationQueue) pushRequired(job *ValidateBatch) {
	job.IsRequired, v.required = true, append(v.required, job)
}

// remove reports false for a job that is required or has started.
func (v *validationQueue) remove(job *ValidateBatch) bool {
	isQueued := job.item.IsQueued()
	v.queue.Remove(&job.item)
	return isQueued
}

// cancel reports false for a job that has started.
func (v *validationQueue) cancel(job *ValidateBatch) bool {
	index := slices.Index(v.required, job)
	if index >= 0 {
		v.required = slices.Delete(v.required, index, index+1)
	}
	return index >= 0 || v.remove(job)
}

func (v *validationQueue) expediteJob(job *ValidateBatch) {
	if v.remove(job) {
		v.pushRequired(job)
	}
}

// hasWaitedSince reports whether a batch of sender has been queued since before deadline.
func (v *validationQueue) hasWaitedSince(sender *peer, deadline time.Duration) bool {
	oldest := v.queue.GetFlow(sender).Peek()
	return oldest != nil && oldest.EnqueueTime < deadline
}

func (v *validationQueue) getLongestWait(now time.Duration) time.Duration {
	return now - min(v.queue.GetOldestTime(), now)
}

func (v *validationQueue) getByteCount() int { return v.queue.GetTotalCost() }

func (v *validationQueue) hasRequired() bool { return len(v.required) > 0 }

// pop returns nil if there is no job.
func (v *validationQueue) pop() (job *ValidateBatch) {
	if v.hasRequired() {
		job, v.required[0], v.required = v.required[0], nil, v.required[1:]
	} else if !v.queue.IsEmpty() {
		job = v.queue.Pop().Value
	}
	return job
}
