package dataplane

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// batcherWeight is added to a batcher's weight, because it carries the transactions of many firms.
	batcherWeight = 0.5
	// The weights of the senders that resume after a halt add up to about resumedWeight before they see each other: two
	// for each firm, and the batchers.
	resumedWeight = 2 + batcherWeight
	// A validator counts as a sender, and its backlog as stated, for activityLifetime after its latest broadcast.
	activityLifetime = 2 * time.Second
	// If the network were their limit, senders with a backlog would cause more than minBacklogShare of the load.
	minBacklogShare = 0.25
	// minBatchCharge is the least that a batch counts, so that the limits on bytes also bound batch counts.
	minBatchCharge = minBatchBytes
)

func computeCharge(byteCount int) int { return max(byteCount, minBatchCharge) }

// shares divides the capacity among the validators that broadcast, max-min by weight. A firm's busy senders
// divide its weight evenly. Each batch states whether its sender has a backlog, and every validator sees every batch, so
// a sender computes its own share with no round trip.
//
// A sender always has its weight's part of the capacity, whatever the others use or state.
type shares struct {
	*environment
	usages          table[protocol.ValidatorID, usage]
	firmSenders     table[protocol.FirmID, []*usage]
	senders         []*usage
	firmBacklogEnds table[protocol.FirmID, time.Duration]
	// backlogTime is when another validator last stated a backlog, and ownBacklogTime when this one did. Its current
	// run of such batches began at ownBacklogStart.
	backlogTime, ownBacklogTime, ownBacklogStart time.Duration
	// sharedBacklogTime is when the senders with a backlog last caused minBacklogShare of the load.
	sharedBacklogTime time.Duration
	// phase, from 0 to 1, separates the senders that resume at the same time.
	phase float64
}

type usage struct {
	sender *peer
	// firm is nil unless it is in shares.senders.
	firm                        *firm
	bytes                       meter
	activityTime, broadcastTime time.Duration
	report                      Report
}

func newShares(e *environment) *shares {
	return &shares{environment: e, backlogTime: distantPast, ownBacklogTime: distantPast, sharedBacklogTime: distantPast, phase: e.random.Float64()}
}

// recordActivity makes sender count as one.
func (s *shares) recordActivity(sender *peer) *usage {
	u := s.usages.obtain(sender.id)
	if u.firm == nil {
		*u = usage{sender: sender, firm: sender.firm}
		s.senders = append(s.senders, u)
		siblings := s.firmSenders.obtain(u.firm.id)
		*siblings = append(*siblings, u)
	}
	u.activityTime = s.now
	return u
}

// recordBroadcast takes the shard bytes of a batch.
func (s *shares) recordBroadcast(sender *peer, byteCount int, report Report) {
	u := s.recordActivity(sender)
	u.bytes.add(s.now, byteCount)
	u.report, u.broadcastTime = report, s.now
	if report.HasFirmBacklog {
		*s.firmBacklogEnds.obtain(u.firm.id) = s.now + activityLifetime
	}
	switch {
	case !report.HasBacklog:
	case sender != s.self:
		s.backlogTime = s.now
	default:
		if s.now-s.ownBacklogTime > activityLifetime {
			s.ownBacklogStart = s.now
		}
		s.ownBacklogTime = s.now
	}
}

// removeIdleSenders also decides whether the others' backlogs are the network's. One slow gateway would otherwise stop every
// validator's measurement of the baseline load and the base delay, and delay every repair.
func (s *shares) removeIdleSenders() {
	var totalRate, backlogRate float64
	s.senders = slices.DeleteFunc(s.senders, func(u *usage) bool {
		if s.now-u.broadcastTime >= activityLifetime {
			u.report = Report{}
		}
		rate := u.bytes.getRate(s.now)
		if totalRate += rate; u.report.HasBacklog {
			backlogRate += rate
		}
		if s.now-u.activityTime < activityLifetime {
			return false
		}
		siblings := s.firmSenders.obtain(u.firm.id)
		*siblings = slices.DeleteFunc(*siblings, func(other *usage) bool { return other == u })
		*u = usage{}
		return true
	})
	if backlogRate > minBacklogShare*totalRate || backlogRate > 0 && s.chain.isRecovering(s.now) {
		s.sharedBacklogTime = s.now
		s.chain.extendDrain(s.now)
	}
}

