package dataplane

import (
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// A batch's score rises with each sampled validator that holds it and falls with each that does not. At
	// decisiveScore it is confirmed, and at minus that it is refuted. Faulty stake of 30% gets a wrong verdict 3% of the time.
	// A score falls to minScore, so that further samples rarely overturn a refutation by chance.
	decisiveScore, minScore = 4, -8
	// A reopened verdict is never final, and a denial weighs more. suspectDenialWeight separates a batch that half of
	// stake holds from one that 30% of stake denies. strictDenialWeight needs 80% of stake, so it applies only on evidence
	// that denials cannot create.
	suspectDenialWeight, strictDenialWeight = 1.5, 4
	// A sender whose batch stays refuted loses its credibility for distrustDuration.
	distrustDuration = time.Minute
	// While the unconfirmed batches are all listed on trust and have under minUrgentBytes, one sample in
	// slowQueryInterval is enough.
	minUrgentBytes, slowQueryInterval = 512 << 10, 250 * time.Millisecond
	// maxQueriesPerSample messages cover a backlog of batches.
	maxQueriesPerSample = 4
	// A sender's Probe says for disputeLifetime that no quorum holds a batch.
	disputeLifetime = 3 * time.Second
)

// evidence is what is known of how widely a batch is held. Only availability changes it.
type evidence struct {
	score float64
	// queryTime is that of the latest query, or the earliest for the first.
	queryTime time.Duration
	// listableTime is from when it may be proposed or never.
	listableTime time.Duration
	disputeEnd   time.Duration
	isRejected   bool
	// denialWeight is 1 until the verdict is reopened.
	denialWeight float64
}

func (e *evidence) isConfirmed() bool { return e.score >= decisiveScore }

func (e *evidence) isRefuted() bool { return e.score <= -decisiveScore }

func (e *evidence) isReopened() bool { return e.denialWeight > 1 }

func (e *evidence) isDecided() bool { return e.isRejected || e.isConfirmed() && !e.isReopened() }

// availability decides which batches a proposal may list: only those that its voters can hold in time.
//
// It asks random validators, by stake, which of the batches they hold, so it trusts no sender's claim. That takes a
// round trip, so a batch that a broadcast without backlog delivered in time is listed at once, until it is refuted.
type availability struct {
	*environment
	// queries are those of the last lossTimeout, in send order.
	queries      []*query
	lastNonce    uint32
	distrustEnds table[protocol.ValidatorID, time.Duration]
	sampleTime   time.Duration
}

type query struct {
	nonce    uint32
	to       *peer
	batches  []*heldBatch
	sendTime time.Duration
}

// addBatch takes a new batch, and the time from which it is listed on trust, or never. A trusted batch is
// sampled only once the others should have it, given the spread of a broadcast's arrivals.
func (a *availability) addBatch(held *heldBatch, listableTime, spread time.Duration) {
	held.evidence = evidence{listableTime: listableTime, queryTime: distantPast, disputeEnd: distantPast, denialWeight: 1}
	if a.isDistrusted(held.sender) {
		held.score, held.listableTime = 1-decisiveScore, never
	}
	if held.listableTime != never {
		held.queryTime = listableTime + spread/2
	}
}

// distrustSender makes its further batches need more evidence, and lists none on trust.
func (a *availability) distrustSender(sender *peer) {
	*a.distrustEnds.obtain(sender.id) = a.now + distrustDuration
}

// isDistrusted returns false for a nil sender.
func (a *availability) isDistrusted(sender *peer) bool {
	return sender != nil && a.now < *a.distrustEnds.obtain(sender.id)
}

func (a *availability) confirmBatch(held *heldBatch) {
	held.score, held.listableTime, held.disputeEnd = decisiveScore, min(held.listableTime, a.now), distantPast
}

// reopenVerdict samples a batch until it leaves. It stays listable until it is refuted, because the suspicion may be
// a faulty proposer's work. The window counts the acknowledgments of this validator's own broadcasts instead.
func (a *availability) reopenVerdict(held *heldBatch, denialWeight float64) {
	if held.broadcastTime == 0 {
		held.denialWeight = max(held.denialWeight, denialWeight)
	}
}

// reopenVerdicts covers the batches that blocks have long passed over. One query covers many batches, so a run of
// faulty samples confirms them all, and they would wait for this validator's next proposal.
func (a *availability) reopenVerdicts(batches []*heldBatch) {
	for _, held := range batches {
		if a.now-held.listableTime > a.stretchTimeout(lossTimeout) {
			a.reopenVerdict(held, suspectDenialWeight)
		}
	}
}

