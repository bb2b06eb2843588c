package dataplane

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// journal/decisions/listing.md has the measurements behind these values.
const (
	// The latest maxAnswerCount answers decide about a batch.
	minAnswerCount, maxAnswerCount = 8, 32
	// confirmedPercent of at least minAnswerCount confirm it. A quarter of stake can deny that, so it is a shortcut and never a requirement.
	confirmedPercent = 80
	// An excess of decisiveMargin answers on one side is unlikely to be chance.
	decisiveMargin = 4
	// A sender whose trusted batch is refuted is not trusted for senderPenaltyDuration.
	senderPenaltyDuration = time.Minute
	// While no batch is in doubt, one sample in slowQueryInterval is enough.
	slowQueryInterval = 250 * time.Millisecond
	// maxQueriesPerSample messages cover a backlog of batches.
	maxQueriesPerSample = 4
	// An urgent sample asks minSampleSize validators, and about recent batches one for each bytesPerQuery that arrive between two samples.
	minSampleSize, bytesPerQuery = 2, 48 << 10
	// Queries go by stake. Urgent samples are spaced so that the validator with the most gets one in minQueryGap.
	minQueryGap = 2 * time.Millisecond
)

// evidence is what is known of how widely a batch is held. Only availability changes it.
type evidence struct {
	// answers has a set bit for each of the latest answerCount answers that holds the batch.
	answers     uint32
	answerCount int
	// queryTime is the earliest time of the next query.
	queryTime time.Duration
	// listableTime is from when it may be proposed, or never.
	listableTime time.Duration
	// isTrusted reports that it was listable before any answer.
	isTrusted bool
}

// computeMargin returns the answers that hold the batch minus those that do not.
func (e *evidence) computeMargin() int { return 2*bits.OnesCount32(e.answers) - e.answerCount }

func (e *evidence) isConfirmed() bool {
	return e.answerCount >= minAnswerCount && 100*bits.OnesCount32(e.answers) >= confirmedPercent*e.answerCount
}

func (e *evidence) isRefuted() bool { return e.computeMargin() <= -decisiveMargin }

// isInDoubt reports that further answers may soon change whether the batch is listable.
func (e *evidence) isInDoubt() bool {
	return !e.isConfirmed() && (!e.isTrusted || e.computeMargin() < e.answerCount)
}

// availability decides which batches a proposal may list: only those that its voters can hold in time.
//
// It asks random validators, by stake, which of the batches they hold, so it trusts no sender's claim. A batch is listable
// once it is confirmed, or one repair time after a majority held it. That takes a round trip, so a timely batch of a trusted
// sender is listable at once. No verdict is final: sampling goes on until the batch leaves.
//
// While a block is overdue, perhaps only one side of a partition answers, so silence then counts as a denial.
type availability struct {
	*environment
	// repairTime is the time in which a validator notices and repairs an incomplete broadcast.
	repairTime time.Duration
	// queries await their reply, and are in send order.
	queries      []*query
	lastNonce    uint32
	penaltyEnds  table[protocol.ValidatorID, time.Duration]
	sampleTime   time.Duration
	arrivedBytes meter
}

type query struct {
	nonce    uint32
	to       *peer
	batches  []*heldBatch
	sendTime time.Duration
}

// addBatch takes a new batch, and the time from which it is listable if its sender is trusted, or never. A trusted
// batch is sampled only once the others should have it, given the spread of a broadcast's arrivals.
func (a *availability) addBatch(held *heldBatch, listableTime, spread time.Duration) {
	a.arrivedBytes.add(a.now, held.byteCount)
	held.evidence = evidence{listableTime: never, queryTime: distantPast}
	if listableTime != never && !a.isPenalized(held.sender) {
		held.evidence = evidence{listableTime: listableTime, queryTime: listableTime + spread/2, isTrusted: true}
	}
}

// requireConfirmation restarts the repair time of a batch whose repairs are paused or failing.
func (a *availability) requireConfirmation(held *heldBatch) {
	if !held.isConfirmed() {
		held.listableTime, held.isTrusted = never, false
	}
}

func (a *availability) penalizeSender(sender *peer) {
	*a.penaltyEnds.obtain(sender.id) = a.now + senderPenaltyDuration
}

// isPenalized returns false for a nil sender.
func (a *availability) isPenalized(sender *peer) bool {
	return sender != nil && a.now < *a.penaltyEnds.obtain(sender.id)
}

func (a *availability) isListable(now time.Duration, held *heldBatch) bool {
	return held.hasNewTransfer() && now >= held.listableTime
}

// hasFailed reports a batch that a majority lacks although it has had timeout to spread.
func (a *availability) hasFailed(held *heldBatch, timeout time.Duration) bool {
	return held.isRefuted() && a.chain.computeSendingTime(a.now, held.arrivalTime) > timeout
}

