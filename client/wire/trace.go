package wire

import "github.com/dovetail-clearing/dovetail/protocol"

// StatusUnknown occurs only in a Trace: the ID has no position at Trace.Height, and the validator holds no transaction for it.
const StatusUnknown TransferStatus = "unknown"

// Trace is what one validator or observer remembers of a transfer's path. A time that it did not record is 0.
type Trace struct {
	Firm     protocol.FirmID     `json:"firm"`
	ID       protocol.TransferID `json:"id"`
	Status   TransferStatus      `json:"status"`
	Position protocol.Position   `json:"position,omitzero"`
	// Height is the validator's head.
	Height uint64 `json:"height"`
	// RecordedSince is the validator's start, or the end of the records that it has discarded.
	RecordedSince protocol.Time `json:"recorded_since_ms"`

	// Accepted is when the validator first accepted a submission, and Batched when it first had that in a batch.
	Accepted protocol.Time `json:"accepted_ms,omitzero"`
	Batched  protocol.Time `json:"batched_ms,omitzero"`
	// Proposed is the block's timestamp. It alone is from another clock, the proposer's.
	Proposed protocol.Time `json:"proposed_ms,omitzero"`
	// Certified is when the validator's consensus had the certificate, and Applied when it had synced and shown the block.
	Certified protocol.Time `json:"certified_ms,omitzero"`
	Applied   protocol.Time `json:"applied_ms,omitzero"`
	// Answered is when it first sent the outcome in response to a submission.
	Answered protocol.Time `json:"answered_ms,omitzero"`

	// Delays has the causes of long waits, longest first.
	Delays []Delay `json:"delays,omitempty"`
	// Note says why times are missing.
	Note string `json:"note,omitempty"`
}

// Delay is a part of a transfer's wait. Two may overlap.
type Delay struct {
	Cause          DelayCause `json:"cause"`
	DurationMillis int64      `json:"duration_ms"`
	Detail         string     `json:"detail"`
}

// DelayCause is a stable name. Later releases may add some.
type DelayCause string

// Causes of a Delay.
const (
	CauseLostQuorum      DelayCause = "lost_quorum"
	CauseLateBlock       DelayCause = "late_block"
	CauseBacklog         DelayCause = "backlog"
	CauseRepeatedForward DelayCause = "repeated_forward"
	CauseRepeatedBatch   DelayCause = "repeated_batch"
	CauseDropped         DelayCause = "dropped"
	CauseLateProposal    DelayCause = "late_proposal"
	CauseSlowRound       DelayCause = "slow_round"
	CauseSlowCommit      DelayCause = "slow_commit"
	CauseLateAnswer      DelayCause = "late_answer"
)
