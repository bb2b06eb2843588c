// Package keys creates, stores and loads the secret keys of firms and validators.
//
// A key file is readable only by its owner and is never replaced. A rotation adds a file next to the
// old one, and the validator uses whichever keys the current snapshot names.
package keys

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"io"
	"path/filepath"

	"github.com/dovetail-clearing/dovetail/bls"
	"github.com/dovetail-clearing/dovetail/internal/inputfile"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Validator is one validator's secret key set.
type Validator struct {
	Signing   ed25519.PrivateKey
	VRF       ed25519.PrivateKey
	Transport [32]byte // X25519
	BLS       *bls.SecretKey
}

// secret is 32 secret bytes in a key file.
type secret [32]byte

func (s secret) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

func (s *secret) UnmarshalText(text []byte) error { return protocol.DecodeHex("secret", s[:], text) }

type validatorFile struct {
	FormatVersion uint8                  `json:"format_version"`
	Public        protocol.ValidatorKeys `json:"public"`
	Signing       secret                 `json:"signing_secret"`
	VRF           secret                 `json:"vrf_secret"`
	Transport     secret                 `json:"transport_secret"`
	BLS           secret                 `json:"bls_secret"`
}

// GenerateValidator returns a key set that depends only on the bytes of random.
func GenerateValidator(random io.Reader) (*Validator, error) {
	validator := new(Validator)
	var err error
	if validator.Signing, err = GenerateSigner(random); err != nil {
		return nil, err
	}
	if validator.VRF, err = GenerateSigner(random); err != nil {
		return nil, err
	}
	if _, err = io.ReadFull(random, validator.Transport[:]); err != nil {
		return nil, fmt.Errorf("generate transport key: %w", err)
	}
	if validator.BLS, err = bls.GenerateKey(random); err != nil {
		return nil, err
	}
	return validator, nil
}

// Public derives the public keys. It costs two scalar multiplications, so callers keep the result.
func (v *Validator) Public() protocol.ValidatorKeys {
	transport, err := ecdh.X25519().NewPrivateKey(v.Transport[:])
	if err != nil {
		panic(err) // Every 32-byte string is an X25519 key.
	}
	return protocol.ValidatorKeys{
		Signing:   GetPublicKey(v.Signing),
		VRF:       GetPublicKey(v.VRF),
		Transport: protocol.PublicKey(transport.PublicKey().Bytes()),
		BLS:       v.BLS.PublicKey(),
	}
}

// WriteValidator adds validator to the key directory, and returns the path of its file.
func WriteValidator(directory string, validator *Validator) (string, error) {
	file := validatorFile{
		FormatVersion: formatVersion,
		Public:        validator.Public(),
		Signing:       secret(validator.Signing.Seed()),
		VRF:           secret(validator.VRF.Seed()),
		Transport:     validator.Transport,
		BLS:           secret(validator.BLS.Bytes()),
	}
	path := getValidatorPath(directory, file.Public.Signing)
	return path, ensureValidatorFile(path, file)
}

func getValidatorPath(keyDirectory string, signingKey protocol.PublicKey) string {
	return filepath.Join(keyDirectory, fmt.Sprintf("%s%x%s", validatorFilePrefix, signingKey[:8], keyFileSuffix))
}

func parseValidator(data []byte) (*Validator, protocol.ValidatorKeys, error) {
	var file validatorFile
	if err := inputfile.DecodeJSON("validator key", data, &file); err != nil {
		return nil, file.Public, err
	}
	blsKey, err := bls.ParseSecretKey(file.BLS[:])
	if err != nil {
		return nil, file.Public, err
	}
	validator := &Validator{
		Signing:   ed25519.NewKeyFromSeed(file.Signing[:]),
		VRF:       ed25519.NewKeyFromSeed(file.VRF[:]),
		Transport: file.Transport,
		BLS:       blsKey,
	}
	if validator.Public() != file.Public {
		return nil, file.Public, fmt.Errorf("the secrets do not match the public keys with signing key %s", file.Public.Signing)
	}
	return validator, file.Public, nil
}
