package consensus

import (
	"github.com/dovetail-clearing/dovetail/bls"
	"github.com/dovetail-clearing/dovetail/internal/validator/beacon"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/sortition"
)

// Seats is the outcome of one validator's draw.
type Seats struct {
	Result protocol.Hash
	Count  uint32
}

// DecodedVote is a BLS signature in the form that Cryptography.AggregateVotes needs. Decoding each vote
// on arrival keeps that cost out of the moment when the quorum completes.
type DecodedVote any

// Cryptography holds one epoch's snapshot, the local keys that it names, and the operations on both.
// Keyring is the production implementation. Every verification fails for a validator outside the
// snapshot. The core signs and draws only if GetSelf is not nil.
type Cryptography interface {
	beacon.Cryptography

	GetSnapshot() *protocol.Snapshot
	// GetValidator returns the member with id, or nil.
	GetValidator(id protocol.ValidatorID) *protocol.Validator
	GetTotalStake() uint64
	// GetSelf returns the member whose secret keys are held, or nil for an observer.
	GetSelf() *protocol.Validator
	// IsBeaconKeyAbandoned reports whether the operator has declared the shares of the snapshot's beacon key lost.
	IsBeaconKeyAbandoned() bool

	DrawSeats(draw sortition.Draw) (protocol.VRFProof, Seats)
	// VerifySeats returns no seats if proof is invalid.
	VerifySeats(id protocol.ValidatorID, draw sortition.Draw, proof protocol.VRFProof) Seats

	Sign(digest protocol.Hash) protocol.Signature
	VerifySignature(id protocol.ValidatorID, digest protocol.Hash, signature protocol.Signature) bool
	// VerifySignatures reports whether VerifySignature accepts each of votes, at a lower cost.
	VerifySignatures(digest protocol.Hash, votes []protocol.CommitteeSignature) bool

	SignVote(digest protocol.Hash) protocol.BLSSignature
	// DecodeVote returns nil if signature is malformed or the identity.
	DecodeVote(signature protocol.BLSSignature) DecodedVote
	// ComputeY returns the argument with which DecodeVoteWithY is fast for the local signature.
	ComputeY(signature protocol.BLSSignature) bls.YCoordinate
	// DecodeVoteWithY has the result of DecodeVote for every y.
	DecodeVoteWithY(signature protocol.BLSSignature, y bls.YCoordinate) DecodedVote
	AggregateVotes(votes []DecodedVote) protocol.BLSSignature
	// VerifyAggregate reports whether the signers of aggregate signed digest, whatever their stake.
	VerifyAggregate(digest protocol.Hash, aggregate *protocol.StakeQuorum) bool
}
