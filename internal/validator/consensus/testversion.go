//go:build testversion

package consensus

import "github.com/dovetail-clearing/dovetail/protocol/codec"

// The test-only protocol version adds a field before each message's kind.
func init() {
	messageFormats = append(messageFormats, func(c *codec.Coder, message *Message) {
		var flags uint16
		codec.Uint16(c, &flags)
		codeExtendedMessage(c, message)
	})
}
