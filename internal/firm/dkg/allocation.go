package dkg

import (
	"maps"
	"math"
	"math/bits"
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// targetThresholdStakePercent is the least stake, in percent, that should hold half of the shares.
// The protocol needs more than 33.3; the rest is slack for stake changes under the same key.
const targetThresholdStakePercent = 42

// Allocation assigns beacon shares to firms.
type Allocation struct {
	ShareFirms []protocol.FirmID `json:"share_firms"` // the holder of each share, in ascending order
	Threshold  int               `json:"threshold"`
}

// AllocateShares apportions an odd number of shares to firms by stake, and sets the threshold to
// their majority. Reaching the threshold and blocking it then need the same number of shares, which
// maximizes the slack of both bounds. The share count is the smallest one, at least the firm count,
// at which every majority of shares has targetThresholdStakePercent of stake; if there is none, it
// is the count that comes closest. Small firms may get no share. stakes must have a positive sum.
func AllocateShares(stakes map[protocol.FirmID]uint64) Allocation {
	firms := slices.Sorted(maps.Keys(stakes))
	weights := make([]uint64, len(firms))
	var totalStake uint64
	for index, firm := range firms {
		weights[index] = stakes[firm]
		totalStake += stakes[firm]
	}
	shareCounts := make([]int, len(firms))
	var bestCounts []int
	var bestStake uint64
	for total := 1; total <= protocol.MaxBeaconShares; total++ {
		shareCounts[selectNextHolder(weights, shareCounts)]++
		if total%2 == 0 || total < min(len(firms), protocol.MaxBeaconShares/2) {
			continue
		}
		if stake := computeMinimumStake(weights, shareCounts, total/2+1); stake > bestStake {
			bestCounts, bestStake = slices.Clone(shareCounts), stake
		}
		if 100*bestStake >= targetThresholdStakePercent*totalStake {
			break
		}
	}
	var allocation Allocation
	for index, count := range bestCounts {
		allocation.ShareFirms = append(allocation.ShareFirms, slices.Repeat(firms[index:index+1], count)...)
	}
	allocation.Threshold = len(allocation.ShareFirms)/2 + 1
	return allocation
}

// selectNextHolder applies the Sainte-Laguë rule: the highest weight / (2 * shares + 1) wins.
func selectNextHolder(weights []uint64, shareCounts []int) int {
	best := 0
	for index := range weights {
		high, low := bits.Mul64(weights[index], uint64(2*shareCounts[best]+1))
		bestHigh, bestLow := bits.Mul64(weights[best], uint64(2*shareCounts[index]+1))
		if high > bestHigh || high == bestHigh && low > bestLow {
			best = index
		}
	}
	return best
}

// computeMinimumStake returns the least stake of a set of firms with at least threshold shares.
func computeMinimumStake(weights []uint64, shareCounts []int, threshold int) uint64 {
	minimum := slices.Repeat([]uint64{math.MaxUint64 / 2}, threshold+1)
	minimum[0] = 0
	for index, count := range shareCounts {
		for shares := threshold; shares > 0 && count > 0; shares-- {
			minimum[shares] = min(minimum[shares], minimum[max(shares-count, 0)]+weights[index])
		}
	}
	return minimum[threshold]
}
