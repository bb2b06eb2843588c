// Package inputfile reads the files and directories that a user names, within stated limits.
// docs/operations.md lists the limits.
package inputfile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
)

// Size limits, by kind of file.
const (
	// MaxSettingsBytes is for configuration, scenario, key and certificate files.
	MaxSettingsBytes = 4 << 20
	// MaxDocumentBytes is for files that can list every validator, such as a genesis file.
	MaxDocumentBytes = 32 << 20
	// MaxReceiptBytes equals the largest response that a client accepts. A receipt of format 1 grows with each epoch.
	MaxReceiptBytes = 256 << 20
)

// MaxDirectoryEntries bounds ListDirectory.
const MaxDirectoryEntries = 1 << 16

// Read returns the content of the file at path, which may be a pipe. It fails above maxBytes.
func Read(path string, maxBytes int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return ReadOpened(file, maxBytes)
}

// ReadOpened is Read for an open file.
func ReadOpened(file *os.File, maxBytes int64) ([]byte, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	limitErr := fmt.Errorf("%s exceeds the limit of %d bytes", file.Name(), maxBytes)
	if info.Size() > maxBytes {
		return nil, limitErr
	}
	// A pipe or a device reports size 0, and a regular file can grow.
	data, err := io.ReadAll(io.LimitReader(file, maxBytes+1))
	if err != nil {
		return nil, err
	}
	if int64(len(data)) > maxBytes {
		return nil, limitErr
	}
	return data, nil
}

// ListDirectory returns the entries of the directory at path in name order. It fails above MaxDirectoryEntries.
func ListDirectory(path string) ([]fs.DirEntry, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	entries, err := directory.ReadDir(MaxDirectoryEntries + 1)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if len(entries) > MaxDirectoryEntries {
		return nil, fmt.Errorf("%s exceeds the limit of %d entries", path, MaxDirectoryEntries)
	}
	slices.SortFunc(entries, func(a, b fs.DirEntry) int { return strings.Compare(a.Name(), b.Name()) })
	return entries, nil
}
