package changelog

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
)

// segmentBytes is the range of offsets at which the chunks of one file start.
const segmentBytes = 16 << 20

// Segments is a Content in the files PATH-NUMBER, so that the start of a stream can be removed. It keeps no file open.
type Segments struct {
	fileSystem vfs.FS
	path       string
	// unsegmentedBytes is the size of the file PATH, in which storage version 2 kept the whole stream. That never grows.
	unsegmentedBytes uint64

	// mutex guards unsyncedPaths, and orders creations, syncs and removals.
	mutex         sync.Mutex
	unsyncedPaths map[string]struct{}
	syncMutex     sync.Mutex
}

// OpenSegments returns the content whose files start with path.
func OpenSegments(fileSystem vfs.FS, path string) (*Segments, error) {
	s := &Segments{fileSystem: fileSystem, path: path, unsyncedPaths: make(map[string]struct{})}
	file, err := fileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return s, nil
	} else if err != nil {
		return nil, err
	}
	size, err := file.Size()
	s.unsegmentedBytes = uint64(size)
	return s, errors.Join(err, file.Close())
}

func (s *Segments) locateChunk(offset uint64, length int) (path string, fileOffset int64) {
	if offset+uint64(length) <= s.unsegmentedBytes {
		return s.path, int64(offset)
	}
	return fmt.Sprintf("%s-%010d", s.path, offset/segmentBytes), int64(offset % segmentBytes)
}

// ReadChunk implements Content.
func (s *Segments) ReadChunk(offset uint64, data []byte) error {
	path, fileOffset := s.locateChunk(offset, len(data))
	file, err := s.fileSystem.Open(path)
	if err != nil {
		return store.ClassifyReadError(err)
	}
	defer file.Close()
	if count, err := file.ReadAt(data, fileOffset); count < len(data) {
		return store.ClassifyReadError(err)
	}
	return nil
}

// WriteChunk implements Content.
func (s *Segments) WriteChunk(offset uint64, data []byte) error {
	path, fileOffset := s.locateChunk(offset, len(data))
	s.mutex.Lock()
	file, err := openOrCreate(s.fileSystem, path)
	s.mutex.Unlock()
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(data, fileOffset); err == nil && len(data) > MaxChunkBytes/2 {
		// A short chunk ends a checkpoint, which all validators reach at once.
		file.StartWriteback(fileOffset, int64(len(data)))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unsyncedPaths[path] = struct{}{}
	return errors.Join(err, file.Close())
}

// Sync implements Content. Linux reports a failed write-back to the first sync after it, also through a later descriptor.
func (s *Segments) Sync() error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	s.mutex.Lock()
	paths := s.unsyncedPaths
	s.unsyncedPaths = make(map[string]struct{})
	s.mutex.Unlock()
	if len(paths) == 0 {
		return nil
	}
	for path := range paths {
		file, err := s.fileSystem.Open(path)
		if err != nil {
			return err
		}
		if err := errors.Join(file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return s.fileSystem.SyncDirectory(filepath.Dir(s.path))
}

// RemoveBefore removes the files in which every chunk starts before offset.
func (s *Segments) RemoveBefore(offset uint64) error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	return store.RemoveUnlistedFiles(s.fileSystem, filepath.Dir(s.path), func(path string) bool {
		number, err := strconv.ParseUint(strings.TrimPrefix(path, s.path+"-"), 10, 64)
		if isObsolete := err == nil && number < offset/segmentBytes || path == s.path && s.unsegmentedBytes <= offset; !isObsolete {
			return true
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.unsyncedPaths, path)
		return false
	})
}
