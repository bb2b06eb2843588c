package dkg

import (
	"encoding/json"
	"maps"
	"math/rand/v2"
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
	c.Merge(sender.Transcript)
}

// tryConfirmations returns the firms that refuse to confirm.
func (c *testCeremony) tryConfirmations(firms ...int) (refused []int) {
	for _, firm := range firms {
		result := c.evaluateResult()
		if stage, err := c.parties[firm].SelectStage(c.Transcript, result); err == nil {
			c.publish(c.parties[firm].BuildConfirmation(result, stage))
		} else {
			refused = append(refused, firm)
		}
	}
	return refused
}

// startLateDeal returns two exchange directories of firmCount equal firms, without confirmations. early lacks the deal of the last firm.
func startLateDeal(t *testing.T, firmCount int) (late, early *testCeremony) {
	late = newTestCeremonyWithStakes(t, 1, slices.Repeat([]uint64{10}, firmCount))
	late.runDeals(late.listFirms(firmCount - 1)...)
	late.runReviewsAndAnswers(late.listFirms(firmCount - 1)...)
	early = late.copyExchange()
	late.runDeals(firmCount - 1)
	late.runReviewsAndAnswers(late.listFirms()...)
	return late, early
}

// signEveryStage makes firm confirm result at every stage, as a faulty firm can.
func (c *testCeremony) signEveryStage(firm int, result *Result) {
	for _, stage := range allStages {
		c.publish(c.parties[firm].BuildConfirmation(result, stage))
	}
}

func TestDelayedConfirmationLeavesOneFinalResult(t *testing.T) {
	c, early := startLateDeal(t, 10)
	early.runConfirmations(1, 2, 3, 4, 5, 6)
	c.runConfirmations(7, 8, 9)
	second := c.evaluateResult()
	c.receiveFiles(early)
	for _, party := range c.parties[1:7] {
		if _, err := party.SelectStage(c.Transcript, second); err == nil {
			t.Errorf("firm %d confirms a second result", party.Firm)
		}
	}
	early.runConfirmations(0)
	first := early.evaluateResult()
	c.receiveFiles(early)
	c.runConfirmations(c.listFirms()...)
	if result := c.evaluateResult(); !result.IsFinal || !slices.Equal(result.Dealers, first.Dealers) {
		t.Errorf("the result has dealers %v and final %t, expected a final result with dealers %v", result.Dealers, result.IsFinal, first.Dealers)
	}
}

func TestEverySplitEndsWithAFinalResult(t *testing.T) {
	initialLate, initialEarly := startLateDeal(t, 7)
	for earlyCount := range 7 {
		for _, silentFirms := range [][]int{nil, {0}} {
			c, early, firms := initialLate.copyExchange(), initialEarly.copyExchange(), initialLate.listFirms(silentFirms...)
			early.runConfirmations(firms[:earlyCount]...)
			c.runConfirmations(firms[earlyCount:]...)
			c.receiveFiles(early)
			c.runConfirmations(firms...)
			c.runConfirmations(firms...)
			if !c.evaluateResult().IsFinal {
				t.Errorf("with %d firms on the first result and silent firms %v, no result is final", earlyCount, silentFirms)
			}
		}
	}
}

// Firm 0 confirms both results, and shows each directory one of them.
func TestFaultyFirmWithTwoConfirmationsLeavesOneFinalResult(t *testing.T) {
	c, early := startLateDeal(t, 10)
	early.runConfirmations(1, 2, 3, 4, 5, 6)
	c.runConfirmations(0, 7, 8, 9)
	c.receiveFiles(early)
	early.signEveryStage(0, early.evaluateResult())
	c.tryConfirmations(slices.Repeat(c.listFirms(), 2)...)
	if isFirstFinal, isSecondFinal := early.evaluateResult().IsFinal, c.evaluateResult().IsFinal; isFirstFinal || !isSecondFinal {
		t.Errorf("the results are final: %t and %t, expected only the second", isFirstFinal, isSecondFinal)
	}
}

// Firm 0 signs everything for both results, and each other firm gets a random part of the files before each finalize.
func TestNoDeliveryOrderGivesTwoFinalResults(t *testing.T) {
	late, early := startLateDeal(t, 4)
	results := []*Result{early.evaluateResult(), late.evaluateResult()}
	decidedCounts := make([]int, len(results))
	for seed := range uint64(100) {
		random, all := rand.New(rand.NewPCG(seed, 0)), late.copyExchange()
		for _, result := range results {
			all.signEveryStage(0, result)
		}
		for range 12 {
			firm, view := 1+random.IntN(3), early.copyExchange()
			if random.IntN(2) == 0 {
				view.receiveFiles(late)
			}
			for index, messages := range all.messages {
				for _, result := range results {
					for _, stage := range allStages {
						confirmation := Message{Ceremony: all.Ceremony.Hash, Firm: protocol.FirmID(index), Confirmation: &Confirmation{Deals: listHashes(result.deals), Stage: stage}}
						if message := messages[confirmation.Hash()]; (random.IntN(3) > 0 || index == firm) && message != nil {
							view.Add(message)
						}
					}
				}
			}
			if _, _, err := view.Evaluate(); err == nil {
				view.tryConfirmations(firm)
				all.receiveFiles(view)
			}
		}
		// A result that any part of the files decides is also decided by all of them.
		isDecided := []bool{all.isDecided(results[0].deals), all.isDecided(results[1].deals)}
		if index := slices.Index(isDecided, true); isDecided[0] && isDecided[1] {
			t.Fatalf("seed %d: both results are decided", seed)
		} else if index >= 0 {
			decidedCounts[index]++
		}
	}
	if slices.Contains(decidedCounts, 0) {
		t.Errorf("the results were decided in %v runs, expected each in some", decidedCounts)
	}
}

func TestStageIsSigned(t *testing.T) {
	_, c := startLateDeal(t, 4)
	message := require.Value(c.parties[0].BuildConfirmation(c.evaluateResult(), StageReplacement))
	for _, message.Confirmation.Stage = range []Stage{StageFirst, StageCommit, "message"} {
		if _, err := c.Ceremony.ParseMessage(require.Value(json.Marshal(message))); err == nil {
			t.Errorf("a replacement is accepted at stage %q", message.Confirmation.Stage)
		}
	}
}

func TestFirmCommitsToOneResult(t *testing.T) {
	c, early := startLateDeal(t, 4)
	c.publish(c.parties[1].BuildConfirmation(early.evaluateResult(), StageCommit))
	if refused := c.tryConfirmations(0, 2, 3, 1); !slices.Equal(refused, []int{1}) {
		t.Errorf("firms %v refuse the second result, expected firm 1", refused)
	}
}
