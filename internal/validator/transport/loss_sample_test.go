package transport

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestOnlyLossThatBurstsCauseLowersTheRate(t *testing.T) {
	const initialRate, usedRate, pingsPerPeer = 90_000_000, 20_000_000, lossPingCount / samplePeerCount
	for name, testCase := range map[string]struct {
		answeredCounts [samplePeerCount]int
		// trainPongCount is out of 100.
		trainPongCount, expectedRate int
	}{
		"an overflow":        {[...]int{4, 3, 4, 5, 4, 4, 3}, 100, 16_000_000},
		"a heavy overflow":   {[...]int{1, 1, 1, 1, 1, 1, 1}, 100, 14_285_714},
		"random loss":        {[...]int{4, 3, 4, 5, 4, 4, 3}, 80, initialRate},
		"three faulty peers": {[...]int{1, 1, 1, 5, 5, 5, 5}, 100, initialRate},
		"a partition":        {[...]int{0, 0, 0, 0, 0, 5, 5}, 100, initialRate},
	} {
		control := RateControl{pacer: NewPacer(initialRate)}
		control.loss = lossSample{last: pingTrain{sentAt: time.Second, sentBytes: usedRate}, trainPingCount: 100, trainPongCount: testCase.trainPongCount}
		for id, answeredCount := range testCase.answeredCounts {
			for index := range pingsPerPeer {
				control.loss.pings = append(control.loss.pings, lossPing{id: protocol.ValidatorID(id), isOvertaken: true, isAnswered: index < answeredCount})
			}
		}
		control.finishLossSample(2 * time.Second)
		if rate := control.GetRate(); rate != testCase.expectedRate {
			t.Errorf("after %s the rate is %d, expected %d", name, rate, testCase.expectedRate)
		}
		if expected := testCase.expectedRate < initialRate; control.hasShortQueue != expected {
			t.Errorf("after %s hasShortQueue is %t, expected %t", name, !expected, expected)
		}
	}
}

func TestLatePongsAreNoLoss(t *testing.T) {
	var sample lossSample
	for index := range lossPingCount {
		sample.pings = append(sample.pings, lossPing{id: protocol.ValidatorID(index % samplePeerCount), timestamp: instant(index + 1)})
	}
	for _, sent := range sample.pings[:samplePeerCount] {
		sample.recordPong(sent.id, sent.timestamp)
	}
	if lossRate := sample.computeLossRate(); lossRate != 0 {
		t.Errorf("the loss rate is %v before a later pong, expected 0", lossRate)
	}
	for id := range protocol.ValidatorID(samplePeerCount) {
		sample.recordPong(id, time.Second)
	}
	if lossRate := sample.computeLossRate(); lossRate != 0.8 {
		t.Errorf("the loss rate is %v after a later pong, expected 0.8", lossRate)
	}
}

func TestHeavyRandomLossRarelyLowersTheRate(t *testing.T) {
	const initialRate, sampleCount, trainPingCount = 90_000_000, 1000, 200
	random := rand.New(rand.NewPCG(1, 2))
	for _, lossRate := range []float64{0.02, 0.1, 0.2, 0.35, 0.5} {
		loweredCount := 0
		for range sampleCount {
			control := RateControl{pacer: NewPacer(initialRate)}
			control.loss = lossSample{last: pingTrain{sentAt: time.Second, sentBytes: 20_000_000}, trainPingCount: trainPingCount}
			for range trainPingCount {
				if random.Float64() >= lossRate {
					control.loss.trainPongCount++
				}
			}
			for index := range lossPingCount {
				id := protocol.ValidatorID(index % samplePeerCount)
				control.loss.pings = append(control.loss.pings, lossPing{id: id, isOvertaken: true, isAnswered: random.Float64() >= lossRate})
			}
			control.finishLossSample(2 * time.Second)
			if control.GetRate() < initialRate {
				loweredCount++
			}
		}
		if limit := sampleCount / 50; loweredCount > limit {
			t.Errorf("at a round-trip loss of %v, %d of %d samples lowered the rate, expected at most %d", lossRate, loweredCount, sampleCount, limit)
		}
	}
}