// sampleBatches asks random validators about batches, and reports whether more samples are urgent.
func (a *availability) sampleBatches(batches []*heldBatch, repairTime time.Duration) (isUrgent bool) {
	a.repairTime = repairTime
	a.expireQueries()
	if a.self == nil {
		return false
	}
	var due []*heldBatch
	for _, held := range batches {
		switch {
		case !held.hasNewTransfer() || a.now < held.queryTime:
		case a.isQuorum(a.self.validator.Stake):
			held.listableTime = min(held.listableTime, a.now)
		default:
			due, isUrgent = append(due, held), isUrgent || held.isInDoubt() || held.listableTime == never
		}
	}
	// Queries that follow the load add about 5% to the packets, which even a contended CPU can afford.
	sampleSize := min(int(a.arrivedBytes.getRate(a.now)*busyMaintenanceInterval.Seconds()/bytesPerQuery), minAnswerCount)
	mayHurry := isUrgent && (sampleSize >= minSampleSize || !a.contention.IsContended())
	interval := slowQueryInterval
	if mayHurry {
		queryCount := float64(max(sampleSize, minSampleSize)*len(a.current)) * float64(a.maxStake) / float64(a.totalStake)
		interval = min(interval, scaleDuration(minQueryGap, queryCount))
	}
	if len(due) == 0 || interval > busyMaintenanceInterval && a.now-a.sampleTime < interval {
		return mayHurry
	}
	a.sampleTime = a.now
	if len(due) > maxQueriesPerSample*maxListedPrefixes {
		slices.SortStableFunc(due, func(x, y *heldBatch) int { return cmp.Compare(x.queryTime, y.queryTime) })
		due = due[:maxQueriesPerSample*maxListedPrefixes]
	}
	a.sendQueries(due)
	if !isUrgent {
		return false
	}
	a.sendQueries(due)
	// Each answer about an older batch is another chance to confirm one that only a minority holds.
	recent := slices.DeleteFunc(slices.Clone(due), func(held *heldBatch) bool { return a.now-held.arrivalTime > max(repairTime/2, 2*interval) })
	for range sampleSize - minSampleSize {
		a.sendQueries(recent)
	}
	return mayHurry
}

func (a *availability) sendQueries(batches []*heldBatch) {
	to := a.drawOtherPeer(a.random)
	for part := range slices.Chunk(batches, maxListedPrefixes) {
		a.lastNonce++
		message := &AvailabilityQuery{Nonce: a.lastNonce, HashPrefixes: make([]uint64, len(part))}
		for index, held := range part {
			message.HashPrefixes[index], held.queryTime = GetHashPrefix(held.hash), a.now
			if held.isConfirmed() && held.listableTime != never {
				held.queryTime += slowQueryInterval
			}
		}
		a.queries = append(a.queries, &query{nonce: a.lastNonce, to: to, batches: part, sendTime: a.now})
		a.sendMessage(to, message)
	}
}

func (a *availability) expireQueries() {
	for len(a.queries) > 0 && a.now-a.queries[0].sendTime > a.repairTime {
		if a.chain.isBlockOverdue(a.now) {
			a.recordAnswers(a.queries[0], new(AvailabilityReply))
		}
		a.queries = slices.Delete(a.queries, 0, 1)
	}
}

// recordReply counts only the first reply of the validator that was asked. It returns a random one of the batches that
// this validator lacks and a majority holds, or nil. A penalized sender's are omitted: a few false answers would otherwise start their spread.
func (a *availability) recordReply(sender *peer, reply *AvailabilityReply) *heldBatch {
	queryIndex := slices.IndexFunc(a.queries, func(q *query) bool { return q.nonce == reply.Nonce && q.to == sender })
	if queryIndex < 0 {
		return nil
	}
	q := a.queries[queryIndex]
	a.queries = slices.Delete(a.queries, queryIndex, queryIndex+1)
	a.recordAnswers(q, reply)
	var lacking []*heldBatch
	for index, held := range q.batches {
		if !reply.Held.Has(index) && held.computeMargin() > 0 && !a.isPenalized(held.sender) {
			lacking = append(lacking, held)
		}
	}
	if len(lacking) == 0 {
		return nil
	}
	return lacking[a.random.IntN(len(lacking))]
}

func (a *availability) recordAnswers(q *query, reply *AvailabilityReply) {
	for index, held := range q.batches {
		held.answers, held.answerCount = held.answers<<1, min(held.answerCount+1, maxAnswerCount)
		if reply.Held.Has(index) {
			held.answers |= 1
		}
		switch {
		case held.isRefuted():
			held.listableTime = never
		case held.answerCount < 2*minAnswerCount && a.isPenalized(held.sender):
			// It can send so many batches that a few answers would confirm some by chance.
		case held.isConfirmed():
			held.listableTime = min(held.listableTime, a.now)
		case a.chain.awaitsResend(a.now, held.arrivalTime):
			// A partition may have kept it from 40% of stake, which would all fetch it while its sender broadcasts it again.
		case held.computeMargin() >= decisiveMargin:
			held.listableTime = min(held.listableTime, a.now+a.repairTime)
		}
	}
}
