package chaintest

import (
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// SmallOrderEncodings are the 14 encodings, canonical or not, of the 8 points of small order. Under
// ZIP-215, any one of them as R, with s = 0, is a valid signature on any message for any other as the key.
var SmallOrderEncodings = decodePoints(
	"0100000000000000000000000000000000000000000000000000000000000000",
	"0100000000000000000000000000000000000000000000000000000000000080",
	"0000000000000000000000000000000000000000000000000000000000000000",
	"0000000000000000000000000000000000000000000000000000000000000080",
	"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
	"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc85",
	"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
	"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa",
	"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
	"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
	"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
)

func decodePoints(texts ...string) (points []protocol.PublicKey) {
	for _, text := range texts {
		points = append(points, protocol.PublicKey(require.Value(hex.DecodeString(text))))
	}
	return points
}

// SignatureCase is a signature on which Ed25519 libraries may disagree, with its validity under ZIP-215.
type SignatureCase struct {
	Name      string             `json:"name"`
	PublicKey protocol.PublicKey `json:"public_key"`
	Digest    protocol.Hash      `json:"digest"`
	Signature protocol.Signature `json:"signature"`
	IsValid   bool               `json:"valid"`
}

// BuildSignatureCases returns signatures on digest under the key whose label is keyLabel.
func BuildSignatureCases(keyLabel string, digest protocol.Hash) []SignatureCase {
	key := DeriveKey(keyLabel)
	publicKey, ordinary := GetPublicKey(key), signature.Sign(key, digest)
	expanded := sha512.Sum512(key.Seed())
	expanded[0] &= 248
	expanded[31] = expanded[31]&127 | 64
	secret := require.Value(scalar.NewFromBytesModOrder(expanded[:32]))
	signWithCommitment := func(commitment [32]byte, nonce *scalar.Scalar) (result protocol.Signature) {
		hash := sha512.Sum512(slices.Concat(commitment[:], publicKey[:], digest[:]))
		response := require.Value(scalar.NewFromBytesModOrderWide(hash[:]))
		copy(result[:32], commitment[:])
		copy(result[32:], require.Value(response.Add(response.Mul(response, secret), nonce).MarshalBinary()))
		return result
	}

	var cases []SignatureCase
	add := func(name string, isValid bool, value protocol.Signature) {
		cases = append(cases, SignatureCase{Name: name, PublicKey: publicKey, Digest: digest, Signature: value, IsValid: isValid})
	}
	add("ordinary", true, ordinary)
	for index, encoding := range SmallOrderEncodings {
		add(fmt.Sprintf("small_order_r_%d", index), true, signWithCommitment(encoding, scalar.New()))
	}
	mixed := curve.NewEdwardsPoint().Add(curve.ED25519_BASEPOINT_POINT, curve.EIGHT_TORSION[1])
	add("mixed_order_r", true, signWithCommitment(*curve.NewCompressedEdwardsY().SetEdwardsPoint(mixed), scalar.One()))
	add("r_not_on_curve", false, signWithCommitment([32]byte{2}, scalar.New()))
	add("wrong_s", false, signWithCommitment([32]byte(ordinary[:32]), scalar.One()))

	unreduced, carry := ordinary, 0
	for index, orderByte := range require.Value(scalar.BASEPOINT_ORDER.MarshalBinary()) {
		carry += int(unreduced[32+index]) + int(orderByte)
		unreduced[32+index], carry = byte(carry), carry>>8
	}
	add("s_plus_group_order", false, unreduced)
	return cases
}
