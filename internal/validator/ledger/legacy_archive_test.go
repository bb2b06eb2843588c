package ledger

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/history"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
)

// partRecorder records the length of each write of the latest upload: its parts, its table of contents and its footer.
type partRecorder struct {
	archive.Store
	writeLengths []int
}

func (r *partRecorder) Put(ctx context.Context, name string, content io.Reader, replaces bool) error {
	var data []byte
	r.writeLengths = nil
	for buffer := make([]byte, 1<<20); ; {
		length, err := content.Read(buffer)
		if errors.Is(err, io.EOF) {
			return r.Store.Put(ctx, name, bytes.NewReader(data), replaces)
		} else if err != nil {
			return err
		}
		data, r.writeLengths = append(data, buffer[:length]...), append(r.writeLengths, length)
	}
}

// newLegacyArchive returns the first 16 segments of f and their summary, as release 0.4 writes them. Earlier releases omit the summary's
// hash. f has those blocks in its log.
func (f *fixture) newLegacyArchive(hasSummaryHash bool) *testArchive {
	const tagBytes = 16
	objects, ctx := newTestArchive(), context.Background()
	target := archive.New(openTestStore(f.T, objects.disk, "legacy"), archive.Key{1}, f.network)
	recorder := &partRecorder{Store: openTestStore(f.T, newTestArchive().disk, "source")}
	source := f.Archiver.newHistory(archive.New(recorder, archive.Key{1}, f.network), nil)
	f.indexWriter.waitForWrite()
	for number := range uint64(16) {
		for _, id := range history.ListObjectsEndingWith(number) {
			require.NoError(f.T, source.Upload(ctx, id, f.Archiver.readLocalBlock, false))
			lastHash := require.Value(f.Archiver.index.ReadBlockRow(f.Archiver.getObjectHeights(id).Last)).Hash
			stored := require.Value(source.Archive.Open(ctx, fmt.Sprintf("%s-%x", id, lastHash[:])))
			require.NoError(f.T, target.Upload(ctx, id.String(), false, func(sink archive.Sink) (_ []byte, err error) {
				var offset uint64
				for _, length := range recorder.writeLengths[:len(recorder.writeLengths)-2] {
					plaintext := require.Value(stored.ReadPart(ctx, archive.Part{Offset: offset, Length: uint32(length - tagBytes)}))
					offset = require.Value(sink.AddPart(plaintext)).GetEnd()
				}
				if id.Level > 0 && hasSummaryHash {
					_, err = sink.AddPart(lastHash[:])
				}
				return stored.Contents, err
			}))
		}
	}
	return objects
}

// readObjects returns the content of each object, by path.
func (a *testArchive) readObjects() map[string]string {
	contents := make(map[string]string)
	for _, path := range a.disk.ListFiles("/") {
		contents[path] = string(require.Value(vfs.ReadFile(a.disk, path)))
	}
	return contents
}

// requireObjects fails unless a still has each object of expected, a result of readObjects.
func (a *testArchive) requireObjects(t *testing.T, expected map[string]string) {
	t.Helper()
	actual := a.readObjects()
	for path, content := range expected {
		if actual[path] != content {
			t.Fatalf("%s was replaced or removed, expected it unchanged", path)
		}
	}
}

func (f *fixture) getLegacyPath(id history.ObjectID) string {
	return f.Archiver.history.Archive.String() + "/" + id.String()
}

func TestLegacyArchiveIsReadWithoutAnotherUpload(t *testing.T) {
	t.Parallel()
	for _, hasSummaryHash := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			h := newLongHistory(t)
			objects := h.newLegacyArchive(hasSummaryHash)
			legacy, f := objects.readObjects(), h.openArchived(objects)
			requireHistory(t, f, describeHistory(t, h.fixture), "from legacy objects")
			objects.requireObjects(t, legacy)
			expectedCount := f.floor.getHeight()/f.Archiver.segmentBlocks - 16
			if !hasSummaryHash {
				expectedCount++
			}
			if status := f.Archiver.GetHistoryStatus(); status.UploadedCount != expectedCount || status.Err != nil {
				t.Errorf("with hasSummaryHash %t the status is %+v, expected %d uploads and no error", hasSummaryHash, status, expectedCount)
			}
		})
	}
}

