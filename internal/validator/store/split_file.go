package store

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/vfs"
)

// MaxFileBytes is half of ext4's limit, which the offsets of the entry table would pass in the third year at the peak load.
const MaxFileBytes = 8 << 40

// splitFile keeps each partBytes of a file in a file of its own.
type splitFile struct {
	fileSystem vfs.FS
	path       string
	partBytes  int64
	first      vfs.File

	mutex sync.Mutex
	later map[int64]vfs.File // the open parts by index; nil after Close
}

// SplitFile returns a file that continues first, which has path, in path.1, path.2 and so on after each partBytes.
func SplitFile(fileSystem vfs.FS, path string, first vfs.File, partBytes int64) vfs.File {
	return &splitFile{fileSystem: fileSystem, path: path, partBytes: partBytes, first: first, later: make(map[int64]vfs.File)}
}

func (s *splitFile) openPart(index int64, mayCreate bool) (vfs.File, error) {
	if index == 0 {
		return s.first, nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.later == nil {
		return nil, fs.ErrClosed
	}
	if s.later[index] != nil {
		return s.later[index], nil
	}
	path := fmt.Sprint(s.path, ".", index)
	part, err := s.fileSystem.Open(path)
	if mayCreate && errors.Is(err, fs.ErrNotExist) {
		part, err = s.fileSystem.Create(path)
	}
	if err != nil {
		return nil, err
	}
	if err := s.fileSystem.SyncDirectory(filepath.Dir(path)); err != nil {
		return nil, errors.Join(err, part.Close())
	}
	s.later[index] = part
	return part, nil
}

// visitParts calls visit for each part of a range, with the distance from the range's start, until one fails.
func (s *splitFile) visitParts(offset, length int64, mayCreate bool, visit func(part vfs.File, partOffset, distance, partLength int64) error) (distance int64, _ error) {
	for distance < length {
		partOffset := (offset + distance) % s.partBytes
		partLength := min(length-distance, s.partBytes-partOffset)
		part, err := s.openPart((offset+distance)/s.partBytes, mayCreate)
		if err == nil {
			err = visit(part, partOffset, distance, partLength)
		}
		if err != nil {
			return distance, err
		}
		distance += partLength
	}
	return distance, nil
}

func (s *splitFile) ReadAt(data []byte, offset int64) (int, error) {
	count, err := s.visitParts(offset, int64(len(data)), false, func(part vfs.File, partOffset, distance, length int64) error {
		if count, err := part.ReadAt(data[distance:][:length], partOffset); int64(count) < length {
			return err
		}
		return nil
	})
	return int(count), err
}

func (s *splitFile) WriteAt(data []byte, offset int64) (int, error) {
	count, err := s.visitParts(offset, int64(len(data)), true, func(part vfs.File, partOffset, distance, length int64) error {
		_, err := part.WriteAt(data[distance:][:length], partOffset)
		return err
	})
	return int(count), err
}

// Discard skips the parts that were never written.
func (s *splitFile) Discard(offset, length int64) {
	for end := offset + length; offset < end; offset += s.partBytes - offset%s.partBytes {
		if part, err := s.openPart(offset/s.partBytes, false); err == nil {
			if size, _ := part.Size(); size > offset%s.partBytes {
				part.Discard(offset%s.partBytes, min(end-offset, size-offset%s.partBytes))
			}
		}
	}
}

// Size is not known, because the parts are not listed.
func (s *splitFile) Size() (int64, error) { return 0, errors.ErrUnsupported }

func (s *splitFile) StartRead(_, _ int64) {}

func (s *splitFile) StartWriteback(_, _ int64) {}

func (s *splitFile) Evict(_, _ int64) {}

func (s *splitFile) Sync() error {
	s.mutex.Lock()
	parts := slices.AppendSeq([]vfs.File{s.first}, maps.Values(s.later))
	s.mutex.Unlock()
	for _, part := range parts {
		if err := part.Sync(); err != nil {
			return err
		}
	}
	return nil
}

func (s *splitFile) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := s.first.Close()
	for _, part := range s.later {
		err = errors.Join(err, part.Close())
	}
	s.later = nil
	return err
}
