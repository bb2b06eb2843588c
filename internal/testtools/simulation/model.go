package simulation

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/dovetail-clearing/dovetail/bls"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/sortition"
)

// model stands in for the cryptography with keyed 64-bit checksums. It keeps what the protocol relies on:
// signatures are unique and bound to signer, snapshot and digest; votes add up, those of negated keys to an
// invalid identity; seats are Poisson; and a
// seed needs a threshold of valid shares. It is unforgeable only because no simulated validator signs
// with another's model.
type model struct {
	snapshot   *snapshot
	parameters *protocol.Parameters
	secret     uint64
	id         protocol.ValidatorID
	firm       protocol.FirmID
}

// NewModel returns the cryptography of each validator of the scenario's first snapshot.
func NewModel(scenario *Scenario) ([]consensus.Cryptography, error) {
	s, err := newSnapshot(scenario, protocol.Network{}, 0)
	return s.cryptography, err
}

// Checksum domains.
const (
	domainSignature uint64 = iota << 32
	domainVote
	domainDraw
	domainShare
	domainSeed
)

// mixBits combines two words with the SplitMix64 finalizer.
func mixBits(a, b uint64) uint64 {
	x := (a^a>>29)*0x9e3779b97f4a7c15 + b*0xd1342543de82ef95 + 1
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func readWord(data []byte) uint64 { return binary.BigEndian.Uint64(data) }

func (m *model) computeTag(domain uint64, signer protocol.ValidatorID, word uint64) uint64 {
	return mixBits(mixBits(m.secret, domain|uint64(signer)), word)
}

func encodeTag(tag uint64) (signature protocol.BLSSignature) {
	binary.BigEndian.PutUint64(signature[:], tag)
	return signature
}

func (m *model) GetSnapshot() *protocol.Snapshot { return &m.snapshot.Snapshot }
func (m *model) GetTotalStake() uint64           { return m.snapshot.totalStake }
func (m *model) GetSelf() *protocol.Validator    { return m.GetValidator(m.id) }

func (m *model) GetValidator(id protocol.ValidatorID) *protocol.Validator {
	if int(id) >= len(m.snapshot.members) {
		return nil
	}
	return m.snapshot.members[id]
}

func (m *model) evaluateDraw(id protocol.ValidatorID, draw sortition.Draw) (proof protocol.VRFProof, seats consensus.Seats) {
	tag := m.computeTag(domainDraw, id, mixBits(readWord(draw.RoundSeed[:]), uint64(draw.Period)<<16|uint64(draw.Step)<<8|uint64(draw.Role)))
	binary.BigEndian.PutUint64(proof[:], tag)
	binary.BigEndian.PutUint64(seats.Result[:], tag)
	mean := float64(draw.Role.GetExpectedSeats(m.parameters)) * float64(m.snapshot.getStake(id)) / float64(m.snapshot.totalStake)
	remaining := float64(tag>>11) / (1 << 53)
	for term := math.Exp(-mean); remaining >= term && term > 0; term *= mean / float64(seats.Count) {
		remaining -= term
		seats.Count++
	}
	return proof, seats
}

func (m *model) DrawSeats(draw sortition.Draw) (protocol.VRFProof, consensus.Seats) {
	return m.evaluateDraw(m.id, draw)
}

func (m *model) VerifySeats(id protocol.ValidatorID, draw sortition.Draw, proof protocol.VRFProof) consensus.Seats {
	if expected, seats := m.evaluateDraw(id, draw); proof == expected {
		return seats
	}
	return consensus.Seats{}
}

func (m *model) computeSignature(id protocol.ValidatorID, digest protocol.Hash) (signature protocol.Signature) {
	binary.BigEndian.PutUint64(signature[:], m.computeTag(domainSignature, id, readWord(digest[:])))
	return signature
}

func (m *model) Sign(digest protocol.Hash) protocol.Signature {
	return m.computeSignature(m.id, digest)
}

func (m *model) VerifySignature(id protocol.ValidatorID, digest protocol.Hash, signature protocol.Signature) bool {
	return m.GetValidator(id) != nil && signature == m.computeSignature(id, digest)
}

func (m *model) VerifySignatures(digest protocol.Hash, votes []protocol.CommitteeSignature) bool {
	return !slices.ContainsFunc(votes, func(vote protocol.CommitteeSignature) bool {
		return !m.VerifySignature(vote.Validator, digest, vote.Signature)
	})
}

func (m *model) computeVote(id protocol.ValidatorID, digest protocol.Hash) uint64 {
	if original, isNegated := m.snapshot.negatedKeys[id]; isNegated {
		return -m.computeVote(original, digest)
	}
	return m.computeTag(domainVote, id, readWord(digest[:]))
}

func (m *model) SignVote(digest protocol.Hash) protocol.BLSSignature {
	return encodeTag(m.computeVote(m.id, digest))
}

func (m *model) DecodeVote(signature protocol.BLSSignature) consensus.DecodedVote {
	if tag := readWord(signature[:]); tag != 0 && signature == encodeTag(tag) {
		return tag
	}
	return nil
}

// ComputeY returns any value but zero, so that messages have the format that real ones have.
func (m *model) ComputeY(protocol.BLSSignature) bls.YCoordinate { return bls.YCoordinate{1} }

func (m *model) DecodeVoteWithY(signature protocol.BLSSignature, _ bls.YCoordinate) consensus.DecodedVote {
	return m.DecodeVote(signature)
}

func (m *model) AggregateVotes(votes []consensus.DecodedVote) protocol.BLSSignature {
	var sum uint64
	for _, vote := range votes {
		sum += vote.(uint64)
	}
	return encodeTag(sum)
}

func (m *model) VerifyAggregate(digest protocol.Hash, aggregate *protocol.StakeQuorum) bool {
	var sum uint64
	for id := range aggregate.Signers.All() {
		if m.GetValidator(id) == nil {
			return false
		}
		sum += m.computeVote(id, digest)
	}
	return sum != 0 && aggregate.Signature == encodeTag(sum)
}

// computeShare embeds the digest's word, because RecoverSeed is not given the digest.
func (m *model) computeShare(index int, word uint64) protocol.BLSSignature {
	signature := encodeTag(m.computeTag(domainShare, protocol.ValidatorID(index), word))
	binary.BigEndian.PutUint64(signature[8:], word)
	return signature
}

func (m *model) SignShares(digest protocol.Hash) (signatures []protocol.BLSSignature) {
	for index, firm := range m.snapshot.Beacon.ShareFirms {
		if firm == m.firm {
			signatures = append(signatures, m.computeShare(index, readWord(digest[:])))
		}
	}
	return signatures
}

func (m *model) VerifyShare(digest protocol.Hash, share bls.SignatureShare) bool {
	return share.Signature == m.computeShare(share.Index, readWord(digest[:]))
}

func (m *model) RecoverSeed(shares []bls.SignatureShare) (protocol.BLSSignature, error) {
	if len(shares) < m.snapshot.Beacon.Threshold() {
		return protocol.BLSSignature{}, errors.New("share count is below the threshold")
	}
	word := readWord(shares[0].Signature[8:])
	for _, share := range shares {
		if share.Signature != m.computeShare(share.Index, word) {
			return protocol.BLSSignature{}, nil
		}
	}
	return encodeTag(m.computeTag(domainSeed, 0, word)), nil
}

func (m *model) IsBeaconKeyAbandoned() bool { return false }

func (m *model) VerifySeed(digest protocol.Hash, signature protocol.BLSSignature) bool {
	return signature == encodeTag(m.computeTag(domainSeed, 0, readWord(digest[:])))
}
