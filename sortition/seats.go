package sortition

import (
	"encoding/binary"
	"math/big"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// firstTermBits scales the series so that its rounding error is far below one step of a 64-bit sample.
const firstTermBits = 128

// CountSeats returns the seats that result gives a validator: the inverse CDF, at the first 64 bits of
// result, of the Poisson distribution with mean expectedSeats * stake / totalStake. It returns 0 unless
// stake <= totalStake. Time grows with the square of the mean, which protocol.Parameters bounds.
//
// The Poisson probabilities are proportional to mean^k / k!. Dividing by the sum of those terms, instead
// of by an exponential, leaves only integer operations and makes the CDF end at exactly 1.
func CountSeats(result protocol.Hash, stake, totalStake uint64, expectedSeats uint32) uint32 {
	if stake == 0 || stake > totalStake {
		return 0
	}
	var terms series
	terms.totalStake.SetUint64(totalStake)
	terms.numerator.Mul(new(big.Int).SetUint64(stake), terms.scratch.SetUint64(uint64(expectedSeats)))

	target := new(big.Int)
	for terms.reset(); terms.term.Sign() > 0; terms.advance() {
		target.Add(target, &terms.term)
	}
	target.Mul(target, terms.scratch.SetUint64(binary.BigEndian.Uint64(result[:])))
	target.Rsh(target, 64)

	// target is below the sum of all terms, so the loop ends.
	for terms.reset(); target.Cmp(&terms.term) >= 0; terms.advance() {
		target.Sub(target, &terms.term)
	}
	return terms.index
}

// series iterates over term[0] = 2^firstTermBits and term[k] = floor(term[k-1] * numerator / (totalStake * k)).
type series struct {
	numerator, totalStake big.Int
	index                 uint32
	term, divisor         big.Int
	product, scratch      big.Int
}

func (s *series) reset() {
	s.index = 0
	s.divisor.SetUint64(0)
	s.term.Lsh(s.term.SetUint64(1), firstTermBits)
}

func (s *series) advance() {
	s.index++
	s.divisor.Add(&s.divisor, &s.totalStake)
	s.product.Mul(&s.term, &s.numerator)
	s.term.QuoRem(&s.product, &s.divisor, &s.scratch)
}
