package node

import (
	"net"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// synchronizationCheckInterval keeps a system call out of most consensus events.
const synchronizationCheckInterval = 250 * time.Millisecond

// trustsClock reports whether the wall clock counts as synchronized whatever the kernel reports. A validator on a
// loopback address shares its clock with every peer, as in a development network.
func (c *Config) trustsClock() bool {
	address, err := net.ResolveUDPAddr("udp", c.PeerAddress)
	return c.TrustClock || err == nil && address.IP.IsLoopback()
}

// hostClock reads the clocks for consensus. It is not safe for concurrent use.
type hostClock struct {
	options        *Options
	startTime      time.Time
	isSynchronized bool
	nextCheckAt    time.Duration
}

func (n *node) newHostClock() *hostClock {
	return &hostClock{options: &n.options, startTime: n.startTime}
}

func (c *hostClock) readClocks() consensus.Instant {
	// The check precedes the reading, so a clock that is set between the two is not confirmed at its earlier value.
	if elapsed := time.Since(c.startTime); elapsed >= c.nextCheckAt {
		c.isSynchronized, c.nextCheckAt = c.options.IsClockSynchronized(), elapsed+synchronizationCheckInterval
	}
	return consensus.Instant{Monotonic: time.Since(c.startTime), Wall: protocol.Time(c.options.WallClock().UnixMilli()), IsSynchronized: c.isSynchronized}
}

// logUnsynchronizedClock warns once in resourceLogInterval. logTime has the time of the last warning.
func (n *node) logUnsynchronizedClock(logTime *time.Time) {
	if !n.options.IsClockSynchronized() && time.Since(*logTime) >= resourceLogInterval {
		*logTime = time.Now()
		n.logger.Warn("the kernel reports no clock synchronization, so this validator needs its peers' time after a start; " +
			"run a time service, or set trust_clock if the clock is synchronized otherwise")
	}
}
