// Package statesearch visits every state of the voting rules with early prepare votes, for four validators of equal stake.
//
// A block is its path: one bit for each height, so the path includes the parent. Any block can have a committee
// quorum. A signed vote stays usable forever and any message can be lost. A Byzantine validator joins every quorum, and
// reports no lock. An early prepare may name a parent with a prepare quorum of any period. A validator may have proposed two
// heights ahead. The model has no epochs, availability or timers: package simulation covers those with the production code.
package statesearch

import (
	"fmt"
	"hash/maphash"
	"math/bits"
	"slices"
)

const maxHeightCount, maxPeriodCount, validatorCount = 4, 3, 4

// Mutation removes one rule from the model.
type Mutation string

// Mutations.
const (
	CommitOnPreparedParent Mutation = "commit on a prepared parent"
	NoParentInDigest       Mutation = "no parent in the digest"
	ForgetEarlyPrepare     Mutation = "forget the early prepare"
	ShortFence             Mutation = "fence of one further round"
	NoProposalFence        Mutation = "fence of two further rounds"
	EarlyRecovery          Mutation = "recover before the round after the fence is applied"
)

// Config describes one search.
type Config struct {
	// HeightCount is at most 4, and PeriodCount at most 3.
	HeightCount, PeriodCount int
	// HasOldDisk replaces the Byzantine validator by an honest one. One of the four then loses its votes once.
	HasOldDisk bool
	// HasEmptyDisk makes one honest validator lose its votes once, and know it. The Byzantine validator stays. The search looks
	// for a timeout that hides a commit vote, which needs only one block under each parent, and no vote in the last period.
	HasEmptyDisk bool
	Mutation     Mutation
}

// Result is the outcome of a search.
type Result struct {
	StateCount int
	// Violation is empty if every state is safe. Otherwise Trace has the steps that lead to it.
	Violation string
	Trace     []string
}

// validatorState is durable. Heights start at 0, and height is the number of applied blocks.
type validatorState struct {
	height, head, period uint8
	// lockRank is the period of the latest commit vote plus 1, or 0. Any other lock would only justify fewer blocks.
	lockRank                                  uint8
	hasPrepared, hasCommitted, hasTimedOut    bool
	hasEarlyPrepare, hasEarlyCommit, hasFence bool
	earlyParent, fenceHeight, fencePeriod     uint8
	// mayRepeatProposal means that the fence omits a round in which the validator may have proposed or voted in a committee.
	mayRepeatProposal bool
	// Each element has a bit for each block or lock rank that the validator has signed. A restored disk does not erase them.
	prepares, commits, timeouts [maxHeightCount][maxPeriodCount]uint16
}

// hidesCommit reports whether a timeout at height has a lock rank below that of a commit vote of the same or an earlier period.
func (v *validatorState) hidesCommit(height int) bool {
	for period, blocks := range v.commits[height] {
		for _, ranks := range v.timeouts[height][period:] {
			if blocks != 0 && ranks&(2<<period-1) != 0 {
				return true
			}
		}
	}
	return false
}

type state [validatorCount]validatorState

type search struct {
	Config
	honestCount, neededCount int
	seen                     map[uint64]struct{}
	seed                     maphash.Seed
	trace                    []string
	violation                string
}

type voteSelector func(v *validatorState) uint16

// findQuorums returns a bit for each block that enough honest validators have signed.
func (c *search) findQuorums(s *state, selectVotes voteSelector) uint16 {
	var atLeast [validatorCount + 1]uint16
	atLeast[0] = 0xffff
	for index := range c.honestCount {
		for count := index + 1; count > 0; count-- {
			atLeast[count] |= atLeast[count-1] & selectVotes(&s[index])
		}
	}
	return atLeast[c.neededCount]
}

func (c *search) findPrepared(s *state, height, period uint8) uint16 {
	return c.findQuorums(s, func(v *validatorState) uint16 { return v.prepares[height][period] })
}

func (c *search) findCertified(s *state, height uint8) (blocks uint16) {
	for period := range c.PeriodCount {
		blocks |= c.findQuorums(s, func(v *validatorState) uint16 { return v.commits[height][period] })
	}
	return blocks
}

