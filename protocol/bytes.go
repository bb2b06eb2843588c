package protocol

import (
	"encoding/hex"
	"fmt"

	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Fixed-size byte strings. Their text form is lowercase hexadecimal.
type (
	// Hash is a SHA-256 digest.
	Hash [32]byte
	// PublicKey is an Ed25519, ECVRF or X25519 public key.
	PublicKey [32]byte
	// Signature is an Ed25519 signature, verified under ZIP-215.
	Signature [64]byte
	// VRFProof is an ECVRF-EDWARDS25519-SHA512-ELL2 proof (RFC 9381).
	VRFProof [80]byte
	// BLSPublicKey is a compressed BLS12-381 G2 point.
	BLSPublicKey [96]byte
	// BLSSignature is a compressed BLS12-381 G1 point.
	BLSSignature [48]byte
)

// DecodeHex fills destination from hexadecimal text of exactly its length. Errors start with name.
func DecodeHex(name string, destination, text []byte) error {
	if len(text) != 2*len(destination) {
		return fmt.Errorf("%s has %d characters, expected %d hexadecimal digits", name, len(text), 2*len(destination))
	}
	if _, err := hex.Decode(destination, text); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// Code implements codec.Message.
func (h *Hash) Code(c *codec.Coder) { c.Fixed(h[:]) }

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error { return DecodeHex("hash", h[:], text) }

func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText implements encoding.TextMarshaler.
func (k PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PublicKey) UnmarshalText(text []byte) error { return DecodeHex("public key", k[:], text) }

// MarshalText implements encoding.TextMarshaler.
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Signature) UnmarshalText(text []byte) error { return DecodeHex("signature", s[:], text) }

// MarshalText implements encoding.TextMarshaler.
func (p VRFProof) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, p[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *VRFProof) UnmarshalText(text []byte) error { return DecodeHex("VRF proof", p[:], text) }

// MarshalText implements encoding.TextMarshaler.
func (k BLSPublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *BLSPublicKey) UnmarshalText(text []byte) error {
	return DecodeHex("BLS public key", k[:], text)
}

// MarshalText implements encoding.TextMarshaler.
func (s BLSSignature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *BLSSignature) UnmarshalText(text []byte) error {
	return DecodeHex("BLS signature", s[:], text)
}
