package dataplane

import (
	"math"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// forwardInterval lets transactions share a datagram, and separates the copies of one. In one datagram,
	// copies would share its loss and delay.
	forwardInterval = 4 * time.Millisecond
	// forwardBurstBytes may leave at once. The rest of the credit is paced.
	forwardBurstBytes = 64 << 10
	// Above highForwardJitter a forward has a third copy, because the earliest of several cuts the jitter.
	highForwardJitter = 140 * time.Millisecond
)

// submission is a transaction that this validator accepted. It is in exactly one of three states: it waits
// for credit, it is forwarded, or it is in a held batch.
type submission struct {
	*Transaction
	submitTime time.Duration
	// waitItem is not nil while it waits.
	waitItem *fairItem[*submission]
	// batcher is not nil while it is forwarded, and is this validator if it batches the transaction itself.
	batcher    *peer
	sendTime   time.Duration
	sendHeight uint64
	isListed   bool // it is in ingress.forwarded, which drops other elements lazily
	isRemoved  bool

	attemptCount int
	// missedBatchCount is the value of ingress.missedBatchCount when it was last known to be uncertified.
	missedBatchCount uint64
}

// forwardState is the part of batcherState that the ingress owns.
type forwardState struct {
	// By a QueueReply, the batcher had broadcast all that this validator forwarded before claimedTime, and those
	// broadcasts start to arrive by arrivalTime. Once they are finished, claimedTime becomes servedTime.
	claimedTime, arrivalTime, servedTime time.Duration
	// answeredTime is the send time of the latest answered query.
	answeredTime, roundTrip time.Duration
	// unansweredSince is when the first query after answeredTime was sent, or never.
	unansweredSince time.Duration
	// lastReturnTime is when one of its batches last had a submission of this validator.
	lastReturnTime time.Duration
	routes         map[protocol.FirmID]*forwardRoute

	grant     int
	grantTime time.Duration
}

// forwardRoute is how one batcher treats the transactions of one firm.
type forwardRoute struct {
	// returnedSendTime is the latest send time of a transaction that it batched.
	returnedSendTime time.Duration
	isAvoided        bool
}

func (s *forwardState) obtainRoute(id protocol.FirmID) *forwardRoute {
	if s.routes[id] == nil {
		if s.routes == nil {
			s.routes = make(map[protocol.FirmID]*forwardRoute)
		}
		s.routes[id] = &forwardRoute{returnedSendTime: longAgo}
	}
	return s.routes[id]
}

// outgoingForward is a Forward that is sent with each flush, copyCount more times.
type outgoingForward struct {
	batcher   *peer
	message   *Forward
	byteCount int
	copyCount int
	isOpen    bool // it has not been sent, so more transactions may join
}

type ingress struct {
	submissions map[uint64]*submission // by fingerprint
	// keyCounts counts the entries of submissions by key hash.
	keyCounts map[uint64]int32

	waiting        fairQueue[*submission]
	forwarded      []*submission
	forwardedBytes int

	credit                     int
	creditTime, nextDemandTime time.Duration
	pacer                      tokenBucket

	outgoing      []outgoingForward
	lastFlushTime time.Duration
	// missedBatchCount counts the certified batches that were never held, and so may have had any submission.
	missedBatchCount uint64

	admission
}

func newIngress() ingress {
	return ingress{
		submissions: make(map[uint64]*submission), keyCounts: make(map[uint64]int32),
		creditTime: longAgo, lastFlushTime: longAgo,
	}
}

func (in *ingress) hasUnbatched() bool { return in.forwardedBytes > 0 || !in.waiting.isEmpty() }

func (in *ingress) countKeys(transaction *Transaction, change int32) {
	countKey(in.keyCounts, transaction.KeyHash, change)
	for _, keyHash := range transaction.FurtherKeyHashes {
		countKey(in.keyCounts, keyHash, change)
	}
}

func countKey(counts map[uint64]int32, key uint64, change int32) {
	if count := counts[key] + change; count > 0 {
		counts[key] = count
	} else {
		delete(counts, key)
	}
}

// FindSubmission returns the uncertified transaction with fingerprint that was submitted here, or nil.
func (c *Core) FindSubmission(fingerprint uint64) *Transaction {
	if s := c.ingress.submissions[fingerprint]; s != nil {
		return s.Transaction
	}
	return nil
}

