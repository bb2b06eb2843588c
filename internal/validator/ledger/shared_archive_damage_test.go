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

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/history"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
)

// forkedSegment is one segment name that validators on both sides of a fork use.
type forkedSegment struct {
	t            *testing.T
	objects      *testArchive
	own, sibling *fixture
	id           history.ObjectID
	path         string
}

func newForkedSegment(t *testing.T) *forkedSegment {
	h := newLongHistory(t)
	s := &forkedSegment{t: t, objects: newTestArchive(), own: h.openCopy(), id: history.ObjectID{Number: 5}}
	s.sibling = h.openForkedSibling(s.objects)
	s.objects.connectValidator(s.own)
	s.path = s.own.Archiver.history.Archive.String() + "/" + s.id.String()
	return s
}

// uploadSegment replaces the segment with that of f, and returns the stored bytes.
func (s *forkedSegment) uploadSegment(f *fixture) []byte {
	require.NoError(s.t, f.Archiver.history.Upload(s.t.Context(), s.id, f.Archiver.readLocalBlock, true))
	return require.Value(vfs.ReadFile(s.objects.disk, s.path))
}

func (s *forkedSegment) writeSegment(data []byte) {
	require.NoError(s.t, vfs.ReplaceFile(s.objects.disk, s.path, data))
}

// requireOwnSegment retries Ensure once, as the history worker does.
func (s *forkedSegment) requireOwnSegment() {
	_, err := s.own.Archiver.history.Ensure(s.t.Context(), s.id, s.own.Archiver.readLocalBlock, nil)
	if err != nil {
		_, err = s.own.Archiver.history.Ensure(s.t.Context(), s.id, s.own.Archiver.readLocalBlock, nil)
	}
	require.NoError(s.t, err)
}

// checkForkCopy returns an error unless the copy with the hash of the sibling's block at height has the expected bytes.
func (s *forkedSegment) checkForkCopy(height uint64, expected []byte) error {
	hash := require.Value(s.sibling.Archiver.index.ReadBlockRow(height)).Hash
	actual, err := vfs.ReadFile(s.objects.disk, fmt.Sprintf("%s/forks/%010d-%x", s.own.Archiver.history.Archive, s.id.Number, hash[:]))
	if err == nil && !bytes.Equal(actual, expected) {
		return errors.New("the copy differs from the sibling's segment")
	}
	return err
}

func (s *forkedSegment) readDamagedCopies() (copies [][]byte) {
	for _, path := range s.objects.disk.ListFiles(s.own.Archiver.history.Archive.String() + "/forks") {
		if strings.Contains(path, "-damaged-") {
			copies = append(copies, require.Value(vfs.ReadFile(s.objects.disk, path)))
		}
	}
	return copies
}

// restoreSiblingSegment returns an error unless the sibling gets its segment back from the archive alone. Each call of its source
// needs the stored segment, as after the release of the local copy.
func (s *forkedSegment) restoreSiblingSegment() error {
	segments := s.sibling.Archiver.newHistory(s.sibling.Archiver.history.Archive, func(history.ObjectID) {})
	_, err := s.sibling.Archiver.history.Ensure(s.t.Context(), s.id, segments.ReadWholeBlock, nil)
	return err
}

// observedStore calls its non-nil callbacks for each read, and for each Put of a name outside forks/.
type observedStore struct {
	archive.Store
	onRead func(offset int64)
	// onPutStart precedes the first byte of the content, and onPutEnd follows the last.
	onPutStart, onPutEnd func()
}

func (s observedStore) ReadRange(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	if s.onRead != nil {
		s.onRead(offset)
	}
	return s.Store.ReadRange(ctx, name, offset, length)
}

