package dataplane

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestBatchQueueServesAQuietFirmBeforeABacklog(t *testing.T) {
	q := newBatchQueue(newTestEnvironment(4, 1))
	for fingerprint := range uint64(1000) {
		q.pushSubmission(newTestTransaction(fingerprint, 1, 1000))
	}
	quiet := newTestTransaction(1000, 2, 1000)
	q.pushSubmission(quiet)
	q.pushSubmission(quiet)
	transactions, byteCount := q.cutBatch(minBatchBytes)
	isQuiet := func(queued QueuedTransaction) bool { return queued.Transaction == quiet }
	if !slices.ContainsFunc(transactions, isQuiet) || byteCount > minBatchBytes || byteCount+q.getByteCount() != 1001*1000 {
		t.Errorf("the batch has %d bytes and %d remain, expected the quiet firm's transaction in it once", byteCount, q.getByteCount())
	}
}

func TestBatchQueueDropsLateForwardsAndKeepsSubmissions(t *testing.T) {
	q := newBatchQueue(newTestEnvironment(4, 1))
	forwarded, both, expiring := newTestTransaction(1, 1, 10), newTestTransaction(2, 1, 10), newTestTransaction(3, 2, 10)
	expiring.Expiry = 0
	q.pushForward(forwarded, q.findPeer(1))
	q.pushForward(both, q.findPeer(1))
	q.pushSubmission(both)
	q.pushSubmission(expiring)
	expired := q.dropExpired(time.Second)
	if !slices.Equal(expired, []*Transaction{expiring}) || q.hasTransaction(1) || !q.hasTransaction(2) || q.hasForwards() {
		t.Errorf("%d expired and %d bytes remain, expected only the unexpired submission to remain", len(expired), q.getByteCount())
	}
}

func TestAdmissionRefusesOnlyTheFirmWithABacklogAndNotDuringAHalt(t *testing.T) {
	const rate = 100_000
	q := newBatchQueue(newTestEnvironment(4, 1))
	for fingerprint := range uint64(10) {
		q.pushSubmission(newTestTransaction(fingerprint, 1, rate))
	}
	check := func(key flowKey) error { return q.checkAdmission(2*maxQueueWait, key, ErrFirmQuota) }
	q.updateLimit(rate, false)
	if err := check(flowKey{firm: 1}); !errors.Is(err, ErrFirmQuota) {
		t.Errorf("a backlog of 10 s gave %v, expected ErrFirmQuota", err)
	}
	if err := errors.Join(check(flowKey{firm: 2}), check(flowKey{firm: 1, isOperation: true})); err != nil {
		t.Errorf("another flow was refused: %v", err)
	}
	if q.updateLimit(rate, true); check(flowKey{firm: 1}) != nil {
		t.Error("a transaction was refused during a halt")
	}
}

func TestDeferralsReleasesEachFirmsOldestWithinItsRoom(t *testing.T) {
	h := newDeferrals()
	for fingerprint := range uint64(8) {
		h.deferTransaction(0, newTestTransaction(fingerprint, protocol.FirmID(fingerprint%2), 10))
	}
	h.removeTransaction(1)
	released := h.release(func(firm protocol.FirmID) (int, time.Duration) { return 20 * int(firm), 0 })
	if len(released) != 2 || released[0].Fingerprint != 3 || released[1].Fingerprint != 5 || h.getByteCount() != 50 {
		t.Errorf("%d were released and %d bytes remain, expected transactions 3 and 5, and 50 bytes", len(released), h.getByteCount())
	}
}

func TestReplayOfAHaltKeepsItsOrderAndEndsInTime(t *testing.T) {
	const halt, delay = 30 * time.Second, time.Second
	e := newTestEnvironment(4, 1)
	e.now = halt
	e.applyTestBlock(1)
	for elapsed, expected := range map[time.Duration]time.Duration{delay / 2: distantPast, delay + time.Second: 6 * time.Second} {
		if actual := e.chain.computeReplayTime(halt+elapsed, delay); actual != expected {
			t.Errorf("%v after the halt the replay is at %v, expected %v", elapsed, actual, expected)
		}
	}
	for range 3 {
		e.now += testRoundInterval + time.Millisecond
		e.applyTestBlock(1)
	}
	if actual := e.chain.computeReplayTime(e.now, delay); actual != e.now {
		t.Errorf("the replay is at %v, expected it to have ended", actual)
	}
}
