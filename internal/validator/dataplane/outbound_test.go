package dataplane

import (
	"testing"
	"time"
)

func TestAssignmentsHaveACopyInShortRoundsUnderJitter(t *testing.T) {
	const shortRound, longJitter = 250 * time.Millisecond, 200 * time.Millisecond
	for name, test := range map[string]struct {
		validatorCount        int
		roundInterval, jitter time.Duration
		hasBacklog            bool
		expectedCount         int
	}{
		"high jitter":    {32, shortRound, longJitter, false, 2},
		"low jitter":     {32, shortRound, 50 * time.Millisecond, false, 1},
		"a backlog":      {32, shortRound, longJitter, true, 1},
		"long rounds":    {32, 2 * time.Second, longJitter, false, 1},
		"few validators": {16, shortRound, longJitter, false, 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCore(test.validatorCount, 1)
			c.chain.head.RoundInterval, c.reception.conditions.jitter = test.roundInterval, test.jitter
			job := &BuildBatch{byteCount: 1, Parity: c.computeParity(test.hasBacklog)}
			job.flight, _ = c.window.openFlight(job, minBatchCharge)
			c.handleBuiltBatch(BatchBuilt{Job: job, Batch: &Batch{ByteCount: 1}, Codeword: newOwnTestCodeword()})
			messages, recipients := takeMessages[*ShardMessage](c.environment)
			count := 0
			for index, message := range messages {
				if message.Kind == KindAssigned && message.Index == 0 && recipients[index] == recipients[0] {
					count++
				}
			}
			if count != test.expectedCount {
				t.Errorf("the first relay got its shard %d times, expected %d", count, test.expectedCount)
			}
		})
	}
}
