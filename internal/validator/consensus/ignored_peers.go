package consensus

import (
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// GetIgnoredUntil returns the monotonic time before which Handle ignores every message of peer, because
// it sent invalid ones, or 0. The driver may drop those messages without decoding them.
func (c *Core) GetIgnoredUntil(peer protocol.ValidatorID) time.Duration {
	if c.failures[peer] < maxFailures {
		return 0
	}
	return c.failureResetAt
}
