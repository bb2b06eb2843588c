package consensus

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// The signers of a quorum may all have lost their disks, and with them its block. A validator that has the quorum then waits for
// that block, and no other is justified. After AuthorizeRecovery on 1/3 of stake, it abandons a block that nobody holds.
// journal/decisions/lost-blocks.md has the safety argument.
const (
	recoveryReportInterval = 2 * time.Second
	recoveryReportLifetime = 10 * time.Second
	// abandonmentTimeout gives each reachable holder several chances to report, and the download time to find it.
	abandonmentTimeout = 15 * time.Second
)

// RecoveryReport lists the blocks that the sender can serve. It is broadcast only during an operators' recovery.
type RecoveryReport struct {
	Round uint64
	// IsAuthorized means that the sender's record is from AuthorizeRecovery, and its disk still counts as old.
	IsAuthorized bool
	HeldBlocks   []protocol.Hash
}

// Kind implements Message.
func (*RecoveryReport) Kind() Kind { return KindRecoveryReport }

// Code implements codec.Message.
func (m *RecoveryReport) Code(c *codec.Coder) {
	codec.Uint64(c, &m.Round)
	c.Bool(&m.IsAuthorized)
	codec.List(c, "held blocks", &m.HeldBlocks, maxRetainedBlocks, (*protocol.Hash).Code)
}

type recoveryState struct {
	// isAuthorized holds from AuthorizeRecovery until Core.MayShowHead.
	isAuthorized bool
	reports      map[protocol.ValidatorID]receivedReport
	checkAt      time.Duration
	// loss has been the result of every check since lossStart.
	loss      loss
	lossStart time.Duration
	// reason explains the wait for a block, or is empty.
	reason string
}

type receivedReport struct {
	*RecoveryReport
	expiry time.Duration
}

// loss describes quorums in round whose blocks no reporting validator holds. The zero value means none.
type loss struct {
	round uint64
	// block is that of the decision or the lock. It is zero if only the blocks of later rounds are lost.
	block protocol.Hash
}

// getBindingLock returns the lock, unless its block is abandoned. Such a lock is still reported, and justifies every block.
func (r *round) getBindingLock() *PrepareQuorum {
	if r.lock.GetRank() <= r.abandonedRank {
		return nil
	}
	return r.lock
}

// findAwaitedQuorum returns the quorum whose block r needs, or nil.
func (r *round) findAwaitedQuorum() *BlockQuorum {
	if r.decision != nil {
		return &r.decision.BlockQuorum
	}
	if lock := r.getBindingLock(); lock != nil {
		return &lock.BlockQuorum
	}
	return nil
}

func (c *Core) buildRecoveryReport() *RecoveryReport {
	r := c.current
	report := &RecoveryReport{Round: r.number, IsAuthorized: c.recovery.isAuthorized}
	for _, block := range r.retained {
		report.HeldBlocks = append(report.HeldBlocks, block.hash)
	}
	if block := r.findLockedBlock(); block != nil && block.validity == validityValid {
		report.HeldBlocks = append(report.HeldBlocks, block.hash)
	}
	return report
}

func (c *Core) handleRecoveryReport(from protocol.ValidatorID, m *RecoveryReport) {
	if c.current.epoch.getStake(from) > 0 {
		c.recovery.reports[from] = receivedReport{m, c.now + recoveryReportLifetime}
	}
}

// advanceRecovery exchanges reports during an operators' recovery, and abandons a loss that lasts for abandonmentTimeout.
func (c *Core) advanceRecovery() {
	s, r := &c.recovery, c.current
	if s.isAuthorized && c.MayShowHead() {
		s.isAuthorized, s.reason, c.recorder.isDirty = false, "", true
	}
	if !s.isAuthorized && len(s.reports) == 0 || !c.pollTimer(s.checkAt) {
		return
	}
	c.setTimer(&s.checkAt, recoveryReportInterval)
	maps.DeleteFunc(s.reports, func(_ protocol.ValidatorID, report receivedReport) bool { return c.hasReached(report.expiry) })
	var authorizedStake uint64
	if s.isAuthorized {
		authorizedStake = r.epoch.getOwnStake()
	}
	for peer, report := range s.reports {
		if report.IsAuthorized && report.Round == r.number {
			authorizedStake += r.epoch.getStake(peer)
		}
	}
	own, isRecoveryProven := c.buildRecoveryReport(), r.epoch.includesHonestStake(authorizedStake)
	if s.isAuthorized || isRecoveryProven {
		c.emit(Broadcast{own})
	}
	var found loss
	if s.reason = ""; isRecoveryProven {
		found, s.reason = c.findLoss(own)
	}
	if found != s.loss {
		s.loss, s.lossStart = found, c.now
	}
	if found != (loss{}) && c.hasReached(s.lossStart+abandonmentTimeout) {
		c.abandonLoss(found)
	}
}

// findLoss evaluates own and the peers' reports. reason is empty unless the current round waits for a block.
func (c *Core) findLoss(own *RecoveryReport) (found loss, reason string) {
	r := c.current
	if quorum := r.findAwaitedQuorum(); quorum != nil && !slices.Contains(own.HeldBlocks, quorum.Block) {
		found.block = quorum.Block
	}
	if found.block == (protocol.Hash{}) && c.lag.provenHeight <= r.number {
		return loss{}, ""
	}
	const holderReason = "validator %d reports that it holds the next block"
	reportedStake := r.epoch.getOwnStake()
	for _, peer := range slices.Sorted(maps.Keys(c.recovery.reports)) {
		report := c.recovery.reports[peer]
		if report.Round > r.number {
			return loss{}, fmt.Sprintf(holderReason, peer)
		}
		if report.Round == r.number {
			reportedStake += r.epoch.getStake(peer)
		}
		if found.block != (protocol.Hash{}) && slices.Contains(report.HeldBlocks, found.block) {
			found.block, reason = protocol.Hash{}, fmt.Sprintf(holderReason, peer)
		}
	}
	if reason != "" && c.lag.provenHeight <= r.number {
		return loss{}, reason
	}
	if !r.epoch.isQuorum(reportedStake) {
		return loss{}, "the next block may be lost, and abandoning it needs reports from more than 2/3 of stake"
	}
	found.round = r.number
	return found, fmt.Sprintf("no reachable validator holds a block that has a quorum, so the recovery abandons it after %v", abandonmentTimeout)
}

// abandonLoss makes the validator vote in the current round again. The quorums of found stay valid, and peers may repeat them.
func (c *Core) abandonLoss(found loss) {
	r := c.current
	if found.block != (protocol.Hash{}) {
		r.abandonedRank = r.findAwaitedQuorum().Period + 1
		r.decision, r.isApplying = nil, false
		c.emit(ReportAbandonedBlock{Height: r.number, Hash: found.block})
	}
	// Later rounds are descendants of a lost block, or lost themselves.
	c.lag.provenHeight, c.lag.proof, c.buffer = 0, nil, messageBuffer{}
	if r.decision != nil {
		c.lag.provenHeight, c.lag.proof = r.number, r.decision
	} else if c.mayTimeOut(r) {
		// A timeout that was cast before a commit quorum arrived may never have been signed.
		r.period.timeout.isCast = false
		c.castTimeout()
	}
	c.recovery.loss, c.recovery.reason = loss{}, ""
}
