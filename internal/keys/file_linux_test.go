package keys

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

// disableLinksAndModes makes linkat and fchmod fail with EPERM, as they do on FAT, for the rest of the
// calling goroutine. Its thread ends with it.
func disableLinksAndModes() error {
	runtime.LockOSThread()
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the system call number
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_LINKAT, Jt: 2},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FCHMOD, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM)},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if _, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(&program))); errno != 0 {
		return errno
	}
	return nil
}

func TestExactlyOneConcurrentCreationSucceedsWithoutHardLinks(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	var creators sync.WaitGroup
	var successCount, winner atomic.Int32
	for index := range int32(16) {
		creators.Go(func() {
			if err := disableLinksAndModes(); err != nil {
				t.Error(err)
			} else if err := CreateFile(path, []byte{byte(index)}, SecretMode); err == nil {
				successCount.Add(1)
				winner.Store(index)
			} else if !errors.Is(err, fs.ErrExist) {
				t.Error(err)
			}
		})
	}
	creators.Wait()
	data, err := ReadSecretFile(path)
	require.NoError(t, err)
	if entries := require.Value(os.ReadDir(filepath.Dir(path))); successCount.Load() != 1 || int32(data[0]) != winner.Load() || len(entries) != 1 {
		t.Errorf("%d creations succeeded, with content %v and files %v, expected one with content %d", successCount.Load(), data, entries, winner.Load())
	}
}
