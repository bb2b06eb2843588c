package api

import (
	"container/list"
	"time"

	"github.com/dovetail-clearing/dovetail/client/wire"
)

// All firms' limits on concurrent requests add up to more memory than a validator has. Above sharedMemoryPercent of the members' pool,
// the firms that hold the most therefore get refusals and shorter waits. The rest of the pool is for responses that are being
// written, so only a firm that does not read them loses a connection.
const (
	sharedMemoryPercent = 85
	// A firm within 1/shareToleranceDivisor of the largest one is refused too, so that equal firms do not end each other's waits.
	shareToleranceDivisor = 8
)

// Requests can arrive faster than their refusals are written. Above pausedMemoryPercent, a firm that has its share is therefore not read
// from for up to maxInputPause at a time, on connections with more than maxUnpausedStreams. A revocation's connection has fewer.
const (
	pausedMemoryPercent = 88
	maxUnpausedStreams  = 32
	maxInputPause       = time.Second
	inputPauseInterval  = 20 * time.Millisecond
)

// longPoll is a request that waits for a block.
type longPoll struct {
	heldBytes int
	// interrupted is closed if the request must be answered as at the end of its wait_ms.
	interrupted chan struct{}
}

func (p *connectionPool) isAbove(percent int) bool { return p.heldBytes > p.memoryLimit/100*percent }

// hasShareAbove reports whether the members' pool is above percent of its memory, and the connection's firm has its share.
func (c *connection) hasShareAbove(percent int) bool {
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	if c.pool != c.table.members || !c.pool.isAbove(percent) {
		return false
	}
	largestBytes := c.pool.findLargestOwner().heldBytes
	return c.pool.owners[c.owner].heldBytes >= largestBytes-largestBytes/shareToleranceDivisor
}

func (c *call) checkMemoryShare() error {
	if c.connection.hasShareAbove(sharedMemoryPercent) {
		return newProblem(wire.CodeRateLimited, "the members' concurrent requests use all of their memory, and firm %d has its share", c.firm)
	}
	return nil
}

// waitForMemory precedes the use of a member's input. A client that takes no response is not paused, and so is evicted.
func (s *meteredSocket) waitForMemory() {
	for startTime := time.Now(); ; time.Sleep(inputPauseInterval) {
		s.mutex.Lock()
		if time.Since(startTime) > maxInputPause {
			s.hasTakenResponse = false
		}
		mayPause := s.hasTakenResponse && len(s.streams) > maxUnpausedStreams
		s.mutex.Unlock()
		if !mayPause || !s.origin.hasShareAbove(pausedMemoryPercent) {
			return
		}
	}
}

// startLongPoll returns longPoll.interrupted for the request, which calls finish after its wait. Above sharedMemoryPercent it
// interrupts as much of the oldest long polls of the firm that holds the most.
func (c *call) startLongPoll() (interrupted <-chan struct{}, finish func()) {
	table := c.connection.table
	table.mutex.Lock()
	defer table.mutex.Unlock()
	pool := c.connection.pool
	if pool != table.members {
		return nil, func() {}
	}
	poll := &longPoll{heldBytes: openStreamBytes + c.heldBytes, interrupted: make(chan struct{})}
	if pool.isAbove(sharedMemoryPercent) {
		interruptLongPolls(&pool.findLargestOwner().longPolls, poll.heldBytes)
	}
	polls := &pool.owners[c.connection.owner].longPolls
	element := polls.PushBack(poll)
	return poll.interrupted, func() {
		table.mutex.Lock()
		defer table.mutex.Unlock()
		polls.Remove(element) // without effect after an interruption
	}
}

func interruptLongPolls(polls *list.List, byteCount int) {
	for byteCount > 0 && polls.Len() > 0 {
		poll := polls.Remove(polls.Front()).(*longPoll)
		close(poll.interrupted)
		byteCount -= poll.heldBytes
	}
}
