package consensus

import (
	"fmt"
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

// WaitsForStake reports whether the phase lasts until enough validators vote or reply.
func (p Phase) WaitsForStake() bool {
	return p == PhaseRestarting || p == PhaseSelecting || p == PhasePreparing || p == PhaseCommitting || p == PhaseTimedOut
}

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
	RoundPeriod
	Phase Phase `json:"phase"`
	// Reason explains Phase in one sentence. It names no height, round or epoch, so it may be shown before MayShowHead.
	Reason string `json:"reason"`
	// ClockConflict explains a clock that is not set, and names the clocks that differ while the round is late. It is otherwise empty.
	ClockConflict string `json:"clock_conflict,omitempty"`
	// IsVoting is false for an observer, and until the restart procedure permits every vote.
	IsVoting bool `json:"is_voting"`
	// IsDiskEmpty reports that the validator lost its votes and has not recovered yet.
	IsDiskEmpty bool `json:"is_disk_empty"`
	MayShowHead bool `json:"may_show_head"`
	// HasStatusQuorum reports that the status replies of the restart procedure are complete.
	HasStatusQuorum bool `json:"has_status_quorum"`
	// ProvenHeight is the highest height known to be certified.
	ProvenHeight    uint64        `json:"proven_height"`
	PriorityTimeout time.Duration `json:"priority_timeout_ns"`
	// ClockOffset is the correction applied to the wall clock; 0 if it agrees with peers.
	ClockOffset time.Duration `json:"clock_offset_ns"`
	// ClockOrigin is the consortium's time at monotonic time 0. Unlike ClockOffset, it is not set back by delayed messages.
	ClockOrigin protocol.Time `json:"clock_origin_ms"`
	Beacon      BeaconStatus  `json:"beacon"`
	Counters    Counters      `json:"counters"`
}

// GetStatus returns the state as of the last Handle call.
func (c *Core) GetStatus() Status {
	status := Status{
		RoundPeriod:     c.current.period.RoundPeriod,
		IsVoting:        c.mayVote(c.current),
		IsDiskEmpty:     c.restart.isDiskEmpty,
		MayShowHead:     c.MayShowHead(),
		HasStatusQuorum: c.restart.isComplete,
		ProvenHeight:    max(c.lag.provenHeight, c.head.Header.Height),
		PriorityTimeout: c.timing.getPriorityTimeout(),
		ClockOffset:     c.clock.getWallOffset(),
		ClockOrigin:     c.clock.getVerifiedOrigin(c.current.epoch),
		Beacon:          c.getBeaconStatus(),
		Counters:        c.counters,
	}
	status.Phase, status.Reason = c.describePhase(status.Beacon)
	status.ClockConflict = c.clock.describeConflict(c.current.epoch, status.Period > 0 || c.current.period.hasExpired)
	if status.IsDiskEmpty {
		status.Reason += "; the data directory began empty, so this validator neither votes nor answers status requests until the others certify a block, or two in short rounds"
	}
	return status
}

func (c *Core) getBeaconStatus() BeaconStatus {
	if s := &c.seed; s.collector != nil && s.epoch >= c.current.epoch.number {
		return BeaconStatus{s.epoch, c.findSeed(s.epoch) != nil, s.signers.GetSnapshot().Beacon.Threshold(), s.collector.GetShareCount()}
	}
	return BeaconStatus{Epoch: c.current.epoch.number, HasSeed: true, Threshold: c.current.epoch.GetSnapshot().Beacon.Threshold()}
}

func (c *Core) describePhase(seed BeaconStatus) (Phase, string) {
	r, p := c.current, c.current.period
	switch {
	case c.lag.provenHeight > r.number || r.decision == nil && !c.isUndecided(r):
		return PhaseCatchingUp, "later blocks are certified, and are not applied here yet"
	case c.recorder.unrestored != nil:
		return PhaseCatchingUp, "this validator has voted in a round beyond the end of its ledger"
	case !c.restart.isComplete && c.now < c.restart.graceEnd:
		return PhaseRestarting, fmt.Sprintf("the status replies reach a quorum only with validators that are also recovering, so the others get %v more to reply", restartGrace)
	case !c.restart.isComplete:
		percent := 100.0
		for _, tally := range c.restart.tallies {
			if tally.epoch == nil {
				percent = 0
			} else {
				percent = min(percent, 100*float64(tally.stake)/float64(tally.epoch.GetTotalStake()))
			}
		}
		return PhaseRestarting, fmt.Sprintf("status replies cover %.1f%% of stake, and more than 2/3 is required; validators that are unreachable or have an empty data directory do not reply", percent)
	case r.decision != nil:
		return PhaseApplying, "the next block is certified, and is being fetched or written"
	case r.seedSignature == nil:
		return PhaseSeed, fmt.Sprintf("the epoch's seed needs %d beacon shares, and %d have arrived here", seed.Threshold, seed.CollectedShares)
	case p.timeout.isCast && c.mayVote(r):
		return PhaseTimedOut, fmt.Sprintf("period %d timed out, and the next one needs timeout votes from more than 2/3 of stake", p.Period)
	case p.timeout.isCast:
		return PhaseTimedOut, fmt.Sprintf("after its restart this validator signs only a timeout in period %d; progress needs votes from more than 2/3 of stake", p.Period)
	case r.hasCurrentLock():
		return PhaseCommitting, "the block is prepared, and needs commit votes from more than 2/3 of stake"
	case len(p.quorums) > 0:
		return PhasePreparing, "the committee has chosen a block, which needs prepare votes from more than 2/3 of stake"
	case c.now < p.start:
		return PhaseScheduled, "the round has not reached its start time"
	}
	return PhaseSelecting, "no proposal has the votes of a committee quorum yet"
}
