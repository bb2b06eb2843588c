// Package signature signs and verifies Ed25519 under ZIP-215, whose rules make single and batch
// verification agree on every input.
package signature

import (
	"crypto"
	"crypto/ed25519"
	"errors"
	"io"

	"github.com/oasisprotocol/curve25519-voi/curve"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// The library's default rules are not those of ZIP-215.
var zip215Options = &voi.Options{Verify: voi.VerifyOptionsZIP_215}

// Verify reports whether signature is valid for digest under key.
func Verify(key protocol.PublicKey, digest protocol.Hash, signature protocol.Signature) bool {
	return voi.VerifyWithOptions(key[:], digest[:], signature[:], zip215Options)
}

// VerifyTransaction reports whether transaction has a valid signature under the key that it names.
func VerifyTransaction(network protocol.Network, transaction *protocol.Transaction) bool {
	return Verify(transaction.PublicKey, transaction.SigningDigest(network), transaction.Signature)
}

// CheckPublicKey checks that an Ed25519 or VRF key may be registered. Anyone can sign for a key of small
// order, and a non-canonical encoding would let one point be registered twice.
func CheckPublicKey(key protocol.PublicKey) error {
	compressed := curve.CompressedEdwardsY(key)
	var point curve.EdwardsPoint
	if _, err := point.SetCompressedY(&compressed); err != nil || !compressed.IsCanonicalVartime() {
		return errors.New("not the canonical encoding of an edwards25519 point")
	}
	if point.IsSmallOrder() {
		return errors.New("point has small order")
	}
	return nil
}

// Sign returns the same signature as crypto/ed25519, in about half the time.
func Sign(key ed25519.PrivateKey, digest protocol.Hash) protocol.Signature {
	return protocol.Signature(voi.Sign(voi.PrivateKey(key), digest[:]))
}

// NewSigner returns a crypto.Signer with the speed of Sign. Its public key is an ed25519.PublicKey.
func NewSigner(key ed25519.PrivateKey) crypto.Signer { return signer{key} }

type signer struct {
	key ed25519.PrivateKey
}

func (s signer) Public() crypto.PublicKey { return s.key.Public() }

func (s signer) Sign(_ io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	if options.HashFunc() != crypto.Hash(0) {
		return nil, errors.New("signer supports only pure Ed25519, without a hash function")
	}
	return voi.Sign(voi.PrivateKey(s.key), message), nil
}
