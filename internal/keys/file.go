package keys

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/dovetail-clearing/dovetail/internal/strictjson"
)

// File permissions for CreateFile.
const (
	SecretMode fs.FileMode = 0o600
	PublicMode fs.FileMode = 0o644
)

const (
	formatVersion      = 1
	maxSecretFileBytes = 1 << 20
	maxPublicFileBytes = 32 << 20
)

// CreateFile durably creates path with data, and any missing parent directory. It never replaces a
// file: if path exists, the error matches fs.ErrExist. An interruption leaves path absent or complete.
func CreateFile(path string, data []byte, mode fs.FileMode) error {
	directory := filepath.Dir(path)
	directoryMode := fs.FileMode(0o755)
	if mode == SecretMode {
		directoryMode = 0o700
	}
	if err := os.MkdirAll(directory, directoryMode); err != nil {
		return err
	}
	temporary, err := os.CreateTemp(directory, ".incomplete-*")
	if err != nil {
		return err
	}
	defer os.Remove(temporary.Name())
	_, err = temporary.Write(data)
	if err := errors.Join(err, temporary.Chmod(mode), temporary.Sync(), temporary.Close()); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	// Unlike rename, link fails if its target exists.
	if err := os.Link(temporary.Name(), path); errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("refusing to overwrite %s: %w", path, fs.ErrExist)
	} else if err != nil {
		return err
	}
	handle, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(handle.Sync(), handle.Close())
}

// EnsureFile is CreateFile, except that it succeeds if path already contains data. An interrupted
// command with deterministic output can therefore run again.
func EnsureFile(path string, data []byte, mode fs.FileMode) error {
	err := CreateFile(path, data, mode)
	if errors.Is(err, fs.ErrExist) {
		if existing, readErr := os.ReadFile(path); readErr == nil && bytes.Equal(existing, data) {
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

// readSecretFile refuses a file that other users can access. Group read permission is allowed,
// because service managers deliver credentials that way.
func readSecretFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read key file: %w", err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.Mode().Perm()&0o027 != 0 {
		return nil, fmt.Errorf("key file %s has mode %04o, which gives other users access; run chmod 600 on it", path, info.Mode().Perm())
	}
	return io.ReadAll(io.LimitReader(file, maxSecretFileBytes))
}

// DecodeJSON decodes one JSON object whose format_version is 1 into value. It rejects unknown, repeated
// and wrong-case names: a field that is ignored could show a reader something that no signature covers.
func DecodeJSON(format string, data []byte, value any) error {
	return strictjson.UnmarshalFile(format, formatVersion, data, value)
}

// IgnoredFile is a file from another firm that a command could not use.
type IgnoredFile struct {
	Path  string `json:"path"`
	Cause string `json:"cause"`
}

// ReadPublicFile reads a file that may come from another firm, and parses it. It accepts only a
// regular file of bounded size, so that such a firm cannot make the reader block or exhaust memory.
func ReadPublicFile[T any](path string, parse func(data []byte) (T, error)) (value T, err error) {
	info, err := os.Stat(path)
	if err != nil {
		return value, err
	}
	if !info.Mode().IsRegular() || info.Size() > maxPublicFileBytes {
		return value, fmt.Errorf("%s: expected a regular file of at most %d bytes", path, maxPublicFileBytes)
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return value, err
	}
	if value, err = parse(data); err != nil {
		return value, fmt.Errorf("%s: %w", path, err)
	}
	return value, nil
}
