package consensus_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const lastTick = 4

// buildTickQuorum aggregates the votes of the validators from 1 to end-1.
func (f *fixture) buildTickQuorum(roundPeriod consensus.RoundPeriod, number uint8, end int) *consensus.TickQuorum {
	digest := f.config.Network.DigestTick(roundPeriod.Round, roundPeriod.Period, number)
	return &consensus.TickQuorum{RoundPeriod: roundPeriod, Number: number, Quorum: f.signQuorum(digest, 1, end)}
}

func (f *fixture) buildTickVote(id int, number uint8) *consensus.TickVote {
	vote := &consensus.TickVote{RoundPeriod: f.getRoundPeriod(), Number: number, Validator: protocol.ValidatorID(id)}
	vote.Signature = f.keys[id].SignVote(vote.Digest(f.config.Network))
	return vote
}

// newTickFixture returns a voting fixture whose peers complete no tick.
func newTickFixture(t *testing.T) *fixture {
	f := newVotingFixture(t, 9)
	f.withholdsTicks = true
	return f
}

func newVersion4TickFixture(t *testing.T) *fixture {
	f := newFixture(t, 9)
	f.config.GetVersion, f.withholdsTicks = func(uint64) protocol.Version { return protocol.Version4 }, true
	f.restart()
	f.applyBlock()
	f.applyBlock()
	return f
}

// newLongPeriodFixture returns a voting fixture whose head needed the extension of longPeriod.
func newLongPeriodFixture(t *testing.T, longPeriod uint32) *fixture {
	f := newVotingFixture(t, 9)
	f.receive(1, f.buildTimeoutQuorum(longPeriod-2, nil))
	f.wait(20 * time.Second)
	f.receive(1, f.buildTimeoutQuorum(longPeriod-1, nil))
	f.wait(6 * time.Second)
	f.config.Head.Certificate.CommitPeriod = longPeriod
	f.applyBlock()
	f.config.Head.Certificate.CommitPeriod = 0
	f.takeActions()
	return f
}

func TestTimeoutVoteNeedsAValidQuorumOfTheLastTick(t *testing.T) {
	f := newTickFixture(t)
	roundPeriod := f.getRoundPeriod()
	f.receive(1, f.buildTickQuorum(roundPeriod, lastTick-1, 9))
	f.receive(2, f.buildTickQuorum(roundPeriod, lastTick, 7))
	f.receive(3, f.buildTickQuorum(consensus.RoundPeriod{Round: roundPeriod.Round - 1}, lastTick, 9))
	f.wait(10 * time.Minute)
	expectSent[*consensus.TimeoutVote](f, false, "without a quorum of the period's last tick")
	f.receive(1, f.buildTickQuorum(roundPeriod, lastTick, 9))
	expectSent[*consensus.TimeoutVote](f, true, "on the quorum of the last tick")
}

func TestTicksOfPeersDoNotShortenTheTimer(t *testing.T) {
	f := newTickFixture(t)
	f.receive(1, f.buildTickQuorum(f.getRoundPeriod(), lastTick, 9))
	f.wait(time.Second)
	expectSent[*consensus.TimeoutVote](f, false, "1 s into a period")
}

func TestTimelyRoundSendsNoTick(t *testing.T) {
	f := newTickFixture(t)
	proposal := f.buildProposal(initialWall)
	f.selectProposal(proposal, 0)
	f.wait(900 * time.Millisecond)
	f.receive(1, f.buildLock(0, proposal.Priority.Block))
	f.wait(900 * time.Millisecond)
	expectSent[*consensus.TickVote](f, false, "while each quorum takes under 1 s")
}

func TestTickWaitsForAnOutstandingWrite(t *testing.T) {
	f := newTickFixture(t)
	f.defersSaves = true
	f.selectProposal(f.buildProposal(initialWall), 0)
	f.wait(time.Minute)
	expectSent[*consensus.TickVote](f, false, "before the prepare vote is durable")
	f.handle(consensus.RecordSaved{})
	f.wait(2 * time.Second)
	expectSent[*consensus.TickVote](f, true, "after the write")
}

// Faulty stake can complete the ticks without this validator.
func TestSlowWriteOfAPrepareVoteKeepsTheCommitVotePossible(t *testing.T) {
	f := newTickFixture(t)
	f.defersSaves = true
	proposal := f.buildProposal(initialWall)
	f.selectProposal(proposal, 0)
	f.receive(1, f.buildTickQuorum(f.getRoundPeriod(), lastTick, 9))
	f.wait(30 * time.Second)
	f.defersSaves = false
	f.handle(consensus.RecordSaved{})
	f.receive(1, f.buildLock(0, proposal.Priority.Block))
	expectSent[*consensus.CommitVote](f, true, "on a prepare quorum that follows the write")
}