// HasTransaction reports whether a submission or a batch has transaction, so that submitting it adds no load.
func (c *Core) HasTransaction(transaction *Transaction) bool {
	return c.ingress.submissions[transaction.Fingerprint] != nil || c.batches.index.findBatch(transaction.Entry) != nil
}

// IsPending reports whether a submission or a held batch has an entry with keyHash.
func (c *Core) IsPending(keyHash uint64) bool {
	return c.ingress.keyCounts[keyHash] > 0 || c.batches.index.hasHeldKey(keyHash)
}

func (c *Core) handleSubmission(transaction *Transaction) {
	in := &c.ingress
	if in.submissions[transaction.Fingerprint] != nil {
		return
	}
	held := c.batches.index.findBatch(transaction.Entry)
	if held != nil && held.isCertified {
		return
	}
	s := &submission{Transaction: transaction, submitTime: c.now, missedBatchCount: in.missedBatchCount}
	in.submissions[s.Fingerprint] = s
	in.countKeys(transaction, 1)
	c.counters.AcceptedTransactions++
	if held != nil {
		held.submissions = append(held.submissions, s)
		return
	}
	c.enqueueSubmission(s)
	if c.now >= c.getForwardTime() {
		c.forwardSubmissions()
	}
}

func (c *Core) enqueueSubmission(s *submission) {
	s.waitItem = &fairItem[*submission]{value: s, cost: s.ByteCount, enqueueTime: c.now}
	c.ingress.waiting.push(getFlowKey(s.Transaction), c.getWeight(s.Firm), s.waitItem)
}

func (s *submission) isUnbatched() bool { return s.waitItem != nil || s.batcher != nil }

// clearState takes s out of the waiting or forwarded state.
func (in *ingress) clearState(s *submission) {
	if s.waitItem != nil {
		in.waiting.remove(s.waitItem)
		in.recordDeparture(s.ByteCount)
	}
	if s.batcher != nil {
		in.forwardedBytes -= s.ByteCount
	}
	s.waitItem, s.batcher = nil, nil
}

func (in *ingress) removeSubmission(s *submission) {
	if s.isRemoved {
		return
	}
	in.clearState(s)
	in.countKeys(s.Transaction, -1)
	s.isRemoved = true
	delete(in.submissions, s.Fingerprint)
}

// recordBatchedSubmission notes that held has s.
func (c *Core) recordBatchedSubmission(s *submission, held *heldBatch) {
	if s.batcher != nil && s.batcher == held.peer && s.batcher != c.self {
		state := s.batcher.asBatcher
		route := state.obtainRoute(s.Firm)
		state.lastReturnTime, route.returnedSendTime, route.isAvoided = c.now, max(route.returnedSendTime, s.sendTime), false
	}
	c.ingress.clearState(s)
	held.submissions = append(held.submissions, s)
}

func (c *Core) computeForwardLimit() rateLimit {
	return rateLimit{rate: float64(max(c.getCredit(), forwardBurstBytes)) / c.getBaseDelay().Seconds(), burst: forwardBurstBytes}
}

// canForward lets one transaction cross the credit, so that none is too large to ever pass.
func (c *Core) canForward() bool {
	in := &c.ingress
	if in.waiting.isEmpty() || c.self == nil || len(c.election.batchers) == 0 || c.subscription.isLagging {
		return false
	}
	return in.forwardedBytes < c.getCredit()
}

func (c *Core) getForwardTime() time.Duration {
	in := &c.ingress
	switch {
	case len(in.outgoing) > 0:
		return in.lastFlushTime + forwardInterval
	case c.canForward():
		return max(in.lastFlushTime+forwardInterval, in.pacer.getRefillTime(c.computeForwardLimit()))
	}
	return never
}

