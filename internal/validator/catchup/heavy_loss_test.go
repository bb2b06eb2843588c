package catchup

import (
	"fmt"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

func TestCatchUpProgressesUnderHeavyLoss(t *testing.T) {
	require.SkipInShortMode(t)
	const duration = 2 * time.Minute
	for _, testCase := range []struct {
		lossRate, megabits float64
		minHeight          uint64
		maxGap             time.Duration
	}{
		{0.3, 1000, 130, 15 * time.Second},
		{0.45, 1000, 80, 20 * time.Second},
		{0.6, 16, 15, 40 * time.Second},
	} {
		config := editConfig(func(c *simulationConfig) {
			c.nodeCount, c.lossRate, c.nodeMegabits = 500, testCase.lossRate, testCase.megabits
			c.batchCount, c.batchBytes, c.initialHeight = 35, 115_000, 200
		})
		runSeeds(t, fmt.Sprint("loss ", testCase.lossRate, " at ", testCase.megabits, " Mbit"), config, func(t *testing.T, s *simulation) {
			n := s.nodes[0]
			s.startLagging(s.nodes[:1])
			var longestGap time.Duration
			for s.now < duration {
				start, height := s.now, n.applied
				longestGap = max(longestGap, s.runUntil(duration, func() bool { return n.applied > height })-start)
			}
			t.Logf("applied %d blocks, at most %s apart, from %d MB", n.applied, longestGap.Round(time.Second), n.core.GetStatistics().RemoteBytes/1e6)
			if n.applied < testCase.minHeight || longestGap > testCase.maxGap {
				t.Errorf("expected at least %d blocks, at most %s apart", testCase.minHeight, testCase.maxGap)
			}
		})
	}
}
