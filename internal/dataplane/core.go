// Package dataplane spreads submitted transactions to every validator as batches, and keeps the batches
// until a block certifies them. Core is a deterministic state machine with no I/O, clock or goroutine:
// package mempool runs it in a validator, and the simulator runs it under CPU and link budgets.
// docs/data-plane.md describes the protocol.
//
// Three controls limit the load. The window (window.go) bounds what a batcher has in flight, the fair share
// (credit.go, admission.go, allowance.go) divides that window among firms, and the retry budget
// (retry_budget.go) bounds every kind of retransmission.
package dataplane

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/erasure"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	busyMaintenanceInterval = 50 * time.Millisecond
	idleMaintenanceInterval = 250 * time.Millisecond

	// never is a deadline that does not come, and longAgo a time before every timeout.
	never   = time.Duration(math.MaxInt64 / 2)
	longAgo = -never
)

// Codeword is the part of erasure.Codeword that a Core uses.
type Codeword interface {
	Verify(shard *erasure.Shard) bool
	Add(shard *erasure.Shard) bool
	GetShard(index int) erasure.Shard
}

// Environment has the operations that are short enough to run inside Handle.
type Environment interface {
	// OpenCodeword returns nil unless batcher signed the codeword of shard.
	OpenCodeword(batcher *protocol.Validator, shard *erasure.Shard) Codeword
	// ProveTicket evaluates this validator's VRF for term, on the seed of the block at seedHeight.
	ProveTicket(ticket TicketDraw) (proof protocol.VRFProof, result protocol.Hash, isProven bool)
	// VerifyTicket returns the result that ProveTicket returned to validator with proof.
	VerifyTicket(validator *protocol.Validator, ticket TicketDraw, proof protocol.VRFProof) (result protocol.Hash, isValid bool)
	// CanTakePosition reports whether the key of transaction is current and one of its IDs is unused.
	CanTakePosition(transaction *Transaction) bool
}

// Config configures a Core.
type Config struct {
	Environment   Environment
	RoundInterval time.Duration
	// WorkerCount bounds the BuildBatch and ValidateBatch actions that await their event.
	WorkerCount int
	// FirstSequence is the clock at the core's start, in microseconds.
	FirstSequence uint64
	// Head is the latest applied block. Its Manifest is ignored.
	Head BlockApplied
	// Batches are the uncertified batches that the ledger holds.
	Batches []*Batch
	Random  *rand.Rand
}

// Core is not safe for concurrent use. Times are monotonic, from any origin.
type Core struct {
	config  Config
	now     time.Duration
	actions []Action

	members
	ledger       ledgerState
	election     election
	ingress      ingress
	batcher      batcher
	window       window
	reception    reception
	conditions   conditions
	relays       relaySelector
	validation   validation
	batches      batchTable
	pulls        pulls
	subscription subscription
	reachability reachability
	counters     Counters

	retryBudget, forwardBudget tokenBucket

	busyWorkerCount     int
	lastMaintenanceTime time.Duration
}

// New returns a Core that spreads nothing until ValidatorsChanged.
func New(config Config, now time.Duration) *Core {
	c := &Core{
		config: config, now: now, lastMaintenanceTime: now,
		members:      members{firms: make(map[protocol.FirmID]*firm)},
		ledger:       newLedgerState(config.Head, now),
		election:     election{shortageTime: never},
		ingress:      newIngress(),
		batcher:      newBatcher(),
		window:       newWindow(now),
		reception:    newReception(),
		conditions:   newConditions(),
		batches:      newBatchTable(),
		pulls:        newPulls(),
		reachability: reachability{unansweredSince: never, neededTime: longAgo},
	}
	for _, batch := range config.Batches {
		c.insertBatch(batch, source{route: routePull, firm: c.getFirm(unknownFirm)}, true)
	}
	return c
}

