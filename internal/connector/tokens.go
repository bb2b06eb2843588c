package connector

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"slices"
	"strings"

	"github.com/dovetail-clearing/dovetail/internal/keys"
)

// minTokenLength is the length of 128 random bits in base64.
const minTokenLength = 22

// EnsureTokenFile creates a file with one random token, unless path exists.
func EnsureTokenFile(path string) error {
	if err := keys.CreateFile(path, []byte(rand.Text()+"\n"), keys.SecretMode); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

func (c *Connector) loadTokens() error {
	data, err := keys.ReadSecretFile(c.config.TokenFile)
	if err != nil {
		return fmt.Errorf("token file: %w", err)
	}
	var hashes [][sha256.Size]byte
	for token := range strings.FieldsSeq(strings.TrimPrefix(string(data), "\ufeff")) {
		if len(token) < minTokenLength {
			return fmt.Errorf("token %d in %s has %d characters, expected at least %d random ones", len(hashes)+1, c.config.TokenFile, len(token), minTokenLength)
		}
		hashes = append(hashes, sha256.Sum256([]byte(token)))
	}
	// An empty file revokes every token of a running connector, and stops one that starts.
	if c.tokenHashes.Store(&hashes); len(hashes) == 0 {
		return fmt.Errorf("token file %s has no token", c.config.TokenFile)
	}
	return nil
}

// isAuthenticated compares hashes, so its timing reveals nothing about a token.
func (c *Connector) isAuthenticated(request *http.Request) bool {
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	return strings.EqualFold(scheme, "Bearer") && slices.Contains(*c.tokenHashes.Load(), sha256.Sum256([]byte(strings.TrimSpace(token))))
}
