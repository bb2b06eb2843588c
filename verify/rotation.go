package verify

import (
	"bytes"

	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// CheckRotation checks keys with CheckValidatorKeys, and then that the holder of all four secrets made
// proof for the validator whose registered signing key is replaced.
func CheckRotation(networkName string, replaced protocol.PublicKey, keys *protocol.ValidatorKeys, proof *protocol.RotationProof) error {
	blsKey, err := parseValidatorKeys(keys)
	if err != nil {
		return err
	}
	transportKey, isPoint := x25519.EdPublicKeyToX25519(proof.TransportSigner[:])
	if !isPoint || !bytes.Equal(transportKey, keys.Transport[:]) {
		return ErrInvalidPossession.wrap("transport_signer %s does not correspond to transport_key %s", proof.TransportSigner, keys.Transport)
	}
	digest := keys.DigestRotation(networkName, replaced)
	areSignaturesValid := signature.VerifyBatch([]signature.Item{
		{Key: keys.Signing, Digest: digest, Signature: proof.Signing},
		{Key: keys.VRF, Digest: digest, Signature: proof.VRF},
		{Key: proof.TransportSigner, Digest: digest, Signature: proof.Transport},
	})
	if !areSignaturesValid || !blsKey.VerifyPossession(digest, proof.BLS) {
		return ErrInvalidPossession.wrap("the rotation proof does not verify for these keys, replacing signing key %s on network %q", replaced, networkName)
	}
	return nil
}
