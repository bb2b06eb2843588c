package dataplane

import (
	"errors"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestHaltedValidatorAcceptsOneLimitForAllFirms(t *testing.T) {
	const firmCount, transactionBytes = 4, 60_000
	c := newTestCore(firmCount, 1)
	c.runMaintenance(10*time.Second, true, nil)
	acceptedCount := 0
	for firm := range protocol.FirmID(firmCount) {
		firstCount, err := acceptedCount, c.CheckAdmission(c.now, firm, false)
		for ; err == nil; err = c.CheckAdmission(c.now, firm, false) {
			acceptedCount++
			c.handleSubmission(newTestTransaction(uint64(acceptedCount), firm, transactionBytes))
		}
		if byteCount := (acceptedCount - firstCount) * transactionBytes; byteCount < maxQueuedBytes/4/firmCount {
			t.Errorf("firm %d was refused after %d bytes, expected its reserve", firm, byteCount)
		}
		var delayer interface{ RetryDelay() time.Duration }
		if !errors.As(err, &delayer) {
			t.Errorf("the refusal %v has no retry delay", err)
		}
	}
	if byteCount := acceptedCount * transactionBytes; byteCount > maxQueuedBytes {
		t.Errorf("%d bytes were accepted, expected at most %d", byteCount, maxQueuedBytes)
	}
}

func TestDeferredTransactionsCountInAdmission(t *testing.T) {
	c := newTestCore(8, 2)
	var fingerprint uint64
	c.runMaintenance(maxDeferral-time.Second, false, func() {
		c.stateFirmBacklog(2)
		for range 4 {
			if fingerprint++; c.CheckAdmission(c.now, 1, false) == nil {
				c.handleSubmission(newTestTransaction(fingerprint, 1, maxBatchBytes))
			}
		}
	})
	if c.CheckAdmission(c.now, 1, false) == nil || c.queue.getByteCount() > 0 {
		t.Errorf("%d bytes are deferred and %d queued, expected a refusal for the deferred ones", c.deferred.getByteCount(), c.queue.getByteCount())
	}
}

func TestDipOfABacklogAdmitsNoMoreThanItsLimit(t *testing.T) {
	c := newTestCore(8, 2)
	var fingerprint uint64
	fillQueue := func() int {
		for ; c.CheckAdmission(c.now, 0, false) == nil; fingerprint++ {
			c.queue.pushSubmission(newTestTransaction(1+fingerprint, 0, maxBatchBytes))
		}
		return c.queue.getByteCount()
	}
	fillQueue()
	c.runMaintenance(2*maxQueueWait, false, nil)
	fillQueue()
	c.queue.cutBatch(c.queue.getTransfers(), maxQueuedBytes, divertNothing)
	if byteCount, limit := fillQueue(), int(c.admission.byteLimit)+maxBatchBytes; byteCount > limit {
		t.Errorf("%d bytes were accepted, expected at most %d", byteCount, limit)
	}
}
