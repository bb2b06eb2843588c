package sortition

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/big"
	"testing"

	"github.com/dovetail-clearing/dovetail/protocol"
)

func countSeatsAt(sample, stake, totalStake uint64, expectedSeats uint32) uint32 {
	var result protocol.Hash
	binary.BigEndian.PutUint64(result[:], sample)
	return CountSeats(result, stake, totalStake, expectedSeats)
}

// computeReferenceBoundaries returns, for each k, the lowest sample that gives more than k seats:
// ceil(2^64 * CDF(k)), for as long as that fits 64 bits. It shares no method with CountSeats: it uses
// 2,048-bit floating point, and computes e^-mean as (1 - mean/2^512)^(2^512).
func computeReferenceBoundaries(stake, totalStake uint64, expectedSeats uint32) (boundaries []uint64) {
	newFloat := func(value uint64) *big.Float { return new(big.Float).SetPrec(2048).SetUint64(value) }
	mean := newFloat(stake)
	mean.Quo(mean.Mul(mean, newFloat(uint64(expectedSeats))), newFloat(totalStake))
	probability := newFloat(1)
	probability.Sub(probability, newFloat(0).SetMantExp(mean, -512))
	for range 512 {
		probability.Mul(probability, probability)
	}
	cumulative := newFloat(0)
	for seats := uint64(1); ; seats++ {
		cumulative.Add(cumulative, probability)
		floor, _ := newFloat(0).SetMantExp(cumulative, 64).Int(nil)
		if floor.Uint64() == math.MaxUint64 {
			return boundaries
		}
		boundaries = append(boundaries, floor.Uint64()+1)
		probability.Quo(probability.Mul(probability, mean), newFloat(seats))
	}
}

func TestSeatCountsMatchReferenceAtExtremesAndEveryBoundary(t *testing.T) {
	const maxStake = protocol.MaxTotalStake
	for _, stakes := range [][2]uint64{{1, 1}, {1, 3}, {1, 2000}, {137, 1000}, {1, maxStake}, {maxStake / 3, maxStake}, {maxStake - 1, maxStake}} {
		for _, expectedSeats := range []uint32{1, 20, 100, 500} {
			boundaries := computeReferenceBoundaries(stakes[0], stakes[1], expectedSeats)
			samples := []uint64{0, math.MaxUint64}
			for _, boundary := range boundaries {
				samples = append(samples, boundary-1, boundary)
			}
			for _, sample := range samples {
				var expected uint32
				for int(expected) < len(boundaries) && boundaries[expected] <= sample {
					expected++
				}
				if actual := countSeatsAt(sample, stakes[0], stakes[1], expectedSeats); actual != expected {
					t.Fatalf("stake %v, %d expected seats, sample %#x: %d seats, expected %d", stakes, expectedSeats, sample, actual, expected)
				}
			}
		}
	}
}

func TestImpossibleStakeGivesNoSeat(t *testing.T) {
	for _, stakes := range [][2]uint64{{0, 0}, {0, 10}, {1, 0}, {11, 10}} {
		if seats := countSeatsAt(math.MaxUint64, stakes[0], stakes[1], 100); seats != 0 {
			t.Errorf("stake %v has %d seats", stakes, seats)
		}
	}
}

func FuzzCountSeatsIsMonotonicAndBounded(f *testing.F) {
	f.Add(uint64(math.MaxUint64), uint64(1<<63), uint64(5), uint64(5), uint16(499))
	f.Fuzz(func(t *testing.T, first, second, stake, totalStake uint64, seats uint16) {
		expectedSeats := uint32(seats%500) + 1
		low, high := countSeatsAt(min(first, second), stake, totalStake, expectedSeats), countSeatsAt(max(first, second), stake, totalStake, expectedSeats)
		if low > high || high > 2*expectedSeats+40 {
			t.Errorf("the lower sample has %d seats and the higher one %d", low, high)
		}
	})
}

func BenchmarkCountSeats(b *testing.B) {
	for _, stake := range []uint64{1, 20, 200, 2000, 10_000} {
		b.Run(fmt.Sprintf("mean=%g", float64(stake)/20), func(b *testing.B) {
			for sample := uint64(0); b.Loop(); sample += 0x9e3779b97f4a7c15 {
				countSeatsAt(sample, stake, 10_000, 500)
			}
		})
	}
}

func TestEveryValidThresholdIsAMajorityOfTheFirstCommittee(t *testing.T) {
	for seats := uint32(1); seats <= 500; seats++ {
		for threshold := seats/2 + 1; threshold <= seats; threshold++ {
			parameters := &protocol.Parameters{CommitteeSeats: seats, CommitteeThreshold: threshold}
			firstSeats, firstThreshold := RoleFirstCommittee.GetExpectedSeats(parameters), RoleFirstCommittee.GetThreshold(parameters)
			if 2*firstThreshold <= firstSeats || firstThreshold > firstSeats || RoleCommittee.GetThreshold(parameters) != threshold {
				t.Fatalf("%d of %d seats give the first committee %d of %d, expected a majority", threshold, seats, firstThreshold, firstSeats)
			}
		}
	}
}