// findReportedRank returns the lowest possible highest lock rank of a timeout quorum, or -1 without such a quorum.
func (c *search) findReportedRank(s *state, height, period uint8) int {
	for rank := range c.PeriodCount + 1 {
		hasQuorum := c.findQuorums(s, func(v *validatorState) uint16 { return min(v.timeouts[height][period]&(2<<rank-1), 1) })
		if hasQuorum&1 != 0 {
			return rank
		}
	}
	return -1
}

func (c *search) isJustified(s *state, v *validatorState, block uint8) bool {
	if v.period == 0 {
		return true
	}
	rank := c.findReportedRank(s, v.height, v.period-1)
	for period := max(rank-1, 0); rank > 0 && period <= int(v.period); period++ {
		if c.findPrepared(s, v.height, uint8(period))>>block&1 != 0 {
			return true
		}
	}
	return rank == 0
}

// isCanonical breaks the symmetry of two siblings: the second gets a vote only after the first has one.
func (c *search) isCanonical(s *state, height, block uint8) bool {
	var blocks uint16
	for index := range c.honestCount {
		for _, prepares := range s[index].prepares[height] {
			blocks |= prepares
		}
	}
	return block&1 == 0 || !c.HasEmptyDisk && blocks>>(block-1)&1 != 0
}

func (c *search) isFenced(v *validatorState, height, period uint8) bool {
	fencedHeightCount := uint8(3)
	switch c.Mutation {
	case ShortFence:
		fencedHeightCount = 1
	case NoProposalFence:
		fencedHeightCount = 2
	}
	return v.hasFence && (height < v.fenceHeight || height == v.fenceHeight && period <= v.fencePeriod+1 ||
		height <= v.fenceHeight+fencedHeightCount && period == 0)
}

// isSilent reports whether v has an empty disk and has not recovered.
func (c *search) isSilent(v *validatorState) bool {
	lastSilentHeight := v.fenceHeight + 1
	if c.Mutation == EarlyRecovery {
		lastSilentHeight = v.fenceHeight
	}
	return c.HasEmptyDisk && v.hasFence && v.height <= lastSilentHeight
}

func (c *search) losesVotes() bool { return c.HasOldDisk || c.HasEmptyDisk }

func (c *search) findViolation(s *state) string {
	var parentBlocks uint16
	for height := range uint8(c.HeightCount) {
		blocks := c.findCertified(s, height)
		if bits.OnesCount16(blocks) > 1 {
			return "two certificates at one height"
		}
		if blocks != 0 && height > 0 && parentBlocks != 1<<(bits.TrailingZeros16(blocks)>>1) {
			return "a certificate whose parent is not certified"
		}
		parentBlocks = blocks
	}
	for index := range c.honestCount {
		v := &s[index]
		// The search of ShortFence continues to its repeated prepare vote.
		if v.mayRepeatProposal && c.Mutation != ShortFence {
			return "two proposals for one height, parent and period"
		}
		if c.Mutation == NoParentInDigest && v.height > 0 && int(v.height) < c.HeightCount && c.findPrepared(s, v.height, 0)&^(3<<(v.head<<1)) != 0 {
			return "a prepare quorum on another parent verifies as a lock, which no period can commit"
		}
		for height := range c.HeightCount {
			if !c.HasOldDisk && v.hidesCommit(height) {
				return "a timeout that hides a commit vote"
			}
			for _, blocks := range v.prepares[height] {
				if blocks&(blocks>>1)&0x5555 != 0 {
					return "two prepare votes for one height, parent and period"
				}
			}
		}
	}
	return ""
}

func enterPeriod(v *validatorState, period uint8) {
	v.period, v.hasPrepared, v.hasCommitted, v.hasTimedOut = period, false, false, false
}

// clearSettledVotes removes from reduced the votes for each block that has a quorum, or lacks one although every validator
// that canVote adds its vote. It returns the blocks with a quorum.
func (c *search) clearSettledVotes(reduced *state, getVotes func(v *validatorState) *uint16, canVote func(v *validatorState) bool) uint16 {
	quorums := c.findQuorums(reduced, func(v *validatorState) uint16 { return *getVotes(v) })
	possible := c.findQuorums(reduced, func(v *validatorState) uint16 {
		if canVote(v) {
			return 0xffff
		}
		return *getVotes(v)
	})
	for index := range c.honestCount {
		*getVotes(&reduced[index]) &= possible &^ quorums
	}
	return quorums
}

