package client

import (
	"cmp"
	"time"
)

const (
	// checkInterval is the longest time between two searches for late requests, and between two probes of a validator in use.
	checkInterval = 250 * time.Millisecond
	// standbyInterval is the time between two probes of another validator while all requests make progress.
	standbyInterval = time.Second
	// The client probes twice as many of the firm's own validators as it uses, and spareProbeCount more.
	spareProbeCount = 2
	// maxAcknowledgmentDelay is the age at which an unacknowledged request is late.
	maxAcknowledgmentDelay = 2 * time.Second
	// blockSpread is the time within which working validators show a block and report its outcomes.
	blockSpread = time.Second
	// outcomeDelay is the time by which the first outcome of a block can follow the probe that shows it.
	outcomeDelay = 200 * time.Millisecond
	// minHaltDuration is the shortest time between two blocks that counts as a halt.
	minHaltDuration = 4 * time.Second

	// A block should have a transfer that is older than the lowest recent latency plus inclusionMargin.
	inclusionMargin                  = 750 * time.Millisecond
	minInclusionAge, maxInclusionAge = 1250 * time.Millisecond, 2500 * time.Millisecond
	latencyWindow                    = 30 * time.Second
)

// probeTiming decides how soon a frozen validator is noticed.
type probeTiming struct {
	checkInterval time.Duration
	// comparesDelays probes the standby validators at each check, and lets a fallback replace a slow validator.
	comparesDelays bool
	// A validator is silent once a probe has had no answer for minSilence plus two round trips.
	minSilence time.Duration
}

// At short rounds, the default detection would be half of a delayed transfer's latency. An overloaded network has
// longer rounds, so its slow answers cause no further hedges.
var (
	defaultProbeTiming    = probeTiming{checkInterval: checkInterval, minSilence: 400 * time.Millisecond}
	shortRoundProbeTiming = probeTiming{checkInterval: 100 * time.Millisecond, comparesDelays: true, minSilence: 250 * time.Millisecond}
)

// maxShortRound is the longest observed time between blocks that selects shortRoundProbeTiming.
const maxShortRound = 500 * time.Millisecond

// latencyFloor is the lowest latency of a transfer in the current and the previous latencyWindow.
type latencyFloor struct {
	current, previous time.Duration // 0 without a sample
	windowEnd         time.Time
}

func (f *latencyFloor) addSample(latency time.Duration, now time.Time) {
	if now.After(f.windowEnd) {
		f.previous, f.current, f.windowEnd = f.current, latency, now.Add(latencyWindow)
	}
	f.current = min(f.current, latency)
}

func (f *latencyFloor) get() time.Duration {
	return cmp.Or(min(f.current, cmp.Or(f.previous, f.current)), minInclusionAge)
}

// getInclusionAge returns the age above which a transfer is expected in a block.
func (f *latencyFloor) getInclusionAge() time.Duration {
	return min(max(f.get()+inclusionMargin, minInclusionAge), maxInclusionAge)
}

// blockClock has the times at which the probes of one validator showed new blocks.
type blockClock struct {
	height                       uint64
	blockTime, previousBlockTime time.Time
	lastInterval                 time.Duration
	// resumeTime is that of the first block after a halt. The time before it makes no request late.
	resumeTime time.Time
	// checkedBlockTime is that of the latest block whose first outcomes have had outcomeDelay to arrive.
	checkedBlockTime time.Time
}

func (b *blockClock) advanceCheck(now time.Time) {
	b.checkedBlockTime = b.previousBlockTime
	if now.Sub(b.blockTime) >= outcomeDelay {
		b.checkedBlockTime = b.blockTime
	}
}

func (b *blockClock) observeHeight(height uint64, now time.Time) {
	if height > b.height {
		interval := now.Sub(b.blockTime)
		if interval > minHaltDuration && interval/3 > b.lastInterval {
			b.resumeTime = now
		}
		b.previousBlockTime, b.blockTime, b.lastInterval = b.blockTime, now, min(interval, now.Sub(b.resumeTime))
	}
	b.height = height
}

// hasSkipped reports whether the latest block should have had an outcome for a request or for an earlier one, and had
// none. So neither a halt nor a backlog that drains makes a request late.
func (b *blockClock) hasSkipped(sendTime, progressTime time.Time, inclusionAge time.Duration) bool {
	// After a halt a validator must first be heard again, and then waits for a quorum to hold its batches.
	age := min(b.checkedBlockTime.Sub(sendTime), (b.checkedBlockTime.Sub(b.resumeTime)+checkInterval)/2)
	return age >= inclusionAge && b.checkedBlockTime.Sub(progressTime) > blockSpread
}

// maxLagTime is the time after one validator has shown a block from which another one lags without it.
const maxLagTime = blockSpread - checkInterval/2

// maxUnobservedBlocks bounds the blocks before an observation whose times getLag estimates.
const maxUnobservedBlocks = 8

