package dkg

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// listFaultyFirms returns the firms that are declared absent or provably faulty.
func (t *Transcript) listFaultyFirms() []protocol.FirmID {
	return append(t.listProvablyFaultyFirms(), t.AbsentFirms...)
}

// isDecided reports whether no transcript can decide other deals, while faulty firms hold under a third of stake. That needs a
// quorum of commits, or a quorum of first confirmations that includes every dealer that is not known to be faulty. Two quorums of one
// stage share an honest firm, which signs that stage once. checkAbandoned keeps the two stages from disagreeing.
func (t *Transcript) isDecided(deals []*sharing) bool {
	hashes, faulty := listHashes(deals), t.listFaultyFirms()
	return t.hasQuorum(hashes, StageCommit) || t.hasQuorum(hashes, StageFirst) && !slices.ContainsFunc(deals, func(deal *sharing) bool {
		index, _ := t.Ceremony.findParticipant(deal.dealer)
		return !slices.Contains(faulty, deal.dealer) && !t.hasConfirmed(index, hashes, StageFirst)
	})
}

// checkAbandoned fails unless no transcript can decide deals by first confirmations. If one does, each of their dealers with another
// first confirmation is faulty, so a third of stake in such dealers and known faulty firms is a proof. So is a quorum of any firms with another.
func (t *Transcript) checkAbandoned(deals []protocol.Hash) error {
	faulty := t.listFaultyFirms()
	var disagreeingStake, excludingStake uint64
	var undecided []protocol.FirmID
	for index, participant := range t.Ceremony.Participants {
		isDealer := slices.ContainsFunc(deals, func(deal protocol.Hash) bool { return t.messages[index][deal] != nil })
		isDisagreeing := t.hasConfirmedOther(index, deals, StageFirst)
		if isDisagreeing {
			disagreeingStake += participant.Stake
		}
		if isDealer && isDisagreeing || slices.Contains(faulty, participant.Firm) {
			excludingStake += participant.Stake
		} else if !isDisagreeing && !t.hasConfirmed(index, deals, StageFirst) {
			undecided = append(undecided, participant.Firm)
		}
	}
	if 3*excludingStake >= t.Ceremony.TotalStake || protocol.IsStakeQuorum(disagreeingStake, t.Ceremony.TotalStake) {
		return nil
	}
	if undecided == nil {
		return errors.New("get the files of all firms, and name those that have stopped taking part, such as a dealer that answers no complaint, with --absent")
	}
	return fmt.Errorf("firms %v must run finalize and send their files first; name those that have stopped taking part, "+
		"such as a dealer that answers no complaint, with --absent", undecided)
}

// SelectStage returns the stage at which the party confirms result. It fails if the party has confirmed another result that may be final
// in an exchange directory with further files. t must have all of the party's confirmations. See journal/bugs/consensus-two-final-beacon-keys.md.
func (p *Party) SelectStage(t *Transcript, result *Result) (Stage, error) {
	deals := listHashes(result.deals)
	if t.hasConfirmed(p.index, deals, StageCommit) {
		return StageCommit, nil
	}
	if !result.IsFinal {
		if err := p.checkEarlierConfirmations(t, deals); err != nil {
			return "", err
		}
	}
	hasOther := t.hasConfirmedOther(p.index, deals, allStages...)
	switch {
	case result.IsPrepared && !result.IsFinal && (hasOther || t.hasConfirmed(p.index, deals, allStages...)):
		return StageCommit, nil
	case hasOther && !t.hasConfirmed(p.index, deals, StageFirst):
		return StageReplacement, nil
	}
	return StageFirst, nil
}

func (p *Party) checkEarlierConfirmations(t *Transcript, deals []protocol.Hash) error {
	if t.hasConfirmedOther(p.index, deals, StageCommit) {
		return errors.New("this firm has committed to another result, which may be final; merge the files of all firms, and if this remains, start a new ceremony")
	}
	for _, message := range t.messages[p.index] {
		if earlier := message.Confirmation; earlier != nil && earlier.Stage == StageFirst && !slices.Equal(earlier.Deals, deals) {
			if err := t.checkAbandoned(earlier.Deals); err != nil {
				return fmt.Errorf("this firm has confirmed another result, which may be final: %w", err)
			}
		}
	}
	return nil
}
