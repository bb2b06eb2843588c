package keys

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const privateKeyPEMType = "PRIVATE KEY"

// GenerateSigner returns an Ed25519 key whose seed is the next 32 bytes of random.
func GenerateSigner(random io.Reader) (ed25519.PrivateKey, error) {
	seed := make([]byte, ed25519.SeedSize)
	if _, err := io.ReadFull(random, seed); err != nil {
		return nil, fmt.Errorf("generate Ed25519 key: %w", err)
	}
	return ed25519.NewKeyFromSeed(seed), nil
}

// GetPublicKey returns the public half of key.
func GetPublicKey(key ed25519.PrivateKey) protocol.PublicKey {
	return protocol.PublicKey(key[ed25519.SeedSize:])
}

// WriteSigner creates a firm's key file at path, in PKCS #8 PEM form. It never replaces another key.
func WriteSigner(path string, key ed25519.PrivateKey) error { return writePrivateKey(path, key) }

func writePrivateKey(path string, key any) error {
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return EnsureFile(path, pem.EncodeToMemory(&pem.Block{Type: privateKeyPEMType, Bytes: encoded}), SecretMode)
}

// ReadSigner reads a firm's Ed25519 key from the PKCS #8 PEM file at path. Package signers also opens keys in an HSM.
func ReadSigner(path string) (ed25519.PrivateKey, error) {
	return readPrivateKey[ed25519.PrivateKey](path, "Ed25519")
}

// ParseSigner decodes the content of a file from WriteSigner.
func ParseSigner(data []byte) (ed25519.PrivateKey, error) {
	return parsePrivateKey[ed25519.PrivateKey](data, "Ed25519")
}

func readPrivateKey[T any](path, algorithm string) (key T, err error) {
	data, err := ReadSecretFile(path)
	if err != nil {
		return key, err
	}
	if key, err = parsePrivateKey[T](data, algorithm); err != nil {
		return key, fmt.Errorf("key file %s: %w", path, err)
	}
	return key, nil
}

func parsePrivateKey[T any](data []byte, algorithm string) (key T, err error) {
	block, _ := pem.Decode(data)
	if block == nil || block.Type != privateKeyPEMType {
		return key, errors.New("expected a PEM block of type " + privateKeyPEMType)
	}
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return key, err
	}
	key, hasType := parsed.(T)
	if !hasType {
		return key, fmt.Errorf("key has type %T, expected %s", parsed, algorithm)
	}
	return key, nil
}

// Roles lists the roles of a firm's keys.
var Roles = []protocol.KeyRole{protocol.RolePayment, protocol.RoleAdministration, protocol.RoleAccess}

// GetSignerPath returns the path of a firm's first key for role in the firm's directory.
func GetSignerPath(firmDirectory string, role protocol.KeyRole) string {
	return filepath.Join(firmDirectory, role.String()+".pem")
}
