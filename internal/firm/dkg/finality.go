package dkg

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// listProvablyFaultyFirms returns the firms whose own signed messages prove a fault. Delayed files can cause the other faults.
// Unlike a Finding, which names one fault of a firm's only deal, no later message takes a firm off this list.
func (t *Transcript) listProvablyFaultyFirms() (provablyFaulty []protocol.FirmID) {
	for index, participant := range t.Ceremony.Participants {
		if _, finding := t.getOnlyDeal(index); finding != nil && finding.Fault != FaultNoDeal {
			provablyFaulty = append(provablyFaulty, participant.Firm)
		}
		for hash, message := range t.messages[index] {
			if message.Deal == nil {
				continue
			}
			if deal, err := t.parseDeal(hash, message); err == nil {
				provablyFaulty = append(provablyFaulty, t.listFaultyDisputeParties(index, deal)...)
			}
		}
	}
	return provablyFaulty
}

// listFaultyDisputeParties returns the accuser or the dealer for each answer of the participant at index to a complaint about deal.
func (t *Transcript) listFaultyDisputeParties(index int, deal *sharing) (faultyParties []protocol.FirmID) {
	_, accusers := t.tallyReviews(deal.hash)
	for _, message := range t.messages[index] {
		if message.Answer == nil {
			continue
		}
		for _, accuser := range accusers {
			offset := slices.IndexFunc(message.Answer.Openings, func(opening Opening) bool { return opening.Accuser == accuser })
			switch {
			case offset < 0:
			case t.Ceremony.isValidOpening(deal, &message.Answer.Openings[offset]):
				faultyParties = append(faultyParties, accuser)
			default:
				faultyParties = append(faultyParties, deal.dealer)
			}
		}
	}
	return faultyParties
}

// hasConfirmed reports whether the participant at index has confirmed deals at one of stages.
func (t *Transcript) hasConfirmed(index int, deals []protocol.Hash, stages ...Stage) bool {
	return t.hasMessage(index, func(m *Message) bool {
		return m.Confirmation != nil && slices.Contains(stages, m.Confirmation.Stage) && slices.Equal(m.Confirmation.Deals, deals)
	})
}

// hasConfirmedOther reports whether the participant at index has confirmed another result than deals at one of stages.
func (t *Transcript) hasConfirmedOther(index int, deals []protocol.Hash, stages ...Stage) bool {
	return t.hasMessage(index, func(m *Message) bool {
		return m.Confirmation != nil && slices.Contains(stages, m.Confirmation.Stage) && !slices.Equal(m.Confirmation.Deals, deals)
	})
}

func (t *Transcript) sumConfirmedStake(deals []protocol.Hash, stages ...Stage) (stake uint64) {
	for index, participant := range t.Ceremony.Participants {
		if t.hasConfirmed(index, deals, stages...) {
			stake += participant.Stake
		}
	}
	return stake
}

func (t *Transcript) hasQuorum(deals []protocol.Hash, stages ...Stage) bool {
	return protocol.IsStakeQuorum(t.sumConfirmedStake(deals, stages...), t.Ceremony.TotalStake)
}

func (t *Transcript) hasAccepted(index int, deal protocol.Hash) bool {
	return t.hasMessage(index, func(m *Message) bool { return m.Review != nil && slices.Contains(m.Review.Accepted, deal) })
}

// hasVerifiedShares reports whether the participant at index has stated that its shares of all deals are valid.
func (t *Transcript) hasVerifiedShares(index int, deals []protocol.Hash) bool {
	if t.hasConfirmed(index, deals, StageFirst, StageReplacement) {
		return true
	}
	return !slices.ContainsFunc(deals, func(deal protocol.Hash) bool { return !t.hasAccepted(index, deal) })
}

// isAbsent reports whether the participant at index is declared absent, or has none of deals. No later
// message changes that, so a firm that comes late cannot make a final result unusable.
func (t *Transcript) isAbsent(index int, deals []*sharing) bool {
	firm := t.Ceremony.Participants[index].Firm
	return slices.Contains(t.AbsentFirms, firm) || !slices.ContainsFunc(deals, func(deal *sharing) bool { return deal.dealer == firm })
}

