package dataplane

import (
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const testCapacity = 10e6

// runSenders lets each of rates broadcast for a while. A rate of 0 states a backlog and sends almost nothing.
func runSenders(s *shares, rates map[protocol.ValidatorID]float64) {
	const step = 10 * time.Millisecond
	for range 3 * time.Second / step {
		s.now += step
		for id, rate := range rates {
			s.recordBroadcast(s.findPeer(id), int(rate*step.Seconds()), Report{HasBacklog: rate == 0})
		}
	}
}

func TestBackloggedSendersDivideWhatTheOthersLeave(t *testing.T) {
	s := newShares(newTestEnvironment(20, 2))
	// Validators 2 and 3 share one firm's weight.
	runSenders(s, map[protocol.ValidatorID]float64{0: 0, 2: 0, 3: 0, 4: 1e6})
	requireNear(t, "the own rate", s.computeOwnRate(testCapacity, time.Second, false), (testCapacity-1e6)/2)
	s.now += activityLifetime
	s.removeIdleSenders()
	runSenders(s, map[protocol.ValidatorID]float64{0: 0})
	requireNear(t, "the rate of the only sender", s.computeOwnRate(testCapacity, time.Second, false), testCapacity)
}

func TestFloodLeavesEachSenderItsShare(t *testing.T) {
	s := newShares(newTestEnvironment(10, 1))
	runSenders(s, map[protocol.ValidatorID]float64{0: 0, 1: 10 * testCapacity})
	requireNear(t, "the own rate", s.computeOwnRate(testCapacity, time.Second, false), testCapacity/2)
	if !s.exceedsShare(s.findPeer(1), testCapacity) || s.exceedsShare(s.self, testCapacity) {
		t.Error("expected only the flood to exceed its share")
	}
}

func TestNewBacklogStartsAtItsWeight(t *testing.T) {
	s := newShares(newTestEnvironment(10, 1))
	s.recordBroadcast(s.self, 0, Report{HasBacklog: true})
	requireNear(t, "the first rate", s.computeOwnRate(testCapacity, time.Second, false), testCapacity/10)
	s.now += time.Second
	requireNear(t, "the rate after the base delay", s.computeOwnRate(testCapacity, time.Second, false), testCapacity)
}

func TestEachTransactionHasOneOwnerAmongItsFirmsSenders(t *testing.T) {
	for key := range uint64(12) {
		ownerCount := 0
		for _, self := range []protocol.ValidatorID{0, 2, 3, 4} {
			s := newShares(newTestEnvironment(8, 4))
			s.self = s.findPeer(self)
			runSenders(s, map[protocol.ValidatorID]float64{0: 0, 2: 0, 3: 0, 4: 0})
			if s.ownsTransaction(newTestTransaction(key, 0, 1)) {
				ownerCount++
			}
		}
		if ownerCount != 1 {
			t.Errorf("key %d has %d owners, expected 1", key, ownerCount)
		}
	}
}

func TestSendersThatResumeTogetherStayWithinTheCapacity(t *testing.T) {
	const firmCount, gatewayCount = 10, 2
	s := newShares(newTestEnvironment(firmCount*gatewayCount, gatewayCount))
	s.now += time.Minute
	s.applyTestBlock(1)
	total := (firmCount*gatewayCount-1)*s.computeOwnRate(testCapacity, time.Second, false) + s.computeOwnRate(testCapacity, time.Second, true)
	requireNear(t, "the sum of the first rates", total, testCapacity)
}

func TestBacklogOfOneSmallSenderIsNotTheNetworks(t *testing.T) {
	for byteCount, isExpected := range map[int]bool{minBatchBytes: false, 8 * minBatchBytes: true} {
		s := newShares(newTestEnvironment(10, 1))
		s.recordBroadcast(s.findPeer(1), 10*minBatchBytes, Report{})
		s.recordBroadcast(s.findPeer(2), byteCount, Report{HasBacklog: true})
		if s.removeIdleSenders(); s.hasAnyBacklog() != isExpected {
			t.Errorf("a backlog behind %d of %d bytes gave hasAnyBacklog %t", byteCount, byteCount+10*minBatchBytes, !isExpected)
		}
	}
}
