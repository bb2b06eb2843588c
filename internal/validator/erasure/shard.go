// Package erasure turns a batch into signed Reed-Solomon shards of one datagram each, and back. Every
// shard proves itself under the batcher's signature. docs/data-plane.md has the format.
package erasure

import (
	"encoding/binary"
	"fmt"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// maxShardBytes is the largest multiple of shardAlignment that fits one datagram with the longest proof.
	maxShardBytes  = 1216
	shardAlignment = 64 // required by the Leopard codec
	maxDataShards  = 128

	// MaxParityShards is the largest number of parity shards of one codeword.
	MaxParityShards = 127
	// MaxPayloadBytes is the largest payload of one codeword.
	MaxPayloadBytes = maxDataShards * maxShardBytes
	// MaxPaddingBytes is the most by which the data shards exceed their payload.
	MaxPaddingBytes = maxDataShards * shardAlignment
	// MetadataBytes is the length of Header.Metadata.
	MetadataBytes = 5

	idBytes          = 2 + 8
	signedBytes      = idBytes + 4 + 1 + 8 + MetadataBytes
	shardPrefixBytes = signedBytes + len(protocol.Signature{}) + 1
)

// ID identifies one codeword. A batcher's sequence numbers increase.
type ID struct {
	Batcher  protocol.ValidatorID
	Sequence uint64
}

func (id ID) appendTo(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(buffer, uint16(id.Batcher)), id.Sequence)
}

// Header is the part that all shards of a codeword share. The Merkle root is not transmitted, because each
// shard's proof leads to it.
type Header struct {
	ID
	// Length is that of the payload.
	Length     int
	ShardCount int
	// HashPrefix is the first 8 bytes of the hash that the batcher claims for the payload.
	HashPrefix uint64
	// Metadata is signed, and opaque to this package.
	Metadata  [MetadataBytes]byte
	Signature protocol.Signature
}

// CountDataShards returns the number of shards that decode a payload of length bytes.
func CountDataShards(length int) int { return (length + maxShardBytes - 1) / maxShardBytes }

// CountDataShards returns the number of shards that decode the payload.
func (h *Header) CountDataShards() int { return CountDataShards(h.Length) }

// ComputeShardBytes returns the length of each shard's data.
func (h *Header) ComputeShardBytes() int {
	unit := h.CountDataShards() * shardAlignment
	return (h.Length + unit - 1) / unit * shardAlignment
}

func (h *Header) countProofBytes() int { return computeTreeDepth(h.ShardCount) * nodeBytes }

// ComputeEncodedBytes returns the length of each shard's encoding.
func (h *Header) ComputeEncodedBytes() int {
	return shardPrefixBytes + h.countProofBytes() + h.ComputeShardBytes()
}

func (h *Header) appendSignedFields(buffer []byte) []byte {
	buffer = append(binary.BigEndian.AppendUint32(h.appendTo(buffer), uint32(h.Length)), byte(h.ShardCount))
	return append(binary.BigEndian.AppendUint64(buffer, h.HashPrefix), h.Metadata[:]...)
}

func (h *Header) computeDigest(network protocol.Network, root node) protocol.Hash {
	return network.Digest("shard-root", h.appendSignedFields(make([]byte, 0, signedBytes)), root[:])
}

// Shard is one part of a codeword.
type Shard struct {
	Header
	Index int
	Proof []byte
	Data  []byte
}

// Parse fills s from encoded, which Proof and Data then alias.
func (s *Shard) Parse(encoded []byte) error {
	if len(encoded) < shardPrefixBytes {
		return fmt.Errorf("shard has %d bytes, expected at least %d", len(encoded), shardPrefixBytes)
	}
	length := binary.BigEndian.Uint32(encoded[idBytes:])
	if length == 0 || length > MaxPayloadBytes {
		return fmt.Errorf("shard declares a payload of %d bytes, expected 1 to %d", length, MaxPayloadBytes)
	}
	s.Header = Header{
		ID:         ID{protocol.ValidatorID(binary.BigEndian.Uint16(encoded)), binary.BigEndian.Uint64(encoded[2:])},
		Length:     int(length),
		ShardCount: int(encoded[idBytes+4]),
		HashPrefix: binary.BigEndian.Uint64(encoded[idBytes+5:]),
		Metadata:   [MetadataBytes]byte(encoded[signedBytes-MetadataBytes:]),
		Signature:  protocol.Signature(encoded[signedBytes:]),
	}
	s.Index = int(encoded[shardPrefixBytes-1])
	if parityCount := s.ShardCount - s.CountDataShards(); parityCount < 1 || parityCount > MaxParityShards {
		return fmt.Errorf("shard declares %d parity shards, expected 1 to %d", parityCount, MaxParityShards)
	}
	if s.Index >= s.ShardCount {
		return fmt.Errorf("shard index %d is not below the shard count %d", s.Index, s.ShardCount)
	}
	if expected := s.ComputeEncodedBytes(); len(encoded) != expected {
		return fmt.Errorf("shard has %d bytes, expected %d", len(encoded), expected)
	}
	proofEnd := len(encoded) - s.ComputeShardBytes()
	s.Proof, s.Data = encoded[shardPrefixBytes:proofEnd], encoded[proofEnd:]
	return nil
}

// AppendTo appends the encoding of s to buffer.
func (s *Shard) AppendTo(buffer []byte) []byte {
	buffer = append(append(s.appendSignedFields(buffer), s.Signature[:]...), byte(s.Index))
	return append(append(buffer, s.Proof...), s.Data...)
}

// IndexSet is a set of shard indexes.
type IndexSet [32]byte

// Add adds index, which is below 256.
func (s *IndexSet) Add(index int) { s[index/8] |= 1 << (index % 8) }

// Remove removes index, which is below 256.
func (s *IndexSet) Remove(index int) { s[index/8] &^= 1 << (index % 8) }

// Has reports whether index is in the set.
func (s *IndexSet) Has(index int) bool { return s[index/8]&(1<<(index%8)) != 0 }
