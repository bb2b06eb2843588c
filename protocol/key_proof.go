package protocol

import (
	"encoding/binary"

	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// DigestKeyPossession returns the message that key signs to be added to firm.
func (n Network) DigestKeyPossession(firm FirmID, key FirmKey) Hash {
	return n.Digest("key-possession", binary.BigEndian.AppendUint16(nil, uint16(firm)), codec.Encode(&key))
}

// DigestRotation returns the message of a RotationProof: k replaces the keys of the validator whose
// registered signing key is replaced.
func (k *ValidatorKeys) DigestRotation(networkName string, replaced PublicKey) Hash {
	return NewPreGenesisNetwork(networkName).Digest("rotation", replaced[:], codec.Encode(k))
}

// RotationProof has a signature on ValidatorKeys.DigestRotation for each of the four new keys.
type RotationProof struct {
	Signing Signature `json:"signing_proof"`
	VRF     Signature `json:"vrf_proof"`
	// TransportSigner is an Ed25519 key whose Montgomery form is the transport key, which cannot sign.
	TransportSigner PublicKey    `json:"transport_signer"`
	Transport       Signature    `json:"transport_proof"`
	BLS             BLSSignature `json:"bls_proof"`
}

// Code implements codec.Message.
func (p *RotationProof) Code(c *codec.Coder) {
	c.Fixed(p.Signing[:])
	c.Fixed(p.VRF[:])
	c.Fixed(p.TransportSigner[:])
	c.Fixed(p.Transport[:])
	c.Fixed(p.BLS[:])
}