func (c *Core) forwardSubmissions() {
	in := &c.ingress
	if c.canForward() {
		limit, laneCount := c.computeForwardLimit(), c.countLanes()
		limit.burst = max(limit.burst, 2*limit.rate*forwardInterval.Seconds())
		for c.canForward() && in.pacer.hasTokens(c.now, limit) {
			s := in.waiting.pop().value
			if s.Expiry <= c.ledger.timestamp || s.missedBatchCount != in.missedBatchCount && !c.config.Environment.CanTakePosition(s.Transaction) {
				in.removeSubmission(s)
				continue
			}
			in.pacer.charge(c.now, limit, s.ByteCount)
			c.sendSubmission(s, c.selectBatcher(s.Transaction, laneCount))
		}
	}
	c.flushForwards()
}

// selectBatcher returns the batcher of the transaction's lane, or the next one that has not omitted its
// firm. Every ingress validator selects the same, so duplicates meet there.
func (c *Core) selectBatcher(transaction *Transaction, laneCount int) *peer {
	batchers := c.election.batchers
	// A further lane takes its part from each of the others, and the rest of the transactions keep their lane.
	lane, key := 0, transaction.LaneKey
	for count := uint32(2); count <= uint32(laneCount); count, key = count+1, key/count {
		if key%count == 0 {
			lane = int(count - 1)
		}
	}
	for offset := range batchers {
		if p := batchers[(lane+offset)%len(batchers)]; !c.isAvoided(p, transaction.Firm) {
			return p
		}
	}
	return c.self
}

func (c *Core) isAvoided(batcher *peer, firm protocol.FirmID) bool {
	route := batcher.asBatcher.routes[firm]
	return batcher.floodPenalty.isActive(c.now) || route != nil && route.isAvoided
}

func (c *Core) sendSubmission(s *submission, batcher *peer) {
	in := &c.ingress
	in.clearState(s)
	s.batcher, s.sendTime, s.sendHeight, s.missedBatchCount = batcher, c.now, c.ledger.height, in.missedBatchCount
	s.attemptCount++
	in.forwardedBytes += s.ByteCount
	if !s.isListed {
		s.isListed, in.forwarded = true, append(in.forwarded, s)
	}
	if batcher == c.self {
		if c.acceptsForwards() {
			c.recordDemand(c.self, int(c.computeDemand()))
		}
		c.enqueueTransaction(queuedTransaction{QueuedTransaction: QueuedTransaction{Transaction: s.Transaction, Forwarder: c.self.id, IsVerified: true}})
		return
	}
	c.enqueueForward(s, batcher)
}

func (c *Core) enqueueForward(s *submission, batcher *peer) {
	c.counters.ForwardedTransactions++
	in, byteCount := &c.ingress, forwardLengthBytes+s.ByteCount
	for index := len(in.outgoing) - 1; index >= 0 && in.outgoing[index].isOpen; index-- {
		forward := &in.outgoing[index]
		if forward.batcher != batcher {
			continue
		}
		if forward.byteCount+byteCount > transport.MaxPayload {
			break
		}
		forward.message.Transactions, forward.byteCount = append(forward.message.Transactions, s.Transaction), forward.byteCount+byteCount
		return
	}
	in.outgoing = append(in.outgoing, outgoingForward{
		batcher: batcher, message: &Forward{Transactions: []*Transaction{s.Transaction}}, byteCount: forwardHeaderBytes + byteCount, isOpen: true,
	})
}

func (c *Core) computeDemand() uint32 {
	return uint32(min(c.ingress.forwardedBytes+c.ingress.waiting.totalCost, math.MaxUint32))
}

// countForwardCopies spends bandwidth against loss and jitter only while there is some to spare.
func (c *Core) countForwardCopies() int {
	switch {
	case !c.ingress.waiting.isEmpty() || c.countLanes() > 1:
		return 1
	case c.conditions.jitter > highForwardJitter:
		return 3
	}
	return 2
}

func (c *Core) flushForwards() {
	in, demand, copyCount := &c.ingress, c.computeDemand(), c.countForwardCopies()
	for index := range in.outgoing {
		forward := &in.outgoing[index]
		if forward.isOpen {
			forward.isOpen, forward.copyCount, forward.message.Demand = false, copyCount, demand
		}
		forward.copyCount--
		c.sendMessage(forward.batcher, forward.message)
	}
	in.outgoing = slices.DeleteFunc(in.outgoing, func(forward outgoingForward) bool { return forward.copyCount == 0 })
	in.lastFlushTime = c.now
}
