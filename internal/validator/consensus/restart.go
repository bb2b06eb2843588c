package consensus

import (
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// restartGrace is the wait for further replies when the quorum needs recovering validators.
	restartGrace = 1500 * time.Millisecond
	// Status requests back off between these intervals. A peer that starts later sends its own request,
	// which is answered with one at once.
	minStatusInterval = 700 * time.Millisecond
	maxStatusInterval = 2 * time.Second
	// statusIntervalPerPeer shortens the interval once few replies are missing: the ledger may wait for them.
	statusIntervalPerPeer = 10 * time.Millisecond
)

// restartState is the procedure that every start runs, because the disk may be a restored backup.
type restartState struct {
	nonce        Nonce
	isDiskEmpty  bool
	awaitsLaunch bool
	claimTime    protocol.Time
	isComplete   bool
	// fence is the round-period in which the last reply was counted, so no counted reply exceeds it. A period
	// that begins during the grace interval does not move it.
	fence RoundPeriod

	replies map[protocol.ValidatorID]statusReply
	// tallies count the replies in the snapshots of tallyRound and of the round after it.
	tallies         [2]replyTally
	tallyRound      uint64
	requestAt       time.Duration
	requestInterval time.Duration
	// graceEnd is 0 until the replies first form a quorum.
	graceEnd time.Duration
}

type statusReply struct {
	// firstRound is the first local round in which the reply counts: by then its round-period and lock have
	// been adopted or superseded. So an unproven claim never moves the fence, and never counts.
	firstRound   uint64
	isRecovering bool
}

type replyTally struct {
	epoch               *epochState
	stake, settledStake uint64
}

func newRestartState(nonce Nonce, isDiskEmpty, awaitsLaunch bool, claimTime protocol.Time) restartState {
	return restartState{nonce: nonce, isDiskEmpty: isDiskEmpty, awaitsLaunch: awaitsLaunch, claimTime: claimTime, replies: make(map[protocol.ValidatorID]statusReply)}
}

// MayShowHead reports whether clients may see the head, a balance or the absence of a transfer. Before
// that, the validator might show less than it showed before its restart. It never becomes false again.
func (c *Core) MayShowHead() bool {
	// A validator on an old disk counts as faulty until then, because it can hide the lock of a commit vote. An early
	// prepare quorum permits such a vote in the round after the fence.
	mayHideLock := c.current.number == c.restart.fence.Round+1 && c.current.isPipelined
	return c.restart.isComplete && c.head.Header.Height >= c.restart.fence.Round && !mayHideLock
}

// mayTimeOut reports whether the validator may sign anything in r.
func (c *Core) mayTimeOut(r *round) bool {
	return r.epoch.self != nil && c.restart.isComplete && !c.restart.isDiskEmpty && c.recorder.unrestored == nil
}

// mayVote reports whether the period of r is beyond every period in which the validator may have voted
// before its restart.
func (c *Core) mayVote(r *round) bool {
	return c.mayTimeOut(r) && !c.isFenced(c.restart.fence, r.period.RoundPeriod)
}

// isFenced reports whether a validator with fence signs only a timeout in roundPeriod, which is not before fence.
func (c *Core) isFenced(fence, roundPeriod RoundPeriod) bool {
	// The validator may have been in the round after the fence. If that is pipelined, a lock there does not show that
	// a quorum was too, so the rounds that overlap it count as well.
	lastRound := fence.Round + 1
	if c.overlap.lastPipelinedRound >= lastRound {
		lastRound += maxOverlappingRounds
	}
	return roundPeriod.Round == fence.Round && roundPeriod.Period <= fence.Period+1 ||
		roundPeriod.Round <= lastRound && roundPeriod.Period == 0
}

func (c *Core) handleStatusRequest(from protocol.ValidatorID, m *StatusRequest) {
	s := &c.restart
	if !m.IsReaction {
		if m.Nonce != (Nonce{}) {
			c.absence.addRestart(from, c.current.period.RoundPeriod)
		}
		c.clock.prober.hasPeerRestarted = true
		c.suspension.addReturn(c.now, c.current.period.Period >= firstLongPeriod || c.inherited.extension > 0, c.current.epoch, from)
	}
	if !c.chargeResponse(from, statusResponseCost) {
		return
	}
	if !s.isDiskEmpty && c.recorder.unrestored == nil {
		c.sendStatus(from, m.Nonce)
	}
	// When all start together, the first request is still in flight, and a retry follows soon anyway.
	if !s.isComplete && !m.IsReaction && !c.hasCountedReply(from) && s.requestInterval > minStatusInterval {
		c.send(c.current.epoch, &StatusRequest{Nonce: s.nonce, IsReaction: true}, from)
	}
}

func (c *Core) hasCountedReply(peer protocol.ValidatorID) bool {
	reply, isPresent := c.restart.replies[peer]
	return isPresent && reply.firstRound <= c.current.number
}

