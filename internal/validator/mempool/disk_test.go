package mempool_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// observedFS calls onDiscard before a file's Discard.
type observedFS struct {
	vfs.FS
	onDiscard func()
}

type observedFile struct {
	vfs.File
	onDiscard func()
}

func (fs observedFS) Create(path string) (vfs.File, error) { return fs.observeFile(fs.FS.Create(path)) }

func (fs observedFS) Open(path string) (vfs.File, error) { return fs.observeFile(fs.FS.Open(path)) }

func (fs observedFS) observeFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return observedFile{File: file, onDiscard: fs.onDiscard}, nil
}

func (f observedFile) Discard(offset, length int64) {
	f.onDiscard()
	f.File.Discard(offset, length)
}

func (c *cluster) onDiscard(id protocol.ValidatorID) {
	if hook := c.discardHook.Load(); hook != nil {
		(*hook)(id)
	}
}

func TestEvictionReleasesDiskSpaceOutsideTheMutex(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		var discardCount atomic.Int32
		c.discardHook.Store(new(func(id protocol.ValidatorID) {
			if discardCount.Add(1); !c.pools[id].IsMutexAvailable() {
				t.Errorf("validator %d holds the pool's mutex during disk I/O", id)
			}
		}))
		c.broadcastBatch(encodeBatch(c.signTransfer(1, -time.Hour, 10)))
		c.runEmptyRounds(2)
		if c.discardHook.Store(nil); discardCount.Load() == 0 {
			t.Error("no validator released the space of the expired batch")
		}
	})
}
