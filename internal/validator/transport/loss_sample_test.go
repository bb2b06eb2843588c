package transport

import (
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
				control.loss.pings = append(control.loss.pings, lossPing{id: protocol.ValidatorID(id), isAnswered: index < answeredCount})
			}
		}
		control.finishLossSample(2 * time.Second)
		if rate := control.GetRate(); rate != testCase.expectedRate {
			t.Errorf("after %s the rate is %d, expected %d", name, rate, testCase.expectedRate)
		}
	}
}
