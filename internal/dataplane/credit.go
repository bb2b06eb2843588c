package dataplane

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// A batcher divides its window among the ingress validators as credit: the bytes that each may have forwarded
// and not yet seen in a batch. A backlog therefore waits at the ingress validators, which can refuse more.
const (
	// creditWindows leaves half a window of transactions queued at the batchers, so that the window can grow.
	creditWindows = 1.5
	// Without a grant, each ingress validator has an equal part of defaultCreditBytes, or minDefaultCredit.
	defaultCreditBytes, minDefaultCredit = 2 << 20, 16 << 10
	// grantInterval also separates the demands of an ingress validator that has no credit left.
	grantInterval = 200 * time.Millisecond
	// A demand or a grant lasts demandLifetime.
	demandLifetime = 2 * time.Second
)

// forwarderState is what a batcher knows of an ingress validator.
type forwarderState struct {
	demand     int
	demandTime time.Duration
	isListed   bool // it is in batcher.forwarders
}

func (c *Core) computeDefaultCredit() int {
	return max(defaultCreditBytes/max(c.countValidators(), 1), minDefaultCredit)
}

// computeCreditBudget covers all lanes, because an ingress validator has one credit for them all.
// It shrinks by what is queued beyond the window, because early forwarders keep what they took.
func (c *Core) computeCreditBudget() float64 {
	size := c.computeWindow()
	excess := max(float64(c.batcher.queue.totalCost*c.countLanes())-size, 0)
	return max(creditWindows*size-2*excess, minWindowBytes)
}

func (c *Core) recordDemand(forwarder *peer, demand int) {
	if forwarder.asForwarder == nil {
		forwarder.asForwarder = new(forwarderState)
	}
	state, b := forwarder.asForwarder, &c.batcher
	state.demand = demand
	if demand < c.computeDefaultCredit()/2 {
		return
	}
	state.demandTime = c.now
	if !state.isListed {
		if len(b.forwarders) == 0 {
			// The first grant waits until the other ingress validators have stated their demands.
			b.nextGrantTime = c.now + c.getBaseDelay()/3
		}
		state.isListed, b.forwarders = true, append(b.forwarders, forwarder)
	}
}

// stateDemand tells the lanes' batchers what waits here, which no Forward does once the credit is used up.
func (c *Core) stateDemand() {
	in := &c.ingress
	if in.waiting.isEmpty() || c.self == nil || c.subscription.isLagging || c.now < in.nextDemandTime {
		return
	}
	in.nextDemandTime = c.now + grantInterval
	for _, p := range c.getLaneBatchers() {
		c.sendMessage(p, &Forward{Demand: c.computeDemand()})
	}
}

// grantCredit gives firms weighted max-min fair shares of the budget. Inside a firm the shares are max-min fair too,
// so that one validator's false demand does not take the others' credit.
func (c *Core) grantCredit() {
	b := &c.batcher
	if len(b.forwarders) == 0 || c.now < b.nextGrantTime {
		return
	}
	b.nextGrantTime = c.now + grantInterval
	b.forwarders = slices.DeleteFunc(b.forwarders, func(p *peer) bool {
		p.asForwarder.isListed = p.firm != nil && c.now-p.asForwarder.demandTime < demandLifetime/4
		return !p.asForwarder.isListed
	})
	var firms []*firm
	demands, forwarders := make(map[*firm]float64), make(map[*firm][]*peer)
	for _, p := range b.forwarders {
		if demands[p.firm] == 0 {
			firms = append(firms, p.firm)
		}
		demands[p.firm], forwarders[p.firm] = demands[p.firm]+p.getDemand(), append(forwarders[p.firm], p)
	}
	budget := c.computeCreditBudget()
	level := computeFairLevel(firms, func(f *firm) float64 { return demands[f] }, func(f *firm) float64 { return f.weight }, budget)
	for _, f := range firms {
		firmShare := min(level*f.weight, budget)
		firmLevel := computeFairLevel(forwarders[f], (*peer).getDemand, func(*peer) float64 { return 1 }, firmShare)
		for _, p := range forwarders[f] {
			share := firmLevel
			if math.IsInf(firmLevel, 1) {
				share = firmShare * p.getDemand() / demands[f]
			}
			c.sendMessage(p, &Credit{ByteCount: uint32(min(max(share, 1), math.MaxUint32))})
		}
	}
}

func (p *peer) getDemand() float64 { return float64(max(p.asForwarder.demand, 1)) }

// computeFairLevel returns the level at which the demands, each cut to level times its weight, add up to budget.
// It returns +Inf if they all fit. It sorts claimants.
func computeFairLevel[T any](claimants []T, getDemand, getWeight func(T) float64, budget float64) float64 {
	slices.SortStableFunc(claimants, func(a, b T) int { return cmp.Compare(getDemand(a)/getWeight(a), getDemand(b)/getWeight(b)) })
	weight := 0.0
	for _, claimant := range claimants {
		weight += getWeight(claimant)
	}
	for _, claimant := range claimants {
		if level := budget / weight; getDemand(claimant) > level*getWeight(claimant) {
			return level
		}
		budget, weight = budget-getDemand(claimant), weight-getWeight(claimant)
	}
	return math.Inf(1)
}

// handleCredit takes the smallest current grant of a lane, because the slowest lane would collect any excess.
func (c *Core) handleCredit(sender *peer, credit *Credit) {
	c.recordReply(sender)
	lanes := c.getLaneBatchers()
	if !slices.Contains(lanes, sender) {
		return
	}
	sender.asBatcher.grant, sender.asBatcher.grantTime = int(credit.ByteCount), c.now
	in := &c.ingress
	in.credit, in.creditTime = math.MaxInt, c.now
	for _, p := range lanes {
		if c.now-p.asBatcher.grantTime < 2*grantInterval {
			in.credit = min(in.credit, p.asBatcher.grant)
		}
	}
}

func (c *Core) getCredit() int {
	if c.now-c.ingress.creditTime < demandLifetime {
		return max(c.ingress.credit, c.computeLowestCredit())
	}
	return c.computeDefaultCredit()
}

// computeLowestCredit overrules a grant while the broadcasts show no load that could explain it. No timeout covers
// a waiting submission, so a faulty batcher could otherwise stop every forward.
func (c *Core) computeLowestCredit() int {
	if c.self == nil || c.ledger.load >= minUsualRate {
		return 1
	}
	return min(int(minWindowBytes*c.self.firm.weight), c.computeDefaultCredit())
}
