package simulation

import (
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// stallState is what the validators with behavior Stall have observed in the latest round. They see every
// stake vote, as they would if they were its aggregators.
type stallState struct {
	round uint64
	// votes has the honest signatures on each digest.
	votes map[protocol.Hash]*signatureSet
	// locks and commit are quorums that the adversary has completed with its own votes. locks is in the
	// order of completion.
	locks  []*consensus.PrepareQuorum
	commit *consensus.CommitQuorum
}

type signatureSet struct {
	signers    protocol.Bitmap
	signatures []protocol.BLSSignature
	isComplete bool
}

// timeoutTactic is what the validators with behavior Stall do with their timeouts in one period.
type timeoutTactic uint8

const (
	sendTimeouts timeoutTactic = iota
	// cancelTimeouts reports one lock rank from all, at random times. Related keys then cancel in its aggregate.
	cancelTimeouts
	// hideTimeouts sends only a quorum that reports a withheld lock, to some validators.
	hideTimeouts
	timeoutTacticCount
)

func (p *process) isStalling() bool { return p.behavior == Stall && p.now >= p.StallAt }

func (s *simulator) listStallers(round uint64) (stallers []*process) {
	for _, p := range s.processes {
		if p.behavior == Stall && s.getSnapshot(round).getStake(p.id) > 0 {
			stallers = append(stallers, p)
		}
	}
	return stallers
}

// drawForPeriod returns a random word that all faulty validators share in roundPeriod.
func (s *simulator) drawForPeriod(roundPeriod consensus.RoundPeriod) uint64 {
	return mixBits(mixBits(s.Seed, roundPeriod.Round), uint64(roundPeriod.Period))
}

func (s *simulator) getTimeoutTactic(roundPeriod consensus.RoundPeriod) timeoutTactic {
	return timeoutTactic(s.drawForPeriod(roundPeriod) % uint64(timeoutTacticCount))
}

// sendWhileStalling withholds the votes that would complete a block's quorum.
func (p *process) sendWhileStalling(message consensus.Message, targets []protocol.ValidatorID) {
	switch m := message.(type) {
	case *consensus.PrepareVote, *consensus.PrepareQuorum, *consensus.CommitVote, *consensus.CommitQuorum:
	case *consensus.CommitteeVote:
		if p.drawForPeriod(m.Priority.RoundPeriod)>>8%4 > 0 {
			p.transmit(p, m, targets, 0)
		}
	case *consensus.Seed:
		p.transmit(p, m, p.selectRandomTargets(), 0)
	case *consensus.StatusReply:
		// Late replies imitate a slow network, which would lengthen the timers.
		p.transmit(p, m, targets, choose(p.random, 0, 2*time.Second, 2*time.Second))
	case *consensus.TimeoutVote:
		p.sendStallingTimeout(m, targets)
	default:
		p.transmit(p, m, targets, 0)
	}
}

func (p *process) sendStallingTimeout(m *consensus.TimeoutVote, targets []protocol.ValidatorID) {
	switch p.getTimeoutTactic(m.RoundPeriod) {
	case sendTimeouts:
		p.transmit(p, m, targets, 0)
	case cancelTimeouts:
		vote := *m
		vote.LockRank = uint32(p.drawForPeriod(m.RoundPeriod)>>16) % max(m.LockRank, 1)
		vote.Signature = p.getKeys(vote.Round).SignVote(vote.Digest(p.network))
		p.transmit(p, &vote, targets, drawDuration(p.random, 500*millisecond))
	}
}

// isHiddenFromCore reports whether p drops message, so that its own core cannot disclose a withheld quorum.
func (p *process) isHiddenFromCore(message consensus.Message) bool {
	kind := message.Kind()
	return p.isStalling() && (kind == consensus.KindPrepareVote || kind == consensus.KindCommitVote)
}

func (s *simulator) selectRandomTargets() []protocol.ValidatorID {
	return s.processes[0].filterTargets(nil, func(protocol.ValidatorID) bool { return s.random.IntN(2) == 0 })
}

// observeVote shows the adversary a message of an honest validator.
func (s *simulator) observeVote(message consensus.Message) {
	if s.StallAt == 0 || s.now < s.StallAt || s.isHealed {
		return
	}
	stall := &s.adversary.stall
	switch m := message.(type) {
	case *consensus.PrepareVote:
		if quorum := s.completeBlockQuorum(&m.BlockVote, m.Digest(s.network)); quorum != nil {
			stall.locks = append(stall.locks, &consensus.PrepareQuorum{BlockQuorum: *quorum, Parent: m.Parent})
		}
	case *consensus.CommitVote:
		if quorum := s.completeBlockQuorum(&m.BlockVote, m.Digest(s.network)); quorum != nil {
			stall.commit = &consensus.CommitQuorum{BlockQuorum: *quorum}
		}
	case *consensus.TimeoutVote:
		if s.getTimeoutTactic(m.RoundPeriod) == hideTimeouts {
			s.revealTimeoutQuorum(m)
		}
	}
}

// recordSignature returns the honest signatures on digest, or nil if round is in the past.
func (s *simulator) recordSignature(round uint64, digest protocol.Hash, signer protocol.ValidatorID, signature protocol.BLSSignature) *signatureSet {
	stall := &s.adversary.stall
	if round < stall.round {
		return nil
	}
	if round > stall.round {
		*stall = stallState{round: round, votes: make(map[protocol.Hash]*signatureSet)}
	}
	set := stall.votes[digest]
	if set == nil {
		set = new(signatureSet)
		stall.votes[digest] = set
	}
	if !set.signers.Contains(signer) {
		set.signers.Add(signer)
		set.signatures = append(set.signatures, signature)
	}
	return set
}

// aggregateWithStallers adds the votes of stallers on digest to those of set.
func (s *simulator) aggregateWithStallers(round uint64, digest protocol.Hash, set *signatureSet, stallers []*process) protocol.StakeQuorum {
	keys := s.getSnapshot(round).cryptography
	aggregate := protocol.StakeQuorum{Signers: slices.Clone(set.signers)}
	var votes []consensus.DecodedVote
	for _, signature := range set.signatures {
		votes = append(votes, keys[0].DecodeVote(signature))
	}
	for _, p := range stallers {
		aggregate.Signers.Add(p.id)
		votes = append(votes, keys[0].DecodeVote(keys[p.id].SignVote(digest)))
	}
	aggregate.Signature = keys[0].AggregateVotes(votes)
	return aggregate
}

func (s *simulator) isQuorumWithStallers(round uint64, honestStake uint64) bool {
	snapshot := s.getSnapshot(round)
	return snapshot.isQuorum(honestStake + snapshot.sumStake(s.checker.faulty))
}

// completeBlockQuorum returns a quorum if vote is the one that makes it possible, or nil.
func (s *simulator) completeBlockQuorum(vote *consensus.BlockVote, digest protocol.Hash) *consensus.BlockQuorum {
	set := s.recordSignature(vote.Round, digest, vote.Validator, vote.Signature)
	if set == nil || set.isComplete {
		return nil
	}
	if set.isComplete = s.isQuorumWithStallers(vote.Round, s.getSnapshot(vote.Round).sumStake(set.signers)); !set.isComplete {
		return nil
	}
	return &consensus.BlockQuorum{RoundPeriod: vote.RoundPeriod, Block: vote.Block, Quorum: s.aggregateWithStallers(vote.Round, digest, set, s.listStallers(vote.Round))}
}

// revealTimeoutQuorum completes the honest timeouts that report the same lock rank as m. The faulty votes
// sometimes report a withheld lock instead.
func (s *simulator) revealTimeoutQuorum(m *consensus.TimeoutVote) {
	digest, stallers := m.Digest(s.network), s.listStallers(m.Round)
	set := s.recordSignature(m.Round, digest, m.Validator, m.Signature)
	if set == nil || len(stallers) == 0 {
		return
	}
	if !s.isQuorumWithStallers(m.Round, s.getSnapshot(m.Round).sumStake(set.signers)) {
		return
	}
	quorum := &consensus.TimeoutQuorum{RoundPeriod: m.RoundPeriod, Lock: m.Lock}
	lock := s.selectLock(RandomLock, 0)
	isReportable := lock.GetRank() > m.LockRank && lock.Period <= m.Period
	if isReportable && s.ReportsWithheldLocks && s.random.IntN(4) == 0 {
		faultyDigest := s.network.DigestTimeout(m.Round, m.Period, lock.GetRank())
		quorum.Lock, quorum.Aggregates = lock, []consensus.TimeoutAggregate{
			{LockRank: m.LockRank, Quorum: s.aggregateWithStallers(m.Round, digest, set, nil)},
			{LockRank: lock.GetRank(), Quorum: s.aggregateWithStallers(m.Round, faultyDigest, new(signatureSet), stallers)},
		}
	} else {
		quorum.Aggregates = []consensus.TimeoutAggregate{{LockRank: m.LockRank, Quorum: s.aggregateWithStallers(m.Round, digest, set, stallers)}}
	}
	s.transmit(choose(s.random, stallers...), quorum, s.selectRandomTargets(), 0)
}

// selectLock returns a withheld prepare quorum for the target at targetIndex, or nil if there is none.
func (s *simulator) selectLock(selection Reveal, targetIndex int) *consensus.PrepareQuorum {
	locks := s.adversary.stall.locks
	if len(locks) == 0 {
		return nil
	}
	switch selection {
	case OldestLock:
		return locks[0]
	case RandomLock:
		return choose(s.random, locks...)
	case DistinctLocks:
		return locks[len(locks)-1-targetIndex%len(locks)]
	default:
		return locks[len(locks)-1]
	}
}

// revealQuorums delivers withheld quorums to the targets of fault, through any partition.
func (s *simulator) revealQuorums(fault *Fault) {
	stall := &s.adversary.stall
	stallers := s.listStallers(stall.round)
	lock := s.selectLock(fault.Reveal, 0)
	if len(stallers) == 0 || lock == nil {
		return
	}
	for index, id := range fault.Targets {
		deliver := func(message consensus.Message) {
			s.queue.push(task{at: s.now, process: s.processes[id], message: message, size: nominalBytes, from: stallers[0].id})
		}
		if fault.Reveal == DistinctLocks {
			lock = s.selectLock(DistinctLocks, index)
		}
		if fault.Reveal == CommitQuorum && stall.commit != nil {
			deliver(stall.commit)
			continue
		}
		deliver(lock)
		if fault.RevealsBody {
			deliver(&consensus.Body{Block: s.blocks[lock.Block].Block, Lock: lock})
		}
	}
}
