// Package checker judges a history against the ledger's promises. It uses what clients saw, the votes
// recorded on the wire, the workload that the seed gives, and the public verify package.
package checker

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/plan"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/workload"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Promise names a rule of the checker.
type Promise string

// Promises, each with what violates it. Package report applies the three that precede PromiseRunCompleted.
const (
	PromiseOneBlockPerHeight Promise = "one_block_per_height"     // two block hashes at one height
	PromiseStablePosition    Promise = "stable_position"          // a position, result or content that differs between responses or from the header; a missing certified transfer
	PromiseAppendOnly        Promise = "append_only_reads"        // a head below one that the validator showed before; a wrong or missing block
	PromiseVerifiableChain   Promise = "verifiable_chain"         // a block that does not verify from genesis
	PromiseMoney             Promise = "money_conserved"          // a result or balance that differs from the replay; an entry that no response explains
	PromiseReturns           Promise = "returns_within_original"  // returns that together exceed their original
	PromiseGroups            Promise = "groups_are_atomic"        // a group of which only some legs settle
	PromiseFunding           Promise = "funding_within_limits"    // funding beyond the agent's limits
	PromisePending           Promise = "pending_ends_once"        // a reservation or queued payment that ends twice, late or never; an overdraft by offsetting
	PromiseExpiry            Promise = "expiry_is_final"          // a position after the expiry, or an early or false expired
	PromiseSignature         Promise = "signature_required"       // a position for a wrongly signed transfer
	PromiseHonestVotes       Promise = "no_conflicting_votes"     // an honest validator's equivocation
	PromiseEvidence          Promise = "valid_evidence"           // a false proof of an equivocation
	PromiseNoExit            Promise = "no_unexpected_exit"       // an exit that no fault caused
	PromiseResolved          Promise = "transfers_resolve"        // a valid transfer without an outcome after DrainLimit
	PromiseCaughtUp          Promise = "validators_catch_up"      // an honest validator that is still behind after DrainLimit
	PromiseRecovery          Promise = "latency_recovers"         // a final_p99 over 1.25 times usual_p99
	PromiseUpgradeInterval   Promise = "upgrade_keeps_interval"   // a time between blocks above max_interval_ms
	PromiseIntervalChange    Promise = "interval_changes_on_time" // a set_round_interval without effect, or a later block beyond max_lateness_ms
	PromiseRunCompleted      Promise = "run_completed"            // an incomplete history or audit; a fault that could not be applied
)

const (
	// DrainLimit is the time after the load and the faults in which everything must resolve.
	DrainLimit = 60 * time.Second
	// maxClockSkewMillis is the greatest difference between two hosts' clocks that causes no false violation.
	maxClockSkewMillis = 1000
	// maxDetails bounds the violations listed for one promise.
	maxDetails = 10
)

// Violation is one broken promise.
type Violation struct {
	Promise Promise `json:"promise"`
	Detail  string  `json:"detail"`
}

// Transfer is what clients learned about one transfer.
type Transfer struct {
	// CertifiedTime is when a submission first returned the position, if IsCertified.
	CertifiedTime history.Millis
	// SentTime is the start of the first submission, if IsSent.
	SentTime      history.Millis
	Height, Index uint32
	absentHeight  uint32
	expiredHeight uint32
	// Bytes is the encoded size, once the transfer's block has been checked.
	Bytes  uint16
	Result protocol.Result // 0 without a position
	// IsCertified and IsExpired count only answers within DrainLimit.
	IsCertified, IsExpired bool
	IsSent                 bool
	lastStatus             history.Status
	hasAttempt             bool
	// mayBeUnrecorded is set if the history of the host that sends the transfer ends early.
	mayBeUnrecorded bool
	attempt         history.Exchange
}

// Head is a height that a validator showed as its head, in a response that ended at Time.
type Head struct {
	Time   history.Millis
	Height uint32
}

// Equivocator is a validator that the cluster named, with a proof that verifies.
type Equivocator struct {
	Validator int    `json:"validator"`
	Kind      string `json:"kind"`
	Round     uint64 `json:"round"`
	Period    uint32 `json:"period"`
	Proof     []byte `json:"proof"`
}

