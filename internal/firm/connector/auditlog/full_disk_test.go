package auditlog

import (
	"bytes"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
)

// limitedFile writes no byte at or beyond maxSize, like a file on a full disk.
type limitedFile struct {
	vfs.File
	maxSize int64
}

func (f *limitedFile) WriteAt(data []byte, offset int64) (int, error) {
	if offset+int64(len(data)) <= f.maxSize {
		return f.File.WriteAt(data, offset)
	}
	_, _ = f.File.WriteAt(data[:max(0, f.maxSize-offset)], offset)
	return 0, syscall.ENOSPC
}

// readRecords fails unless the file of day has only whole, valid lines.
func readRecords(t *testing.T, disk vfs.FS, day string) (records []*Record) {
	t.Helper()
	for line := range bytes.Lines(require.Value(vfs.ReadFile(disk, "/audit/"+day+".jsonl"))) {
		record := parseRecord(line)
		if record == nil || !bytes.HasSuffix(line, []byte("\n")) {
			t.Fatalf("line %d is %q, expected a whole record", len(records)+1, line)
		}
		records = append(records, record)
	}
	return records
}

func TestFileOnlyGrowsByWholeLinesAfterAShortWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for maxSize := range int64(500) {
			disk, day := memfs.New(), formatDay(time.Now())
			log := require.Value(Open(disk, "/audit"))
			file := &limitedFile{log.file, maxSize}
			log.file = file
			batch, _ := log.Accept([]Record{buildRecord(1, 7), buildRecord(2, 7), buildRecord(3, 7), buildRecord(4, 7)}, nil)
			if log.Sync(batch) == nil {
				t.Fatalf("4 records fit %d bytes, expected a failed write", maxSize)
			}
			_ = log.Flush()
			shipped := require.Value(vfs.ReadFile(disk, "/audit/"+day+".jsonl"))
			file.maxSize = 1 << 20
			if maxSize%2 == 1 {
				time.Sleep(dayLength)
			}
			require.NoError(t, log.Flush())
			if text := require.Value(vfs.ReadFile(disk, "/audit/"+day+".jsonl")); !bytes.HasPrefix(text, shipped) {
				t.Fatalf("the file was %q and is %q, expected only appended bytes", shipped, text)
			}
			readRecords(t, disk, day)
			if records := readRecords(t, disk, formatDay(time.Now())); records[len(records)-1].Event != EventResumed {
				t.Fatalf("the last record is %+v, expected the event %s", records[len(records)-1], EventResumed)
			}
		}
	})
}

func TestDenialsOfATokenAreCountedBeyondTheirRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const denialCount = 5000
		disk, problem := memfs.New(), &client.Problem{Code: client.CodeForbidden}
		log := require.Value(Open(disk, "/audit"))
		for range denialCount {
			log.Deny("flooding", problem)
		}
		log.Deny("other", problem)
		time.Sleep(time.Minute)
		require.NoError(t, log.Flush())
		log.Deny("flooding", problem)
		require.NoError(t, log.Close())
		records, counts := readRecords(t, disk, formatDay(time.Now())), make(map[string]int)
		for _, record := range records {
			counts[record.Token] += 1 + record.OmittedCount
		}
		if len(records) != 1003 || counts["flooding"] != denialCount+1 || counts["other"] != 1 {
			t.Errorf("%d lines count the denials %v, expected 1003 lines, %d and 1", len(records), counts, denialCount+1)
		}
	})
}
