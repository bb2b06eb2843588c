package history

import (
	"context"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// ReadUncheckedBlock returns the block at height and its batches, for a validator whose block table lacks it. The batches are those
// of the header. The caller verifies the certificate.
func (h *History) ReadUncheckedBlock(ctx context.Context, height uint64) (*Block, error) {
	return readObject(ctx, h, h.GetSegment(height), func(segment *object) (*Block, error) {
		var stored directory
		data, err := segment.ReadPart(ctx, segment.directories[h.getBlockIndex(height)])
		if err != nil {
			return nil, err
		}
		if codec.Decode(data, &stored) != nil || stored.Manifest.Hash(h.Network) != stored.Header.ManifestHash || !isConsecutive(stored.batches, len(stored.Manifest)) {
			return nil, segment.NewDamageError("its block %d is malformed", height)
		}
		block := &Block{CertifiedBlock: &protocol.CertifiedBlock{Block: stored.Block}}
		if data, err = segment.ReadPart(ctx, segment.certificates[h.getBlockIndex(height)]); err == nil && len(stored.batches) > 0 {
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