// disputeBatch notes that the batch's own sender lacks a quorum for it. A sample cannot show that in a partition,
// where only one side answers.
func (a *availability) disputeBatch(held *heldBatch) { held.disputeEnd = a.now + disputeLifetime }

// rejectBatch refutes a batch whatever the samples say.
func (a *availability) rejectBatch(held *heldBatch) {
	held.score, held.listableTime, held.isRejected = -decisiveScore, never, true
}

// isAbandoned reports a batch that has had time to spread, and has not. If sampling went on, chance would confirm it
// in the end.
func (a *availability) isAbandoned(held *heldBatch) bool {
	return held.listableTime == never && a.now-held.arrivalTime > a.stretchTimeout(lossTimeout) && (held.isRejected || a.chain.isSteady(a.now, lossTimeout))
}

// isListable ignores a dispute while rounds are steady, so that a faulty batcher cannot withhold a batch with one.
func (a *availability) isListable(now time.Duration, held *heldBatch) bool {
	if now < held.disputeEnd && !a.chain.isSteady(now, disputeLifetime) {
		return false
	}
	return held.hasNewTransfer() && now >= held.listableTime
}

// sample asks two validators about the undecided ones of batches, and reports whether more samples are urgent.
func (a *availability) sample(batches []*heldBatch) (isUrgent bool) {
	a.queries = slices.DeleteFunc(a.queries, func(q *query) bool { return a.now-q.sendTime > a.stretchTimeout(lossTimeout) })
	if a.self == nil {
		return false
	}
	var due []*heldBatch
	trustedBytes := 0
	for _, held := range batches {
		switch {
		case held.isDecided() || !held.hasNewTransfer() || a.now < held.queryTime:
		case a.isQuorum(a.self.validator.Stake):
			a.confirmBatch(held)
		default:
			due, trustedBytes = append(due, held), trustedBytes+held.byteCount
			isUrgent = isUrgent || held.listableTime == never || held.isReopened() || len(held.submissions) > 0 || trustedBytes >= minUrgentBytes
		}
	}
	isUrgent = isUrgent && !a.isShortOfCPU()
	if len(due) == 0 || !isUrgent && a.now-a.sampleTime < slowQueryInterval {
		return false
	}
	a.sampleTime = a.now
	if len(due) > maxQueriesPerSample*maxListedPrefixes {
		slices.SortStableFunc(due, func(x, y *heldBatch) int { return int(x.queryTime - y.queryTime) })
		due = due[:maxQueriesPerSample*maxListedPrefixes]
	}
	a.sendQueries(due)
	if isUrgent || a.isShortOfCPU() {
		a.sendQueries(due)
	}
	return isUrgent
}

func (a *availability) sendQueries(batches []*heldBatch) {
	to := a.drawOtherPeer(a.random)
	for part := range slices.Chunk(batches, maxListedPrefixes) {
		a.lastNonce++
		message := &AvailabilityQuery{Nonce: a.lastNonce, HashPrefixes: make([]uint64, len(part))}
		for index, held := range part {
			message.HashPrefixes[index], held.queryTime = GetHashPrefix(held.hash), a.now
		}
		a.queries = append(a.queries, &query{nonce: a.lastNonce, to: to, batches: part, sendTime: a.now})
		a.sendMessage(to, message)
	}
}

// recordReply counts only the first reply of the validator that was asked.
func (a *availability) recordReply(sender *peer, reply *AvailabilityReply) {
	index := slices.IndexFunc(a.queries, func(q *query) bool { return q.nonce == reply.Nonce && q.to == sender })
	if index < 0 {
		return
	}
	for position, held := range a.queries[index].batches {
		if !held.isDecided() {
			a.recordSample(held, reply.Held.Has(position))
		}
	}
	a.queries = slices.Delete(a.queries, index, index+1)
}

func (a *availability) recordSample(held *heldBatch, isHeld bool) {
	if isHeld {
		held.score = min(held.score+1, -minScore)
	} else {
		held.score = max(held.score-held.denialWeight, minScore)
	}
	if held.isRefuted() {
		held.listableTime = never
	} else if held.isConfirmed() {
		held.listableTime = min(held.listableTime, a.now)
	}
}
