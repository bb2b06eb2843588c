package dataplane

import (
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const testRepairTime = time.Second

// newSampledBatch returns a batch of validator 1 that is listed on trust from listableTime.
func newSampledBatch(a *availability, listableTime time.Duration) *heldBatch {
	held := &heldBatch{sender: a.findPeer(1), generation: new(generation), arrivalTime: a.now}
	a.addBatch(held, listableTime, 0)
	return held
}

// runSamples lets the validators below holderCount answer that they hold the batch, and the others below answerCount that they do not.
func runSamples(a *availability, held *heldBatch, duration time.Duration, holderCount, answerCount protocol.ValidatorID) {
	for end := a.now + duration; a.now < end; a.now += busyMaintenanceInterval {
		if a.chain.isBlockOverdue(a.now) {
			a.requireConfirmation(held)
		}
		a.sampleBatches([]*heldBatch{held}, testRepairTime)
		queries, recipients := takeMessages[*AvailabilityQuery](a.environment)
		for index, query := range queries {
			reply := &AvailabilityReply{Nonce: query.Nonce}
			if recipients[index] < holderCount {
				reply.Held.Add(0)
			}
			if recipients[index] < answerCount {
				a.recordReply(a.findPeer(recipients[index]), reply)
			}
		}
	}
}

func TestSamplesSeparateAQuorumsBatchFromAMinoritys(t *testing.T) {
	const trialCount = 300
	for _, c := range []struct {
		name                   string
		holderCount            protocol.ValidatorID
		isTrusted              bool
		duration               time.Duration
		minPercent, maxPercent int
	}{
		{"all hold a trusted batch", 100, true, time.Second, 100, 100},
		{"30% deny a trusted batch", 70, true, time.Second, 90, 100},
		{"30% claim a trusted batch", 30, true, time.Second, 0, 6},
		{"all hold it", 100, false, 250 * time.Millisecond, 100, 100},
		{"30% claim it", 30, false, 2 * time.Second, 0, 2},
		{"60% hold it, before a repair", 60, false, 3 * testRepairTime / 4, 0, 25},
		{"30% deny it, after a repair time", 70, false, 5 * testRepairTime / 2, 95, 100},
	} {
		a, listedCount := &availability{environment: newTestEnvironment(100, 1)}, 0
		for range trialCount {
			a.applyTestBlock(1)
			held := newSampledBatch(a, never)
			if c.isTrusted {
				held = newSampledBatch(a, a.now)
			}
			if runSamples(a, held, c.duration, c.holderCount, 100); a.isListable(a.now, held) {
				listedCount++
			}
		}
		if percent := 100 * listedCount / trialCount; percent < c.minPercent || percent > c.maxPercent {
			t.Errorf("%s: %d%% of the batches are listable, expected %d to %d", c.name, percent, c.minPercent, c.maxPercent)
		}
	}
}

func TestUnaskedAndRepeatedRepliesConfirmNothing(t *testing.T) {
	a := &availability{environment: newTestEnvironment(100, 1)}
	held := newSampledBatch(a, never)
	a.sampleBatches([]*heldBatch{held}, testRepairTime)
	queries, _ := takeMessages[*AvailabilityQuery](a.environment)
	for _, p := range a.current {
		for range minAnswerCount {
			a.recordReply(p, &AvailabilityReply{Nonce: queries[0].Nonce, Held: [32]byte{1}})
		}
	}
	if held.answerCount != 1 || a.isListable(a.now, held) {
		t.Errorf("%d answers count, expected 1", held.answerCount)
	}
}

func TestOverdueBlockListsNoBatchOfOneSideOfAPartition(t *testing.T) {
	for reachableCount, expected := range map[protocol.ValidatorID]bool{55: false, 100: true} {
		a := &availability{environment: newTestEnvironment(100, 1)}
		held := newSampledBatch(a, 0)
		if runSamples(a, held, 15*time.Second, 100, reachableCount); a.isListable(a.now, held) != expected {
			t.Errorf("while %d%% of stake answers, isListable is not %t", reachableCount, expected)
		}
	}
}

func TestConfirmedBatchIsUnlistedOnceTheOthersDropIt(t *testing.T) {
	a := &availability{environment: newTestEnvironment(100, 1)}
	held := newSampledBatch(a, never)
	runSamples(a, held, 250*time.Millisecond, 100, 100)
	wasListable := a.isListable(a.now, held)
	if runSamples(a, held, testRoundInterval, 0, 100); !wasListable || a.isListable(a.now, held) {
		t.Error("expected the batch to be listable only at first")
	}
}

func TestUnconfirmedBatchIsAbandonedUnlessTheLedgerIsHalted(t *testing.T) {
	for _, isHalted := range []bool{false, true} {
		c := newTestCore(8, 2)
		c.runMaintenance(2*testRoundInterval, isHalted, nil)
		held := c.holdTestBatch(2)
		held.answerCount = minAnswerCount
		if c.runMaintenance(time.Minute, isHalted, nil); held.isHeld() != isHalted {
			t.Errorf("with isHalted %t, isHeld is %t", isHalted, held.isHeld())
		}
	}
}

func TestBatchOfAPenalizedSenderIsDeniedAndALaggingValidatorAbstains(t *testing.T) {
	c := newTestCore(8, 2)
	kept, evicted := c.holdTestBatch(2), c.holdTestBatch(4)
	c.limits.penalizeOverrun(evicted.sender)
	c.maintainBatches()
	query := &AvailabilityQuery{HashPrefixes: []uint64{GetHashPrefix(kept.hash), GetHashPrefix(evicted.hash)}}
	c.handleMessage(6, query)
	c.subscriptions.updateLag(laggingBlockCount)
	c.handleMessage(6, query)
	if replies, _ := takeMessages[*AvailabilityReply](c.environment); len(replies) != 1 || !replies[0].Held.Has(0) || replies[0].Held.Has(1) {
		t.Errorf("the replies are %v, expected one with only the first batch", replies)
	}
}

func TestHighLoadConfirmsABatchWithOneSampleEvenOnAContendedCPU(t *testing.T) {
	for arrivedBytes, isExpected := range map[int]bool{maxBatchBytes: false, 4 << 20: true} {
		a := &availability{environment: newTestEnvironment(100, 1)}
		for !a.contention.IsContended() {
			a.recordTimerDelay(slowdownUnit)
		}
		a.now += slowQueryInterval
		a.addBatch(&heldBatch{byteCount: arrivedBytes}, never, 0)
		held := newSampledBatch(a, never)
		if runSamples(a, held, busyMaintenanceInterval, 100, 100); held.isConfirmed() != isExpected {
			t.Errorf("after %d bytes of batches, one sample has %d answers, expected isConfirmed to be %t", arrivedBytes, held.answerCount, isExpected)
		}
	}
}

func TestUrgentSamplesDoNotFloodTheValidatorWithTheMostStake(t *testing.T) {
	const validatorCount, stakeFactor = 2000, 15
	a := &availability{environment: newTestEnvironment(validatorCount, 1)}
	a.maxStake *= stakeFactor
	queryCount := 0
	for range time.Second / busyMaintenanceInterval {
		a.now += busyMaintenanceInterval
		a.addBatch(&heldBatch{byteCount: 4 << 20}, never, 0)
		a.sampleBatches([]*heldBatch{newSampledBatch(a, never)}, testRepairTime)
		queries, _ := takeMessages[*AvailabilityQuery](a.environment)
		queryCount += len(queries)
	}
	if count, limit := queryCount*stakeFactor, int(time.Second/minQueryGap); count > limit || count < limit/2 {
		t.Errorf("a validator with %d times the mean stake gets %d queries a second, expected almost %d", stakeFactor, count, limit)
	}
}

func TestBatchOfAPenalizedSenderNeedsTwiceTheAnswers(t *testing.T) {
	a := &availability{environment: newTestEnvironment(100, 1)}
	a.penalizeSender(a.findPeer(1))
	held := newSampledBatch(a, a.now)
	for !a.isListable(a.now, held) && a.now < testRepairTime {
		runSamples(a, held, busyMaintenanceInterval, 100, 100)
	}
	if !a.isListable(a.now, held) || held.answerCount != 2*minAnswerCount {
		t.Errorf("it is listable from %v with %d answers, expected %d", held.listableTime, held.answerCount, 2*minAnswerCount)
	}
}

// One false answer gives a batch a majority, and each offer adds a holder.
func TestBatchOfAPenalizedSenderIsNotOffered(t *testing.T) {
	for _, isPenalized := range []bool{false, true} {
		a := &availability{environment: newTestEnvironment(100, 1)}
		held := newSampledBatch(a, never)
		if isPenalized {
			a.penalizeSender(held.sender)
		}
		held.answers, held.answerCount = 0b11, 2
		a.sampleBatches([]*heldBatch{held}, testRepairTime)
		queries, recipients := takeMessages[*AvailabilityQuery](a.environment)
		if offered := a.recordReply(a.findPeer(recipients[0]), &AvailabilityReply{Nonce: queries[0].Nonce}); (offered == nil) != isPenalized {
			t.Errorf("isPenalized is %t, and the batch to offer is %v", isPenalized, offered)
		}
	}
}
