package verify

import (
	"cmp"
	"fmt"

	"github.com/dovetail-clearing/dovetail/bls"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/sortition"
)

// deferredSignatures collects the signatures of several certificates, to be verified in two batches.
// A function that receives nil instead verifies its signatures at once.
type deferredSignatures struct {
	votes      []signature.Item
	aggregates []bls.Claim
}

func (d *deferredSignatures) areValid() bool {
	return signature.VerifyBatch(d.votes) && bls.VerifyBatch(d.aggregates)
}

// VerifyAggregate checks that the signers of aggregate signed digest, whatever their stake.
func VerifyAggregate(set *ValidatorSet, digest protocol.Hash, aggregate *protocol.StakeQuorum) error {
	stake, err := set.SumStake(aggregate.Signers)
	if err != nil {
		return err
	}
	if stake == 0 {
		return ErrInsufficientStake.wrap("aggregate has no signer")
	}
	return verifyAggregateSignature(set, digest, aggregate, nil)
}

func verifyAggregateSignature(set *ValidatorSet, digest protocol.Hash, aggregate *protocol.StakeQuorum, deferred *deferredSignatures) error {
	key, err := set.SumVoteKeys(aggregate.Signers)
	if err != nil {
		return err
	}
	if deferred != nil {
		deferred.aggregates = append(deferred.aggregates, bls.Claim{Key: key, Digest: digest, Signature: aggregate.Signature})
	} else if !key.Verify(digest, aggregate.Signature) {
		return ErrInvalidAggregate.wrap("signature is not that of the listed signers on digest %s", digest)
	}
	return nil
}

// VerifyStakeQuorum checks that validators with more than two thirds of stake signed digest.
func VerifyStakeQuorum(set *ValidatorSet, digest protocol.Hash, quorum *protocol.StakeQuorum) error {
	return verifyStakeQuorum(set, digest, quorum, nil)
}

func verifyStakeQuorum(set *ValidatorSet, digest protocol.Hash, quorum *protocol.StakeQuorum, deferred *deferredSignatures) error {
	stake, err := set.SumStake(quorum.Signers)
	if err != nil {
		return err
	}
	if !protocol.IsStakeQuorum(stake, set.totalStake) {
		return ErrInsufficientStake.wrap("signers hold stake %d of %d, expected more than two thirds", stake, set.totalStake)
	}
	return verifyAggregateSignature(set, digest, quorum, deferred)
}

// VerifySeats checks the sortition proof of id for draw, and that it gives at least one seat.
func VerifySeats(parameters *protocol.Parameters, set *ValidatorSet, id protocol.ValidatorID, draw sortition.Draw, proof protocol.VRFProof) (result protocol.Hash, seats uint32, err error) {
	if draw.Step > protocol.MaxCommitteeStep {
		return result, 0, newStepError(draw.Step)
	}
	validator, err := set.requireMember(id)
	if err != nil {
		return result, 0, err
	}
	if result, err = sortition.Verify(set.network, validator.Keys.VRF, id, draw, proof); err != nil {
		return result, 0, ErrInvalidProof.wrap("proof of validator %d does not verify for period %d, step %d and round seed %s", id, draw.Period, draw.Step, draw.RoundSeed)
	}
	seats = sortition.CountSeats(result, validator.Stake, set.totalStake, draw.Role.GetExpectedSeats(parameters))
	if seats == 0 {
		return result, 0, ErrNoSeat.wrap("validator %d with stake %d of %d has no seat in period %d, step %d", id, validator.Stake, set.totalStake, draw.Period, draw.Step)
	}
	return result, seats, nil
}

func newStepError(step uint8) error {
	return ErrInvalidStep.wrap("step is %d, expected 0 to %d", step, protocol.MaxCommitteeStep)
}

