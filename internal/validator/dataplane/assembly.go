package dataplane

import (
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
)

type assemblyState uint8

const (
	stateCollecting assemblyState = iota
	stateValidating               // it waits for a worker, or a worker owns the codeword
	stateComplete
	stateReleased // its batch was pulled, certified or evicted, so its shards are not needed
	stateFailed
)

// shardOrigin tells who sent the shard at index.
type shardOrigin struct {
	// relay serves repairs. A sibling that only passed the shard on would lack the same others as this validator.
	relay, lastHop *peer
	index          int
}

// assembly is one broadcast with a valid signature.
type assembly struct {
	erasure.Header
	report    Report
	sender    *peer
	codeword  Codeword
	state     assemblyState
	startTime time.Duration
	// senderRate is the shard bytes a second that its sender broadcast at startTime.
	senderRate float64

	held, relayed, passed erasure.IndexSet
	// origins has one element for each held shard, in the order of arrival.
	origins []shardOrigin
	job     *ValidateBatch

	arrivals
	// isRequired reports that a proposal lists its batch.
	isRequired     bool
	repairCount    int
	lastRepairTime time.Duration
	// repairWaitEnd is the latest maintenance at which no repair was due. The turns of a site count from it.
	repairWaitEnd time.Duration

	outbound *outbound // nil unless this validator is the sender
}

func (a *assembly) isUnfinished() bool {
	return a.state == stateCollecting || a.state == stateValidating
}

func (a *assembly) countShardBytes() int { return a.ShardCount * a.ComputeEncodedBytes() }

// computeQuietTime returns when the first-attempt shards have stopped. While they trickle in, the missing
// ones are more likely queued than lost.
func (a *assembly) computeQuietTime() time.Duration {
	last := max(a.lastArrivalTime, a.startTime)
	return last + (last-a.startTime)/2
}
