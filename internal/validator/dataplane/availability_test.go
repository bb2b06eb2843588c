package dataplane

import (
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// newSampledBatch returns a batch of validator 1 that is listed on trust from listableTime.
func newSampledBatch(a *availability, listableTime time.Duration) *heldBatch {
	held := &heldBatch{sender: a.findPeer(1), generation: new(generation), byteCount: minUrgentBytes, arrivalTime: a.now}
	a.addBatch(held, listableTime, 0)
	return held
}

// runSamples lets the validators below holderCount answer that they hold the batch, and the others that they do not.
func runSamples(a *availability, held *heldBatch, duration time.Duration, holderCount protocol.ValidatorID) {
	for end := a.now + duration; a.now < end; a.now += busyMaintenanceInterval {
		a.sample([]*heldBatch{held})
		queries, recipients := takeMessages[*AvailabilityQuery](a.environment)
		for index, query := range queries {
			reply := &AvailabilityReply{Nonce: query.Nonce}
			if recipients[index] < holderCount {
				reply.Held.Add(0)
			}
			a.recordReply(a.findPeer(recipients[index]), reply)
		}
	}
}

func TestSamplesSeparateAQuorumsBatchFromAMinoritys(t *testing.T) {
	const trialCount = 300
	for _, c := range []struct {
		name                 string
		holderCount          protocol.ValidatorID
		isDistrusted         bool
		minListed, maxListed int
	}{
		{"all hold it", 100, false, trialCount, trialCount},
		{"30% deny it", 70, false, trialCount * 97 / 100, trialCount},
		{"30% claim it", 30, false, 0, trialCount * 6 / 100},
		{"30% claim that of a distrusted sender", 30, true, 0, trialCount * 2 / 100},
	} {
		a, listedCount := &availability{environment: newTestEnvironment(100, 1)}, 0
		for range trialCount {
			if c.isDistrusted {
				a.distrustSender(a.findPeer(1))
			}
			held := newSampledBatch(a, a.now)
			if runSamples(a, held, time.Second, c.holderCount); a.isListable(a.now, held) {
				listedCount++
			}
		}
		if listedCount < c.minListed || listedCount > c.maxListed {
			t.Errorf("%s: %d of %d batches are listable, expected %d to %d", c.name, listedCount, trialCount, c.minListed, c.maxListed)
		}
	}
}

func TestUnaskedAndRepeatedRepliesConfirmNothing(t *testing.T) {
	a := &availability{environment: newTestEnvironment(100, 1)}
	held := newSampledBatch(a, never)
	a.sample([]*heldBatch{held})
	queries, _ := takeMessages[*AvailabilityQuery](a.environment)
	for _, p := range a.current {
		for range decisiveScore {
			a.recordReply(p, &AvailabilityReply{Nonce: queries[0].Nonce, Held: [32]byte{1}})
		}
	}
	if held.score != 1 || a.isListable(a.now, held) {
		t.Errorf("the score is %v, expected 1", held.score)
	}
}

func TestDisputeWithholdsABatchOnlyAroundALateRound(t *testing.T) {
	a := &availability{environment: newTestEnvironment(4, 1)}
	held := newSampledBatch(a, 0)
	if a.disputeBatch(held); !a.isListable(a.now, held) {
		t.Error("a dispute withheld a batch while rounds are steady")
	}
	a.now += time.Minute
	a.disputeBatch(held)
	if a.applyTestBlock(1); a.isListable(a.now, held) || !a.isListable(a.now+disputeLifetime, held) {
		t.Error("after a late round, expected the dispute to withhold the batch for its lifetime")
	}
}

func TestUnconfirmedBatchIsAbandonedUnlessTheLedgerIsHalted(t *testing.T) {
	a := &availability{environment: newTestEnvironment(100, 1)}
	held := newSampledBatch(a, 0)
	for range 3 {
		runSamples(a, held, testRoundInterval, 0)
		a.applyTestBlock(1)
	}
	if !a.isAbandoned(held) {
		t.Error("a refuted batch is kept")
	}
	if a.now += time.Minute; a.isAbandoned(held) {
		t.Error("a batch is abandoned during a halt")
	}
}

func TestReopenedVerdictDropsABatchThatNoQuorumHolds(t *testing.T) {
	const trialCount = 300
	for _, c := range []struct {
		name                 string
		holderCount          protocol.ValidatorID
		denialWeight         float64
		minListed, maxListed int
	}{
		{"a final verdict", 0, 1, trialCount, trialCount},
		{"30% deny it", 70, suspectDenialWeight, trialCount * 90 / 100, trialCount},
		{"45% hold or claim it", 45, suspectDenialWeight, 0, trialCount * 10 / 100},
		{"5% lack it", 95, strictDenialWeight, trialCount * 95 / 100, trialCount},
		{"65% hold or claim it", 65, strictDenialWeight, 0, trialCount * 25 / 100},
	} {
		a, listedCount := &availability{environment: newTestEnvironment(100, 1)}, 0
		for range trialCount {
			held := newSampledBatch(a, a.now)
			a.confirmBatch(held)
			if a.reopenVerdict(held, c.denialWeight); !a.isListable(a.now, held) {
				t.Fatalf("%s: the batch is not listable before any denial", c.name)
			}
			if runSamples(a, held, testRoundInterval, c.holderCount); a.isListable(a.now, held) {
				listedCount++
			}
		}
		if listedCount < c.minListed || listedCount > c.maxListed {
			t.Errorf("%s: %d of %d batches are listable, expected %d to %d", c.name, listedCount, trialCount, c.minListed, c.maxListed)
		}
	}
}

func TestOnlyOthersLongListableBatchesAreReopened(t *testing.T) {
	a := &availability{environment: newTestEnvironment(4, 1)}
	old, own, recent, unconfirmed := newSampledBatch(a, 0), newSampledBatch(a, 0), newSampledBatch(a, time.Second), newSampledBatch(a, never)
	own.broadcastTime, a.now = 1, lossTimeout+1
	if a.reopenVerdicts([]*heldBatch{old, own, recent, unconfirmed}); !old.isReopened() || own.isReopened() || recent.isReopened() || unconfirmed.isReopened() {
		t.Errorf("denials weigh %v, %v, %v and %v, expected only the first above 1", old.denialWeight, own.denialWeight, recent.denialWeight, unconfirmed.denialWeight)
	}
}

func TestRejectedBatchIsDeniedAndALaggingValidatorAbstains(t *testing.T) {
	c := newTestCore(8, 2)
	kept, rejected := c.holdTestBatch(2), c.holdTestBatch(4)
	c.availability.rejectBatch(rejected)
	query := &AvailabilityQuery{HashPrefixes: []uint64{GetHashPrefix(kept.hash), GetHashPrefix(rejected.hash)}}
	c.handleMessage(6, query)
	c.subscriptions.updateLag(laggingBlockCount)
	c.handleMessage(6, query)
	if replies, _ := takeMessages[*AvailabilityReply](c.environment); len(replies) != 1 || !replies[0].Held.Has(0) || replies[0].Held.Has(1) {
		t.Errorf("the replies are %v, expected one with only the first batch", replies)
	}
}
