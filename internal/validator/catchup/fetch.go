package catchup

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// A fetch has at most maxActiveDownloads that are not silent, and maxDownloads in all.
	maxActiveDownloads = 2
	maxDownloads       = 4
	// After immediateAttempts, the wait before each further one doubles from minRetryDelay to maxRetryDelay.
	immediateAttempts = 3
	minRetryDelay     = 10 * time.Millisecond
	maxRetryDelay     = 640 * time.Millisecond
	// A peer that failed is not asked for the same object for peerRetryDelay, unless there is no other.
	peerRetryDelay = 2 * time.Second
	// initialObjectBytes stands in for the mean size of a kind until one of its objects has arrived.
	initialObjectBytes = 32 << 10
)

// failure is a peer that did not deliver an object.
type failure struct {
	peer    protocol.ValidatorID
	retryAt Instant
}

// fetch obtains one object, for a FetchRequested, a block of the pipeline or an entry of the batch table.
type fetch struct {
	request  Request
	sequence uint64
	id       FetchID
	block    *blockDownload
	batch    *batchEntry
	// height is 0 unless block or batch is set.
	height uint64

	downloads []*download
	// checked is the complete download that awaits the ObjectChecked of checkTask.
	checked   *download
	checkTask TaskID
	failures  []failure
	// lastSibling is the sibling that was asked last, if any.
	lastSibling *sibling
	// askedRareSources are those of sourceTable.rareSources that selectSource has returned.
	askedRareSources []*source

	attemptCount, delayCount int
	wasRefused               bool
	isQueued, hasEnded       bool
	// retryAt is the earliest time of the next attempt, and dueAt the key of the valid entry in the timers.
	retryAt, dueAt Instant
}

func (f *fetch) isHistory() bool { return f.id == 0 }

// isOfOldBlock reports whether f is a background download of a certified block, one of its batches or its rows.
func (f *fetch) isOfOldBlock() bool {
	kind := f.request.Kind
	return f.request.Priority == PriorityBackground && (kind == KindCertifiedBlock || kind == KindCertifiedBatch || kind == KindRowPart)
}

func (f *fetch) mayAttempt() bool {
	return f.request.MaxAttempts == 0 || f.attemptCount < f.request.MaxAttempts
}

func (f *fetch) hasActiveDownload() bool {
	return slices.ContainsFunc(f.downloads, func(d *download) bool { return d.state != downloadSilent })
}

func (f *fetch) isDownloadingFrom(peer protocol.ValidatorID) bool {
	return slices.ContainsFunc(f.downloads, func(d *download) bool { return d.source.id == peer && d.state != downloadSilent })
}

// mayAsk reports whether peer is neither being asked nor has failed recently.
func (f *fetch) mayAsk(peer protocol.ValidatorID, now Instant) bool {
	hasFailed := slices.ContainsFunc(f.failures, func(failed failure) bool { return failed.peer == peer && failed.retryAt > now })
	return !hasFailed && !f.isDownloadingFrom(peer)
}

// getAttemptTime returns when another peer should be asked, or Never.
func (f *fetch) getAttemptTime() Instant {
	attemptTime, activeCount := f.retryAt, 0
	for _, d := range f.downloads {
		if d.state != downloadSilent {
			activeCount++
		}
		if d.state != downloadSilent && d.unansweredCount <= d.lane.scaleRequestLimit(maxUnansweredRequests/2) {
			attemptTime = max(attemptTime, d.startedAt+d.lane.getHedgeDelay()*time.Duration(d.countSegments()))
		}
	}
	if activeCount >= maxActiveDownloads || f.checked != nil || !f.mayAttempt() {
		return Never
	}
	return attemptTime
}

type fetchTable struct {
	requestedFetches map[FetchID]*fetch
	checkedFetches   map[TaskID]*fetch
	downloads        map[uint32]*download
	lastDownloadID   uint32
	lastSequence     uint64
	timers           fetchHeap
	// meanObjectBytes has the moving average of each kind's valid objects.
	meanObjectBytes                      map[Kind]int
	siblingLane, remoteLane, pendingLane *lane
}

