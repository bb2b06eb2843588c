// Package signers opens a firm's Ed25519 keys. A key's location is a PKCS #11 URI (RFC 7512), or the path of a file that contains
// either the key or such a URI. docs/hsm.md describes it.
package signers

import (
	"context"
	"crypto"
	"crypto/rand"
	"fmt"
	"path/filepath"

	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Open returns the key at location, which is safe for concurrent use. A token stays open until the process ends.
func Open(location string) (crypto.Signer, error) { return OpenContext(context.Background(), location) }

// OpenContext is Open, but stops waiting for a token when ctx ends.
func OpenContext(ctx context.Context, location string) (crypto.Signer, error) {
	uri, key, err := resolveLocation(location)
	if uri == nil {
		return key, err
	}
	return openTokenSigner(ctx, uri)
}

// ReadPublicKey returns the public half of the key at location. A URI needs no PIN if the token shows its public keys without one.
func ReadPublicKey(location string) (protocol.PublicKey, error) {
	uri, key, err := resolveLocation(location)
	if uri != nil && (!uri.HasPIN() || uri.objectType == publicType) {
		return readTokenPublicKey(uri)
	} else if uri != nil {
		key, err = openTokenSigner(context.Background(), uri)
	}
	if err != nil {
		return protocol.PublicKey{}, err
	}
	return protocol.GetSignerKey(key)
}

// Create generates a key at location, and never replaces one. A token's key is not extractable.
func Create(location string) (protocol.PublicKey, error) {
	if keys.IsTokenURI(location) {
		uri, err := parseURI(location)
		if err != nil {
			return protocol.PublicKey{}, err
		}
		return generateTokenKey(uri)
	}
	key, err := keys.GenerateSigner(rand.Reader)
	if err != nil {
		return protocol.PublicKey{}, err
	}
	return keys.GetPublicKey(key), keys.WriteSigner(location, key)
}

// FindDirectory returns the directory of the first of locations that is a path, or else "".
func FindDirectory(locations ...string) string {
	for _, location := range locations {
		if location != "" && !keys.IsTokenURI(location) {
			return filepath.Dir(location)
		}
	}
	return ""
}

// resolveLocation returns one of a URI, a key and an error.
func resolveLocation(location string) (*keyURI, crypto.Signer, error) {
	if keys.IsTokenURI(location) {
		uri, err := parseURI(location)
		return uri, nil, err
	}
	data, err := keys.ReadSecretFile(location)
	if err != nil {
		return nil, nil, err
	}
	var uri *keyURI
	var key crypto.Signer
	if text := trimTextFile(data); keys.IsTokenURI(text) {
		uri, err = parseURI(text)
	} else {
		key, err = keys.ParseSigner(data)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("key file %s: %w", location, err)
	}
	return uri, key, nil
}
