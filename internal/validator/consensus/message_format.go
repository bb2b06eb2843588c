package consensus

import (
	"bytes"
	"fmt"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// messageFormats[i] codes what follows the format byte i+1. A validator sends the format of the active
// protocol version and reads all, so a release runs that version and the next one side by side.
var messageFormats = []func(*codec.Coder, *Message){codeKindAndFields}

func codeKindAndFields(c *codec.Coder, message *Message) {
	codeMessage(c, message, func(kind Kind) bool { return kind < KindCount })
}

// EncodeMessage returns message in the first format, in which evidence is stored.
func EncodeMessage(message Message) []byte {
	return EncodeMessageUnder(protocol.Version1.Rules(), message)
}

// EncodeMessageUnder returns message in the format that rules select.
func EncodeMessageUnder(rules *protocol.Rules, message Message) []byte {
	return codec.Append(append(make([]byte, 0, 512), rules.ConsensusMessageFormat), codec.Func(func(c *codec.Coder) {
		messageFormats[rules.ConsensusMessageFormat-1](c, &message)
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
