package simulation

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/catchup"
	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
	"github.com/dovetail-clearing/dovetail/internal/validator/timeline"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	jobsPerWorker = 4
	// maxTicksPerSlice timer events in one time slice show a deadline that does not advance.
	maxTicksPerSlice = 10_000
)

// node is one validator. During a step it changes only itself and its host.
type node struct {
	protocol.Validator
	simulator    *simulator
	host         *host
	firm         *firm
	randomSource *rand.PCG
	random       *rand.Rand
	now          time.Duration
	isGateway    bool

	isPartitioned, isOutboundIsolated, isPaused bool
	// isByzantine holds for the whole run, and attack only while it misbehaves.
	isByzantine bool
	attack      *attack
	// proposedHeight is that of the latest certified block that it proposed, or 0.
	proposedHeight uint64

	endpoint
	reachability
	storage
	observation
	// The receiver reads the socket, the sender writes it, and overhead is the work that delays nothing but others.
	receiver, sender, consensusThread, overhead thread
	receiveCredit                               time.Duration
	// process is nil while the validator is killed.
	*process
}

// process is the state that a restart loses.
type process struct {
	core    *dataplane.Core
	catchUp *catchup.Core
	threads []*thread
	workers []thread
	// received is reused for each message.
	received dataplane.MessageReceived
	messenger
	voter

	fetchIDs    map[protocol.Hash]catchup.FetchID
	fetches     map[catchup.FetchID]dataplane.FetchBatch
	lastFetchID catchup.FetchID
	// unbatchedTimes has, by fingerprint, since when each submission that no batch has is waiting.
	unbatchedTimes map[uint64]time.Duration
}

func (n *node) isRunning() bool { return n.process != nil && !n.isPaused }

// isBooting reports that only consensus and the transport run yet.
func (n *node) isBooting() bool { return n.core == nil }

func (n *node) startProcess() {
	s := n.simulator
	n.now = s.now
	n.loseBatches()
	n.process = &process{fetchIDs: make(map[protocol.Hash]catchup.FetchID), fetches: make(map[catchup.FetchID]dataplane.FetchBatch), unbatchedTimes: make(map[uint64]time.Duration)}
	n.workers = make([]thread, max(int(s.CoresPerHost)/s.ValidatorsPerHost, 1))
	n.startTransport()
	n.startConsensus()
	if n.now >= 0 {
		n.startDataPlane()
	}
}

func (n *node) startDataPlane() {
	s := n.simulator
	n.now = s.now
	n.core = dataplane.New(dataplane.Config{
		OpenCodeword: n.openCodeword,
		WorkerCount:  jobsPerWorker * len(n.workers), FirstSequence: uint64(n.now.Microseconds()) + 1,
		Head: n.describeHead(), Random: n.random, OnProgress: n.recordProgress,
	}, n.now)
	n.catchUp = catchup.NewCore(catchup.Config{
		Host: n, Random: n.random, MaxReads: 2, GetLinkRate: n.scheduler.GetRate,
		GetBroadcastBytes: func() int { return n.scheduler.GetQueuedBytes(transport.Data) },
	})
	var siblings []protocol.ValidatorID
	for _, sibling := range n.firm.nodes {
		if sibling != n {
			siblings = append(siblings, sibling.ID)
		}
	}
	n.handleCatchUpEvent(catchup.FirmsChanged{Firms: s.firmIDs, Self: n.ID, Siblings: siblings})
	n.handleCatchUpEvent(catchup.SyncStarted{})
	n.handleEvent(dataplane.ValidatorsChanged{Snapshot: s.snapshot, Self: n.ID, IsMember: true})
	if s.HasSites {
		n.handleEvent(n.describeSites())
	}
}

func (n *node) recordProgress(now time.Duration, event timeline.Event, transaction *dataplane.Transaction) {
	switch event {
	case timeline.Batched, timeline.Dropped:
		delete(n.unbatchedTimes, transaction.Fingerprint)
	case timeline.Requeued:
		n.unbatchedTimes[transaction.Fingerprint] = now
	}
}

func (n *node) describeSites() dataplane.SitesChanged {
	sites := dataplane.SitesChanged{Site: n.firm.site}
	for _, other := range n.simulator.nodes {
		if other != n {
			sites.Peers = append(sites.Peers, dataplane.SitePeer{ID: other.ID, Site: other.firm.site})
		}
	}
	return sites
}

func (n *node) killProcess() {
	n.process, n.socket, n.readyCount = nil, nil, 0
	n.receiver, n.sender, n.consensusThread, n.overhead = thread{}, thread{}, thread{}, thread{}
}

func (n *node) runTimeSlice(start time.Duration) {
	n.now = max(n.now, start)
	n.readSocket()
	n.runThreads()
	n.sendTime = max(n.sendTime, start+n.sender.remaining)
	for _, c := range n.candidates {
		n.advanceCandidate(c)
	}
	n.runConsensus(start + timeSlice)
	if !n.isBooting() {
		n.runTimers(start)
	}
	n.sendPackets(start + timeSlice)
}

