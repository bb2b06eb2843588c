// Package simulation runs the production consensus, restart and beacon code in simulated time.
//
// A run is a pure function of its Scenario. It injects faults, checks every signed message and applied
// block against the protocol's invariants, and ends with a healthy phase in which the ledger must resume.
package simulation

import (
	"io"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Scenario describes one run.
type Scenario struct {
	Seed       uint64
	Parameters protocol.Parameters
	// Stakes has one table for each snapshot, indexed by validator; 0 is a non-member. Epochs 0 and 1 use
	// the first table and later epochs cycle through all. Keys differ between tables.
	Stakes    [][]uint64
	FirmCount int
	// InitialVersion is that of the epochs before ActivationEpoch.
	InitialVersion protocol.Version
	// ActivationEpoch is the first epoch of a later version. With 0, the run starts at the latest one.
	ActivationEpoch uint64
	// EpochIntervalsMillis has the round intervals through which epochs cycle, in versions whose headers have one. It may be empty.
	EpochIntervalsMillis []uint32
	// Outdated validators run a release without the latest version, until an Upgrade fault or HealAt.
	Outdated []protocol.ValidatorID
	// Behaviors is indexed by validator, and may be shorter than a stake table.
	Behaviors []Behavior
	// Links applies until HealAt, and HealthyLinks from then on.
	Links, HealthyLinks Links
	// Regions, indexed by validator, and RegionDelays replace the random ones of Links if they are not nil.
	Regions      []int
	RegionDelays [][]time.Duration
	Costs        Costs
	// Hosts, if not nil, adds the time that validators take to send and to handle messages.
	Hosts *Hosts
	// SlowValidators are slow from SlowAt on, also after HealAt.
	SlowValidators map[protocol.ValidatorID]Slowness
	SlowAt         time.Duration
	// RecoveredValidators replaces SlowValidators from RecoverAt on, unless that is 0.
	RecoveredValidators map[protocol.ValidatorID]Slowness
	RecoverAt           time.Duration
	// DeclaresClocks makes every validator count its clock as synchronized by its configuration, also a wrong one.
	DeclaresClocks bool
	// FalseClocks has the validators that report a set time and a wall clock which are wrong by an offset.
	FalseClocks map[protocol.ValidatorID]time.Duration
	// StartSpread is the time over which the validators first start.
	StartSpread time.Duration
	Faults      []Fault
	// StallAt, if not 0, is when validators with behavior Stall begin to deviate.
	StallAt time.Duration
	// ReportsWithheldLocks lets those validators also reveal prepare quorums inside timeout quorums.
	ReportsWithheldLocks bool
	// KeepsStalling makes them continue after HealAt.
	KeepsStalling bool
	// HasRelatedKeys gives every second faulty validator the negation of the previous one's vote key.
	HasRelatedKeys bool
	// HealAt ends every fault. Faulty validators keep their behavior, but those with behavior Stall stop.
	HealAt time.Duration
	// MaxHealthyGap, if not 0, bounds the time from HealAt to the next block, and between later blocks.
	MaxHealthyGap time.Duration
	// Every honest validator must show HealthyRounds blocks beyond the height at HealAt, within HealthyTimeout.
	HealthyRounds  uint64
	HealthyTimeout time.Duration
	// ManifestLength is the number of batches in a full block, at least 1.
	ManifestLength int
	// IsEncoded sends each message through its wire encoding, and loses a long one by the datagram.
	IsEncoded bool
	// UsesRealCryptography replaces the model, and checks each block with package verify.
	UsesRealCryptography bool
	// Log, if not nil, receives a line for each message that a core sends.
	Log io.Writer
}

// Links describes every link, as the network of a lab scenario does.
type Links struct {
	MinDelay, MaxDelay, Jitter time.Duration
	Loss, Duplication          float64
	// IsOrdered makes a packet wait for the earlier ones on its link, which the data plane keeps busy.
	IsOrdered bool
}

// Slowness is what one validator's link, disk and CPU add to Links and Costs.
type Slowness struct {
	// Each message to or from the validator takes Delay, and up to Jitter, longer.
	Delay, Jitter   time.Duration
	Sync, Execution time.Duration
}

// Costs are the mean durations of the driver's slow actions.
type Costs struct {
	Execution, Sync time.Duration
	// LoadedExecution, if not 0, replaces Execution from LoadAt on.
	LoadedExecution, LoadAt time.Duration
	// HasLongTail draws them exponentially, as on a loaded host. Otherwise they vary by half their mean.
	HasLongTail bool
}

// Behavior is a validator's deviation from the protocol.
type Behavior uint8

// Behaviors.
const (
	Honest         Behavior = iota
	Silent                  // sends nothing
	Twins                   // runs as two processes, on opposite sides of each partition
	Equivocate              // proposes two blocks, and votes for one or the other by recipient
	IgnoreLock              // proposes new blocks despite a lock, and reports no lock
	WithholdBody            // sends priorities but no bodies
	WithholdData            // sends bodies but not their batches
	LatePriority            // sends its proposal at about the priority timeout
	InvalidBlock            // proposes blocks that fail validation
	InvalidVotes            // sends and resends votes and seed shares with wrong signatures
	SelectiveSend           // sends each message to a random half of its recipients
	WrongTimestamp          // proposes past, borderline, far-future and maximum timestamps
	Censor                  // proposes blocks that omit an overdue batch
	FalseStatus             // claims roundPeriod 0 or a huge one and a wrong time, and forges quorums
	Stall                   // signs timeouts, but completes the other quorums in secret; see GenerateStallScenario
	behaviorCount
)

var behaviorNames = [behaviorCount]string{
	"honest", "silent", "twins", "equivocate", "ignore_lock", "withhold_body", "withhold_data", "late_priority",
	"invalid_block", "invalid_votes", "selective_send", "wrong_timestamp", "censor", "false_status", "stall",
}

func (b Behavior) String() string { return behaviorNames[b] }

// FaultKind selects what a Fault does.
type FaultKind uint8

// Fault kinds.
const (
	// Crash stops the targets, loses their unsynced writes, and restarts them after Duration.
	Crash FaultKind = iota
	// CrashOnSend is a Crash of each target just after its next message of one of Kinds.
	CrashOnSend
	// CrashProposer is a Crash of the next proposer with the best priority, just after its first burst.
	CrashProposer
	Pause
	// Partition cuts the targets from the rest.
	Partition
	// DropMessages discards the messages of Kinds that are sent to the targets.
	DropMessages
	// SkewClock shifts the targets' wall clocks by Offset.
	SkewClock
	// Recover restarts the targets after the operator's recovery command.
	Recover
	// Upgrade is a Crash after which the targets have the latest protocol version.
	Upgrade
	// RevealQuorum sends the targets a quorum that the validators with behavior Stall have withheld.
	RevealQuorum
	faultKindCount
)

// Reveal selects the quorum of a RevealQuorum fault.
type Reveal uint8

// Reveals.
const (
	OldestLock Reveal = iota
	RandomLock
	NewestLock
	// DistinctLocks sends each target the prepare quorum of another period.
	DistinctLocks
	// CommitQuorum falls back to NewestLock while no commit quorum is possible.
	CommitQuorum
	revealCount
)

// DiskFault is what a crash does to the data directory.
type DiskFault uint8

// Disk faults. Unless Fault.IgnoresBudget is set, one is skipped if it would bring faulty, old and empty
// stake together to 1/3 of any snapshot.
const (
	CurrentDisk DiskFault = iota
	OldDisk
	EmptyDisk
)

// Fault is one entry of a fault schedule.
type Fault struct {
	Kind          FaultKind
	At, Duration  time.Duration
	Targets       []protocol.ValidatorID
	Kinds         []consensus.Kind
	Disk          DiskFault
	IgnoresBudget bool
	// IsOneWay makes a Partition drop only what the targets send.
	IsOneWay bool
	Offset   time.Duration
	// HasWrongTimeServer makes the hosts of a SkewClock report their clocks as synchronized.
	HasWrongTimeServer bool
	Reveal             Reveal
	// RevealsBody adds the block to a revealed prepare quorum.
	RevealsBody bool
}

// BlockReport describes one certified block.
type BlockReport struct {
	Block *protocol.CertifiedBlock
	// BuiltAt is when the proposer chose the contents. AppliedAt has the time at each honest validator.
	BuiltAt   time.Duration
	AppliedAt []time.Duration
	// SpreadTime is a sample of the time from a transfer's submission to its arrival at the proposer. It is
	// 0 without Scenario.Hosts.
	SpreadTime time.Duration
}

// Result is the outcome of a run.
type Result struct {
	// Violation is the first broken invariant, or nil.
	Violation error
	// Trace is a checksum of every event's time and recipient.
	Trace  uint64
	Blocks []BlockReport
	// Statuses has the final status of each honest validator that is running.
	Statuses []consensus.Status
	// Accused has the validators against which an honest one stored evidence.
	Accused protocol.Bitmap
	// EarlyPrepareCount counts the prepare votes that honest validators sent before they applied the parent.
	EarlyPrepareCount int
	// ValidationCount counts the proposals that validators validated.
	ValidationCount int
	// DiskFaults counts the restarts by their disk fault.
	DiskFaults [EmptyDisk + 1]int
}
