package vfs

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
)

func TestDiscardZeroesOnlyItsRangeAndKeepsTheSize(t *testing.T) {
	const pageBytes = 4096
	path, expected := filepath.Join(t.TempDir(), "file"), bytes.Repeat([]byte{1}, 3*pageBytes)
	if err := ReplaceFile(OS{}, path, expected); err != nil {
		t.Fatal(err)
	}
	file, err := OS{}.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	file.Discard(pageBytes, pageBytes)
	actual, err := ReadFile(OS{}, path)
	if bytes.Equal(actual, expected) {
		t.Skip("this file system cannot punch holes")
	}
	if clear(expected[pageBytes : 2*pageBytes]); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("the file has %d bytes and error %v, expected only its middle page zeroed", len(actual), err)
	}
}

func TestClosedLockIsReleasedWhileChildProcessesStart(t *testing.T) {
	var starter sync.WaitGroup
	var isDone atomic.Bool
	defer starter.Wait()
	starter.Go(func() {
		defer isDone.Store(true)
		for range 20 {
			if err := exec.Command("true").Run(); err != nil {
				t.Error(err)
			}
		}
	})
	for path := filepath.Join(t.TempDir(), "lock"); !isDone.Load(); {
		lock, err := OS{}.Lock(path)
		if err != nil {
			t.Fatal(err)
		}
		if err := lock.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
