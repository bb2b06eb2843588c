package consensus_test

import (
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// reportRestart makes peers 7 and 8 silent, and delivers the restart request of peer 1.
func (f *fixture) reportRestart() {
	f.handle(consensus.PeersSilent{Peers: []protocol.ValidatorID{7, 8}})
	f.receive(1, &consensus.StatusRequest{Nonce: consensus.Nonce{2}})
}

func TestRestartOfANeededValidatorEndsOnlyItsFencedPeriods(t *testing.T) {
	f := newVotingFixture(t, 9)
	f.reportRestart()
	for period := range uint32(3) {
		expectSent[*consensus.TimeoutVote](f, period < 2, "at the start of a period")
		f.takeActions()
		f.receive(1, f.buildTimeoutQuorum(period, nil))
	}
	for _, isFenced := range []bool{true, false} {
		f.takeActions()
		f.applyBlock()
		expectSent[*consensus.TimeoutVote](f, isFenced, "at the start of a later round")
	}
}

func TestRestartOfAValidatorThatNoQuorumNeedsEndsNoPeriod(t *testing.T) {
	f := newVotingFixture(t, 9)
	f.handle(consensus.PeersSilent{Peers: []protocol.ValidatorID{7, 8}})
	f.receive(8, &consensus.Request{RoundPeriod: f.getRoundPeriod()})
	f.receive(1, &consensus.StatusRequest{Nonce: consensus.Nonce{2}})
	f.wait(time.Second)
	expectSent[*consensus.TimeoutVote](f, false, "after a silent peer has returned")
}

func TestRestartOfANeededValidatorEndsALatePeriodAtItsTimer(t *testing.T) {
	f := newVotingFixture(t, 9)
	f.receive(1, f.buildTimeoutQuorum(62, nil))
	f.reportRestart() // This one uses up the peer's suspension.
	f.wait(20 * time.Second)
	f.reportRestart()
	f.takeActions()
	f.receive(1, f.buildTimeoutQuorum(63, nil))
	f.wait(time.Second)
	expectSent[*consensus.TimeoutVote](f, false, "1 s into period 64")
	f.wait(3 * time.Second)
	expectSent[*consensus.TimeoutVote](f, true, "4 s into period 64")
}
