package consensus_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/simulation"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/sortition"
)

const (
	initialHeight               = 10
	initialWall   protocol.Time = 1_800_000_000_000
)

var testNonce = consensus.Nonce{1}

// fixture drives the core of validator 0, and forges the messages of all others. Stake is equal.
type fixture struct {
	t      testing.TB
	config consensus.Config
	keys   []consensus.Cryptography
	core   *consensus.Core
	now    time.Duration
	// actions accumulates until takeActions.
	actions []consensus.Action
	// defersSaves leaves SaveRecord unanswered.
	defersSaves bool
	// defersValidations leaves ValidateBlock unanswered.
	defersValidations bool
	// withholdsTicks leaves TickVote unanswered.
	withholdsTicks bool
	pairingCount   int
	// proofCount counts the verified sortition proofs.
	proofCount int
	// isUnsynchronized leaves the wall clock unconfirmed.
	isUnsynchronized bool
	wallOffset       protocol.Time
	// hasNoSeats hides every seat of validator 0.
	hasNoSeats bool
	// peerSeed is the seed signature that peers use, if it is not the head's.
	peerSeed *protocol.BLSSignature
}

type fixtureCryptography struct {
	consensus.Cryptography
	fixture *fixture
}

func (c fixtureCryptography) VerifyAggregate(digest protocol.Hash, aggregate *protocol.StakeQuorum) bool {
	c.fixture.pairingCount++
	return c.Cryptography.VerifyAggregate(digest, aggregate)
}

func (c fixtureCryptography) VerifySeats(id protocol.ValidatorID, draw sortition.Draw, proof protocol.VRFProof) consensus.Seats {
	c.fixture.proofCount++
	return c.Cryptography.VerifySeats(id, draw, proof)
}

func (c fixtureCryptography) DrawSeats(draw sortition.Draw) (protocol.VRFProof, consensus.Seats) {
	proof, seats := c.Cryptography.DrawSeats(draw)
	if c.fixture.hasNoSeats {
		seats.Count = 0
	}
	return proof, seats
}

func newModel(t testing.TB, stakes []uint64) []consensus.Cryptography {
	scenario := simulation.NewScenario(1, len(stakes), simulation.Links{})
	scenario.Stakes[0] = stakes
	keys, err := simulation.NewModel(&scenario)
	if err != nil {
		t.Fatal(err)
	}
	return keys
}

// newFixture returns a fixture whose core is not started.
func newFixture(t testing.TB, validatorCount int) *fixture {
	f := &fixture{t: t, keys: newModel(t, slices.Repeat([]uint64{1}, validatorCount)), hasNoSeats: true}
	f.config = consensus.Config{
		Parameters:      protocol.NewParameters("test"),
		Head:            &protocol.CertifiedBlock{Block: protocol.Block{Header: protocol.Header{Height: initialHeight, Timestamp: initialWall - 1}}},
		Nonce:           testNonce,
		GetVersion:      func(uint64) protocol.Version { return protocol.GetLatestVersion() },
		GetCryptography: func(uint64) consensus.Cryptography { return fixtureCryptography{f.keys[0], f} },
	}
	return f
}

// newVotingFixture returns a fixture whose core is past its restart fence, at the start of a round.
func newVotingFixture(t testing.TB, validatorCount int) *fixture {
	return newVotingFixtureWithKeys(t, newModel(t, slices.Repeat([]uint64{1}, validatorCount)))
}

func newVotingFixtureWithKeys(t testing.TB, keys []consensus.Cryptography) *fixture {
	f := newFixture(t, len(keys))
	f.keys = keys
	f.restart()
	f.applyBlock()
	f.applyBlock()
	f.takeActions()
	return f
}

func (f *fixture) readClocks() consensus.Instant {
	return consensus.Instant{Monotonic: f.now, Wall: initialWall + f.wallOffset + protocol.Time(f.now.Milliseconds()), IsSynchronized: !f.isUnsynchronized}
}

func (f *fixture) start() {
	core, err := consensus.New(f.config, f.readClocks())
	if err != nil {
		f.t.Fatal(err)
	}
	f.core, f.actions = core, nil
	f.handle(consensus.Tick{})
}

