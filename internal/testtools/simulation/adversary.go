package simulation

import (
	"math"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

// adversary is the knowledge that all faulty validators share. Each runs the production core, and
// rewrites what that core builds and sends.
type adversary struct {
	// variants has the two proposals of an equivocation, under the block hash of each.
	variants map[variantKey]*[2]*consensus.Proposal
	stall    stallState
}

type variantKey struct {
	period uint32
	block  protocol.Hash
}

// corruptBlock applies the process's behavior to a block that it has just built.
func (p *process) corruptBlock(block *builtBlock, parent *protocol.Header) {
	block.isInvalid, block.isWithheld, block.omitsOverdueBatch = p.behavior == InvalidBlock, p.behavior == WithholdData, p.behavior == Censor
	if header := &block.Header; p.behavior == WrongTimestamp {
		limit := p.readClocks().Wall + consensus.MaxClockSkew
		header.Timestamp = choose(p.random, 0, parent.Timestamp, parent.Timestamp+1, limit, limit+200, limit+3_600_000, math.MaxInt64)
		block.isInvalid = header.Timestamp <= parent.Timestamp || header.Timestamp > verify.MaxTimestamp
	}
}

// sendWithBehavior transmits what the process's behavior makes of message. A nil targets is a broadcast.
func (p *process) sendWithBehavior(message consensus.Message, targets []protocol.ValidatorID) {
	if reply, isStatus := message.(*consensus.StatusReply); isStatus && p.FalseClocks[p.id] != 0 {
		falsified, falseTime := *reply, startTime+protocol.Time((p.now+p.FalseClocks[p.id]).Milliseconds())
		falsified.Time, falsified.WallTime, falsified.IsTimeSet = falseTime, falseTime, true
		message = &falsified
	}
	kind := message.Kind()
	isProposal := kind == consensus.KindPriority || kind == consensus.KindProposal
	switch p.behavior {
	case Silent:
		return
	case Stall:
		if p.isStalling() {
			p.sendWhileStalling(message, targets)
			return
		}
	case WithholdBody:
		if kind == consensus.KindProposal || kind == consensus.KindBody {
			return
		}
	case LatePriority:
		if isProposal {
			timeout := p.core.GetStatus().PriorityTimeout
			p.transmit(p, message, targets, timeout/4+drawDuration(p.random, timeout*3/4))
			return
		}
	case SelectiveSend:
		targets = p.filterTargets(targets, func(protocol.ValidatorID) bool { return p.random.IntN(2) == 0 })
	case InvalidVotes:
		message = corruptVote(message)
		p.transmit(p, message, targets, 10*millisecond)
	case FalseStatus:
		message = p.falsifyStatus(message)
	case IgnoreLock:
		if kind == consensus.KindEvidence {
			return // Its core knows the priority that it never sent, and would accuse itself.
		}
		message = p.ignoreLock(message)
	case Equivocate:
		for side := range 2 {
			p.transmit(p, p.selectVariant(message, side), p.filterTargets(targets, func(id protocol.ValidatorID) bool { return int(id)%2 == side }), 0)
		}
		return
	}
	p.transmit(p, message, targets, 0)
}

// filterTargets never returns nil.
func (p *process) filterTargets(targets []protocol.ValidatorID, isKept func(protocol.ValidatorID) bool) []protocol.ValidatorID {
	if targets == nil {
		targets = p.ListValidators()
	}
	return slices.DeleteFunc(append([]protocol.ValidatorID{}, targets...), func(id protocol.ValidatorID) bool { return !isKept(id) })
}

func (p *process) getKeys(round uint64) consensus.Cryptography {
	return p.getSnapshot(round).cryptography[p.id]
}

// ensureVariants returns the process's own proposal and a conflicting one, whose block is new.
func (p *process) ensureVariants(priority *consensus.Priority) *[2]*consensus.Proposal {
	a := &p.adversary
	if variants := a.variants[variantKey{priority.Period, priority.Block}]; variants != nil && variants[0].Priority.Proposer == p.id {
		return variants
	}
	original := p.blocks[priority.Block]
	forged := &builtBlock{Block: original.Block, builtAt: p.now, builder: p}
	forged.Header.StateHash[0]++
	forged.Header.Period, forged.Header.Proposer, forged.Header.ProposerProof = priority.Period, p.id, priority.Proof
	// The accumulator of a block that replaces a locked one belongs to the locked block's proposer.
	forged.isInvalid = p.UsesRealCryptography && original.Header.Period != priority.Period
	second := *priority
	second.Block = p.registerBlock(forged)
	second.Signature = p.getKeys(second.Round).Sign(second.Digest(p.network))
	variants := &[2]*consensus.Proposal{
		{Priority: *priority, Body: consensus.Body{Block: original.Block}},
		{Priority: second, Body: consensus.Body{Block: forged.Block}},
	}
	if a.variants == nil {
		a.variants = make(map[variantKey]*[2]*consensus.Proposal)
	}
	a.variants[variantKey{priority.Period, priority.Block}], a.variants[variantKey{priority.Period, second.Block}] = variants, variants
	return variants
}

// selectVariant returns the version of message for the recipients on side.
func (p *process) selectVariant(message consensus.Message, side int) consensus.Message {
	switch m := message.(type) {
	case *consensus.Priority:
		return &p.ensureVariants(m)[side].Priority
	case *consensus.Proposal:
		variant := *p.ensureVariants(&m.Priority)[side]
		variant.Body.Timeout, variant.Body.Lock = m.Body.Timeout, m.Body.Lock
		return &variant
	case *consensus.CommitteeVote:
		if variants := p.adversary.variants[variantKey{m.Priority.Period, m.Priority.Block}]; variants != nil {
			vote := *m
			vote.Priority = variants[side].Priority
			vote.Signature = p.getKeys(vote.Priority.Round).Sign(vote.Digest(p.network))
			return &vote
		}
	case *consensus.PrepareVote:
		vote := &consensus.PrepareVote{BlockVote: p.selectBlock(m.BlockVote, side), Parent: m.Parent}
		vote.Signature = p.getKeys(vote.Round).SignVote(vote.Digest(p.network))
		return vote
	case *consensus.CommitVote:
		vote := &consensus.CommitVote{BlockVote: p.selectBlock(m.BlockVote, side)}
		vote.Signature = p.getKeys(vote.Round).SignVote(vote.Digest(p.network))
		return vote
	}
	return message
}

// selectBlock points vote at the variant for side. Without variants, a resent vote contradicts the first.
func (p *process) selectBlock(vote consensus.BlockVote, side int) consensus.BlockVote {
	if variants := p.adversary.variants[variantKey{vote.Period, vote.Block}]; variants != nil {
		vote.Block = variants[side].Priority.Block
	} else if vote.IsResend {
		vote.Block[0]++
	}
	return vote
}

// ignoreLock replaces a re-proposal with a new block, supports such blocks, and hides the lock in timeouts.
func (p *process) ignoreLock(message consensus.Message) consensus.Message {
	switch m := message.(type) {
	case *consensus.Priority:
		if m.Period == 0 {
			return message
		}
	case *consensus.Proposal:
		if m.Priority.Period == 0 {
			return message
		}
	case *consensus.TimeoutVote:
		vote := &consensus.TimeoutVote{RoundPeriod: m.RoundPeriod, Validator: m.Validator}
		vote.Signature = p.getKeys(vote.Round).SignVote(vote.Digest(p.network))
		return vote
	}
	return p.selectVariant(message, 1)
}

// corruptVote alters the signature of a vote or of the last seed share.
func corruptVote(message consensus.Message) consensus.Message {
	// The sign bit of a compressed point: the result still decodes, so only a pairing rejects it.
	const signBit = 0x20
	switch m := message.(type) {
	case *consensus.CommitteeVote:
		vote := *m
		vote.Signature[0] ^= signBit
		return &vote
	case *consensus.PrepareVote:
		vote := *m
		vote.Signature[0] ^= signBit
		return &vote
	case *consensus.CommitVote:
		vote := *m
		vote.Signature[0] ^= signBit
		return &vote
	case *consensus.TimeoutVote:
		vote := *m
		vote.Signature[0] ^= signBit
		return &vote
	case *consensus.SeedShares:
		if len(m.Signatures) > 0 {
			shares := *m
			shares.Signatures = slices.Clone(m.Signatures)
			shares.Signatures[len(m.Signatures)-1][0] ^= signBit
			return &shares
		}
	}
	return message
}

func (p *process) falsifyStatus(message consensus.Message) consensus.Message {
	m, isStatus := message.(*consensus.StatusReply)
	if !isStatus {
		return message
	}
	reply := &consensus.StatusReply{Nonce: m.Nonce, Time: choose(p.random, 0, m.Time+3_600_000, math.MinInt64, math.MaxInt64)}
	if reply.Round = choose(p.random, 0, 0, m.Round+1, m.Round+100, math.MaxUint64); reply.Round > 0 {
		reply.Commit = &consensus.CommitQuorum{BlockQuorum: consensus.BlockQuorum{RoundPeriod: consensus.RoundPeriod{Round: reply.Round - 1}}}
		reply.Commit.Quorum.Signers.Add(p.id)
		if keys := p.getKeys(reply.Commit.Round); keys.GetSelf() != nil {
			reply.Commit.Quorum.Signature = keys.SignVote(p.network.DigestCommit(reply.Commit.Round, 0, protocol.Hash{}))
		}
	}
	return reply
}
