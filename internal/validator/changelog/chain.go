// Package changelog stores a byte stream that is the same on every validator, as a hash chain of chunks. A Prefix
// identifies all bytes before it, so a certified one lets a validator check each chunk that a peer sends.
package changelog

import (
	"fmt"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	// MaxChunkBytes is the length of every chunk that does not end a checkpoint. It is a consensus rule.
	MaxChunkBytes = 1 << 20
	// MaxListedChunks keeps a Listing under MaxChunkBytes.
	MaxListedChunks = 16 << 10
	// MaxRangeChunks bounds the chunks that one request to a peer covers.
	MaxRangeChunks = 256
)

// Chunk describes a part of the stream.
type Chunk struct {
	// Height is that of the block whose record has the chunk's last byte.
	Height         uint64
	Length         uint32
	EndsCheckpoint bool
	Digest         protocol.Hash
}

// Code implements codec.Message.
func (k *Chunk) Code(c *codec.Coder) {
	codec.Uint64(c, &k.Height)
	codec.Uint32(c, &k.Length)
	c.Bool(&k.EndsCheckpoint)
	k.Digest.Code(c)
}

// DigestChunk returns the value of Chunk.Digest.
func DigestChunk(network protocol.Network, data []byte) protocol.Hash {
	return network.Digest("change-chunk", data)
}

// CheckData returns an error unless data is the content of the chunk.
func (k *Chunk) CheckData(network protocol.Network, data []byte) error {
	if digest := DigestChunk(network, data); digest != k.Digest {
		return fmt.Errorf("chunk has digest %s, expected %s", digest, k.Digest)
	}
	return nil
}

// Prefix identifies the first ChunkCount chunks.
type Prefix struct {
	ChunkCount, ByteCount uint64
	// Link chains the chunks. It starts as the genesis salt and is never public, so an outsider cannot test a
	// guess of the changes against a header.
	Link protocol.Hash
}

// Code implements codec.Message.
func (p *Prefix) Code(c *codec.Coder) {
	codec.Uint64(c, &p.ChunkCount)
	codec.Uint64(c, &p.ByteCount)
	p.Link.Code(c)
}

// Hash returns the value of Header.CheckpointHash for a checkpoint that ends with p.
func (p Prefix) Hash(network protocol.Network) protocol.Hash {
	return network.DigestMessage("checkpoint", &p)
}

// Entry is a chunk and the prefix before it.
type Entry struct {
	Start Prefix
	Chunk
}

// Code implements codec.Message.
func (e *Entry) Code(c *codec.Coder) {
	e.Start.Code(c)
	e.Chunk.Code(c)
}

// ComputeEnd returns the prefix that ends with the chunk.
func (e *Entry) ComputeEnd(network protocol.Network) Prefix {
	return Prefix{ChunkCount: e.Start.ChunkCount + 1, ByteCount: e.Start.ByteCount + uint64(e.Length), Link: network.DigestMessage("change-link", e)}
}

// Checkpoint is the prefix that ends with the record of the block at Height. At height 0 it is empty.
type Checkpoint struct {
	Height uint64
	Prefix
}

// Code implements codec.Message.
func (k *Checkpoint) Code(c *codec.Coder) {
	codec.Uint64(c, &k.Height)
	k.Prefix.Code(c)
}

// Listing describes consecutive chunks to a peer.
type Listing struct {
	Start  Prefix
	Chunks []Chunk
}

// Code implements codec.Message.
func (l *Listing) Code(c *codec.Coder) {
	l.Start.Code(c)
	codec.List(c, "chunks", &l.Chunks, MaxListedChunks, (*Chunk).Code)
}

// ParseListing returns the entries of an untrusted Listing, at least one, if it ends with the prefix of endHash.
func ParseListing(network protocol.Network, data []byte, endHash protocol.Hash) ([]Entry, error) {
	var listing Listing
	if err := codec.Decode(data, &listing); err != nil {
		return nil, err
	}
	entries, end := make([]Entry, len(listing.Chunks)), listing.Start
	for index, chunk := range listing.Chunks {
		entries[index] = Entry{Start: end, Chunk: chunk}
		end = entries[index].ComputeEnd(network)
	}
	if hash := end.Hash(network); hash != endHash || len(entries) == 0 {
		return nil, fmt.Errorf("listing has %d chunks and ends with hash %s, expected some chunks and hash %s", len(entries), hash, endHash)
	}
	return entries, nil
}
