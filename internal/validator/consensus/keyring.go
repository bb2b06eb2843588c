package consensus

import (
	"fmt"
	"slices"
	"sync"

	"github.com/dovetail-clearing/dovetail/bls"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/sortition"
	"github.com/dovetail-clearing/dovetail/verify"
)

// Keyring implements Cryptography with real keys.
type Keyring struct {
	parameters protocol.Parameters
	set        *verify.ValidatorSet
	self       *protocol.Validator
	secrets    *keys.Validator
	directory  *keys.Directory
	// Parsing validates every commitment, which only a collector of invalid shares needs.
	getThresholdKey func() (*bls.ThresholdKey, error)
}

// NewKeyring returns the Keyring of set. It takes the identity of the first key set of directory that
// set names, and is an observer's if there is none.
func NewKeyring(parameters protocol.Parameters, set *verify.ValidatorSet, directory *keys.Directory) *Keyring {
	beaconKey := &set.Snapshot().Beacon
	k := &Keyring{
		parameters:      parameters,
		set:             set,
		directory:       directory,
		getThresholdKey: sync.OnceValues(func() (*bls.ThresholdKey, error) { return bls.ParseThresholdKey(beaconKey.Commitments) }),
	}
	members := set.Validators()
	for _, secrets := range directory.Validators {
		public := secrets.Public()
		if index := slices.IndexFunc(members, func(member protocol.Validator) bool { return member.Keys == public }); index >= 0 {
			k.self, k.secrets = &members[index], secrets
			break
		}
	}
	return k
}

// GetSnapshot implements Cryptography.
func (k *Keyring) GetSnapshot() *protocol.Snapshot { return k.set.Snapshot() }

// GetValidator implements Cryptography.
func (k *Keyring) GetValidator(id protocol.ValidatorID) *protocol.Validator { return k.set.Get(id) }

// GetTotalStake implements Cryptography.
func (k *Keyring) GetTotalStake() uint64 { return k.set.TotalStake() }

// GetSelf implements Cryptography.
func (k *Keyring) GetSelf() *protocol.Validator { return k.self }

// IsBeaconKeyAbandoned implements Cryptography.
func (k *Keyring) IsBeaconKeyAbandoned() bool {
	return k.directory.IsBeaconKeyAbandoned(&k.set.Snapshot().Beacon)
}

// DrawSeats implements Cryptography.
func (k *Keyring) DrawSeats(draw sortition.Draw) (protocol.VRFProof, Seats) {
	proof, result := sortition.Prove(k.set.Network(), k.secrets.VRF, k.self.ID, draw)
	return proof, Seats{result, sortition.CountSeats(result, k.self.Stake, k.set.TotalStake(), draw.Role.GetExpectedSeats(&k.parameters))}
}

// VerifySeats implements Cryptography.
func (k *Keyring) VerifySeats(id protocol.ValidatorID, draw sortition.Draw, proof protocol.VRFProof) Seats {
	result, count, err := verify.VerifySeats(&k.parameters, k.set, id, draw, proof)
	if err != nil {
		return Seats{}
	}
	return Seats{result, count}
}

// Sign implements Cryptography.
func (k *Keyring) Sign(digest protocol.Hash) protocol.Signature {
	return signature.Sign(k.secrets.Signing, digest)
}

// VerifySignature implements Cryptography.
func (k *Keyring) VerifySignature(id protocol.ValidatorID, digest protocol.Hash, signed protocol.Signature) bool {
	validator := k.set.Get(id)
	return validator != nil && signature.Verify(validator.Keys.Signing, digest, signed)
}

// VerifySignatures implements Cryptography.
func (k *Keyring) VerifySignatures(digest protocol.Hash, votes []protocol.CommitteeSignature) bool {
	items := make([]signature.Item, len(votes))
	for index, vote := range votes {
		validator := k.set.Get(vote.Validator)
		if validator == nil {
			return false
		}
		items[index] = signature.Item{Key: validator.Keys.Signing, Digest: digest, Signature: vote.Signature}
	}
	return signature.VerifyBatch(items)
}

// SignVote implements Cryptography.
func (k *Keyring) SignVote(digest protocol.Hash) protocol.BLSSignature {
	return k.secrets.BLS.Sign(digest)
}

// DecodeVote implements Cryptography.
func (k *Keyring) DecodeVote(encoded protocol.BLSSignature) DecodedVote {
	return k.DecodeVoteWithY(encoded, bls.YCoordinate{})
}

// ComputeY implements Cryptography.
func (k *Keyring) ComputeY(encoded protocol.BLSSignature) bls.YCoordinate {
	decoded, err := bls.DecompressSignature(encoded)
	if err != nil {
		return bls.YCoordinate{}
	}
	return decoded.GetY()
}

// DecodeVoteWithY implements Cryptography.
func (k *Keyring) DecodeVoteWithY(encoded protocol.BLSSignature, y bls.YCoordinate) DecodedVote {
	decoded, err := bls.DecompressSignatureWithY(encoded, y)
	if err != nil {
		return nil
	}
	return decoded
}

// AggregateVotes implements Cryptography.
func (k *Keyring) AggregateVotes(votes []DecodedVote) protocol.BLSSignature {
	signatures := make([]*bls.Signature, len(votes))
	for index, vote := range votes {
		signatures[index] = vote.(*bls.Signature)
	}
	return bls.SumSignatures(signatures).Compress()
}

// VerifyAggregate implements Cryptography.
func (k *Keyring) VerifyAggregate(digest protocol.Hash, aggregate *protocol.StakeQuorum) bool {
	return verify.VerifyAggregate(k.set, digest, aggregate) == nil
}

// SignShares implements Cryptography.
func (k *Keyring) SignShares(digest protocol.Hash) []protocol.BLSSignature {
	// An operator may add the shares to a running validator, so they are looked up on use.
	shares := k.directory.FindShares(&k.set.Snapshot().Beacon)
	signatures := make([]protocol.BLSSignature, len(shares))
	for index, share := range shares {
		signatures[index] = share.Secret.Sign(digest)
	}
	return signatures
}

// VerifyShare implements Cryptography.
func (k *Keyring) VerifyShare(digest protocol.Hash, share bls.SignatureShare) bool {
	key, err := k.getThresholdKey()
	return err == nil && key.VerifyShare(digest, share)
}

// RecoverSeed implements Cryptography.
func (k *Keyring) RecoverSeed(shares []bls.SignatureShare) (protocol.BLSSignature, error) {
	seed, err := bls.Recover(shares)
	if err != nil {
		return seed, fmt.Errorf("recover seed from %d shares: %w", len(shares), err)
	}
	return seed, nil
}

// VerifySeed implements Cryptography.
func (k *Keyring) VerifySeed(digest protocol.Hash, seed protocol.BLSSignature) bool {
	key, err := bls.ParsePublicKey(k.set.Snapshot().Beacon.Commitments[0])
	return err == nil && key.Verify(digest, seed)
}