// handle also answers SaveRecord, ValidateBlock and each TickVote.
func (f *fixture) handle(event consensus.Event) {
	actions := slices.Clone(f.core.Handle(f.readClocks(), event))
	f.actions = append(f.actions, actions...)
	for _, action := range actions {
		switch a := action.(type) {
		case consensus.SaveRecord:
			if !f.defersSaves {
				f.config.Record = a.Record
				f.handle(consensus.RecordSaved{})
			}
		case consensus.ValidateBlock:
			if !f.defersValidations {
				f.handle(consensus.BlockValidated{Hash: a.Hash})
			}
		case consensus.Send:
			if vote, isTick := a.Message.(*consensus.TickVote); isTick && !f.withholdsTicks {
				f.receive(1, f.buildTickQuorum(vote.RoundPeriod, vote.Number, len(f.keys)))
			}
		}
	}
}

func (f *fixture) receive(from int, message consensus.Message) {
	f.handle(consensus.MessageReceived{From: protocol.ValidatorID(from), Message: message, Size: len(consensus.EncodeMessage(message))})
}

// wait delivers each Tick of the next duration.
func (f *fixture) wait(duration time.Duration) {
	end := f.now + duration
	for f.core.GetDeadline() <= end {
		f.now = max(f.now, f.core.GetDeadline())
		f.handle(consensus.Tick{})
	}
	f.now = end
}

func (f *fixture) takeActions() (actions []consensus.Action) {
	actions, f.actions = f.actions, nil
	return actions
}

func (f *fixture) hasBuildAction() bool {
	return slices.ContainsFunc(f.actions, func(action consensus.Action) bool {
		_, isBuild := action.(consensus.BuildBlock)
		return isBuild
	})
}

// listSent returns the messages of type M that the accumulated actions send.
func listSent[M consensus.Message](f *fixture) (messages []M) {
	for _, action := range f.actions {
		var message consensus.Message
		switch a := action.(type) {
		case consensus.Send:
			message = a.Message
		case consensus.Broadcast:
			message = a.Message
		}
		if typed, isMatch := message.(M); isMatch {
			messages = append(messages, typed)
		}
	}
	return messages
}

func expectSent[M consensus.Message](f *fixture, isExpected bool, occasion string) {
	f.t.Helper()
	if count := len(listSent[M](f)); count > 0 != isExpected {
		f.t.Errorf("%d messages of type %T were sent %s, expected any: %v", count, *new(M), occasion, isExpected)
	}
}

// replyFrom delivers reply, with the core's nonce, from the validators from first to end-1.
func (f *fixture) replyFrom(first, end int, reply consensus.StatusReply) {
	reply.Nonce, reply.Time = testNonce, f.readClocks().Wall
	for id := first; id < end; id++ {
		f.receive(id, &reply)
	}
}

func (f *fixture) getRoundPeriod() consensus.RoundPeriod { return f.core.GetStatus().RoundPeriod }

func (f *fixture) getHeadHash() protocol.Hash { return f.config.Head.Header.Hash(f.config.Network) }

func (f *fixture) applyBlock() {
	head := *f.config.Head
	head.Header.Height++
	f.config.Head = &head
	f.handle(consensus.BlockApplied{Block: &head})
}

// signQuorum aggregates the votes of the validators from first to end-1.
func (f *fixture) signQuorum(digest protocol.Hash, first, end int) (quorum protocol.StakeQuorum) {
	var votes []consensus.DecodedVote
	for id := first; id < end; id++ {
		quorum.Signers.Add(protocol.ValidatorID(id))
		votes = append(votes, f.keys[id].DecodeVote(f.keys[id].SignVote(digest)))
	}
	quorum.Signature = f.keys[0].AggregateVotes(votes)
	return quorum
}

// buildLock returns a quorum of every validator but 0 in the current round.
func (f *fixture) buildLock(period uint32, block protocol.Hash) *consensus.PrepareQuorum {
	round := f.getRoundPeriod().Round
	vote := f.buildPrepareVote(1, block)
	vote.Period = period
	quorum := f.signQuorum(vote.Digest(f.config.Network), 1, len(f.keys))
	return &consensus.PrepareQuorum{
		BlockQuorum: consensus.BlockQuorum{RoundPeriod: consensus.RoundPeriod{Round: round, Period: period}, Block: block, Quorum: quorum},
		Parent:      vote.Parent,
	}
}

func (f *fixture) buildAggregate(period, lockRank uint32, first, end int) consensus.TimeoutAggregate {
	return consensus.TimeoutAggregate{LockRank: lockRank, Quorum: f.signQuorum(f.config.Network.DigestTimeout(f.getRoundPeriod().Round, period, lockRank), first, end)}
}

