package client

import (
	"fmt"
	"maps"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// Once Client.unresolved exceeds minPruneSize, it loses the IDs that expired more than pruneDelay ago and cannot settle.
const (
	minPruneSize = 1 << 16
	pruneDelay   = 10 * time.Minute
)

// unresolvedID is what the client knows about an ID that it signed, and whose position no call has returned.
type unresolvedID struct {
	latestExpiry protocol.Time
	// hasExpiry is false if a call returned ErrOutcomeUnknown after another had learned the position.
	hasExpiry bool
	// acceptedCount counts the attempts that a validator accepted or may have accepted. While it is
	// above 0, a refusal by another validator proves nothing.
	acceptedCount int
	// isUnknown is set from a call's ErrOutcomeUnknown until a call returns a definite outcome. Such an ID is never
	// forgotten, because its retry must not be refused.
	isUnknown   bool
	hasPosition bool
	// isRetryRefused reports that a validator has refused the ID while isUnknown was set.
	isRetryRefused bool
}

// recordExpiry notes that the client has signed the IDs at the indexes below count, which can settle until expiry.
func (c *Client) recordExpiry(count int, getKey func(index int) protocol.TransferKey, expiry protocol.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range count {
		c.updateUnresolved(getKey(index), expiry, 0)
	}
	if len(c.unresolved) > max(c.pruneAt, minPruneSize) {
		cutoff, ledgerTime := protocol.Time(time.Now().Add(-pruneDelay).UnixMilli()), c.getLedgerTime()
		maps.DeleteFunc(c.unresolved, func(_ protocol.TransferKey, id unresolvedID) bool {
			// After a halt, a block can have a timestamp long before the wall clock's time.
			maySettle := id.acceptedCount > 0 && !id.hasPosition && id.latestExpiry >= ledgerTime
			return id.latestExpiry < cutoff && !id.isUnknown && !maySettle
		})
		c.pruneAt = 2 * len(c.unresolved)
	}
}

// updateUnresolved requires c.mutex.
func (c *Client) updateUnresolved(key protocol.TransferKey, expiry protocol.Time, acceptedDelta int) {
	id := c.unresolved[key]
	id.latestExpiry, id.hasExpiry = max(id.latestExpiry, expiry), id.hasExpiry || acceptedDelta >= 0
	id.acceptedCount = max(id.acceptedCount+acceptedDelta, 0)
	c.unresolved[key] = id
}

// releaseAttempt notes that one attempt for key cannot settle. It requires c.mutex.
func (c *Client) releaseAttempt(key protocol.TransferKey) {
	if _, isTracked := c.unresolved[key]; isTracked {
		c.updateUnresolved(key, 0, -1)
	}
}

// recordRefusal notes a refusal of key that another attempt could contradict. It requires c.mutex.
func (c *Client) recordRefusal(key protocol.TransferKey) {
	if id := c.unresolved[key]; id.isUnknown {
		id.isRetryRefused = true
		c.unresolved[key] = id
	}
}

// getRetryDeadline returns the latest expiry that a call may sign for key, or 0. While validators refuse an ID with an unknown
// outcome, only its expiry decides it, and each later expiry would postpone that.
func (c *Client) getRetryDeadline(key protocol.TransferKey) protocol.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if id := c.unresolved[key]; id.isUnknown && id.isRetryRefused {
		return id.latestExpiry
	}
	return 0
}

// recordPosition notes that key has a position. It requires c.mutex.
func (c *Client) recordPosition(key protocol.TransferKey) {
	if id := c.unresolved[key]; id.isUnknown {
		id.hasPosition = true
		c.unresolved[key] = id
	} else {
		delete(c.unresolved, key)
	}
}

// recordReturnedOutcome notes an outcome that a call returns to its caller. It requires c.mutex.
func (c *Client) recordReturnedOutcome(outcome *Outcome) {
	id := c.unresolved[outcome.Key()]
	switch {
	case outcome.Status == StatusPending && !id.isUnknown:
		id.isUnknown = true
		id.acceptedCount++ // no refusal undoes this
	case id.isUnknown && (outcome.HasPosition() || outcome.Code == CodeIDConflict):
		delete(c.unresolved, outcome.Key())
		return
	case id.isUnknown && outcome.Status == StatusExpired:
		id.isUnknown, id.isRetryRefused = false, false
	default:
		return
	}
	c.unresolved[outcome.Key()] = id
}

// recordReturnedRecord is recordReturnedOutcome for the result of a lookup.
func (c *Client) recordReturnedRecord(record *TransferRecord) {
	if record.Status == StatusPending {
		return
	}
	// Once the ID is released, only min_height keeps a validator without its position from refusing a retry.
	c.observeHeight(record.Position.Height)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recordReturnedOutcome(&Outcome{Firm: record.Firm, ID: record.ID, Status: record.Status, Position: record.Position})
}

// wrapUnsentError returns the error of a call that could not sign its transaction. It wraps ErrOutcomeUnknown if an earlier
// call for key did.
func (c *Client) wrapUnsentError(key protocol.TransferKey, err error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.unresolved[key].isUnknown {
		return fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	return err
}

// hasExpired reports whether every transaction that the client signed for key expired before ledgerTime. It requires c.mutex.
func (c *Client) hasExpired(key protocol.TransferKey, ledgerTime protocol.Time) bool {
	id := c.unresolved[key]
	return id.hasExpiry && !id.hasPosition && ledgerTime > id.latestExpiry
}

// mayBeAccepted reports whether an attempt for key may have reached a validator that accepted it. An ID
// that is no longer tracked got a position through another call. It requires c.mutex.
func (c *Client) mayBeAccepted(key protocol.TransferKey) bool {
	id, isTracked := c.unresolved[key]
	return !isTracked || id.acceptedCount > 0
}
