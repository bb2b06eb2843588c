package consensus_test

import (
	"bytes"
	"math"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestMalformedTimeoutQuorumIsRejectedBeforeAnyPairing(t *testing.T) {
	const period = 40
	f := newVotingFixture(t, 40)
	var oneForEachRank []consensus.TimeoutAggregate
	for rank := range consensus.MaxTimeoutAggregates + 1 {
		oneForEachRank = append(oneForEachRank, f.buildAggregate(period, uint32(rank), rank, rank+1))
	}
	proposal := f.buildProposal(initialWall)
	f.receive(1, proposal)
	lock := f.buildLock(period, proposal.Priority.Block)
	roundPeriod := lock.RoundPeriod
	for name, quorum := range map[string]*consensus.TimeoutQuorum{
		"overlapping signers": {Lock: lock, Aggregates: []consensus.TimeoutAggregate{f.buildAggregate(period, 0, 1, 30), f.buildAggregate(period, 1, 29, 40)}},
		"repeated lock rank":  {Aggregates: []consensus.TimeoutAggregate{f.buildAggregate(period, 0, 1, 20), f.buildAggregate(period, 0, 20, 40)}},
		"too many aggregates": {Lock: lock, Aggregates: oneForEachRank},
		"empty aggregate":     {Lock: lock, Aggregates: []consensus.TimeoutAggregate{f.buildAggregate(period, 0, 1, 40), {LockRank: 1}}},
		"missing lock":        {Aggregates: []consensus.TimeoutAggregate{f.buildAggregate(period, 1, 1, 40)}},
		"insufficient stake":  {Aggregates: []consensus.TimeoutAggregate{f.buildAggregate(period, 0, 1, 27)}},
	} {
		f := newVotingFixture(t, 40)
		quorum.RoundPeriod, f.pairingCount = roundPeriod, 0
		f.receive(1, quorum)
		if f.getRoundPeriod().Period != 0 || f.pairingCount != 0 {
			t.Errorf("%s: period is %d after %d pairings, expected 0 and 0", name, f.getRoundPeriod().Period, f.pairingCount)
		}
	}
	f.receive(1, &consensus.TimeoutQuorum{RoundPeriod: roundPeriod, Lock: lock, Aggregates: oneForEachRank[:consensus.MaxTimeoutAggregates]})
	if actual := f.getRoundPeriod().Period; actual != period+1 {
		t.Errorf("period is %d after a valid quorum, expected %d", actual, period+1)
	}
}

func TestCommitteeMemberCountsOnce(t *testing.T) {
	f := newVotingFixture(t, 9)
	proposal := f.buildProposal(initialWall)
	f.receive(1, proposal)
	vote := f.buildCommitteeVotes(proposal, 0)[0]
	for range 60 {
		f.receive(int(vote.Validator), vote)
	}
	priority := proposal.Priority
	f.receive(2, &consensus.CommitteeQuorum{
		Round: priority.Round, Parent: priority.Parent, Block: priority.Block,
		Quorum: protocol.CommitteeQuorum{Votes: slices.Repeat([]protocol.CommitteeSignature{vote.CommitteeSignature}, 60)},
	})
	expectSent[*consensus.PrepareVote](f, false, "on one member's repeated vote")
}

func TestResentInvalidVotesCostBoundedPairings(t *testing.T) {
	const validatorCount, faultyCount = 100, 32
	f := newVotingFixture(t, validatorCount)
	block := protocol.Hash{1}
	f.pairingCount = 0
	for id := faultyCount + 1; id < validatorCount; id++ {
		vote := f.buildPrepareVote(id, block)
		f.receive(id, vote)
		// An invalid copy must not replace the stored vote.
		replacement := *vote
		replacement.Signature[0]++
		f.receive(id, &replacement)
		for faulty := 1; faulty <= faultyCount; faulty++ {
			invalid := f.buildPrepareVote(faulty, block)
			invalid.Signature[1] += byte(id)
			invalid.IsResend = true
			f.receive(faulty, invalid)
		}
	}
	quorums := listSent[*consensus.PrepareQuorum](f)
	if len(quorums) != 1 || !f.keys[0].VerifyAggregate(f.config.Network.DigestPrepareOnParent(quorums[0].Round, 0, f.getHeadHash(), block), &quorums[0].Quorum) {
		t.Fatalf("%d quorums were sent, expected one valid quorum", len(quorums))
	}
	if f.pairingCount > 2*validatorCount {
		t.Errorf("pairing count is %d, expected at most %d", f.pairingCount, 2*validatorCount)
	}
}

func TestValidVotesCostOnePairing(t *testing.T) {
	f := newVotingFixture(t, 100)
	f.pairingCount = 0
	for id := 1; id < 100; id++ {
		f.receive(id, f.buildPrepareVote(id, protocol.Hash{1}))
	}
	f.receive(1, f.buildLock(0, protocol.Hash{1}))
	if count := len(listSent[*consensus.PrepareQuorum](f)); count != 1 || f.pairingCount != 1 {
		t.Errorf("%d quorums cost %d pairings, expected 1 and 1", count, f.pairingCount)
	}
}

func TestForgedCopyDoesNotDisplaceGenuineVote(t *testing.T) {
	f := newVotingFixture(t, 9)
	proposal := f.buildProposal(initialWall)
	forgedPriority := proposal.Priority
	forgedPriority.Signature[0]++
	f.receive(int(forgedPriority.Proposer), &forgedPriority)
	f.receive(int(forgedPriority.Proposer), proposal)
	for _, vote := range f.buildCommitteeVotes(proposal, 0) {
		forged := *vote
		forged.Signature[0]++
		f.receive(int(vote.Validator), &forged)
		f.receive(20+int(vote.Validator), &forged)
		f.receive(int(vote.Validator), vote)
	}
	expectSent[*consensus.PrepareVote](f, true, "on genuine committee votes after forged copies")
	for id := 1; id < 9; id++ {
		vote := f.buildPrepareVote(id, proposal.Priority.Block)
		forged := *vote
		forged.Signature[0]++
		f.receive(40+id, &forged)
		f.receive(id, vote)
	}
	expectSent[*consensus.PrepareQuorum](f, true, "on genuine prepare votes after forged copies")
}

func TestGenuineVoteDoesNotValidateCopyWithOtherSigner(t *testing.T) {
	f := newVotingFixture(t, 9)
	proposal := f.buildProposal(initialWall)
	f.receive(1, proposal)
	committeeVote, prepareVote := f.buildCommitteeVotes(proposal, 0)[0], f.buildPrepareVote(1, proposal.Priority.Block)
	for id := 1; id < 9; id++ {
		committeeCopy, prepareCopy := *committeeVote, *prepareVote
		committeeCopy.Validator, prepareCopy.Validator = protocol.ValidatorID(id), protocol.ValidatorID(id)
		f.receive(id, &committeeCopy)
		f.receive(id, &prepareCopy)
	}
	expectSent[*consensus.PrepareVote](f, false, "on copies of one committee vote")
	expectSent[*consensus.PrepareQuorum](f, false, "on copies of one prepare vote")
}

func measureHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestMillionDistinctRoundPeriodsUseBoundedMemory(t *testing.T) {
	f := newVotingFixture(t, 9)
	round := f.getRoundPeriod().Round
	heapBefore := measureHeap()
	for index := range uint64(1_000_000) {
		roundPeriod := consensus.RoundPeriod{
			Round:  [...]uint64{round, round + 1, round + index, math.MaxUint64 - index/16}[index%4],
			Period: [...]uint32{uint32(index), math.MaxUint32 - uint32(index/16), 1}[index%3],
		}
		fields := consensus.BlockVote{RoundPeriod: roundPeriod, Validator: 1}
		var message consensus.Message
		switch index % 5 {
		case 0:
			message = &consensus.PrepareVote{BlockVote: fields}
		case 1:
			message = &consensus.CommitVote{BlockVote: fields}
		case 2:
			message = &consensus.TimeoutVote{RoundPeriod: roundPeriod, Validator: 1}
		case 3:
			message = &consensus.Request{RoundPeriod: roundPeriod, NeedsBody: true}
		case 4:
			vote := &consensus.CommitteeVote{Priority: consensus.Priority{RoundPeriod: roundPeriod}, Step: uint8(index / 7 % 4)}
			vote.Validator, message = 1, vote
		}
		f.core.Handle(f.readClocks(), consensus.MessageReceived{From: 1, Message: message, Size: 100})
	}
	if growth := measureHeap() - heapBefore; growth > 1<<20 {
		t.Errorf("the heap grew by %d bytes, expected at most 1 MiB", growth)
	}
	f.selectProposal(f.buildProposal(initialWall), math.MaxUint8)
	f.wait(time.Minute)
	f.applyBlock()
	f.selectProposal(f.buildProposal(initialWall), 0)
	expectSent[*consensus.PrepareVote](f, true, "after the flood")
}

// FuzzMessage checks that each message has one encoding in its format, and that a voting core survives any message.
func FuzzMessage(f *testing.F) {
	source := newVotingFixture(f, 4)
	proposal := source.buildProposal(initialWall)
	hash, roundPeriod := proposal.Priority.Block, source.getRoundPeriod()
	lock, prepare, committeeVote := source.buildLock(0, hash), source.buildPrepareVote(1, hash), source.buildCommitteeVotes(proposal, 0)[0]
	timeout := source.buildTimeoutQuorum(0, lock)
	for _, message := range []consensus.Message{
		&proposal.Priority, proposal, &consensus.Body{Block: proposal.Body.Block, Timeout: timeout, Lock: lock}, committeeVote,
		&consensus.CommitteeQuorum{Round: roundPeriod.Round, Parent: proposal.Priority.Parent, Quorum: protocol.CommitteeQuorum{Votes: []protocol.CommitteeSignature{committeeVote.CommitteeSignature}}},
		prepare, lock, &consensus.CommitVote{BlockVote: prepare.BlockVote}, &consensus.CommitQuorum{BlockQuorum: lock.BlockQuorum},
		&consensus.TimeoutVote{RoundPeriod: roundPeriod, Validator: 1, LockRank: 1, Lock: lock}, timeout,
		&consensus.Request{RoundPeriod: roundPeriod, Block: hash, NeedsBody: true}, &consensus.StatusRequest{},
		&consensus.StatusReply{Timeout: timeout, Lock: lock}, &consensus.Evidence{First: prepare, Second: source.buildPrepareVote(1, protocol.Hash{})},
		&consensus.SeedShares{Signatures: make([]protocol.BLSSignature, 2)}, &consensus.Seed{}, &consensus.StatusReply{ElapsedTime: 1},
		&consensus.StatusReply{WallTime: 1}, &consensus.StatusReply{Time: 2, WallTime: 1, IsTimeSet: true},
		source.buildTickQuorum(roundPeriod, 1, 4), source.buildTickVote(1, 1), &consensus.TickVote{RoundPeriod: roundPeriod, Validator: 1, Previous: source.buildTickQuorum(roundPeriod, 1, 4)},
	} {
		f.Add(consensus.EncodeMessage(message))
		f.Add(consensus.EncodeMessageUnder(protocol.GetLatestVersion().Rules(), message))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		message, err := consensus.DecodeMessage(data)
		if err != nil {
			return
		}
		if encoded := consensus.EncodeMessageUnder(&protocol.Rules{ConsensusMessageFormat: data[0]}, message); !bytes.Equal(encoded, data) {
			t.Fatalf("%x is encoded again as %x", data, encoded)
		}
		target := newVotingFixture(t, 4)
		target.receive(1, proposal)
		target.receive(1, message)
		target.wait(5 * time.Second)
		target.applyBlock()
	})
}

func FuzzRecord(f *testing.F) {
	source := newVotingFixture(f, 4)
	proposal := source.buildProposal(initialWall)
	source.selectProposal(proposal, 0)
	f.Add(source.config.Record)
	source.receive(1, source.buildTimeoutQuorum(0, source.buildLock(0, proposal.Priority.Block)))
	source.wait(time.Minute)
	f.Add(source.config.Record)
	f.Fuzz(func(t *testing.T, data []byte) {
		record, _, err := consensus.AuthorizeRecovery(data)
		if err != nil {
			return
		}
		target := newFixture(t, 4)
		target.config.Head, target.config.Record = source.config.Head, record
		target.start()
		target.replyFrom(1, 4, consensus.StatusReply{})
		target.wait(5 * time.Second)
	})
}
