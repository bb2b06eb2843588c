package keys

import (
	"crypto/ecdh"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/dovetail-clearing/dovetail/internal/inputfile"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const encryptionKeySuffix = ".pem"

// GetEncryptionDirectory returns the directory of a firm's encryption keys inside the firm's directory.
func GetEncryptionDirectory(firmDirectory string) string {
	return filepath.Join(firmDirectory, "encryption")
}

// GetEncryptionPublicKey returns the public half of key.
func GetEncryptionPublicKey(key *ecdh.PrivateKey) protocol.PublicKey {
	return protocol.PublicKey(key.PublicKey().Bytes())
}

// CreateEncryptionKey creates a file with a new X25519 key, in PKCS #8 PEM form. It never replaces a file.
func CreateEncryptionKey(path string) (*ecdh.PrivateKey, error) {
	key, err := ecdh.X25519().GenerateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	return key, WriteEncryptionKey(path, key)
}

// WriteEncryptionKey is WriteSigner for an X25519 key.
func WriteEncryptionKey(path string, key *ecdh.PrivateKey) error { return writePrivateKey(path, key) }

// ReadEncryptionKey reads an X25519 key from the PKCS #8 PEM file at path.
func ReadEncryptionKey(path string) (*ecdh.PrivateKey, error) {
	return readPrivateKey[*ecdh.PrivateKey](path, "X25519")
}

// ReadEncryptionKeys reads every *.pem file in directory. A directory that does not exist has no key.
func ReadEncryptionKeys(directory string) (keys []*ecdh.PrivateKey, err error) {
	entries, err := inputfile.ListDirectory(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read encryption keys: %w", err)
	}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != encryptionKeySuffix {
			continue
		}
		key, err := ReadEncryptionKey(filepath.Join(directory, entry.Name()))
		if err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	return keys, nil
}
