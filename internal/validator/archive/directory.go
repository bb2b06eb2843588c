package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/dovetail-clearing/dovetail/internal/vfs"
)

// directorySyncBytes bounds the dirty pages of an upload, which would delay the fsyncs of votes on a shared disk.
const directorySyncBytes = 8 << 20

// Directory is a Store in a directory that exists, usually on a network file system.
type Directory struct {
	fileSystem vfs.FS
	root       string
	// temporaryPath is the same after a restart, so an interrupted upload leaves no file for long.
	temporaryPath string
	putMutex      sync.Mutex
}

// NewDirectory returns the store at root. Each validator that shares it needs its own writerName.
func NewDirectory(fileSystem vfs.FS, root, writerName string) *Directory {
	root = filepath.Clean(root)
	return &Directory{fileSystem: fileSystem, root: root, temporaryPath: filepath.Join(root, "upload-"+writerName+".tmp")}
}

func (d *Directory) String() string { return d.root }

// Put implements Store.
func (d *Directory) Put(_ context.Context, name string, content io.Reader, replaces bool) error {
	if !d.putMutex.TryLock() {
		return errors.New("an earlier upload has not ended")
	}
	defer d.putMutex.Unlock()
	// The temporary file comes first, so that a root that is not mounted is not created.
	if err := d.writeTemporaryFile(content); err != nil {
		_ = d.fileSystem.Remove(d.temporaryPath) // The next upload replaces it anyway.
		return err
	}
	path := filepath.Join(d.root, name)
	err := d.fileSystem.MakeDirectory(filepath.Dir(path))
	if existing, openErr := d.fileSystem.Open(path); openErr == nil && errors.Join(existing.Close(), err) == nil && !replaces {
		err = d.fileSystem.Remove(d.temporaryPath)
	} else if err == nil {
		err = d.fileSystem.Rename(d.temporaryPath, path)
	}
	if err != nil {
		return err
	}
	return d.syncName(path)
}

// syncName makes each directory entry from the root to path durable.
func (d *Directory) syncName(path string) (err error) {
	for path != d.root && err == nil {
		path = filepath.Dir(path)
		err = d.fileSystem.SyncDirectory(path)
	}
	return err
}

// Sync makes an object durable that a validator renamed just before it was killed.
func (d *Directory) Sync(name string) error { return d.syncName(filepath.Join(d.root, name)) }

func (d *Directory) writeTemporaryFile(content io.Reader) error {
	file, err := d.fileSystem.Create(d.temporaryPath)
	if err != nil {
		return err
	}
	output := io.NewOffsetWriter(file, 0)
	for count := int64(directorySyncBytes); count == directorySyncBytes && err == nil; {
		if count, err = io.Copy(output, io.LimitReader(content, directorySyncBytes)); err == nil {
			err = file.Sync()
		}
	}
	return errors.Join(err, file.Close())
}

// ReadRange implements Store.
func (d *Directory) ReadRange(_ context.Context, name string, offset int64, length int) ([]byte, error) {
	file, err := d.fileSystem.Open(filepath.Join(d.root, name))
	if errors.Is(err, fs.ErrNotExist) {
		if _, err := d.fileSystem.ListDirectory(d.root); err != nil {
			return nil, err
		}
		return nil, ErrMissing
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	if offset < 0 {
		offset = max(0, size-int64(length))
	}
	data := make([]byte, max(0, min(int64(length), size-offset)))
	count, err := file.ReadAt(data, offset)
	if errors.Is(err, syscall.EIO) {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if count < len(data) {
		return nil, err
	}
	return data, nil
}

// Remove deletes the object with name, if it exists.
func (d *Directory) Remove(name string) error {
	if err := d.fileSystem.Remove(filepath.Join(d.root, name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
