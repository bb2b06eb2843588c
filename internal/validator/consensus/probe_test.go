package consensus_test

import (
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
)

func TestPromptRepliesShortenTimersThatLateRepliesStretched(t *testing.T) {
	f := newVotingFixture(t, 9)
	for period, roundTrip := range []time.Duration{19 * time.Second, 19 * time.Second, 50 * time.Millisecond} {
		f.takeActions()
		f.receive(1, f.buildTimeoutQuorum(uint32(period), nil))
		probe := listSent[*consensus.StatusRequest](f)[0]
		f.wait(roundTrip)
		for peer := 1; peer < len(f.keys); peer++ {
			f.receive(peer, &consensus.StatusReply{Nonce: probe.Nonce, RoundPeriod: f.getRoundPeriod(), Time: f.readClocks().Wall})
		}
	}
	f.takeActions()
	f.wait(5 * time.Second)
	expectSent[*consensus.TimeoutVote](f, true, "5 s after the prompt replies")
}
