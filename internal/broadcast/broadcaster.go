// Package broadcast delivers a batch to every validator in two hops. The batcher Reed-Solomon codes
// the batch into one-datagram shards, signs their Merkle root and sends each shard to a relay, which
// sends it to everyone. docs/data-plane.md describes the protocol.
package broadcast

import (
	"crypto"
	"runtime"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/dovetail-clearing/dovetail/internal/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	maxWorkers        = 4
	decodeQueueLength = 256
)

// Messenger is the part of the transport that a Broadcaster uses. No method may block or retain message.
type Messenger interface {
	Send(channel transport.Channel, to protocol.ValidatorID, message []byte)
	Broadcast(channel transport.Channel, message []byte)
	GetPacketCounts() transport.PacketCounts
}

// Config configures a Broadcaster.
type Config struct {
	Network   protocol.Network
	Messenger Messenger
	// Admit decides whether to assemble and relay a validly signed broadcast of length bytes. It runs
	// under the Broadcaster's lock, so it must not call the Broadcaster.
	Admit func(batcher protocol.ValidatorID, length int) bool
	// Deliver receives each admitted payload, or ErrNotCodeword, once and on a worker goroutine. It may
	// retain payload but not modify it.
	Deliver func(batcher protocol.ValidatorID, payload []byte, err error)
	// DropShard injects faults in tests: if it returns true, a shard of batcher is not relayed or served.
	DropShard func(batcher protocol.ValidatorID) bool
}

// Statistics are cumulative counters and current estimates.
type Statistics struct {
	SentPayloads, DecodedPayloads uint64
	// AbandonedPayloads counts broadcasts of which too few shards arrived.
	AbandonedPayloads                                            uint64
	RelayedShards, ReassignedShards, ServedShards, InvalidShards uint64
	RepairRequests                                               uint64
	// Spread and Jitter are as in Status.
	Spread, Jitter time.Duration
	// DeliveryRatio is the fraction of a broadcast's shards that arrive without repair.
	DeliveryRatio float64
	// Capacity is as in Status.
	Capacity float64
}

// peer is what a Broadcaster knows of one validator. It survives snapshot changes.
type peer struct {
	validator *protocol.Validator // nil outside the current snapshot

	lastShardTime   time.Time
	lastShardNumber uint64 // Broadcaster.shardNumber at lastShardTime
	hasMissedShard  bool   // it did not relay an assigned shard, and has sent none since

	// Shards of this batcher at or below retiredSequence are ignored; see retirementLifetime.
	retiredSequence uint64
	retiredUntil    time.Time
	incompleteBytes int

	invalidLimiter, repairLimiter *rate.Limiter // created on first use
}

// Broadcaster is safe for concurrent use.
type Broadcaster struct {
	config      Config
	decodeQueue chan *assembly
	done        chan struct{}
	workers     sync.WaitGroup

	mutex         sync.Mutex
	self          protocol.ValidatorID
	signer        crypto.Signer
	peers         []peer // indexed by ID
	relays        relaySelector
	relayLimiters map[protocol.FirmID]*rate.Limiter
	serveLimiter  *rate.Limiter
	assemblies    map[broadcastID]*assembly
	sequence      uint64
	shardNumber   uint64 // counts received shards, which measures silence independently of load
	conditions    conditions
	congestion    congestion
	statistics    Statistics
	buffer        []byte // for outgoing messages
}

// New starts a Broadcaster, which ignores all messages until SetValidators.
func New(config Config) *Broadcaster {
	b := &Broadcaster{
		config:       config,
		decodeQueue:  make(chan *assembly, decodeQueueLength),
		done:         make(chan struct{}),
		serveLimiter: rate.NewLimiter(servedShardsPerSecond, servedShardsPerSecond/4),
		assemblies:   make(map[broadcastID]*assembly),
		conditions:   newConditions(),
		congestion:   newCongestion(time.Now()),
	}
	for range min(runtime.GOMAXPROCS(0), maxWorkers) {
		b.workers.Go(b.runWorker)
	}
	return b
}

// Close stops the workers. Deliver is not called after it returns.
func (b *Broadcaster) Close() {
	close(b.done)
	b.workers.Wait()
}