// Handle applies event. The caller performs the actions in order, and is done with them and with their
// messages before the next call.
func (c *Core) Handle(now time.Duration, event Event) []Action {
	clear(c.actions)
	c.now, c.actions = now, c.actions[:0]
	switch event := event.(type) {
	case *MessageReceived:
		c.handleMessage(event.From, event.Message)
	case TransactionSubmitted:
		c.handleSubmission(event.Transaction)
	case BatchBuilt:
		c.handleBuiltBatch(event)
	case BatchValidated:
		c.handleValidatedBatch(event)
	case BatchFetched:
		c.handleFetchedBatch(event)
	case BatchesChecked:
		c.handleCheckedBatches(event)
	case BatchRequired:
		c.requireBatch(event)
	case BatchReleased:
		c.releaseBatch(event.Hash)
	case BlockApplied:
		c.handleAppliedBlock(event)
	case ValidatorsChanged:
		c.setValidators(event)
	case LagChanged:
		c.updateSubscription(event.BlockCount)
	case Tick:
		c.handleTick()
	default:
		panic(fmt.Sprintf("dataplane: unknown event %T", event))
	}
	c.startJobs()
	return c.actions
}

// GetDeadline returns when the next Tick is due.
func (c *Core) GetDeadline() time.Duration {
	return min(c.getMaintenanceTime(), c.getForwardTime(), c.getCutTime())
}

func (c *Core) getMaintenanceTime() time.Duration {
	if len(c.reception.assemblies) > 0 || c.ingress.hasUnbatched() || c.election.shortageTime != never {
		return c.lastMaintenanceTime + busyMaintenanceInterval
	}
	return c.lastMaintenanceTime + idleMaintenanceInterval
}

func (c *Core) handleTick() {
	if c.now >= c.getMaintenanceTime() {
		c.lastMaintenanceTime = c.now
		c.maintainAssemblies()
		c.maintainElection()
		c.maintainBatcher()
		c.sendDueAcknowledgments()
		c.retryOverdueSubmissions()
		c.updateAdmission()
		c.stateDemand()
		c.queryBatchers()
		c.maintainPulls()
		c.sendAdvertisement()
		c.sweepBatches()
		c.maintainSubscriptions()
	}
	if c.now >= c.getForwardTime() {
		c.forwardSubmissions()
	}
}

func (c *Core) handleMessage(from protocol.ValidatorID, message Message) {
	sender := c.findPeer(from)
	if sender == nil {
		return
	}
	switch message := message.(type) {
	case *ShardMessage:
		c.handleShard(sender, message)
	case *RepairRequest:
		c.handleRepairRequest(sender, message)
	case *Forward:
		c.handleForward(sender, message)
	case *QueueQuery:
		c.sendMessage(sender, &QueueReply{Query: *message, QueueAge: max(c.now-c.getOldestUnsentTime(), 0)})
	case *QueueReply:
		c.handleQueueReply(sender, message)
	case *Credit:
		c.handleCredit(sender, message)
	case *Heartbeat:
		c.handleHeartbeat(sender, message)
	case *Acknowledgment:
		c.handleAcknowledgment(sender, message)
	case *Advertisement:
		c.handleAdvertisement(sender, message)
	case *Unsubscribe:
		c.handleUnsubscribe(sender, message)
	}
}

func (c *Core) emit(action Action) { c.actions = append(c.actions, action) }

// sendMessage delivers a message for this validator itself at once.
func (c *Core) sendMessage(to *peer, message Message) {
	if to == c.self {
		c.handleMessage(to.id, message)
		return
	}
	c.emit(Send{To: to.id, Message: message})
}

// startJobs fills the free workers: first with what a proposal requires, then with this validator's own
// batch, which the window bounds, and then with the other received batches.
func (c *Core) startJobs() {
	for c.busyWorkerCount < c.config.WorkerCount {
		if !c.startRequiredValidation() && !c.startBuild() && !c.startQueuedValidation() {
			return
		}
		c.busyWorkerCount++
	}
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}
