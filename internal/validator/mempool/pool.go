// Package mempool runs a dataplane.Core in a validator: it gives the core its clock, messages and workers, and
// performs its actions on the transport, the fetcher and the ledger.
package mempool

import (
	"context"
	"crypto/ed25519"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"hash/maphash"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/validator/catchup"
	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/internal/validator/site"
	"github.com/dovetail-clearing/dovetail/internal/validator/timeline"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// ErrClosed reports a call after Close.
var ErrClosed = errors.New("mempool is closed")

// Config configures a Pool. The Pool owns the Data channel of Messenger, and serves catchup.KindBatch.
type Config struct {
	Messenger transport.Messenger
	Fetcher   *catchup.Fetcher
	Ledger    *ledger.Ledger
	// GetLag returns the number of blocks that are proven to be certified above the head.
	GetLag func() uint64
	// GetLinkRate returns the rate at which Messenger sends, in bytes a second.
	GetLinkRate func() int
	// GetTime returns the time on which validators agree. It is time.Now if nil.
	GetTime func() time.Time
	Logger  *slog.Logger
	// Timeline, unless nil, gets the progress of each submission.
	Timeline *timeline.Log
}

// Identity is this node's part in a snapshot.
type Identity struct {
	ID         protocol.ValidatorID
	SigningKey ed25519.PrivateKey
}

// Pool is safe for concurrent use.
type Pool struct {
	config    Config
	network   protocol.Network
	hashSeed  maphash.Seed
	startTime time.Time
	// signatures gets those that the workers verify.
	signatures *signature.ValidCache

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	// jobs never blocks, because the core starts no more jobs than its capacity.
	jobs chan dataplane.Action
	// gatherTurn is empty while a worker is in waitForJobs. One gathers at a time, because idle ones would each take one job.
	gatherTurn chan *gathering
	// gatherEnd tells that worker that a proposal waits for a batch.
	gatherEnd   chan struct{}
	identity    atomic.Pointer[Identity]
	deliveryErr atomic.Pointer[error]
	registries  atomic.Pointer[recentRegistries]
	suspicions  sync.Map // a suspicion by protocol.ValidatorID

	// decoder and received belong to the transport's receive goroutine.
	decoder  dataplane.Decoder
	received dataplane.MessageReceived
	// inbox holds the messages that found the core busy.
	inbox        chan *queuedMessage
	droppedCount atomic.Uint64

	mutex sync.Mutex
	core  *dataplane.Core
	timer *time.Timer
	// timerDeadline is that of timer, by the core's clock.
	timerDeadline time.Duration
	sendBuffer    []byte
	fetches       map[protocol.Hash]context.CancelFunc
	waiters       []*waiter
	refusedCount  uint64
	// acceptedUse has each bucket as of the latest submission that was accepted here.
	acceptedUse map[registry.AllowanceKey]execution.AllowanceState
	// retryBytes has the sums of pendingCharges.
	pendingCharges []pendingCharge
	retryBytes     map[registry.AllowanceKey]int
}

// New starts a Pool with the ledger's pending batches. It spreads nothing until SetValidators.
func New(config Config) *Pool {
	if config.GetTime == nil {
		config.GetTime = time.Now
	}
	workerCount := runtime.GOMAXPROCS(0)
	p := &Pool{
		config: config, network: config.Ledger.Network(), hashSeed: maphash.MakeSeed(), startTime: time.Now(),
		jobs: make(chan dataplane.Action, workerCount*jobsPerWorker), timer: time.NewTimer(0),
		fetches: make(map[protocol.Hash]context.CancelFunc), inbox: make(chan *queuedMessage, maxInboxLength),
		acceptedUse: make(map[registry.AllowanceKey]execution.AllowanceState), gatherTurn: make(chan *gathering, 1), gatherEnd: make(chan struct{}, 1),
		retryBytes: make(map[registry.AllowanceKey]int), signatures: signature.NewValidCache(),
	}
	p.gatherTurn <- new(gathering)
	p.ctx, p.cancel = context.WithCancel(context.Background())
	p.decoder.ParseTransaction = p.parseForwardedTransaction
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // Read never fails.
	coreConfig := dataplane.Config{
		OpenCodeword: p.openCodeword, WorkerCount: cap(p.jobs),
		// No validator sends a batch each microsecond, so this keeps sequence numbers increasing across restarts.
		FirstSequence: uint64(config.GetTime().UnixMicro()),
		Head:          p.describeBlock(&protocol.Block{Header: config.Ledger.Head().Header}),
		Random:        rand.New(rand.NewChaCha8(seed)),
	}
	if config.Timeline != nil {
		coreConfig.OnProgress = func(now time.Duration, event timeline.Event, transaction *dataplane.Transaction) {
			config.Timeline.RecordTransaction(event, p.startTime.Add(now), transaction.Body)
		}
	}
	for _, batch := range config.Ledger.ListPendingBatches() {
		coreConfig.Batches = append(coreConfig.Batches, p.describeBatch(batch))
	}
	p.core = dataplane.New(coreConfig, 0)
	p.deliveryErr.Store(new(error))
	p.recordRegistry()
	config.Fetcher.Serve(catchup.KindBatch, p.serveBatch)
	config.Messenger.Handle(transport.Data, p.receiveMessage)
	p.goroutines.Go(func() { consumeChannel(p.ctx, p.timer.C, p.handleTimer) })
	p.goroutines.Go(func() { consumeChannel(p.ctx, p.inbox, p.drainInbox) })
	for range workerCount {
		p.goroutines.Go(func() { consumeChannel(p.ctx, p.gatherTurn, p.runJobs) })
	}
	return p
}

// Close stops the Pool and abandons its uncertified submissions. It must be called once.
func (p *Pool) Close() {
	p.mutex.Lock()
	p.cancel()
	p.mutex.Unlock()
	p.goroutines.Wait()
}

// GetSignatureCache returns the signatures of the latest valid batches, so that the retry of a transaction that another
// validator accepted needs no verification here.
func (p *Pool) GetSignatureCache() *signature.ValidCache { return p.signatures }

func (p *Pool) getRoundInterval(header *protocol.Header) time.Duration {
	return p.config.Ledger.Genesis().Parameters.GetRoundInterval(header)
}

func (p *Pool) readClock() time.Duration { return time.Since(p.startTime) }

// SetValidators sets the snapshot of the current epoch. identity is nil for a node that is not in it.
func (p *Pool) SetValidators(snapshot *protocol.Snapshot, identity *Identity) {
	event := dataplane.ValidatorsChanged{Snapshot: snapshot}
	if identity != nil {
		p.identity.Store(identity)
		event.Self, event.IsMember = identity.ID, true
	}
	p.postEvent(event)
}

// SetSites sets this validator's site and its peers. A peer outside the snapshot gets shards only once it is listed here.
func (p *Pool) SetSites(sites dataplane.SitesChanged) { p.postEvent(sites) }

// ListSiteGroups is dataplane.Core.ListSiteGroups.
func (p *Pool) ListSiteGroups() []site.Group {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.core.ListSiteGroups()
}

// OnCommit releases the batches of block. The caller calls it for every block, in order, after the ledger has
// committed it; that includes the blocks of a catch-up.
func (p *Pool) OnCommit(block *protocol.Block) {
	p.recordRegistry()
	p.postEvent(dataplane.LagChanged{BlockCount: p.config.GetLag()})
	p.postEvent(p.describeBlock(block))
	p.releaseCharges()
}

func (p *Pool) describeBlock(block *protocol.Block) dataplane.BlockApplied {
	// A proposal of an overlapping round is up to three blocks above the head. Limits change only between epochs.
	next, last := p.config.Ledger.GetBlockLimits(block.Header.Height+1), p.config.Ledger.GetBlockLimits(block.Header.Height+3)
	return dataplane.BlockApplied{
		Height: block.Header.Height, Timestamp: block.Header.Timestamp, Proposer: block.Header.Proposer, Manifest: block.Manifest,
		RoundInterval: p.getRoundInterval(&block.Header),
		// Turns are timed in the versions whose round interval can change.
		HasTimedTurns: p.config.Ledger.Head().Registry.Version.Rules().CommitsRoundInterval,
		HintBytes:     p.getHintBytes(),
		NextLimits: dataplane.BlockLimits{
			ByteCount: int(min(next.Bytes, last.Bytes)), BatchCount: int(min(next.BatchCount, last.BatchCount)),
			EntryCount: min(p.config.Ledger.GetMaxEntries(block.Header.Height+1), p.config.Ledger.GetMaxEntries(block.Header.Height+3)),
		},
	}
}

// Statistics are those of the core, the submissions that were refused, and the messages that found the inbox full.
type Statistics struct {
	dataplane.Statistics
	RefusedTransactions, DroppedMessages uint64
}

// GetStatistics returns the current statistics.
func (p *Pool) GetStatistics() Statistics {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return Statistics{p.core.GetStatistics(), p.refusedCount, p.droppedCount.Load()}
}

// consumeChannel calls handle for each element of channel, until ctx ends.
func consumeChannel[T any](ctx context.Context, channel <-chan T, handle func(T)) {
	for ctx.Err() == nil {
		select {
		case element := <-channel:
			handle(element)
		case <-ctx.Done():
		}
	}
}

func (p *Pool) handleTimer(time.Time) {
	height := p.config.Ledger.Head().Header.Height
	lag, linkRate := dataplane.LagChanged{BlockCount: p.config.GetLag()}, float64(p.config.GetLinkRate())
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delay := p.readClock() - p.timerDeadline
	// The lag counts from the head. After a commit, OnCommit reports the new one.
	if height == p.config.Ledger.Head().Header.Height {
		p.handleEvent(lag)
	}
	p.handleEvent(dataplane.ClockRead{Sequence: uint64(p.config.GetTime().UnixMicro())})
	p.timerDeadline = time.Duration(1<<63 - 1)
	p.handleEvent(dataplane.Tick{LinkRate: linkRate, Delay: delay})
	p.deliveryErr.Store(new(p.core.CheckDelivery()))
	p.config.Fetcher.SetOutpaced(p.core.IsOutpaced())
}

func (p *Pool) postEvent(event dataplane.Event) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.handleEvent(event)
}

