package signature_test

import (
	"crypto/sha512"
	"math/big"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"filippo.io/edwards25519/field"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/chaintest"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func attachHints(items []signature.Item) []signature.Item {
	items = slices.Clone(items)
	for index := range items {
		items[index].Hint = new(signature.ComputeHint(&items[index].Signature))
	}
	return items
}

// listHints returns the correct hint of value, and those that a faulty sender would try.
func listHints(value *protocol.Signature) map[string]signature.Hint {
	correct := signature.ComputeHint(value)
	x := require.Value(new(field.Element).SetBytes(correct[:]))
	flipped, topBitSet, unreduced := correct, correct, correct
	flipped[1] ^= 1
	topBitSet[31] |= 0x80
	slices.Reverse(unreduced[:])
	prime := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	slices.Reverse(prime.Add(prime, new(big.Int).SetBytes(unreduced[:])).FillBytes(unreduced[:]))
	return map[string]signature.Hint{
		"correct": correct, "negated": signature.Hint(x.Negate(x).Bytes()), "flipped": flipped, "zero": {}, "top bit": topBitSet, "unreduced": unreduced,
	}
}

func TestAcceptedHintGivesTheDecompressedPoint(t *testing.T) {
	if strconv.IntSize < 64 {
		t.Skip("hints are ignored on 32-bit platforms")
	}
	random := rand.NewChaCha8([32]byte{1})
	encodings := slices.Clone(chaintest.SmallOrderEncodings[:])
	smallOrderCount := len(encodings)
	for range 400 { // About half encode a point, of any order.
		var encoding protocol.PublicKey
		_, _ = random.Read(encoding[:])
		encodings = append(encodings, encoding)
	}
	for index, encoding := range encodings {
		commitment, value := curve.CompressedEdwardsY(encoding), protocol.Signature(append(encoding[:], make([]byte, 32)...))
		expected, err := curve.NewEdwardsPoint().SetCompressedY(&commitment)
		for name, hint := range listHints(&value) {
			var actual curve.EdwardsPoint
			isAccepted := signature.ApplyHint(&actual, &commitment, &hint)
			// Addition uses the coordinate T, which Equal does not.
			if isAccepted && (err != nil || actual.Add(&actual, curve.ED25519_BASEPOINT_POINT).Equal(curve.NewEdwardsPoint().Add(expected, curve.ED25519_BASEPOINT_POINT)) != 1) {
				t.Errorf("the %s hint of %s gives another point than decompression", name, encoding)
			}
			if !isAccepted && name == "correct" && err == nil && index >= smallOrderCount {
				t.Errorf("the correct hint of %s was ignored", encoding)
			}
		}
	}
}

// A signer can make the equation hold for -R. The signature is then invalid, whatever its hint says.
func TestHintCannotNegateTheCommitment(t *testing.T) {
	// The key is the base point, so the private scalar is 1. R is its negation, and s = 1 + k.
	var key, commitment curve.CompressedEdwardsY
	key.SetEdwardsPoint(curve.ED25519_BASEPOINT_POINT)
	commitment.SetEdwardsPoint(curve.NewEdwardsPoint().Neg(curve.ED25519_BASEPOINT_POINT))
	item := signature.Item{Key: protocol.PublicKey(key)}
	challenge := sha512.Sum512(slices.Concat(commitment[:], key[:], item.Digest[:]))
	response := require.Value(scalar.NewFromBytesModOrderWide(challenge[:]))
	copy(item.Signature[:32], commitment[:])
	require.NoError(t, response.Add(response, scalar.One()).ToBytes(item.Signature[32:]))
	checkAllPaths(t, "negated R", item, buildItems(3, 2), false)
}
