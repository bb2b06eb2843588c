package cluster

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"
)

const (
	// timestampSlack exceeds the granularity of file modification times.
	timestampSlack = 50 * time.Millisecond
	stopTimeout    = 5 * time.Second
	flipCount      = 8
)

// copyData copies the data directory as a snapshot of the disk would: at one instant. The validator is
// paused only for the files that changed during a first pass.
func (m *member) copyData(destination string) error {
	firstPassStart := time.Now().Add(-timestampSlack)
	if err := mirrorDirectory(m.getDataDirectory(), destination, time.Time{}); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.waitForExit()
	if p := m.process; p != nil && !p.isPaused {
		p.setPaused(true)
		defer p.setPaused(false)
		for deadline := time.Now().Add(stopTimeout); !isProcessStopped(p.command.Process.Pid); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				return fmt.Errorf("process did not stop within %s", stopTimeout)
			}
		}
	}
	return mirrorDirectory(m.getDataDirectory(), destination, firstPassStart)
}

// mirrorDirectory makes destination equal to source. It keeps a copy of a file that has not changed
// since unchangedSince.
func mirrorDirectory(source, destination string, unchangedSince time.Time) error {
	if err := os.MkdirAll(destination, 0o700); err != nil {
		return err
	}
	copies, err := os.ReadDir(destination)
	for _, entry := range copies {
		if _, statErr := os.Stat(filepath.Join(source, entry.Name())); errors.Is(statErr, fs.ErrNotExist) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(destination, entry.Name())))
		}
	}
	entries, readErr := os.ReadDir(source)
	if !errors.Is(readErr, fs.ErrNotExist) { // a wiped validator has no directory
		err = errors.Join(err, readErr)
	}
	for _, entry := range entries {
		mirror := mirrorFile
		if entry.IsDir() {
			mirror = mirrorDirectory
		}
		err = errors.Join(err, mirror(filepath.Join(source, entry.Name()), filepath.Join(destination, entry.Name()), unchangedSince))
	}
	return err
}

func mirrorFile(source, destination string, unchangedSince time.Time) error {
	input, err := os.Open(source)
	if err != nil {
		return err
	}
	defer input.Close()
	info, err := input.Stat()
	if err != nil {
		return err
	}
	if copied, err := os.Stat(destination); err == nil && copied.Size() == info.Size() && info.ModTime().Before(unchangedSince) {
		return nil
	}
	output, err := os.Create(destination)
	if err != nil {
		return err
	}
	_, err = io.Copy(output, input)
	return errors.Join(err, output.Close())
}

// corruptBlocks inverts random bytes of the block segments, and returns how many.
func corruptBlocks(dataDirectory string, random *rand.Rand) (count int, err error) {
	paths, err := filepath.Glob(filepath.Join(dataDirectory, "blocks", "*.seg"))
	for ; err == nil && len(paths) > 0 && count < flipCount; count++ {
		err = flipByte(paths[random.IntN(len(paths))], random)
	}
	return count, err
}

func flipByte(path string, random *rand.Rand) error {
	data, err := os.ReadFile(path)
	if err != nil || len(data) == 0 {
		return err
	}
	// A zero byte is likely to be unused space.
	offset := random.IntN(len(data))
	for attempt := 0; attempt < 1000 && data[offset] == 0; attempt++ {
		offset = random.IntN(len(data))
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte{^data[offset]}, int64(offset))
	return errors.Join(err, file.Close())
}
