package index

import (
	"github.com/dovetail-clearing/dovetail/internal/parallel"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// ChunkRows is the number of a block's rows that share a digest, so that a reader can check them without the others.
// It is a consensus rule.
const ChunkRows = 512

// CountChunks returns the number of chunks of a block with rowCount rows.
func CountChunks(rowCount int) int { return (rowCount + ChunkRows - 1) / ChunkRows }

// EncodeChunk appends the portable encoding of the chunk of a block's rows with the given index to buffer.
func EncodeChunk(buffer []byte, rows []execution.Row, chunkIndex int) []byte {
	return codec.Append(buffer, codec.Func(func(c *codec.Coder) {
		for index := chunkIndex * ChunkRows; index < min(len(rows), (chunkIndex+1)*ChunkRows); index++ {
			rows[index].CodePortable(c)
		}
	}))
}

// DigestChunk hashes a result of EncodeChunk.
func DigestChunk(network protocol.Network, chunk []byte) protocol.Hash {
	return network.Digest("row-chunk", chunk)
}

// HashDigests returns HashRows, given the concatenated digests of the chunks.
func HashDigests(network protocol.Network, digests []byte) protocol.Hash {
	return network.Digest("rows", digests)
}

// HashRows returns the hash of a block's rows, which is the same on every validator.
func HashRows(network protocol.Network, rows []execution.Row) protocol.Hash {
	const digestBytes, maxRowBytes = len(protocol.Hash{}), 72
	digests := make([]byte, CountChunks(len(rows))*digestBytes)
	_ = parallel.RunChunks(CountChunks(len(rows)), execution.ChunkEntries/ChunkRows, func(start, end int) error {
		buffer := make([]byte, 0, min(len(rows), ChunkRows)*maxRowBytes)
		for chunkIndex := start; chunkIndex < end; chunkIndex++ {
			digest := DigestChunk(network, EncodeChunk(buffer, rows, chunkIndex))
			copy(digests[chunkIndex*digestBytes:], digest[:])
		}
		return nil
	})
	return HashDigests(network, digests)
}