func newFetchTable(random *rand.Rand) fetchTable {
	pendingLane := newLane()
	pendingLane.hasFixedLimits = true
	return fetchTable{
		requestedFetches: make(map[FetchID]*fetch), checkedFetches: make(map[TaskID]*fetch), downloads: make(map[uint32]*download),
		lastDownloadID: random.Uint32(), meanObjectBytes: make(map[Kind]int),
		siblingLane: newLane(), remoteLane: newLane(), pendingLane: pendingLane,
	}
}

func (t *fetchTable) getMeanBytes(kind Kind) int {
	if mean, isKnown := t.meanObjectBytes[kind]; isKnown {
		return mean
	}
	return initialObjectBytes
}

func (t *fetchTable) getFetchDeadline() Instant {
	deadline := min(t.siblingLane.getDeadline(), t.remoteLane.getDeadline(), t.pendingLane.getDeadline())
	if len(t.timers) > 0 {
		deadline = min(deadline, Instant(t.timers[0].key))
	}
	return deadline
}

func (c *Core) startRequestedFetch(event FetchRequested) {
	f := &fetch{id: event.Fetch, request: event.Request}
	if f.request.MaxBytes <= 0 || f.request.MaxBytes > MaxObjectBytes {
		f.request.MaxBytes = MaxObjectBytes
	}
	f.request.Priority = min(f.request.Priority, PriorityBackground)
	c.requestedFetches[f.id] = f
	c.startFetch(f)
}

func (c *Core) startFetch(f *fetch) {
	c.lastSequence++
	f.sequence, f.dueAt = c.lastSequence, Never
	c.scheduleFetch(f)
}

// endFetch ignores nil and a fetch that has ended.
func (c *Core) endFetch(f *fetch) {
	if f == nil || f.hasEnded {
		return
	}
	f.hasEnded, f.checked = true, nil
	c.removeDownloads(f)
	delete(c.requestedFetches, f.id)
	delete(c.checkedFetches, f.checkTask)
}

// scheduleFetch follows every change of f. It queues the next attempt, sets the timer, or fails the fetch.
func (c *Core) scheduleFetch(f *fetch) {
	if f.hasEnded || f.checked != nil {
		return
	}
	if !f.hasActiveDownload() && !f.mayAttempt() {
		c.failFetch(f)
		return
	}
	dueAt := Never
	if attemptTime := f.getAttemptTime(); attemptTime > c.now {
		dueAt = attemptTime
	} else if !f.isQueued {
		c.selectLane(f).enqueueFetch(f)
	}
	for _, d := range f.downloads {
		// A peer's timeout can have shrunk since its request, and the slow round trip can fall before the deadline.
		if deadline := c.getDownloadDeadline(d); deadline != Never {
			dueAt = min(dueAt, max(min(deadline, d.getRepetitionTime()), c.now+1), c.now+maxTimeout)
		}
	}
	if dueAt < f.dueAt {
		f.dueAt = dueAt
		c.timers.pushFetch(int64(dueAt), f)
	}
}

func (c *Core) expireFetchTimers() {
	for len(c.timers) > 0 && (Instant(c.timers[0].key) <= c.now || c.timers[0].fetch.hasEnded) {
		entry := c.timers.popFetch()
		f := entry.fetch
		if f.hasEnded || f.dueAt != Instant(entry.key) {
			continue
		}
		f.dueAt = Never
		for _, d := range slices.Clone(f.downloads) {
			if c.getDownloadDeadline(d) <= c.now {
				c.expireRequest(d)
			} else if d.getRepetitionTime() <= c.now {
				c.repeatRequest(d)
			}
		}
		c.scheduleFetch(f)
	}
}

