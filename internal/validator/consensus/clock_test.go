package consensus_test

import (
	"encoding/binary"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const haltMillis protocol.Time = 72 * 3600 * 1000

// newHaltedFixture has restarted with correct clocks, 72 hours after its head.
func newHaltedFixture(t *testing.T) *fixture {
	f := newFixture(t, 9)
	f.config.Head.Header.Timestamp = initialWall - haltMillis
	f.restart()
	f.applyBlock()
	f.applyBlock()
	f.takeActions()
	return f
}

func TestNewBlockAfterAHaltMustHaveARecentTimestamp(t *testing.T) {
	for age, isPrepared := range map[protocol.Time]bool{haltMillis - 1: false, 70_000: false, 50_000: true, 0: true} {
		f := newHaltedFixture(t)
		proposal := f.buildProposal(f.readClocks().Wall - age)
		f.addBatch(proposal)
		f.selectProposal(proposal, 0)
		expectSent[*consensus.PrepareVote](f, isPrepared, "for a block of age "+(time.Duration(age)*time.Millisecond).String())
	}
}

func TestOldBlockIsPreparedIfItIsLocked(t *testing.T) {
	f := newHaltedFixture(t)
	proposal := f.buildProposal(initialWall - haltMillis + 1)
	f.receive(1, f.buildTimeoutQuorum(0, f.buildLock(0, proposal.Priority.Block)))
	f.expectPrepareVote(proposal, "for the locked block")
}

// buildSetReply returns the reply of a peer whose set time and wall clock are lead ahead of the local wall clock.
func (f *fixture) buildSetReply(lead protocol.Time) *consensus.StatusReply {
	peerTime := f.readClocks().Wall + lead
	return &consensus.StatusReply{RoundPeriod: f.getRoundPeriod(), Time: peerTime, WallTime: peerTime, IsTimeSet: true}
}

// answerProbe gives the last status request the replies of the first peerCount peers, as buildSetReply does.
func (f *fixture) answerProbe(peerCount int, lead protocol.Time) {
	f.t.Helper()
	requests := listSent[*consensus.StatusRequest](f)
	if len(requests) == 0 {
		f.t.Fatal("no probe was sent")
	}
	for peer := 1; peer <= peerCount; peer++ {
		reply := f.buildSetReply(lead)
		reply.Nonce = requests[len(requests)-1].Nonce
		f.receive(peer, reply)
	}
}

func TestOnlyAQuorumOfPeersChangesASetClock(t *testing.T) {
	for _, lead := range []protocol.Time{-3_600_000, 3_600_000} {
		for peerCount, isPrepared := range map[int]bool{3: false, 6: false, 7: true} {
			f := newHaltedFixture(t)
			f.wait(10 * time.Second) // The interval of probes has passed.
			for range 5 {
				f.certifyProposal(f.buildProposal(f.readClocks().Wall + lead))
			}
			f.answerProbe(peerCount, lead)
			f.takeActions()
			f.selectProposal(f.buildProposal(f.readClocks().Wall+lead), 0)
			expectSent[*consensus.PrepareVote](f, isPrepared, "for a block with the time of those peers")
		}
	}
}

func TestLateRepliesDoNotSetAClockBack(t *testing.T) {
	const delay = 90 * time.Second
	f := newHaltedFixture(t)
	f.wait(10 * time.Second) // The interval of probes has passed.
	for range 5 {
		f.certifyProposal(f.buildProposal(f.readClocks().Wall - protocol.Time(delay.Milliseconds())))
	}
	f.now += delay
	f.answerProbe(8, -protocol.Time(delay.Milliseconds()))
	if lag := initialWall - f.core.GetStatus().ClockOrigin; lag > 2000 {
		t.Errorf("ClockOrigin is %d ms behind, expected at most 2000", lag)
	}
}

func TestOldBlockIsPreparedInThePeriodsThatNeedAnEmptyOne(t *testing.T) {
	f := newHaltedFixture(t)
	f.receive(1, f.buildTimeoutQuorum(7, nil))
	f.expectPrepareVote(f.buildProposal(initialWall-haltMillis+1), "for an empty block in period 8")
}

// certifyProposal delivers proposal, and applies its block.
func (f *fixture) certifyProposal(proposal *consensus.Proposal) {
	f.receive(int(proposal.Priority.Proposer), proposal)
	f.config.Head = &protocol.CertifiedBlock{Block: proposal.Body.Block}
	f.handle(consensus.BlockApplied{Block: f.config.Head})
	f.wait(100 * time.Millisecond)
}

func TestProposalsThatAreNotCertifiedDoNotMoveTheClockOffset(t *testing.T) {
	f := newVotingFixture(t, 9)
	for range 10 {
		certified := f.buildProposal(f.readClocks().Wall - 50)
		for firstID := int(certified.Priority.Proposer) + 1; firstID < 6; firstID++ {
			proposal := f.buildProposalFrom(firstID, f.readClocks().Wall+3_600_000)
			f.receive(int(proposal.Priority.Proposer), proposal)
		}
		f.certifyProposal(certified)
	}
	if offset := f.core.GetStatus().ClockOffset; offset != 0 {
		t.Errorf("ClockOffset is %v, expected 0", offset)
	}
}

// newUnsetFixture has restarted on a host without synchronization, and no peer has reported a time.
func newUnsetFixture(t *testing.T) *fixture {
	f := newFixture(t, 9)
	f.isUnsynchronized = true
	f.config.Head.Header.Timestamp = initialWall - haltMillis
	f.start()
	for peer := 1; peer < 9; peer++ {
		f.receive(peer, &consensus.StatusReply{Nonce: testNonce, RoundPeriod: f.getRoundPeriod()})
	}
	f.applyBlock()
	f.applyBlock()
	f.takeActions()
	return f
}

func (f *fixture) isClockSet() bool {
	f.takeActions()
	f.receive(8, &consensus.StatusRequest{IsReaction: true})
	return listSent[*consensus.StatusReply](f)[0].IsTimeSet
}

func (f *fixture) expectConflict(text string) {
	f.t.Helper()
	if conflict := f.core.GetStatus().ClockConflict; !strings.Contains(conflict, text) {
		f.t.Errorf("ClockConflict is %q, expected it to contain %q", conflict, text)
	}
}

func TestUnsetClockDatesNoBlockAndIsNotReported(t *testing.T) {
	f := newUnsetFixture(t)
	f.hasNoSeats = false
	for range 3 {
		f.applyBlock()
		f.wait(time.Second)
	}
	f.hasNoSeats = true
	f.applyBlock()
	f.selectProposal(f.buildProposal(f.readClocks().Wall), 0)
	f.receive(1, &consensus.StatusRequest{IsReaction: true})
	for peer := 1; peer < 9; peer++ {
		f.receive(peer, &consensus.StatusReply{WallTime: f.readClocks().Wall})
	}
	f.wait(10 * time.Second)
	expectSent[*consensus.PrepareVote](f, false, "with an unset clock")
	expectSent[*consensus.TimeoutVote](f, false, "with an unset clock")
	if f.hasBuildAction() {
		t.Error("a block is built with an unset clock")
	}
	if reply := listSent[*consensus.StatusReply](f)[0]; reply.Time != 0 || reply.IsTimeSet || reply.WallTime == 0 {
		t.Errorf("the reply is %+v, expected only WallTime", reply)
	}
	f.expectConflict("trust_clock")
	f.isUnsynchronized = false
	f.wait(500 * time.Millisecond)
	expectSent[*consensus.PrepareVote](f, true, "after the synchronization")
}

func TestUnsetClockTakesTheTimeOnWhichAThirdOfStakeAgrees(t *testing.T) {
	const lead protocol.Time = 600_000
	for _, test := range []struct {
		name       string
		peerLeads  []protocol.Time
		blockLead  protocol.Time
		isPrepared bool
	}{
		{"two peers", []protocol.Time{lead, lead}, lead, false},
		{"two peers and the local clock", []protocol.Time{0, 0}, 0, false},
		{"three peers", []protocol.Time{lead, lead, lead}, lead, true},
		{"the local time", []protocol.Time{lead, lead, lead}, 0, false},
		{"two earlier clocks", []protocol.Time{0, -lead, -lead}, -lead, false},
		{"two later clocks", []protocol.Time{0, 0, 0, lead, lead}, lead, false},
	} {
		f := newUnsetFixture(t)
		for index, peerLead := range test.peerLeads {
			f.receive(1+index, f.buildSetReply(peerLead))
		}
		f.wait(500 * time.Millisecond)
		f.selectProposal(f.buildProposal(f.readClocks().Wall+test.blockLead), 0)
		expectSent[*consensus.PrepareVote](f, test.isPrepared, "with "+test.name)
	}
}

// The two earlier peers may be faulty. Validators that copied them would let them set the next ones further back.
func TestFaultyStakeInTheCopiedThirdDoesNotShiftACorrectClock(t *testing.T) {
	f := newUnsetFixture(t)
	for index, lead := range []protocol.Time{-5000, -5000, 0} {
		f.receive(1+index, f.buildSetReply(lead))
	}
	if origin := f.core.GetStatus().ClockOrigin; !f.isClockSet() || origin != initialWall {
		t.Errorf("ClockOrigin is %d, expected a clock that is set to %d", origin, initialWall)
	}
}

// The host was suspended, so its monotonic clock has lost time. Its peers run an earlier release, and are no quorum without it.
func TestSetClockFollowsAJumpToTheTimeOfAThirdOfEarlierReleases(t *testing.T) {
	const jump protocol.Time = 75_000
	for peerCount, expected := range map[int]protocol.Time{2: initialWall, 3: initialWall + jump} {
		f := newVotingFixture(t, 9)
		f.wallOffset = jump
		f.replyFrom(1, 1+peerCount, consensus.StatusReply{})
		if origin := f.core.GetStatus().ClockOrigin; origin != expected {
			t.Errorf("ClockOrigin is %d with %d peers, expected %d", origin, peerCount, expected)
		}
	}
}

func TestLeadOfPeersExpires(t *testing.T) {
	f := newVotingFixture(t, 9)
	for peer := 1; peer <= 3; peer++ {
		f.receive(peer, f.buildSetReply(30_000))
	}
	f.now += 6 * time.Minute
	f.applyBlock()
	f.selectProposal(f.buildProposal(f.readClocks().Wall+30_000), 0)
	expectSent[*consensus.PrepareVote](f, false, "6 minutes after those peers' reports")
}

// Releases 0.4 and 0.5 report a wall clock as their time, although no peer has agreed with it.
func TestTimeOfEarlierReleasesIsCopiedOnlyFromAQuorum(t *testing.T) {
	for peerCount, isSet := range map[int]bool{3: false, 6: false, 7: true} {
		f := newUnsetFixture(t)
		f.wait(time.Second)
		nonce := listSent[*consensus.StatusRequest](f)[0].Nonce
		for peer := 1; peer <= peerCount; peer++ {
			f.receive(peer, &consensus.StatusReply{Nonce: nonce, Time: f.readClocks().Wall + 3_600_000})
		}
		if f.isClockSet() != isSet {
			t.Errorf("the clock is set: %t with %d peers, expected %t", !isSet, peerCount, isSet)
		}
	}
}

// Those releases decode one optional word after the lock, and 0.4 takes a positive one for a time that no wall clock can raise.
func TestWallTimeIsANegativeElapsedTimeToEarlierReleases(t *testing.T) {
	plain := consensus.EncodeMessage(&consensus.StatusReply{Time: initialWall})
	for _, isSet := range []bool{false, true} {
		encoded := consensus.EncodeMessage(&consensus.StatusReply{Time: initialWall, WallTime: initialWall, IsTimeSet: isSet})
		trailer, hasPrefix := strings.CutPrefix(string(encoded), string(plain))
		if !hasPrefix || len(trailer) != 8 || int64(binary.BigEndian.Uint64([]byte(trailer))) >= 0 {
			t.Errorf("the reply is %x, expected %x and a negative word", encoded, plain)
		}
	}
}

func TestWaitForTheWallClockGrowsWithItsDoubts(t *testing.T) {
	const hour protocol.Time = 3_600_000
	for name, test := range map[string]struct {
		halt             protocol.Time
		isUnsynchronized bool
		// The first agreeingCount peers have the local time, and the next otherCount are otherLead ahead. The rest report none.
		agreeingCount, otherCount int
		otherLead                 protocol.Time
		areOthersSynchronized     bool
		wait                      time.Duration
	}{
		"short halt":                               {0, false, 6, 0, 0, false, 0},
		"short halt, dispute":                      {0, false, 6, 2, hour, true, 0},
		"short halt, nothing synchronized":         {0, true, 8, 0, 0, false, consensus.Never},
		"short halt, a synchronized ninth":         {0, true, 7, 1, 0, true, 0},
		"short halt, clocks before the head":       {0, false, 3, 5, -hour, true, 0},
		"long halt":                                {haltMillis, false, 8, 0, 0, false, 0},
		"long halt, silent ninth":                  {haltMillis, false, 7, 0, 0, false, 5 * time.Second},
		"long halt, nothing synchronized":          {haltMillis, true, 8, 0, 0, false, consensus.Never},
		"long halt, only the dispute synchronized": {haltMillis, true, 7, 1, -hour, true, consensus.Never},
		"long halt, unsynchronized dispute":        {haltMillis, false, 7, 1, -hour, false, time.Minute},
		"long halt, synchronized dispute":          {haltMillis, false, 7, 1, -hour, true, 5 * time.Minute},
		"long halt, a clock before the head":       {haltMillis, false, 7, 1, -haltMillis - hour, true, 5 * time.Second},
		"long halt, a clock near the head":         {haltMillis, false, 7, 1, -haltMillis - 50_000, true, 5 * time.Minute},
		"long halt, needed clocks before the head": {haltMillis, false, 3, 5, -haltMillis - hour, true, consensus.Never},
		"two thirds against an earlier rest":       {haltMillis, false, 5, 3, -hour, false, consensus.Never},
		"two thirds against a later rest":          {0, false, 5, 3, hour, false, consensus.Never},
	} {
		f := newFixture(t, 9)
		f.isUnsynchronized, f.config.Head.Header.Timestamp = test.isUnsynchronized, initialWall-1-test.halt
		f.start()
		sendReplies := func() {
			for peer := 8; peer > 0; peer-- {
				reply := &consensus.StatusReply{Nonce: testNonce}
				if peer <= test.agreeingCount {
					reply.WallTime = f.readClocks().Wall
				} else if peer <= test.agreeingCount+test.otherCount {
					if reply.WallTime = f.readClocks().Wall + test.otherLead; test.areOthersSynchronized {
						reply.Time = reply.WallTime
					}
				}
				f.receive(peer, reply)
			}
		}
		wait := consensus.Never
		for elapsed := time.Duration(0); elapsed < 6*time.Minute && wait == consensus.Never; elapsed += time.Second {
			if sendReplies(); f.isClockSet() {
				wait = elapsed
			}
			f.wait(time.Second)
		}
		if wait != test.wait {
			t.Errorf("%s: the clock is set after %v, expected %v", name, wait, test.wait)
		}
	}
}

func TestConflictNamesTheClocksThatDiffer(t *testing.T) {
	f := newUnsetFixture(t)
	for peer, lead := range map[int]protocol.Time{1: 0, 2: 50_000, 3: -600_000, 4: 3_600_000} {
		f.receive(peer, &consensus.StatusReply{WallTime: f.readClocks().Wall + lead})
	}
	f.expectConflict("until the clocks of more than two thirds of stake agree")
	f.expectConflict("22.2% of stake differ from this validator's: validator 3 by -600 s, validator 4 by +3600 s.")
}

func TestDeclaredClockFarAheadOfTheHeadWaitsForAnEarlierTime(t *testing.T) {
	const lag protocol.Time = 3_600_000
	for _, hasDisagreement := range []bool{false, true} {
		f := newFixture(t, 9)
		f.config.Head.Header.Timestamp = initialWall - haltMillis
		f.start()
		f.replyFrom(1, 8, consensus.StatusReply{})
		f.applyBlock()
		f.applyBlock()
		f.selectProposal(f.buildProposal(f.readClocks().Wall), 0)
		f.wait(4 * time.Second)
		expectSent[*consensus.PrepareVote](f, false, "while a ninth of stake has reported no time")
		if hasDisagreement {
			f.receive(8, &consensus.StatusReply{RoundPeriod: f.getRoundPeriod(), Time: f.readClocks().Wall - lag})
		}
		f.wait(2 * time.Second)
		expectSent[*consensus.PrepareVote](f, !hasDisagreement, "after the start check")
	}
}
