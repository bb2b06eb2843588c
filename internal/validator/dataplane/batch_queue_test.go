package dataplane

import (
	"errors"
	"slices"
	"testing"
	"time"
)

func TestBatchQueueServesAQuietFirmBeforeABacklog(t *testing.T) {
	q := newBatchQueue(newTestEnvironment(4, 1))
	for fingerprint := range uint64(1000) {
		q.pushSubmission(newTestTransaction(fingerprint, 1, 1000))
	}
	quiet := newTestTransaction(1000, 2, 1000)
	q.pushSubmission(quiet)
	q.pushSubmission(quiet)
	transactions, byteCount := q.cutBatch(q.getTransfers(), minBatchBytes, divertNothing)
	isQuiet := func(queued QueuedTransaction) bool { return queued.Transaction == quiet }
	if !slices.ContainsFunc(transactions, isQuiet) || byteCount > minBatchBytes || byteCount+q.getByteCount() != 1001*1000 {
		t.Errorf("the batch has %d bytes and %d remain, expected the quiet firm's transaction in it once", byteCount, q.getByteCount())
	}
}

func TestBatchQueueDropsLateForwardsAndKeepsSubmissions(t *testing.T) {
	q := newBatchQueue(newTestEnvironment(4, 1))
	forwarded, both := newTestTransaction(1, 1, 10), newTestTransaction(2, 1, 10)
	q.pushForward(forwarded, q.findPeer(1))
	q.pushForward(both, q.findPeer(1))
	q.pushSubmission(both)
	q.now += 2 * time.Second
	q.dropLateForwards(time.Second)
	if q.hasTransaction(1) || !q.hasTransaction(2) || q.hasForwards() {
		t.Errorf("%d bytes remain, expected only the submission", q.getByteCount())
	}
}

func TestAdmissionRefusesOnlyTheFirmWithABacklogAndNotDuringAHalt(t *testing.T) {
	// The guarantee of each of firmCount firms is under the backlog.
	const rate, firmCount = 100_000, 8
	c := newTestCore(firmCount, 1)
	a, q := c.admission, c.queue
	for fingerprint := range uint64(10) {
		q.pushSubmission(newTestTransaction(fingerprint, 1, rate))
	}
	check := func(key flowKey) error { return a.checkTransfer(2*maxQueueWait, key.firm, ErrFirmQuota) }
	a.updateLimit(rate, false)
	if err := check(flowKey{firm: 1}); !errors.Is(err, ErrFirmQuota) {
		t.Errorf("a backlog of 10 s gave %v, expected ErrFirmQuota", err)
	}
	if err := errors.Join(check(flowKey{firm: 2}), c.CheckAdmission(2*maxQueueWait, 1, true)); err != nil {
		t.Errorf("another flow was refused: %v", err)
	}
	if a.updateLimit(rate, true); check(flowKey{firm: 1}) == nil {
		t.Error("the first moment of a halt ended the refusals of an overload")
	}
	c.now += 2*maxQueueWait + lossTimeout + 1
	if a.updateLimit(rate, true); check(flowKey{firm: 1}) != nil {
		t.Error("a transaction was refused during a halt")
	}
}

// The rate has collapsed under the flood of firm 1, so the transactions of firm 2 wait too.
func TestAdmissionOfAFirmWithinItsGuaranteeIgnoresTheRateAndAFlood(t *testing.T) {
	const transactionBytes = 1000
	for _, firmCount := range []int{4, 200} {
		a := newTestCore(firmCount, 1).admission
		q := a.queue
		for fingerprint := range uint64(1000) {
			q.pushSubmission(newTestTransaction(fingerprint, 1, 10*transactionBytes))
		}
		for fingerprint := uint64(1000); a.checkTransfer(time.Minute, 2, ErrFirmQuota) == nil; fingerprint++ {
			q.pushSubmission(newTestTransaction(fingerprint, 2, transactionBytes))
			a.updateLimit(0, false)
		}
		expected := max(int(minExcessLoad)/firmCount, maxBatchBytes)
		if byteCount := a.countFirmBytes(2); byteCount < expected || byteCount > expected+transactionBytes {
			t.Errorf("one of %d firms was refused at %d bytes, expected %d", firmCount, byteCount, expected)
		}
	}
}
