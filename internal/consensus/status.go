package consensus

import (
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// Phase names what a validator is waiting for.
type Phase string

// Phases.
const (
	PhaseCatchingUp Phase = "catching_up" // certified blocks that peers hold
	PhaseRestarting Phase = "restarting"  // status replies
	PhaseSeed       Phase = "seed"        // the epoch's seed
	PhaseScheduled  Phase = "scheduled"   // the round's start time
	PhaseSelecting  Phase = "selecting"   // a committee quorum
	PhasePreparing  Phase = "preparing"   // a prepare quorum
	PhaseCommitting Phase = "committing"  // a commit quorum
	PhaseTimedOut   Phase = "timed_out"   // a timeout quorum
	PhaseApplying   Phase = "applying"    // the certified block's data, or the local disk
)

// Counters count from process start.
type Counters struct {
	// Rounds counts the rounds decided here, which excludes blocks from catch-up.
	Rounds uint64 `json:"rounds"`
	// ExtraPeriodRounds counts the decided rounds whose commit quorum is from a period above 0.
	ExtraPeriodRounds uint64 `json:"extra_period_rounds"`
	// QuorumsByStep counts the periods with a committee quorum, by the step of the first one.
	QuorumsByStep [protocol.MaxCommitteeStep + 1]uint64 `json:"quorums_by_step"`
	// CommitteeSplits counts the periods whose step 0 votes named several blocks.
	CommitteeSplits uint64 `json:"committee_splits"`
	// SplitRepairsByStep divides CommitteeSplits by the step of the first quorum. Index 0 means that
	// step 0 reached its threshold regardless. The remainder had no quorum.
	SplitRepairsByStep [protocol.MaxCommitteeStep + 1]uint64 `json:"split_repairs_by_step"`
	// Equivocations counts StoreEvidence actions.
	Equivocations uint64 `json:"equivocations"`
	// InvalidMessages counts the messages that failed verification.
	InvalidMessages uint64 `json:"invalid_messages"`
	// ReceivedMessages and ReceivedBytes are indexed by Kind.
	ReceivedMessages [KindCount]uint64 `json:"received_messages"`
	ReceivedBytes    [KindCount]uint64 `json:"received_bytes"`
}

// BeaconStatus describes the seed that is in progress, or else the latest one.
type BeaconStatus struct {
	Epoch     uint64 `json:"epoch"`
	HasSeed   bool   `json:"has_seed"`
	Threshold int    `json:"threshold"`
	// CollectedShares counts the distinct shares held here. Only collectors receive other firms' shares.
	CollectedShares int `json:"collected_shares"`
}

// Status is a report for operators. It reveals no seat.
type Status struct {
	Position
	Phase Phase `json:"phase"`
	// Reason explains Phase in one sentence.
	Reason string `json:"reason"`
	// IsVoting is false for an observer, and until the restart procedure permits every vote.
	IsVoting bool `json:"is_voting"`
	// IsDiskEmpty reports that the validator lost its votes and has not recovered yet.
	IsDiskEmpty bool `json:"is_disk_empty"`
	MayShowHead bool `json:"may_show_head"`
	// ProvenHeight is the highest height known to be certified.
	ProvenHeight    uint64        `json:"proven_height"`
	PriorityTimeout time.Duration `json:"priority_timeout_ns"`
	// ClockOffset is the correction applied to the wall clock for scheduling; 0 if it agrees with peers.
	ClockOffset time.Duration `json:"clock_offset_ns"`
	Beacon      BeaconStatus  `json:"beacon"`
	Counters    Counters      `json:"counters"`
}
