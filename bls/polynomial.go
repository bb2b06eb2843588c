package bls

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	blst "github.com/supranational/blst/bindings/go"

	"github.com/dovetail-clearing/dovetail/protocol"
)

var errZeroSecret = errors.New("the resulting BLS secret is zero")

// ReduceSecretKey returns the big-endian integer in data, of at least 32 bytes, modulo the group order.
func ReduceSecretKey(data []byte) (*SecretKey, error) {
	key := new(SecretKey)
	if key.scalar.FromBEndian(data) == nil {
		return nil, fmt.Errorf("BLS secret of %d bytes is shorter than %d bytes, or a multiple of the group order", len(data), SecretKeySize)
	}
	return key, nil
}

// SumSecretKeys returns the sum of keys modulo the group order.
func SumSecretKeys(keys []*SecretKey) (*SecretKey, error) {
	sum := new(SecretKey)
	for _, key := range keys {
		sum.scalar.AddAssign(&key.scalar)
	}
	if !sum.scalar.Valid() {
		return nil, errZeroSecret
	}
	return sum, nil
}

// Polynomial is the secret side of a Shamir sharing: its coefficients, from the constant one.
type Polynomial []*SecretKey

// Commit returns the commitments that ParseThresholdKey reads.
func (p Polynomial) Commit() []protocol.BLSPublicKey {
	commitments := make([]protocol.BLSPublicKey, len(p))
	for degree, coefficient := range p {
		commitments[degree] = coefficient.PublicKey()
	}
	return commitments
}

// ComputeShare returns the share at index, which is the polynomial's value at index+1.
func (p Polynomial) ComputeShare(index int) (*SecretKey, error) {
	var encodedX [SecretKeySize]byte
	binary.BigEndian.PutUint64(encodedX[SecretKeySize-8:], uint64(index+1))
	x, share := new(blst.Scalar).Deserialize(encodedX[:]), new(SecretKey)
	// blst computes each result also when it reports that the result is zero.
	for _, coefficient := range slices.Backward(p) {
		share.scalar.MulAssign(x)
		share.scalar.AddAssign(&coefficient.scalar)
	}
	if !share.scalar.Valid() {
		return nil, fmt.Errorf("share %d: %w", index, errZeroSecret)
	}
	return share, nil
}
