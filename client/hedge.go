package client

import (
	"slices"
	"time"
)

const (
	// checkInterval is the time between two probes of a validator, and between two searches for late requests.
	checkInterval = 250 * time.Millisecond
	// A request is late if it is not acknowledged within lateAge, or if a block that came at least lateAge
	// after it had nothing for it or for an earlier request. So neither a halt nor a backlog that drains makes it late.
	lateAge = 2 * time.Second
	// blockSpread is the time within which the outcomes of a block and the probe that shows it arrive.
	blockSpread = time.Second
	// maxStandbyProbes bounds the further validators of the firm that are probed while a request may need them.
	maxStandbyProbes = 4

	// A hedge sends a transaction to a second validator, and costs 1. Each certified transfer earns hedgeCredit.
	initialHedgeBudget = 1024
	maxHedgeBudget     = 65536
	hedgeCredit        = 0.2
)

// blockClock has the times at which probes showed new blocks.
type blockClock struct {
	// ownHeight is the greatest height at the firm's own validators, and latestHeight that of the block at lastBlockTime.
	ownHeight, latestHeight uint64
	lastBlockTime           time.Time
	lastInterval            time.Duration
	// resumeTime is that of the first block after a halt. The time before it makes no request late.
	resumeTime time.Time
	// checkedBlockTime is lastBlockTime as of the previous check, so that block's outcomes have had time to arrive.
	checkedBlockTime time.Time
}

func (d *dispatcher) observeHeight(v *validator, height uint64, now time.Time) {
	blocks := &d.blocks
	if height > max(v.height, blocks.ownHeight) && now.Sub(blocks.lastBlockTime) > checkInterval/2 {
		interval := now.Sub(blocks.lastBlockTime)
		if interval/3 > blocks.lastInterval {
			blocks.resumeTime = now
		}
		blocks.latestHeight, blocks.lastBlockTime, blocks.lastInterval = height, now, interval
	}
	if v.height = height; !v.isFallback {
		blocks.ownHeight = max(blocks.ownHeight, height)
		d.client.confirmer.refreshTrust(now)
	}
}

// hasSkipped reports whether the latest block should have had progress for a request, and had none.
func (b *blockClock) hasSkipped(sendTime, progressTime time.Time) bool {
	age := min(b.checkedBlockTime.Sub(sendTime), b.checkedBlockTime.Sub(b.resumeTime)+checkInterval)
	return age >= lateAge && b.checkedBlockTime.Sub(progressTime) > blockSpread
}

// checkValidators finds the late requests, assigns hedges and deferred items, and starts probes.
func (d *dispatcher) checkValidators(now time.Time) {
	needsStandby := false
	for _, v := range d.validators {
		v.assigned = nil
		if v.isSilent(now) {
			v.lastSilentTime = now
			d.markSlow(v, now)
		}
		isWaitingLong := d.markLateAttempts(v, now)
		needsStandby = needsStandby || isWaitingLong || !v.probeTime.IsZero()
	}
	d.blocks.checkedBlockTime = d.blocks.lastBlockTime
	d.assignDeferredItems(now)
	d.assignHedges(now)
	ownCount := len(d.client.endpoints)
	for _, v := range d.validators {
		isStandby := v.isFallback || (v.index+ownCount-d.getPreferredIndex())%ownCount < maxStandbyProbes
		if v.attempts.Len() > 0 || (isStandby && (needsStandby || !v.isHealthy(now))) {
			d.startProbe(v, now)
		}
	}
}

// markLateAttempts reports whether a request has had no progress for lateAge.
func (d *dispatcher) markLateAttempts(v *validator, now time.Time) (isWaitingLong bool) {
	hasFailed := v.isDown || v.isSilent(now)
	if v.height >= d.blocks.latestHeight {
		v.currentTime = now
	}
	// Another validator may show a block first.
	mayStillApply := v.height < d.blocks.latestHeight && now.Sub(v.currentTime) <= blockSpread
	// A validator that was silent until recently may be about to report the block's outcomes.
	lacksOutcomes := d.blocks.checkedBlockTime.Sub(getLater(v.lastOutcomeTime, v.lastSilentTime)) > blockSpread
	var progressTime time.Time
	for element := v.attempts.Front(); element != nil; element = element.Next() {
		request := element.Value.(*attempt)
		progressTime = getLater(progressTime, request.progressTime)
		isOld := now.Sub(getLater(request.sendTime, progressTime)) >= lateAge
		isWaitingLong = isWaitingLong || isOld
		isSkipped := !mayStillApply && d.blocks.hasSkipped(request.sendTime, progressTime)
		isOverdue := isSkipped || (isOld && !request.isAcknowledged)
		if isSkipped && !hasFailed && lacksOutcomes {
			// Its later requests will be overdue too.
			hasFailed = true
			d.markUndelivering(v, now)
		} else if isOld && !request.isAcknowledged {
			d.markSlow(v, now)
		}
		request.isLate = hasFailed || isOverdue
	}
	return isWaitingLong
}

