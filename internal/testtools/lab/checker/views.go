package checker

import (
	"maps"
	"math"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// maxHeight keeps an absurd height in one response from exhausting the checker's memory.
const maxHeight = 1 << 24

// heightView summarizes the responses in which one validator showed one height.
type heightView struct {
	// firstEnd is the end of the first response that showed the height.
	firstEnd history.Millis
	// lastHeadStart is the start of the last request that got the height as the head.
	lastHeadStart history.Millis
}

// observeHeight records that a response showed exchange.Height, as the head or as a lower bound of it.
func (c *Checker) observeHeight(exchange *history.Exchange, isHead bool) {
	view := c.views[exchange.Validator][exchange.Height]
	if view == nil {
		view = &heightView{firstEnd: math.MaxInt32, lastHeadStart: math.MinInt32}
		c.views[exchange.Validator][exchange.Height] = view
	}
	view.firstEnd = min(view.firstEnd, exchange.End)
	if isHead {
		view.lastHeadStart = max(view.lastHeadStart, exchange.Start)
	}
}

func (c *Checker) isWellFormed(exchange *history.Exchange) bool {
	isWellFormed := int(exchange.Validator) < len(c.views) && exchange.Status < history.StatusCount && exchange.Height < maxHeight
	if !isWellFormed {
		c.reportViolation(PromiseRunCompleted, "history has the malformed record %+v", *exchange)
	}
	return isWellFormed
}

func (c *Checker) addRead(read *history.Read) {
	if !c.isWellFormed(&read.Exchange) {
		return
	}
	c.ReadCounts[read.Status]++
	switch {
	case read.Kind == history.ReadOther:
	case read.Status == history.StatusWrongContent:
		c.reportViolation(PromiseAppendOnly, "validator %d, at height %d or above, served a wrong block or none at %d ms", read.Validator, read.Height, read.End)
	case read.Status == history.StatusAbsent && read.Kind == history.ReadAccount:
		c.reportViolation(PromiseMoney, "validator %d does not know account %s at height %d", read.Validator, read.Account, read.Height)
	case read.Status == history.StatusAbsent:
		c.observeHeight(&read.Exchange, true)
	case read.Status != history.StatusOK:
	case read.Kind == history.ReadAccount:
		c.observeHeight(&read.Exchange, true)
		c.balances = append(c.balances, balanceRead{account: read.Account, balance: read.Balance, height: read.Height, validator: read.Validator})
	default:
		c.observeHeight(&read.Exchange, read.Kind == history.ReadStatus)
		if read.Kind == history.ReadStatus {
			c.Heads[read.Validator] = append(c.Heads[read.Validator], Head{Time: read.End, Height: read.Height})
		}
		var hash protocol.Hash
		copy(hash[:], read.Hash)
		c.observeHash(read.Height, hash, int(read.Validator))
	}
}

func (c *Checker) observeHash(height uint32, hash protocol.Hash, validator int) {
	if c.hashes[height] == nil {
		c.hashes[height] = make(map[protocol.Hash]int)
	}
	if _, isKnown := c.hashes[height][hash]; isKnown {
		return
	}
	for otherHash, otherValidator := range c.hashes[height] {
		c.reportViolation(PromiseOneBlockPerHeight, "at height %d, validator %d showed block %s and validator %d showed block %s", height, otherValidator, otherHash, validator, hash)
	}
	c.hashes[height][hash] = validator
}

// checkViews checks that no validator's head went back, and that each honest one caught up.
func (c *Checker) checkViews() {
	c.FirstSeen = []history.Millis{math.MinInt32}
	for validator, views := range c.views {
		var laterHeight uint32
		laterEnd := history.Millis(math.MaxInt32)
		for _, height := range slices.Backward(slices.Sorted(maps.Keys(views))) {
			view := views[height]
			if view.lastHeadStart >= laterEnd {
				c.reportViolation(PromiseAppendOnly, "validator %d showed height %d by %d ms, and height %d to a request sent at %d ms", validator, laterHeight, laterEnd, height, view.lastHeadStart)
			}
			if view.firstEnd < laterEnd {
				laterHeight, laterEnd = height, view.firstEnd
			}
			for len(c.FirstSeen) <= int(height) {
				c.FirstSeen = append(c.FirstSeen, math.MaxInt32)
			}
			c.FirstSeen[height] = min(c.FirstSeen[height], view.firstEnd)
		}
	}
	for height := len(c.FirstSeen) - 2; height > 0; height-- {
		c.FirstSeen[height] = min(c.FirstSeen[height], c.FirstSeen[height+1])
	}
	// The target is the first block after the load and the faults, so a halted ledger fails too.
	target, _ := slices.BinarySearch(c.FirstSeen, history.ToMillis(c.Plan.Schedule.End))
	for validator, views := range c.views {
		var shownHeight uint32
		for height, view := range views {
			if view.firstEnd <= c.deadline {
				shownHeight = max(shownHeight, height)
			}
		}
		if int(shownHeight) < target && !c.Plan.Schedule.IsFaulty[validator] {
			c.reportViolation(PromiseCaughtUp, "validator %d showed at most height %d, expected %d within %s after the load and the faults", validator, shownHeight, target, DrainLimit)
		}
	}
}
