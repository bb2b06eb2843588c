package dkg

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// copyExchange returns the ceremony as another exchange directory has it from now on.
func (c *testCeremony) copyExchange() *testCeremony {
	copied := &testCeremony{TB: c.TB, Transcript: NewTranscript(c.Ceremony), parties: c.parties}
	copied.receiveFiles(c)
	return copied
}

func (c *testCeremony) receiveFiles(sender *testCeremony) {
	maps.Copy(c.parsedDeals, sender.parsedDeals)
	for index, messages := range sender.messages {
		maps.Copy(c.messages[index], messages)
	}
}

// tryConfirmations returns the firms that refuse to confirm.
func (c *testCeremony) tryConfirmations(firms ...int) (refused []int) {
	for _, firm := range firms {
		if result := c.evaluateResult(); c.parties[firm].CheckConfirmation(c.Transcript, result) == nil {
			c.publish(c.parties[firm].BuildConfirmation(result))
		} else {
			refused = append(refused, firm)
		}
	}
	return refused
}

// startLateDeal has firms 1 to 6 of 10 confirm a result without firm 9, whose deal then arrives. early is an exchange
// directory without that deal.
func startLateDeal(t *testing.T) (c, early *testCeremony) {
	c = newTestCeremonyWithStakes(t, 1, slices.Repeat([]uint64{10}, 10))
	c.runDeals(c.listFirms(9)...)
	c.runReviewsAndAnswers(c.listFirms(9)...)
	c.runConfirmations(1, 2, 3, 4, 5, 6)
	early = c.copyExchange()
	c.runDeals(9)
	c.runReviewsAndAnswers(c.listFirms(0)...)
	return c, early
}

func TestDelayedConfirmationLeavesOneFinalResult(t *testing.T) {
	c, early := startLateDeal(t)
	early.runConfirmations(0)
	first := early.evaluateResult()
	c.runConfirmations(7, 8, 9)
	if refused := c.tryConfirmations(1, 2, 3, 4, 5, 6); !first.IsFinal || len(refused) != 6 || c.evaluateResult().IsFinal {
		t.Fatalf("the first result is final: %t, and firms %v refuse a second one; expected true and firms 1 to 6", first.IsFinal, refused)
	}
	c.receiveFiles(early)
	c.runConfirmations(c.listFirms()...)
	if result := c.evaluateResult(); !result.IsFinal || !slices.Equal(result.Dealers, first.Dealers) {
		t.Errorf("the result has dealers %v and final %t, expected a final result with dealers %v", result.Dealers, result.IsFinal, first.Dealers)
	}
}

func TestFirmsConfirmAgainOnceTheirFirstResultCannotBecomeFinal(t *testing.T) {
	for _, isAbsent := range []bool{false, true} {
		c, _ := startLateDeal(t)
		if c.runConfirmations(7, 8, 9); isAbsent {
			c.AbsentFirms = []protocol.FirmID{0}
		} else {
			c.runConfirmations(0)
		}
		c.runConfirmations(1, 2, 3, 4, 5, 6)
		if result := c.evaluateResult(); !result.IsFinal || len(result.Dealers) != 10 {
			t.Errorf("isAbsent=%t: the result has dealers %v and final %t, expected a final result with 10", isAbsent, result.Dealers, result.IsFinal)
		}
	}
}

// Firm 0 confirms both results, and shows each directory one confirmation.
func TestCheaterWithTwoConfirmationsLeavesOneFinalResult(t *testing.T) {
	c, early := startLateDeal(t)
	early.runConfirmations(0)
	c.runConfirmations(0, 7, 8, 9)
	c.tryConfirmations(1, 2, 3, 4, 5, 6)
	var violation error
	if early.evaluateResult().IsFinal && c.evaluateResult().IsFinal {
		violation = errors.New("two exchange directories have different final results")
	}
	require.ExpectFailure(t, "consensus-two-final-beacon-keys", violation)
}
