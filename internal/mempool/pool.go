// Package mempool spreads submitted transactions to every validator as batches, and keeps the batches
// until a block certifies them. docs/data-plane.md describes the protocol and its limits.
package mempool

import (
	"context"
	"crypto"
	"hash/maphash"
	"log/slog"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/broadcast"
	"github.com/dovetail-clearing/dovetail/internal/catchup"
	"github.com/dovetail-clearing/dovetail/internal/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	busyTickInterval = 50 * time.Millisecond
	idleTickInterval = 250 * time.Millisecond
	// faultPenalty is how long a validator is ignored after it sent provably invalid data. It only has
	// to bound the wasted checks. A long one would strand the validator's clients after the fault ends.
	faultPenalty       = 3 * time.Second
	penaltyLogInterval = time.Minute
	auditDuration      = 10 * time.Second
)

// peer is what a Pool knows of one validator.
type peer struct {
	firm protocol.FirmID

	lastHeartbeatTime, lastBatchTime time.Time
	// suspectedUntil: it did not batch a forwarded transaction, so it gets no more.
	suspectedUntil time.Time
	// A penalty covers only the route of the offence. All validators see an invalid broadcast, but only
	// one sees a forward or a pull. If that one then refused broadcasts, honest validators would hold
	// different batches, and the censorship rule would fire on honest proposers.
	broadcastsIgnoredUntil, forwardsIgnoredUntil, advertisementsIgnoredUntil time.Time
	// auditedUntil: it sent a certified transaction, so each transaction from it is looked up.
	auditedUntil  time.Time
	isBeingPulled bool
}

// wasHeardAfter reports whether a batch or a heartbeat of the peer arrived after start.
func (p *peer) wasHeardAfter(start time.Time) bool {
	return p.lastBatchTime.After(start) || p.lastHeartbeatTime.After(start)
}

// Pool is safe for concurrent use.
type Pool struct {
	config      Config
	broadcaster *broadcast.Broadcaster
	hashSeed    maphash.Seed
	ctx         context.Context
	cancel      context.CancelFunc
	goroutines  sync.WaitGroup
	batcherWake chan struct{}

	// evictionMutex keeps the ledger's pending batches consistent with batches and pins: eviction
	// holds it exclusively. It is taken before mutex.
	evictionMutex sync.RWMutex

	// The broadcaster calls the Pool under its own lock, so it is never called under mutex.
	mutex    sync.Mutex
	self     protocol.ValidatorID
	isMember bool
	snapshot *protocol.Snapshot
	peers    map[protocol.ValidatorID]*peer // the current snapshot's validators
	schedule schedule
	quotas   quotas
	network  broadcast.Status

	height     uint64
	ledgerTime protocol.Time
	progress   progress

	ingress     ingress
	queue       batchQueue
	batches     batchTable
	validations validationQueue
	waits       map[protocol.Hash]*batchWait
	pins        map[protocol.Hash]pin

	pullCount                                     int
	lastAdvertisementTime, lastSweepTime          time.Time
	lastHeartbeatTime, lastCongestedHeartbeatTime time.Time
	lastNormalHeartbeatTime                       time.Time
	// lastUndisputedTime is when the heartbeats last did not contradict this validator's view of congestion.
	lastUndisputedTime time.Time
	statistics         Statistics
}

// New starts a Pool with the ledger's pending batches. It spreads nothing until SetValidators.
func New(config Config) *Pool {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	head, now := config.Ledger.GetHeader(), time.Now()
	p := &Pool{
		config:      config,
		hashSeed:    maphash.MakeSeed(),
		batcherWake: make(chan struct{}, 1),
		snapshot:    &protocol.Snapshot{},
		quotas:      newQuotas(now),
		height:      head.Height,
		ledgerTime:  head.Timestamp,
		progress:    newProgress(now),
		ingress:     newIngress(),
		queue:       batchQueue{fingerprints: make(map[uint64]bool)},
		batches:     newBatchTable(),
		waits:       make(map[protocol.Hash]*batchWait),
		pins:        make(map[protocol.Hash]pin),
	}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	p.broadcaster = broadcast.New(broadcast.Config{
		Network:   config.Network,
		Messenger: config.Messenger,
		Admit:     p.admitBroadcast,
		Deliver:   p.receiveBroadcast,
		DropShard: p.shouldDropShard,
	})
	p.network = p.broadcaster.Tick()
	for _, batch := range config.Ledger.ListPendingBatches() {
		held := p.describeBatch(batch, origin{})
		held.isListed = true
		p.insertBatch(held, now)
	}
	config.Fetcher.Serve(catchup.KindBatch, p.serveBatch)
	config.Messenger.Handle(transport.Data, p.handleMessage)
	p.goroutines.Go(p.runTimers)
	p.goroutines.Go(p.runBatcher)
	return p
}

// Close stops the Pool and abandons its uncertified submissions. It must be called once.
func (p *Pool) Close() {
	p.mutex.Lock()
	p.cancel()
	p.mutex.Unlock()
	p.broadcaster.Close()
	p.goroutines.Wait()
}