// buildTimeoutQuorum returns a quorum in which every validator but 0 reports lock, which may be nil.
func (f *fixture) buildTimeoutQuorum(period uint32, lock *consensus.PrepareQuorum) *consensus.TimeoutQuorum {
	return &consensus.TimeoutQuorum{
		RoundPeriod: consensus.RoundPeriod{Round: f.getRoundPeriod().Round, Period: period},
		Aggregates:  []consensus.TimeoutAggregate{f.buildAggregate(period, lock.GetRank(), 1, len(f.keys))},
		Lock:        lock,
	}
}

func (f *fixture) buildPrepareVote(id int, block protocol.Hash) *consensus.PrepareVote {
	vote := &consensus.PrepareVote{BlockVote: consensus.BlockVote{RoundPeriod: f.getRoundPeriod(), Block: block, Validator: protocol.ValidatorID(id)}}
	if f.config.GetVersion(f.config.Parameters.GetEpoch(vote.Round)).Rules().PreparesEarly {
		vote.Parent = f.getHeadHash()
	}
	vote.Signature = f.keys[id].SignVote(vote.Digest(f.config.Network))
	return vote
}

func (f *fixture) getPeerSeed() protocol.BLSSignature {
	return *cmp.Or(f.peerSeed, &f.config.Head.Header.SeedSignature)
}

func (f *fixture) drawSeats(id int, role sortition.Role, step uint8) (protocol.VRFProof, consensus.Seats) {
	roundPeriod := f.getRoundPeriod()
	seed := f.config.Network.DeriveRoundSeed(f.getPeerSeed(), roundPeriod.Round)
	return f.keys[id].DrawSeats(sortition.Draw{RoundSeed: seed, Period: roundPeriod.Period, Step: step, Role: role})
}

func (f *fixture) getCommitteeRole(step uint8) sortition.Role {
	roundPeriod := f.getRoundPeriod()
	return sortition.GetCommitteeRole(f.config.GetVersion(f.config.Parameters.GetEpoch(roundPeriod.Round)).Rules(), roundPeriod.Period, step)
}

// buildProposal returns a new block from the first peer with a seat in the current period.
func (f *fixture) buildProposal(timestamp protocol.Time) *consensus.Proposal {
	return f.buildProposalFrom(1, timestamp)
}

// buildProposalFrom is buildProposal for the peers from firstID on.
func (f *fixture) buildProposalFrom(firstID int, timestamp protocol.Time) *consensus.Proposal {
	network, roundPeriod := f.config.Network, f.getRoundPeriod()
	for id := firstID; id < len(f.keys); id++ {
		if proof, seats := f.drawSeats(id, sortition.RoleProposer, 0); seats.Count > 0 {
			header := protocol.Header{
				Height: roundPeriod.Round, Period: roundPeriod.Period, Parent: f.config.Head.Header.Hash(network), Timestamp: timestamp,
				SeedSignature: f.getPeerSeed(),
				Proposer:      protocol.ValidatorID(id), ProposerProof: proof, ManifestHash: protocol.Manifest(nil).Hash(network),
			}
			priority := consensus.Priority{RoundPeriod: roundPeriod, Parent: header.Parent, Block: header.Hash(network), Proposer: header.Proposer, Proof: proof}
			priority.Signature = f.keys[id].Sign(priority.Digest(network))
			return &consensus.Proposal{Priority: priority, Body: consensus.Body{Block: protocol.Block{Header: header}}}
		}
	}
	f.t.Fatal("no peer has a proposer seat")
	return nil
}

// buildCommitteeVotes returns the vote of each peer with a seat.
func (f *fixture) buildCommitteeVotes(proposal *consensus.Proposal, step uint8) (votes []*consensus.CommitteeVote) {
	for id := 1; id < len(f.keys); id++ {
		if proof, seats := f.drawSeats(id, f.getCommitteeRole(step), step); seats.Count > 0 {
			vote := &consensus.CommitteeVote{Priority: proposal.Priority, Step: step}
			vote.Validator, vote.Proof, vote.Signature = protocol.ValidatorID(id), proof, f.keys[id].Sign(vote.Digest(f.config.Network))
			votes = append(votes, vote)
		}
	}
	return votes
}

// selectProposal delivers proposal and the votes of step's whole committee for it.
func (f *fixture) selectProposal(proposal *consensus.Proposal, step uint8) {
	f.receive(int(proposal.Priority.Proposer), proposal)
	for _, vote := range f.buildCommitteeVotes(proposal, step) {
		f.receive(int(vote.Validator), vote)
	}
}
