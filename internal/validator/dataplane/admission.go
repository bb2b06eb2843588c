package dataplane

import (
	"errors"
	"fmt"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// A validator accepts what its rate sends in maxQueueWait, and at most maxQueuedBytes. Each firm has its weight's part
	// of the last reservedQueueBytes.
	maxQueueWait, maxQueuedBytes = time.Second, 64 << 20
	reservedQueueBytes           = maxQueuedBytes / 4
	// maxOperationBytes of each firm may wait.
	maxOperationBytes = 1 << 20
	// After a halt, the accepted backlog starts at haltLimitFactor times the actual one, and falls by
	// haltLimitDecay of each byte that leaves. So the usual load is accepted while the backlog drains.
	haltLimitFactor, haltLimitDecay = 2, 0.25
)

// Retryable refusals, for use with errors.Is.
var (
	// ErrFirmQuota reports that one firm's backlog is over its share, while other firms are served.
	ErrFirmQuota = errors.New("firm is over its quota")
	// ErrOverloaded reports that the validator holds as many unbatched transactions as it can soon deliver.
	ErrOverloaded = errors.New("validator is overloaded")
)

// admission bounds the unsent transactions, whether they are queued or deferred.
type admission struct {
	*environment
	queue    *batchQueue
	deferred *deferrals
	// byteLimit is the backlog that is accepted, of which haltLimit is due to a halt. otherWeight is the
	// total weight of the queued flows of other firms.
	byteLimit, haltLimit, otherWeight float64
	// limitEnds has until when byteLimit applies to each firm.
	limitEnds table[protocol.FirmID, time.Duration]
	// overloadTime is that of the latest refusal outside a halt.
	overloadTime time.Duration
	isHalted     bool
}

func (a *admission) countUnsentBytes() int { return a.queue.getByteCount() + a.deferred.getByteCount() }

func (a *admission) countFirmBytes(firm protocol.FirmID) int {
	return a.queue.getFlow(firm, false).GetTotalCost() + a.deferred.getFirmByteCount(firm)
}

// updateLimit takes the rate at which the queue is sent. During a halt nothing is sent and refusals only cause
// retries, so the backlog waits here. An overload delays blocks itself, so its refusals go on until a halt has lasted for lossTimeout.
func (a *admission) updateLimit(bytesPerSecond float64, isHalted bool) {
	a.otherWeight, a.isHalted = 0, isHalted
	for flow := range a.queue.classes[classOtherFirms].ListBacklogged() {
		a.otherWeight += flow.GetWeight()
	}
	a.haltLimit, a.queue.departedBytes = max(a.haltLimit-haltLimitDecay*float64(a.queue.departedBytes), 0), 0
	if limit := haltLimitFactor * float64(a.countUnsentBytes()); isHalted && a.now-a.overloadTime > lossTimeout || limit < a.haltLimit {
		a.haltLimit = limit
	}
	a.byteLimit = bytesPerSecond*maxQueueWait.Seconds() + a.haltLimit
}

// checkTransfer returns a refusal with cause, or nil. A flood can lower the rate and so byteLimit, so neither
// affects a firm's guarantee: its weight's part of what the slowest supported link sends in maxQueueWait, and at least a batch.
func (a *admission) checkTransfer(now time.Duration, firm protocol.FirmID, cause error) error {
	weight, share := a.getFirmWeight(firm), float64(maxQueuedBytes)
	// The rate needs some time to follow a step in the load. The dip of a lasting backlog is no step, and waiting retries would fill the queue.
	limitEnd := a.limitEnds.obtain(firm)
	if now-maxQueueWait > min(a.queue.getFlow(firm, false).GetOldestTime(), a.deferred.queue.GetFlow(firm).GetOldestTime()) {
		*limitEnd = now + activityLifetime
	}
	if now < *limitEnd && float64(a.countUnsentBytes()) >= a.byteLimit {
		*limitEnd = now + activityLifetime
		fraction := a.queue.ownShare
		if classify(a.self, firm, false) == classOtherFirms {
			fraction = (1 - fraction) * weight / max(a.otherWeight, weight)
		}
		share = max(fraction*a.byteLimit, weight*minExcessLoad*maxQueueWait.Seconds(), maxBatchBytes)
	}
	if a.countUnsentBytes() >= maxQueuedBytes-reservedQueueBytes {
		share = min(share, weight*reservedQueueBytes)
	}
	err := checkShare(firm, a.countFirmBytes(firm), int(share), cause)
	if err != nil && !a.isHalted {
		a.overloadTime = now
	}
	return err
}

func checkShare(firm protocol.FirmID, waitingBytes, shareBytes int, cause error) error {
	if waitingBytes < shareBytes {
		return nil
	}
	return &refusalError{cause: cause, firm: firm, waitingBytes: waitingBytes, shareBytes: shareBytes}
}

func (a *admission) isRefusing() bool {
	return float64(a.countUnsentBytes()) >= min(a.byteLimit, maxQueuedBytes-reservedQueueBytes) && a.now-maxQueueWait > a.getOldestTime()
}

func (a *admission) getOldestTime() time.Duration {
	return min(a.queue.getOldestTime(), a.deferred.queue.GetOldestTime())
}

// CheckAdmission returns ErrFirmQuota or ErrOverloaded if a transaction of firm must be refused.
func (c *Core) CheckAdmission(now time.Duration, firm protocol.FirmID, isOperation bool) error {
	cause := ErrFirmQuota
	if c.chain.isBlockOverdue(now) || c.shares.hasForeignBacklog() {
		cause = ErrOverloaded
	}
	if isOperation {
		return checkShare(firm, c.queue.getFlow(firm, true).GetTotalCost(), maxOperationBytes, cause)
	}
	return c.admission.checkTransfer(now, firm, cause)
}

// refusalError formats its message only on demand, because an overloaded validator refuses often.
type refusalError struct {
	cause                    error
	firm                     protocol.FirmID
	waitingBytes, shareBytes int
}

func (e *refusalError) Error() string {
	return fmt.Sprintf("%v: %d bytes of firm %d wait for a batch here, and its share is %d", e.cause, e.waitingBytes, e.firm, e.shareBytes)
}

// RetryDelay is the time in which the queue sends what it accepts.
func (e *refusalError) RetryDelay() time.Duration { return maxQueueWait }

func (e *refusalError) Unwrap() error { return e.cause }
