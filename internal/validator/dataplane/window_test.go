package dataplane

import (
	"slices"
	"testing"
	"time"
)

const testRate, testCharge = 1e6, 100_000

func newTestWindow(validatorCount int) *window {
	e := newTestEnvironment(validatorCount, 1)
	w := newWindow(e, newCapacity(e))
	w.setRate(testRate)
	return w
}

func (w *window) sendTestBatch(hashPrefix uint64) (job *BuildBatch, requestsAcknowledgment bool) {
	job = new(BuildBatch)
	f, requestsAcknowledgment := w.openFlight(job, testCharge)
	w.startFlight(f, hashPrefix)
	w.recordAcknowledgment(w.self, []uint64{hashPrefix})
	return job, requestsAcknowledgment
}

// acknowledge lets validators 1 to count acknowledge hashPrefixes.
func (w *window) acknowledge(count int, hashPrefixes ...uint64) (delivered []uint64, lost []*BuildBatch) {
	wereInFlight := slices.DeleteFunc(slices.Clone(hashPrefixes), func(prefix uint64) bool { return w.byPrefix[prefix] == nil })
	for _, p := range w.current[1 : count+1] {
		lost = append(lost, w.recordAcknowledgment(p, hashPrefixes)...)
	}
	return slices.DeleteFunc(wereInFlight, func(prefix uint64) bool { return w.byPrefix[prefix] != nil }), lost
}

func TestWindowPacesAndBoundsTheFlightUntilAQuorumAcknowledges(t *testing.T) {
	w, count := newTestWindow(9), 0
	for ; w.getSendTime() != never; count++ {
		w.now = max(w.now, w.getSendTime())
		w.sendTestBatch(uint64(count))
	}
	if size := w.computeSize(); float64(count*testCharge) >= size+testCharge || w.now.Seconds() < size/testRate-0.15 {
		t.Fatalf("%d batches left within %v, expected %.0f bytes at %.0f a second", count, w.now, size, testRate)
	}
	// Repeated acknowledgments of exactly two thirds are no quorum.
	w.acknowledge(5, 0)
	if delivered, _ := w.acknowledge(5, 0); len(delivered) > 0 || w.getSendTime() != never {
		t.Fatal("two thirds of stake released a batch")
	}
	if delivered, _ := w.acknowledge(6, 0); !slices.Equal(delivered, []uint64{0}) || w.getSendTime() == never {
		t.Fatalf("a quorum released the batches %v, expected batch 0 and an open window", delivered)
	}
}

func TestSilenceStopsTheWindowAndLostBatchesAreSentAgain(t *testing.T) {
	w := newTestWindow(9)
	w.sendTestBatch(1)
	lostJob, _ := w.sendTestBatch(2)
	for w.now < 2*lossTimeout {
		w.now += busyMaintenanceInterval
		w.probeOverdueBatches(1)
	}
	probes, _ := takeMessages[*Probe](w.environment)
	if w.getSendTime() != never || len(probes) == 0 || len(probes) > int(2*lossTimeout/probeInterval) || !slices.Equal(probes[0].HashPrefixes, []uint64{1, 2}) {
		t.Fatalf("the send time is %v after %d probes, expected a closed window and probes of both batches", w.getSendTime(), len(probes))
	}
	delivered, lost := w.acknowledge(6, 1)
	if !slices.Equal(delivered, []uint64{1}) || !slices.Equal(lost, []*BuildBatch{lostJob}) || w.getSendTime() > w.now {
		t.Errorf("the answers delivered %v and lost %d batches, expected one each and an open window", delivered, len(lost))
	}
	requireNear(t, "the capacity after a partition", w.capacity.getRate(), minExcessLoad)
}