// verifyCommitteeQuorum checks that quorum has at least the threshold of seats for header, and that each
// of its votes is valid. It takes the seed from header.
func verifyCommitteeQuorum(parameters *protocol.Parameters, set *ValidatorSet, header *protocol.Header, quorum *protocol.CommitteeQuorum, deferred *deferredSignatures) error {
	if quorum.Step > protocol.MaxCommitteeStep {
		return newStepError(quorum.Step)
	}
	if quorum.Period < header.Period {
		return ErrInvalidPeriod.wrap("votes are of period %d, before the proposal's period %d", quorum.Period, header.Period)
	}
	if len(quorum.Votes) > protocol.MaxCommitteeVotes {
		return ErrMalformed.wrap("%d votes, above the limit of %d", len(quorum.Votes), protocol.MaxCommitteeVotes)
	}
	for index := 1; index < len(quorum.Votes); index++ {
		if previous, id := quorum.Votes[index-1].Validator, quorum.Votes[index].Validator; id <= previous {
			return ErrDuplicateSigner.wrap("vote of validator %d follows that of %d, expected strictly ascending order", id, previous)
		}
	}
	draw := sortition.Draw{
		RoundSeed: set.network.DeriveRoundSeed(header.SeedSignature, header.Height),
		Period:    quorum.Period,
		Step:      quorum.Step,
		Role:      sortition.GetCommitteeRole(header.Version.Rules(), quorum.Period, quorum.Step),
	}
	digest := set.network.DigestCommitteeVote(header.Height, quorum.Period, quorum.Step, header.Parent, header.Hash(set.network))
	signatures := make([]signature.Item, len(quorum.Votes))
	var totalSeats uint32
	for index := range quorum.Votes {
		vote := &quorum.Votes[index]
		_, seats, err := VerifySeats(parameters, set, vote.Validator, draw, vote.Proof)
		if err != nil {
			return err
		}
		totalSeats += seats
		signatures[index] = signature.Item{Key: set.Get(vote.Validator).Keys.Signing, Digest: digest, Signature: vote.Signature}
	}
	if threshold := draw.Role.GetThreshold(parameters); totalSeats < threshold {
		return ErrCommitteeThreshold.wrap("votes hold %d seats, expected at least %d", totalSeats, threshold)
	}
	if deferred != nil {
		deferred.votes = append(deferred.votes, signatures...)
	} else if invalid := signature.FindInvalid(signatures); len(invalid) > 0 {
		return ErrInvalidVote.wrap("signature of validator %d does not verify", quorum.Votes[invalid[0]].Validator)
	}
	return nil
}

// VerifyCertificate checks that certificate makes header final. set is that of the header's epoch.
// It does not check the header against its parent; CheckHeader does.
func VerifyCertificate(parameters *protocol.Parameters, set *ValidatorSet, header *protocol.Header, certificate *protocol.Certificate) error {
	return verifyCertificate(parameters, set, header, certificate, nil)
}

func verifyCertificate(parameters *protocol.Parameters, set *ValidatorSet, header *protocol.Header, certificate *protocol.Certificate, deferred *deferredSignatures) error {
	if err := cmp.Or(checkHeaderFormat(header), checkSnapshotHash(set, header)); err != nil {
		return err
	}
	if header.Height == 0 {
		return ErrWrongHeight.wrap("height 0 is genesis, which has no certificate")
	}
	if certificate.CommitPeriod < header.Period {
		return ErrInvalidPeriod.wrap("commit_period is %d, before the proposal's period %d", certificate.CommitPeriod, header.Period)
	}
	// Each period has other committees, so faulty stake could otherwise search for one in which it has the threshold.
	if header.Version.Rules().BoundsCommitteePeriod && certificate.Committee.Period > certificate.CommitPeriod {
		return ErrInvalidPeriod.wrap("committee votes are of period %d, after commit_period %d", certificate.Committee.Period, certificate.CommitPeriod)
	}
	if err := verifyCommitteeQuorum(parameters, set, header, &certificate.Committee, deferred); err != nil {
		return fmt.Errorf("committee quorum: %w", err)
	}
	digest := set.network.DigestCommit(header.Height, certificate.CommitPeriod, header.Hash(set.network))
	if err := verifyStakeQuorum(set, digest, &certificate.Commit, deferred); err != nil {
		return fmt.Errorf("commit quorum: %w", err)
	}
	return nil
}
