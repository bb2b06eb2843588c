// Package store implements the durable structures of a data directory: the block log, registers,
// tables and whole files. Every byte that it returns has passed a checksum. docs/storage.md describes
// the formats.
package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"syscall"

	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// FormatVersion is the version of log records and sealed values.
const FormatVersion = 1

// ChecksumBytes is the length of a checksum.
const ChecksumBytes = 4

// ErrDamaged reports stored bytes that are missing, unreadable or fail their checksum.
var ErrDamaged = errors.New("damaged data")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the CRC-32C of data.
func ComputeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// ClassifyReadError adds ErrDamaged to an error that means loss of data, as opposed to a transient
// condition such as a lack of file descriptors.
func ClassifyReadError(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

func readFull(file vfs.File, data []byte, offset int64) error {
	if count, err := file.ReadAt(data, offset); count < len(data) {
		return ClassifyReadError(fmt.Errorf("read %d bytes at offset %d: %w", len(data), offset, err))
	}
	return nil
}

// Seal returns the format version, the encoding of message and a checksum of both.
func Seal(message codec.Message) []byte { return SealWithVersion(FormatVersion, message) }

// SealWithVersion is Seal for a value whose versions have their own numbers.
func SealWithVersion(version uint8, message codec.Message) []byte {
	data := codec.Append([]byte{version}, message)
	return binary.BigEndian.AppendUint32(data, ComputeChecksum(data))
}

// CheckSeal returns the version and the encoded message of a sealed value, or ErrDamaged.
func CheckSeal(name string, data []byte) (version uint8, content []byte, err error) {
	end := len(data) - ChecksumBytes
	if end < 1 || binary.BigEndian.Uint32(data[end:]) != ComputeChecksum(data[:end]) {
		return 0, nil, fmt.Errorf("%w: %s fails its checksum", ErrDamaged, name)
	}
	return data[0], data[1:end], nil
}

// Unseal is the inverse of Seal. It returns ErrDamaged or a *codec.VersionError that starts with name.
func Unseal(name string, data []byte, message codec.Message) error {
	version, content, err := CheckSeal(name, data)
	if err != nil {
		return err
	}
	if version != FormatVersion {
		return &codec.VersionError{Format: name, Actual: version, Expected: FormatVersion}
	}
	if err := codec.Decode(content, message); err != nil {
		return fmt.Errorf("%w: %s: %w", ErrDamaged, name, err)
	}
	return nil
}

// WriteSealedFile durably replaces the file at path with Seal(message).
func WriteSealedFile(fileSystem vfs.FS, path string, message codec.Message) error {
	return vfs.ReplaceFile(fileSystem, path, Seal(message))
}

// ReadSealedFile is the inverse of WriteSealedFile. A missing file gives both ErrDamaged and fs.ErrNotExist.
func ReadSealedFile(fileSystem vfs.FS, path string, message codec.Message) error {
	data, err := vfs.ReadFile(fileSystem, path)
	if err != nil {
		return ClassifyReadError(err)
	}
	return Unseal(path, data, message)
}
