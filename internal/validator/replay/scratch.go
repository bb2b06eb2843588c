package replay

import "github.com/dovetail-clearing/dovetail/internal/vfs"

// scratchFS omits fsync, because a scratch ledger is never opened again.
type scratchFS struct{ vfs.OS }

type scratchFile struct{ vfs.File }

func wrapScratchFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return scratchFile{file}, nil
}

func (s scratchFS) Create(path string) (vfs.File, error) { return wrapScratchFile(s.OS.Create(path)) }

func (s scratchFS) Open(path string) (vfs.File, error) { return wrapScratchFile(s.OS.Open(path)) }

func (scratchFS) SyncDirectory(string) error { return nil }

func (scratchFile) Sync() error { return nil }
