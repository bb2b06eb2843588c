package consensus

import (
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// Never is the deadline of a Core that waits only for events.
const Never = time.Duration(math.MaxInt64)

const (
	// maxFailures is the number of invalid messages after which a peer is ignored.
	maxFailures = 3
	// failureWindow is the interval at which failures are forgotten. It spans many rounds, so that faulty
	// validators cannot cause pairings in each, but ends during a stall, so that a repaired one is heard.
	failureWindow = 30 * time.Second
)

// Config holds what a Core needs at process start.
type Config struct {
	Network    protocol.Network
	Parameters protocol.Parameters
	// Head is the last applied block. At genesis its header is Genesis.BuildHeader.
	Head *protocol.CertifiedBlock
	// Record is that of the last durable SaveRecord, or nil.
	Record []byte
	// Seed is the signature of the last durable SaveSeed, or nil.
	Seed *protocol.BLSSignature
	// BeganEmpty applies the empty-disk rule, unless Record says that the validator has recovered.
	BeganEmpty bool
	// AwaitsLaunch means that an operator's claim, and no record, says that the validator has never voted. If the restart
	// procedure finds a certified block, the data directory counts as empty, unless ClaimTime precedes block 1.
	AwaitsLaunch bool
	ClaimTime    protocol.Time
	// Nonce must be unpredictable and new at every start.
	Nonce Nonce
	// GetCryptography is called once for each epoch, from that of the head to the one after that of the
	// head's child. The head is Head, or the block of the latest BlockApplied. It cannot fail.
	GetCryptography func(epoch uint64) Cryptography
	// GetVersion returns the protocol version of an epoch. It is called together with GetCryptography.
	GetVersion func(epoch uint64) protocol.Version
}

// Core is one validator's consensus state. It is not safe for concurrent use.
type Core struct {
	network         protocol.Network
	parameters      protocol.Parameters
	getCryptography func(epoch uint64) Cryptography
	getVersion      func(epoch uint64) protocol.Version
	epochs          []*epochState
	random          *rand.Rand

	head *protocol.CertifiedBlock
	// current decides the child of head.
	current *round
	overlap overlapState

	restart    restartState
	recorder   recorder
	seed       seedState
	timing     timing
	suspension suspension
	absence    absence
	inherited  inheritedWaits
	clock      clock
	lag        lagState
	buffer     messageBuffer
	copies     []delayedCopy
	// failures counts each peer's invalid messages, and invalidSigners has the senders of invalid stake
	// votes, until failureResetAt.
	failures       map[protocol.ValidatorID]int
	invalidSigners protocol.Bitmap
	failureResetAt time.Duration
	counters       Counters

	// now is the monotonic time of the event that is being handled.
	now      time.Duration
	deadline time.Duration
	actions  []Action
}

// New returns a Core at the start of the restart procedure. Its first deadline is now.
func New(config Config, now Instant) (*Core, error) {
	if config.Nonce == (Nonce{}) {
		return nil, errors.New("consensus: Config.Nonce is zero, expected fresh random bytes")
	}
	saved, err := decodeRecord(config.Record)
	if err != nil {
		return nil, err
	}
	c := &Core{
		network:         config.Network,
		parameters:      config.Parameters,
		getCryptography: config.GetCryptography,
		getVersion:      config.GetVersion,
		random:          rand.New(rand.NewPCG(binary.BigEndian.Uint64(config.Nonce[:]), binary.BigEndian.Uint64(config.Nonce[8:]))),
		restart:         newRestartState(config.Nonce, config.BeganEmpty && !saved.HasRecovered, config.AwaitsLaunch, config.ClaimTime),
		recorder:        recorder{unrestored: saved},
		timing:          newTiming(config.Parameters.GetRoundInterval(&config.Head.Header)),
		suspension:      suspension{nextReturnTimes: make(map[protocol.ValidatorID]time.Duration)},
		failures:        make(map[protocol.ValidatorID]int),
		now:             now.Monotonic,
	}
	c.clock = newClock(now, c.random)
	c.setHead(config.Head)
	c.seed.restoreSeed(config.Seed)
	c.deadline = now.Monotonic
	return c, nil
}

// GetDeadline returns the monotonic time of the next Tick, or Never. Every Handle call may change it.
func (c *Core) GetDeadline() time.Duration { return c.deadline }

// Handle processes event. The returned slice is valid until the next call.
func (c *Core) Handle(now Instant, event Event) []Action {
	clear(c.actions)
	if c.deadline <= now.Monotonic {
		c.timing.contention.RecordDelay(now.Monotonic - c.deadline)
	}
	c.now, c.actions = now.Monotonic, c.actions[:0]
	c.clock.addReading(now)
	switch e := event.(type) {
	case MessageReceived:
		c.counters.ReceivedMessages[e.Message.Kind()]++
		c.counters.ReceivedBytes[e.Message.Kind()] += uint64(e.Size)
		c.absence.addSender(e.From)
		c.handleMessage(e)
	case RecordSaved:
		c.handleRecordSaved(e)
	case BlockBuilt:
		c.handleBlockBuilt(e.Block)
	case BlockValidated:
		c.handleBlockValidated(e)
	case QuorumSilent:
		// The outage has probably lost the proposals, and its end should not wait for ticks.
		c.current.period.maxTickWait = 0
		clear(c.timing.executionStarts) // Their durations would include it.
	case PeersSilent:
		c.absence.setSilentPeers(e.Peers)
	case BlockApplied:
		if e.Block.Header.Height == c.current.number {
			c.setHead(e.Block)
		}
	}
	// A rule's own message can complete a quorum locally, which enables earlier rules again.
	for c.advance(); c.buffer.needsReplay || c.deadline <= now.Monotonic; c.advance() {
		c.replayBuffer()
	}
	c.assertInvariants()
	return c.actions
}

func (c *Core) handleMessage(e MessageReceived) {
	if len(c.failures) > 0 && c.now >= c.failureResetAt {
		clear(c.failures)
		c.invalidSigners = nil
	}
	if c.failures[e.From] >= maxFailures {
		return
	}
	switch m := e.Message.(type) {
	case *Priority:
		c.handlePriority(e, m)
	case *Proposal:
		c.handleProposal(e, m)
	case *Body:
		c.handleBody(e.From, m)
	case *CommitteeVote:
		c.handleCommitteeVote(e, m)
	case *CommitteeQuorum:
		c.handleCommitteeQuorum(e.From, m)
	case *PrepareVote:
		c.handlePrepareVote(e, m)
	case *CommitVote:
		c.handleCommitVote(e, m)
	case *TimeoutVote:
		c.handleTimeoutVote(e, m)
	case *PrepareQuorum:
		if r := c.routePrepare(e, m.RoundPeriod, m.Parent); r != nil {
			c.acceptLock(r, e.From, m)
		}
	case *TimeoutQuorum:
		if c.admitQuorum(e, m.RoundPeriod) {
			c.acceptTimeoutQuorum(e.From, m)
		}
	case *TickVote:
		c.handleTickVote(e, m)
	case *TickQuorum:
		if c.current.period.IsBefore(m.RoundPeriod) {
			c.bufferMessage(e, m.RoundPeriod)
		}
		c.acceptTickQuorum(e.From, m)
	case *CommitQuorum:
		c.handleCommitQuorum(e, m)
	case *Request:
		c.handleRequest(e.From, m)
	case *StatusRequest:
		c.handleStatusRequest(e.From, m)
	case *StatusReply:
		c.handleStatusReply(e.From, m)
	case *Evidence:
		c.handleEvidence(e.From, m)
	case *SeedShares:
		c.handleSeedShares(e.From, m)
	case *Seed:
		c.acceptSeed(e.From, m)
	}
}

// advance applies every rule whose condition holds, and recomputes the deadline. Rules are idempotent.
func (c *Core) advance() {
	c.deadline = Never
	c.advanceRestart()
	c.advanceClock()
	c.advanceSeed()
	c.advanceSelection(c.current)
	c.advanceStakeVotes()
	c.advanceDecision()
	c.advanceOverlap()
	c.advanceResend()
	c.advanceTicks()
	c.advanceCatchUp()
	c.advanceCopies()
	c.saveRecord()
}

func (c *Core) sendProbe(probe *Send) {
	if len(probe.To) > 0 {
		c.emit(*probe)
	}
}

func (c *Core) hasReached(moment time.Duration) bool { return c.now >= moment }

// scheduleTick makes the rules run again at moment, unless that has passed.
func (c *Core) scheduleTick(moment time.Duration) {
	if !c.hasReached(moment) {
		c.deadline = min(c.deadline, moment)
	}
}

// pollTimer schedules a Tick at moment, and reports whether the rule that waits for it may run now.
func (c *Core) pollTimer(moment time.Duration) (isDue bool) {
	c.scheduleTick(moment)
	return c.hasReached(moment)
}

// setTimer sets *timer to delay from now, and schedules a Tick.
func (c *Core) setTimer(timer *time.Duration, delay time.Duration) {
	*timer = c.now + delay
	c.deadline = min(c.deadline, *timer)
}

// repeatAdvance makes Handle apply the rules once more before it returns.
func (c *Core) repeatAdvance() { c.deadline = c.now }

func (c *Core) emit(action Action) { c.actions = append(c.actions, action) }

// delayedCopy is a further copy of a Broadcast or a Send.
type delayedCopy struct {
	at     time.Duration
	action Action
}

// scheduleCopies spaces the copies out, because the transport would coalesce simultaneous ones.
func (c *Core) scheduleCopies(action Action) {
	c.copies = append(c.copies, delayedCopy{c.now + copySpacing, action})
	if c.timing.sendsThirdCopy() {
		c.copies = append(c.copies, delayedCopy{c.now + 2*copySpacing, action})
	}
	c.scheduleTick(c.now + copySpacing)
}

func (c *Core) broadcastWithCopies(message Message) {
	c.emit(Broadcast{message})
	if c.timing.copiesVotes() {
		c.scheduleCopies(Broadcast{message})
	}
}

// sendToAggregators sends a stake vote. A quorum waits for the slowest of two thirds of the votes, so
// copies shorten it more than any other hop.
func (c *Core) sendToAggregators(epoch *epochState, vote Message, aggregators ...protocol.ValidatorID) {
	if peers := slices.DeleteFunc(slices.Clone(aggregators), epoch.isSelf); len(peers) > 0 && c.timing.copiesVotes() {
		c.scheduleCopies(Send{To: peers, Message: vote})
	}
	c.send(epoch, vote, aggregators...)
}

// cancelVoteCopies drops the copies of stake votes when their round is applied or discarded, because a prepare promises
// batches that are retained only until then.
func (c *Core) cancelVoteCopies() {
	c.copies = slices.DeleteFunc(c.copies, func(pending delayedCopy) bool {
		send, isStakeVote := pending.action.(Send)
		slot, _, _ := GetSlot(send.Message)
		return isStakeVote && slot.Parent != c.current.parentHash
	})
}

func (c *Core) advanceCopies() {
	c.copies = slices.DeleteFunc(c.copies, func(pending delayedCopy) bool {
		isDue := c.pollTimer(pending.at)
		if isDue {
			c.emit(pending.action)
		}
		return isDue
	})
}

// send takes ownership of targets. If they include the local validator, it handles message at once.
func (c *Core) send(epoch *epochState, message Message, targets ...protocol.ValidatorID) {
	slices.Sort(targets)
	targets = slices.Compact(targets)
	index := slices.IndexFunc(targets, epoch.isSelf)
	if index >= 0 {
		targets = slices.Delete(targets, index, index+1)
	}
	if len(targets) > 0 {
		c.emit(Send{To: targets, Message: message})
	}
	if index >= 0 {
		c.handleMessage(MessageReceived{From: epoch.self.ID, Message: message})
		c.repeatAdvance()
	}
}

// recordFailure notes that peer sent a message that no honest validator sends.
func (c *Core) recordFailure(peer protocol.ValidatorID) {
	if len(c.failures) == 0 {
		c.failureResetAt = c.now + failureWindow
	}
	c.counters.InvalidMessages++
	c.failures[peer]++
}
