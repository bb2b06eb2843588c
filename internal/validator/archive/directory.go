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
	"sync/atomic"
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
	// writerName is in the names of this writer's temporary files and markers, also after a restart.
	writerName               string
	putSlot                  *callSlots
	hasRemovedTemporaryFiles atomic.Bool
}

// NewDirectory returns the store at root. Its first upload removes the temporary files of writerName, so if two validators
// have one name, an upload of the other can fail once.
func NewDirectory(fileSystem vfs.FS, root, writerName string) *Directory {
	return &Directory{fileSystem: fileSystem, root: filepath.Clean(root), writerName: writerName, putSlot: newCallSlots(1)}
}

func (d *Directory) String() string { return d.root }

// Put implements Store.
func (d *Directory) Put(ctx context.Context, name string, content io.Reader, replaces bool) (err error) {
	select {
	case d.putSlot.taken <- struct{}{}:
		d.putSlot.runCall(ctx, func() { err = d.writeObject(ctx, name, content, replaces) })
		return err
	default:
		return errors.New("an earlier upload has not ended")
	}
}

func (d *Directory) writeObject(ctx context.Context, name string, content io.Reader, replaces bool) error {
	prefix := filepath.Join(d.root, "upload-"+d.writerName+".")
	if !d.hasRemovedTemporaryFiles.Swap(false) {
		if err := store.RemoveUnlistedFiles(d.fileSystem, d.root, func(path string) bool { return !strings.HasPrefix(path, prefix) }); err != nil {
			return err
		}
	}
	// No other upload has this name, so none writes to the file once it is an object.
	temporaryPath := prefix + rand.Text() + ".tmp"
	err := d.writeTemporaryFile(temporaryPath, content)
	if err == nil {
		err = d.moveTemporaryFile(ctx, temporaryPath, name, replaces)
	}
	d.hasRemovedTemporaryFiles.Store(err == nil || d.fileSystem.Remove(temporaryPath) == nil)
	return err
}

func (d *Directory) moveTemporaryFile(ctx context.Context, temporaryPath, name string, replaces bool) error {
	components := strings.Split(name, "/")
	for length := 1; length < len(components); length++ {
		if err := d.makeDirectory(ctx, filepath.Join(components[:length]...)); err != nil {
			return err
		}
	}
	path := filepath.Join(d.root, name)
	existing, err := d.fileSystem.OpenReadOnly(path)
	if err == nil {
		err = existing.Close()
	}
	if !replaces && !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(err, d.fileSystem.Remove(temporaryPath), d.syncName(path))
	}
	return d.changeEntry(name, func(path string) error { return d.fileSystem.Rename(temporaryPath, path) })
}

func (d *Directory) writeTemporaryFile(path string, content io.Reader) error {
	file, err := d.fileSystem.Create(path)
	if err != nil {
		return err
	}
	d.fileSystem.InheritAccess(path, d.root)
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
	file, err := d.fileSystem.OpenReadOnly(filepath.Join(d.root, name))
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

// ListSuffixes implements Store.
func (d *Directory) ListSuffixes(_ context.Context, prefix string) (suffixes []string, _ error) {
	directory, namePrefix := filepath.Split(prefix)
	names, err := d.fileSystem.ListDirectory(filepath.Join(d.root, directory))
	if errors.Is(err, fs.ErrNotExist) {
		_, err = d.fileSystem.ListDirectory(d.root)
	}
	for _, name := range names {
		if suffix, hasPrefix := strings.CutPrefix(name, namePrefix); hasPrefix {
			suffixes = append(suffixes, suffix)
		}
	}
	return suffixes, err
}

// Remove deletes the object with name, if it exists.
func (d *Directory) Remove(name string) error {
	if err := d.fileSystem.Remove(filepath.Join(d.root, name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
