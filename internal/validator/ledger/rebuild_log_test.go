package ledger

import (
	"bytes"
	"log/slog"
	"path/filepath"
	"regexp"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
)

// slowFS delays each write to the block table, of which a replay makes one for each block.
type slowFS struct{ vfs.FS }

type slowFile struct{ vfs.File }

func (s slowFS) Create(path string) (vfs.File, error) {
	file, err := s.FS.Create(path)
	if err == nil && filepath.Base(path) == "blocks" {
		file = slowFile{file}
	}
	return file, err
}

func (s slowFile) WriteAt(data []byte, offset int64) (int, error) {
	time.Sleep(rebuildLogInterval / 2)
	return s.File.WriteAt(data, offset)
}

func TestIndexRebuildLogsItsStartProgressAndEnd(t *testing.T) {
	f := newFixture(t, smallLimits)
	for range 5 {
		f.commitBatches(f.BuildRandomBatch(2, 10))
	}
	require.NoError(t, f.Close())
	synctest.Test(t, func(t *testing.T) {
		captureOpenLog := func() string {
			var log bytes.Buffer
			ledger, err := openWithLimits(slowFS{f.disk}, testDirectory, f.genesis, smallLimits, Options{Logger: slog.New(slog.NewTextHandler(&log, nil))})
			require.NoError(t, err)
			require.NoError(t, ledger.Close())
			return regexp.MustCompile(`time=\S+ level=INFO `).ReplaceAllString(log.String(), "")
		}
		if log := captureOpenLog(); log != "" {
			t.Errorf("a start from a restart point logged:\n%s", log)
		}
		require.NoError(t, f.disk.Remove(filepath.Join(testDirectory, indexName, restartPointName)))
		const expected = `msg="index rebuild started" stored_height=5
msg="index rebuild in progress" height=2 stored_height=5 elapsed=5s
msg="index rebuild in progress" height=4 stored_height=5 elapsed=10s
msg="index rebuild finished" height=5 stored_height=5 elapsed=12.5s
`
		if log := captureOpenLog(); log != expected {
			t.Errorf("the rebuild logged:\n%s\nexpected:\n%s", log, expected)
		}
	})
}
