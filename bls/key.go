// Package bls provides the BLS12-381 signatures of stake votes and epoch seeds, on the blst library.
//
// Signatures are in G1 and public keys in G2. The ciphersuite is the proof-of-possession scheme of
// draft-irtf-cfrg-bls-signature, and every message is a 32-byte digest.
//
// By default blst requires the ADX instructions on amd64. Release builds set
// CGO_CFLAGS="-O2 -D__BLST_PORTABLE__", with which it selects its code path at run time.
package bls

import (
	"errors"
	"fmt"
	"io"

	blst "github.com/supranational/blst/bindings/go"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// SecretKeySize is the length of an encoded secret key.
const SecretKeySize = 32

// Errors for use with errors.Is.
var (
	ErrInvalidPublicKey = errors.New("invalid BLS public key")
	ErrInvalidSignature = errors.New("invalid BLS signature")
)

var (
	signatureDomain  = []byte("BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_")
	possessionDomain = []byte("BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_")
)

// SecretKey is a validator's vote key or one share of the beacon key.
type SecretKey struct {
	scalar blst.SecretKey
}

// GenerateKey derives a key from 32 bytes of random.
func GenerateKey(random io.Reader) (*SecretKey, error) {
	var seed [32]byte
	if _, err := io.ReadFull(random, seed[:]); err != nil {
		return nil, fmt.Errorf("read BLS key seed: %w", err)
	}
	return DeriveKey(seed), nil
}

// DeriveKey returns the key that the ciphersuite's KeyGen derives from seed.
func DeriveKey(seed [32]byte) *SecretKey { return &SecretKey{scalar: *blst.KeyGen(seed[:])} }

// ParseSecretKey decodes a 32-byte big-endian scalar, which must be above 0 and below the group order.
func ParseSecretKey(data []byte) (*SecretKey, error) {
	key := new(SecretKey)
	if key.scalar.Deserialize(data) == nil {
		return nil, fmt.Errorf("BLS secret key of %d bytes is not a %d-byte nonzero scalar below the group order", len(data), SecretKeySize)
	}
	return key, nil
}

// Bytes returns the encoding that ParseSecretKey reads.
func (k *SecretKey) Bytes() []byte { return k.scalar.Serialize() }

// Negate returns the key whose signatures cancel those of k in an aggregate. Anyone can register such a
// pair, so tests use it to show that the pair does no harm.
func (k *SecretKey) Negate() *SecretKey {
	negated, _ := new(blst.Scalar).Sub(&k.scalar) // reports false only for a zero result
	return &SecretKey{scalar: *negated}
}

// PublicKey computes the compressed public key.
func (k *SecretKey) PublicKey() protocol.BLSPublicKey {
	return protocol.BLSPublicKey(new(blst.P2Affine).From(&k.scalar).Compress())
}

// Sign signs digest. With a beacon share, the result is a signature share.
func (k *SecretKey) Sign(digest protocol.Hash) protocol.BLSSignature {
	return k.signInDomain(digest, signatureDomain)
}

// ProvePossession returns a proof of possession. digest is that of ValidatorKeys.DigestPossession,
// which covers the public key.
func (k *SecretKey) ProvePossession(digest protocol.Hash) protocol.BLSSignature {
	return k.signInDomain(digest, possessionDomain)
}

func (k *SecretKey) signInDomain(digest protocol.Hash, domain []byte) protocol.BLSSignature {
	return protocol.BLSSignature(new(blst.P1Affine).Sign(&k.scalar, digest[:], domain).Compress())
}

// PublicKey is a decompressed public key or a sum of them. It is immutable.
type PublicKey struct {
	point blst.P2Affine
}

// ParsePublicKey decompresses encoded and rejects the identity and any point outside the subgroup.
func ParsePublicKey(encoded protocol.BLSPublicKey) (*PublicKey, error) {
	key, err := DecompressPublicKey(encoded)
	if err != nil {
		return nil, err
	}
	if !key.point.InG2() {
		return nil, fmt.Errorf("%w: point is outside the subgroup", ErrInvalidPublicKey)
	}
	return key, nil
}

// DecompressPublicKey is ParsePublicKey without the subgroup check, which is most of its cost.
// It is for keys that were validated at registration.
func DecompressPublicKey(encoded protocol.BLSPublicKey) (*PublicKey, error) {
	key := new(PublicKey)
	if key.point.Uncompress(encoded[:]) == nil {
		return nil, fmt.Errorf("%w: not a compressed curve point", ErrInvalidPublicKey)
	}
	if key.isIdentity() {
		return nil, fmt.Errorf("%w: point is the identity", ErrInvalidPublicKey)
	}
	return key, nil
}

func (k *PublicKey) isIdentity() bool { return k.point == blst.P2Affine{} }

// Compress returns the key's encoding.
func (k *PublicKey) Compress() protocol.BLSPublicKey {
	return protocol.BLSPublicKey(k.point.Compress())
}

// SumPublicKeys returns the aggregate of keys, each of which must have a verified proof of possession.
// The sum of no keys is the identity, under which no signature is valid.
func SumPublicKeys(keys []*PublicKey) *PublicKey {
	if len(keys) == 0 {
		return new(PublicKey)
	}
	points := make([]*blst.P2Affine, len(keys))
	for index, key := range keys {
		points[index] = &key.point
	}
	return &PublicKey{point: *blst.P2AffinesAdd(points).ToAffine()}
}

// Subtract returns the aggregate k without the keys that make up other.
func (k *PublicKey) Subtract(other *PublicKey) *PublicKey {
	var difference blst.P2
	difference.FromAffine(&k.point)
	return &PublicKey{point: *difference.SubAssign(&other.point).ToAffine()}
}