func (s observedStore) Put(ctx context.Context, name string, content io.Reader, replaces bool) error {
	isObserved := !strings.Contains(name, "/forks/")
	if isObserved && s.onPutStart != nil {
		s.onPutStart()
	}
	data, err := io.ReadAll(content)
	if err != nil {
		return err
	}
	if isObserved && s.onPutEnd != nil {
		s.onPutEnd()
	}
	return s.Store.Put(ctx, name, bytes.NewReader(data), replaces)
}

func TestForkedSegmentWithADamagedLastHeaderIsCopied(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newForkedSegment(t)
		data := s.uploadSegment(s.sibling)
		// The last read of CheckPresence is that of the last header.
		var headerOffset int64
		s.sibling.useStore(observedStore{Store: openTestStore(t, s.objects.disk, "b"), onRead: func(offset int64) { headerOffset = offset }})
		require.NoError(t, s.sibling.Archiver.history.CheckPresence(t.Context(), s.id))
		data[headerOffset] ^= 1
		s.writeSegment(data)
		s.requireOwnSegment()
		require.NoError(t, s.checkForkCopy(23, data))
	})
}

func TestForkedSegmentWithADamagedFooterIsCopied(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newForkedSegment(t)
		data := s.uploadSegment(s.sibling)
		data[len(data)-1] ^= 1
		s.writeSegment(data)
		s.requireOwnSegment()
		if copies := s.readDamagedCopies(); len(copies) != 1 || !bytes.Equal(copies[0], data) {
			t.Errorf("forks/ has %d damaged copies, expected one with the bytes of the sibling's segment", len(copies))
		}
	})
}

func TestOnlyDistinctSegmentsOfAnUnknownHistoryAreCopied(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newForkedSegment(t)
		for range 3 {
			data := s.uploadSegment(s.own)
			data[0] ^= 1
			for _, damaged := range [][]byte{data, nil, []byte("damaged")} {
				s.writeSegment(damaged)
				s.requireOwnSegment()
			}
		}
		if paths := s.objects.disk.ListFiles(s.own.Archiver.history.Archive.String() + "/forks"); len(paths) != 1 {
			t.Errorf("forks/ has %v, expected one copy of the 7 damaged bytes", paths)
		}
	})
}

// Before each read of the own repair, a sibling of the same history runs its repair up to the replacement of the segment.
func TestUnfinishedRepairOfASiblingDoesNotAbortARepair(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newLongHistory(t)
		s := &forkedSegment{t: t, objects: newTestArchive(), own: h.openCopy(), sibling: h.openCopy(), id: history.ObjectID{Number: 5}}
		s.objects.connectValidator(s.own)
		s.path = s.own.Archiver.history.Archive.String() + "/" + s.id.String()
		data := s.uploadSegment(s.own)
		data = data[:len(data)-100]
		s.writeSegment(data)
		store, siblingRepairCount := openTestStore(t, s.objects.disk, "b"), 0
		s.sibling.useStore(&faultyStore{Store: store, put: func(ctx context.Context, name string, content io.Reader, replaces bool) error {
			if strings.Contains(name, "/forks/") {
				return store.Put(ctx, name, content, replaces)
			}
			siblingRepairCount++
			return errors.New("the upload has not ended")
		}})
		s.own.useStore(observedStore{Store: openTestStore(t, s.objects.disk, "a"), onRead: func(int64) {
			if bytes.Equal(require.Value(vfs.ReadFile(s.objects.disk, s.path)), data) {
				_, _ = s.sibling.Archiver.history.Ensure(t.Context(), s.id, s.sibling.Archiver.readLocalBlock, nil) // Its last Put fails.
			}
		}})
		_, err := s.own.Archiver.history.Ensure(t.Context(), s.id, s.own.Archiver.readLocalBlock, nil)
		require.NoError(t, err)
		if copies := s.readDamagedCopies(); siblingRepairCount == 0 || len(copies) != 1 || !bytes.Equal(copies[0], data) {
			t.Errorf("forks/ has %d damaged copies after %d repairs of the sibling, expected the damaged bytes once, and a repair", len(copies), siblingRepairCount)
		}
	})
}