// ledgerHead has the latest heights that the firm's own validators showed, or that a fallback proved.
type ledgerHead struct {
	height uint64
	// observations are in ascending order of height. Only the first can be older than maxLagTime at the last one's time.
	observations []heightObservation
}

// heightObservation has the time at which a validator first showed a height.
type heightObservation struct {
	height uint64
	time   time.Time
}

func (h *ledgerHead) observeHeight(height uint64, firstTime time.Time) {
	if height <= h.height {
		return
	}
	h.height, h.observations = height, append(h.observations, heightObservation{height, firstTime})
	for len(h.observations) > 1 && firstTime.Sub(h.observations[1].time) > maxLagTime {
		h.observations = h.observations[1:]
	}
}

// getRoundInterval returns the mean time between the latest blocks, or 0 if it is unknown.
func (h *ledgerHead) getRoundInterval() time.Duration {
	if len(h.observations) < 2 {
		return 0
	}
	first, last := h.observations[0], h.observations[len(h.observations)-1]
	return time.Duration(float64(last.time.Sub(first.time)) / float64(last.height-first.height))
}

func (h *ledgerHead) selectProbeTiming() probeTiming {
	if len(h.observations) < 2 || h.getRoundInterval() > maxShortRound {
		return defaultProbeTiming
	}
	return shortRoundProbeTiming
}

// getLag returns the time for which a validator that had height at probeTime had lacked a block that another one showed.
func (h *ledgerHead) getLag(height uint64, probeTime time.Time) time.Duration {
	for _, observation := range h.observations {
		if height < observation.height {
			firstTime := observation.time
			// At short rounds, the client verifies only some of the blocks that a fallback shows.
			if interval := h.getRoundInterval(); interval <= maxShortRound {
				firstTime = firstTime.Add(-time.Duration(min(observation.height-height-1, maxUnobservedBlocks)) * interval)
			}
			return max(probeTime.Sub(firstTime), 0)
		}
	}
	return 0
}

// checkValidators finds the late requests, assigns hedges and deferred items, and starts probes.
func (d *dispatcher) checkValidators(now time.Time) {
	d.compareDelays(now)
	needsStandby := false
	for _, v := range d.validators {
		v.assigned = nil
		if v.isSilent(now) {
			v.lastSilentTime = now
			d.markSlow(v, now)
		}
		v.blocks.advanceCheck(now)
		isWaitingLong := d.markLateAttempts(v, now)
		needsStandby = needsStandby || isWaitingLong || !v.probeTime.IsZero()
	}
	d.assignDeferredItems(now)
	d.assignHedges(now)
	ownCount := len(d.client.endpoints)
	for _, v := range d.validators {
		isStandby := v.isFallback || (v.index+ownCount-d.getPreferredIndex())%ownCount < 2*d.spread.getValidatorCount()+spareProbeCount
		isDue := needsStandby || d.timing.comparesDelays || !v.isHealthy(now) || now.Sub(v.lastProbeTime) >= standbyInterval
		if v.attempts.Len() > 0 || (isStandby && isDue) {
			d.startProbe(v, now)
		}
	}
}

// markLateAttempts reports whether a request has had no progress for the inclusion age.
func (d *dispatcher) markLateAttempts(v *validator, now time.Time) (isWaitingLong bool) {
	hasFailed, inclusionAge := v.hasFailed(now), d.latency.getInclusionAge()
	// A validator that was silent until recently may be about to report the block's outcomes.
	lacksOutcomes := v.blocks.checkedBlockTime.Sub(getLater(v.lastOutcomeTime, v.lastSilentTime)) > blockSpread
	// Until blockSpread after the block, which a probe showed up to checkInterval late, its outcomes may only be slow.
	isSpreadOver, hasSkippedBlock := now.Sub(v.blocks.checkedBlockTime) >= blockSpread-checkInterval, false
	var progressTime time.Time
	for element := v.attempts.Front(); element != nil; element = element.Next() {
		request := element.Value.(*attempt)
		progressTime = getLater(progressTime, request.progressTime)
		idleTime := now.Sub(getLater(request.sendTime, progressTime))
		isWaitingLong = isWaitingLong || idleTime >= inclusionAge
		isSkipped := v.blocks.hasSkipped(request.sendTime, progressTime, inclusionAge)
		isUnacknowledged := !request.isAcknowledged && idleTime >= maxAcknowledgmentDelay
		if isSkipped && !hasFailed && !hasSkippedBlock && lacksOutcomes {
			// Its later requests will be skipped too.
			if hasSkippedBlock = true; !v.isUndelivering(now) {
				v.skipTime = now
			}
			d.markUndelivering(v, now)
		} else if isUnacknowledged {
			d.markSlow(v, now)
		}
		isOverdue := v.currentDelay > hedgeDelay && now.Sub(request.sendTime) > d.latency.get()+hedgeDelay
		request.isLate = hasFailed || isOverdue || hasSkippedBlock && isSpreadOver || isSkipped || isUnacknowledged
	}
	return isWaitingLong
}

func getLater(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
