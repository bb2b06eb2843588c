// Package consensus decides one block for each round. docs/protocol.md describes the protocol.
//
// Core is a pure state machine: it has no goroutine, clock, socket or disk. A driver calls Handle from
// one goroutine with each Event, performs the returned Actions in order, and delivers a Tick when the
// monotonic time reaches GetDeadline. Slow actions run asynchronously and report back as events.
//
// Messages, blocks and slices that cross this boundary are immutable from then on.
package consensus
