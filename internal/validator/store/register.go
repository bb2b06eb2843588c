package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	sectorBytes = 512
	// A sector's tag is the sequence number, length and checksum of the value that it is part of.
	sectorTagBytes  = 16
	sectorDataBytes = sectorBytes - sectorTagBytes - ChecksumBytes
	// MaxRegisterBytes bounds the encoding of a register's value.
	MaxRegisterBytes = 1 << 30
)

// Register holds one value, which Write replaces with one fsync. It is not safe for concurrent use.
//
// Writes alternate between two files. Each 512-byte sector has its own checksum and a tag, and a disk
// writes a sector atomically. So a torn write leaves valid sectors with different tags, and the other
// file has the last acknowledged value; an invalid sector is damage, which may hide a newer value.
type Register struct {
	slots    [2]registerSlot
	sequence uint64 // of the current value, which is in slots[sequence%2]
}

type registerSlot struct {
	Table
	sectorCount int // sectors known to be valid on disk
}

func getSlotPath(path string, index int) string { return fmt.Sprintf("%s.%d", path, index) }

func countSectors(length int) int { return max(1, (length+sectorDataBytes-1)/sectorDataBytes) }

// CreateRegister durably creates a register with value, replacing any at path. A crash leaves it
// unchanged, complete or damaged.
func CreateRegister(fileSystem vfs.FS, path string, value codec.Message) error {
	// Both old files go first, because one of them next to a new file could pass for the current value.
	for index := range 2 {
		if err := fileSystem.Remove(getSlotPath(path, index)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := fileSystem.SyncDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	for index := range 2 {
		file, err := fileSystem.Create(getSlotPath(path, index))
		if err != nil {
			return err
		}
		slot := registerSlot{Table: Table{File: file, Name: getSlotPath(path, index), RowBytes: sectorBytes}}
		if err := errors.Join(slot.writeValue(uint64(index), Seal(value)), file.Close()); err != nil {
			return err
		}
	}
	return fileSystem.SyncDirectory(filepath.Dir(path))
}

// OpenRegister decodes the current value into value. It returns ErrDamaged if the last acknowledged
// value may be lost, and never an earlier value. The value is durable, even if its write had failed.
func OpenRegister(fileSystem vfs.FS, path string, value codec.Message) (*Register, error) {
	register := new(Register)
	if err := register.load(fileSystem, path, value); err != nil {
		register.Close()
		return nil, err
	}
	return register, nil
}

func (r *Register) load(fileSystem vfs.FS, path string, value codec.Message) error {
	var contents [2]slotContent
	for index := range r.slots {
		file, err := fileSystem.Open(getSlotPath(path, index))
		if err != nil {
			return ClassifyReadError(err)
		}
		r.slots[index].Table = Table{File: file, Name: getSlotPath(path, index), RowBytes: sectorBytes}
		if contents[index], err = r.slots[index].readValue(); err != nil {
			return err
		}
		if err := r.slots[index].rewriteSectors(); err != nil {
			return err
		}
	}
	newer, older := contents[0], contents[1]
	if older.sequence > newer.sequence {
		newer, older = older, newer
	}
	if newer.isTorn {
		newer = older
	}
	if newer.damage != nil {
		return newer.damage
	}
	r.sequence = newer.sequence
	return Unseal(path, newer.sealed, value)
}

type slotContent struct {
	sequence uint64
	sealed   []byte
	isTorn   bool
	damage   error
}

// readValue fails if the first sector is damaged, because the slot's age is then unknown.
func (s *registerSlot) readValue() (content slotContent, err error) {
	sector := make([]byte, sectorBytes)
	if err := s.Read(0, sector); err != nil {
		return content, err
	}
	tag := [sectorTagBytes]byte(sector)
	content.sequence = binary.BigEndian.Uint64(tag[:])
	length := int(min(binary.BigEndian.Uint32(tag[8:]), MaxRegisterBytes))
	for ; ; s.sectorCount++ {
		isNeeded := s.sectorCount < countSectors(length)
		if err := s.Read(uint64(s.sectorCount), sector); errors.Is(err, ErrDamaged) {
			if isNeeded {
				content.damage = err
			}
			return content, nil
		} else if err != nil {
			return content, err
		}
		if isNeeded {
			content.isTorn = content.isTorn || !bytes.HasPrefix(sector, tag[:])
			content.sealed = append(content.sealed, sector[sectorTagBytes:][:min(sectorDataBytes, length-len(content.sealed))]...)
		}
	}
}

// rewriteSectors makes the valid sectors durable. A sync alone would not: after a failed one, Linux keeps
// the pages in its cache and marks them clean.
func (s *registerSlot) rewriteSectors() error {
	sectors := make([]byte, s.sectorCount*sectorBytes)
	if err := s.Read(0, sectors); err != nil {
		return err
	}
	return s.writeSectors(0, sectors)
}

func (s *registerSlot) writeValue(sequence uint64, sealed []byte) error {
	sectorCount := countSectors(len(sealed))
	if s.sectorCount > 0 && sectorCount > s.sectorCount {
		// A torn extension leaves missing sectors, so it is synced before any value refers to them.
		addedCount := sectorCount + sectorCount/2 - s.sectorCount
		if err := s.writeSectors(s.sectorCount, make([]byte, addedCount*sectorBytes)); err != nil {
			return err
		}
		s.sectorCount += addedCount
	}
	sectors := make([]byte, sectorCount*sectorBytes)
	for index := range sectorCount {
		sector := sectors[index*sectorBytes:]
		binary.BigEndian.PutUint64(sector, sequence)
		binary.BigEndian.PutUint32(sector[8:], uint32(len(sealed)))
		copy(sector[12:], sealed[len(sealed)-ChecksumBytes:])
		copy(sector[sectorTagBytes:][:sectorDataBytes], sealed[index*sectorDataBytes:])
	}
	return s.writeSectors(0, sectors)
}

func (s *registerSlot) writeSectors(first int, sectors []byte) error {
	if err := s.Write(uint64(first), sectors); err != nil {
		return err
	}
	return s.File.Sync()
}

// Write durably replaces the value. After an error the register must not be written again.
func (r *Register) Write(value codec.Message) error {
	sealed := Seal(value)
	if len(sealed) > MaxRegisterBytes {
		return &codec.LimitError{Field: "register value", Length: len(sealed), Limit: MaxRegisterBytes}
	}
	r.sequence++
	return r.slots[r.sequence%2].writeValue(r.sequence, sealed)
}

// Close closes the files.
func (r *Register) Close() (err error) {
	for index := range r.slots {
		if file := r.slots[index].File; file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
