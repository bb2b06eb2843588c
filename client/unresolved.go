package client

import (
	"maps"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// Once Client.unresolved exceeds minPruneSize, it loses the IDs that expired more than pruneDelay ago.
const (
	minPruneSize = 1 << 16
	pruneDelay   = 10 * time.Minute
)

// unresolvedID is what the client knows about an ID that it signed and that has no position.
type unresolvedID struct {
	latestExpiry protocol.Time
	// acceptedCount counts the attempts that a validator accepted or may have accepted. While it is
	// above 0, a refusal by another validator proves nothing.
	acceptedCount int
}

// recordTransaction notes the transaction's expiry for each of its IDs.
func (c *Client) recordTransaction(transaction *protocol.Transaction) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range transaction.EntryCount() {
		c.updateUnresolved(transaction.EntryKey(index), transaction.Expiry, 0)
	}
	if len(c.unresolved) > max(c.pruneAt, minPruneSize) {
		cutoff := protocol.Time(time.Now().Add(-pruneDelay).UnixMilli())
		maps.DeleteFunc(c.unresolved, func(_ protocol.TransferKey, id unresolvedID) bool { return id.latestExpiry < cutoff })
		c.pruneAt = 2 * len(c.unresolved)
	}
}

// updateUnresolved requires c.mutex.
func (c *Client) updateUnresolved(key protocol.TransferKey, expiry protocol.Time, acceptedDelta int) unresolvedID {
	id := c.unresolved[key]
	id.latestExpiry = max(id.latestExpiry, expiry)
	id.acceptedCount = max(id.acceptedCount+acceptedDelta, 0)
	c.unresolved[key] = id
	return id
}

// hasExpired reports whether every transaction that the client signed for key expired before ledgerTime.
func (c *Client) hasExpired(key protocol.TransferKey, ledgerTime protocol.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	id, isKnown := c.unresolved[key]
	return isKnown && ledgerTime != 0 && ledgerTime > id.latestExpiry
}

// mayBeAccepted reports whether an attempt for key may have reached a validator that accepted it. An ID
// that is no longer tracked got a position through another call. It requires c.mutex.
func (c *Client) mayBeAccepted(key protocol.TransferKey) bool {
	id, isTracked := c.unresolved[key]
	return !isTracked || id.acceptedCount > 0
}
