package history

import (
	"bytes"
	"context"

	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// storedBlock is a directory that matches the block table, in its segment.
type storedBlock struct {
	*directory
	history *History
	segment *object
}

func (h *History) getBlockIndex(height uint64) uint64 { return (height - 1) % h.SegmentBlocks }

func (h *History) loadDirectory(ctx context.Context, segment *object, height uint64) (*directory, int, error) {
	row, err := h.ReadBlockRow(height)
	if err != nil {
		return nil, 0, err
	}
	data, err := segment.ReadPart(ctx, segment.directories[h.getBlockIndex(height)])
	if err != nil {
		return nil, 0, err
	}
	loaded := new(directory)
	if err = codec.Decode(data, loaded); err == nil && loaded.Header.Hash(h.Network) != row.Hash {
		return nil, 0, segment.NewDamageError("its block %d is not the certified one: it belongs to another history", height)
	}
	if err != nil || loaded.Manifest.Hash(h.Network) != loaded.Header.ManifestHash ||
		index.HashDigests(h.Network, loaded.digests) != row.RowsHash || !isConsecutive(loaded.batches, len(loaded.Manifest)) || !isConsecutive(loaded.chunks, len(loaded.digests)/digestBytes) {
		return nil, 0, segment.NewDamageError("its block %d is not the certified one", height)
	}
	return loaded, 2 * len(data), nil
}

// isConsecutive reports whether parts are partCount parts without gaps, none of which exceeds a batch.
func isConsecutive(parts []archive.Part, partCount int) bool {
	for index, part := range parts {
		if part.Length > protocol.MaxBatchBytes || index > 0 && part.Offset != parts[index-1].GetEnd() {
			return false
		}
	}
	return len(parts) == partCount
}

func readStoredBlock[Result any](ctx context.Context, h *History, height uint64, read func(storedBlock) (Result, error)) (Result, error) {
	return readObject(ctx, h, h.GetSegment(height), func(segment *object) (result Result, err error) {
		// No part starts at this offset, because offsets are below 2^62.
		key := cacheKey{id: segment.id, isPart: true, offset: 1<<63 | height}
		loaded, err := loadOnce(ctx, h, key, func() (*directory, int, error) { return h.loadDirectory(ctx, segment, height) })
		if err != nil {
			return result, err
		}
		return read(storedBlock{directory: loaded, history: h, segment: segment})
	})
}

// ReadManifest returns the manifest of the block at height.
func (h *History) ReadManifest(ctx context.Context, height uint64) (protocol.Manifest, error) {
	return readStoredBlock(ctx, h, height, func(block storedBlock) (protocol.Manifest, error) { return block.Manifest, nil })
}

// ReadBlock returns the block at height. Its certificate is one that a holder of the archive's key has verified.
func (h *History) ReadBlock(ctx context.Context, height uint64) (*protocol.CertifiedBlock, error) {
	return readStoredBlock(ctx, h, height, func(block storedBlock) (*protocol.CertifiedBlock, error) {
		certified := &protocol.CertifiedBlock{Block: block.Block}
		data, err := block.segment.ReadPart(ctx, block.segment.certificates[h.getBlockIndex(height)])
		if err == nil && codec.Decode(data, &certified.Certificate) != nil {
			err = block.segment.NewDamageError("the certificate of block %d is malformed", height)
		}
		return certified, err
	})
}

// ReadBatch returns the encoding of a batch of the block at height.
func (h *History) ReadBatch(ctx context.Context, height uint64, batchIndex int, readAhead ReadAhead) ([]byte, error) {
	return readStoredBlock(ctx, h, height, func(block storedBlock) ([]byte, error) {
		return h.readPart(ctx, block.segment, block.batches, batchIndex, readAhead, func(index int, batch []byte) error {
			if protocol.HashBatch(h.Network, batch) != block.Manifest[index] {
				return block.segment.NewDamageError("batch %d of block %d is not the certified one", index, height)
			}
			return nil
		})
	})
}

// ReadRows returns the rows of the block at height from first to before end, counted from the block's first.
func (h *History) ReadRows(ctx context.Context, height uint64, first, end int, readAhead ReadAhead) ([]execution.Row, error) {
	return readStoredBlock(ctx, h, height, func(block storedBlock) ([]execution.Row, error) {
		rows := make([]execution.Row, 0, end-first)
		for next := first; next < end; next = first + len(rows) {
			chunk, err := h.readPart(ctx, block.segment, block.chunks, next/index.ChunkRows, readAhead, block.checkChunk)
			if err != nil {
				return nil, err
			}
			decoded, err := decodeChunk(chunk, height)
			if err != nil {
				return nil, err
			}
			decoded = decoded[next%index.ChunkRows:]
			rows = append(rows, decoded[:min(len(decoded), end-next)]...)
		}
		return rows, nil
	})
}

func (b storedBlock) checkChunk(chunkIndex int, chunk []byte) error {
	if digest := index.DigestChunk(b.history.Network, chunk); !bytes.Equal(digest[:], b.digests[chunkIndex*digestBytes:][:digestBytes]) {
		return b.segment.NewDamageError("chunk %d of the rows of block %d is not the certified one", chunkIndex, b.Header.Height)
	}
	return nil
}

// ReadWholeBlock is a Source.
func (h *History) ReadWholeBlock(ctx context.Context, height uint64) (*Block, error) {
	row, err := h.ReadBlockRow(height)
	if err != nil {
		return nil, err
	}
	block := new(Block)
	if block.CertifiedBlock, err = h.ReadBlock(ctx, height); err != nil {
		return nil, err
	}
	block.Batches = make([][]byte, len(block.Manifest))
	for index := range block.Batches {
		if block.Batches[index], err = h.ReadBatch(ctx, height, index, SequentialAccess); err != nil {
			return nil, err
		}
	}
	block.Rows, err = h.ReadRows(ctx, height, 0, int(row.EndRow-row.FirstRow), SequentialAccess)
	return block, err
}