// SetValidators sets the batchers and relays. signer is nil if self is not in snapshot.
func (b *Broadcaster) SetValidators(snapshot *protocol.Snapshot, self protocol.ValidatorID, signer crypto.Signer) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.self, b.signer = self, signer
	for id := range b.peers {
		b.peers[id].validator = nil
	}
	now := time.Now()
	for index := range snapshot.Validators {
		validator := &snapshot.Validators[index]
		for len(b.peers) <= int(validator.ID) {
			b.peers = append(b.peers, peer{lastShardTime: now, lastShardNumber: b.shardNumber})
		}
		b.peers[validator.ID].validator = validator
	}
	b.relays = newRelaySelector(snapshot)
	b.relayLimiters = make(map[protocol.FirmID]*rate.Limiter)
}

// getPeer returns nil for an ID above every ID of the snapshots so far.
func (b *Broadcaster) getPeer(id protocol.ValidatorID) *peer {
	if int(id) >= len(b.peers) {
		return nil
	}
	return &b.peers[id]
}

// HandleMessage processes a message for which IsMessage is true. It does not retain message.
func (b *Broadcaster) HandleMessage(from protocol.ValidatorID, message []byte) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch {
	case !IsMessage(message) || b.getPeer(from) == nil:
	case message[0] == kindRepairRequest:
		b.handleRepairRequest(from, message)
	default:
		b.handleShard(from, message)
	}
}

// Status is the result of Tick.
type Status struct {
	// IsBusy reports that a broadcast remains, so Tick is due again in about 50 ms.
	IsBusy bool
	// IsDelayed reports that a broadcast is overdue: it needs repair or waits for a worker.
	IsDelayed bool
	// BacklogBytes is the size of the complete broadcasts that wait for Deliver to return.
	BacklogBytes int
	// Spread is the time from the first to the last shard of a broadcast.
	Spread time.Duration
	// Jitter is the interquartile range of the shards' arrival times, which a few late relays do not change.
	Jitter time.Duration
	// Capacity is the payload rate, in bytes per second, that all batchers together should stay below.
	// Load is their current rate.
	Capacity, Load float64
	// IsEconomizing reports recent congestion: the caller should send less, at the cost of latency.
	IsEconomizing bool
}

// Tick repairs and retires broadcasts.
func (b *Broadcaster) Tick() (status Status) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now, queueAge := time.Now(), time.Duration(0)
	for _, a := range b.assemblies {
		if a.state == stateDecoding {
			queueAge = max(queueAge, now.Sub(a.completionTime))
			status.BacklogBytes += a.length
		}
		if !a.isLossRecorded && now.After(b.computeOverdueTime(a).Add(lossGrace)) {
			a.isLossRecorded = true
			b.congestion.recordLoss(a)
		}
		if a.outbound != nil {
			b.reassignShards(a, now)
		} else if a.state == stateCollecting {
			b.requestRepair(a, now)
		}
		age := now.Sub(a.startTime)
		status.IsDelayed = status.IsDelayed || a.isUnfinished() && age > b.conditions.computeRepairDelay()
		if !a.isMeasured && age >= maxSpread {
			a.isMeasured = true
			b.conditions.recordArrivals(a)
		}
		if age >= assemblyLifetime && a.state != stateDecoding {
			b.retireAssembly(a, now)
		}
	}
	b.congestion.update(now, queueAge, b.config.Messenger.GetPacketCounts())
	status.Capacity, status.Load, status.IsEconomizing = b.congestion.capacity, b.congestion.load, b.congestion.isEconomizing(now)
	status.IsBusy, status.Spread, status.Jitter = len(b.assemblies) > 0, b.conditions.spread, b.conditions.jitter
	return status
}

// IsAssembling reports whether a broadcast that claims to be the batch with hash is partly received,
// or is waiting for Deliver to return.
func (b *Broadcaster) IsAssembling(hash protocol.Hash) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, a := range b.assemblies {
		if a.hint == [hintBytes]byte(hash[:]) && a.isUnfinished() {
			return true
		}
	}
	return false
}

// GetStatistics returns the current statistics.
func (b *Broadcaster) GetStatistics() Statistics {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	statistics := b.statistics
	statistics.Spread, statistics.Jitter, statistics.DeliveryRatio = b.conditions.spread, b.conditions.jitter, b.conditions.deliveryRatio
	statistics.Capacity = b.congestion.capacity
	return statistics
}

func (b *Broadcaster) shouldDropShard(batcher protocol.ValidatorID) bool {
	return b.config.DropShard != nil && b.config.DropShard(batcher)
}
