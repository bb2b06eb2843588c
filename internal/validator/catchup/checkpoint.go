package catchup

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"

	"golang.org/x/sync/errgroup"

	"github.com/dovetail-clearing/dovetail/internal/validator/changelog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/statesync"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// maxSnapshotParts holds a snapshot of protocol.MaxValidators.
const maxSnapshotParts = 2

// HandoffSource is the ledger that lets a peer verify a recent header. The arguments of its methods come from peers unchecked.
type HandoffSource interface {
	GetHeadBlock() (*protocol.CertifiedBlock, error)
	// FindHandoff returns the first block that ends epoch or a later one, and whose next snapshot differs from its own.
	FindHandoff(epoch uint64) (*protocol.CertifiedBlock, error)
	GetSnapshot(epoch uint64) (*protocol.Snapshot, error)
}

// CheckpointSource is a statesync.Store.
type CheckpointSource interface {
	FindManifest(height uint64) (*statesync.Manifest, error)
	ListChunks(stream statesync.Stream, height, first, end uint64) (*changelog.Listing, error)
	ReadChunks(stream statesync.Stream, first, end uint64) ([]byte, error)
}

func encodeKey(numbers ...uint64) (key []byte) {
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

// serveNumbered serves the objects of kind, whose key is numberCount numbers.
func (f *Fetcher) serveNumbered(kind Kind, numberCount int, read func(numbers []uint64) ([]byte, error)) {
	f.Serve(kind, func(key []byte) []byte {
		numbers := make([]uint64, numberCount)
		if length, err := binary.Decode(key, binary.BigEndian, numbers); err != nil || length != len(key) {
			return nil
		}
		if data, err := read(numbers); err == nil {
			return data
		}
		return nil
	})
}

func encodeResult[Value codec.Message](value Value, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	return codec.Encode(value), nil
}

// ServeHandoffs lets peers fetch everything that leads from genesis to the head of source.
func (f *Fetcher) ServeHandoffs(source HandoffSource) {
	f.serveNumbered(KindHeadBlock, 0, func([]uint64) ([]byte, error) { return encodeResult(source.GetHeadBlock()) })
	f.serveNumbered(KindHandoff, 1, func(key []uint64) ([]byte, error) { return encodeResult(source.FindHandoff(key[0])) })
	f.serveNumbered(KindSnapshotPart, 2, func(key []uint64) ([]byte, error) {
		data, err := encodeResult(source.GetSnapshot(key[0]))
		data = data[min(len(data), int(min(key[1], maxSnapshotParts))*MaxObjectBytes):]
		return data[:min(len(data), MaxObjectBytes)], err
	})
}

// ServeCheckpoints lets peers fetch the checkpoints of source.
func (f *Fetcher) ServeCheckpoints(source CheckpointSource) {
	getStream := func(key []uint64) statesync.Stream {
		return statesync.Stream{Kind: statesync.StreamKind(min(key[0], math.MaxUint8)), Height: key[1]}
	}
	f.serveNumbered(KindManifest, 1, func(key []uint64) ([]byte, error) { return encodeResult(source.FindManifest(key[0])) })
	f.serveNumbered(KindStreamListing, 4, func(key []uint64) ([]byte, error) {
		return encodeResult(source.ListChunks(getStream(key), math.MaxUint64, key[2], key[3]))
	})
	f.serveNumbered(KindStreamChunks, 4, func(key []uint64) ([]byte, error) { return source.ReadChunks(getStream(key), key[2], key[3]) })
	changes := statesync.Stream{Kind: statesync.StreamChanges}
	f.serveNumbered(KindChunkListing, 3, func(key []uint64) ([]byte, error) {
		return encodeResult(source.ListChunks(changes, key[0], key[1], key[2]))
	})
	f.serveNumbered(KindChunk, 1, func(key []uint64) ([]byte, error) { return source.ReadChunks(changes, key[0], key[0]+1) })
}

func (d *Downloader) fetchNumbered(ctx context.Context, request Request, key ...uint64) error {
	request.Key, request.MaxAttempts = encodeKey(key...), repairAttempts
	if _, err := d.source.Fetch(ctx, request); err != nil {
		return fmt.Errorf("fetch object %v: %w", key, err)
	}
	return nil
}

func (d *Downloader) fetchAnyBlock(ctx context.Context, kind Kind, verify func(*protocol.CertifiedBlock) error, key ...uint64) (block *protocol.CertifiedBlock, err error) {
	err = d.fetchNumbered(ctx, Request{Kind: kind, MaxBytes: maxCertifiedBlockBytes, Verify: func(data []byte) error {
		block = new(protocol.CertifiedBlock)
		if err := codec.Decode(data, block); err != nil || verify == nil {
			return err
		}
		return verify(block)
	}}, key...)
	return block, err
}

// FetchHeadBlock returns the block that a random peer claims as its head. Nothing of it is verified.
func (d *Downloader) FetchHeadBlock(ctx context.Context) (*protocol.CertifiedBlock, error) {
	return d.fetchAnyBlock(ctx, KindHeadBlock, nil)
}

// FetchHandoff returns a result of HandoffSource.FindHandoff that verify accepts.
func (d *Downloader) FetchHandoff(ctx context.Context, epoch uint64, verify func(*protocol.CertifiedBlock) error) (*protocol.CertifiedBlock, error) {
	return d.fetchAnyBlock(ctx, KindHandoff, verify, epoch)
}

// FetchSnapshot returns the snapshot of epoch, which has hash.
func (d *Downloader) FetchSnapshot(ctx context.Context, epoch uint64, hash protocol.Hash) (snapshot *protocol.Snapshot, err error) {
	var earlierParts []byte
	for part := uint64(0); snapshot == nil && err == nil; part++ {
		err = d.fetchNumbered(ctx, Request{Kind: KindSnapshotPart, Verify: func(data []byte) error {
			decoded := new(protocol.Snapshot)
			if codec.Decode(append(earlierParts, data...), decoded) == nil && decoded.Hash(d.network) == hash {
				snapshot = decoded
				return nil
			}
			if len(data) < MaxObjectBytes || part+1 == maxSnapshotParts {
				return fmt.Errorf("the snapshot of epoch %d lacks hash %s", epoch, hash)
			}
			earlierParts = append(earlierParts, data...)
			return nil
		}}, epoch, part)
	}
	return snapshot, err
}

// FetchManifest returns the manifest that header commits to, whose checkpoint is at height. Peers need not have the chunks
// of the change log before firstChunk.
func (d *Downloader) FetchManifest(ctx context.Context, header *protocol.Header, height, firstChunk uint64) (*statesync.Manifest, error) {
	manifest := new(statesync.Manifest)
	if !header.Version.Rules().CommitsState {
		return manifest, d.fetchNumbered(ctx, Request{Kind: KindChunkListing, Verify: func(data []byte) error {
			entries, err := changelog.ParseListing(d.network, data, header.CheckpointHash)
			if err == nil {
				manifest.Changes = changelog.Checkpoint{Height: height, Prefix: entries[len(entries)-1].ComputeEnd(d.network)}
			}
			return err
		}}, height, firstChunk, math.MaxUint64)
	}
	return manifest, d.fetchNumbered(ctx, Request{Kind: KindManifest, MaxBytes: len(codec.Encode(manifest)), Verify: func(data []byte) error {
		if err := codec.Decode(data, manifest); err != nil {
			return err
		}
		if hash := manifest.Hash(d.network); hash != header.CheckpointHash {
			return fmt.Errorf("manifest has hash %s, expected %s", hash, header.CheckpointHash)
		}
		return nil
	}}, height)
}

// StreamSource is the peers' copies of Stream, as a changelog.Source.
type StreamSource struct {
	Downloader *Downloader
	Stream     statesync.Stream
	Priority   Priority
	// Version is an active protocol version. Without Rules.CommitsState, peers may serve only single chunks of the change log.
	Version protocol.Version
	// OnChunks, unless nil, gets the size of each verified range. It is called concurrently.
	OnChunks func(byteCount int)
}

func (s *StreamSource) usesFirstKinds() bool {
	return s.Stream.Kind == statesync.StreamChanges && !s.Version.Rules().CommitsState
}

// GetMaxRangeChunks implements changelog.Source.
func (s *StreamSource) GetMaxRangeChunks() int {
	if s.usesFirstKinds() {
		return 1
	}
	return changelog.MaxRangeChunks
}

// FetchListing implements changelog.Source.
func (s *StreamSource) FetchListing(ctx context.Context, first, end uint64, verify func([]byte) error) error {
	request, key := Request{Kind: KindStreamListing, Priority: s.Priority, Verify: verify}, []uint64{uint64(s.Stream.Kind), s.Stream.Height, first, end}
	if s.usesFirstKinds() {
		request.Kind, key = KindChunkListing, []uint64{math.MaxUint64, first, end}
	}
	return s.Downloader.fetchNumbered(ctx, request, key...)
}

// FetchChunks implements changelog.Source.
func (s *StreamSource) FetchChunks(ctx context.Context, first, end uint64, byteCount int, verify func([]byte) error) error {
	request, key := Request{Kind: KindStreamChunks, Priority: s.Priority, MaxBytes: byteCount, Verify: verify}, []uint64{uint64(s.Stream.Kind), s.Stream.Height, first, end}
	if s.usesFirstKinds() {
		request.Kind, key = KindChunk, []uint64{first}
	}
	err := s.Downloader.fetchNumbered(ctx, request, key...)
	if err == nil && s.OnChunks != nil {
		s.OnChunks(byteCount)
	}
	return err
}

// FetchHistory downloads an old block with its batches, behind every fetch that a round needs. verify is as in FetchBlock.
func (d *Downloader) FetchHistory(ctx context.Context, height uint64, verify func(*protocol.CertifiedBlock) error) (*protocol.CertifiedBlock, []*protocol.Batch, error) {
	return d.FetchBlockWithBatches(ctx, height, PriorityBackground, verify)
}

// FetchBlockWithBatches is FetchHistory at any priority.
func (d *Downloader) FetchBlockWithBatches(ctx context.Context, height uint64, priority Priority, verify func(*protocol.CertifiedBlock) error) (*protocol.CertifiedBlock, []*protocol.Batch, error) {
	block, err := d.fetchBlock(ctx, height, priority, verify)
	if err != nil {
		return nil, nil, err
	}
	batches := make([]*protocol.Batch, len(block.Manifest))
	downloads, ctx := errgroup.WithContext(ctx)
	for index, hash := range block.Manifest {
		downloads.Go(func() (err error) {
			batches[index], err = d.fetchBatch(ctx, batchKey{height, hash}, priority)
			return err
		})
	}
	return block, batches, downloads.Wait()
}

// GetClaimedHeight returns the highest height that is proved, or that a peer has reported without proof.
func (s *Syncer) GetClaimedHeight() uint64 {
	fetcher := s.config.Fetcher
	fetcher.mutex.Lock()
	defer fetcher.mutex.Unlock()
	return max(fetcher.core.GetTarget(), fetcher.core.highestClaim)
}