func TestRoundOfVersion4DoublesAnInheritedWaitThatWasTooShort(t *testing.T) {
	f := newVersion4TickFixture(t)
	for _, commitPeriod := range []uint32{3, 1} {
		f.receive(1, f.buildTimeoutQuorum(commitPeriod-1, nil))
		f.wait(6 * time.Second)
		f.config.Head.Certificate.CommitPeriod = commitPeriod
		f.applyBlock()
	}
	f.takeActions()
	f.wait(28 * time.Second)
	expectSent[*consensus.TimeoutVote](f, false, "28 s into a round whose parent failed period 0 with a wait of 14 s")
}

func TestTickWaitsForAValidationAsLongAsEarlierOnesTook(t *testing.T) {
	f := newTickFixture(t)
	f.defersValidations = true
	for range 2 {
		proposal := f.buildProposal(f.readClocks().Wall)
		f.selectProposal(proposal, 0)
		f.wait(5 * time.Second)
		f.handle(consensus.BlockValidated{Hash: proposal.Priority.Block})
		f.applyBlock()
	}
	f.takeActions()
	f.selectProposal(f.buildProposal(f.readClocks().Wall), 0)
	f.wait(14 * time.Second)
	expectSent[*consensus.TickVote](f, false, "14 s into a validation, after two of 5 s")
	f.wait(2 * time.Second)
	expectSent[*consensus.TickVote](f, true, "16 s into it")
}

func TestCollectorAggregatesOnlyValidTicks(t *testing.T) {
	f := newTickFixture(t)
	forged := f.buildTickVote(1, 2)
	forged.Number = 1
	f.receive(1, forged)
	for _, number := range []uint8{0, lastTick + 1} {
		f.receive(2, f.buildTickVote(2, number))
	}
	for id := 2; id < 8; id++ {
		f.receive(id, f.buildTickVote(id, 1))
		f.receive(id, f.buildTickVote(id, 1))
	}
	expectSent[*consensus.TickQuorum](f, false, "for 6 valid votes of 9")
	f.receive(8, f.buildTickVote(8, 1))
	expectSent[*consensus.TickQuorum](f, true, "for 7 valid votes of 9")
}

func TestResentTicksSpreadAQuorum(t *testing.T) {
	f := newTickFixture(t)
	ahead, behind := f.buildTickVote(1, 2), f.buildTickVote(2, 1)
	ahead.IsResend, ahead.Previous, behind.IsResend = true, f.buildTickQuorum(f.getRoundPeriod(), 1, 9), true
	f.receive(1, ahead)
	f.receive(2, behind)
	expectSent[*consensus.TickQuorum](f, true, "to a peer that resends a completed tick")
	f.wait(10 * time.Second)
	if votes := listSent[*consensus.TickVote](f); len(votes) < 2 || votes[0].Number != 2 || votes[len(votes)-1].Previous == nil {
		t.Errorf("tick votes are %+v, expected one for tick 2, and a resend with the quorum of tick 1", votes)
	}
}

func TestOutageEndsTheWaitForTicks(t *testing.T) {
	f := newTickFixture(t)
	f.wait(8 * time.Second)
	f.handle(consensus.QuorumSilent{})
	expectSent[*consensus.TimeoutVote](f, true, "8 s into a period with an outage")
	f.applyBlock()
	f.takeActions()
	f.wait(8 * time.Second)
	expectSent[*consensus.TimeoutVote](f, false, "8 s into the next round")
}

// Validators of the previous release send no ticks.
func TestPeriodsOfVersion4EndWithoutTicks(t *testing.T) {
	f := newVersion4TickFixture(t)
	for period, tickWait := range []time.Duration{0, time.Second, 3 * time.Second, 7 * time.Second} {
		f.takeActions()
		f.wait(tickWait + 2*time.Second)
		expectSent[*consensus.TimeoutVote](f, false, "before the end of the wait for ticks")
		f.wait(2500 * time.Millisecond)
		expectSent[*consensus.TimeoutVote](f, true, fmt.Sprint("after the wait for ticks in period ", period))
		f.receive(1, f.buildTimeoutQuorum(uint32(period), nil))
	}
}

func TestRoundOfVersion4InheritsOnlyAWaitForTicksThatItsParentNeeded(t *testing.T) {
	for parentDuration, isInherited := range map[time.Duration]bool{time.Second: false, 6 * time.Second: true} {
		f := newVersion4TickFixture(t)
		f.receive(1, f.buildTimeoutQuorum(2, nil))
		f.wait(parentDuration)
		f.config.Head.Certificate.CommitPeriod = 3
		f.applyBlock()
		f.takeActions()
		f.wait(12 * time.Second)
		expectSent[*consensus.TimeoutVote](f, !isInherited, fmt.Sprint("12 s after a period of ", parentDuration))
	}
}

