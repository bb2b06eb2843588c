package checker

import (
	"cmp"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func (c *Checker) addSignedTransfer(signed history.SignedTransfer) {
	c.signedTransfers[signed.Transfer] = append(c.signedTransfers[signed.Transfer], signed)
}

// findSignedTransfer returns the connector's transaction that can have put a transfer into a block of blockTime, or
// nil if no connector signed the transfer. A connector signs again only after an expiry or a position, so that is the
// first transaction that has not expired. If all have, it returns the last.
func (c *Checker) findSignedTransfer(index uint32, blockTime protocol.Time) *history.SignedTransfer {
	var first, last *history.SignedTransfer
	candidates := c.signedTransfers[index]
	for offset := range candidates {
		candidate := &candidates[offset]
		if last == nil || candidate.Expiry > last.Expiry {
			last = candidate
		}
		if candidate.Expiry >= blockTime && (first == nil || candidate.Expiry < first.Expiry) {
			first = candidate
		}
	}
	return cmp.Or(first, last)
}
