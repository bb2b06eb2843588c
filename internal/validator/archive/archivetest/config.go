// Package archivetest gives tests an empty archive.
package archivetest

import (
	"crypto/rand"
	"encoding/hex"
	"os"
	"path/filepath"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
)

// NewConfig returns an archive with a new key, and so with no object. It is in the bucket of scripts/run-with-s3 if that runs
// the test, and otherwise in a temporary directory.
func NewConfig(t testing.TB) *archive.Config {
	config := &archive.Config{
		S3URL: os.Getenv("DOVETAIL_TEST_S3_URL"), S3CredentialsFile: os.Getenv("DOVETAIL_TEST_S3_CREDENTIALS_FILE"), KeyFile: filepath.Join(t.TempDir(), "archive.key"),
	}
	if config.S3URL == "" {
		config.Directory = t.TempDir()
	}
	var key archive.Key
	rand.Read(key[:])
	require.NoError(t, os.WriteFile(config.KeyFile, []byte(hex.EncodeToString(key[:])+"\n"), 0o600))
	return config
}