func TestRepairWithoutAnArchiveKeepsNoCopy(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, id := newLongHistory(t).openCopy(), history.ObjectID{Number: 5}
		segments := f.Archiver.history
		require.NoError(t, f.disk.MakeDirectory(f.directory.getPath(historyName)))
		require.NoError(t, segments.Upload(t.Context(), id, f.Archiver.readLocalBlock, false))
		require.NoError(t, vfs.ReplaceFile(f.disk, segments.Archive.String()+"/"+id.String(), []byte("damaged")))
		_ = require.Value(segments.Ensure(t.Context(), id, f.Archiver.readLocalBlock, nil))
		if paths := f.disk.ListFiles(segments.Archive.String()); len(paths) != 1 {
			t.Errorf("history/ has %v, expected only the segment", paths)
		}
	})
}

// unreadableUploadStore fails the reads of each object whose content is that of an upload, until that is replaced.
type unreadableUploadStore struct {
	archive.Store
	content []byte
}

func (s unreadableUploadStore) ReadRange(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	if data, err := s.Store.ReadRange(ctx, name, 0, len(s.content)); err == nil && bytes.Equal(data, s.content) {
		return nil, archive.ErrDamaged
	}
	return s.Store.ReadRange(ctx, name, offset, length)
}

func TestForkedSegmentThatTheStoreCannotReadIsKept(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newForkedSegment(t)
		s.own.useStore(unreadableUploadStore{Store: openTestStore(t, s.objects.disk, "a"), content: s.uploadSegment(s.sibling)})
		s.requireOwnSegment()
		require.ExpectFailure(t, "storage-forked-segment-replaced-without-copy", s.restoreSiblingSegment())
	})
}

func TestSegmentThatAForkedSiblingUploadsDuringARepairIsCopied(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newForkedSegment(t)
		data := s.uploadSegment(s.sibling)
		s.writeSegment([]byte("damaged"))
		s.own.useStore(observedStore{Store: openTestStore(t, s.objects.disk, "a"), onPutStart: func() { s.writeSegment(data) }})
		s.requireOwnSegment()
		require.NoError(t, s.checkForkCopy(24, data))
	})
}

func TestSegmentThatAForkedSiblingUploadsAtTheEndOfARepairIsCopied(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newForkedSegment(t)
		s.uploadSegment(s.sibling)
		s.writeSegment([]byte("damaged"))
		var data []byte
		s.own.useStore(observedStore{Store: openTestStore(t, s.objects.disk, "a"), onPutEnd: func() {
			_ = require.Value(s.sibling.Archiver.history.Ensure(t.Context(), s.id, s.sibling.Archiver.readLocalBlock, nil))
			data = require.Value(vfs.ReadFile(s.objects.disk, s.path))
		}})
		s.requireOwnSegment()
		s.objects.disk = s.objects.disk.Crash(nil)
		s.objects.connectValidator(s.sibling)
		require.ExpectFailure(t, "storage-forked-segment-replaced-without-copy", errors.Join(s.checkForkCopy(24, data), s.restoreSiblingSegment()))
	})
}

// The store ignores the condition of the first upload, as an S3 service without conditional writes does.
func TestForkedSegmentSurvivesAConcurrentFirstUploadWithoutACondition(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newForkedSegment(t)
		store := openTestStore(t, s.objects.disk, "a")
		s.own.useStore(&faultyStore{Store: store, put: func(ctx context.Context, name string, content io.Reader, _ bool) error {
			_ = require.Value(s.sibling.Archiver.history.Ensure(ctx, s.id, s.sibling.Archiver.readLocalBlock, nil))
			return store.Put(ctx, name, content, true)
		}})
		s.requireOwnSegment()
		require.ExpectFailure(t, "storage-forked-segment-replaced-without-copy", s.restoreSiblingSegment())
	})
}