func (s *shares) hasForeignBacklog() bool { return s.now-s.backlogTime < activityLifetime }

func (s *shares) hasAnyBacklog() bool { return s.now-s.sharedBacklogTime < activityLifetime }

func (s *shares) hasBacklog(sender *peer) bool { return s.usages.obtain(sender.id).report.HasBacklog }

// hasFirmBacklog reports whether a validator of firm has a backlog of that firm's transactions. It outlasts the
// backlog, whose last batches are then still on their way.
func (s *shares) hasFirmBacklog(firm protocol.FirmID) bool {
	return s.now < *s.firmBacklogEnds.obtain(firm)
}

// ownsTransaction reports whether this validator is the one of its firm's senders that OwnerKey selects.
func (s *shares) ownsTransaction(transaction *Transaction) bool {
	if transaction.Firm != s.self.firm.id {
		return false
	}
	rank := 0
	for _, u := range *s.firmSenders.obtain(transaction.Firm) {
		if u.sender.id < s.self.id {
			rank++
		}
	}
	return int(transaction.OwnerKey%uint32(s.countFirmSenders(s.self))) == rank
}

// countFirmSenders includes sender itself.
func (s *shares) countFirmSenders(sender *peer) int {
	count := len(*s.firmSenders.obtain(sender.firm.id))
	if s.usages.obtain(sender.id).firm == nil {
		count++
	}
	return max(count, 1)
}

// computeFirmPart divides the firm's weight among sender and those of its other senders that have a backlog, or that
// send at a similar or higher rate.
func (s *shares) computeFirmPart(sender *peer) float64 {
	count, rate := 1, s.getRate(sender)
	for _, u := range *s.firmSenders.obtain(sender.firm.id) {
		if u.sender != sender && (u.report.HasBacklog || u.bytes.getRate(s.now) > rate/2) {
			count++
		}
	}
	return sender.firm.weight / float64(count)
}

// computeWeight returns the even share for a nil sender.
func (s *shares) computeWeight(sender *peer) float64 {
	switch {
	case sender == nil:
		return s.getEvenWeight()
	case s.chain.isBatcher(sender.id):
		return s.computeFirmPart(sender) + batcherWeight
	}
	return s.computeFirmPart(sender)
}

// getRate returns the shard bytes a second that sender broadcasts.
func (s *shares) getRate(sender *peer) float64 {
	return s.usages.obtain(sender.id).bytes.getRate(s.now)
}

// exceedsShare reports whether sender causes more than its weight's part of load.
func (s *shares) exceedsShare(sender *peer, load float64) bool {
	return s.getRate(sender) > s.computeWeight(sender)*load
}

// computeOwnRate returns this validator's part of capacity. A backlog often starts at all senders at once, so
// it takes what the others leave only after baseDelay, when it has seen theirs.
func (s *shares) computeOwnRate(capacity float64, baseDelay time.Duration, carriesForwards bool) float64 {
	ownWeight := s.computeFirmPart(s.self)
	if carriesForwards {
		ownWeight += batcherWeight
	}
	type claim struct{ demand, weight float64 }
	claims, totalWeight := make([]claim, 0, len(s.senders)), ownWeight
	for _, u := range s.senders {
		if u.sender == s.self {
			continue
		}
		c := claim{u.bytes.getRate(s.now), s.computeWeight(u.sender)}
		// A batcher with a backlog gets no forwards.
		if u.report.HasBacklog {
			c = claim{math.Inf(1), s.computeFirmPart(u.sender)}
		}
		claims, totalWeight = append(claims, c), totalWeight+c.weight
	}
	slices.SortFunc(claims, func(a, b claim) int { return cmp.Compare(a.demand/a.weight, b.demand/b.weight) })
	remaining := capacity
	for _, c := range claims {
		if c.demand > remaining*c.weight/totalWeight {
			break
		}
		remaining, totalWeight = remaining-c.demand, totalWeight-c.weight
	}
	rate := remaining * ownWeight / totalWeight
	if s.now-s.ownBacklogTime > activityLifetime || s.now-s.ownBacklogStart < baseDelay {
		rate = min(rate, ownWeight*capacity+s.getRate(s.self))
		if s.chain.isRecovering(s.now) {
			rate = min(rate, ownWeight*capacity/resumedWeight)
		}
	}
	return rate
}