// assessShareHolders reports whether the firms that have verified their shares of deals keep the threshold
// without any set of them that could be faulty. Absent firms and provably faulty ones use up part of the third of
// stake that may be faulty. Confirmations alone are not enough: half of their stake may be faulty, and the
// threshold is half of all shares.
func (t *Transcript) assessShareHolders(deals []*sharing) (unverified []protocol.FirmID, isUsable bool) {
	hashes, provablyFaulty := listHashes(deals), t.listProvablyFaultyFirms()
	unverified = []protocol.FirmID{}
	var holderStakes []uint64
	var holderShareCounts []int
	var faultyStake uint64
	spareShareCount := -t.Ceremony.Allocation.Threshold
	for index, participant := range t.Ceremony.Participants {
		switch {
		case slices.Contains(provablyFaulty, participant.Firm) || t.isAbsent(index, deals):
			faultyStake += participant.Stake
		case t.hasVerifiedShares(index, hashes):
			shareCount := len(t.Ceremony.ListShareIndexes(participant.Firm))
			holderStakes, holderShareCounts = append(holderStakes, participant.Stake), append(holderShareCounts, shareCount)
			spareShareCount += shareCount
		default:
			unverified = append(unverified, participant.Firm)
		}
	}
	if spareShareCount < 0 {
		return unverified, false
	}
	blockingStake := computeMinimumStake(holderStakes, holderShareCounts, spareShareCount+1)
	return unverified, 3*(faultyStake+blockingStake) >= t.Ceremony.TotalStake
}

// listConfirmedResults returns each list of deals that at least a third of stake has confirmed, so at least one
// honest firm. The most committed stake comes first, and then the most confirmed stake.
func (t *Transcript) listConfirmedResults() (results [][]protocol.Hash) {
	for _, messages := range t.messages {
		for _, message := range messages {
			if message.Confirmation == nil {
				continue
			}
			deals := message.Confirmation.Deals
			isKnown := slices.ContainsFunc(results, func(known []protocol.Hash) bool { return slices.Equal(known, deals) })
			if !isKnown && 3*t.sumConfirmedStake(deals, allStages...) >= t.Ceremony.TotalStake {
				results = append(results, deals)
			}
		}
	}
	slices.SortFunc(results, func(a, b []protocol.Hash) int {
		return cmp.Or(cmp.Compare(t.sumConfirmedStake(b, StageCommit), t.sumConfirmedStake(a, StageCommit)),
			cmp.Compare(t.sumConfirmedStake(b, allStages...), t.sumConfirmedStake(a, allStages...)),
			slices.CompareFunc(a, b, func(a, b protocol.Hash) int { return bytes.Compare(a[:], b[:]) }))
	})
	return results
}

// findConfirmedDeals returns the deals that the confirmations select, or nil. In order of precedence, those are decided, have
// a quorum, or bind the firms that confirmed them first. A late complaint that its dealer has not refuted voids the
// confirmations, unless they are a quorum and the key is usable regardless.
func (t *Transcript) findConfirmedDeals() ([]*sharing, error) {
	var decided, confirmed, binding [][]*sharing
	for _, hashes := range t.listConfirmedResults() {
		deals, err := t.resolveDeals(hashes)
		if !t.hasQuorum(hashes, allStages...) {
			if err == nil && !slices.ContainsFunc(deals, t.isDisputed) && t.checkAbandoned(hashes) != nil {
				binding = append(binding, deals)
			}
			continue
		}
		if err != nil {
			return nil, err
		}
		if _, isUsable := t.assessShareHolders(deals); t.hasQuorum(hashes, StageCommit) || isUsable && t.isDecided(deals) {
			decided = append(decided, deals)
		} else if isUsable || !slices.ContainsFunc(deals, t.isDisputed) {
			confirmed = append(confirmed, deals)
		}
	}
	if len(decided) > 1 {
		return nil, errors.New("more than two thirds of stake confirmed each of two different results; start a new ceremony")
	}
	if candidates := slices.Concat(decided, confirmed, binding); len(candidates) > 0 {
		return candidates[0], nil
	}
	return nil, nil
}

func (t *Transcript) isDisputed(deal *sharing) bool {
	index, _ := t.Ceremony.findParticipant(deal.dealer)
	return t.checkReviews(index, deal, new([]Finding)) != nil
}

func (t *Transcript) resolveDeals(hashes []protocol.Hash) (deals []*sharing, _ error) {
	for _, hash := range hashes {
		index := slices.IndexFunc(t.messages, func(messages map[protocol.Hash]*Message) bool {
			return messages[hash] != nil && messages[hash].Deal != nil
		})
		if index < 0 {
			return nil, fmt.Errorf("the confirmed result includes deal %s, whose file is missing", hash)
		}
		deal, err := t.parseDeal(hash, t.messages[index][hash])
		if err != nil {
			return nil, fmt.Errorf("confirmed deal %s: %w", hash, err)
		}
		deals = append(deals, deal)
	}
	return deals, nil
}
