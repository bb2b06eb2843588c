package archive_test

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// hangingStore is empty and read-only. A read that starts while isHung is set returns only once released is closed.
type hangingStore struct {
	archive.Store
	isHung   atomic.Bool
	released chan struct{}
}

func (*hangingStore) String() string { return "mount" }

func (*hangingStore) Put(context.Context, string, io.Reader, bool) error { return fs.ErrPermission }

func (s *hangingStore) ReadRange(context.Context, string, int64, int) ([]byte, error) {
	if s.isHung.Load() {
		<-s.released
	}
	return nil, archive.ErrMissing
}

// openAfterHang returns the error of a read that follows a hang of every maintenance slot.
func openAfterHang(t *testing.T, releasesCalls bool) (err error) {
	synctest.Test(t, func(t *testing.T) {
		store := &hangingStore{released: make(chan struct{})}
		objects := archive.New(store, archive.Key{}, protocol.Network{})
		store.isHung.Store(true)
		for range archive.MaintenanceReads.GetMaxConcurrentReads() {
			_, _ = objects.Open(t.Context(), objectName)
		}
		if store.isHung.Store(false); releasesCalls {
			close(store.released)
		} else {
			defer close(store.released)
			time.Sleep(time.Minute)
		}
		if _, err = objects.Open(t.Context(), objectName); errors.Is(err, archive.ErrMissing) {
			err = nil
		}
	})
	return err
}

func TestReadsResumeOnceAHungMountAnswers(t *testing.T) {
	require.NoError(t, openAfterHang(t, true))
}

func TestReadsResumeOnceAHungMountIsReplaced(t *testing.T) {
	require.NoError(t, openAfterHang(t, false))
}

func TestLongHangHoldsFewThreadsAndEndsWithinItsOwnDuration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outageDuration = 30 * 24 * time.Hour
		var isHung atomic.Bool
		var hungCount atomic.Int64
		disk, released := memfs.New(), make(chan struct{})
		defer close(released)
		require.NoError(t, disk.MakeDirectory("/archive"))
		disk.SetHook(func(string, string) error {
			if isHung.Load() {
				hungCount.Add(1)
				<-released
			}
			return nil
		})
		objects := archive.New(archive.NewDirectory(disk, "/archive", "writer"), archive.Key{}, protocol.Network{})
		upload := func() error {
			return objects.Upload(t.Context(), objectName, true, func(archive.Sink) ([]byte, error) { return nil, nil })
		}
		retryUpload := func() (err error) {
			for endTime := time.Now().Add(outageDuration); time.Now().Before(endTime); time.Sleep(time.Hour) {
				if err = upload(); err == nil {
					break
				}
			}
			return err
		}
		if isHung.Store(true); retryUpload() == nil || hungCount.Load() > 16 {
			t.Fatalf("%d calls hang, expected at most 16 and no upload", hungCount.Load())
		}
		isHung.Store(false)
		require.NoError(t, retryUpload())

		isHung.Store(true)
		if upload() == nil {
			t.Fatal("an upload succeeds during the second hang")
		}
		isHung.Store(false)
		time.Sleep(time.Minute + time.Second)
		require.NoError(t, upload())
	})
}
