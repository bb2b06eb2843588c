// Package dataplane spreads submitted transactions to every validator as batches, and keeps the batches
// until a block certifies them. Core is a deterministic state machine with no I/O, clock or goroutine:
// package mempool runs it in a validator, and the simulator runs it under CPU and link budgets.
// docs/data-plane.md describes the protocol and its invariants.
//
// Each part is a type that owns its state and states its invariant. Core routes events to them, and carries
// transactions from one to the next (routing.go, sending.go, receiving.go).
package dataplane

import (
	"math/rand/v2"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/contention"
	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
	"github.com/dovetail-clearing/dovetail/internal/validator/timeline"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const busyMaintenanceInterval, idleMaintenanceInterval = 50 * time.Millisecond, 250 * time.Millisecond

// Codeword is the part of erasure.Codeword that a Core uses.
type Codeword interface {
	Verify(shard *erasure.Shard) bool
	Add(shard *erasure.Shard) bool
	AddDeferred(shard *erasure.Shard) bool
	ProveShard(index int) bool
	GetShard(index int) erasure.Shard
}

// Config configures a Core.
type Config struct {
	// OpenCodeword returns nil unless sender signed the codeword of shard. It runs inside Handle.
	OpenCodeword func(sender *protocol.Validator, shard *erasure.Shard) Codeword
	// WorkerCount bounds the BuildBatch and ValidateBatch actions that await their event.
	WorkerCount int
	// FirstSequence is the clock at the core's start, in microseconds.
	FirstSequence uint64
	// Head is the latest applied block. Its Manifest is ignored.
	Head BlockApplied
	// Batches are the uncertified batches that the ledger holds.
	Batches []*Batch
	Random  *rand.Rand
	// OnProgress, unless nil, learns that a submission was forwarded, batched, requeued or dropped. It runs inside Handle.
	OnProgress func(now time.Duration, event timeline.Event, transaction *Transaction)
}

// Core is not safe for concurrent use. Times are monotonic, from any origin.
type Core struct {
	*environment
	capacity      *capacity
	shares        *shares
	limits        *senderLimits
	submissions   *submissions
	forwarder     *forwarder
	queue         *batchQueue
	deferred      *deferrals
	admission     *admission
	window        *window
	reception     *reception
	relays        *relaySelector
	sites         *sites
	validation    *validationQueue
	acknowledger  *acknowledger
	store         *batchStore
	availability  *availability
	pulls         *pulls
	subscriptions *subscriptions

	// certified has the batches of the latest BlockCertified.
	certified map[protocol.Hash]bool

	// buildCount counts the BuildBatch actions that await their event.
	freeWorkerCount, buildCount int
	nextSequence                uint64
	maintenanceTime, rateTime   time.Duration
	// isSender reports that the queue leaves in batches of this validator, and not as forwards.
	isSender   bool
	isSampling bool
	// hasStaleBacklog reports that a build has dropped a submission since the latest sweep.
	hasStaleBacklog bool
	// hasShrunkBuild reports that a build has made a small batch of a large cut since the latest cut.
	hasShrunkBuild bool
	// otherOperationTime is the earliest time of the next batch of classOtherOperations.
	otherOperationTime time.Duration
	// nextSweepTime is never while a CheckObsolete awaits its event.
	nextSweepTime time.Duration
}

// New returns a Core that spreads nothing until ValidatorsChanged.
func New(config Config, now time.Duration) *Core {
	e := &environment{now: now, chain: newChain(config.Head, now), random: config.Random, onProgress: config.OnProgress, cpuShortage: cpuShortage{contention: contention.NewMeter()}, clockOrigin: config.FirstSequence - uint64(now.Microseconds())}
	c := &Core{
		environment: e, capacity: newCapacity(e), shares: newShares(e), submissions: newSubmissions(e), forwarder: newForwarder(e), queue: newBatchQueue(e), deferred: newDeferrals(),
		validation: new(validationQueue), acknowledger: &acknowledger{environment: e}, availability: &availability{environment: e}, subscriptions: &subscriptions{environment: e},
		freeWorkerCount: config.WorkerCount, maintenanceTime: now, rateTime: distantPast, certified: make(map[protocol.Hash]bool),
	}
	c.limits, c.relays = &senderLimits{environment: e}, &relaySelector{environment: e, subscriptions: c.subscriptions}
	c.admission = &admission{environment: e, queue: c.queue, deferred: c.deferred, byteLimit: maxQueuedBytes, overloadTime: distantPast}
	c.sites = newSites(e, c.subscriptions, c.relays)
	c.window, c.store = newWindow(e, c.capacity), newBatchStore(e, c.limits)
	c.reception = &reception{
		environment: e, openCodeword: config.OpenCodeword, capacity: c.capacity, shares: c.shares, limits: c.limits, relays: c.relays, sites: c.sites,
		subscriptions: c.subscriptions, validation: c.validation, store: c.store,
		startTime: now, conditions: initialConditions, byID: make(map[erasure.ID]*assembly), unfinished: make(map[uint64]*assembly), stalled: make(map[*peer]stalledBroadcasts),
	}
	c.pulls = &pulls{environment: e, reception: c.reception, validation: c.validation, byHash: make(map[protocol.Hash]*pull)}
	for _, batch := range config.Batches {
		c.insertBatch(batch, nil, true, never)
	}
	return c
}

// Handle applies event. The caller performs the actions in order, and is done with them and with their
// messages before the next call.
func (c *Core) Handle(now time.Duration, event Event) []Action {
	clear(c.actions)
	c.now, c.actions = now, c.actions[:0]
	event.applyTo(c)
	if now >= c.forwarder.getFlushTime() {
		c.forwarder.flush(c.reception.conditions.jitter)
	}
	submitted, _ := event.(TransactionSubmitted)
	for !submitted.HasSuccessor && c.freeWorkerCount > 0 && c.startJob() {
		c.freeWorkerCount--
	}
	return c.actions
}

func (c *Core) handleValidators(event ValidatorsChanged) {
	c.setSnapshot(event)
	c.relays.shuffle()
	c.sites.updatePeers()
}

func (c *Core) handleTick(event Tick) {
	// The working members of a site share its relaying, and the transport does not count what they pass to each other.
	c.capacity.setLinkRate(event.LinkRate * float64(max(1+len(c.sites.siblings)-len(c.sites.suspects), 1)))
	c.recordTimerDelay(event.Delay)
	if c.now >= c.getMaintenanceTime() {
		c.maintainParts()
	}
	c.sites.sendSiteNotices()
}

// GetDeadline returns when the next Tick is due.
func (c *Core) GetDeadline() time.Duration {
	_, cutTime := c.planCut()
	return min(c.getMaintenanceTime(), c.forwarder.getFlushTime(), cutTime, c.getOperationCutTime(classOwnOperations), c.getOperationCutTime(classOtherOperations), c.sites.getHeartbeatTime())
}

func (c *Core) getMaintenanceTime() time.Duration {
	if c.reception.isBusy() || c.submissions.hasUnbatched() || c.pulls.isWaiting() || c.isSampling {
		return c.maintenanceTime + busyMaintenanceInterval
	}
	return c.maintenanceTime + idleMaintenanceInterval
}

func (c *Core) maintainParts() {
	c.maintenanceTime = c.now
	c.shares.removeIdleSenders()
	conditions := &c.reception.conditions
	if c.isHalted() {
		// The latest loss may be that of a partition, and would slow the drain after it.
		conditions.deliveryRatio, conditions.ownDeliveryRatio = c.capacity.getBaselineDeliveryRatio(), c.capacity.getBaselineDeliveryRatio()
	}
	c.capacity.updateRate(congestion{
		hasBacklog: c.shares.hasAnyBacklog(), validationWait: c.estimateQuorumWait(),
		unsentBytes: c.admission.countUnsentBytes(),
		// This validator's own broadcasts avoid the relays that are silent here, and no batcher can feign their loss.
		deliveryRatio: max(conditions.deliveryRatio, conditions.ownDeliveryRatio),
	})
	c.reception.maintainBroadcasts()
	c.pulls.maintainPulls()
	c.subscriptions.maintainSubscriptions()
	c.maintainBatches()
	c.startSweep()
	c.maintainSending()
}

// estimateQuorumWait returns this validator's wait for a worker, as far as a quorum may have it too.
func (c *Core) estimateQuorumWait() time.Duration {
	// The quorum delay shows a queue late, and omits the slowest third of stake, without which no batch is confirmed.
	const maxWaitFactor = 3
	wait := c.validation.getLongestWait(c.now)
	switch {
	case c.reception.isOutpaced():
		return 0
	case c.now-c.capacity.latestDelayTime < quorumDelayLifetime:
		return min(wait, maxWaitFactor*max(c.window.computeQuorumDelay()-c.capacity.getBaseDelay(), 0))
	}
	return wait
}

func (c *Core) handleMessage(from protocol.ValidatorID, message Message) {
	sender := c.findPeer(from)
	if sender == nil {
		return
	}
	switch message := message.(type) {
	case *ShardMessage:
		c.reception.handleShard(sender, message)
	case *RepairRequest:
		c.reception.handleRepairRequest(sender, message)
	case *Forward:
		c.handleForward(sender, message)
	case *DelayNotice:
		c.forwarder.delays.recordDelay(sender, time.Duration(message.DelayMillis)*time.Millisecond)
	case *Probe:
		c.handleProbe(sender, message)
	case *Acknowledgment:
		c.handleAcknowledgment(sender, message.HashPrefixes)
	case *AvailabilityQuery:
		c.handleAvailabilityQuery(sender, message)
	case *AvailabilityReply:
		if held := c.availability.recordReply(sender, message); held != nil {
			c.reception.offerShard(sender, held.broadcastID)
		}
	case *Unsubscribe:
		c.sites.handleUnsubscribe(sender, message)
	case *BatchNotice:
		c.pulls.handleBatchNotice(sender, message)
	case *Heartbeat:
		c.sites.monitor.RecordHeartbeat(sender.id)
	case *SuspectList:
		c.sites.handleSuspectList(sender, message)
	}
}

// startJob gives a worker operations, or else this validator's own batch, which the window bounds, or else what a block
// requires, or else another received batch. It reports false if there is none.
func (c *Core) startJob() bool {
	for _, class := range [...]trafficClass{classOwnOperations, classOtherOperations} {
		if c.getOperationCutTime(class) <= c.now {
			c.startBuild(c.cutOperations(class))
			return true
		}
	}
	if source, cutTime := c.planCut(); cutTime <= c.now {
		c.startBuild(c.cutBatch(source))
		return true
	}
	// It is too late for a vote, and catch-up takes the batches from FindValidation without their signature checks.
	// Only consensus can close the last of a lag, so what it requires goes on there.
	if s := c.subscriptions; c.reception.isOutpaced() && (s.isBehind() || s.lagBlockCount > 0 && !c.validation.hasRequired()) {
		return false
	}
	job := c.validation.pop()
	if job != nil {
		c.emit(job)
	}
	return job != nil
}
