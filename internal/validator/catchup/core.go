// Package catchup pulls objects reliably from peers, serves theirs, and downloads missed blocks. Core holds
// every rule, as a deterministic state machine. Fetcher and Syncer run it in a validator.
// docs/network.md specifies the protocol.
package catchup

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// Instant is a monotonic time from any fixed origin. It is never negative.
type Instant = time.Duration

// Never is the deadline of a Core that needs no timer.
const Never Instant = math.MaxInt64

// PeerStatus is the transport's view of one peer.
type PeerStatus struct {
	IsReachable bool
	// RoundTrip is 0 if none was measured.
	RoundTrip time.Duration
	// Silence is the time since the peer's latest packet.
	Silence time.Duration
}

// Host answers a Core's queries from memory. Its methods do not block and change nothing.
type Host interface {
	// GetHeight returns the height of the last applied block.
	GetHeight() uint64
	// GetStoredHeight returns the height that is advertised to peers, which is at least GetHeight.
	GetStoredHeight() uint64
	// ListPeers returns the peers in a deterministic order, without this validator.
	ListPeers() []protocol.ValidatorID
	GetPeerStatus(id protocol.ValidatorID) PeerStatus
	// GetQueuedBytes returns the bytes of earlier Send actions that have not left this validator.
	GetQueuedBytes() int
}

// Config configures a Core.
type Config struct {
	Host Host
	// Random is the Core's only source of randomness.
	Random *rand.Rand
	// MaxReads bounds the outstanding ReadObject actions.
	MaxReads int
	// GetBroadcastBytes, unless nil, returns the broadcast's bytes that have not left this validator.
	GetBroadcastBytes func() int
	// GetLinkRate, unless nil, returns the transport's estimate of the link's rate, in bytes a second.
	GetLinkRate func() int
	// GetSlowRoundTrip, unless nil, is transport.Transport.GetSlowRoundTrip.
	GetSlowRoundTrip func() time.Duration
	// IsOutpaced, unless nil, reports that this validator has too little CPU time to follow the ledger.
	IsOutpaced func() bool
}

// Statistics are a Core's gauges and cumulative counters.
type Statistics struct {
	// WindowBytes is the congestion window for peers of other firms.
	WindowBytes int
	// RemoteBytes and SiblingBytes count the chunks received from other firms and from this one.
	RemoteBytes, SiblingBytes uint64
	// SentRequests and ReceivedRefusals count this validator's requests, and SentRefusals those of peers.
	SentRequests, ReceivedRefusals, SentRefusals uint64
}

// Core is the fetcher, the server and the block pipeline of one validator. It has no goroutine, lock,
// clock or I/O, and equal inputs give equal outputs.
type Core struct {
	config     Config
	now        Instant
	actions    []Action
	lastTask   TaskID
	statistics Statistics

	fetchTable
	sourceTable
	firmTable
	batchTable
	claimTable
	pipeline
	server
}

// NewCore returns a Core with no fetch and no target.
func NewCore(config Config) *Core {
	return &Core{
		config: config, fetchTable: newFetchTable(config.Random), sourceTable: newSourceTable(),
		batchTable: newBatchTable(), pipeline: newPipeline(), server: newServer(),
	}
}

// Handle processes event. The returned slice is valid until the next call.
func (c *Core) Handle(now Instant, event Event) []Action {
	clear(c.actions)
	c.now, c.actions = now, c.actions[:0]
	switch event := event.(type) {
	case MessageReceived:
		c.receiveMessage(event.From, event.Message)
	case FirmsChanged:
		c.setFirms(event)
	case FetchRequested:
		c.startRequestedFetch(event)
	case FetchCanceled:
		c.endFetch(c.requestedFetches[event.Fetch])
	case SyncStarted:
		c.startPipeline()
	case TargetRaised:
		c.raiseTarget(event.Height, event.Hints)
	case HeightClaimed:
		c.addClaim(event.Height, event.Peer)
	case ObjectRead:
		c.finishRead(event)
	case ObjectChecked:
		c.finishCheck(event)
	case BlockVerified:
		c.finishVerification(event.IsValid)
	case BlockApplied:
		c.finishApplication()
	}
	c.expireFetchTimers()
	c.advancePipeline()
	c.sendRequests()
	c.serveRequests()
	return c.actions
}

// GetDeadline returns when TimerExpired is due, or Never.
func (c *Core) GetDeadline() Instant {
	return min(c.getFetchDeadline(), c.pipelineDeadline, c.serverDeadline)
}

// GetTarget returns the highest height that a TargetRaised or a verified block has proved.
func (c *Core) GetTarget() uint64 { return c.target }

// GetStatistics returns the current values.
func (c *Core) GetStatistics() Statistics {
	statistics := c.statistics
	statistics.WindowBytes = c.remoteLane.window.limitBytes
	return statistics
}

func (c *Core) receiveMessage(from protocol.ValidatorID, message *Message) {
	if message.messageType == typeChunk || message.messageType == typeRefusal || message.messageType == typeDeferral {
		c.receiveReply(from, message)
		return
	}
	if _, hasLeft := slices.BinarySearch(c.former, from); hasLeft {
		return
	}
	switch message.messageType {
	case typeRequest, typeDelegation, typeRepeatedRequest, typeRepeatedDelegation:
		if request := c.recentRequests.filterRequest(from, message); request != nil {
			c.receiveRequest(from, request)
		}
	case typeAvailable:
		c.receiveAvailable(from, message)
	case typeHeightQuery, typeHeight:
		c.receiveHeight(from, message)
	}
}

func (c *Core) emitAction(action Action) { c.actions = append(c.actions, action) }

func (c *Core) allocateTask() TaskID {
	c.lastTask++
	return c.lastTask
}
