package node

import (
	"path/filepath"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// seedFile keeps the latest seed signature in the data directory. It needs no checksum, because consensus verifies it.
type seedFile struct {
	fileSystem vfs.FS
	path       string
	mutex      sync.Mutex
}

func newSeedFile(fileSystem vfs.FS, dataDirectory string) *seedFile {
	return &seedFile{fileSystem: fileSystem, path: filepath.Join(dataDirectory, "seed")}
}

// loadSeed returns nil if the file is missing or unreadable. Consensus then asks peers.
func (f *seedFile) loadSeed() *protocol.BLSSignature {
	data, err := vfs.ReadFile(f.fileSystem, f.path)
	if err != nil || len(data) != len(protocol.BLSSignature{}) {
		return nil
	}
	return new(protocol.BLSSignature(data))
}

func (f *seedFile) saveSeed(signature protocol.BLSSignature) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return vfs.ReplaceFile(f.fileSystem, f.path, signature[:])
}
