package checker

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/bls"
	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// signedBlock is a block that was signed on one occasion, and whether another was too.
type signedBlock struct {
	hash        protocol.Hash
	hasConflict bool
}

func (c *Checker) isFaulty(validator protocol.ValidatorID) bool {
	return int(validator) < len(c.Plan.Schedule.IsFaulty) && c.Plan.Schedule.IsFaulty[validator]
}

func (c *Checker) addVote(vote history.Vote) {
	slot := vote.Slot
	first, isKnown := c.votes[slot]
	if !isKnown {
		c.VoteCount++
		c.votes[slot] = signedBlock{hash: vote.Block}
	}
	if slot.Kind == consensus.KindCommitteeVote && slot.Period == 0 && slot.Step == 0 {
		choice, hasChoice := c.committeeChoices[slot.Round]
		c.committeeChoices[slot.Round] = signedBlock{hash: vote.Block, hasConflict: choice.hasConflict || hasChoice && choice.hash != vote.Block}
	}
	if !isKnown || first.hash == vote.Block || first.hasConflict {
		return
	}
	c.votes[slot] = signedBlock{hash: first.hash, hasConflict: true}
	if c.isFaulty(slot.Signer) {
		c.FaultyConflictCount++
		return
	}
	c.reportViolation(PromiseHonestVotes, "validator %d signed a %v for blocks %s and %s in round %d, period %d, step %d", slot.Signer, slot.Kind, first.hash, vote.Block, slot.Round, slot.Period, slot.Step)
}

// HasSplitVote reports whether the committee of period 0, step 0 of round voted for several blocks.
func (c *Checker) HasSplitVote(round uint64) bool { return c.committeeChoices[round].hasConflict }

func (c *Checker) checkEvidence() {
	for _, evidence := range c.evidence {
		if err := c.verifyEvidence(evidence); err != nil {
			c.reportViolation(PromiseEvidence, "the proof against validator %d is invalid: %v", evidence.Validator, err)
			continue
		}
		if !c.isFaulty(evidence.Validator) {
			c.reportViolation(PromiseHonestVotes, "a valid proof shows that validator %d signed two conflicting %s messages in round %d", evidence.Validator, evidence.Kind, evidence.Round)
		}
		c.Equivocators = append(c.Equivocators, Equivocator{Validator: int(evidence.Validator), Kind: evidence.Kind, Round: evidence.Round, Period: evidence.Period, Proof: evidence.Proof})
	}
	slices.SortStableFunc(c.Equivocators, func(a, b Equivocator) int { return cmp.Compare(a.Validator, b.Validator) })
	c.Equivocators = slices.CompactFunc(c.Equivocators, func(a, b Equivocator) bool { return a.Validator == b.Validator })
}

// verifyEvidence does not call the validators' own check, which is under test.
func (c *Checker) verifyEvidence(evidence client.Evidence) error {
	message, err := consensus.DecodeMessage(evidence.Proof)
	if err != nil {
		return err
	}
	pair, isEvidence := message.(*consensus.Evidence)
	if !isEvidence {
		return fmt.Errorf("it is a %v message", message.Kind())
	}
	firstSlot, firstBlock, _ := consensus.GetSlot(pair.First)
	secondSlot, secondBlock, _ := consensus.GetSlot(pair.Second)
	validators := c.Plan.Genesis.Snapshot.Validators
	switch {
	case firstSlot != secondSlot || firstBlock == secondBlock:
		return errors.New("its messages do not conflict")
	case firstSlot.Signer != evidence.Validator || int(evidence.Validator) >= len(validators):
		return fmt.Errorf("its signer is %d", firstSlot.Signer)
	case !c.verifySignature(&validators[evidence.Validator].Keys, pair.First) || !c.verifySignature(&validators[evidence.Validator].Keys, pair.Second):
		return errors.New("a signature does not verify")
	}
	return nil
}

func (c *Checker) verifySignature(keys *protocol.ValidatorKeys, message consensus.Message) bool {
	network := c.Plan.Network
	verifyStakeVote := func(digest protocol.Hash, voteSignature protocol.BLSSignature) bool {
		key, err := bls.ParsePublicKey(keys.BLS)
		return err == nil && key.Verify(digest, voteSignature)
	}
	switch m := message.(type) {
	case *consensus.Priority:
		return signature.Verify(keys.Signing, m.Digest(network), m.Signature)
	case *consensus.CommitteeVote:
		return signature.Verify(keys.Signing, m.Digest(network), m.Signature)
	case *consensus.PrepareVote:
		return verifyStakeVote(m.Digest(network), m.Signature)
	case *consensus.CommitVote:
		return verifyStakeVote(m.Digest(network), m.Signature)
	}
	return false
}
