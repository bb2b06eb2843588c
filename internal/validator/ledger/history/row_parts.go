package history

import (
	"bytes"
	"errors"
	"fmt"
	"math"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// partChunks keeps a rowPart of the largest block under 1 MiB.
const partChunks = 8

// rowPart is some rows of a block, as a peer sends them. Its digests let the receiver check it without the other parts.
type rowPart struct {
	digests []byte
	chunks  [][]byte
}

func (p *rowPart) Code(c *codec.Coder) {
	codec.Bytes(c, "digests", &p.digests, math.MaxUint16*digestBytes)
	codec.List(c, "chunks", &p.chunks, partChunks, func(chunk *[]byte, c *codec.Coder) { codec.Bytes(c, "chunk", chunk, protocol.MaxBatchBytes) })
}

// CountRowParts returns the number of parts of the rows of a block.
func CountRowParts(block *index.BlockRow) uint64 {
	return uint64(index.CountChunks(int(block.EndRow-block.FirstRow))+partChunks-1) / partChunks
}

// EncodeRowParts returns the parts of all of a block's rows.
func EncodeRowParts(network protocol.Network, rows []execution.Row) (parts [][]byte) {
	var digests []byte
	chunks := make([][]byte, index.CountChunks(len(rows)))
	for chunkIndex := range chunks {
		chunks[chunkIndex] = index.EncodeChunk(nil, rows, chunkIndex)
		digest := index.DigestChunk(network, chunks[chunkIndex])
		digests = append(digests, digest[:]...)
	}
	for first := 0; first < len(chunks); first += partChunks {
		parts = append(parts, codec.Encode(&rowPart{digests: digests, chunks: chunks[first:min(len(chunks), first+partChunks)]}))
	}
	return parts
}

// DecodeRowPart returns the rows in an untrusted part of the block at height, whose row is block.
func DecodeRowPart(network protocol.Network, height uint64, block *index.BlockRow, partIndex uint64, data []byte) (rows []execution.Row, err error) {
	var part rowPart
	if err := codec.Decode(data, &part); err != nil {
		return nil, err
	}
	if index.HashDigests(network, part.digests) != block.RowsHash {
		return nil, errors.New("the digests of the rows are not the certified ones")
	}
	var digests []byte
	for _, chunk := range part.chunks {
		digest := index.DigestChunk(network, chunk)
		digests = append(digests, digest[:]...)
	}
	expected := part.digests[min(len(part.digests), int(partIndex)*partChunks*digestBytes):]
	if !bytes.Equal(digests, expected[:min(len(expected), partChunks*digestBytes)]) {
		return nil, fmt.Errorf("part %d of the rows of block %d is not the certified one", partIndex, height)
	}
	for _, chunk := range part.chunks {
		decoded, err := decodeChunk(chunk, height)
		if err != nil {
			return nil, err
		}
		rows = append(rows, decoded...)
	}
	return rows, nil
}