// hashState ignores the order of the validators, which are symmetric, and the signers of votes whose outcome is settled.
// Mutations and restored disks permit repeated votes, so those searches keep every signer.
func (c *search) hashState(s *state) uint64 {
	var summary struct {
		validators [validatorCount]uint64
		prepared   [maxHeightCount][maxPeriodCount]uint16
		ranks      [maxHeightCount][maxPeriodCount]int16
		certified  [maxHeightCount]uint16
	}
	reduced := *s
	for height := range uint8(c.HeightCount) {
		for period := uint8(0); int(period) < c.PeriodCount && !c.losesVotes() && c.Mutation == ""; period++ {
			isBefore := func(v *validatorState) bool { return v.height < height || v.height == height && v.period < period }
			isInside := func(v *validatorState) bool { return v.height == height && v.period == period }
			summary.prepared[height][period] = c.clearSettledVotes(&reduced,
				func(v *validatorState) *uint16 { return &v.prepares[height][period] },
				func(v *validatorState) bool { return isBefore(v) || isInside(v) && !v.hasPrepared })
			summary.certified[height] |= c.clearSettledVotes(&reduced,
				func(v *validatorState) *uint16 { return &v.commits[height][period] },
				func(v *validatorState) bool { return isBefore(v) || isInside(v) && !v.hasCommitted && !v.hasTimedOut })
			rank := c.findReportedRank(s, height, period)
			summary.ranks[height][period] = int16(rank)
			isOpen := slices.ContainsFunc(s[:c.honestCount], func(v validatorState) bool { return isBefore(&v) || isInside(&v) && !v.hasTimedOut })
			for index := 0; index < c.honestCount && (rank == 0 || !isOpen); index++ {
				reduced[index].timeouts[height][period] = 0
			}
		}
		if slices.ContainsFunc(s[:c.honestCount], func(v validatorState) bool { return v.height <= height }) || c.losesVotes() {
			continue
		}
		// Every validator has left this height.
		summary.prepared[height], summary.ranks[height] = [maxPeriodCount]uint16{}, [maxPeriodCount]int16{}
		for index := range c.honestCount {
			v := &reduced[index]
			v.prepares[height], v.commits[height], v.timeouts[height] = [maxPeriodCount]uint16{}, [maxPeriodCount]uint16{}, [maxPeriodCount]uint16{}
		}
	}
	for index := range c.honestCount {
		summary.validators[index] = maphash.Comparable(c.seed, reduced[index])
	}
	slices.Sort(summary.validators[:])
	return maphash.Comparable(c.seed, summary)
}

// visitState explores every successor of s in depth-first order, until it finds a violation.
func (c *search) visitState(s *state) {
	key := c.hashState(s)
	if _, isSeen := c.seen[key]; isSeen {
		return
	}
	c.seen[key] = struct{}{}
	if c.violation = c.findViolation(s); c.violation != "" {
		return
	}
	for index := range c.honestCount {
		c.visitSuccessors(s, index)
	}
}

