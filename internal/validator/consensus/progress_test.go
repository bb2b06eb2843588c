package consensus_test

import (
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/simulation"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const firstEmptyPeriod = 8

func (f *fixture) buildTimeoutVote(id int, lock *consensus.PrepareQuorum) *consensus.TimeoutVote {
	vote := &consensus.TimeoutVote{RoundPeriod: f.getRoundPeriod(), LockRank: lock.GetRank(), Validator: protocol.ValidatorID(id), Lock: lock}
	vote.Signature = f.keys[id].SignVote(vote.Digest(f.config.Network))
	return vote
}

// addBatch makes the block of proposal nonempty.
func (f *fixture) addBatch(proposal *consensus.Proposal) {
	block, priority, network := &proposal.Body.Block, &proposal.Priority, f.config.Network
	block.Manifest = protocol.Manifest{priority.Block}
	block.Header.ManifestHash = block.Manifest.Hash(network)
	priority.Block = block.Header.Hash(network)
	priority.Signature = f.keys[priority.Proposer].Sign(priority.Digest(network))
}

// prepareBlocks makes the core prepare a new block in each of count periods, and returns the blocks.
func (f *fixture) prepareBlocks(count uint32) (proposals []*consensus.Proposal) {
	for period := range count {
		proposal := f.buildProposal(initialWall)
		if period < firstEmptyPeriod {
			f.addBatch(proposal)
		}
		f.takeActions()
		f.selectProposal(proposal, 0)
		expectSent[*consensus.PrepareVote](f, true, "for a new block")
		f.receive(1, f.buildTimeoutQuorum(period, nil))
		proposals = append(proposals, proposal)
	}
	return proposals
}

func (f *fixture) restart() {
	f.start()
	f.replyFrom(1, len(f.keys), consensus.StatusReply{})
}

func (f *fixture) isBodyServed(block protocol.Hash) bool {
	f.now += time.Second // renews the response budget
	f.takeActions()
	f.receive(2, &consensus.Request{RoundPeriod: f.getRoundPeriod(), Block: block, NeedsBody: true})
	return len(listSent[*consensus.Body](f)) > 0
}

// Validators 1 and 2 have negated keys, and validator 3 signs wrongly, so that bisection verifies them singly.
func TestVotesOfCancellingKeysSpoilNoQuorum(t *testing.T) {
	const validatorCount = 13
	scenario := simulation.NewScenario(1, validatorCount, simulation.Links{})
	scenario.Stakes[0], scenario.HasRelatedKeys = slices.Repeat([]uint64{1}, validatorCount), true
	scenario.SetBehavior(simulation.Stall, 1, 2)
	for _, scenario.UsesRealCryptography = range []bool{false, true} {
		keys, err := simulation.NewModel(&scenario)
		if err != nil {
			t.Fatal(err)
		}
		for _, order := range [][]int{{1, 2, 3}, {1, 3, 2}, {3, 1, 2}, {1, 4, 5, 6, 7, 2}} {
			collector, receiver := newVotingFixtureWithKeys(t, keys), newVotingFixtureWithKeys(t, keys)
			for id := 4; id < validatorCount; id++ {
				order = append(order, id)
			}
			block := protocol.Hash{1}
			for _, id := range order {
				vote := collector.buildPrepareVote(id, block)
				if id == 3 {
					vote.Signature = keys[id].SignVote(block)
				}
				collector.receive(id, vote)
			}
			lock := listSent[*consensus.PrepareQuorum](collector)[0]

			collector = newVotingFixtureWithKeys(t, keys)
			for _, id := range order {
				vote := collector.buildTimeoutVote(id, nil)
				if id == 3 {
					vote.Signature = keys[id].SignVote(block)
				} else if id > 3 {
					vote = collector.buildTimeoutVote(id, lock)
				}
				if vote.Period == 0 {
					collector.receive(id, vote)
				}
			}
			for _, quorum := range listSent[*consensus.TimeoutQuorum](collector) {
				receiver.receive(4, quorum)
			}
			if status := receiver.core.GetStatus(); status.Period != 1 || status.Counters.InvalidMessages > 0 {
				t.Errorf("order %v: the receiver is in period %d after %d invalid messages, expected 1 and 0", order, status.Period, status.Counters.InvalidMessages)
			}
		}
	}
}

func TestBlocksWithBatchesAreRetainedForTheWholeRound(t *testing.T) {
	f := newVotingFixture(t, 9)
	proposals := f.prepareBlocks(2 * firstEmptyPeriod)
	f.restart()
	for period, proposal := range proposals {
		isExpected := period < firstEmptyPeriod || period == len(proposals)-1
		if isServed := f.isBodyServed(proposal.Priority.Block); isServed != isExpected {
			t.Errorf("serving the block of period %d is %t, expected %t", period, isServed, isExpected)
		}
	}
}

func TestRecordStopsGrowingWithThePeriod(t *testing.T) {
	measureRecord := func(periodCount uint32) int {
		f := newVotingFixture(t, 9)
		f.prepareBlocks(periodCount)
		return len(f.config.Record)
	}
	if early, late := measureRecord(firstEmptyPeriod+1), measureRecord(300); late > early {
		t.Errorf("the record has %d bytes after 300 periods, expected at most %d", late, early)
	}
}

func TestNewBlockOfLatePeriodMustBeEmpty(t *testing.T) {
	for _, period := range []uint32{firstEmptyPeriod - 1, firstEmptyPeriod} {
		f := newVotingFixture(t, 9)
		f.receive(1, f.buildTimeoutQuorum(period-1, nil))
		proposal := f.buildProposal(initialWall)
		f.addBatch(proposal)
		f.selectProposal(proposal, 0)
		expectSent[*consensus.PrepareVote](f, period < firstEmptyPeriod, "for a block with a batch")
	}
}

func TestLaterPeriodsHalveTheManifest(t *testing.T) {
	for period, expected := range []int{100, 100, 100, 50, 25, 13, 7, 4, 0, 0} {
		if actual := len(consensus.BuildBlock{Period: uint32(period)}.LimitManifest(make(protocol.Manifest, 100))); actual != expected {
			t.Errorf("period %d lists %d of 100 batches, expected %d", period, actual, expected)
		}
	}
}

func TestLateQuorumBecomesLockOnlyWithItsBody(t *testing.T) {
	f := newVotingFixture(t, 9)
	proposal := f.prepareBlocks(20)[10]
	lock := f.buildLock(10, proposal.Priority.Block)
	quorum := f.buildTimeoutQuorum(20, lock)
	f.takeActions()
	f.pairingCount = 0
	for range 5 {
		f.receive(1, quorum)
		f.receive(1, f.buildTimeoutVote(1, lock))
	}
	if status := f.core.GetStatus(); status.Period != 20 || status.Counters.InvalidMessages > 0 || f.pairingCount != 1 {
		t.Errorf("period is %d after %d invalid messages and %d pairings, expected 20, 0 and 1", status.Period, status.Counters.InvalidMessages, f.pairingCount)
	}
	if !slices.ContainsFunc(listSent[*consensus.Request](f), func(request *consensus.Request) bool { return request.Block == lock.Block }) {
		t.Error("the body was not requested")
	}
	f.wait(time.Minute)
	if rank := listSent[*consensus.TimeoutVote](f)[0].LockRank; rank != 0 {
		t.Errorf("the timeout reports lock rank %d without the body, expected 0", rank)
	}
	f.receive(1, &consensus.Body{Block: proposal.Body.Block})
	f.restart()
	if rank := listSent[*consensus.TimeoutVote](f)[0].LockRank; rank != lock.GetRank() || !f.isBodyServed(lock.Block) {
		t.Errorf("the timeout reports lock rank %d after a restart, expected %d and a served body", rank, lock.GetRank())
	}
}

func TestTimeoutIsSignedAgainWhenTheLockRises(t *testing.T) {
	f := newVotingFixture(t, 9)
	f.receive(1, f.buildTimeoutQuorum(1, nil))
	f.wait(time.Minute)
	f.takeActions()
	f.receive(1, f.buildLock(0, protocol.Hash{1}))
	if votes := listSent[*consensus.TimeoutVote](f); len(votes) == 0 || votes[0].LockRank != 1 {
		t.Errorf("timeouts are %+v, expected one with lock rank 1", votes)
	}
}

func TestTimeoutQuorumFormsAfterMoreLockRanksThanItHolds(t *testing.T) {
	const validatorCount, period = 2 * consensus.MaxTimeoutAggregates, 100
	f := newVotingFixture(t, validatorCount)
	proposal := f.buildProposal(initialWall)
	f.receive(1, &consensus.Body{Block: proposal.Body.Block, Lock: f.buildLock(0, proposal.Priority.Block)})
	f.receive(1, f.buildTimeoutQuorum(period-1, nil))
	var lock *consensus.PrepareQuorum
	for id := 1; id < validatorCount; id++ {
		lock = f.buildLock(uint32(id), proposal.Priority.Block)
		f.receive(id, f.buildTimeoutVote(id, lock))
	}
	if actual := f.getRoundPeriod().Period; actual != period {
		t.Fatalf("period is %d with a lock rank for each validator, expected %d", actual, period)
	}
	for id := 1; id < validatorCount/2; id++ {
		f.receive(id, f.buildTimeoutVote(id, lock))
	}
	if actual := f.getRoundPeriod().Period; actual != period+1 {
		t.Errorf("period is %d after the repeated timeouts, expected %d", actual, period+1)
	}
}

// Faulty stake chooses which validators know a quorum or a seed, so no fixed set of recipients is enough.
func TestStalledValidatorReachesEveryPeer(t *testing.T) {
	const validatorCount = 40
	for _, kind := range []consensus.Kind{consensus.KindTimeoutVote, consensus.KindSeedShares} {
		f := newVotingFixture(t, validatorCount)
		for kind == consensus.KindSeedShares && f.config.Head.Header.Height < f.config.Parameters.GetSeedHeight(0) {
			f.applyBlock()
		}
		f.wait(10 * time.Minute)
		recipients := make(map[protocol.ValidatorID]bool)
		for _, action := range f.actions {
			if send, isSend := action.(consensus.Send); isSend && send.Message.Kind() == kind {
				for _, id := range send.To {
					recipients[id] = true
				}
			}
		}
		if len(recipients) != validatorCount-1 {
			t.Errorf("a %v reached %d peers, expected %d", kind, len(recipients), validatorCount-1)
		}
	}
}

func TestOnlyOneThirdOfStakeWidensTheClockRule(t *testing.T) {
	for _, test := range []struct {
		leadingCount int
		lead         protocol.Time
		isPrepared   bool
	}{{2, 10_000, false}, {3, 10_000, true}, {8, 61_000, false}} {
		f := newVotingFixture(t, 9)
		for id := 1; id <= test.leadingCount; id++ {
			f.receive(id, &consensus.StatusReply{Time: initialWall + test.lead})
		}
		f.applyBlock()
		f.selectProposal(f.buildProposal(initialWall+test.lead), 0)
		expectSent[*consensus.PrepareVote](f, test.isPrepared, "for a timestamp by the clock of leading peers")
	}
}

func TestRecordIsSavedAfterDecisionDiscardsCommitteeQuorum(t *testing.T) {
	f := newVotingFixture(t, 9)
	proposal := f.buildProposal(initialWall)
	block, roundPeriod := proposal.Priority.Block, f.getRoundPeriod()
	f.receive(1, f.buildTimeoutQuorum(0, f.buildLock(0, block)))
	again := f.buildProposal(initialWall)
	again.Priority.Block, again.Body = block, proposal.Body
	again.Priority.Signature = f.keys[again.Priority.Proposer].Sign(again.Priority.Digest(f.config.Network))
	f.defersSaves = true
	f.selectProposal(again, 0)
	f.receive(1, f.buildLock(1, block)) // The commit vote waits for the record of the prepare vote.
	quorum := f.signQuorum(f.config.Network.DigestCommit(roundPeriod.Round, 0, block), 1, 9)
	f.receive(1, &consensus.CommitQuorum{BlockQuorum: consensus.BlockQuorum{RoundPeriod: roundPeriod, Block: block, Quorum: quorum}})
	f.takeActions()
	f.handle(consensus.RecordSaved{})
	if !slices.ContainsFunc(f.actions, func(action consensus.Action) bool {
		save, isSave := action.(consensus.SaveRecord)
		return isSave && len(save.Retained) == 1
	}) {
		t.Error("no record with the prepared block was saved")
	}
}
