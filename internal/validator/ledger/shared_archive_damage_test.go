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
		require.ExpectFailure(t, "storage-forked-segment-replaced-without-copy", s.checkForkCopy(24, data))
	})
}

// checkConcurrentRepair lets the sibling replace a damaged segment at the start or end of the own upload, and checks the copy.
func checkConcurrentRepair(t *testing.T, isAtEnd bool) error {
	s := newForkedSegment(t)
	data := s.uploadSegment(s.sibling)
	s.writeSegment([]byte("damaged"))
	store := observedStore{Store: openTestStore(t, s.objects.disk, "a")}
	if replaceSegment := func() { s.writeSegment(data) }; isAtEnd {
		store.onPutEnd = replaceSegment
	} else {
		store.onPutStart = replaceSegment
	}
	s.own.useStore(store)
	s.requireOwnSegment()
	return s.checkForkCopy(24, data)
}

func TestSegmentThatAForkedSiblingUploadsDuringARepairIsCopied(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { require.NoError(t, checkConcurrentRepair(t, false)) })
}

func TestSegmentThatAForkedSiblingUploadsAtTheEndOfARepairIsCopied(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		require.ExpectFailure(t, "storage-forked-segment-replaced-without-copy", checkConcurrentRepair(t, true))
	})
}
