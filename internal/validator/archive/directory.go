package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
)

// directorySyncBytes bounds the dirty pages of an upload, which would delay the fsyncs of votes on a shared disk.
const directorySyncBytes = 8 << 20

// Directory is a Store in a directory that exists, usually on a network file system.
type Directory struct {
	fileSystem vfs.FS
	root       string
	// temporaryPrefix starts the names of this writer's temporary files, also after a restart.
	temporaryPrefix string
	// putMutex guards hasRemovedTemporaryFiles.
	putMutex                 sync.Mutex
	hasRemovedTemporaryFiles bool
	// unsyncedNames has, as keys, the objects whose last rename was followed by a failed sync. A later sync can succeed without
	// such a name, so only another rename makes it durable.
	unsyncedNames sync.Map
}

// NewDirectory returns the store at root. Its first upload removes the temporary files of writerName, so if two validators
// have one name, an upload of the other can fail once.
func NewDirectory(fileSystem vfs.FS, root, writerName string) *Directory {
	return &Directory{fileSystem: fileSystem, root: filepath.Clean(root), temporaryPrefix: "upload-" + writerName + "."}
}

func (d *Directory) String() string { return d.root }

// Put implements Store.
func (d *Directory) Put(_ context.Context, name string, content io.Reader, replaces bool) error {
	if !d.putMutex.TryLock() {
		return errors.New("an earlier upload has not ended")
	}
	defer d.putMutex.Unlock()
	prefix := filepath.Join(d.root, d.temporaryPrefix)
	if !d.hasRemovedTemporaryFiles {
		if err := store.RemoveUnlistedFiles(d.fileSystem, d.root, func(path string) bool { return !strings.HasPrefix(path, prefix) }); err != nil {
			return err
		}
	}
	// No other upload has this name, so none writes to the file once it is an object.
	temporaryPath := prefix + rand.Text() + ".tmp"
	err := d.writeTemporaryFile(temporaryPath, content)
	if err == nil {
		err = d.moveTemporaryFile(temporaryPath, name, replaces)
	}
	if d.hasRemovedTemporaryFiles = true; err != nil {
		d.hasRemovedTemporaryFiles = d.fileSystem.Remove(temporaryPath) == nil
	}
	return err
}

func (d *Directory) moveTemporaryFile(temporaryPath, name string, replaces bool) error {
	// The root is never created: it is absent if its file system was unmounted.
	directory, components := d.root, strings.Split(name, "/")
	for _, component := range components[:len(components)-1] {
		directory = filepath.Join(directory, component)
		if err := d.fileSystem.MakeSubdirectory(directory); err != nil {
			return err
		}
	}
	path := filepath.Join(d.root, name)
	existing, err := d.fileSystem.Open(path)
	if err == nil {
		err = existing.Close()
	}
	if !replaces && !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(err, d.fileSystem.Remove(temporaryPath), d.syncName(path))
	}
	if err := d.fileSystem.Rename(temporaryPath, path); err != nil {
		return err
	}
	// The object stays after a failure: it may be the only copy, because validators free the blocks of an object that they have verified.
	if err := d.syncName(path); err != nil {
		d.unsyncedNames.Store(name, true)
		return err
	}
	d.unsyncedNames.Delete(name)
	return nil
}

// syncName makes each directory entry from the root to path durable.
func (d *Directory) syncName(path string) (err error) {
	for path != d.root && err == nil {
		path = filepath.Dir(path)
		err = d.fileSystem.SyncDirectory(path)
	}
	return err
}

// Sync makes an object durable that a validator renamed just before it was killed. It returns ErrDamaged if that takes
// another upload.
func (d *Directory) Sync(name string) error {
	if _, isUnsynced := d.unsyncedNames.Load(name); isUnsynced {
		return fmt.Errorf("%w: the directory sync after the upload of %s failed", ErrDamaged, name)
	}
	return d.syncName(filepath.Join(d.root, name))
}

func (d *Directory) writeTemporaryFile(path string, content io.Reader) error {
	file, err := d.fileSystem.Create(path)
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
