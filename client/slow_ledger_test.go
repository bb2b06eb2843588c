package client_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// scheduleSlowLedger gives every validator a new broadcast delay of 1 to 4 s and a new lag of at most 500 ms in each second
// from startTime to endTime.
func (m *model) scheduleSlowLedger(seed uint64, roundInterval, startTime, endTime time.Duration) {
	random := rand.New(rand.NewPCG(seed, 0))
	for changeTime := startTime; changeTime < endTime; changeTime += time.Second {
		for _, v := range m.validators {
			delay, lagBlocks := time.Second+time.Duration(random.Int64N(int64(3*time.Second))), random.Uint64N(1+uint64(500*time.Millisecond/roundInterval))
			m.schedule(changeTime, func() { v.broadcastDelay, v.lagBlocks = delay, lagBlocks })
		}
	}
}

func TestLedgerThatIsSlowAtEveryValidatorGetsFewHedges(t *testing.T) {
	t.Parallel()
	const ratePerSecond, seconds, onsetSeconds, initialHedgeBudget = 1500, 30, 15, 1024
	for seed, test := range []struct {
		ownCount                 int
		roundInterval, startTime time.Duration
	}{
		{2, shortRoundInterval, 3 * time.Second},
		{8, shortRoundInterval, 3 * time.Second},
		{2, 450 * time.Millisecond, 0},
		{8, time.Second, 3 * time.Second},
	} {
		t.Run(fmt.Sprintf("%d validators at %s", test.ownCount, test.roundInterval), func(t *testing.T) {
			t.Parallel()
			runModelAtInterval(t, test.ownCount, 2, test.roundInterval, func(t *testing.T, m *model) {
				m.scheduleSlowLedger(uint64(seed), test.roundInterval, test.startTime, seconds*time.Second)
				// Until the first slow outcome, the client cannot distinguish a slow ledger from a mute validator.
				const laterCount = ratePerSecond * (seconds - onsetSeconds)
				var onsetCount int
				m.schedule(onsetSeconds*time.Second, func() { onsetCount = m.receivedCount })
				expectAtMost(t, "latency", m.sendLoad(ratePerSecond, seconds*time.Second), 4600*time.Millisecond+modelCutoff+test.roundInterval)
				t.Log("repeated transfers in all:", m.receivedCount-ratePerSecond*seconds)
				expectAtMost(t, "repeated transfers after the onset", m.receivedCount-onsetCount-laterCount, initialHedgeBudget+laterCount*5/100)
			})
		})
	}
}
