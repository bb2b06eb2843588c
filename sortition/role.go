package sortition

import "github.com/dovetail-clearing/dovetail/protocol"

// Role separates the draws of one step, and determines their size.
type Role uint8

// Roles. Values are hashed, so they never change.
const (
	RoleProposer  Role = 1 // always at step 0
	RoleCommittee Role = 2
	RoleBatcher   Role = 3 // elects batchers before protocol version 3; it is in no block
	// RoleFirstCommittee has half the seats of RoleCommittee. Nearly every round needs only this committee, whose proofs
	// every validator verifies; see journal/decisions/round-cost.md.
	RoleFirstCommittee Role = 4
)

// GetCommitteeRole returns the role of the committee of period and step.
func GetCommitteeRole(rules *protocol.Rules, period uint32, step uint8) Role {
	if rules.HalvesFirstCommittee && period == 0 && step == 0 {
		return RoleFirstCommittee
	}
	return RoleCommittee
}

// GetExpectedSeats returns the mean number of seats of all validators together, for a proposer's or a committee's role.
func (r Role) GetExpectedSeats(parameters *protocol.Parameters) uint32 {
	switch r {
	case RoleProposer:
		return parameters.ProposerSeats
	case RoleFirstCommittee:
		return (parameters.CommitteeSeats + 1) / 2
	default:
		return parameters.CommitteeSeats
	}
}

// GetThreshold returns the seats of a quorum, for a committee's role. It exceeds half of the expected seats by the same margin
// in every committee, because two quorums in a divided one cost a period.
func (r Role) GetThreshold(parameters *protocol.Parameters) uint32 {
	expectedSeats := r.GetExpectedSeats(parameters)
	return min(parameters.CommitteeThreshold-(parameters.CommitteeSeats-expectedSeats)/2, expectedSeats)
}
