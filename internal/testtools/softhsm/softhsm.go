// Package softhsm gives tests PKCS #11 tokens of Debian's package softhsm2.
package softhsm

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

const (
	ModulePath = "/usr/lib/softhsm/libsofthsm2.so"
	// ConfigVariable is the environment variable that must have Store.ConfigPath.
	ConfigVariable = "SOFTHSM2_CONF"
	PIN            = "pin-73519046"
)

// Store is a directory of tokens.
type Store struct {
	t                   testing.TB
	ConfigPath, PINPath string
	tokenDirectory      string
}

// NewStore creates a token for each of labels. It skips the test if SoftHSM is not installed.
func NewStore(t testing.TB, labels ...string) *Store {
	t.Helper()
	if _, err := exec.LookPath("softhsm2-util"); err != nil {
		t.Skipf("Debian's package softhsm2 is not installed: %v", err)
	}
	directory := t.TempDir()
	s := &Store{t: t, ConfigPath: filepath.Join(directory, "softhsm2.conf"), PINPath: filepath.Join(directory, "pin"), tokenDirectory: filepath.Join(directory, "tokens")}
	require.NoError(t, os.Mkdir(s.tokenDirectory, 0o700))
	require.NoError(t, os.WriteFile(s.ConfigPath, []byte("directories.tokendir = "+s.tokenDirectory+"\nlog.level = ERROR\n"), 0o600))
	require.NoError(t, os.WriteFile(s.PINPath, []byte(PIN+"\n"), 0o600))
	for _, label := range labels {
		command := exec.Command("softhsm2-util", "--init-token", "--free", "--label", label, "--pin", PIN, "--so-pin", "officer-pin")
		command.Env = append(os.Environ(), s.GetVariable())
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("create token %s: %v: %s", label, err, output)
		}
	}
	return s
}

// GetVariable returns the element of a process's environment that selects the store.
func (s *Store) GetVariable() string { return ConfigVariable + "=" + s.ConfigPath }

// FormatURI returns the URI with the attributes of path, the module and the PIN file.
func (s *Store) FormatURI(path string) string {
	return fmt.Sprintf("pkcs11:%s?module-path=%s&pin-source=%s", path, ModulePath, s.PINPath)
}

// RemoveTokens makes the tokens disappear from every process, whose handles stay invalid after restore.
func (s *Store) RemoveTokens() (restore func()) {
	require.NoError(s.t, os.Rename(s.tokenDirectory, s.tokenDirectory+".removed"))
	return func() { require.NoError(s.t, os.Rename(s.tokenDirectory+".removed", s.tokenDirectory)) }
}
