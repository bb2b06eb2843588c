package signature

import (
	"encoding/binary"
	"math/big"
	"math/bits"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// groupOrder is 2^252 + 27742317777372353535851937790883648493 (RFC 8032, section 5.1).
var groupOrder, _ = new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)

// productSum is a sum of products of public integers. It is reduced once, which is several times faster than arithmetic on scalars.
type productSum struct{ value big.Int }

// productOperands is the reusable memory of addProduct.
type productOperands struct{ first, second, product big.Int }

// addProduct takes little-endian integers whose lengths are multiples of 8 bytes.
func (s *productSum) addProduct(operands *productOperands, first, second []byte) {
	s.value.Add(&s.value, operands.product.Mul(setLittleEndian(&operands.first, first), setLittleEndian(&operands.second, second)))
}

// reduceSum returns the sum modulo groupOrder.
func (s *productSum) reduceSum() *scalar.Scalar {
	var buffer [scalar.ScalarSize]byte
	slices.Reverse(s.value.Mod(&s.value, groupOrder).FillBytes(buffer[:]))
	reduced, _ := scalar.NewFromBits(buffer[:]) // The length is right.
	return reduced
}

func setLittleEndian(integer *big.Int, encoded []byte) *big.Int {
	words := integer.Bits()[:0]
	for ; len(encoded) > 0; encoded = encoded[8:] {
		for shift := 0; shift < 64; shift += bits.UintSize {
			words = append(words, big.Word(binary.LittleEndian.Uint64(encoded)>>shift))
		}
	}
	return integer.SetBits(words)
}
