// Package byzantine turns one of the lab's own validators into a faulty one. An unmodified validator runs
// inside; the Attacker edits, delays and adds to what it sends, and signs with that validator's keys.
package byzantine

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/counters"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	censoredFirm = 0
	// memoryLength bounds each list of remembered messages.
	memoryLength = 64
)

// RoundPeriods holds a round-period for each kind of message.
type RoundPeriods [consensus.KindCount]consensus.RoundPeriod

// Config identifies the faulty validator.
type Config struct {
	Network protocol.Network
	Self    protocol.ValidatorID
	Keys    *keys.Validator
	// Snapshot names the relays of flooded batches.
	Snapshot *protocol.Snapshot
	// IsSecondTwin makes the validator skip the restart procedure, which no side of a fork attack has
	// the stake to complete.
	IsSecondTwin bool
	// FirstTwinRoundPeriods has, for each kind, the last round-period that the first twin signed before the
	// partition. The second is silent up to there: a proof against it would exclude it from committees.
	FirstTwinRoundPeriods RoundPeriods
	Counters              *counters.Set
}

// Attacker is a transport.Messenger once Wrap has been called.
type Attacker struct {
	transport.Messenger
	config    Config
	behaviors atomic.Pointer[[]scenario.Behavior]

	// handlerMutex keeps injected messages from entering the handler alongside received ones.
	handlerMutex     sync.Mutex
	consensusHandler transport.Handler

	mutex sync.Mutex
	// priorities, forgeries and dataMessages hold the latest elements, oldest first.
	priorities   []consensus.Priority
	forgeries    []forgery
	dataMessages [][]byte
	// round-period is the latest period with a priority, first heard at roundPeriodTime. selectionTime is the time
	// from then to the first committee vote, in the latest period that had one.
	roundPeriod     consensus.RoundPeriod
	roundPeriodTime time.Time
	selectionTime   time.Duration
	hasHeardVote    bool
	isFlooding      bool
}

// New returns an Attacker that behaves honestly.
func New(config Config) *Attacker {
	a := &Attacker{config: config}
	a.behaviors.Store(new([]scenario.Behavior))
	return a
}

// Wrap puts the Attacker in front of messenger.
func (a *Attacker) Wrap(messenger transport.Messenger) transport.Messenger {
	a.Messenger = messenger
	return a
}

// SetBehaviors replaces the behaviors in force.
func (a *Attacker) SetBehaviors(behaviors []scenario.Behavior) { a.behaviors.Store(&behaviors) }

func (a *Attacker) hasBehavior(behavior scenario.Behavior) bool {
	return slices.Contains(*a.behaviors.Load(), behavior)
}

// countIf counts one event if condition holds, and returns condition.
func (a *Attacker) countIf(condition bool, counter counters.Counter) bool {
	if condition {
		a.config.Counters.Add(counter, 1)
	}
	return condition
}

func remember[T any](list *[]T, element T) {
	if len(*list) == memoryLength {
		*list = slices.Delete(*list, 0, 1)
	}
	*list = append(*list, element)
}

// Handle implements transport.Messenger.
func (a *Attacker) Handle(channel transport.Channel, handler transport.Handler) {
	if channel == transport.Consensus {
		a.handlerMutex.Lock()
		a.consensusHandler = handler
		a.handlerMutex.Unlock()
		a.Messenger.Handle(channel, a.receiveConsensusMessage)
		return
	}
	a.Messenger.Handle(channel, func(from protocol.ValidatorID, data []byte) {
		if channel == transport.Data && a.hasBehavior(scenario.BehaviorFlood) {
			a.mutex.Lock()
			remember(&a.dataMessages, bytes.Clone(data))
			a.mutex.Unlock()
		}
		if channel == transport.Data && a.hasBehavior(scenario.BehaviorCensor) {
			data = a.censorForward(data)
		}
		handler(from, data)
	})
}

func (a *Attacker) deliver(from protocol.ValidatorID, data []byte) {
	a.handlerMutex.Lock()
	defer a.handlerMutex.Unlock()
	a.consensusHandler(from, data)
}

func (a *Attacker) receiveConsensusMessage(from protocol.ValidatorID, data []byte) {
	if message, err := consensus.DecodeMessage(data); err == nil {
		a.mutex.Lock()
		a.observe(from, message)
		a.mutex.Unlock()
	}
	a.deliver(from, data)
}

