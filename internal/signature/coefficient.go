package signature

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// coefficientBits bounds a coefficient below the group order, so different coefficients are different scalars.
const coefficientBits = 252

// coefficientSet is the integers with coefficientBits/windowBits digits in base 2^windowBits, of which exactly nonzeroDigitCount are
// from 1 to half the base, and the others 0. A multiscalar multiplication costs one point addition for each nonzero digit, and
// a uniform integer of 128 bits has up to a quarter more of them. See journal/decisions/ledger-cpu.md.
type coefficientSet struct{ windowBits, nonzeroDigitCount int }

// selectCoefficientSet returns a set of at least 2^128 elements, with the window that the library uses for termCount points.
// Another window would cost only time.
func selectCoefficientSet(termCount int) coefficientSet {
	switch {
	case termCount < 500:
		return coefficientSet{windowBits: 6, nonzeroDigitCount: 18}
	case termCount < 800:
		return coefficientSet{windowBits: 7, nonzeroDigitCount: 16}
	}
	return coefficientSet{windowBits: 8, nonzeroDigitCount: 15}
}

// drawCoefficient returns a uniform element of the set, in little-endian order.
func (s coefficientSet) drawCoefficient(random *rand.ChaCha8) (coefficient [scalar.ScalarSize]byte) {
	var nonzeroDigitMask uint64
	for unusedBits := 64 - coefficientBits/s.windowBits; bits.OnesCount64(nonzeroDigitMask) != s.nonzeroDigitCount; {
		nonzeroDigitMask = random.Uint64() >> unusedBits
	}
	var words [scalar.ScalarSize/8 + 1]uint64
	var randomBits uint64
	for count := 0; nonzeroDigitMask != 0; count, nonzeroDigitMask = count+1, nonzeroDigitMask&(nonzeroDigitMask-1) {
		// Each digit takes its own byte.
		if randomBits >>= 8; count%8 == 0 {
			randomBits = random.Uint64()
		}
		digit, bitOffset := randomBits&(1<<(s.windowBits-1)-1)+1, uint(bits.TrailingZeros64(nonzeroDigitMask)*s.windowBits)
		words[bitOffset/64] |= digit << (bitOffset % 64)
		words[bitOffset/64+1] |= digit >> (64 - bitOffset%64)
	}
	for index := range len(coefficient) / 8 {
		binary.LittleEndian.PutUint64(coefficient[8*index:], words[index])
	}
	return coefficient
}
