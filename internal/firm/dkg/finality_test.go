package dkg

import (
	"fmt"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func (c *testCeremony) listFirms(excluded ...int) (firms []int) {
	for firm := range c.parties {
		if !slices.Contains(excluded, firm) {
			firms = append(firms, firm)
		}
	}
	return firms
}

func (c *testCeremony) evaluateResult() *Result {
	c.Helper()
	result, _, err := c.Evaluate()
	require.NoError(c, err)
	return result
}

func (c *testCeremony) runConfirmations(firms ...int) {
	result := c.evaluateResult()
	for _, firm := range firms {
		stage, err := c.parties[firm].SelectStage(c.Transcript, result)
		require.NoError(c, err)
		c.publish(c.parties[firm].BuildConfirmation(result, stage))
	}
}

// Firm 0 deals invalid shares to the victims, and its deal reaches them only after the others have confirmed.
func TestLateInvalidDealGivesNoFinalResultUntilItIsExcluded(t *testing.T) {
	for _, test := range []struct {
		stakes  []uint64
		victims []int
	}{
		{[]uint64{25, 20, 18, 15, 12, 9, 1}, []int{1, 4}},
		{[]uint64{25, 25, 25, 25}, []int{3}},
		{slices.Repeat([]uint64{10}, 10), []int{7, 8, 9}},
	} {
		for _, hasEarlyReview := range []bool{true, false} {
			t.Run(fmt.Sprint(test, hasEarlyReview), func(t *testing.T) {
				c := newTestCeremonyWithStakes(t, 1, test.stakes)
				c.runDeals(c.listFirms(0)...)
				if hasEarlyReview {
					c.runReviewsAndAnswers(test.victims...)
				}
				c.publishAlteredDeal(0, func(deal *Deal) {
					for _, victim := range test.victims {
						deal.Ciphertexts[victim][40] ^= 1
					}
				})
				c.runReviewsAndAnswers(c.listFirms(test.victims...)...)
				c.runConfirmations(c.listFirms(test.victims...)...)
				if result := c.evaluateResult(); result.IsFinal {
					t.Fatalf("the result with dealers %v is final, although firms %v have no valid shares", result.Dealers, test.victims)
				}

				c.runReviewsAndAnswers(test.victims...)
				// The victims may be lying about a result that is final for firm 0.
				if refused := c.tryConfirmations(c.listFirms(0)...); !slices.Equal(refused, c.listFirms(append(test.victims, 0)...)) {
					t.Fatalf("firms %v refuse a second result, expected those of the first", refused)
				}
				c.AbsentFirms = []protocol.FirmID{0}
				c.runConfirmations(c.listFirms(0)...)
				c.runConfirmations(c.listFirms(0)...)
				result := c.evaluateResult()
				if !result.IsFinal || result.Dealers[0] == 0 {
					t.Fatalf("result has dealers %v and final %t, expected a final result without firm 0", result.Dealers, result.IsFinal)
				}
				c.requireUsableKey(result)
			})
		}
	}
}

func TestAbsentStakeUnderAThirdDoesNotBlockFinality(t *testing.T) {
	for _, hasDealt := range []bool{false, true} {
		c := newTestCeremonyWithStakes(t, 1, slices.Repeat([]uint64{10}, 10))
		present := c.listFirms(7, 8, 9)
		if c.runDeals(present...); hasDealt {
			c.runDeals(7, 8, 9)
		}
		c.runReviewsAndAnswers(present...)
		c.runConfirmations(present...)
		// A firm that has dealt may be waiting for a withheld deal, so only the user can declare it absent.
		if result := c.evaluateResult(); result.IsFinal == hasDealt {
			t.Fatalf("dealt %t: final is %t, with unverified firms %v", hasDealt, result.IsFinal, result.Unverified)
		}
		if c.AbsentFirms = []protocol.FirmID{7, 8, 9}; !c.evaluateResult().IsFinal {
			t.Fatalf("dealt %t: the result is not final, although the other firms are declared absent", hasDealt)
		}
	}
}
