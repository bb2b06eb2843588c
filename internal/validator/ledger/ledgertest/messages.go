package ledgertest

import "github.com/dovetail-clearing/dovetail/protocol"

// NewMessage returns one with byteCount bytes of content.
func (b *Builder) NewMessage(sender, recipient protocol.FirmID, byteCount int) protocol.Transfer {
	return protocol.NewMessage(b.newID(), sender, recipient, make([]byte, byteCount))
}