func TestReturnSuspendsLongPeriodsForItsShareOfTheTime(t *testing.T) {
	const returnInterval = 9 * 15 * time.Second // for 1/9 of stake
	f := newVotingFixture(t, 9)
	for index, test := range []struct {
		delay       time.Duration
		isSuspended bool
	}{{20 * time.Second, true}, {returnInterval / 2, false}, {returnInterval / 2, true}} {
		longPeriod := uint32(128 * (index + 1))
		f.receive(1, f.buildTimeoutQuorum(longPeriod-2, nil))
		f.wait(test.delay)
		f.receive(1, f.buildTimeoutQuorum(longPeriod-1, nil))
		f.takeActions()
		f.wait(8 * time.Second)
		expectSent[*consensus.TimeoutVote](f, false, "8 s into a long period")
		f.receive(1, &consensus.StatusRequest{})
		expectSent[*consensus.TimeoutVote](f, test.isSuspended, "after a return")
	}
}

// Faulty proposers deliver the batches of earlier periods late, and withhold those of the present one.
func TestLateBatchesDoNotDelayLaterTicks(t *testing.T) {
	f := newTickFixture(t)
	f.defersValidations = true
	var hashes []protocol.Hash
	for period := range uint32(3) {
		proposal := f.buildProposal(f.readClocks().Wall)
		f.selectProposal(proposal, 0)
		if hashes = append(hashes, proposal.Priority.Block); period == 2 {
			f.handle(consensus.BlockValidated{Hash: proposal.Priority.Block})
		}
		f.wait(5 * time.Second)
		f.receive(1, f.buildTimeoutQuorum(period, nil))
	}
	for _, hash := range hashes[:2] {
		f.handle(consensus.BlockValidated{Hash: hash})
	}
	f.takeActions()
	f.selectProposal(f.buildProposal(f.readClocks().Wall), 0)
	f.wait(2 * time.Second)
	expectSent[*consensus.TickVote](f, true, "2 s into a validation, after two that a prompt one overtook")
}

func TestRoundInheritsOnlyAnExtensionThatItsParentNeeded(t *testing.T) {
	f := newLongPeriodFixture(t, 16)
	for range 2 {
		f.wait(14 * time.Second)
		expectSent[*consensus.TimeoutVote](f, false, "14 s after a block that needed an extension")
		f.applyBlock()
	}
	f.applyBlock()
	f.wait(6 * time.Second)
	expectSent[*consensus.TimeoutVote](f, true, "6 s after a block that needed none")
}

func TestReturnSuspendsAnInheritedExtensionForItsShareOfTheTime(t *testing.T) {
	for returnCount, isSuspended := range map[int]bool{1: true, 2: false} {
		f := newLongPeriodFixture(t, 128)
		f.receive(1, &consensus.StatusRequest{})
		if returnCount == 2 {
			f.wait(16 * time.Second)
			f.receive(1, f.buildTimeoutQuorum(0, nil))
			f.takeActions()
			f.receive(1, &consensus.StatusRequest{})
		}
		f.wait(8 * time.Second)
		expectSent[*consensus.TimeoutVote](f, isSuspended, fmt.Sprint("8 s after return ", returnCount))
	}
}

// listFirstTargets returns the recipients of the first Send of a T.
func listFirstTargets[T consensus.Message](f *fixture) []protocol.ValidatorID {
	for _, action := range f.actions {
		if send, isSend := action.(consensus.Send); isSend {
			if _, isMatch := send.Message.(T); isMatch {
				return send.To
			}
		}
	}
	f.t.Fatalf("no %T was sent", *new(T))
	return nil
}

func TestCollectorsOfANewVoteDoNotDependOnEarlierResends(t *testing.T) {
	listTargets := func(resendDuration time.Duration) (tickTargets, timeoutTargets []protocol.ValidatorID) {
		const validatorCount = 300 // The collectors then fill several windows.
		f := newVotingFixture(t, validatorCount)
		f.withholdsTicks = true
		f.selectProposal(f.buildProposal(f.readClocks().Wall), 0)
		f.wait(resendDuration)
		f.takeActions()
		f.receive(1, f.buildTickQuorum(f.getRoundPeriod(), 1, validatorCount))
		f.receive(1, f.buildTickQuorum(f.getRoundPeriod(), lastTick, validatorCount))
		return listFirstTargets[*consensus.TickVote](f), listFirstTargets[*consensus.TimeoutVote](f)
	}
	earlyTick, earlyTimeout := listTargets(3 * time.Second)
	lateTick, lateTimeout := listTargets(10 * time.Second)
	if !slices.Equal(earlyTick, lateTick) || !slices.Equal(earlyTimeout, lateTimeout) {
		t.Errorf("a tick and a timeout go to %v and %v after 3 s, and to %v and %v after 10 s", earlyTick, earlyTimeout, lateTick, lateTimeout)
	}
}
