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

const (
	// segmentBytes is the range of offsets at which the chunks of one file start.
	segmentBytes = 16 << 20
	// maxUnsyncedFiles bounds the open files of a download.
	maxUnsyncedFiles = 32
)

// Segments is a Content in the files PATH-NUMBER, so that the start of a stream can be removed.
type Segments struct {
	fileSystem vfs.FS
	path       string
	// unsegmentedBytes is the size of the file PATH, in which storage version 2 kept the whole stream. That never grows.
	unsegmentedBytes uint64

	// mutex guards unsyncedFiles, and orders creations, syncs and removals.
	mutex sync.Mutex
	// unsyncedFiles stay open, by path, because Linux forgets a failed write-back once it evicts a closed file's inode.
	unsyncedFiles map[string]vfs.File
	syncMutex     sync.Mutex
}

// OpenSegments returns the content whose files start with path.
func OpenSegments(fileSystem vfs.FS, path string) (*Segments, error) {
	s := &Segments{fileSystem: fileSystem, path: path, unsyncedFiles: make(map[string]vfs.File)}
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
	if err = store.WriteAt(file, data, fileOffset); err == nil && len(data) > MaxChunkBytes/2 {
		// A short chunk ends a checkpoint, which all validators reach at once.
		file.StartWriteback(fileOffset, int64(len(data)))
	}
	s.mutex.Lock()
	if s.unsyncedFiles[path] == nil {
		s.unsyncedFiles[path] = file
	} else {
		err = errors.Join(err, file.Close())
	}
	isFull := len(s.unsyncedFiles) >= maxUnsyncedFiles
	s.mutex.Unlock()
	if err == nil && isFull {
		return s.Sync()
	}
	return err
}

func (s *Segments) takeUnsyncedFiles() map[string]vfs.File {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	files := s.unsyncedFiles
	s.unsyncedFiles = make(map[string]vfs.File)
	return files
}

// Sync implements Content.
func (s *Segments) Sync() (err error) {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	files := s.takeUnsyncedFiles()
	for _, file := range files {
		err = errors.Join(err, file.Sync(), file.Close())
	}
	if err != nil || len(files) == 0 {
		return err
	}
	return s.fileSystem.SyncDirectory(filepath.Dir(s.path))
}

// Close implements Content.
func (s *Segments) Close() (err error) {
	for _, file := range s.takeUnsyncedFiles() {
		err = errors.Join(err, file.Close())
	}
	return err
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
		if file := s.unsyncedFiles[path]; file != nil {
			file.Close()
			delete(s.unsyncedFiles, path)
		}
		return false
	})
}
