package consensus_test

import (
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
)

func TestCommitteeVoteHasNoCopyWhileTimersAreLate(t *testing.T) {
	for timerDelay, expectedCount := range map[time.Duration]int{time.Millisecond: 2, 10 * time.Millisecond: 1} {
		f := newVotingFixture(t, 9)
		tickLate := func() {
			f.now = f.core.GetDeadline() + timerDelay
			f.handle(consensus.Tick{})
		}
		for range 20 {
			tickLate()
		}
		f.applyBlock()
		f.wait(0)
		if _, seats := f.drawSeats(0, f.getCommitteeRole(0), 0); seats.Count == 0 {
			t.Fatal("validator 0 has no committee seat")
		}
		proposal := f.buildProposal(f.readClocks().Wall)
		f.receive(int(proposal.Priority.Proposer), proposal)
		f.hasNoSeats = false
		for attempt := 0; attempt < 20 && len(listSent[*consensus.CommitteeVote](f)) == 0; attempt++ {
			tickLate()
		}
		f.wait(50 * time.Millisecond)
		if count := len(listSent[*consensus.CommitteeVote](f)); count != expectedCount {
			t.Errorf("with timers %s late, the vote was sent %d times, expected %d", timerDelay, count, expectedCount)
		}
	}
}