func (c *Core) handleStatusReply(from protocol.ValidatorID, m *StatusReply) {
	c.clock.addReply(from, m)
	if m.Commit != nil {
		c.acceptCommitQuorum(from, m.Commit)
	}
	if m.Lock != nil {
		c.acceptLock(c.current, from, m.Lock)
	}
	if m.Timeout != nil {
		c.acceptTimeoutQuorum(from, m.Timeout)
	}
	s, r := &c.restart, c.current
	if s.isComplete || m.Nonce != s.nonce || c.hasCountedReply(from) || r.epoch.isSelf(from) {
		return
	}
	reply := statusReply{firstRound: m.Round, isRecovering: m.IsRecovering}
	// Every validator enters a round in period 0 and without a lock, so such a reply counts as if it arrived then.
	isRoundStart := m.Period == 0 && m.Lock == nil
	if !isRoundStart && (r.period.IsBefore(m.RoundPeriod) || m.Round == r.number && m.Lock.GetRank() > r.lock.GetRank()) {
		reply.firstRound = max(m.Round, m.Round+1)
	}
	// Keeping the earlier of two replies lets a validator that trails a fast ledger complete.
	if previous, isPresent := s.replies[from]; isPresent && previous.firstRound <= reply.firstRound {
		return
	}
	s.replies[from] = reply
	if s.tallyRound == r.number {
		c.countReply(from, reply)
	}
}

func (c *Core) countReply(peer protocol.ValidatorID, reply statusReply) {
	if reply.firstRound > c.current.number {
		return
	}
	c.restart.fence = c.current.period.RoundPeriod
	for index := range c.restart.tallies {
		if tally := &c.restart.tallies[index]; !tally.epoch.isSelf(peer) {
			tally.stake += tally.epoch.getStake(peer)
			if !reply.isRecovering {
				tally.settledStake += tally.epoch.getStake(peer)
			}
		}
	}
}

func (c *Core) recountReplies() {
	s := &c.restart
	s.tallyRound, s.fence = c.current.number, c.current.period.RoundPeriod
	for index := range s.tallies {
		tally := replyTally{epoch: c.getEpoch(s.tallyRound + uint64(index))}
		if tally.epoch.self != nil && !s.isDiskEmpty {
			tally.stake = tally.epoch.self.Stake
		}
		s.tallies[index] = tally
	}
	for peer, reply := range s.replies {
		c.countReply(peer, reply)
	}
}

func (c *Core) advanceRestart() {
	s := &c.restart
	if !s.isComplete {
		if s.awaitsLaunch && c.current.number > 1 {
			// A checkpoint skips block 1, so the claim cannot be compared with it.
			isClaimTimely := c.head.Header.Height == 1 && s.claimTime < c.head.Header.Timestamp
			s.isDiskEmpty, s.awaitsLaunch, c.recorder.isDirty = s.isDiskEmpty || !isClaimTimely, false, true
		}
		if s.tallyRound != c.current.number {
			c.recountReplies()
		}
		if c.pollReplyQuorum() {
			s.isComplete, s.replies, s.tallies = true, nil, [2]replyTally{}
			c.suspension.begin(c.now)
		} else {
			c.requestStatus()
		}
	}
	if s.isDiskEmpty && c.MayShowHead() {
		s.isDiskEmpty, c.recorder.isDirty = false, true
	}
}

// pollReplyQuorum starts the grace interval when the replies need one, and reports whether they suffice now.
func (c *Core) pollReplyQuorum() bool {
	s := &c.restart
	needsGrace := false
	for _, tally := range s.tallies {
		if !tally.epoch.isQuorum(tally.stake) {
			return false
		}
		needsGrace = needsGrace || !tally.epoch.isQuorum(tally.settledStake) && tally.stake < tally.epoch.GetTotalStake()
	}
	if needsGrace && s.graceEnd == 0 {
		s.graceEnd = c.now + restartGrace
		s.requestAt = min(s.requestAt, c.now+restartGrace/2)
	}
	return c.recorder.unrestored == nil && (!needsGrace || c.pollTimer(s.graceEnd))
}

func (c *Core) requestStatus() {
	s := &c.restart
	if !c.pollTimer(s.requestAt) {
		return
	}
	s.requestInterval = min(max(2*s.requestInterval, minStatusInterval), maxStatusInterval)
	scheduleRequest := func(peerCount int) {
		c.setTimer(&s.requestAt, min(s.requestInterval, max(time.Duration(peerCount)*statusIntervalPerPeer, minStatusInterval/2)))
	}
	request := &StatusRequest{Nonce: s.nonce}
	if len(s.replies) == 0 {
		// The transport may know peers that are in no snapshot known here.
		c.emit(Broadcast{request})
		scheduleRequest(len(c.current.epoch.GetSnapshot().Validators))
		return
	}
	var targets []protocol.ValidatorID
	for _, tally := range s.tallies {
		for _, validator := range tally.epoch.GetSnapshot().Validators {
			// A reply from a later round is repeated too, because it shows how far catch-up must go.
			if !c.hasCountedReply(validator.ID) && !tally.epoch.isSelf(validator.ID) {
				targets = append(targets, validator.ID)
			}
		}
	}
	scheduleRequest(len(targets))
	c.send(c.current.epoch, request, targets...)
}
