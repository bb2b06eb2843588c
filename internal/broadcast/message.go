package broadcast

import (
	"encoding/binary"
	"fmt"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// The first byte of a message holds the format version in its high four bits, and its kind.
const (
	kindAssign        = 0x10 // batcher to relay
	kindRelayed       = 0x11 // relay to everyone
	kindReassign      = 0x12 // batcher to a substitute relay
	kindRepair        = 0x13 // substitute relay to everyone, or the reply to a repair request
	kindRepairRequest = 0x14
)

const (
	// maxShardBytes is the largest multiple of shardAlignment that fits one datagram with the longest proof.
	maxShardBytes   = 1216
	shardAlignment  = 64 // required by the Leopard codec
	maxDataShards   = 128
	maxParityShards = 127

	// MaxPayloadBytes is the largest argument of Broadcaster.Send.
	MaxPayloadBytes = maxDataShards * maxShardBytes

	idBytes            = 2 + 8
	hintBytes          = 4
	signedBytes        = idBytes + 4 + 1 + hintBytes
	headerBytes        = signedBytes + len(protocol.Signature{})
	shardPrefixBytes   = 1 + headerBytes + 1
	repairRequestBytes = 1 + idBytes + len(indexSet{})
)

// IsMessage reports whether message has a kind that Broadcaster.HandleMessage accepts.
func IsMessage(message []byte) bool {
	return len(message) > 0 && message[0] >= kindAssign && message[0] <= kindRepairRequest
}

// broadcastID identifies one broadcast. A batcher's sequence numbers increase.
type broadcastID struct {
	batcher  protocol.ValidatorID
	sequence uint64
}

func (id broadcastID) appendTo(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(buffer, uint16(id.batcher)), id.sequence)
}

func parseID(data []byte) broadcastID {
	return broadcastID{protocol.ValidatorID(binary.BigEndian.Uint16(data)), binary.BigEndian.Uint64(data[2:])}
}

// header is the part that all shards of a broadcast share. The Merkle root is not transmitted,
// because each shard's proof leads to it.
type header struct {
	broadcastID
	length     int
	shardCount int
	hint       [hintBytes]byte // prefix of the batch hash, for Broadcaster.IsAssembling
	signature  protocol.Signature
}

func countDataShards(length int) int { return (length + maxShardBytes - 1) / maxShardBytes }

func (h *header) countDataShards() int { return countDataShards(h.length) }

func (h *header) computeShardBytes() int {
	unit := h.countDataShards() * shardAlignment
	return (h.length + unit - 1) / unit * shardAlignment
}

func (h *header) appendSignedFields(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(h.appendTo(buffer), uint32(h.length))
	return append(append(buffer, byte(h.shardCount)), h.hint[:]...)
}

func (h *header) computeDigest(network protocol.Network, root node) protocol.Hash {
	return network.Digest("shard-root", h.appendSignedFields(make([]byte, 0, signedBytes)), root[:])
}

// shard is a parsed shard message. proof and data alias the message.
type shard struct {
	header
	index int
	proof []byte
	data  []byte
}

func parseShard(message []byte) (s shard, err error) {
	if len(message) < shardPrefixBytes {
		return s, fmt.Errorf("shard has %d bytes, expected at least %d", len(message), shardPrefixBytes)
	}
	fields := message[1:]
	length := binary.BigEndian.Uint32(fields[idBytes:])
	if length == 0 || length > MaxPayloadBytes {
		return s, fmt.Errorf("shard declares a payload of %d bytes, expected 1 to %d", length, MaxPayloadBytes)
	}
	s.header = header{
		broadcastID: parseID(fields),
		length:      int(length),
		shardCount:  int(fields[idBytes+4]),
		hint:        [hintBytes]byte(fields[idBytes+5:]),
		signature:   protocol.Signature(fields[signedBytes:]),
	}
	s.index = int(fields[headerBytes])
	if parityCount := s.shardCount - s.countDataShards(); parityCount < 1 || parityCount > maxParityShards {
		return s, fmt.Errorf("shard declares %d parity shards, expected 1 to %d", parityCount, maxParityShards)
	}
	if s.index >= s.shardCount {
		return s, fmt.Errorf("shard index %d is not below the shard count %d", s.index, s.shardCount)
	}
	proofEnd := shardPrefixBytes + computeTreeDepth(s.shardCount)*nodeBytes
	if expected := proofEnd + s.computeShardBytes(); len(message) != expected {
		return s, fmt.Errorf("shard has %d bytes, expected %d", len(message), expected)
	}
	s.proof, s.data = message[shardPrefixBytes:proofEnd], message[proofEnd:]
	return s, nil
}

func appendShard(buffer []byte, kind byte, h *header, tree merkleTree, index int, data []byte) []byte {
	buffer = append(h.appendSignedFields(append(buffer, kind)), h.signature[:]...)
	return append(tree.appendProof(append(buffer, byte(index)), index), data...)
}

// indexSet is a set of shard indexes.
type indexSet [32]byte

func (s *indexSet) add(index int) { s[index/8] |= 1 << (index % 8) }

func (s *indexSet) has(index int) bool { return s[index/8]&(1<<(index%8)) != 0 }

func appendRepairRequest(buffer []byte, id broadcastID, indexes indexSet) []byte {
	return append(id.appendTo(append(buffer, kindRepairRequest)), indexes[:]...)
}

func parseRepairRequest(message []byte) (broadcastID, indexSet, error) {
	if len(message) != repairRequestBytes {
		return broadcastID{}, indexSet{}, fmt.Errorf("repair request has %d bytes, expected %d", len(message), repairRequestBytes)
	}
	return parseID(message[1:]), indexSet(message[1+idBytes:]), nil
}
