package site

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// A suspect list costs a packet for each validator, so these intervals grow with their number.
	minChangeInterval, changeIntervalPerValidator   = 250 * time.Millisecond, 2 * time.Millisecond
	minRenewalInterval, renewalIntervalPerValidator = 2 * time.Second, 5 * time.Millisecond
	listLifetimeRenewals, changeBurst               = 3, 3
)

func computeChangeInterval(validatorCount int) time.Duration {
	return max(minChangeInterval, time.Duration(validatorCount)*changeIntervalPerValidator)
}

func computeRenewalInterval(validatorCount int) time.Duration {
	return max(minRenewalInterval, time.Duration(validatorCount)*renewalIntervalPerValidator)
}

// Publisher decides when this validator broadcasts its suspect list. A site without suspects sends none.
type Publisher struct {
	published   []protocol.ValidatorID
	publishTime time.Duration
	changes     *rate.Limiter
	// suspicionStarts has the suspects of the latest SelectSuspects.
	suspicionStarts map[protocol.ValidatorID]time.Duration
}

// SelectSuspects returns the suspects to pass to ShouldPublish. One that is not among distributors is already omitted for a
// sibling's list, so it is deferred: every member would otherwise spend its rate limit on each short pause, and get direct
// copies until it may withdraw. The deferral ends after a change interval, because relays may lack that sibling's list.
func (p *Publisher) SelectSuspects(now time.Duration, suspects, distributors []protocol.ValidatorID, validatorCount int) (selected []protocol.ValidatorID) {
	starts := make(map[protocol.ValidatorID]time.Duration, len(suspects))
	for _, id := range suspects {
		start, wasSuspect := p.suspicionStarts[id]
		if !wasSuspect {
			start = now
		}
		starts[id] = start
		if slices.Contains(distributors, id) || slices.Contains(p.published, id) || now-start >= computeChangeInterval(validatorCount) {
			selected = append(selected, id)
		}
	}
	p.suspicionStarts = starts
	return selected
}

// ShouldPublish reports whether suspects is to be broadcast now, and then records that it was.
func (p *Publisher) ShouldPublish(now time.Duration, suspects []protocol.ValidatorID, validatorCount int) bool {
	limit := rate.Every(computeChangeInterval(validatorCount))
	instant := time.Unix(0, int64(now))
	if p.changes == nil {
		p.changes = rate.NewLimiter(limit, changeBurst)
	}
	p.changes.SetLimitAt(instant, limit)
	// A new suspect loses shards, and a former one only costs copies. So the latter leaves a token for the former.
	neededTokens := 2.0
	if slices.ContainsFunc(suspects, func(id protocol.ValidatorID) bool { return !slices.Contains(p.published, id) }) {
		neededTokens = 1
	}
	isChangeDue := !slices.Equal(suspects, p.published) && p.changes.TokensAt(instant) >= neededTokens
	isRenewalDue := len(p.published) > 0 && now-p.publishTime >= computeRenewalInterval(validatorCount)
	if !isChangeDue && !isRenewalDue {
		return false
	}
	if isChangeDue {
		p.changes.AllowN(instant, 1)
	}
	p.published, p.publishTime = suspects, now
	return true
}