// runTimers runs those of the data plane and of catch-up, in the time slice from start.
func (n *node) runTimers(start time.Duration) {
	if n.attack != nil {
		n.attack.runDueMoves()
	}
	for range maxTicksPerSlice {
		deadline, catchUpDeadline := n.core.GetDeadline(), n.catchUp.GetDeadline()
		if min(deadline, catchUpDeadline) >= start+timeSlice {
			return
		}
		// The transport would coalesce a message with its copy from the next timer.
		n.now = max(n.now, min(deadline, catchUpDeadline))
		n.sendPackets(n.now)
		if deadline < catchUpDeadline {
			n.reportLag()
			n.handleEvent(dataplane.Tick{LinkRate: float64(n.scheduler.GetRate()), Delay: n.computeTimerDelay(deadline)})
		} else {
			n.handleCatchUpEvent(catchup.TimerExpired{})
		}
	}
	n.isSpinning = true
}

func (n *node) getLag() uint64 { return max(n.catchUp.GetTarget(), n.GetHeight()) - n.GetHeight() }

func (n *node) reportLag() { n.handleEvent(dataplane.LagChanged{BlockCount: n.getLag()}) }

func (n *node) receiveData(from *node, message dataplane.Message) {
	if n.attack != nil {
		message = n.attack.filterReceived(from, message)
	}
	n.received = dataplane.MessageReceived{From: from.ID, Message: message}
	n.handleEvent(&n.received)
}

// handleEvent must not be called by an action of the same Core, whose action list it would overwrite.
func (n *node) handleEvent(event dataplane.Event) {
	if n.isBooting() {
		return
	}
	for _, action := range n.core.Handle(n.now, event) {
		n.performAction(action)
	}
}

func (n *node) performAction(action dataplane.Action) {
	s := n.simulator
	switch action := action.(type) {
	case dataplane.Send:
		n.sendFiltered([]protocol.ValidatorID{action.To}, action.Message)
	case dataplane.Broadcast:
		n.sendFiltered(s.idsByStake, action.Message)
	case dataplane.Multicast:
		n.sendFiltered(action.To, action.Message)
	case *dataplane.BuildBatch:
		n.startJob(s.scaleCost(signatureCost+decodeCost, len(action.Transactions)), func() { n.handleEvent(n.buildBatch(action)) })
	case *dataplane.ValidateBatch:
		n.validateBatch(action)
	case dataplane.FetchBatch:
		n.startFetch(action)
	case dataplane.CancelFetch:
		n.handleCatchUpEvent(catchup.FetchCanceled{Fetch: n.removeFetch(action.Hash)})
	case dataplane.BatchResolved:
		n.resolveBatch(action)
	case dataplane.CheckObsolete:
		n.startThread(s.scaleCost(executeCost, len(action.Batches)+len(action.Transactions)), func() {
			n.handleEvent(dataplane.ObsoleteFound{
				Batches:      slices.DeleteFunc(action.Batches, func(hash protocol.Hash) bool { return n.hasNewTransfer(s.batches[hash]) }),
				Transactions: slices.DeleteFunc(action.Transactions, n.canTakePosition),
			})
		})
	case dataplane.DropBatch:
		n.dropBatch(s.batches[action.Hash])
	case dataplane.ReportInvalidData:
		n.accused = append(n.accused, s.nodes[action.Validator])
	}
}

func (n *node) sendFiltered(recipients []protocol.ValidatorID, message dataplane.Message) {
	if n.attack != nil {
		n.attack.sendAltered(recipients, message)
	} else {
		n.multicastData(recipients, message)
	}
}

func (n *node) canTakePosition(transaction *dataplane.Transaction) bool {
	return !n.hasApplied(n.simulator.getTransfer(transaction).height)
}

func (n *node) buildBatch(job *dataplane.BuildBatch) dataplane.BatchBuilt {
	var transfers []*transfer
	for _, queued := range job.Transactions {
		if n.canTakePosition(queued.Transaction) {
			transfers = append(transfers, n.simulator.getTransfer(queued.Transaction))
		}
	}
	if len(transfers) == 0 {
		return dataplane.BatchBuilt{Job: job}
	}
	b, header := n.newBatch(transfers), job.Header
	if n.attack != nil {
		n.attack.falsifyHeader(&header)
	}
	return dataplane.BatchBuilt{Job: job, Batch: n.storeBatch(b), Codeword: n.encodeBatch(b, header, job.Parity)}
}

func (n *node) validateBatch(job *dataplane.ValidateBatch) {
	var b *batch
	if job.Codeword != nil {
		b = job.Codeword.(*codeword).batch
	} else {
		b = n.simulator.batches[protocol.Hash(job.Encoded)]
	}
	cost := decodeCost
	if !n.hasBatch(b) && !n.core.IsCertified(b.Hash) {
		cost += signatureCost
	}
	n.startJob(n.simulator.scaleCost(cost, len(b.transfers))+n.simulator.scaleCost(objectCost, 1), func() {
		if b.isInvalid {
			n.handleEvent(dataplane.BatchValidated{Job: job, Err: dataplane.ErrInvalidBatch})
		} else {
			n.handleEvent(dataplane.BatchValidated{Job: job, Batch: n.storeBatch(b), HasNewTransfer: n.hasNewTransfer(b)})
		}
	})
}

func (n *node) openCodeword(_ *protocol.Validator, shard *erasure.Shard) dataplane.Codeword {
	n.receiveCredit -= n.simulator.scaleCost(openCodewordCost, 1)
	if c := n.simulator.codewords[shard.ID]; c != nil && c.header == shard.Header && c.Verify(shard) {
		return c
	}
	return nil
}
