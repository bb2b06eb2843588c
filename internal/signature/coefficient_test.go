package signature

import (
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

var testTermCounts = []int{2, 499, 500, 799, 800, 1 << 20}

func TestCoefficientSetsHaveAtLeast128Bits(t *testing.T) {
	if groupOrder.BitLen() <= coefficientBits {
		t.Errorf("the group order has %d bits, expected more than coefficientBits", groupOrder.BitLen())
	}
	for _, termCount := range testTermCounts {
		set := selectCoefficientSet(termCount)
		size := new(big.Int).Binomial(int64(coefficientBits/set.windowBits), int64(set.nonzeroDigitCount))
		if size.Lsh(size, uint(set.nonzeroDigitCount*(set.windowBits-1))); size.BitLen() <= 128 {
			t.Errorf("%+v has %s elements, expected at least 2^128", set, size)
		}
	}
}

func TestDrawnCoefficientsAreUniformInTheirSet(t *testing.T) {
	const drawCount = 20_000
	random := rand.NewChaCha8([32]byte{1})
	for _, termCount := range testTermCounts {
		set := selectCoefficientSet(termCount)
		digitCount, maxDigit := coefficientBits/set.windowBits, 1<<(set.windowBits-1)
		counts, equalCounts := make([]int, digitCount*maxDigit), make(map[[2]int]int)
		for range drawCount {
			coefficient := set.drawCoefficient(random)
			slices.Reverse(coefficient[:])
			remainder, digits := new(big.Int).SetBytes(coefficient[:]), []int(nil)
			for digitIndex := 0; remainder.Sign() != 0; digitIndex++ {
				digit := int(remainder.Bits()[0] % (1 << set.windowBits))
				if digit > maxDigit || digitIndex >= digitCount {
					t.Fatalf("%+v: digit %d of %x is %d, expected at most %d in %d digits", set, digitIndex, coefficient, digit, maxDigit, digitCount)
				}
				if remainder.Rsh(remainder, uint(set.windowBits)); digit > 0 {
					digits = append(digits, digit)
					counts[digitIndex*maxDigit+digit-1]++
				}
			}
			if len(digits) != set.nonzeroDigitCount {
				t.Fatalf("%+v: %x has %d nonzero digits", set, coefficient, len(digits))
			}
			for later := range digits {
				for earlier := range later {
					if digits[earlier] == digits[later] {
						equalCounts[[2]int{earlier, later}]++
					}
				}
			}
		}
		for pair, count := range equalCounts {
			if expected := float64(drawCount) / float64(maxDigit); float64(count) > expected+6*math.Sqrt(expected) {
				t.Errorf("%+v: the nonzero digits %v were equal in %d draws, expected about %.0f", set, pair, count, expected)
			}
		}
		expected := float64(drawCount*set.nonzeroDigitCount) / float64(len(counts))
		for index, count := range counts {
			if math.Abs(float64(count)-expected) > 6*math.Sqrt(expected) {
				t.Errorf("%+v: digit %d was %d in %d draws, expected about %.0f", set, index/maxDigit, index%maxDigit+1, count, expected)
			}
		}
	}
}
