package statesearch

import (
	"flag"
	"fmt"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

var searchesOldDisk = flag.Bool("old-disk", false, "also search 3 heights with a restored disk, which has 8.6 million states")

func TestEveryStateIsSafe(t *testing.T) {
	require.SkipInShortMode(t)
	configs := []Config{{HeightCount: 1, PeriodCount: 3}, {HeightCount: 2, PeriodCount: 2}, {HeightCount: 4, PeriodCount: 1}, {HeightCount: 2, PeriodCount: 1, HasOldDisk: true},
		{HeightCount: 2, PeriodCount: 2, HasEmptyDisk: true}}
	if *searchesOldDisk {
		configs = append(configs, Config{HeightCount: 3, PeriodCount: 1, HasOldDisk: true})
	}
	for _, config := range configs {
		t.Run(fmt.Sprintf("%+v", config), func(t *testing.T) {
			t.Parallel()
			result := Run(config)
			if result.Violation != "" || result.StateCount < 1000 {
				t.Errorf("%d states, expected at least 1000 and no violation: %s\n%s", result.StateCount, result.Violation, strings.Join(result.Trace, "\n"))
			}
			t.Logf("%d states", result.StateCount)
		})
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	require.SkipInShortMode(t)
	for config, expected := range map[Config]string{
		{HeightCount: 2, PeriodCount: 2, Mutation: CommitOnPreparedParent}:            "whose parent is not certified",
		{HeightCount: 2, PeriodCount: 2, Mutation: NoParentInDigest}:                  "on another parent verifies as a lock",
		{HeightCount: 2, PeriodCount: 1, Mutation: ForgetEarlyPrepare}:                "two prepare votes",
		{HeightCount: 3, PeriodCount: 1, Mutation: ShortFence, HasOldDisk: true}:      "two prepare votes",
		{HeightCount: 2, PeriodCount: 1, Mutation: NoProposalFence, HasOldDisk: true}: "two proposals",
		{HeightCount: 2, PeriodCount: 2, Mutation: EarlyRecovery, HasEmptyDisk: true}: "hides a commit vote",
	} {
		t.Run(string(config.Mutation), func(t *testing.T) {
			t.Parallel()
			if violation := Run(config).Violation; !strings.Contains(violation, expected) {
				t.Errorf("the violation is %q, expected %q", violation, expected)
			}
		})
	}
}
