package dkg

import (
	"slices"
	"testing"
)

func TestLateFirmsDoNotChangeAFinalResult(t *testing.T) {
	const faultyFirm = 7
	c, lateFirms := newTestCeremonyWithStakes(t, 1, slices.Repeat([]uint64{10}, 10)), []int{8, 9}
	present := c.listFirms(lateFirms...)
	c.runDeals(c.listFirms(faultyFirm, 8, 9)...)
	c.publishAlteredDeal(faultyFirm, func(deal *Deal) {
		for _, victim := range lateFirms {
			deal.Ciphertexts[victim][40] ^= 1
		}
	})
	c.runReviewsAndAnswers(present...)
	c.runConfirmations(present...)
	first := c.evaluateResult()
	requireSameResult := func(event string) {
		t.Helper()
		if result := c.evaluateResult(); !result.IsFinal || !slices.Equal(result.Dealers, first.Dealers) {
			t.Fatalf("after %s, the result has dealers %v and final %t, expected a final result with dealers %v", event, result.Dealers, result.IsFinal, first.Dealers)
		}
	}
	requireSameResult("the confirmations")
	c.runReviewsAndAnswers(lateFirms...)
	requireSameResult("the late complaints")
	c.runDeals(lateFirms...)
	requireSameResult("the late deals")
}
