package dataplane

import (
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// pull is a missing batch that a proposal or a certified block requires.
type pull struct {
	hash                               protocol.Hash
	holders                            []protocol.ValidatorID
	requiredCount                      int
	startTime                          time.Duration
	isFetching, isValidating, isClosed bool
	// fetchTime is never until the siblings have been asked.
	fetchTime        time.Duration
	hasSiblingHolder bool
}

// pulls obtains required batches whatever the limits. Each ends with a BatchResolved, or with its last release.
type pulls struct {
	*environment
	reception  *reception
	validation *validationQueue
	// ordered drops closed pulls lazily.
	ordered []*pull
	byHash  map[protocol.Hash]*pull
}

func (t *pulls) isWaiting() bool { return len(t.byHash) > 0 }

func (t *pulls) require(event BatchRequired) {
	p := t.byHash[event.Hash]
	if p == nil {
		p = &pull{hash: event.Hash, holders: event.Holders, startTime: t.now, fetchTime: never}
		t.ordered, t.byHash[p.hash] = append(t.ordered, p), p
	}
	p.requiredCount++
	t.advance(p)
}

func (t *pulls) release(hash protocol.Hash) {
	if p := t.byHash[hash]; p != nil {
		if p.requiredCount--; p.requiredCount == 0 {
			t.close(p)
		}
	}
}

// resolve ends the pull of result.Hash, if there is one.
func (t *pulls) resolve(result BatchResolved) {
	if p := t.byHash[result.Hash]; p != nil {
		if p.fetchTime != never && result.Err == nil {
			t.reception.sites.notifySiblings(&BatchNotice{Hash: p.hash, IsHeld: true})
		}
		t.emit(result)
		t.close(p)
	}
}

func (t *pulls) close(p *pull) {
	if p.isFetching {
		t.emit(CancelFetch{Hash: p.hash})
	}
	p.isClosed = true
	delete(t.byHash, p.hash)
}

// advance expedites the broadcast of a required batch, or fetches the batch.
func (t *pulls) advance(p *pull) {
	if wait := t.reception.expediteBroadcast(GetHashPrefix(p.hash)); p.isFetching || p.isValidating || t.now-p.startTime < wait {
		return
	}
	if p.fetchTime == never {
		p.fetchTime = t.now + t.reception.computeSiteDelay(GetHashPrefix(p.hash))
		t.reception.sites.notifySiblings(&BatchNotice{Hash: p.hash})
	}
	if t.now >= p.fetchTime {
		p.isFetching = true
		t.emit(FetchBatch{Hash: p.hash, Holders: p.holders})
	}
}

// handleBatchNotice lets a batch that a whole site needs cross its uplink about once.
func (t *pulls) handleBatchNotice(sender *peer, notice *BatchNotice) {
	p := t.byHash[notice.Hash]
	switch {
	case !t.reception.sites.isSibling(sender):
	case !notice.IsHeld && t.reception.store.hasValidated(GetHashPrefix(notice.Hash)):
		t.sendMessage(sender, &BatchNotice{Hash: notice.Hash, IsHeld: true})
	case notice.IsHeld && p != nil && !p.hasSiblingHolder:
		p.holders, p.hasSiblingHolder, p.fetchTime = slices.Concat([]protocol.ValidatorID{sender.id}, p.holders), true, t.now
		t.advance(p)
	}
}

func (t *pulls) maintainPulls() {
	t.ordered = slices.DeleteFunc(t.ordered, func(p *pull) bool { return p.isClosed })
	for _, p := range t.ordered {
		t.advance(p)
	}
}

// recordFetch leaves a failed fetch to the next maintenance.
func (t *pulls) recordFetch(event BatchFetched) {
	p := t.byHash[event.Hash]
	if p == nil || !p.isFetching {
		return
	}
	p.isFetching, p.isValidating = false, len(event.Encoded) > 0
	if p.isValidating {
		t.counters.FetchedBatches++
		t.validation.pushRequired(&ValidateBatch{Encoded: event.Encoded, HashPrefix: GetHashPrefix(p.hash), pull: p})
	}
}