func TestDamagedLegacySegmentIsRepairedUnderAnotherName(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func([]byte) []byte{
		"first part": func(data []byte) []byte { data[0] ^= 1; return data },
		"footer":     func(data []byte) []byte { return data[:len(data)-1] },
	} {
		synctest.Test(t, func(t *testing.T) {
			h := newLongHistory(t)
			objects := h.newLegacyArchive(true)
			f := h.openArchived(objects)
			objects.disk.Damage(f.getLegacyPath(history.ObjectID{Number: 5}), damage)
			damaged := objects.readObjects()
			_, _ = f.Archiver.history.ReadWholeBlock(t.Context(), 21) // It requests the repair.
			f.runHistoryFor(time.Minute, newNetworkPeers(h.fixture))
			requireHistory(t, f, describeHistory(t, h.fixture), "after damage to the "+name)
			objects.requireObjects(t, damaged)
		})
	}
}

// A sibling that runs release 0.4 on the other side of a fork replaces legacy objects, after a copy of each segment to forks/.
func TestLegacyObjectsOfAnotherHistoryAreNeverRead(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	summary, segment := history.ObjectID{Level: 1}, history.ObjectID{Number: 5}
	for name, test := range map[string]struct {
		id                history.ObjectID
		isCached, hasCopy bool
	}{
		"summary":             {id: summary},
		"segment":             {id: segment},
		"cached segment":      {id: segment, isCached: true},
		"segment with a copy": {id: segment, hasCopy: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h := newLongHistory(t)
				objects, foreign := h.newLegacyArchive(true), h.openForkedSibling(nil).newLegacyArchive(true)
				f, peers := h.openArchived(objects), newNetworkPeers(h.fixture)
				if test.isCached {
					require.Value(f.GetBlock(24))
				}
				path := f.getLegacyPath(test.id)
				if test.hasCopy {
					directory := f.Archiver.history.Archive.String() + "/forks"
					require.NoError(t, objects.disk.MakeDirectory(directory))
					require.NoError(t, objects.disk.Rename(path, fmt.Sprintf("%s/0000000005-%x", directory, require.Value(f.Archiver.index.ReadBlockRow(24)).Hash[:])))
					peers = newNetworkPeers()
				}
				require.NoError(t, vfs.ReplaceFile(objects.disk, path, require.Value(vfs.ReadFile(foreign.disk, path))))
				replaced := objects.readObjects()
				requireNoWrongStatement(t, f, h.fixture)
				f.runHistoryFor(time.Minute, peers)
				requireHistory(t, f, describeHistory(t, h.fixture), "after the replacement")
				objects.requireObjects(t, replaced)
			})
		})
	}
}

func TestSummaryIsNotBuiltFromALegacySegmentOfAnotherHistory(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newLongHistory(t)
		objects, foreign := h.newLegacyArchive(false), h.openForkedSibling(nil).newLegacyArchive(true)
		f, peers := h.openCopy(), newNetworkPeers(h.fixture)
		objects.connectValidator(f)
		for worker := f.newWorker(peers); f.floor.getHeight() < 40; {
			require.Value(worker.archiveSegment(t.Context()))
		}
		path := f.getLegacyPath(history.ObjectID{Number: 5})
		require.NoError(t, vfs.ReplaceFile(objects.disk, path, require.Value(vfs.ReadFile(foreign.disk, path))))
		f.runHistoryFor(time.Minute, peers)
		requireNoWrongStatement(t, f, h.fixture)
		f.runHistoryFor(time.Minute, peers)
		requireHistory(t, f, describeHistory(t, h.fixture), "after the replacement")
	})
}

func TestReplayReadsLegacySegments(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newLongHistory(t)
		objects := h.newLegacyArchive(true)
		f := h.openArchived(objects)
		// Segment 5 then exists under both names.
		require.NoError(t, f.Archiver.history.Upload(t.Context(), history.ObjectID{Number: 5}, h.Archiver.readLocalBlock, false))
		require.NoError(t, f.replayArchive(t, objects))
		f.reopen()
		objects.connectValidator(f)
		requireHistory(t, f, describeHistory(t, h.fixture), "after the replay")
		if segments := objects.listSegments(); strings.Contains(segments[0], "0000000000-") {
			t.Errorf("the first segment is %s, expected only its legacy name", segments[0])
		}
	})
}
