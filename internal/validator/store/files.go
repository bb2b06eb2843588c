package store

import (
	"path/filepath"

	"github.com/dovetail-clearing/dovetail/internal/vfs"
)

// RemoveUnlistedFiles removes each file of directory for whose path isListed is false.
func RemoveUnlistedFiles(fileSystem vfs.FS, directory string, isListed func(path string) bool) error {
	names, err := fileSystem.ListDirectory(directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		if path := filepath.Join(directory, name); !isListed(path) {
			if err := fileSystem.Remove(path); err != nil {
				return err
			}
		}
	}
	return nil
}
