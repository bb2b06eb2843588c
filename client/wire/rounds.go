package wire

import "github.com/dovetail-clearing/dovetail/protocol"

// RoundPage is the response of GET /v1/rounds.
type RoundPage struct {
	Rounds []Round `json:"rounds"`
}

// Round summarizes one certified block. Every field follows from the block and its epoch's snapshot.
type Round struct {
	Height    uint64        `json:"height"`
	Hash      protocol.Hash `json:"hash"`
	Timestamp protocol.Time `json:"timestamp_ms"`
	// CommitPeriod is the period in which the stake countersigned.
	CommitPeriod uint32               `json:"commit_period"`
	Proposer     protocol.ValidatorID `json:"proposer"`
	EntryCount   uint32               `json:"entry_count"`
	// CommitteeSeats is the sum of the seats of the certificate's CommitteeVotes votes.
	CommitteeSeats uint32 `json:"committee_seats"`
	CommitteeVotes int    `json:"committee_votes"`
	// Signers are the validators that countersigned. They hold SignedStake of TotalStake.
	Signers     protocol.Bitmap `json:"signers"`
	SignedStake uint64          `json:"signed_stake"`
	TotalStake  uint64          `json:"total_stake"`
}