func (c *search) visitSuccessors(s *state, index int) {
	v := &s[index]
	takeStep := func(name string, argument uint8, change func(v *validatorState)) {
		if c.violation != "" {
			return
		}
		next := *s
		change(&next[index])
		if c.visitState(&next); c.violation != "" {
			c.trace = append(c.trace, fmt.Sprintf("validator %d at (%d,%d): %s %d", index, v.height, v.period, name, argument))
		}
	}
	if c.losesVotes() && !slices.ContainsFunc(s[:], func(other validatorState) bool { return other.hasFence }) {
		c.visitRestores(s, index, takeStep)
	}
	height, period := v.height, v.period
	if int(height) >= c.HeightCount {
		return
	}
	hasNextHeight := int(height)+1 < c.HeightCount
	mayVote := !c.isFenced(v, height, period) && !c.isSilent(v)
	for block := v.head << 1; block <= v.head<<1|1; block++ {
		if !v.hasPrepared && mayVote && c.isJustified(s, v, block) && c.isCanonical(s, height, block) {
			takeStep("prepare", block, func(v *validatorState) { v.hasPrepared = true; v.prepares[height][period] |= 1 << block })
		}
		if !v.hasCommitted && !v.hasTimedOut && mayVote && c.findPrepared(s, height, period)>>block&1 != 0 {
			takeStep("commit", block, func(v *validatorState) {
				v.hasCommitted, v.lockRank = true, period+1
				v.commits[height][period] |= 1 << block
			})
		}
		isPrepared := false
		for anyPeriod := range uint8(c.PeriodCount) {
			isPrepared = isPrepared || c.findPrepared(s, height, anyPeriod)>>block&1 != 0
		}
		for child := block << 1; child <= block<<1|1 && hasNextHeight && isPrepared && !c.isFenced(v, height+1, 0); child++ {
			if !v.hasEarlyPrepare && c.isCanonical(s, height+1, child) {
				takeStep("early prepare", child, func(v *validatorState) {
					v.hasEarlyPrepare, v.earlyParent = true, block
					v.prepares[height+1][0] |= 1 << child
				})
			}
			if c.Mutation == CommitOnPreparedParent && !v.hasEarlyCommit && c.findPrepared(s, height+1, 0)>>child&1 != 0 {
				takeStep("early commit", child, func(v *validatorState) { v.hasEarlyCommit = true; v.commits[height+1][0] |= 1 << child })
			}
		}
		if c.findCertified(s, height)>>block&1 != 0 {
			takeStep("apply", block, func(v *validatorState) {
				enterPeriod(v, 0)
				v.hasPrepared = v.hasEarlyPrepare && v.earlyParent == block && c.Mutation != ForgetEarlyPrepare
				v.height, v.head, v.lockRank = height+1, block, 0
				v.hasEarlyPrepare, v.hasEarlyCommit, v.earlyParent = false, false, 0
			})
		}
	}
	// A timeout in the last period justifies nothing, and a second timeout only reports a higher rank.
	if !v.hasTimedOut && !c.isSilent(v) && int(period)+1 < c.PeriodCount {
		takeStep("time out with lock rank", v.lockRank, func(v *validatorState) { v.hasTimedOut = true; v.timeouts[height][period] |= 1 << v.lockRank })
	}
	for next := period + 1; int(next) < c.PeriodCount; next++ {
		isSearched := !c.HasEmptyDisk || int(next)+1 < c.PeriodCount
		if isSearched && c.findReportedRank(s, height, next-1) >= 0 {
			takeStep("enter period", next, func(v *validatorState) { enterPeriod(v, next) })
		}
	}
}

// visitRestores erases the durable state of a validator, which then adopts the highest status of two honest peers.
// The Byzantine validator's reply shows nothing.
func (c *search) visitRestores(s *state, index int, takeStep func(string, uint8, func(*validatorState))) {
	for silentPeer := range validatorCount {
		if silentPeer == index || c.HasEmptyDisk && silentPeer < c.honestCount {
			continue
		}
		takeStep("restore without a reply from", uint8(silentPeer), func(v *validatorState) {
			*v = validatorState{prepares: v.prepares, commits: v.commits, timeouts: v.timeouts}
			for peerIndex, peer := range s {
				if peerIndex != index && peerIndex != silentPeer && slices.Compare([]uint8{peer.height, peer.period}, []uint8{v.height, v.period}) > 0 {
					v.height, v.head, v.period = peer.height, peer.head, peer.period
				}
			}
			v.hasFence, v.fenceHeight, v.fencePeriod = true, v.height, v.period
			v.mayRepeatProposal = !c.isFenced(v, s[index].height+2, 0)
		})
	}
}

// Run visits every reachable state, or stops at the first violation.
func Run(config Config) Result {
	c := &search{Config: config, honestCount: 3, neededCount: 2, seen: make(map[uint64]struct{}), seed: maphash.MakeSeed()}
	if config.HasOldDisk {
		c.honestCount, c.neededCount = 4, 3
	}
	c.visitState(new(state))
	slices.Reverse(c.trace)
	return Result{StateCount: len(c.seen), Violation: c.violation, Trace: c.trace}
}
