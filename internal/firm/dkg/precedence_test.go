package dkg

import (
	"fmt"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func (c *testCeremony) requireResult(event string, expected *Result, isFinal bool) {
	c.Helper()
	if actual := c.evaluateResult(); !slices.Equal(actual.Beacon.Commitments, expected.Beacon.Commitments) || actual.IsFinal != isFinal {
		c.Fatalf("after %s, the result has dealers %v and final %t, expected %v and %t", event, actual.Dealers, actual.IsFinal, expected.Dealers, isFinal)
	}
}

// Firms 4 to 6 have dealt and not confirmed. The late messages are a complaint about firm 5, and a second deal of firm 4.
func TestQuorumOfFirstConfirmationsKeepsItsResultAndIsNotFinal(t *testing.T) {
	c := newTestCeremony(t, 1)
	c.runDeals(c.listFirms()...)
	c.runReviewsAndAnswers(honestFirms...)
	first := c.evaluateResult()
	c.runConfirmations(0, 1, 2, 3) // 78%
	c.requireResult("the first confirmations", first, false)
	c.publish(c.parties[4].Sign(Message{Review: &Review{Complaints: []protocol.Hash{c.getDealHash(5)}}}))
	c.publishAlteredDeal(4, func(deal *Deal) { deal.Ciphertexts[0] = nil })
	c.requireResult("the late messages", first, false)

	committed := c.copyExchange()
	committed.runConfirmations(0, 1, 2)
	committed.requireResult("commits of 63% of stake", first, false)
	committed.runConfirmations(3)
	committed.requireResult("commits of 78% of stake", first, true)

	c.runConfirmations(5)
	c.requireResult("a first confirmation of every honest dealer but firm 6", first, false)
	c.runConfirmations(6)
	c.requireResult("a first confirmation of every honest dealer", first, true)
}

// Of 7 firms, 3 hold a third of stake, and 5 a quorum. The early result prevails unless a third of stake in its dealers, which
// are firms 0 to 5, has confirmed the late one first.
func TestSplitEndsWithTheResultThatMayBeFinalElsewhere(t *testing.T) {
	initialLate, initialEarly := startLateDeal(t, 7)
	lateResult, earlyResult := initialLate.evaluateResult(), initialEarly.evaluateResult()
	for _, test := range []struct {
		earlyFirms, lateFirms []int
		expected              *Result
	}{
		{[]int{0, 1}, []int{2, 3, 4, 5, 6}, lateResult},
		{[]int{0, 1, 2}, []int{3, 4, 5, 6}, lateResult},
		{[]int{0, 1, 2, 6}, []int{3, 4, 5}, lateResult},
		{[]int{0, 1, 2}, []int{4, 5, 6}, earlyResult},
		{[]int{0, 1, 2, 3}, []int{4, 5, 6}, earlyResult},
		{[]int{0, 1, 2, 3, 4}, []int{5, 6}, earlyResult},
	} {
		t.Run(fmt.Sprint(test.earlyFirms, test.lateFirms), func(t *testing.T) {
			c, early, firms := initialLate.copyExchange(), initialEarly.copyExchange(), slices.Concat(test.earlyFirms, test.lateFirms)
			c.TB, early.TB = t, t
			early.runConfirmations(test.earlyFirms...)
			c.runConfirmations(test.lateFirms...)
			c.receiveFiles(early)
			c.requireResult("the split", test.expected, false)
			c.runConfirmations(firms...)
			c.runConfirmations(firms...)
			c.requireResult("two more exchanges", test.expected, true)
			for _, firm := range firms {
				if c.hasConfirmed(firm, listHashes(earlyResult.deals), StageFirst) && c.hasConfirmed(firm, listHashes(lateResult.deals), StageFirst) {
					t.Errorf("firm %d has signed two first confirmations", firm)
				}
			}
		})
	}
}

// Only firm 2 has seen the deal of firm 0, so the exchange directory does not show that firm 0 is a dealer of its first result.
func TestFirmLeavesItsFirstResultOnceAQuorumHasAnother(t *testing.T) {
	c := newTestCeremonyWithStakes(t, 1, []uint64{25, 25, 25, 25})
	early := c.copyExchange()
	early.runDeals(0, 1, 2)
	early.runReviewsAndAnswers(0, 1, 2)
	c.publish(c.parties[2].BuildConfirmation(early.evaluateResult(), StageFirst))
	c.runDeals(1, 2, 3)
	c.runReviewsAndAnswers(c.listFirms()...)
	expected := c.evaluateResult()
	if refused := c.tryConfirmations(0, 1, 2, 3); !slices.Equal(refused, []int{2}) {
		t.Fatalf("firms %v refuse the second result before it has a quorum, expected firm 2", refused)
	}
	c.runConfirmations(1, 2, 3)
	c.requireResult("the commits", expected, true)
}

// Firms 1 to 6 of 10 confirm the early result, and 7 to 9 the late one. Firms 7 and 8 are dealers of the early one.
func TestAbsentFirmsReleaseFirstConfirmationsOnlyAtAThirdOfStake(t *testing.T) {
	c, early := startLateDeal(t, 10)
	lateResult, earlyResult := c.evaluateResult(), early.evaluateResult()
	early.runConfirmations(1, 2, 3, 4, 5, 6)
	c.runConfirmations(7, 8, 9)
	c.receiveFiles(early)
	c.AbsentFirms = []protocol.FirmID{0}
	c.requireResult("--absent 0", earlyResult, false)
	if _, err := c.parties[1].SelectStage(c.Transcript, lateResult); err == nil {
		t.Error("firm 1 leaves its first result, although absent firms and disagreeing dealers hold 30% of stake")
	}
	c.AbsentFirms = []protocol.FirmID{0, 1}
	c.requireResult("--absent 0,1", lateResult, false)
	c.runConfirmations(c.listFirms(0, 1)...)
	c.runConfirmations(c.listFirms(0, 1)...)
	c.requireResult("two more exchanges", lateResult, true)
}

// Firm 0 deals invalid shares to firm 3, which complains after the others have confirmed.
func TestProvenInvalidDealIsExcludedWithoutAbsentFirms(t *testing.T) {
	const dealer, victim = 0, 3
	c := newTestCeremonyWithStakes(t, 1, []uint64{25, 25, 25, 25})
	c.runDeals(c.listFirms(dealer)...)
	c.runReviewsAndAnswers(c.listFirms()...)
	expected := c.evaluateResult()
	opening := require.Value(c.parties[dealer].buildOpening(require.Value(c.parties[dealer].derivePolynomial()), victim))
	opening.Plaintext[scalarBytes-1] ^= 1
	c.publishAlteredDeal(dealer, func(deal *Deal) {
		deal.Ciphertexts[victim] = require.Value(c.Ceremony.encryptShares(dealer, c.parties[victim].Participant, opening))
	})
	c.runReviewsAndAnswers(c.listFirms(victim)...)
	c.runConfirmations(c.listFirms(victim)...)
	c.runReviewsAndAnswers(victim)
	if refused := c.tryConfirmations(c.listFirms(dealer)...); !slices.Equal(refused, []int{1, 2}) {
		t.Fatalf("before the dealer's answer, firms %v refuse the second result, expected firms 1 and 2", refused)
	}

	c.publish(c.parties[dealer].Sign(Message{Answer: &Answer{Openings: []Opening{*opening}}}))
	c.runConfirmations(c.listFirms(dealer)...)
	c.runConfirmations(c.listFirms(dealer)...)
	c.requireResult("the dealer's answer and two more exchanges", expected, true)
	c.requireUsableKey(c.evaluateResult())
}