// Checker accumulates chunks in any order. Its exported fields are complete after Finish.
type Checker struct {
	Plan      *plan.Plan
	StartTime time.Time

	Items     []workload.Item
	Transfers []Transfer
	// Chain has the verified blocks; Chain[0] stands for genesis.
	Chain []protocol.CertifiedHeader
	// FirstSeen has the earliest time at which a client saw each height or a later one.
	FirstSeen []history.Millis
	// Heads has, for each validator, the responses to the requests for its status.
	Heads        [][]Head
	Violations   []Violation
	Equivocators []Equivocator
	// FaultyConflictCount counts the slots in which a faulty validator sent two signed blocks.
	FaultyConflictCount int
	VoteCount           int
	// SubmissionCounts and ReadCounts count responses by status.
	SubmissionCounts, ReadCounts [history.StatusCount]int
	Faults                       []history.Fault
	Usages                       []history.Usage
	Samples                      []history.Sample
	Metrics                      map[string]float64

	deadline         history.Millis
	violationCounts  map[Promise]int
	views            []map[uint32]*heightView // by validator
	hashes           map[uint32]map[protocol.Hash]int
	balances         []balanceRead
	blocks           []history.Block
	snapshots        [][]byte
	operations       []history.Operation
	evidence         []client.Evidence
	votes            map[consensus.Slot]signedBlock
	committeeChoices map[uint64]signedBlock // by round
	isHostComplete   []bool
	signedTransfers  map[uint32][]history.SignedTransfer
	otherAttempts    map[uint32][]history.Exchange // by transfer
	unanswered       unansweredTransfers
}

// New returns a checker for the run of p whose warm-up began at startTime.
func New(p *plan.Plan, startTime time.Time) *Checker {
	c := &Checker{
		Plan: p, StartTime: startTime, Items: slices.Collect(p.Workload.Items()), Transfers: make([]Transfer, p.Workload.TransferCount),
		Heads: make([][]Head, len(p.Layout.Validators)), Violations: []Violation{}, Metrics: make(map[string]float64),
		deadline: history.ToMillis(p.Schedule.End + DrainLimit), violationCounts: make(map[Promise]int),
		views: make([]map[uint32]*heightView, len(p.Layout.Validators)), hashes: make(map[uint32]map[protocol.Hash]int),
		votes: make(map[consensus.Slot]signedBlock), committeeChoices: make(map[uint64]signedBlock), isHostComplete: make([]bool, len(p.Hosts)),
		signedTransfers: make(map[uint32][]history.SignedTransfer), otherAttempts: make(map[uint32][]history.Exchange),
	}
	for validator := range c.views {
		c.views[validator] = make(map[uint32]*heightView)
	}
	return c
}

func (c *Checker) reportViolation(promise Promise, format string, arguments ...any) {
	if c.violationCounts[promise]++; c.violationCounts[promise] <= maxDetails {
		c.Violations = append(c.Violations, Violation{Promise: promise, Detail: fmt.Sprintf(format, arguments...)})
	}
}

// Add takes one chunk of host hostIndex.
func (c *Checker) Add(hostIndex int, chunk *history.Chunk) {
	for index := range chunk.Answers {
		c.addAnswer(hostIndex, &chunk.Answers[index])
	}
	for index := range chunk.Reads {
		c.addRead(&chunk.Reads[index])
	}
	for _, signed := range chunk.SignedTransfers {
		c.addSignedTransfer(signed)
	}
	for _, attempt := range chunk.Attempts {
		c.addAttempt(attempt)
	}
	for _, vote := range chunk.Votes {
		c.addVote(vote)
	}
	for _, exit := range chunk.Exits {
		c.reportViolation(PromiseNoExit, "validator %d exited at %d ms: %s", exit.Validator, exit.Time, exit.Detail)
	}
	for _, failure := range chunk.Failures {
		c.reportViolation(PromiseRunCompleted, "host %d: %s", hostIndex, failure)
	}
	for series, value := range chunk.Metrics {
		c.Metrics[series] += value
	}
	c.blocks, c.snapshots = append(c.blocks, chunk.Blocks...), append(c.snapshots, chunk.Snapshots...)
	c.operations, c.evidence = append(c.operations, chunk.Operations...), append(c.evidence, chunk.Evidence...)
	c.Faults, c.Usages = append(c.Faults, chunk.Faults...), append(c.Usages, chunk.Usages...)
	c.Samples = append(c.Samples, chunk.Samples...)
	c.isHostComplete[hostIndex] = c.isHostComplete[hostIndex] || chunk.IsComplete
}

// hasCompleteHistory reports whether the host that sends item recorded all that it did.
func (c *Checker) hasCompleteHistory(item workload.Item) bool {
	return c.isHostComplete[c.Plan.GetHostIndex(int(item.Validator))]
}

// Finish applies the rules that need the whole history.
func (c *Checker) Finish() {
	for hostIndex, isComplete := range c.isHostComplete {
		if !isComplete {
			c.reportViolation(PromiseRunCompleted, "the history of host %d is missing or ends early", hostIndex)
		}
	}
	c.checkChain()
	c.checkViews()
	c.checkTransfers()
	c.checkEntries()
	c.checkEvidence()
	for _, promise := range slices.Sorted(maps.Keys(c.violationCounts)) {
		if count := c.violationCounts[promise]; count > maxDetails {
			c.Violations = append(c.Violations, Violation{Promise: promise, Detail: fmt.Sprintf("%d more violations are not listed", count-maxDetails)})
		}
	}
}
