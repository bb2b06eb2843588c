package catchup

import (
	"bytes"
	"errors"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/changelog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/statesync"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport/transporttest"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	sourceChunkCount = 20
	// sourcePageChunks makes a download take several listings, as one of over changelog.MaxListedChunks does.
	sourcePageChunks = 3
)

// testSource has one chunk for each height, and the largest snapshot.
type testSource struct {
	log      *changelog.Log
	end      changelog.Prefix
	snapshot *protocol.Snapshot
	// The chunks below firstServedChunk are refused. servedChunks has a bit for each that was read.
	firstServedChunk, servedChunks atomic.Uint64
}

func openTestLog() *changelog.Log {
	disk := memfs.New()
	return require.Value(changelog.Open(disk, "/chunks", protocol.Network{}, require.Value(changelog.OpenSegments(disk, "/data"))))
}

func newTestSource(seed byte) *testSource {
	source := &testSource{log: openTestLog()}
	source.snapshot = &protocol.Snapshot{Validators: make([]protocol.Validator, protocol.MaxValidators)}
	source.snapshot.Validators[protocol.MaxValidators-1].Stake = uint64(seed)
	var writer changelog.Writer
	for height := range uint64(sourceChunkCount) {
		_ = writer.AppendRecord(source.log, height+1, &protocol.Hash{seed, byte(height)}, true)
	}
	source.end = writer.Prefix
	return source
}

func (s *testSource) GetHeadBlock() (*protocol.CertifiedBlock, error) { return nil, ErrUnavailable }

func (s *testSource) FindHandoff(uint64) (*protocol.CertifiedBlock, error) {
	return nil, ErrUnavailable
}

func (s *testSource) GetSnapshot(uint64) (*protocol.Snapshot, error) { return s.snapshot, nil }

func (s *testSource) FindManifest(height uint64) (*statesync.Manifest, error) {
	return &statesync.Manifest{Changes: changelog.Checkpoint{Height: height, Prefix: s.end}}, nil
}

func (s *testSource) ListChunks(_ statesync.Stream, _, first, end uint64) (*changelog.Listing, error) {
	if end = min(end, sourceChunkCount); end <= first {
		return nil, ErrUnavailable
	}
	return s.log.ListChunks(end-min(end-first, sourcePageChunks), end)
}

func (s *testSource) ReadChunks(_ statesync.Stream, first, end uint64) ([]byte, error) {
	if first < s.firstServedChunk.Load() || end > sourceChunkCount {
		return nil, ErrUnavailable
	}
	for index := first; index < end; index++ {
		s.servedChunks.Or(1 << index)
	}
	return s.log.ReadChunks(first, end)
}

// startCheckpointPeers returns a syncer whose peers are one honest source, and two with another history.
func startCheckpointPeers(t *testing.T) (*Syncer, *testSource) {
	_, fetchers := startFetchers(t, 4, transporttest.Conditions{Delay: time.Millisecond})
	honest := newTestSource(1)
	for index, source := range []*testSource{newTestSource(2), honest, newTestSource(3)} {
		fetchers[index+1].ServeHandoffs(source)
		fetchers[index+1].ServeCheckpoints(source)
	}
	return NewSyncer(SyncerConfig{Fetcher: fetchers[0], GetHeight: func() uint64 { return 0 }}), honest
}

func TestInterruptedCheckpointDownloadContinuesAndTakesNoOtherHistory(t *testing.T) {
	for _, version := range []protocol.Version{protocol.Version2, protocol.Version3} {
		synctest.Test(t, func(t *testing.T) {
			syncer, honest := startCheckpointPeers(t)
			expected := require.Value(honest.FindManifest(sourceChunkCount))
			header := &protocol.Header{Version: version, CheckpointHash: honest.end.Hash(protocol.Network{})}
			if version.Rules().CommitsState {
				header.CheckpointHash = expected.Hash(protocol.Network{})
			}
			if manifest := require.Value(syncer.FetchManifest(t.Context(), header, sourceChunkCount, 0)); *manifest != *expected {
				t.Fatalf("the manifest of version %s is %+v, expected %+v", version, manifest, expected)
			}
			log, source := openTestLog(), &StreamSource{Downloader: syncer.Downloader, Version: version}
			honest.firstServedChunk.Store(8)
			if _, isSourceError := errors.AsType[*changelog.SourceError](log.RepairChunks(t.Context(), source, 1, sourceChunkCount, honest.end)); !isSourceError {
				t.Fatal("without some chunks the download gives no SourceError")
			}
			honest.firstServedChunk.Store(0)
			honest.servedChunks.Store(0)
			require.NoError(t, log.RepairChunks(t.Context(), source, 1, sourceChunkCount, honest.end))
			if served := honest.servedChunks.Load(); served != 0b1111_1110 {
				t.Errorf("the second download fetched chunks %b, expected chunks 1 to 7", served)
			}
			if !bytes.Equal(require.Value(log.ReadChunks(1, sourceChunkCount)), require.Value(honest.log.ReadChunks(1, sourceChunkCount))) {
				t.Error("the downloaded chunks differ")
			}
		})
	}
}

func TestLargestSnapshotIsFetchedInParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		syncer, honest := startCheckpointPeers(t)
		expected := honest.snapshot.Hash(protocol.Network{})
		if length := len(codec.Encode(honest.snapshot)); length <= MaxObjectBytes {
			t.Fatalf("the snapshot has %d bytes, expected more than one object", length)
		}
		if snapshot, err := syncer.FetchSnapshot(t.Context(), 5, expected); err != nil || snapshot.Hash(protocol.Network{}) != expected {
			t.Errorf("error is %v, expected the snapshot", err)
		}
	})
}

// FuzzCheckpointKeys checks that no key makes a server panic, or return more than an object.
func FuzzCheckpointKeys(f *testing.F) {
	fetcher := &Fetcher{serveFuncs: make(map[Kind]ServeFunc)}
	fetcher.ServeHandoffs(newTestSource(1))
	fetcher.ServeCheckpoints(newTestSource(1))
	for kind := range fetcher.serveFuncs {
		for _, key := range [][]byte{nil, {1}, encodeKey(1), encodeKey(1, math.MaxUint64), encodeKey(1, 2, 9), encodeKey(2, 0, 1, 9), encodeKey(2, 0, 9, 1), encodeKey(1, math.MaxUint64, 0)} {
			f.Add(uint8(kind), key)
		}
	}
	f.Fuzz(func(t *testing.T, kind uint8, key []byte) {
		if serve := fetcher.serveFuncs[Kind(kind)]; serve != nil && len(serve(key)) > MaxObjectBytes {
			t.Errorf("kind %d and key %x give more than %d bytes", kind, key, MaxObjectBytes)
		}
	})
}
