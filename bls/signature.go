package bls

import (
	"crypto/rand"
	"fmt"
	"slices"

	blst "github.com/supranational/blst/bindings/go"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// Signature is a decompressed signature or a sum of them. It is on the curve, but may be outside the
// subgroup: verification checks that, so an aggregator pays for the check once for each aggregate.
// A Signature is immutable.
type Signature struct {
	point blst.P1Affine
}

// DecompressSignature decodes encoded and rejects the identity.
func DecompressSignature(encoded protocol.BLSSignature) (*Signature, error) {
	signature := new(Signature)
	if signature.point.Uncompress(encoded[:]) == nil {
		return nil, fmt.Errorf("%w: not a compressed curve point", ErrInvalidSignature)
	}
	if signature.isIdentity() {
		return nil, fmt.Errorf("%w: point is the identity", ErrInvalidSignature)
	}
	return signature, nil
}

// YCoordinate is the half of a signature that compression omits. Computing it takes 15 µs, and checking it under 1 µs.
type YCoordinate [48]byte

// GetY returns the argument of DecompressSignatureWithY.
func (s *Signature) GetY() YCoordinate { return YCoordinate(s.point.Serialize()[len(YCoordinate{}):]) }

// DecompressSignatureWithY has the result of DecompressSignature for every y, and is fast if y is that of the signature.
func DecompressSignatureWithY(encoded protocol.BLSSignature, y YCoordinate) (*Signature, error) {
	const flagBits = 0xe0
	uncompressed := slices.Concat(encoded[:], y[:])
	uncompressed[0] &^= flagBits
	signature := new(Signature)
	// Deserialize checks that the point is on the curve.
	if signature.point.Deserialize(uncompressed) == nil || signature.isIdentity() || signature.Compress() != encoded {
		return DecompressSignature(encoded)
	}
	return signature, nil
}

func (s *Signature) isIdentity() bool { return s.point == blst.P1Affine{} }

// Compress returns the signature's encoding.
func (s *Signature) Compress() protocol.BLSSignature {
	return protocol.BLSSignature(s.point.Compress())
}

// SumSignatures returns the aggregate of signatures. The sum of none is the identity, which is invalid.
func SumSignatures(signatures []*Signature) *Signature {
	if len(signatures) == 0 {
		return new(Signature)
	}
	points := make([]*blst.P1Affine, len(signatures))
	for index, signature := range signatures {
		points[index] = &signature.point
	}
	return &Signature{point: *blst.P1AffinesAdd(points).ToAffine()}
}

// AggregateSignatures decompresses and adds encoded signatures without verifying them. A caller that
// may have to bisect keeps the results of DecompressSignature and uses SumSignatures instead.
func AggregateSignatures(encoded []protocol.BLSSignature) (protocol.BLSSignature, error) {
	if len(encoded) == 0 {
		return protocol.BLSSignature{}, fmt.Errorf("%w: aggregate has no signature", ErrInvalidSignature)
	}
	signatures := make([]*Signature, len(encoded))
	for index := range encoded {
		var err error
		if signatures[index], err = DecompressSignature(encoded[index]); err != nil {
			return protocol.BLSSignature{}, fmt.Errorf("signature %d: %w", index, err)
		}
	}
	return SumSignatures(signatures).Compress(), nil
}

// Verify reports whether encoded is a signature on digest under k.
func (k *PublicKey) Verify(digest protocol.Hash, encoded protocol.BLSSignature) bool {
	signature, err := DecompressSignature(encoded)
	return err == nil && k.VerifyDecompressed(digest, signature)
}

// VerifyDecompressed is Verify for a decompressed signature.
func (k *PublicKey) VerifyDecompressed(digest protocol.Hash, signature *Signature) bool {
	return k.verifyInDomain(digest, signature, signatureDomain)
}

// VerifyPossession reports whether proof is the result of ProvePossession for k and digest.
func (k *PublicKey) VerifyPossession(digest protocol.Hash, proof protocol.BLSSignature) bool {
	signature, err := DecompressSignature(proof)
	return err == nil && k.verifyInDomain(digest, signature, possessionDomain)
}

func (k *PublicKey) verifyInDomain(digest protocol.Hash, signature *Signature, domain []byte) bool {
	const checkSignatureSubgroup, checkKeySubgroup = true, false
	return !k.isIdentity() && !signature.isIdentity() && signature.point.Verify(checkSignatureSubgroup, &k.point, checkKeySubgroup, digest[:], domain)
}

// Claim states that Signature is a signature on Digest under Key.
type Claim struct {
	Key       *PublicKey
	Digest    protocol.Hash
	Signature protocol.BLSSignature
}

// VerifyBatch reports whether Verify accepts every one of claims, at about half the cost. It accepts an
// invalid batch with probability 2^-128.
func VerifyBatch(claims []Claim) bool {
	if len(claims) == 0 {
		return true
	}
	keys, signatures, messages := make([]*blst.P2Affine, len(claims)), make([]*blst.P1Affine, len(claims)), make([]blst.Message, len(claims))
	for index := range claims {
		claim := &claims[index]
		signature, err := DecompressSignature(claim.Signature)
		if err != nil || claim.Key.isIdentity() {
			return false
		}
		keys[index], signatures[index], messages[index] = &claim.Key.point, &signature.point, claim.Digest[:]
	}
	const coefficientBits = 128
	drawCoefficient := func(coefficient *blst.Scalar) {
		var random [SecretKeySize]byte
		_, _ = rand.Read(random[:coefficientBits/8]) // never fails
		coefficient.FromLEndian(random[:])
	}
	return new(blst.P1Affine).MultipleAggregateVerify(signatures, true, keys, false, messages, signatureDomain, drawCoefficient, coefficientBits)
}