func getLater(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// needsHedge reports whether the item is in requests, and all of them are late.
func (i *item) needsHedge() bool {
	return len(i.attempts) > 0 && !slices.ContainsFunc(i.attempts, func(open *attempt) bool { return !open.isLate })
}

func (i *item) excludesValidator(v *validator) bool {
	return (i.needsOwnValidator && v.isFallback) || slices.ContainsFunc(i.attempts, func(open *attempt) bool { return open.validator == v })
}

func (d *dispatcher) assignHedges(now time.Time) {
	remainingCount := int(d.hedgeBudget)
	for _, v := range d.validators {
		for element := v.attempts.Front(); element != nil && remainingCount > 0; element = element.Next() {
			request := element.Value.(*attempt)
			if !request.isLate {
				continue
			}
			for _, late := range request.items {
				if !late.needsHedge() || late.attempts[0] != request {
					continue
				}
				if target := d.selectNextValidator(now, late, v); target != nil && !target.isDown {
					target.assigned = append(target.assigned, late)
					remainingCount--
				}
			}
		}
	}
}

// selectNextValidator selects the successor of source for an item. It prefers another firm's validator if source
// delivers nothing: the firm's others may share its network, and a probe would not show that.
func (d *dispatcher) selectNextValidator(now time.Time, moved *item, source *validator) *validator {
	if source.isUndelivering(now) {
		isExcluded := func(v *validator) bool { return !v.isFallback || !v.isHealthy(now) || moved.excludesValidator(v) }
		if target := d.selectValidator(now, 0, isExcluded); target != nil {
			return target
		}
	}
	// Validators often fail together, and a hedge to one that is not yet known to be silent would waste the budget.
	mayShareFailure := func(v *validator) bool { return source.isSilent(now) && !v.lastAnswerTime.After(source.probeTime) }
	return d.selectValidator(now, source.index+1, func(v *validator) bool { return mayShareFailure(v) || moved.excludesValidator(v) })
}

// deferItem schedules the next attempt, at the successor of v.
func (d *dispatcher) deferItem(deferred *item, v *validator, now time.Time) {
	deferred.isDeferred, deferred.lastValidator = true, v
	deferred.retryTime = now.Add(checkInterval * time.Duration(min(deferred.deferCount, 8)))
	deferred.deferCount++
	d.deferred = append(d.deferred, deferred)
}

func (d *dispatcher) assignDeferredItems(now time.Time) {
	d.deferred = slices.DeleteFunc(d.deferred, func(deferred *item) bool { return !deferred.isDeferred || deferred.isDone() })
	for _, deferred := range d.deferred {
		if now.Before(deferred.retryTime) {
			continue
		}
		if target := d.selectNextValidator(now, deferred, deferred.lastValidator); target != nil {
			target.assigned = append(target.assigned, deferred)
		}
	}
}

func (d *dispatcher) sendAssignedItems(now time.Time) {
	for _, v := range d.validators {
		for len(v.assigned) > 0 && !v.isPaused(now) && v.getAllowedBytes() > 0 {
			request := newAttempt(d, v)
			for len(v.assigned) > 0 && d.offerAssignedItem(request, v.assigned[0]) {
				v.assigned = v.assigned[1:]
			}
			request.start(now)
		}
	}
}

// offerAssignedItem adds the item to request if it still needs that. It returns false if request is full.
func (d *dispatcher) offerAssignedItem(request *attempt, assigned *item) bool {
	isHedge := assigned.needsHedge() && d.hedgeBudget >= 1
	if assigned.isDone() || assigned.excludesValidator(request.validator) || (!isHedge && !assigned.isDeferred) {
		return true
	}
	if !request.tryAddItem(assigned) {
		return false
	}
	if assigned.isDeferred = false; isHedge {
		d.hedgeBudget--
	}
	return true
}
