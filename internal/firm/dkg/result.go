package dkg

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

// Fault is the stable code of a Finding.
type Fault string

// Faults. All but the last two exclude the firm's deal; none takes away the firm's own shares.
const (
	FaultNoDeal              Fault = "no_deal"
	FaultEquivocation        Fault = "equivocation"
	FaultInvalidDeal         Fault = "invalid_deal"
	FaultUnreviewedDeal      Fault = "unreviewed_deal"
	FaultUnansweredComplaint Fault = "unanswered_complaint"
	FaultInvalidShares       Fault = "invalid_shares"
	FaultFalseComplaint      Fault = "false_complaint"
	FaultNoReview            Fault = "no_review"
)

// Finding names a firm that was absent from a step or faulty in it.
type Finding struct {
	Firm   protocol.FirmID `json:"firm"`
	Name   string          `json:"name"`
	Fault  Fault           `json:"fault"`
	Detail string          `json:"detail"`
}

func (t *Transcript) newFinding(index int, fault Fault, format string, arguments ...any) *Finding {
	participant := &t.Ceremony.Participants[index]
	return &Finding{Firm: participant.Firm, Name: participant.Name, Fault: fault, Detail: fmt.Sprintf(format, arguments...)}
}

// Result is the key that a transcript determines.
type Result struct {
	Beacon protocol.BeaconKey
	// Dealers are the firms whose deals make up the key.
	Dealers []protocol.FirmID
	// Confirmers are the firms that confirmed this result, and DisagreeingFirms those that confirmed only others.
	Confirmers, DisagreeingFirms []protocol.FirmID
	ConfirmedStake               uint64
	// Unverified are the firms that have neither accepted every deal nor confirmed, and are not known to
	// be absent or faulty. They may lack valid shares.
	Unverified []protocol.FirmID
	// IsPrepared is set once more than two thirds of stake has confirmed, and the key stays usable without
	// the Unverified firms, whichever firms are faulty.
	IsPrepared bool
	// Uncommitted are the firms without a confirmation of this result at StageCommit.
	Uncommitted []protocol.FirmID
	// IsFinal is set once the result is prepared, and no other can be final in any transcript.
	IsFinal bool

	deals []*sharing
}

// Evaluate returns the findings so far, and the result. It fails, with the findings, until deals of
// more than two thirds of stake qualify.
func (t *Transcript) Evaluate() (*Result, []Finding, error) {
	deals, findings := t.qualifyDeals()
	confirmed, err := t.findConfirmedDeals()
	if err != nil {
		return nil, findings, err
	}
	if confirmed != nil {
		deals = confirmed
	}
	result, err := t.combineDeals(deals)
	return result, findings, err
}

func (t *Transcript) qualifyDeals() (deals []*sharing, findings []Finding) {
	findings = []Finding{}
	for index := range t.Ceremony.Participants {
		deal, exclusion := t.getOnlyDeal(index)
		if exclusion == nil {
			exclusion = t.checkReviews(index, deal, &findings)
		}
		if exclusion == nil {
			deals = append(deals, deal)
		} else {
			findings = append(findings, *exclusion)
		}
		if !t.hasMessage(index, func(m *Message) bool { return m.Review != nil }) {
			findings = append(findings, *t.newFinding(index, FaultNoReview, "published no review"))
		}
	}
	slices.SortStableFunc(findings, func(a, b Finding) int { return cmp.Compare(a.Firm, b.Firm) })
	return deals, findings
}

// checkReviews returns the reason to exclude deal, if any, and appends its false accusers to findings.
func (t *Transcript) checkReviews(index int, deal *sharing, findings *[]Finding) (exclusion *Finding) {
	reviewedStake, accusers := t.tallyReviews(deal.hash)
	for _, accuser := range accusers {
		isAnswered := false
		isRefuted := t.hasMessage(index, func(m *Message) bool {
			if m.Answer == nil {
				return false
			}
			offset := slices.IndexFunc(m.Answer.Openings, func(opening Opening) bool { return opening.Accuser == accuser })
			isAnswered = isAnswered || offset >= 0
			return offset >= 0 && t.Ceremony.isValidOpening(deal, &m.Answer.Openings[offset])
		})
		switch {
		case isRefuted:
			accuserIndex, _ := t.Ceremony.findParticipant(accuser)
			*findings = append(*findings, *t.newFinding(accuserIndex, FaultFalseComplaint, "complained about valid shares from firm %d", deal.dealer))
		case isAnswered:
			exclusion = t.newFinding(index, FaultInvalidShares, "dealt invalid shares to firm %d", accuser)
		case exclusion == nil:
			exclusion = t.newFinding(index, FaultUnansweredComplaint, "did not answer the complaint of firm %d", accuser)
		}
	}
	if exclusion == nil && !protocol.IsStakeQuorum(reviewedStake, t.Ceremony.TotalStake) {
		return t.newFinding(index, FaultUnreviewedDeal, "has a deal that only stake %d of %d has reviewed", reviewedStake, t.Ceremony.TotalStake)
	}
	return exclusion
}

func (t *Transcript) combineDeals(deals []*sharing) (_ *Result, err error) {
	ceremony := t.Ceremony
	result := &Result{deals: deals, Confirmers: []protocol.FirmID{}, DisagreeingFirms: []protocol.FirmID{}}
	stakes := make(map[protocol.FirmID]uint64)
	hashes := listHashes(deals)
	var dealtStake uint64
	for index, participant := range ceremony.Participants {
		stakes[participant.Firm] = participant.Stake
		if slices.ContainsFunc(deals, func(deal *sharing) bool { return deal.dealer == participant.Firm }) {
			result.Dealers = append(result.Dealers, participant.Firm)
			dealtStake += participant.Stake
		}
		if !t.hasConfirmed(index, hashes, StageCommit) {
			result.Uncommitted = append(result.Uncommitted, participant.Firm)
		}
		if t.hasConfirmed(index, hashes, allStages...) {
			result.Confirmers = append(result.Confirmers, participant.Firm)
			result.ConfirmedStake += participant.Stake
		} else if t.hasConfirmedOther(index, hashes, allStages...) {
			result.DisagreeingFirms = append(result.DisagreeingFirms, participant.Firm)
		}
	}
	if !protocol.IsStakeQuorum(dealtStake, ceremony.TotalStake) {
		return nil, fmt.Errorf("the qualified deals come from stake %d of %d, expected more than two thirds", dealtStake, ceremony.TotalStake)
	}
	var isUsable bool
	result.Unverified, isUsable = t.assessShareHolders(deals)
	result.IsPrepared = isUsable && protocol.IsStakeQuorum(result.ConfirmedStake, ceremony.TotalStake)
	result.IsFinal = result.IsPrepared && t.isDecided(deals)
	result.Beacon.ShareFirms = ceremony.Allocation.ShareFirms
	if result.Beacon.Commitments, err = sumCommitments(deals); err != nil {
		return nil, err
	}
	if err := cmp.Or(verify.CheckBeaconKey(&result.Beacon), verify.CheckBeaconBounds(&result.Beacon, stakes)); err != nil {
		return nil, err
	}
	return result, nil
}

func listHashes(deals []*sharing) []protocol.Hash {
	hashes := make([]protocol.Hash, len(deals))
	for index, deal := range deals {
		hashes[index] = deal.hash
	}
	return hashes
}
