package dkg

import (
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// CheckConfirmation fails if the party has confirmed another result than result, and that one may be final in an exchange
// directory with further files. See journal/consensus-two-final-beacon-keys.md.
func (p *Party) CheckConfirmation(t *Transcript, result *Result) error {
	deals, totalStake := listHashes(result.deals), t.Ceremony.TotalStake
	if t.hasConfirmed(p.index, deals) || protocol.IsStakeQuorum(result.ConfirmedStake, totalStake) {
		return nil
	}
	for _, message := range t.messages[p.index] {
		if message.Confirmation == nil {
			continue
		}
		var confirmedStake, undecidedStake uint64
		var undecided []protocol.FirmID
		for index, participant := range t.Ceremony.Participants {
			if earlier := message.Confirmation.Deals; t.hasConfirmed(index, earlier) {
				confirmedStake += participant.Stake
			} else if t.mayStillConfirm(index, earlier, deals) {
				undecided, undecidedStake = append(undecided, participant.Firm), undecidedStake+participant.Stake
			}
		}
		// Evaluate has returned another result than one with a quorum only if a complaint has voided that.
		if !protocol.IsStakeQuorum(confirmedStake, totalStake) && protocol.IsStakeQuorum(confirmedStake+undecidedStake, totalStake) {
			return fmt.Errorf("this firm has confirmed another result, which is final if firms %v have confirmed it too; "+
				"they must run finalize and send their files first, and if they have stopped taking part without a confirmation, name them with --absent", undecided)
		}
	}
	return nil
}

// mayStillConfirm reports whether the participant at index has not moved beyond the result with earlier deals. Late files
// of honest firms only add deals to a result.
func (t *Transcript) mayStillConfirm(index int, earlier, current []protocol.Hash) bool {
	return !slices.Contains(t.AbsentFirms, t.Ceremony.Participants[index].Firm) && !t.hasConfirmed(index, current) && !t.hasMessage(index, func(m *Message) bool {
		return m.Confirmation != nil && slices.ContainsFunc(m.Confirmation.Deals, func(deal protocol.Hash) bool { return !slices.Contains(earlier, deal) })
	})
}