func (c *Core) selectLane(f *fetch) *lane {
	if f.request.Kind == KindBatch {
		return c.pendingLane
	}
	if selected, _ := c.selectSibling(f); selected != nil {
		return c.siblingLane
	}
	return c.remoteLane
}

// startAttempt asks one more peer, now that the turn of f in l has come.
func (c *Core) startAttempt(f *fetch, l *lane) {
	defer c.scheduleFetch(f)
	if f.hasEnded || f.getAttemptTime() > c.now || c.selectLane(f) != l {
		return
	}
	if f.batch != nil && c.mustWaitForRoom(f.batch) {
		f.retryAt = c.now + progressInterval
		return
	}
	if selected, requestType := c.selectSibling(f); selected != nil {
		f.lastSibling = selected
		c.startDownload(f, c.getSource(selected.id), l, requestType)
	} else if remote := c.selectSource(f); remote != nil {
		c.startDownload(f, remote, l, typeRequest)
	} else {
		// This counts as an attempt, so that a bounded fetch ends even if no peer may be asked.
		if !f.hasActiveDownload() {
			f.attemptCount++
		}
		f.delayCount = max(f.delayCount, immediateAttempts)
		c.delayRetry(f)
	}
}

func (c *Core) delayRetry(f *fetch) {
	if f.delayCount++; f.delayCount >= immediateAttempts {
		delay := min(minRetryDelay<<min(f.delayCount-immediateAttempts, 16), maxRetryDelay)
		f.retryAt = c.now + delay/2 + time.Duration(c.config.Random.Int64N(int64(delay)))
	}
}

// recordFailure makes the next attempt of f prefer another peer.
func (c *Core) recordFailure(f *fetch, peer protocol.ValidatorID) {
	f.failures = slices.DeleteFunc(f.failures, func(failed failure) bool { return failed.retryAt <= c.now })
	f.failures = append(f.failures, failure{peer, c.now + peerRetryDelay})
	c.delayRetry(f)
}

func (c *Core) failFetch(f *fetch) {
	c.endFetch(f)
	switch {
	case f.block != nil:
		c.failBlock(f.block)
	case f.batch != nil:
		c.failBatch(f.batch)
	default:
		c.emitAction(FailFetch{f.id})
	}
}

// checkDownload hands a complete download to the driver. An object comes whole from one peer, so an
// invalid one identifies its sender.
func (c *Core) checkDownload(complete *download) {
	f := complete.fetch
	for _, slower := range f.downloads {
		if slower.startedAt < complete.startedAt {
			slower.source.recordDuration(2 * (c.now - slower.startedAt))
		}
	}
	chunks := complete.chunks
	complete.duration = (c.now - complete.startedAt) / time.Duration(complete.countSegments())
	c.removeDownloads(f)
	f.checked, f.checkTask = complete, c.allocateTask()
	c.checkedFetches[f.checkTask] = f
	c.emitAction(CheckObject{Task: f.checkTask, Fetch: f.id, Kind: f.request.Kind, Key: f.request.Key, Chunks: chunks})
}

func (c *Core) finishCheck(event ObjectChecked) {
	f := c.checkedFetches[event.Task]
	if f == nil {
		c.finishLoad(event)
		return
	}
	delete(c.checkedFetches, event.Task)
	complete := f.checked
	f.checked = nil
	if !event.IsValid {
		complete.source.avoidUntil = c.now + invalidPenalty
		c.recordFailure(f, complete.source.id)
		c.scheduleFetch(f)
		return
	}
	c.recordSuccess(complete)
	mean := c.getMeanBytes(f.request.Kind)
	c.meanObjectBytes[f.request.Kind] = mean + (complete.objectBytes-mean)/8
	c.endFetch(f)
	if f.block != nil {
		c.receiveBlock(f.block, event.Block, complete.source.id)
	} else if f.batch != nil {
		c.storeBatch(f.batch, event.Batch, len(event.Batch.Encoded))
	}
}
