package mempool

import (
	"encoding/binary"
	"fmt"

	"github.com/dovetail-clearing/dovetail/internal/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// The first byte of a message holds the format version in its high four bits, and its kind. Package
// broadcast has the lower values.
const (
	kindForward       = 0x18 // transactions, each after its length in four bytes
	kindHeartbeat     = 0x19 // one byte: 1 if the sender is economizing after congestion
	kindAdvertisement = 0x1a // an advertisement
)

const (
	forwardLengthBytes  = 4
	maxAdvertisedHashes = (transport.MaxPayload - 1 - 8 - 2) / len(protocol.Hash{})
)

// appendForward adds a transaction to a forward message, or starts one if message is empty.
func appendForward(message, transaction []byte) []byte {
	if len(message) == 0 {
		message = append(message, kindForward)
	}
	return append(binary.BigEndian.AppendUint32(message, uint32(len(transaction))), transaction...)
}

// splitForward returns the first transaction of a forward message's content, and the rest.
func splitForward(content []byte) (transaction, rest []byte, err error) {
	if len(content) < forwardLengthBytes {
		return nil, nil, fmt.Errorf("forwarded transaction's length: %w", codec.ErrTruncated)
	}
	length, content := binary.BigEndian.Uint32(content), content[forwardLengthBytes:]
	if uint64(length) > uint64(len(content)) {
		return nil, nil, fmt.Errorf("forwarded transaction of %d bytes: %w", length, codec.ErrTruncated)
	}
	return content[:length], content[length:], nil
}

// advertisement lists uncertified batches that its sender holds at height.
type advertisement struct {
	height uint64
	hashes []protocol.Hash
}

// Code implements codec.Message.
func (a *advertisement) Code(c *codec.Coder) {
	c.Version("advertisement", kindAdvertisement)
	codec.Uint64(c, &a.height)
	codec.List(c, "advertised batches", &a.hashes, maxAdvertisedHashes, (*protocol.Hash).Code)
}
