// Package timerslack lets Linux end the sleeps of this process up to 2 ms late, once it is imported. A larger inherited slack stays.
//
// Go's monitor thread sleeps for 20 µs at a time whenever the process becomes busy, which was over a third of a validator's context
// switches. See journal/decisions/packet-cost.md.
package timerslack