func (a *Attacker) observe(from protocol.ValidatorID, message consensus.Message) {
	if !a.isFlooding && a.hasBehavior(scenario.BehaviorFlood) {
		a.isFlooding = true
		go a.flood()
	}
	switch m := message.(type) {
	case *consensus.Priority:
		// Other faulty validators flood with far-off rounds.
		if m.Proposer != from || a.roundPeriod.Round > 0 && m.Round > a.roundPeriod.Round+memoryLength {
			return
		}
		if a.roundPeriod.IsBefore(m.RoundPeriod) {
			a.roundPeriod, a.roundPeriodTime, a.hasHeardVote = m.RoundPeriod, time.Now(), false
		}
		remember(&a.priorities, *m)
	case *consensus.CommitteeVote:
		if m.Priority.RoundPeriod == a.roundPeriod && !a.hasHeardVote {
			a.selectionTime, a.hasHeardVote = time.Since(a.roundPeriodTime), true
		}
	case *consensus.Request:
		for _, forged := range a.forgeries {
			if m.NeedsBody && forged.proposal.Priority.Block == m.Block {
				a.transmit([]protocol.ValidatorID{from}, &forged.proposal.Body)
			}
		}
	}
}

// Send implements transport.Messenger.
func (a *Attacker) Send(channel transport.Channel, to protocol.ValidatorID, data []byte) {
	if a.withholdsData(channel, data) {
		return
	}
	if !a.isIntercepting(channel) || !a.intercept([]protocol.ValidatorID{to}, data) {
		a.Messenger.Send(channel, to, data)
	}
}

// Multicast implements transport.Messenger.
func (a *Attacker) Multicast(channel transport.Channel, to []protocol.ValidatorID, data []byte) {
	if a.withholdsData(channel, data) {
		return
	}
	if !a.isIntercepting(channel) || !a.intercept(slices.Clone(to), data) {
		a.Messenger.Multicast(channel, to, data)
	}
}

// Broadcast implements transport.Messenger.
func (a *Attacker) Broadcast(channel transport.Channel, data []byte) {
	if a.withholdsData(channel, data) {
		return
	}
	if !a.isIntercepting(channel) || !a.intercept(a.ListPeers(), data) {
		a.Messenger.Broadcast(channel, data)
	}
}

// BroadcastThroughSites implements transport.Messenger.
func (a *Attacker) BroadcastThroughSites(data []byte, options transport.SiteBroadcast) {
	if !a.isIntercepting(transport.Consensus) || !a.intercept(a.ListPeers(), data) {
		a.Messenger.BroadcastThroughSites(data, options)
	}
}

func (a *Attacker) isIntercepting(channel transport.Channel) bool {
	return channel == transport.Consensus && (len(*a.behaviors.Load()) > 0 || a.config.IsSecondTwin)
}

func (a *Attacker) transmit(to []protocol.ValidatorID, messages ...consensus.Message) {
	for _, message := range messages {
		a.Messenger.Multicast(transport.Consensus, to, consensus.EncodeMessage(message))
	}
}

// intercept reports whether a behavior replaced the sending of data.
func (a *Attacker) intercept(to []protocol.ValidatorID, data []byte) bool {
	message, err := consensus.DecodeMessage(data)
	if err != nil {
		return false
	}
	if request, isRequest := message.(*consensus.StatusRequest); isRequest && a.config.IsSecondTwin {
		go a.answerOwnStatusRequest(request.Nonce)
		return true
	}
	if slot, _, isOwn := GetOwnSlot(message, a.config.Self); isOwn && a.config.IsSecondTwin && !a.config.FirstTwinRoundPeriods[slot.Kind].IsBefore(slot.RoundPeriod) {
		return true
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.ContainsFunc(*a.behaviors.Load(), func(behavior scenario.Behavior) bool {
		interceptor := interceptors[behavior]
		return interceptor != nil && interceptor(a, to, message)
	})
}

// answerOwnStatusRequest tells the inner validator that no peer is ahead of its disk.
func (a *Attacker) answerOwnStatusRequest(nonce consensus.Nonce) {
	reply := consensus.EncodeMessage(&consensus.StatusReply{Nonce: nonce})
	for _, peer := range a.ListPeers() {
		a.deliver(peer, reply)
	}
}

// GetOwnSlot is consensus.GetSlot for the messages that self signed, a proposal's priority included.
func GetOwnSlot(message consensus.Message, self protocol.ValidatorID) (slot consensus.Slot, block protocol.Hash, isOwn bool) {
	if proposal, isProposal := message.(*consensus.Proposal); isProposal {
		message = &proposal.Priority
	}
	slot, block, canConflict := consensus.GetSlot(message)
	return slot, block, canConflict && slot.Signer == self
}
