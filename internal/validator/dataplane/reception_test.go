package dataplane

import (
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func newOwnTestCodeword() Codeword { return testCodeword{erasure.Header{Length: 1, ShardCount: 3}} }

func TestOnlyASenderThatGoesOnBehindAStalledWindowIsPenalized(t *testing.T) {
	const sender, burstTime = 2, 1200 * time.Millisecond
	for _, isSlowingDown := range []bool{false, true} {
		c, prefix := newTestCore(40, 2), uint64(0)
		// Its link loses most shards at the full rate, and none at a quarter of that.
		c.runMaintenance(lossTimeout, false, func() {
			prefix++
			if isFullRate := c.now <= burstTime || !isSlowingDown; isFullRate && prefix%2 == 0 {
				c.receiveTestShards(sender, prefix, 1)
			} else if !isFullRate && prefix%8 == 0 {
				c.receiveTestShards(sender, prefix, 1)
				c.reception.releaseBatch(prefix)
			}
		})
		if c.limits.wasPenalized(c.findPeer(sender)) == isSlowingDown {
			t.Errorf("with isSlowingDown %t, wasPenalized is the same", isSlowingDown)
		}
	}
}

func TestSenderWhoseRepairsAreSlowIsNotPenalized(t *testing.T) {
	const sender, repairCount = 2, 26
	c, prefix := newTestCore(40, 2), uint64(0)
	c.capacity.baseDelays.Add(20 * time.Millisecond)
	// After a round without loss, each broadcast lacks shards for 1.3 s.
	c.runMaintenance(4*lossTimeout, false, func() {
		prefix++
		if c.receiveTestShards(sender, prefix, 1); c.now < testRoundInterval {
			c.reception.releaseBatch(prefix)
		}
		c.reception.releaseBatch(prefix - repairCount)
	})
	if c.counters.RefusedShards > 0 {
		t.Errorf("%d shards were refused, expected none", c.counters.RefusedShards)
	}
}

func TestSenderWithAStalledBroadcastIsNotTrusted(t *testing.T) {
	c := newTestCore(8, 2)
	c.receiveTestShards(2, 1, 1)
	c.runMaintenance(c.capacity.getTargetDelay()+busyMaintenanceInterval, false, nil)
	for sender, expected := range map[protocol.ValidatorID]bool{2: false, 4: true} {
		batch := &Batch{Hash: protocol.Hash{byte(sender)}}
		c.receiveTestShards(sender, uint64(sender), erasure.CountDataShards(maxBatchBytes))
		c.handleValidatedBatch(BatchValidated{Job: c.validation.pop(), Batch: batch, HasNewTransfer: true})
		if c.maintainBatches(); c.store.find(batch.Hash).isTrusted != expected || c.isUsableBatcher(c.findPeer(sender)) != expected {
			t.Errorf("validator %d: expected trust and forwards to be %t", sender, expected)
		}
	}
}

func TestClaimOfAnothersHashPrefixDoesNotDelayARequiredBatch(t *testing.T) {
	c := newTestCore(8, 2)
	honest := c.reception.byID[c.receiveTestShards(2, 1, erasure.CountDataShards(maxBatchBytes))]
	c.receiveTestShards(4, 1, 1)
	if c.reception.expediteBroadcast(1); !c.validation.hasRequired() || c.validation.pop() != honest.job {
		t.Error("the complete broadcast does not get the next worker")
	}
}

func TestRepairServesEachFirmItsWeightOfTheCapacity(t *testing.T) {
	c := newTestCore(8, 2)
	request := &RepairRequest{ID: c.receiveTestShards(2, 1, 50)}
	for index := range 50 {
		request.Indexes.Add(index)
	}
	requestShards := func(from protocol.ValidatorID) (servedBytes float64) {
		for range 500 {
			c.handleMessage(from, request)
		}
		shards, _ := takeMessages[*ShardMessage](c.environment)
		return float64(len(shards) * c.reception.byID[request.ID].ComputeShardBytes())
	}
	requireNear(t, "the bytes for one firm", requestShards(4)+requestShards(5), minExcessLoad/4)
	requireNear(t, "the bytes for another firm", requestShards(6), minExcessLoad/4)
}

func TestRepeatedRepairRequestGoesToThePeerThatAnswered(t *testing.T) {
	c := newTestCore(100, 2)
	a := c.reception.byID[c.receiveTestShards(2, 1, 50)]
	c.runMaintenance(time.Second, false, nil)
	c.handleMessage(9, &ShardMessage{Kind: KindRepaired, Shard: a.codeword.GetShard(50)})
	firstRequests, _ := takeMessages[*RepairRequest](c.environment)
	c.runMaintenance(time.Second, false, nil)
	if _, recipients := takeMessages[*RepairRequest](c.environment); len(firstRequests) != 2 || len(recipients) == 0 || recipients[0] != 9 {
		t.Errorf("%d requests were followed by those to %v, expected 2 and then validator 9", len(firstRequests), recipients)
	}
}

func TestEchoCountsOnlyFromTheShardsRelayAndEndsNoSilence(t *testing.T) {
	c := newTestCore(8, 1)
	c.reception.sendCodeword(newOwnTestCodeword(), new(flight))
	a := c.reception.assemblies[0]
	relay := a.outbound.relays[0]
	c.now += 100 * time.Millisecond
	for _, step := range []struct {
		from      *peer
		echoCount int
	}{{a.outbound.relays[1], 0}, {relay, 1}, {relay, 1}} {
		if c.handleMessage(step.from.id, &ShardMessage{Kind: KindRelayed, Shard: a.codeword.GetShard(0)}); a.outbound.echoCount != step.echoCount {
			t.Fatalf("%d shards count as echoed, expected %d", a.outbound.echoCount, step.echoCount)
		}
	}
	if c.relays.recordMissedShard(relay, 0) || !c.relays.recordMissedShard(a.outbound.relays[2], 0) {
		t.Error("expected only the relay without an echo to have missed its shard")
	}
	// All others relay the broadcasts of other senders.
	c.now += time.Second
	for range 2 * silentShardsPerValidator {
		for _, other := range c.current[1:] {
			if other != relay {
				c.relays.recordShard(other, true)
			}
		}
	}
	c.relays.recordEcho(relay)
	if relays, _ := c.relays.selectRelays(20, 0, false); slices.Contains(relays, relay) {
		t.Error("a relay that only echoes got shards")
	}
}

func TestBatcherCanFeignOnlyTheLossOfFaultyRelays(t *testing.T) {
	c, prefix := newTestCore(8, 2), uint64(0)
	c.runMaintenance(10*time.Second, false, func() {
		prefix++
		c.receiveTestShards(c.chain.getBatcher(), prefix, 1)
		c.reception.releaseBatch(prefix)
	})
	requireNear(t, "the delivery ratio in percent", 100*c.reception.conditions.deliveryRatio, 100*minForeignDeliveryRatio)
}

func TestClockSequenceStartsAtFirstSequenceFromAnyOrigin(t *testing.T) {
	c := New(Config{Head: BlockApplied{RoundInterval: testRoundInterval}, FirstSequence: 5, Random: newTestEnvironment(1, 1).random}, time.Hour)
	if c.Handle(time.Hour+time.Microsecond, Tick{}); c.getClockSequence() != 6 {
		t.Errorf("the clock sequence is %d, expected 6", c.getClockSequence())
	}
}

func TestFaultyRelaysCannotMakeTheOthersLookSilent(t *testing.T) {
	c := newTestCore(100, 1)
	c.now += time.Second
	faultyRelays, honestRelays := c.current[1:34], c.current[34:]
	for _, honest := range honestRelays[:len(honestRelays)/2] {
		for range 100 {
			for _, faulty := range faultyRelays {
				c.relays.recordShard(faulty, true)
			}
		}
		c.relays.recordShard(honest, true)
	}
	relays, _ := c.relays.selectRelays(2*len(c.current), 0, false)
	for _, honest := range honestRelays {
		if !slices.Contains(relays, honest) {
			t.Fatalf("validator %d got no shard", honest.id)
		}
	}
}

func TestRelayCannotHideTheLossOfAnotherRelaysShards(t *testing.T) {
	c := newTestCore(8, 1)
	c.reception.sendCodeword(newOwnTestCodeword(), new(flight))
	a, expectedCount := c.reception.assemblies[0], 0
	faulty := a.outbound.relays[0]
	for index, relay := range a.outbound.relays {
		if c.handleMessage(faulty.id, &ShardMessage{Kind: KindRelayed, Shard: a.codeword.GetShard(index)}); relay == faulty {
			expectedCount++
		}
	}
	if a.arrivalCount != expectedCount {
		t.Errorf("%d of %d shards count as arrived, expected %d", a.arrivalCount, a.ShardCount, expectedCount)
	}
}

func TestValidatorThatLacksAMajoritysBatchIsOfferedAShardAndRepairsIt(t *testing.T) {
	holder, lacking := newTestCore(8, 2), newTestCore(8, 2)
	holder.receiveTestShards(2, 1, erasure.CountDataShards(maxBatchBytes))
	holder.handleValidatedBatch(BatchValidated{Job: holder.validation.pop(), Batch: &Batch{Hash: protocol.Hash{7: 1}}, HasNewTransfer: true})
	var offered []*ShardMessage
	holder.runMaintenance(testRoundInterval, false, func() {
		queries, recipients := takeMessages[*AvailabilityQuery](holder.environment)
		for index, query := range queries {
			reply := &AvailabilityReply{Nonce: query.Nonce}
			if recipients[index] < 6 {
				reply.Held.Add(0)
			}
			holder.handleMessage(recipients[index], reply)
		}
		shards, _ := takeMessages[*ShardMessage](holder.environment)
		offered = append(offered, shards...)
	})
	if len(offered) == 0 {
		t.Fatal("no shard was offered")
	}
	lacking.handleMessage(5, offered[0])
	lacking.runMaintenance(2*lacking.reception.conditions.jitter, false, nil)
	if _, recipients := takeMessages[*RepairRequest](lacking.environment); len(recipients) == 0 || recipients[0] != 5 {
		t.Errorf("the repair requests went to %v, expected validator 5", recipients)
	}
}

// A backlog delays a repair by seconds, and an overdue block pauses it.
func TestHolderServesARepairForAsLongAsALackingValidatorRequestsIt(t *testing.T) {
	holder, lacking := newTestCore(8, 2), newTestCore(8, 2)
	id := holder.receiveTestShards(2, 1, erasure.CountDataShards(maxBatchBytes))
	holder.handleValidatedBatch(BatchValidated{Job: holder.validation.pop(), Batch: &Batch{Hash: protocol.Hash{7: 1}}, HasNewTransfer: true})
	lacking.receiveTestShards(2, 1, 1)
	request := &RepairRequest{ID: id}
	request.Indexes.Add(1)
	for lacking.reception.byID[id] != nil {
		holder.handleMessage(4, request)
		if shards, _ := takeMessages[*ShardMessage](holder.environment); len(shards) != 1 {
			t.Fatalf("%d shards were served after %v, expected 1", len(shards), holder.now)
		}
		holder.runMaintenance(time.Second, false, nil)
		lacking.runMaintenance(time.Second, false, nil)
	}
	if holder.reception.byID[id] != nil {
		t.Errorf("the holder remembers the broadcast after %v, expected its retirement", holder.now)
	}
}

// A round waits for a required batch, which usually lacks only a few shards.
func TestRepairOfARequiredBatchDoesNotBackOff(t *testing.T) {
	measureLongestGap := func(isRequired bool) (longestGap time.Duration) {
		c := newTestCore(8, 2)
		a := c.reception.byID[c.receiveTestShards(2, 1, erasure.CountDataShards(maxBatchBytes)-1)]
		if isRequired {
			c.reception.expediteBroadcast(1)
		}
		c.runMaintenance(maxAssemblyLifetime-time.Second, false, func() {
			if a.repairCount > 0 {
				longestGap = max(longestGap, c.now-a.lastRepairTime)
			}
		})
		return longestGap
	}
	if required, other := measureLongestGap(true), measureLongestGap(false); required == 0 || required > initialBaseDelay || other < 2*initialBaseDelay {
		t.Errorf("requests were up to %v apart for a required batch and %v for another, expected at most %v and at least twice that", required, other, initialBaseDelay)
	}
}
