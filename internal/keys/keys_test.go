package keys

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/bls"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

type testFiles struct {
	directory, validatorPath, sharesPath, signerPath string
	validator                                        *Validator
	beacon                                           protocol.BeaconKey
}

func writeTestFiles(t testing.TB, directory string, seed byte) testFiles {
	t.Helper()
	random := rand.NewChaCha8([32]byte{seed})
	files := testFiles{directory: directory, signerPath: filepath.Join(directory, string('a'+seed)+".pem")}
	var err error
	files.validator, err = GenerateValidator(random)
	require.NoError(t, err)
	files.validatorPath, err = WriteValidator(directory, files.validator)
	require.NoError(t, err)
	commitments, secrets, err := bls.Deal(random, 2, 3)
	require.NoError(t, err)
	files.beacon = protocol.BeaconKey{Commitments: commitments, ShareFirms: []protocol.FirmID{0, 1, 1}}
	files.sharesPath, err = WriteShares(directory, &files.beacon, []Share{{1, secrets[1]}, {2, secrets[2]}})
	require.NoError(t, err)
	require.NoError(t, WriteSigner(files.signerPath, files.validator.Signing))
	return files
}

func TestDirectoryHoldsOldAndNewKeysDuringRotation(t *testing.T) {
	path := filepath.Join(t.TempDir(), "keys")
	generations := []testFiles{writeTestFiles(t, path, 1), writeTestFiles(t, path, 2)}
	// What an interrupted write leaves.
	require.NoError(t, os.WriteFile(filepath.Join(path, ".incomplete-1"), []byte("{"), 0o600))
	directory, err := LoadDirectory(path)
	require.NoError(t, err)
	for index, files := range generations {
		if found := directory.Find(files.validator.Public()); found == nil || !bytes.Equal(found.BLS.Bytes(), files.validator.BLS.Bytes()) {
			t.Errorf("key set %d was not loaded", index)
		}
		if shares := directory.FindShares(&files.beacon); len(shares) != 2 || shares[1].Index != 2 {
			t.Errorf("beacon key %d has shares %v, expected indexes 1 and 2", index, shares)
		}
	}
	if directory.Find(protocol.ValidatorKeys{}) != nil || directory.FindShares(&protocol.BeaconKey{}) != nil {
		t.Error("found keys that were never written")
	}
}

func TestSharesThatArriveAfterLoadingAreFound(t *testing.T) {
	path := t.TempDir()
	directory, err := LoadDirectory(path)
	require.NoError(t, err)
	if files := writeTestFiles(t, path, 1); len(directory.FindShares(&files.beacon)) != 2 {
		t.Error("the new shares were not found")
	}
}

func TestKeyFilesArePrivateAndNeverOverwritten(t *testing.T) {
	files := writeTestFiles(t, filepath.Join(t.TempDir(), "keys"), 1)
	for path, expected := range map[string]fs.FileMode{files.directory: 0o700, files.validatorPath: 0o600, files.sharesPath: 0o600, files.signerPath: 0o600} {
		info, err := os.Stat(path)
		require.NoError(t, err)
		if info.Mode().Perm() != expected {
			t.Errorf("%s has mode %o, expected %o", path, info.Mode().Perm(), expected)
		}
	}
	if err := WriteSigner(files.signerPath, files.validator.VRF); !errors.Is(err, fs.ErrExist) {
		t.Errorf("writing another key gave %v, expected fs.ErrExist", err)
	}
	if _, err := WriteShares(files.directory, &files.beacon, nil); !errors.Is(err, fs.ErrExist) {
		t.Errorf("writing other shares gave %v, expected fs.ErrExist", err)
	}
	if key, err := ReadSigner(files.signerPath); err != nil || !key.Equal(files.validator.Signing) {
		t.Errorf("the first key did not survive: %v", err)
	}
	writeTestFiles(t, files.directory, 1)
	if entries, _ := os.ReadDir(files.directory); len(entries) != 3 {
		t.Errorf("the directory has %d files after refused and repeated writes, expected 3", len(entries))
	}
}

func TestKeyFileThatOthersCanReadIsRefused(t *testing.T) {
	files := writeTestFiles(t, t.TempDir(), 1)
	require.NoError(t, errors.Join(os.Chmod(files.signerPath, 0o644), os.Chmod(files.validatorPath, 0o604)))
	_, signerErr := ReadSigner(files.signerPath)
	_, directoryErr := LoadDirectory(files.directory)
	for _, err := range []error{signerErr, directoryErr} {
		if err == nil || !strings.Contains(err.Error(), "chmod 600") {
			t.Errorf("got %v, expected an error about the mode", err)
		}
	}
}

func TestDamagedSecretIsDetected(t *testing.T) {
	for _, field := range []string{"signing_secret", "vrf_secret", "transport_secret", "bls_secret", "secret"} {
		files := writeTestFiles(t, t.TempDir(), 1)
		path := files.validatorPath
		if field == "secret" {
			path = files.sharesPath
		}
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		copy(data[bytes.Index(data, []byte(`"`+field+`"`))+len(field)+25:], "00000000")
		require.NoError(t, os.WriteFile(path, data, 0o600))
		if _, err := LoadDirectory(files.directory); err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("damaged %s gave %v, expected an error that names the file", field, err)
		}
	}
}

func FuzzParseKeyFile(f *testing.F) {
	files := writeTestFiles(f, f.TempDir(), 1)
	registrationPath := filepath.Join(files.directory, "registration.json")
	_, registration, err := GenerateRegistration(rand.NewChaCha8([32]byte{}), "test", files.validator.Public().Signing)
	require.NoError(f, errors.Join(err, EnsureJSON(registrationPath, registration, PublicMode)))
	for _, path := range []string{files.validatorPath, files.sharesPath, files.signerPath, registrationPath} {
		data, err := os.ReadFile(path)
		require.NoError(f, err)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if validator, public, err := parseValidator(data); err == nil && validator.Public() != public {
			t.Error("accepted secrets that do not match their public keys")
		}
		_, _, _ = parseShares(data)
		_, _ = parsePrivateKey[ed25519.PrivateKey](data, "Ed25519")
		_, _ = ParseRegistration(data)
	})
}
