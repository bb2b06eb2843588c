package bls

import (
	"errors"
	"fmt"
	"io"
	"math/big"
	"math/bits"
	"slices"

	blst "github.com/supranational/blst/bindings/go"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const scalarBits = 255

var groupOrder, _ = new(big.Int).SetString("73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001", 16)

// ThresholdKey is the public side of a Shamir sharing. Share i is the polynomial's value at i+1.
type ThresholdKey struct {
	commitments []*PublicKey
}

// ParseThresholdKey validates each of commitments, the polynomial's coefficients in G2.
func ParseThresholdKey(commitments []protocol.BLSPublicKey) (*ThresholdKey, error) {
	if len(commitments) == 0 {
		return nil, fmt.Errorf("%w: threshold key has no commitment", ErrInvalidPublicKey)
	}
	key := &ThresholdKey{commitments: make([]*PublicKey, len(commitments))}
	for index, commitment := range commitments {
		var err error
		if key.commitments[index], err = ParsePublicKey(commitment); err != nil {
			return nil, fmt.Errorf("commitment %d: %w", index, err)
		}
	}
	return key, nil
}

// Threshold returns the number of shares that Recover needs.
func (k *ThresholdKey) Threshold() int { return len(k.commitments) }

// PublicKey returns the key under which a recovered signature verifies.
func (k *ThresholdKey) PublicKey() *PublicKey { return k.commitments[0] }

// ComputeShareKey returns the public key of the share at index, which is from 0 to 65534. It costs a few
// milliseconds at a threshold above 100, so verify the recovered signature first, and shares only
// if that fails.
func (k *ThresholdKey) ComputeShareKey(index int) *PublicKey {
	x := uint16(index + 1)
	littleEndianX := []byte{byte(x), byte(x >> 8)}
	var value blst.P2
	for _, commitment := range slices.Backward(k.commitments) {
		value.MultAssign(littleEndianX, bits.Len16(x)).AddAssign(&commitment.point)
	}
	return &PublicKey{point: *value.ToAffine()}
}

// SignatureShare is a signature made with the share at Index.
type SignatureShare struct {
	Index     int
	Signature protocol.BLSSignature
}

// VerifyShare reports whether share is a valid signature share on digest.
func (k *ThresholdKey) VerifyShare(digest protocol.Hash, share SignatureShare) bool {
	return isShareIndex(share.Index) && k.ComputeShareKey(share.Index).Verify(digest, share.Signature)
}

func isShareIndex(index int) bool { return index >= 0 && index < protocol.MaxBeaconShares }

// Recover interpolates shares, which must have distinct indexes. The result is the group's signature
// only if all shares are valid and there are at least as many as the threshold: the caller verifies it.
func Recover(shares []SignatureShare) (protocol.BLSSignature, error) {
	if len(shares) == 0 {
		return protocol.BLSSignature{}, errors.New("no signature share to recover from")
	}
	points := make(blst.P1Affines, len(shares))
	scalars := make([]byte, 0, len(shares)*SecretKeySize)
	var seen [protocol.MaxBeaconShares]bool
	for index, share := range shares {
		if !isShareIndex(share.Index) || seen[share.Index] {
			return protocol.BLSSignature{}, fmt.Errorf("share index %d is repeated or outside 0 to %d", share.Index, protocol.MaxBeaconShares-1)
		}
		seen[share.Index] = true
		signature, err := DecompressSignature(share.Signature)
		if err != nil {
			return protocol.BLSSignature{}, fmt.Errorf("share %d: %w", share.Index, err)
		}
		points[index] = signature.point
	}
	for _, share := range shares {
		coefficient := computeLagrangeCoefficient(shares, share.Index).FillBytes(make([]byte, SecretKeySize))
		slices.Reverse(coefficient)
		scalars = append(scalars, coefficient...)
	}
	return protocol.BLSSignature(points.Mult(scalars, scalarBits).Compress()), nil
}

// computeLagrangeCoefficient returns the weight of the share at shareIndex in the polynomial's value at 0.
func computeLagrangeCoefficient(shares []SignatureShare, shareIndex int) *big.Int {
	numerator, denominator, factor := big.NewInt(1), big.NewInt(1), new(big.Int)
	for _, other := range shares {
		if other.Index != shareIndex {
			numerator.Mul(numerator, factor.SetInt64(int64(other.Index+1)))
			denominator.Mul(denominator, factor.SetInt64(int64(other.Index-shareIndex)))
		}
	}
	denominator.ModInverse(denominator.Mod(denominator, groupOrder), groupOrder)
	return numerator.Mod(numerator.Mul(numerator, denominator), groupOrder)
}

// Deal creates a threshold key and its shares. The caller learns the group's secret, so Deal is for
// development networks and tests only.
func Deal(random io.Reader, threshold, shareCount int) (commitments []protocol.BLSPublicKey, shares []*SecretKey, err error) {
	if threshold < 1 || threshold > shareCount || shareCount > protocol.MaxBeaconShares {
		return nil, nil, fmt.Errorf("threshold is %d of %d shares, expected 1 <= threshold <= shares <= %d", threshold, shareCount, protocol.MaxBeaconShares)
	}
	polynomial := make(Polynomial, threshold)
	for degree := range polynomial {
		if polynomial[degree], err = GenerateKey(random); err != nil {
			return nil, nil, err
		}
	}
	shares = make([]*SecretKey, shareCount)
	for index := range shares {
		if shares[index], err = polynomial.ComputeShare(index); err != nil {
			return nil, nil, err
		}
	}
	return polynomial.Commit(), shares, nil
}
