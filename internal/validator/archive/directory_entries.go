package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// After a failed sync of a directory, a later one can succeed without the new entry, so only another change makes that durable.
// An empty marker file in the root therefore exists from before each change until its sync has succeeded. Other writers and later
// processes see it. It needs no sync, because every entry that remains after a power loss is durable.
const (
	markerPrefix = "unsynced-"
	// Another writer's marker counts as abandoned after markerTimeout.
	markerTimeout      = 5 * time.Second
	markerPollInterval = 20 * time.Millisecond
)

func formatMarker(name, writerName string) string {
	return markerPrefix + url.PathEscape(name) + "." + writerName
}

// listMarkers returns those of all writers for the object or directory with name.
func (d *Directory) listMarkers(name string) ([]string, error) {
	names, err := d.fileSystem.ListDirectory(d.root)
	prefix := formatMarker(name, "")
	return slices.DeleteFunc(names, func(marker string) bool { return !strings.HasPrefix(marker, prefix) }), err
}

// hasAbandonedMarker waits for the changes of name that other writers have in progress.
func (d *Directory) hasAbandonedMarker(ctx context.Context, name string) (bool, error) {
	for deadline := time.Now().Add(markerTimeout); ; {
		markers, err := d.listMarkers(name)
		if err != nil || len(markers) == 0 || slices.Contains(markers, formatMarker(name, d.writerName)) || time.Now().After(deadline) {
			return len(markers) > 0, err
		}
		select {
		case <-ctx.Done():
			return false, ctx.Err()
		case <-time.After(markerPollInterval):
		}
	}
}

// changeEntry calls change, which creates or replaces the directory entry of name, and makes that durable. The entry stays after a
// failure: it may be the only copy, because validators free the blocks of an object that they have verified.
func (d *Directory) changeEntry(name string, change func(path string) error) error {
	path, ownMarker := filepath.Join(d.root, name), formatMarker(name, d.writerName)
	markers, err := d.listMarkers(name)
	if err != nil {
		return err
	}
	file, err := d.fileSystem.Create(filepath.Join(d.root, ownMarker))
	if err != nil {
		return err
	}
	if err := file.Close(); err != nil {
		return err
	}
	if err := change(path); err != nil {
		return err
	}
	if err := d.fileSystem.SyncDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	for _, marker := range append(markers, ownMarker) {
		if err := d.Remove(marker); err != nil {
			return err
		}
	}
	return nil
}

// makeDirectory durably creates the directory with name, whose parent exists. The root is never created: it is absent if its file
// system was unmounted.
func (d *Directory) makeDirectory(ctx context.Context, name string) error {
	_, listErr := d.fileSystem.ListDirectory(filepath.Join(d.root, name))
	isUnsynced, err := d.hasAbandonedMarker(ctx, name)
	if err == nil && (isUnsynced || errors.Is(listErr, fs.ErrNotExist)) {
		err = d.changeEntry(name, func(path string) error {
			if isUnsynced {
				_ = d.fileSystem.RemoveEmptyDirectory(path) // It is not empty if a release without markers has used it.
			}
			err := d.fileSystem.MakeSubdirectory(path)
			// After a kill before this call, the marker makes another user replace the directory.
			d.fileSystem.InheritAccess(path, d.root)
			return err
		})
	}
	d.fileSystem.InheritAccess(filepath.Join(d.root, name), d.root)
	return err
}

// syncName makes each directory entry from the root to path durable, unless its sync has failed before.
func (d *Directory) syncName(path string) (err error) {
	for path != d.root && err == nil {
		path = filepath.Dir(path)
		err = d.fileSystem.SyncDirectory(path)
	}
	return err
}

// Sync implements Store.
func (d *Directory) Sync(ctx context.Context, name string) error {
	if isUnsynced, err := d.hasAbandonedMarker(ctx, name); err != nil {
		return err
	} else if isUnsynced {
		return fmt.Errorf("%w: the directory sync after the upload of %s failed or was interrupted", ErrDamaged, name)
	}
	// The sync of the root also keeps a power loss from restoring markers and temporary files.
	return d.syncName(filepath.Join(d.root, name))
}
