package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/vfs"
)

const (
	segmentSuffix   = ".seg"
	maxIdleSegments = 32
)

func getSegmentName(number uint32) string { return fmt.Sprintf("%010d%s", number, segmentSuffix) }

// segmentSet caches the open segment files and tracks which of them need a sync.
type segmentSet struct {
	fileSystem vfs.FS
	directory  string

	// syncErr is permanent: after a failed fsync, a second one can succeed without the lost pages.
	syncErr error

	mutex sync.Mutex
	open  map[uint32]*segment // nil after closeAll
	// createdPaths have names that are not durable yet.
	createdPaths []string
}

type segment struct {
	file      vfs.File
	userCount int
	isDirty   bool
}

func newSegmentSet(fileSystem vfs.FS, directory string) *segmentSet {
	return &segmentSet{fileSystem: fileSystem, directory: directory, open: make(map[uint32]*segment)}
}

func (s *segmentSet) listNumbers() ([]uint32, error) {
	names, err := s.fileSystem.ListDirectory(s.directory)
	var numbers []uint32
	for _, name := range names {
		if number, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 32); err == nil && name == getSegmentName(uint32(number)) {
			numbers = append(numbers, uint32(number))
		}
	}
	return numbers, err
}

func (s *segmentSet) acquireSegment(number uint32, mayCreate bool) (*segment, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.open == nil {
		return nil, fs.ErrClosed
	}
	if cached := s.open[number]; cached != nil {
		cached.userCount++
		return cached, nil
	}
	for other, cached := range s.open {
		if len(s.open) >= maxIdleSegments && cached.userCount == 0 && !cached.isDirty {
			cached.file.Close()
			delete(s.open, other)
		}
	}
	path := filepath.Join(s.directory, getSegmentName(number))
	file, err := s.fileSystem.Open(path)
	if mayCreate && errors.Is(err, fs.ErrNotExist) {
		s.createdPaths = append(s.createdPaths, path)
		file, err = s.fileSystem.Create(path)
	} else {
		err = ClassifyReadError(err)
	}
	if err != nil {
		return nil, err
	}
	s.open[number] = &segment{file: file, userCount: 1}
	return s.open[number], nil
}

func (s *segmentSet) releaseSegment(used *segment, wasWritten bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	used.userCount--
	used.isDirty = used.isDirty || wasWritten
}

func (s *segmentSet) useSegment(number uint32, use func(vfs.File) error) error {
	used, err := s.acquireSegment(number, false)
	if err != nil {
		return err
	}
	defer s.releaseSegment(used, false)
	return use(used.file)
}

func (s *segmentSet) writeSegment(number uint32, write func(vfs.File) error) error {
	used, err := s.acquireSegment(number, true)
	if err != nil {
		return err
	}
	defer s.releaseSegment(used, true)
	return write(used.file)
}

func (s *segmentSet) removeIdleSegment(number uint32) error {
	s.mutex.Lock()
	cached := s.open[number]
	isIdle := cached == nil || cached.userCount == 0 && !cached.isDirty
	if isIdle {
		delete(s.open, number)
	}
	s.mutex.Unlock()
	if !isIdle {
		return nil
	}
	if cached != nil {
		cached.file.Close()
	}
	return s.fileSystem.Remove(filepath.Join(s.directory, getSegmentName(number)))
}

// syncAll must not run concurrently with itself.
func (s *segmentSet) syncAll() error {
	s.mutex.Lock()
	var dirty []*segment
	for _, cached := range s.open {
		if cached.isDirty {
			cached.isDirty = false
			cached.userCount++
			dirty = append(dirty, cached)
		}
	}
	createdPaths, isClosed := s.createdPaths, s.open == nil
	s.createdPaths = nil
	s.mutex.Unlock()
	if isClosed {
		return fs.ErrClosed
	}
	for _, used := range dirty {
		if s.syncErr == nil {
			s.syncErr = used.file.Sync()
		}
		s.releaseSegment(used, false)
	}
	if len(createdPaths) > 0 && s.syncErr == nil {
		// After a failure, a later sync can succeed without the names. Nothing in those files is acknowledged yet, so
		// their removal keeps the next process from relying on them.
		if s.syncErr = s.fileSystem.SyncDirectory(s.directory); s.syncErr != nil {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			for _, path := range append(createdPaths, s.createdPaths...) {
				_ = s.fileSystem.Remove(path) // On a file system that refuses this, the next process cannot start.
			}
		}
	}
	return s.syncErr
}

func (s *segmentSet) closeAll() (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, cached := range s.open {
		err = errors.Join(err, cached.file.Close())
	}
	s.open = nil
	return err
}
