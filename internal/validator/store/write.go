package store

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/dovetail-clearing/dovetail/internal/vfs"
)

var (
	// pageClearMutex keeps a writer from clearing a page that another has just cleared and written.
	pageClearMutex sync.Mutex
	// clearedPageCount tells a writer that another may have cleared its page.
	clearedPageCount atomic.Uint64
)

// WriteAt writes data into a file whose content has checksums. The kernel reads a page before it changes a part of it, so such a write
// fails for as long as the page has a bad sector. WriteAt then replaces the whole page, whose other bytes later reads report as damaged.
func WriteAt(file vfs.File, data []byte, offset int64) error {
	earlierCount := clearedPageCount.Load()
	_, err := file.WriteAt(data, offset)
	if !errors.Is(err, syscall.EIO) {
		return err
	}
	pageClearMutex.Lock()
	defer pageClearMutex.Unlock()
	clearUnreadablePage(file, offset)
	clearUnreadablePage(file, offset+int64(len(data))-1)
	if clearedPageCount.Load() != earlierCount {
		_, err = file.WriteAt(data, offset)
	}
	return err
}

// clearUnreadablePage fills the page of offset with zeros, also beyond the end of the file, if reading it gives EIO.
func clearUnreadablePage(file vfs.File, offset int64) {
	page := make([]byte, os.Getpagesize())
	start := offset - offset%int64(len(page))
	if _, err := file.ReadAt(page, start); errors.Is(err, syscall.EIO) {
		clear(page)
		if _, err := file.WriteAt(page, start); err == nil {
			clearedPageCount.Add(1)
		}
	}
}
