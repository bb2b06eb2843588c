package dataplane

import "time"

// Counters count from New.
type Counters struct {
	// RetriedTransactions returned to the batch queue from a forward or a batch.
	AcceptedTransactions, ForwardedTransactions, RetriedTransactions uint64
	// RefusedForwards were of a validator that was over its rate or sent an invalid one.
	RefusedForwards uint64

	// ResentBatches were lost on the way to a quorum.
	SentBatches, ResentBatches, DecodedBatches, FetchedBatches, EvictedBatches uint64
	// AbandonedBatches lacked shards or a worker at their deadline. InvalidBatches were malformed, wrongly
	// signed or mostly from unregistered keys.
	AbandonedBatches, InvalidBatches uint64

	// RefusedShards were of a sender that was over a limit, and ShedShards of one whose batches waited too long for a worker.
	RefusedShards, ShedShards, InvalidShards, ReassignedShards, RepairRequests uint64
	// PassedShards went to the siblings, and SuspectLists to every validator.
	PassedShards, SuspectLists uint64
	Unsubscriptions            uint64
}

// Statistics are the counters and the current state of a Core.
type Statistics struct {
	Counters
	SiteStatistics

	// HeldBatchCount and HeldBytes cover the validated batches that are in no certified block. UnlistedBytes are
	// those that a proposal would omit.
	HeldBatchCount, HeldBytes, UnlistedBytes int
	// SubmissionCount covers the transactions submitted here that are not certified, and PendingTransferCount their entries.
	SubmissionCount, PendingTransferCount int
	// OldestPendingAge is the age of the oldest held batch or queued transaction, or 0.
	OldestPendingAge time.Duration
	// QueuedBytes wait for the window, and ValidationBytes for a worker.
	QueuedBytes, ValidationBytes int

	// These are in shard bytes, and the rates are for each second.
	FlightBytes, WindowBytes int
	Capacity, Load, OwnRate  float64

	QuorumDelay, BaseDelay, Spread time.Duration
	DeliveryRatio                  float64
	// HasBacklog reports that some validator's rate keeps transactions waiting.
	HasBacklog, IsBatcher, IsUnsubscribed bool
	// IsRefusing reports that CheckAdmission refuses some firm.
	IsRefusing bool
}

// GetStatistics returns the state at the latest event.
func (c *Core) GetStatistics() Statistics {
	conditions := &c.reception.conditions
	statistics := Statistics{
		Counters: c.counters, SiteStatistics: c.sites.getStatistics(), HeldBatchCount: len(c.store.listHeld()),
		SubmissionCount: len(c.submissions.byFingerprint), PendingTransferCount: c.submissions.entryCount,
		QueuedBytes: c.admission.countUnsentBytes(), ValidationBytes: c.validation.getByteCount(),
		FlightBytes: c.window.totalCharge, WindowBytes: int(c.window.computeSize()),
		Capacity: c.capacity.getRate(), Load: c.capacity.getLoad(), OwnRate: c.window.getRate(),
		QuorumDelay: c.capacity.latestDelay, BaseDelay: c.capacity.getBaseDelay(),
		Spread: conditions.spread, DeliveryRatio: conditions.deliveryRatio,
		HasBacklog: c.shares.hasAnyBacklog(), IsBatcher: c.self != nil && c.chain.getBatcher() == c.self.id,
		IsUnsubscribed: c.subscriptions.isUnsubscribed, IsRefusing: c.admission.isRefusing(),
	}
	oldest := min(c.admission.getOldestTime(), c.now)
	for _, held := range c.store.listHeld() {
		statistics.HeldBytes += held.byteCount
		if !c.availability.isListable(c.now, held) {
			statistics.UnlistedBytes += held.byteCount
		}
		oldest = min(oldest, held.arrivalTime)
	}
	statistics.OldestPendingAge = c.now - oldest
	return statistics
}
