package history

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/sortedruns"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// A segment starts a new table after the block that takes the current one to tablePostings, which bounds memory.
const tablePostings = 1 << 20

// Source returns a block with a verified certificate. The rest is checked against the block table.
type Source func(ctx context.Context, height uint64) (*Block, error)

// builder produces the parts of an object that are the same on every validator.
type builder struct {
	*History
	contents
	sink     archive.Sink
	postings []sortedruns.Record
	// blocks have the certificates, which the caller adds or checks.
	blocks []*protocol.CertifiedBlock
}

func (b *builder) buildObject(ctx context.Context, id ObjectID, source Source) error {
	if id.Level > 0 {
		return b.buildSummary(ctx, id)
	}
	for height := id.Number*b.SegmentBlocks + 1; height <= (id.Number+1)*b.SegmentBlocks; height++ {
		block, err := source(ctx, height)
		if err == nil {
			err = b.addBlock(height, block)
		}
		if err == nil && len(b.postings) >= tablePostings {
			err = b.addPostings()
		}
		if err != nil {
			return err
		}
	}
	return b.addPostings()
}

func (b *builder) addBlock(height uint64, block *Block) error {
	row, err := b.ReadBlockRow(height)
	if err != nil {
		return err
	}
	described := directory{Block: block.Block, batches: make([]archive.Part, len(block.Batches)), chunks: make([]archive.Part, index.CountChunks(len(block.Rows)))}
	// Wrong data must neither enter the archive, nor make a valid object seem damaged.
	if block.Header.Hash(b.Network) != row.Hash || block.Manifest.Hash(b.Network) != block.Header.ManifestHash || index.HashRows(b.Network, block.Rows) != row.RowsHash ||
		!slices.EqualFunc(block.Manifest, block.Batches, func(hash protocol.Hash, batch []byte) bool { return protocol.HashBatch(b.Network, batch) == hash }) {
		return fmt.Errorf("the source of block %d differs from the block table", height)
	}
	for batchIndex, batch := range block.Batches {
		if described.batches[batchIndex], err = b.sink.AddPart(batch); err != nil {
			return err
		}
	}
	var chunk []byte
	for chunkIndex := range described.chunks {
		chunk = index.EncodeChunk(chunk[:0], block.Rows, chunkIndex)
		digest := index.DigestChunk(b.Network, chunk)
		described.digests = append(described.digests, digest[:]...)
		if described.chunks[chunkIndex], err = b.sink.AddPart(chunk); err != nil {
			return err
		}
	}
	part, err := b.sink.AddPart(codec.Encode(&described))
	postings := index.BuildPostings(block.Rows, row.FirstRow)
	b.directories, b.blocks, b.postings = append(b.directories, part), append(b.blocks, block.CertifiedBlock), append(append(b.postings, postings.Accounts...), postings.Feeds...)
	return err
}

func (b *builder) addPostings() error {
	if len(b.postings) == 0 {
		return nil
	}
	slices.SortFunc(b.postings, compareRecords)
	writer := tableWriter{sink: b.sink}
	for _, posting := range b.postings {
		if err := writer.addRecord(posting); err != nil {
			return err
		}
	}
	err := writer.finishPage()
	b.tables, b.postings = append(b.tables, writer.table), b.postings[:0]
	return err
}

// ChildError reports that a summary cannot be built or checked, because of one of its children.
type ChildError struct {
	Child ObjectID
	Cause error // It is not wrapped, because it says nothing about the summary.
}

func (e *ChildError) Error() string { return e.Cause.Error() }

func (b *builder) buildSummary(ctx context.Context, id ObjectID) error {
	var scanners []*tableScanner
	for childIndex := range fanOut {
		child, err := b.openProvenObject(ctx, id.getChild(childIndex))
		if err != nil {
			return &ChildError{Child: id.getChild(childIndex), Cause: err}
		}
		for _, described := range child.tables {
			scanners = append(scanners, &tableScanner{source: child, unreadPages: described.pages, childBit: 1 << childIndex})
		}
	}
	writer := tableWriter{sink: b.sink}
	// Each pass collects the bits of one key, and finds the next.
	for record := (sortedruns.Record{}); record.Key != math.MaxUint64; {
		nextKey := uint64(math.MaxUint64)
		for _, scanner := range scanners {
			key, exists, err := scanner.peekKey(ctx)
			for ; exists && key <= record.Key; key, exists, err = scanner.peekKey(ctx) {
				record.Value |= scanner.childBit
				scanner.skipKey()
			}
			if err != nil {
				return &ChildError{Child: scanner.source.id, Cause: err}
			}
			if exists {
				nextKey = min(nextKey, key)
			}
		}
		if record.Value != 0 {
			if err := writer.addRecord(record); err != nil {
				return err
			}
		}
		record = sortedruns.Record{Key: nextKey}
	}
	if err := writer.finishPage(); err != nil {
		return err
	}
	b.tables = []table{writer.table}
	return nil
}
