// Package verify checks Dovetail's blocks, certificates and receipts from public data, starting from
// the genesis file. Validators run the same checks. The genesis file cannot show that a key was retired,
// so a receipt also needs a verified head, or TrustRetiredKeys.
//
// Chain verifies consecutive certified headers, and VerifyReceipt verifies one transfer's outcome.
// docs/specification.md states every rule.
package verify

import (
	"errors"
	"fmt"
)

// Cause is the stable code of a verification failure. Every failure wraps one, for errors.Is.
type Cause string

// Causes. docs/specification.md gives the rule behind each.
const (
	ErrInvalidGenesis       Cause = "invalid_genesis"
	ErrInvalidSnapshot      Cause = "invalid_snapshot"
	ErrInvalidKey           Cause = "invalid_key"
	ErrDuplicateKey         Cause = "duplicate_key"
	ErrInvalidPossession    Cause = "invalid_possession_proof"
	ErrBeaconBound          Cause = "beacon_bound_violated"
	ErrWrongNetwork         Cause = "wrong_network"
	ErrWrongHeight          Cause = "wrong_height"
	ErrUnsupportedVersion   Cause = "unsupported_version"
	ErrWrongVersion         Cause = "wrong_version"
	ErrWrongParent          Cause = "wrong_parent"
	ErrInvalidTimestamp     Cause = "invalid_timestamp"
	ErrInvalidRoundInterval Cause = "invalid_round_interval"
	ErrWrongSnapshot        Cause = "wrong_snapshot"
	ErrInvalidSeed          Cause = "invalid_seed"
	ErrWrongAccumulator     Cause = "wrong_accumulator"
	ErrUnknownValidator     Cause = "unknown_validator"
	ErrInvalidProof         Cause = "invalid_sortition_proof"
	ErrNoSeat               Cause = "no_seat"
	ErrInvalidPeriod        Cause = "invalid_period"
	ErrInvalidStep          Cause = "invalid_step"
	ErrDuplicateSigner      Cause = "duplicate_signer"
	ErrInvalidVote          Cause = "invalid_vote_signature"
	ErrCommitteeThreshold   Cause = "committee_below_threshold"
	ErrInsufficientStake    Cause = "insufficient_stake"
	ErrInvalidAggregate     Cause = "invalid_aggregate_signature"
	ErrInvalidEntryProof    Cause = "invalid_entry_proof"
	ErrWrongHistoryRoot     Cause = "wrong_history_root"
	ErrInvalidHistoryProof  Cause = "invalid_history_proof"
	ErrConflict             Cause = "conflict"
	ErrMalformed            Cause = "malformed"
)

func (c Cause) Error() string { return string(c) }

func (c Cause) wrap(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", c, fmt.Errorf(format, arguments...))
}

// GetCause returns the Cause that err wraps, or "" if err is not a verification failure.
func GetCause(err error) Cause {
	cause, _ := errors.AsType[Cause](err)
	return cause
}
