package keys

import (
	"io"

	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"github.com/dovetail-clearing/dovetail/internal/inputfile"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Registration is the public data that registers a key set.
type Registration struct {
	Keys       protocol.ValidatorKeys `json:"keys"`
	Possession protocol.BLSSignature  `json:"possession_proof"`
}

// BuildRegistration returns the public keys and their proof of possession for networkName.
func (v *Validator) BuildRegistration(networkName string) Registration {
	public := v.Public()
	return Registration{Keys: public, Possession: v.BLS.ProvePossession(public.DigestPossession(networkName))}
}

// Rotation lets a key set replace that of one validator, which it names by its signing key.
type Rotation struct {
	Replaces protocol.PublicKey     `json:"replaces_signing_key"`
	Proof    protocol.RotationProof `json:"proof"`
}

// RegistrationFile is the content of a registration file, which holds no secret.
type RegistrationFile struct {
	FormatVersion uint8 `json:"format_version"`
	Registration
	// Rotations is empty in the registration of a new validator.
	Rotations []Rotation `json:"rotations,omitempty"`
}

// GenerateRegistration returns a new key set and its registration, with a Rotation for each of replaced.
// Only now can the transport key be proven, because the Ed25519 key from which it derives is not stored.
func GenerateRegistration(random io.Reader, networkName string, replaced ...protocol.PublicKey) (*Validator, *RegistrationFile, error) {
	validator, err := GenerateValidator(random)
	if err != nil {
		return nil, nil, err
	}
	transportSigner, err := GenerateSigner(random)
	if err != nil {
		return nil, nil, err
	}
	validator.Transport = [32]byte(x25519.EdPrivateKeyToX25519([]byte(transportSigner)))
	file := &RegistrationFile{FormatVersion: formatVersion, Registration: validator.BuildRegistration(networkName)}
	for _, signingKey := range replaced {
		digest := file.Keys.DigestRotation(networkName, signingKey)
		file.Rotations = append(file.Rotations, Rotation{Replaces: signingKey, Proof: protocol.RotationProof{
			Signing:         signature.Sign(validator.Signing, digest),
			VRF:             signature.Sign(validator.VRF, digest),
			TransportSigner: GetPublicKey(transportSigner),
			Transport:       signature.Sign(transportSigner, digest),
			BLS:             validator.BLS.ProvePossession(digest),
		}})
	}
	return validator, file, nil
}

// ParseRegistration decodes a registration file. It does not check the keys or the proofs.
func ParseRegistration(data []byte) (*RegistrationFile, error) {
	file := new(RegistrationFile)
	return file, inputfile.DecodeJSON("validator registration", data, file)
}

// FindRotation returns the proof for the validator with signingKey, or nil.
func (f *RegistrationFile) FindRotation(signingKey protocol.PublicKey) *protocol.RotationProof {
	for index := range f.Rotations {
		if f.Rotations[index].Replaces == signingKey {
			return &f.Rotations[index].Proof
		}
	}
	return nil
}
