package store

import (
	"errors"
	"os"
	"sync"
	"syscall"

	"github.com/dovetail-clearing/dovetail/internal/vfs"
)

// pageClearMutex keeps a writer from clearing a page that another has just cleared and written.
var pageClearMutex sync.Mutex

// WriteAt writes data into a file whose content has checksums. The kernel reads a page before it changes a part of it, so such a write
// fails for as long as the page has a bad sector. WriteAt then replaces the whole page, whose other bytes later reads report as damaged.
func WriteAt(file vfs.File, data []byte, offset int64) error {
	_, err := file.WriteAt(data, offset)
	if !errors.Is(err, syscall.EIO) {
		return err
	}
	pageClearMutex.Lock()
	defer pageClearMutex.Unlock()
	isFirstCleared, isLastCleared := clearUnreadablePage(file, offset), clearUnreadablePage(file, offset+int64(len(data))-1)
	if isFirstCleared || isLastCleared {
		_, err = file.WriteAt(data, offset)
	}
	return err
}

// clearUnreadablePage reports whether it has filled the page of offset with zeros, also beyond the end of the file.
func clearUnreadablePage(file vfs.File, offset int64) bool {
	page := make([]byte, os.Getpagesize())
	start := offset - offset%int64(len(page))
	if _, err := file.ReadAt(page, start); !errors.Is(err, syscall.EIO) {
		return false
	}
	clear(page)
	_, err := file.WriteAt(page, start)
	return err == nil
}
