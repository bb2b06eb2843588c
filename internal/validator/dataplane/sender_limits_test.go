package dataplane

import (
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
)

func newTestLimits() *senderLimits {

	return &senderLimits{environment: newTestEnvironment(120, 2)}
}

func TestSmallBatchesOfAFloodDoNotUseThoseOfItsSibling(t *testing.T) {
	const duration, step = 20 * time.Second, 10 * time.Millisecond
	l, floodCount := newTestLimits(), 0
	admitBatch := func(sender *peer, byteCount int) bool {
		isWithinOwnRate, isWithinFirmRate := l.admitBatch(sender, byteCount)
		return isWithinOwnRate && isWithinFirmRate
	}
	for ; l.now < duration; l.now += step {
		if admitBatch(l.findPeer(2), 100) {
			floodCount++
		}
		if l.now%(17*step) == 0 && !admitBatch(l.findPeer(3), 100) {
			t.Fatalf("an honest sender was refused at %v", l.now)
		}
	}
	if floodCount > 15*int(duration/time.Second) || !admitBatch(l.findPeer(2), minBatchBytes) {
		t.Errorf("%d small batches of the flood were admitted, expected at most 15 a second, and any larger one", floodCount)
	}
}

func TestHeldLimitRefusesOnlyTheSenderAboveItsShare(t *testing.T) {
	l := newTestLimits()
	flooder, honest := l.findPeer(2), l.findPeer(3)
	l.addHeldCharge(honest, classOwnFirm, maxBatchBytes)
	if l.addHeldCharge(flooder, classOwnFirm, minHeldBytes); !l.exceedsHeldShare(flooder, 1) || !l.mayOpenBroadcast(flooder, honest) {
		t.Error("expected a sender to pause before its receivers refuse it")
	}
	if l.addHeldCharge(flooder, classOwnFirm, minHeldBytes); l.mayOpenBroadcast(flooder, honest) || !l.mayOpenBroadcast(honest, flooder) {
		t.Error("expected only the flood to be refused")
	}
}

func TestOverrunPenaltyGrowsAndIsForgotten(t *testing.T) {
	l := newTestLimits()
	var seconds []time.Duration
	for _, pause := range []time.Duration{0, 0, 0, 0, 0, 2 * penaltyMemory} {
		l.now += pause
		start := l.now
		for l.penalizeOverrun(l.findPeer(2)); !l.mayOpenBroadcast(l.findPeer(2), l.findPeer(3)); {
			l.now += time.Second
		}
		seconds = append(seconds, (l.now-start)/time.Second)
	}
	if expected := []time.Duration{3, 12, 24, 24, 24, 3}; !slices.Equal(seconds, expected) {
		t.Errorf("the penalties last %d seconds, expected %d", seconds, expected)
	}
}

func TestSubscriptionEndsFarBehindAndReturnsBeforeTheLagDoes(t *testing.T) {
	s := &subscriptions{environment: newTestEnvironment(4, 1)}
	for _, step := range []struct {
		lag                       uint64
		isLagging, isUnsubscribed bool
	}{{2, false, false}, {3, true, false}, {8, true, false}, {9, true, true}, {7, true, true}, {6, true, false}, {2, true, false}, {1, false, false}} {
		if s.updateLag(step.lag); s.isLagging != step.isLagging || s.isUnsubscribed != step.isUnsubscribed {
			t.Errorf("isLagging is %t and isUnsubscribed %t, expected %+v", s.isLagging, s.isUnsubscribed, step)
		}
	}
	if messages, _ := takeMessages[*Unsubscribe](s.environment); len(messages) != 2 || messages[0].IsEnded || !messages[1].IsEnded {
		t.Errorf("it sent %d messages, expected the start and the end of one lease", len(messages))
	}
}

