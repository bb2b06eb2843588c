package client

import (
	"slices"
	"time"
)

// A hedge sends a transaction to a second validator. Unless its validator has failed or the second one is known to be
// faster, each of its transfers costs 1 of a budget, and each certified transfer earns hedgeCredit.
const (
	initialHedgeBudget = 1024
	maxHedgeBudget     = 8192
	hedgeCredit        = 0.02
)

// needsHedge reports whether the item is in requests, and all of them are late.
func (i *item) needsHedge() bool {
	return len(i.attempts) > 0 && !slices.ContainsFunc(i.attempts, func(open *attempt) bool { return !open.isLate })
}

func (i *item) isOpenAt(v *validator) bool {
	return slices.ContainsFunc(i.attempts, func(open *attempt) bool { return open.validator == v })
}

// getHedgeCost returns what sending hedged to target takes from the budget.
func (d *dispatcher) getHedgeCost(hedged *item, target *validator, now time.Time) float64 {
	// In a backlog every validator delivers some blocks and misses others, and a copy in another queue only adds load.
	isTargetDelivering := target.isDelivering(now) && !d.hasBacklog(now)
	mayComplete := func(open *attempt) bool {
		return !open.validator.hasFailed(now) && (!isTargetDelivering || !open.validator.isUndelivering(now))
	}
	if target.isDeliveringQuickly(now) || !slices.ContainsFunc(hedged.attempts, mayComplete) {
		return 0
	}
	return float64(hedged.pendingCount)
}

func (d *dispatcher) assignHedges(now time.Time) {
	budget := d.hedgeBudget
	for _, v := range d.validators {
		for element := v.attempts.Front(); element != nil; element = element.Next() {
			request := element.Value.(*attempt)
			if !request.isLate {
				continue
			}
			for _, late := range request.items {
				if !late.needsHedge() || late.attempts[0] != request {
					continue
				}
				target := d.selectNextValidator(now, late, v)
				if target == nil || target.hasFailed(now) || target.currentDelay > hedgeDelay && !v.hasFailed(now) {
					continue
				}
				if cost := d.getHedgeCost(late, target, now); cost == 0 || budget > 0 {
					target.assigned = append(target.assigned, late)
					budget -= cost
				}
			}
		}
	}
}

// selectNextValidator selects the successor of source for an item, or returns nil.
func (d *dispatcher) selectNextValidator(now time.Time, moved *item, source *validator) *validator {
	candidates, bestRank := d.candidates[:0], 0
	for offset := range d.validators {
		v := d.validators[(source.index+1+offset)%len(d.validators)]
		// Validators often fail together, so one that has not answered since the silence of source began may be silent too.
		mayShareFailure := source.isSilent(now) && !v.lastAnswerTime.After(source.probeTime)
		if mayShareFailure || v.isSilent(now) || moved.isOpenAt(v) {
			continue
		}
		switch rank := d.rankSuccessor(now, moved, source, v); {
		case len(candidates) == 0 || rank < bestRank:
			candidates, bestRank = append(candidates[:0], v), rank
		case rank == bestRank:
			candidates = append(candidates, v)
		}
	}
	d.candidates = candidates
	if len(candidates) == 0 {
		return nil
	}
	// No probe shows which candidates share a failure to deliver. Each then gets a part, so the next block shows it for all.
	if !source.isUndelivering(now) {
		candidates = d.selectFastest(candidates, now)
	}
	d.spreadCount++
	return candidates[d.spreadCount%len(candidates)]
}

// rankSuccessor orders the validators to which an item can move from source. The lowest rank is the best.
func (d *dispatcher) rankSuccessor(now time.Time, moved *item, source, v *validator) int {
	class := d.classifyValidator(v, now)
	if v == source {
		class = max(class, classRecovered+classFallback)
	}
	switch {
	case moved.needsOwnValidator && !v.isFallback && !v.hasFailed(now):
		return class - 2*classCount
	case !source.isUndelivering(now) || !v.isHealthy(now):
		return class
	case v.isDelivering(now) && !v.isDelayed:
		return class - classCount
	default:
		return class ^ classFallback // the firm's other validators may share the network of source
	}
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
			for len(v.assigned) > 0 && d.offerAssignedItem(request, v.assigned[0], now) {
				v.assigned = v.assigned[1:]
			}
			if v.window == 0 && len(request.items) > 0 && d.selectValidator(now) == v {
				d.addQueuedItems(request) // another refusal would pause v before they are sent
			}
			request.start(now)
		}
	}
}

// offerAssignedItem adds the item to request if it still needs that. It returns false if request is full.
func (d *dispatcher) offerAssignedItem(request *attempt, assigned *item, now time.Time) bool {
	if assigned.isDone() || assigned.isOpenAt(request.validator) || (!assigned.needsHedge() && !assigned.isDeferred) {
		return true
	}
	cost := d.getHedgeCost(assigned, request.validator, now)
	if !request.tryAddItem(assigned) {
		return false
	}
	assigned.isDeferred = false
	d.hedgeBudget -= cost
	return true
}
