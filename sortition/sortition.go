// Package sortition draws proposers and committees by stake, secretly and verifiably.
//
// A validator evaluates a verifiable random function (ECVRF-EDWARDS25519-SHA512-ELL2, RFC 9381) on a
// Draw. The result gives it a Poisson-distributed number of seats, and nobody else learns that number
// until it publishes the proof.
package sortition

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/ecvrf"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// ErrInvalidProof reports a proof that does not verify for the key and draw.
var ErrInvalidProof = errors.New("sortition proof is invalid")

// Draw identifies one selection.
type Draw struct {
	RoundSeed protocol.Hash
	Period    uint32
	Step      uint8
	Role      Role
}

// Digest returns the VRF input.
func (d Draw) Digest(network protocol.Network) protocol.Hash {
	return network.Digest("sortition", d.RoundSeed[:], binary.BigEndian.AppendUint32(nil, d.Period), []byte{d.Step, byte(d.Role)})
}

// Prove evaluates draw with the VRF key of validator.
func Prove(network protocol.Network, key ed25519.PrivateKey, validator protocol.ValidatorID, draw Draw) (protocol.VRFProof, protocol.Hash) {
	input := draw.Digest(network)
	proof := protocol.VRFProof(ecvrf.Prove([]byte(key), input[:]))
	result, err := ExtractResult(network, validator, proof)
	if err != nil {
		panic(err) // a proof from ecvrf.Prove always decodes
	}
	return proof, result
}

// Verify checks proof and returns the result that Prove returned with it.
func Verify(network protocol.Network, key protocol.PublicKey, validator protocol.ValidatorID, draw Draw, proof protocol.VRFProof) (protocol.Hash, error) {
	input := draw.Digest(network)
	isValid, output := ecvrf.Verify(key[:], proof[:], input[:])
	if !isValid {
		return protocol.Hash{}, ErrInvalidProof
	}
	return hashOutput(network, validator, output), nil
}

// ExtractResult returns the result that proof claims, without verifying it, at a tenth of the cost of Verify.
func ExtractResult(network protocol.Network, validator protocol.ValidatorID, proof protocol.VRFProof) (protocol.Hash, error) {
	output, err := ecvrf.ProofToHash(proof[:])
	if err != nil {
		return protocol.Hash{}, ErrInvalidProof
	}
	return hashOutput(network, validator, output), nil
}

func hashOutput(network protocol.Network, validator protocol.ValidatorID, output []byte) protocol.Hash {
	return network.Digest("sortition-result", binary.BigEndian.AppendUint16(nil, uint16(validator)), output)
}

// Priority returns the lowest hash over the seats of result; the lowest priority, compared as bytes,
// wins. Without a seat it returns the highest possible value.
func Priority(network protocol.Network, result protocol.Hash, seats uint32) protocol.Hash {
	lowest := protocol.Hash(bytes.Repeat([]byte{0xff}, len(result)))
	for seat := range seats {
		hash := network.Digest("seat-priority", result[:], binary.BigEndian.AppendUint32(nil, seat))
		if bytes.Compare(hash[:], lowest[:]) < 0 {
			lowest = hash
		}
	}
	return lowest
}