func TestIncompleteBroadcastsOfAFaultyMinorityLeaveAGatewayItsFirmsShare(t *testing.T) {
	c := newTestCore(1000, 20)
	for _, faulty := range c.current[len(c.current)-40:] {
		for prefix := range uint64(minCollectingBytes / maxBatchBytes) {
			c.receiveTestShards(faulty.id, prefix, 1)
		}
	}
	share := int(c.self.firm.weight * minHeldBytes / 2)
	if c.limits.addHeldCharge(c.self, classOwnFirm, share-1); c.limits.heldCharge < minHeldBytes || c.limits.exceedsHeldShare(c.self, 1) {
		t.Errorf("%d bytes are held in all, and the firm's only sender pauses below its share of %d", c.limits.heldCharge, share)
	}
	if c.limits.addHeldCharge(c.self, classOwnFirm, 2); !c.limits.exceedsHeldShare(c.self, 1) || c.limits.exceedsHeldShare(c.findPeer(1), 1) {
		t.Error("above the firm's share, expected the sender to pause, and not its idle sibling")
	}
}

// Each sender always has a queued transaction, and each build leaves 200 bytes.
func TestReceiverAdmitsEveryBatchOfHonestSenders(t *testing.T) {
	for name, test := range map[string]struct {
		firmSize, senderCount, transactionBytes int
		roundInterval                           time.Duration
	}{
		"siblings with small batches":   {10, 10, 200, testRoundInterval},
		"a batcher in short rounds":     {1, 1, 200, 50 * time.Millisecond},
		"a backlog that builds discard": {1, 1, maxBatchBytes, testRoundInterval},
	} {
		receiver, senders, batchCount := newTestCore(60*test.firmSize, test.firmSize), make([]*Core, test.senderCount), 0
		for index := range senders {
			senders[index] = newTestCore(60*test.firmSize, test.firmSize)
			senders[index].self, senders[index].freeWorkerCount = senders[index].current[index], 1
		}
		cores := append(senders, receiver)
		for now := time.Duration(0); now < 20*time.Second; now += 2 * time.Millisecond {
			for _, c := range cores {
				c.now, c.chain.lastBlockTime, c.chain.head.RoundInterval, c.chain.proposers[0] = now, now, test.roundInterval, 0
			}
			for _, c := range senders {
				if c.queue.isEmpty() {
					c.queue.pushSubmission(newTestTransaction(uint64(now)+1, 0, test.transactionBytes))
				}
				if c.isSender = true; c.getCutTime() > now {
					continue
				}
				transactions, _ := c.cutBatch(c.queue.getTransfers())
				c.queue.finishBatch(transactions...)
				batchCount++
				for _, other := range cores {
					isWithinOwnRate, isWithinFirmRate := other.limits.admitBatch(other.findPeer(c.self.id), 200)
					if !isWithinOwnRate || !isWithinFirmRate && test.transactionBytes < minBatchBytes {
						t.Fatalf("%s: batch %d is refused at %v", name, batchCount, now)
					}
				}
			}
		}
		if batchCount < 200 {
			t.Errorf("%s: %d batches were cut, expected at least 10 a second", name, batchCount)
		}
	}
}

func TestBatchAboveTheRateOfItsFirmIsDroppedWithoutAPenalty(t *testing.T) {
	c := newTestCore(600, 10)
	for sequence := range uint64(100) {
		for _, sender := range c.current[10:20] {
			header := erasure.Header{ID: erasure.ID{Batcher: sender.id, Sequence: 1 + sequence}, Length: 10_000, ShardCount: 12, HashPrefix: c.random.Uint64()}
			for index := range 5 {
				c.reception.handleShard(c.findPeer(1), &ShardMessage{Kind: KindRelayed, Shard: erasure.Shard{Header: header, Index: index}})
			}
		}
		c.now += c.computeBatchInterval()
	}
	if c.counters.RefusedShards == 0 || slices.ContainsFunc(c.current, c.limits.wasPenalized) {
		t.Errorf("%d shards were refused, expected some and no penalty", c.counters.RefusedShards)
	}
}
