package consensus

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// messageFormats[i] codes what follows the format byte i+1. A validator sends the format of the active
// protocol version and reads all, so a release runs that version and the next one side by side.
var messageFormats = []func(*codec.Coder, *Message){codeKindAndFields, codeExtendedMessage}

// extendedFormat is format 1 followed by the fields of listExtendedFields.
const extendedFormat = 2

func codeKindAndFields(c *codec.Coder, message *Message) {
	codeMessage(c, message, func(kind Kind) bool { return kind < KindCount })
}

func codeExtendedMessage(c *codec.Coder, message *Message) {
	codeKindAndFields(c, message)
	for _, field := range listExtendedFields(*message) {
		c.Fixed(field)
	}
}

// listExtendedFields returns the fields of message that format 1 lacks, and decodes as zero.
func listExtendedFields(message Message) [][]byte {
	switch m := message.(type) {
	case *PrepareVote:
		return [][]byte{m.SignatureY[:], m.Parent[:]}
	case *PrepareQuorum:
		return [][]byte{m.Parent[:]}
	case *CommitVote:
		return [][]byte{m.SignatureY[:]}
	case *Evidence:
		return append(listExtendedFields(m.First), listExtendedFields(m.Second)...)
	}
	return nil
}

// EncodeMessage returns message in the first format that holds it, in which evidence is stored.
func EncodeMessage(message Message) []byte {
	return EncodeMessageUnder(protocol.Version1.Rules(), message)
}

// EncodeMessageUnder returns message in the format that rules select, unless it is of a later epoch and needs a later one.
func EncodeMessageUnder(rules *protocol.Rules, message Message) []byte {
	format := rules.ConsensusMessageFormat
	for _, field := range listExtendedFields(message) {
		if slices.Max(field) > 0 {
			format = max(format, extendedFormat)
		}
	}
	return codec.Append(append(make([]byte, 0, 512), format), codec.Func(func(c *codec.Coder) {
		messageFormats[format-1](c, &message)
	}))
}

// DecodeMessage reads a message in any supported format. The result does not alias data.
func DecodeMessage(data []byte) (Message, error) {
	var message Message
	err := codec.Decode(bytes.Clone(data), codec.Func(func(c *codec.Coder) {
		var format uint8
		if codec.Uint8(c, &format); format == 0 || int(format) > len(messageFormats) {
			c.Fail(&codec.VersionError{Format: "consensus message", Actual: format, Expected: uint8(len(messageFormats))})
			return
		}
		messageFormats[format-1](c, &message)
	}))
	if err != nil {
		return nil, fmt.Errorf("decode consensus message: %w", err)
	}
	return message, nil
}