// SetValidators sets the snapshot of the current epoch. signer holds this validator's signing key in
// snapshot. It is nil if self is not in snapshot; such a node only receives.
func (p *Pool) SetValidators(snapshot *protocol.Snapshot, self protocol.ValidatorID, signer crypto.Signer) {
	p.broadcaster.SetValidators(snapshot, self, signer)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	peers := make(map[protocol.ValidatorID]*peer, len(snapshot.Validators))
	for index := range snapshot.Validators {
		validator := &snapshot.Validators[index]
		if peers[validator.ID] = p.peers[validator.ID]; peers[validator.ID] == nil {
			peers[validator.ID] = &peer{firm: validator.Firm}
		}
	}
	p.snapshot, p.peers, p.self = snapshot, peers, self
	p.isMember = signer != nil && peers[self] != nil
	p.quotas.setWeights(snapshot)
	p.schedule = newSchedule(p.config.Network, snapshot, p.computeTerm())
}

// OnCommit releases the batches of block. The caller calls it for every block, in order, after the
// ledger has committed it; that includes the blocks of a catch-up.
func (p *Pool) OnCommit(block *protocol.Block) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	p.height, p.ledgerTime = block.Header.Height, block.Header.Timestamp
	byteCount := 0
	for _, hash := range block.Manifest {
		p.batches.certified.add(hash)
		p.signalArrival(hash)
		if held := p.batches.held[hash]; held != nil {
			byteCount += held.byteCount
			p.removeBatch(held, true)
		}
	}
	p.recordCommit(&block.Header, byteCount, now)
	p.updateQuotas(now)
	if term := p.computeTerm(); term != p.schedule.term {
		p.schedule = newSchedule(p.config.Network, p.snapshot, term)
	}
}

// GetStatistics returns the current statistics.
func (p *Pool) GetStatistics() Statistics {
	broadcastStatistics := p.broadcaster.GetStatistics()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	statistics, now := p.statistics, time.Now()
	statistics.Broadcast = broadcastStatistics
	statistics.PendingBatchCount, statistics.PendingBatchBytes = len(p.batches.held), p.batches.byteCount
	statistics.PendingSubmissionCount = len(p.ingress.submissions)
	for _, held := range p.batches.held {
		statistics.OldestPendingAge = max(statistics.OldestPendingAge, now.Sub(held.arrivalTime))
	}
	for _, s := range p.ingress.unbatched {
		if s.isUnbatched {
			statistics.OldestPendingAge = max(statistics.OldestPendingAge, now.Sub(s.submitTime))
		}
	}
	return statistics
}

func (p *Pool) handleMessage(from protocol.ValidatorID, message []byte) {
	if broadcast.IsMessage(message) {
		p.broadcaster.HandleMessage(from, message)
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	sender, now := p.peers[from], time.Now()
	if len(message) == 0 || sender == nil || p.ctx.Err() != nil {
		return
	}
	switch message[0] {
	case kindForward:
		p.handleForward(from, message, now)
	case kindHeartbeat:
		p.handleHeartbeat(from, message, now)
	case kindAdvertisement:
		p.handleAdvertisement(from, message, now)
	}
}

// penalizePeer extends ignoredUntil, a field of the peer with id.
func (p *Pool) penalizePeer(id protocol.ValidatorID, ignoredUntil *time.Time, cause error) {
	now := time.Now()
	if now.Sub(*ignoredUntil) > penaltyLogInterval {
		p.config.Logger.Warn("ignoring a validator while it sends invalid data", "validator", id, "error", cause)
	}
	*ignoredUntil = now.Add(faultPenalty)
}

func (p *Pool) isCensored(firm protocol.FirmID) bool {
	return p.config.Hooks.Censor != nil && p.config.Hooks.Censor(firm)
}

func (p *Pool) isDroppingRelay() bool {
	return p.config.Hooks.DropRelay != nil && p.config.Hooks.DropRelay()
}

func (p *Pool) shouldDropShard(batcher protocol.ValidatorID) bool {
	if p.config.Hooks.Censor == nil {
		return p.isDroppingRelay()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isDroppingRelay() || p.peers[batcher] != nil && p.isCensored(p.peers[batcher].firm)
}

func (p *Pool) runTimers() {
	timer := time.NewTimer(busyTickInterval)
	defer timer.Stop()
	for {
		select {
		case <-p.ctx.Done():
			return
		case <-timer.C:
		}
		status := p.broadcaster.Tick()

		p.mutex.Lock()
		now := time.Now()
		p.network = p.discountLocalCongestion(status, now)
		p.economizeWhileSaturated(now)
		p.updateQuotas(now)
		p.sendHeartbeat(now)
		p.sendAdvertisement(now)
		overdue := p.takeOverdueSubmissions(now)
		isBusy := status.IsBusy || len(p.ingress.unbatched) > 0
		isSweepDue := now.Sub(p.lastSweepTime) >= sweepInterval
		if isSweepDue {
			p.lastSweepTime = now
			p.logCongestion()
		}
		p.mutex.Unlock()

		p.retrySubmissions(overdue)
		if isSweepDue {
			p.evictBatches(now)
		}
		if isBusy {
			timer.Reset(busyTickInterval)
		} else {
			timer.Reset(idleTickInterval)
		}
	}
}

func (p *Pool) logCongestion() {
	if p.network.IsEconomizing || p.progress.admittedRate < totalByteRate {
		p.config.Logger.Debug("the data plane is congested", "admitted", int(p.progress.admittedRate), "capacity", int(p.network.Capacity), "load", int(p.network.Load),
			"spread_ms", p.network.Spread.Milliseconds(), "rate", int(p.quotas.rate.total), "pending", int(p.quotas.pending.total),
			"held", p.batches.byteCount, "unbatched", len(p.ingress.unbatched), "queued", p.queue.byteCount)
	}
}
