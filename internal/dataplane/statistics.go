package dataplane

import (
	"slices"
	"time"
)

// Counters count from New.
type Counters struct {
	AcceptedTransactions, ForwardedTransactions, RetriedTransactions uint64
	// RefusedForwards found this batcher's queue full.
	RefusedForwards uint64

	SentBatches, DecodedBatches, FetchedBatches, EvictedBatches uint64
	// AbandonedBatches lacked shards or a worker at their deadline. InvalidBatches were malformed, wrongly
	// signed or mostly from unregistered keys.
	AbandonedBatches, InvalidBatches uint64

	// RefusedShards were of a batcher that was over its share.
	RefusedShards, InvalidShards, ReassignedShards, RepairRequests uint64
	// RetriedBytes were charged to the retry budget, and DeferredRetries found it empty.
	RetriedBytes, DeferredRetries uint64

	RevealedTickets, StalledBatchers, Unsubscriptions uint64
}

// Statistics are the counters and the current state of a Core. They reveal no ticket that is still secret.
type Statistics struct {
	Counters

	// HeldBatchCount and HeldBytes cover the validated batches that are in no certified block.
	HeldBatchCount, HeldBytes int
	// SubmissionCount covers the transactions submitted here that are not certified. Of their bytes,
	// WaitingBytes wait for CreditBytes, and ForwardedBytes for a batch.
	SubmissionCount, WaitingBytes, ForwardedBytes, CreditBytes int
	// OldestPendingAge is the age of the oldest held batch or unbatched submission, or 0.
	OldestPendingAge time.Duration

	// These describe this validator as a batcher.
	IsBatcher                             bool
	QueuedBytes, FlightBytes, WindowBytes int
	QuorumDelay                           time.Duration

	// ValidationBytes wait for a worker.
	ValidationBytes           int
	LaneCount                 int
	BaseDelay, Spread, Jitter time.Duration
	// Load is the broadcast payload in bytes a second.
	Load, DeliveryRatio    float64
	IsCongested, IsLagging bool
	// IsRefusing reports that CheckAdmission refuses some firm.
	IsRefusing bool
}

// GetStatistics returns the state at the latest event.
func (c *Core) GetStatistics() Statistics {
	in := &c.ingress
	statistics := Statistics{
		Counters: c.counters, HeldBatchCount: len(c.batches.held),
		SubmissionCount: len(in.submissions), WaitingBytes: in.waiting.totalCost, ForwardedBytes: in.forwardedBytes,
		IsBatcher:   c.self != nil && slices.Contains(c.election.batchers, c.self),
		QueuedBytes: c.batcher.queue.totalCost, FlightBytes: c.window.flightBytes, WindowBytes: int(c.computeWindow()), QuorumDelay: c.window.latestDelay,
		ValidationBytes: c.validation.queue.totalCost, LaneCount: c.countLanes(), CreditBytes: c.getCredit(),
		BaseDelay: c.getBaseDelay(), Spread: c.conditions.spread, Jitter: c.conditions.jitter,
		Load: c.computeLoad(), DeliveryRatio: c.conditions.deliveryRatio,
		IsCongested: c.isCongested(), IsLagging: c.subscription.isLagging,
	}
	statistics.IsRefusing = slices.ContainsFunc(in.waiting.listHeads(), func(head *fairItem[*submission]) bool {
		return c.CheckAdmission(c.now, head.value.Firm, head.value.IsOperation) != nil
	})
	oldest := min(in.waiting.getOldestTime(), c.now)
	for _, held := range c.batches.held {
		statistics.HeldBytes += held.byteCount
		oldest = min(oldest, held.arrivalTime)
	}
	for _, s := range in.forwarded {
		if s.batcher != nil {
			oldest = min(oldest, s.submitTime)
		}
	}
	statistics.OldestPendingAge = c.now - oldest
	return statistics
}
