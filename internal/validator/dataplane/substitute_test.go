package dataplane

import (
	"testing"
	"time"
)

func TestSmallAmountAmongManyValidatorsGoesToSubstitutesFirst(t *testing.T) {
	for name, test := range map[string]struct {
		validatorCount, byteCount int
		timerDelay                time.Duration
		expectedCount             int
	}{
		"few validators": {100, 500, 0, 1},
		"many":           {1000, 500, 0, crowdedForwardCount},
		"a whole batch":  {1000, minBatchBytes, 0, 1},
		"contended":      {100, 500, 20 * time.Millisecond, contendedForwardCount},
	} {
		t.Run(name, func(t *testing.T) {
			e := newTestEnvironment(test.validatorCount, 1)
			e.chain.proposers[0], e.chain.proposers[1], e.chain.proposers[2] = 1, 2, 3
			for range 32 {
				e.contention.RecordDelay(test.timerDelay)
			}
			f, s := newForwarder(e), &submission{Transaction: &Transaction{ByteCount: test.byteCount}}
			var batchers []*peer
			for batcher := e.findPeer(2); batcher != nil && len(batchers) < 100; batcher = f.selectSubstitute(s, 0) {
				if count := len(batchers); count > 0 && batchers[count-1] == batcher {
					t.Fatalf("validator %d got the forward that it has just missed", batcher.id)
				}
				f.forwardSubmission(s, batcher)
				e.now += time.Second
				e.chain.lastBlockTime, batchers = e.now, append(batchers, batcher)
				f.takeOverdue(e.now)
			}
			if len(batchers) != test.expectedCount {
				t.Errorf("the submission was forwarded %d times, expected %d", len(batchers), test.expectedCount)
			}
		})
	}
}
