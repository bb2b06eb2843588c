package keys

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"syscall"

	"github.com/dovetail-clearing/dovetail/internal/inputfile"
)

// File permissions for CreateFile.
const (
	SecretMode fs.FileMode = 0o600
	PublicMode fs.FileMode = 0o644
)

const formatVersion = 1

var errTokenURI = errors.New("expected a file, not a PKCS #11 URI: only a firm's Ed25519 keys can be in an HSM")

var tokenURIPattern = regexp.MustCompile(`(?i)^[^\pL\d/.]*pkcs11:|[?&;](?:module-path|pin-value|pin-source)=`)

// IsTokenURI reports whether location is meant as a PKCS #11 URI instead of a path. It may be malformed: taking one for a path
// would create an extractable key, with the PIN in its name.
func IsTokenURI(location string) bool { return tokenURIPattern.MatchString(location) }

// CreateFile durably creates path with data, and any missing parent directory. It never replaces a
// file: if path exists, the error matches fs.ErrExist. An interruption leaves path absent or complete.
func CreateFile(path string, data []byte, mode fs.FileMode) error {
	if IsTokenURI(path) {
		return errTokenURI
	}
	directory := filepath.Dir(path)
	directoryMode := fs.FileMode(0o755)
	if mode == SecretMode {
		directoryMode = 0o700
	}
	if err := os.MkdirAll(directory, directoryMode); err != nil {
		return err
	}
	temporary, err := os.OpenFile(filepath.Join(directory, ".incomplete-"+rand.Text()), os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	defer os.Remove(temporary.Name())
	if mode == SecretMode {
		// A file system without permissions, such as FAT, takes the mode from its mount options.
		if err := checkSecretMode(temporary); err != nil {
			return errors.Join(fmt.Errorf("the file system of %s cannot keep a key private: %w", path, err), temporary.Close())
		}
	}
	_, err = temporary.Write(data)
	if err := errors.Join(err, temporary.Sync(), temporary.Close()); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return renameWithoutReplacing(temporary.Name(), path)
}

// renameWithoutReplacing excludes other callers with a lock on the directory, because FAT has no hard
// links and NFS has no RENAME_NOREPLACE.
func renameWithoutReplacing(source, destination string) error {
	directory, err := os.Open(filepath.Dir(destination))
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", directory.Name(), err)
	}
	if _, err := os.Lstat(destination); err == nil {
		return fmt.Errorf("refusing to overwrite %s: %w", destination, fs.ErrExist)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.Rename(source, destination); err != nil {
		return err
	}
	return directory.Sync()
}

// EnsureFile is CreateFile, except that it succeeds if path already contains data. An interrupted
// command with deterministic output can therefore run again.
func EnsureFile(path string, data []byte, mode fs.FileMode) error {
	err := CreateFile(path, data, mode)
	if errors.Is(err, fs.ErrExist) {
		if existing, readErr := inputfile.Read(path, int64(len(data))); readErr == nil && bytes.Equal(existing, data) {
			return nil
		}
	}
	return err
}

// EnsureJSON is EnsureFile with the indented JSON form of value.
func EnsureJSON(path string, value any, mode fs.FileMode) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return EnsureFile(path, append(data, '\n'), mode)
}

// checkSecretMode refuses a file that other users can access. Group read permission is allowed,
// because service managers deliver credentials that way.
func checkSecretMode(file *os.File) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if info.Mode().Perm()&0o027 != 0 {
		return fmt.Errorf("key file %s has mode %04o, which gives other users access", file.Name(), info.Mode().Perm())
	}
	return nil
}

// ReadSecretFile reads a key or token file, unless other users can access it.
func ReadSecretFile(path string) ([]byte, error) {
	if IsTokenURI(path) {
		return nil, errTokenURI
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read key file: %w", err)
	}
	defer file.Close()
	if err := checkSecretMode(file); err != nil {
		return nil, fmt.Errorf("%w; run chmod 600 on it", err)
	}
	return inputfile.ReadOpened(file, inputfile.MaxSettingsBytes)
}
