package client

import (
	"container/list"
	"slices"
	"time"
)

const (
	// Transactions wait for others to share their request: joinDelayPerTransaction for each one that
	// is unresolved, which follows the load, and at most maxJoinDelay since the previous request.
	joinDelayPerTransaction = 25 * time.Microsecond
	maxJoinDelay            = 40 * time.Millisecond
	// A request of fullRequestBytes gains nothing by waiting.
	fullRequestBytes = 256 << 10
	// maxJoinedBytes lets a validator check a large submission on several cores.
	maxJoinedBytes = 1 << 20
	// turnLength is the number of transactions that one call adds to a request before the next call's turn.
	turnLength = 256
)

// dispatcher sends the transactions of all calls. It joins them into requests, selects the validator, and
// retries. Client.mutex guards it and every submission, item, attempt and validator.
type dispatcher struct {
	client *Client
	// validators are those of Config.URLs, followed by any of Config.FallbackURLs.
	validators []*validator
	wake       chan struct{}
	isRunning  bool
	// itemCount counts the items that are not done.
	itemCount int
	// queue has each *submission with unsent items, and queuedBytes their size.
	queue       list.List
	queuedBytes int
	// retries precede queue in each request.
	retries retryQueue
	// deferred has the items that need a certain validator or a delay.
	deferred     []*item
	lastSendTime time.Time
	// lastCause is the latest failure of a validator.
	lastCause error

	// lastFailureTime is the latest at which one of the firm's own validators was marked as slow.
	lastFailureTime time.Time

	// checkedSendTime is the latest answeredSendTime of any validator at the previous check.
	checkedSendTime time.Time
	// lastBacklogTime is that of the latest outcome without a retry that took over maxInclusionAge, and over the inclusion age plus a round.
	lastBacklogTime time.Time

	timing      probeTiming
	head        ledgerHead
	latency     latencyFloor
	hedgeBudget float64
	spread      spread
	// requestCount rotates selectValidator, and spreadCount selectNextValidator. Both reuse candidates.
	requestCount, spreadCount int
	candidates                []*validator
}

// item is one transaction of a submission. Unless it is done, it is either unsent, held, in retries, deferred or in attempts.
type item struct {
	submission *submission
	index      int
	// pendingCount counts its transfers without a definite outcome.
	pendingCount int
	// attempts are the open ones. Only lastAttempt gets the credit for an outcome, which every validator reports.
	attempts    []*attempt
	lastAttempt *attempt
	// refusals has, by index in submission.outcomes, those that become definite if no further attempt follows.
	refusals map[int]Outcome

	isDeferred bool
	deferCount int
	retryTime  time.Time
	// lastValidator gave the answer that deferred the item.
	lastValidator *validator
	// needsOwnValidator is set after an answer from another firm's validator that could not be verified. Other
	// fallbacks are then asked only while all of the firm's own have failed.
	needsOwnValidator bool
	// expiryAttempt is the first that reported StatusExpired.
	expiryAttempt *attempt
}

func (i *item) isDone() bool { return i.pendingCount == 0 || i.submission.isAbandoned }

func (i *item) getEncoded() []byte { return i.submission.transactions[i.index].Encoded }

func newDispatcher(c *Client, fallbacks []Endpoint) *dispatcher {
	d := &dispatcher{client: c, wake: make(chan struct{}, 1), hedgeBudget: initialHedgeBudget, timing: defaultProbeTiming}
	for index, endpoint := range slices.Concat(c.endpoints, fallbacks) {
		d.validators = append(d.validators, &validator{Endpoint: endpoint, index: index, isFallback: index >= len(c.endpoints), window: maxWindowBytes, timing: &d.timing})
	}
	return d
}

func sendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func (d *dispatcher) addSubmission(s *submission) {
	d.client.confirmer.startRefresh()
	// Under load the dispatcher waits for the join delay, and a call that does not end it need not wake it.
	wasEmpty, previousBytes := d.queue.Len() == 0, d.queuedBytes
	for index := range s.items {
		if added := &s.items[index]; !added.isDone() {
			d.itemCount++
			d.enqueueItem(added)
		}
	}
	d.spread.addBytes(d.queuedBytes-previousBytes, time.Now())
	if !d.isRunning {
		d.isRunning = true
		go d.run(d.timing.checkInterval)
	} else if wasEmpty || d.queuedBytes >= fullRequestBytes {
		sendSignal(d.wake)
	}
}

func (d *dispatcher) enqueueItem(unsent *item) {
	s := unsent.submission
	if len(s.unsent) == 0 {
		d.queue.PushBack(s)
	}
	s.unsent = append(s.unsent, unsent)
	d.queuedBytes += len(unsent.getEncoded())
}

// enqueueRetry takes an item that has no open attempt any more. A successor must not overtake it, so such a call keeps one queue.
func (d *dispatcher) enqueueRetry(released *item) {
	if released.submission.hasSuccessors {
		d.enqueueItem(released)
	} else {
		d.retries.insertItem(released)
	}
}