func TestOutboundIsolatedValidatorKnowsItWithinTwoRoundsAtAnySize(t *testing.T) {
	for _, validatorCount := range []int{7, 2000} {
		for _, isHalted := range []bool{false, true} {
			w := newTestWindow(validatorCount)
			w.sendTestBatch(1)
			for w.now < 2*testRoundInterval {
				if w.now += busyMaintenanceInterval; !isHalted && w.now%testRoundInterval == 0 {
					w.applyTestBlock(1)
				}
				// Validators that share its fault answer.
				w.acknowledge(validatorCount/3-1, 1)
				w.probeOverdueBatches(1)
			}
			if w.isOutboundIsolated() == isHalted {
				t.Errorf("among %d validators with isHalted %t, isOutboundIsolated is %t", validatorCount, isHalted, w.isOutboundIsolated())
			}
		}
	}
}

func TestAcknowledgmentRequestsAreSpacedByTheValidatorCount(t *testing.T) {
	const validatorCount = 2000
	w, requestCount := newTestWindow(validatorCount), 0
	for prefix := range uint64(100) {
		w.now += 10 * time.Millisecond
		if _, isRequested := w.sendTestBatch(prefix); isRequested {
			requestCount++
		}
	}
	if count := requestCount * validatorCount; count != 4000 {
		t.Errorf("one second of batches asked for %d acknowledgments, expected 4000", count)
	}
}

func TestAcknowledgerListsEachBatchTwiceAndOnlyOnRequest(t *testing.T) {
	a := &acknowledger{environment: newTestEnvironment(4, 1)}
	for prefix, isRequested := range []bool{false, true, false, true, true, false} {
		a.now += time.Second
		a.recordBatch(a.findPeer(1), uint64(prefix), isRequested)
	}
	messages, _ := takeMessages[*Acknowledgment](a.environment)
	expected := [][]uint64{{0, 1}, {0, 1, 2, 3}, {2, 3, 4}}
	if !slices.EqualFunc(messages, expected, func(m *Acknowledgment, prefixes []uint64) bool { return slices.Equal(m.HashPrefixes, prefixes) }) {
		t.Errorf("the acknowledgments are %v, expected %v", messages, expected)
	}
}

func TestProvenRateFollowsTheQuorumsQueueAndEndsWithItsEvidence(t *testing.T) {
	for name, test := range map[string]struct {
		queueDelay, age time.Duration
		hasOpenRequest  bool
		expected        float64
	}{
		"no queue":              {expected: fastGain * testRate},
		"half of the target":    {queueDelay: queueTarget / 2, expected: testRate},
		"the target":            {queueDelay: queueTarget},
		"an old sample":         {age: quorumDelayLifetime + time.Millisecond},
		"an unanswered request": {age: initialBaseDelay + queueTarget, hasOpenRequest: true},
	} {
		w := newTestWindow(9)
		w.sendTestBatch(1)
		w.byPrefix[1].senderRate, w.now = testRate, w.now+initialBaseDelay+test.queueDelay
		if w.acknowledge(6, 1); test.hasOpenRequest {
			w.sendTestBatch(2)
		}
		w.applyTestBlock(1)
		w.now += test.age
		if rate := w.computeProvenRate(); rate != test.expected {
			t.Errorf("%s gave a rate of %.0f, expected %.0f", name, rate, test.expected)
		}
	}
}

func TestLateBatchShowsAQueueOnlyIfNoLaterOneHasOvertakenIt(t *testing.T) {
	for _, isOvertaken := range []bool{false, true} {
		w := newTestWindow(9)
		// The first batch requests acknowledgments, and the last one does because the window is then busy.
		for prefix := range uint64(5) {
			w.now += busyMaintenanceInterval
			w.sendTestBatch(prefix)
			w.byPrefix[prefix].senderRate = testRate
		}
		if w.now += busyMaintenanceInterval; isOvertaken {
			w.acknowledge(6, 4)
		}
		w.now += w.capacity.getTargetDelay()
		if rate := w.computeProvenRate(); (rate > testRate) != isOvertaken {
			t.Errorf("with isOvertaken %t, the proven rate is %.0f while batch 0 is unacknowledged", isOvertaken, rate)
		}
		w.acknowledge(6, 0)
		if _, severity := w.capacity.computeSeverities(); (severity < 1) != isOvertaken {
			t.Errorf("with isOvertaken %t, the late acknowledgments gave a severity of %.2f", isOvertaken, severity)
		}
	}
}
