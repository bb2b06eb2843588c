package catchup

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"

	"golang.org/x/sync/errgroup"

	"github.com/dovetail-clearing/dovetail/internal/changelog"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	// maxConcurrentChunks bounds the memory of a download to as many MiB.
	maxConcurrentChunks = 48
	// maxSnapshotParts holds a snapshot of protocol.MaxValidators.
	maxSnapshotParts = 2
)

// CheckpointSource is the ledger that serves checkpoints. The arguments of its methods come from peers unchecked.
type CheckpointSource interface {
	GetHeadBlock() (*protocol.CertifiedBlock, error)
	// FindHandoff returns the first block that ends epoch or a later one, and whose next snapshot differs from its own.
	FindHandoff(epoch uint64) (*protocol.CertifiedBlock, error)
	GetSnapshot(epoch uint64) (*protocol.Snapshot, error)
	// ListChunks describes the last of the chunks from first to before end that end at or below height.
	ListChunks(height, first, end uint64) (*changelog.Listing, error)
	ReadChunk(index uint64) ([]byte, error)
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

// ServeCheckpoints lets peers fetch everything that leads from genesis to a checkpoint of source.
func (f *Fetcher) ServeCheckpoints(source CheckpointSource) {
	f.serveNumbered(KindHeadBlock, 0, func([]uint64) ([]byte, error) { return encodeResult(source.GetHeadBlock()) })
	f.serveNumbered(KindHandoff, 1, func(key []uint64) ([]byte, error) { return encodeResult(source.FindHandoff(key[0])) })
	f.serveNumbered(KindSnapshotPart, 2, func(key []uint64) ([]byte, error) {
		data, err := encodeResult(source.GetSnapshot(key[0]))
		data = data[min(len(data), int(min(key[1], maxSnapshotParts))*MaxObjectBytes):]
		return data[:min(len(data), MaxObjectBytes)], err
	})
	f.serveNumbered(KindChunkListing, 3, func(key []uint64) ([]byte, error) { return encodeResult(source.ListChunks(key[0], key[1], key[2])) })
	f.serveNumbered(KindChunk, 1, func(key []uint64) ([]byte, error) { return source.ReadChunk(key[0]) })
}

func (s *Syncer) fetchNumbered(ctx context.Context, request Request, key ...uint64) error {
	request.Key, request.MaxAttempts = encodeKey(key...), repairAttempts
	if _, err := s.config.Fetcher.Fetch(ctx, request); err != nil {
		return fmt.Errorf("fetch object %v: %w", key, err)
	}
	return nil
}

func (s *Syncer) fetchAnyBlock(ctx context.Context, kind Kind, verify func(*protocol.CertifiedBlock) error, key ...uint64) (block *protocol.CertifiedBlock, err error) {
	err = s.fetchNumbered(ctx, Request{Kind: kind, MaxBytes: maxCertifiedBlockBytes, Verify: func(data []byte) error {
		block = new(protocol.CertifiedBlock)
		if err := codec.Decode(data, block); err != nil || verify == nil {
			return err
		}
		return verify(block)
	}}, key...)
	return block, err
}

// FetchHeadBlock returns the block that a random peer claims as its head. Nothing of it is verified.
func (s *Syncer) FetchHeadBlock(ctx context.Context) (*protocol.CertifiedBlock, error) {
	return s.fetchAnyBlock(ctx, KindHeadBlock, nil)
}

// FetchHandoff returns a result of CheckpointSource.FindHandoff that verify accepts.
func (s *Syncer) FetchHandoff(ctx context.Context, epoch uint64, verify func(*protocol.CertifiedBlock) error) (*protocol.CertifiedBlock, error) {
	return s.fetchAnyBlock(ctx, KindHandoff, verify, epoch)
}

// FetchSnapshot returns the snapshot of epoch, which has hash.
func (s *Syncer) FetchSnapshot(ctx context.Context, epoch uint64, hash protocol.Hash) (snapshot *protocol.Snapshot, err error) {
	var earlierParts []byte
	for part := uint64(0); snapshot == nil && err == nil; part++ {
		err = s.fetchNumbered(ctx, Request{Kind: KindSnapshotPart, Verify: func(data []byte) error {
			decoded := new(protocol.Snapshot)
			if codec.Decode(append(earlierParts, data...), decoded) == nil && decoded.Hash(s.config.Network) == hash {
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

// CheckpointDownload names the chunks of a certified checkpoint from FirstChunk on.
type CheckpointDownload struct {
	Height     uint64
	Hash       protocol.Hash
	FirstChunk uint64
	Priority   Priority
}

// DownloadCheckpoint writes the chunks that log lacks, from many peers, and then calls its SaveCertified. It
// verifies each against download.Hash first. A call continues the work of an interrupted one.
func (s *Syncer) DownloadCheckpoint(ctx context.Context, log *changelog.Log, download CheckpointDownload) error {
	checkpoint := changelog.Checkpoint{Height: download.Height}
	for end, endHash := uint64(math.MaxUint64), download.Hash; end > download.FirstChunk; {
		var entries []changelog.Entry
		err := s.fetchNumbered(ctx, Request{Kind: KindChunkListing, Priority: download.Priority, Verify: func(data []byte) (err error) {
			entries, err = changelog.ParseListing(s.config.Network, data, endHash)
			return err
		}}, download.Height, download.FirstChunk, end)
		if err != nil {
			return fmt.Errorf("list the chunks: %w", err)
		}
		if endHash == download.Hash {
			checkpoint.Prefix = entries[len(entries)-1].ComputeEnd(s.config.Network)
		}
		if err := s.downloadChunks(ctx, log, entries, download.Priority); err != nil {
			return fmt.Errorf("download a chunk: %w", err)
		}
		end, endHash = entries[0].Start.ChunkCount, entries[0].Start.Hash(s.config.Network)
	}
	return log.SaveCertified(checkpoint)
}

func (s *Syncer) downloadChunks(ctx context.Context, log *changelog.Log, entries []changelog.Entry, priority Priority) error {
	downloads, ctx := errgroup.WithContext(ctx)
	downloads.SetLimit(maxConcurrentChunks)
	for index := range entries {
		entry := &entries[index]
		downloads.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			if log.HasDurableChunk(entry) {
				return nil
			}
			// Any other stored chunk is written again, because an earlier process may have failed to sync it.
			data, err := log.ReadData(entry)
			if err != nil {
				err = s.fetchNumbered(ctx, Request{Kind: KindChunk, Priority: priority, MaxBytes: int(entry.Length), Verify: func(received []byte) error {
					data = received
					return entry.CheckData(s.config.Network, data)
				}}, entry.Start.ChunkCount)
			}
			if err != nil {
				return err
			}
			return log.WriteChunk(entry, data)
		})
	}
	return downloads.Wait()
}

// FetchHistory downloads an old block with its batches, behind every fetch that a round needs. verify is as in FetchBlock.
func (s *Syncer) FetchHistory(ctx context.Context, height uint64, verify func(*protocol.CertifiedBlock) error) (*protocol.CertifiedBlock, []*protocol.Batch, error) {
	block, err := s.fetchBlock(ctx, height, PriorityBackground, verify)
	if err != nil {
		return nil, nil, err
	}
	batches := make([]*protocol.Batch, len(block.Manifest))
	downloads, ctx := errgroup.WithContext(ctx)
	for index, hash := range block.Manifest {
		downloads.Go(func() (err error) {
			batches[index], err = s.fetchBatch(ctx, batchKey{height, hash}, PriorityBackground)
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
