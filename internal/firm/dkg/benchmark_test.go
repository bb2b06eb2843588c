package dkg

import (
	"maps"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// BenchmarkLargestOfSixtyFirms measures the steps of the firm with the most shares.
func BenchmarkLargestOfSixtyFirms(b *testing.B) {
	stakes := buildConsortiumStakes()
	var ordered []uint64
	for _, firm := range slices.Sorted(maps.Keys(stakes)) {
		ordered = append(ordered, stakes[firm])
	}
	c := newTestCeremonyWithStakes(b, 1, ordered)
	for firm := range c.parties {
		c.runDeals(firm)
	}
	b.Run("deal", func(b *testing.B) {
		var message *Message
		for b.Loop() {
			var err error
			message, err = c.parties[0].BuildDeal()
			require.NoError(b, err)
		}
		b.ReportMetric(float64(len(codec.Encode(message))), "bytes")
		b.ReportMetric(float64(len(c.Ceremony.ListShareIndexes(0))), "own-shares")
		b.ReportMetric(float64(len(c.Ceremony.Allocation.ShareFirms)), "shares")
	})
	b.Run("review", func(b *testing.B) {
		for b.Loop() {
			c.parsedDeals = make(map[protocol.Hash]parsedDeal)
			_, _, err := c.parties[0].BuildReview(c.Transcript)
			require.NoError(b, err)
		}
	})
}
