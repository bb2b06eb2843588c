package history

import (
	"context"
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Replay reads ascending blocks for a validator whose block table lacks them, and which so cannot form the names of their segments.
type Replay struct {
	history *History
	// lastHeight and lastHash are those of the last block of the current segment.
	lastHeight uint64
	lastHash   protocol.Hash
}

// NewReplay returns a Replay that can start at any height.
func (h *History) NewReplay() *Replay { return &Replay{history: h} }

// ReadChild returns the block after the one with parentHeight and parentHash, and the batches of its header. The caller verifies the
// certificate.
func (r *Replay) ReadChild(ctx context.Context, parentHeight uint64, parentHash protocol.Hash) (*Block, error) {
	h, height := r.history, parentHeight+1
	if height > r.lastHeight {
		lastHash, err := h.findLastHash(ctx, height, parentHash)
		if err != nil {
			return nil, err
		}
		r.lastHeight, r.lastHash = h.getLastHeight(h.GetSegment(height)), lastHash
	}
	return h.readUncheckedBlock(ctx, height, r.lastHash)
}

// findLastHash returns the hash of the last block of the segment whose block at height has parent. It fails if the archive has several
// such segments, because the ledger has forked in them.
func (h *History) findLastHash(ctx context.Context, height uint64, parent protocol.Hash) (protocol.Hash, error) {
	id := h.GetSegment(height)
	suffixes, err := h.Archive.ListSuffixes(ctx, formatNamePrefix(id))
	if err != nil {
		return protocol.Hash{}, err
	}
	names := []string{id.String()}
	for _, suffix := range suffixes {
		names = append(names, formatNamePrefix(id)+suffix)
	}
	var lastHashes []protocol.Hash
	var skipErr error
	for _, name := range names {
		lastHash, err := h.readLastHashAfter(ctx, name, height, parent)
		switch {
		case archive.NeedsReplacement(err):
			skipErr = err
		case err != nil:
			return protocol.Hash{}, err
		case !slices.Contains(lastHashes, lastHash):
			lastHashes = append(lastHashes, lastHash)
		}
	}
	switch len(lastHashes) {
	case 0:
		return protocol.Hash{}, skipErr
	case 1:
		return lastHashes[0], nil
	}
	return protocol.Hash{}, fmt.Errorf("%s/%s exists with the last blocks %s; move those of abandoned histories out of the archive", h.Archive, id, lastHashes)
}

// readLastHashAfter returns the hash of the last block of the segment with name, if its block at height has parent.
func (h *History) readLastHashAfter(ctx context.Context, name string, height uint64, parent protocol.Hash) (protocol.Hash, error) {
	segment, err := h.openByName(ctx, h.GetSegment(height), name, name)
	if err != nil {
		return protocol.Hash{}, err
	}
	stored, err := h.readUncheckedDirectory(ctx, segment, height)
	if err != nil {
		return protocol.Hash{}, err
	}
	if stored.Header.Parent != parent {
		return protocol.Hash{}, segment.NewDamageError("its block %d belongs to another history", height)
	}
	return h.readStoredLastHash(ctx, segment)
}

// readUncheckedDirectory returns the directory of the block at height, without a comparison with the block table.
func (h *History) readUncheckedDirectory(ctx context.Context, segment *object, height uint64) (*directory, error) {
	data, err := segment.ReadPart(ctx, segment.directories[h.getBlockIndex(height)])
	if err != nil {
		return nil, err
	}
	stored := new(directory)
	if codec.Decode(data, stored) != nil || stored.Manifest.Hash(h.Network) != stored.Header.ManifestHash || !isConsecutive(stored.batches, len(stored.Manifest)) {
		return nil, segment.NewDamageError("its block %d is malformed", height)
	}
	return stored, nil
}

// readUncheckedBlock returns the block at height from the segment whose last block has lastHash.
func (h *History) readUncheckedBlock(ctx context.Context, height uint64, lastHash protocol.Hash) (*Block, error) {
	id := h.GetSegment(height)
	open := func() (*object, error) { return h.openByHash(ctx, id, lastHash) }
	return readOpenedObject(ctx, h, id, open, func(segment *object) (*Block, error) {
		stored, err := h.readUncheckedDirectory(ctx, segment, height)
		if err != nil {
			return nil, err
		}
		block := &Block{CertifiedBlock: &protocol.CertifiedBlock{Block: stored.Block}}
		data, err := segment.ReadPart(ctx, segment.certificates[h.getBlockIndex(height)])
		if err == nil && len(stored.batches) > 0 {
			block.Batches, err = segment.ReadParts(ctx, stored.batches)
		}
		if err != nil {
			return nil, err
		}
		for index, batch := range block.Batches {
			if protocol.HashBatch(h.Network, batch) != stored.Manifest[index] {
				return nil, segment.NewDamageError("batch %d of block %d is not that of its manifest", index, height)
			}
		}
		return block, codec.Decode(data, &block.Certificate)
	})
}