// handleEvent needs p.mutex.
func (p *Pool) handleEvent(event dataplane.Event) {
	if p.ctx.Err() != nil {
		return
	}
	now := p.readClock()
	for _, action := range p.core.Handle(now, event) {
		p.performAction(action)
	}
	if deadline := p.core.GetDeadline(); deadline < p.timerDeadline {
		p.timerDeadline = max(deadline, now)
		p.timer.Reset(deadline - now)
	}
}

// performAction needs p.mutex, so it does no disk I/O.
func (p *Pool) performAction(action dataplane.Action) {
	switch action := action.(type) {
	case dataplane.Send:
		p.sendBuffer = dataplane.AppendMessage(p.sendBuffer[:0], action.Message)
		p.config.Messenger.Send(transport.Data, action.To, p.sendBuffer)
	case dataplane.Broadcast:
		p.sendBuffer = dataplane.AppendMessage(p.sendBuffer[:0], action.Message)
		p.config.Messenger.Broadcast(transport.Data, p.sendBuffer)
	case dataplane.Multicast:
		p.sendBuffer = dataplane.AppendMessage(p.sendBuffer[:0], action.Message)
		p.config.Messenger.Multicast(transport.Data, action.To, p.sendBuffer)
	case *dataplane.BuildBatch, *dataplane.ValidateBatch:
		p.jobs <- action
	case dataplane.FetchBatch:
		p.startFetch(action)
	case dataplane.CancelFetch:
		p.cancelFetch(action.Hash)
	case dataplane.BatchResolved:
		p.notifyWaiters(action)
	case dataplane.CheckObsolete:
		p.goroutines.Go(func() { p.postEvent(p.findObsolete(action)) })
	case dataplane.DropBatch:
		// The drop precedes the build of an equal batch, which the eviction may cause. Only its disk I/O follows later.
		p.goroutines.Go(p.config.Ledger.StartBatchDrop(action.Hash))
	case dataplane.ReportInvalidData:
		p.goroutines.Go(func() {
			p.config.Logger.Warn("ignoring a validator while it sends invalid data", "validator", action.Validator, "error", action.Err)
		})
	default:
		panic(fmt.Sprintf("mempool: unknown action %T", action))
	}
}