// finishItem follows the change that made an item done. It cancels the requests that only waited for it.
func (d *dispatcher) finishItem(done *item, reporter *attempt) {
	for _, open := range done.attempts {
		if open.awaitedCount--; open.awaitedCount == 0 && open != reporter {
			open.cancel(errNotAwaited)
		}
	}
	done.attempts = nil
	if d.itemCount--; d.itemCount == 0 {
		sendSignal(d.wake)
	}
}

// run sends requests and probes until every item is done.
func (d *dispatcher) run(firstCheckDelay time.Duration) {
	timer := time.NewTimer(firstCheckDelay)
	defer timer.Stop()
	for checkTime := time.Now().Add(firstCheckDelay); ; {
		d.client.mutex.Lock()
		if d.itemCount == 0 {
			d.isRunning, d.deferred, d.queuedBytes, d.retries = false, nil, 0, retryQueue{}
			d.queue.Init()
			d.client.mutex.Unlock()
			return
		}
		now := time.Now()
		if !now.Before(checkTime) {
			d.timing = d.head.selectProbeTiming()
			checkTime = now.Add(d.timing.checkInterval)
			d.checkValidators(now)
		}
		d.sendAssignedItems(now)
		wakeTime := d.sendQueuedItems(now)
		d.client.mutex.Unlock()
		if wakeTime.IsZero() || wakeTime.After(checkTime) {
			wakeTime = checkTime
		}
		timer.Reset(time.Until(wakeTime))
		select {
		case <-timer.C:
		case <-d.wake:
		}
	}
}

func (d *dispatcher) getPreferredIndex() int { return int(d.client.preferred.Load()) }

// sendQueuedItems returns the time at which it can send more, or the zero time if that takes an event.
func (d *dispatcher) sendQueuedItems(now time.Time) time.Time {
	for d.queue.Len() > 0 || len(d.retries.items) > 0 {
		target := d.selectValidator(now)
		switch {
		case target == nil || target.getAllowedBytes() == 0:
			return time.Time{}
		case target.isPaused(now):
			return target.resumeTime
		}
		sendTime := d.lastSendTime.Add(min(time.Duration(d.itemCount)*joinDelayPerTransaction, maxJoinDelay))
		if now.Before(sendTime) && d.queuedBytes+d.retries.byteCount < min(fullRequestBytes, target.getAllowedBytes()) {
			return sendTime
		}
		request := newAttempt(d, target)
		d.addQueuedItems(request)
		d.lastSendTime = now
		d.requestCount++
		request.start(now)
	}
	return time.Time{}
}

// addQueuedItems fills the window with the oldest retries. A validator may refuse those and accept others, so request also gets
// unsent items and, after a refusal, the retries of another call.
func (d *dispatcher) addQueuedItems(request *attempt) {
	d.retries.moveItems(request, 0)
	if request.validator.window == 0 {
		request.extendLimit()
		d.retries.addRotatedItems(request)
	}
	request.extendLimit()
	for d.queue.Len() > 0 && d.takeTurn(request) {
	}
}

// takeTurn moves items of the first queued submission to request, and reports whether that may have room for more.
func (d *dispatcher) takeTurn(request *attempt) bool {
	front := d.queue.Front()
	s := front.Value.(*submission)
	for count := 0; count < turnLength || s.hasSuccessors; count++ {
		next := s.unsent[0]
		if !next.isDone() && !request.tryAddItem(next) {
			if s.hasSuccessors && request.items[len(request.items)-1].submission == s {
				d.holdUnsentItems(request, front)
			} else if count > 0 {
				d.queue.MoveToBack(front)
			}
			return false
		}
		d.queuedBytes -= len(next.getEncoded())
		if s.unsent = s.unsent[1:]; len(s.unsent) == 0 {
			d.queue.Remove(front)
			return true
		}
	}
	d.queue.MoveToBack(front)
	return true
}

// holdUnsentItems takes the submission of element out of the queue until request is acknowledged or ends. Concurrent requests
// reach a validator's batches in any order, and a block skips a successor that precedes its predecessor.
func (d *dispatcher) holdUnsentItems(request *attempt, element *list.Element) {
	s := d.queue.Remove(element).(*submission)
	request.heldItems, s.unsent = s.unsent, nil
	for _, held := range request.heldItems {
		d.queuedBytes -= len(held.getEncoded())
	}
}

// refuseQueuedItems ends the calls of a client whose own validators all fail by configuration, as with
// another network or an unknown access key.
func (d *dispatcher) refuseQueuedItems(code Code, cause error) {
	own := d.validators[:len(d.client.endpoints)]
	if slices.ContainsFunc(own, func(v *validator) bool { return !v.isMisconfigured }) {
		return
	}
	for _, v := range own {
		v.isMisconfigured = false
	}
	queued := slices.Clone(d.retries.items)
	for element := d.queue.Front(); element != nil; element = element.Next() {
		queued = append(queued, element.Value.(*submission).unsent...)
	}
	for _, refused := range queued {
		if !refused.isDone() && refused.submission.refuseUnaccepted(refused, Outcome{Status: StatusRefused, Code: code, Detail: getDetail(cause)}) {
			d.finishItem(refused, nil)
		}
	}
}
