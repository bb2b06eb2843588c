package mempool

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// A rate is a byte count that decays with this time constant, so its value is bytes per second.
	rateTimeConstant = time.Second

	// Limits on the firms that sign transactions.
	totalByteRate, firmByteRate         = 10e6, 6e6
	totalPendingBytes, firmPendingBytes = 48e6, 32e6
	// Limits on the firms that broadcast or advertise batches.
	scheduledByteRate, unscheduledByteRate = 24e6, 16e6

	admittedCapacityShare = 0.9

	// Early submitters keep what they took before the shares shrank, so pending bytes can exceed
	// their limit. Above overloadFactor times the limit, without the largest firm's, only firms far below
	// their share may submit.
	overloadFactor = 1.1
	// maxHeldBytes bounds the batches that no proposal requires.
	maxHeldBytes = 128e6
	// minBatchCharge is the least that a batch counts against a byte limit, which bounds batch counts.
	minBatchCharge = 4096

	// Ingress validators see each other's admissions late and overshoot together, so the later checks
	// allow a multiple of a firm's share. They stop faulty validators, which skip the ingress check.
	forwardTolerance, unscheduledTolerance, scheduledTolerance = 2, 2, 6

	// stakeWeightShare is the part of the capacity that is weighted by stake. The rest is even.
	stakeWeightShare = 0.75
)

// fairShare divides a capacity among firms by weighted max-min fairness. While total usage is below
// the capacity, only firmLimit applies.
type fairShare struct {
	capacity, firmLimit float64
	usage               []float64 // indexed by firm
	total               float64
	level               float64 // the limit for each unit of weight
	// admissionLevel replaces level at ingress, and is lower after congestion.
	admissionLevel float64
}

func newFairShare(capacity, firmLimit float64) fairShare {
	return fairShare{capacity: capacity, firmLimit: firmLimit, level: math.Inf(1), admissionLevel: math.Inf(1)}
}

// clampFirm maps the IDs that no registry can have to one counter.
func clampFirm(firm protocol.FirmID) int { return min(int(firm), protocol.MaxFirms) }

func (s *fairShare) add(firm protocol.FirmID, byteCount int) {
	index := clampFirm(firm)
	for len(s.usage) <= index {
		s.usage = append(s.usage, 0)
	}
	s.usage[index] += float64(byteCount)
	s.total += float64(byteCount)
}

func (s *fairShare) getUsage(firm protocol.FirmID) float64 {
	if index := clampFirm(firm); index < len(s.usage) {
		return s.usage[index]
	}
	return 0
}

func (s *fairShare) scale(factor float64) {
	for index := range s.usage {
		s.usage[index] *= factor
	}
	s.total *= factor
}

// quotas measure every firm on the batches that all validators receive, so each validator enforces
// the same network-wide limits without coordination.
type quotas struct {
	weights    map[protocol.FirmID]float64
	evenWeight float64 // of a firm without stake

	rate, pending          fairShare // by the firm that signed
	scheduled, unscheduled fairShare // by the firm that broadcast or advertised
	localRate              float64   // of the transactions submitted here
	admittedPendingBytes   float64
	isOverloaded           bool
	throttles              map[protocol.FirmID]*throttle
	lastUpdateTime         time.Time
}

func newQuotas(now time.Time) quotas {
	return quotas{
		evenWeight:     1,
		throttles:      make(map[protocol.FirmID]*throttle),
		rate:           newFairShare(totalByteRate, firmByteRate),
		pending:        newFairShare(totalPendingBytes, firmPendingBytes),
		scheduled:      newFairShare(scheduledByteRate, scheduledByteRate),
		unscheduled:    newFairShare(unscheduledByteRate, unscheduledByteRate),
		lastUpdateTime: now,
	}
}

func (q *quotas) setWeights(snapshot *protocol.Snapshot) {
	stakes, totalStake := snapshot.SumFirmStakes(), 0.0
	for _, stake := range stakes {
		totalStake += float64(stake)
	}
	q.evenWeight = (1 - stakeWeightShare) / float64(max(len(stakes), 1))
	q.weights = make(map[protocol.FirmID]float64, len(stakes))
	for firm, stake := range stakes {
		q.weights[firm] = stakeWeightShare * float64(stake) / totalStake
	}
}

func (q *quotas) getWeight(firm protocol.FirmID) float64 { return q.evenWeight + q.weights[firm] }

func (q *quotas) computeLimit(s *fairShare, firm protocol.FirmID) float64 {
	return min(s.firmLimit, s.level*q.getWeight(firm))
}

func (q *quotas) isAbove(s *fairShare, firm protocol.FirmID, tolerance float64) bool {
	return s.getUsage(firm) > tolerance*q.computeLimit(s, firm)
}

// isSenderAbove reports whether firm's transactions exceed tolerance times either of its shares.
func (q *quotas) isSenderAbove(firm protocol.FirmID, tolerance float64) bool {
	return q.isAbove(&q.rate, firm, tolerance) || q.isAbove(&q.pending, firm, tolerance)
}

func (q *quotas) computeAdmissionLimit(s *fairShare, firm protocol.FirmID) float64 {
	return min(s.firmLimit, s.admissionLevel*q.getWeight(firm))
}

// computeLevel finds the level at which the usages, each cut to level times its weight, sum to capacity.
func (q *quotas) computeLevel(s *fairShare, capacity float64) float64 {
	if s.total <= capacity {
		return math.Inf(1)
	}
	type demand struct{ usage, weight float64 }
	demands, remainingWeight := make([]demand, len(s.usage)), 0.0
	for firm, usage := range s.usage {
		demands[firm] = demand{usage, q.getWeight(protocol.FirmID(firm))}
		remainingWeight += demands[firm].weight
	}
	slices.SortFunc(demands, func(a, b demand) int { return cmp.Compare(a.usage*b.weight, b.usage*a.weight) })
	remaining := capacity
	for _, d := range demands {
		if level := remaining / remainingWeight; d.usage > level*d.weight {
			return level
		}
		remaining, remainingWeight = remaining-d.usage, remainingWeight-d.weight
	}
	return math.Inf(1)
}

func (p *Pool) updateQuotas(now time.Time) {
	q := &p.quotas
	elapsed := now.Sub(q.lastUpdateTime)
	decay := math.Exp(-float64(elapsed) / float64(rateTimeConstant))
	q.lastUpdateTime = now
	q.localRate *= decay
	for _, share := range [...]*fairShare{&q.rate, &q.scheduled, &q.unscheduled} {
		share.scale(decay)
		share.level = q.computeLevel(share, share.capacity)
	}
	q.pending.level = q.computeLevel(&q.pending, q.pending.capacity)

	// Congestion lowers only what is admitted. If it made receivers refuse batches, which each judges
	// by its own measurements, the refused ones would have to be sent again.
	admittedRate := min(admittedCapacityShare*p.network.Capacity, p.computeAdmittedRate(now))
	q.admittedPendingBytes = min(totalPendingBytes, admittedRate*(2*p.config.RoundInterval+maxForwardTimeout).Seconds())
	// One firm's excess is no reason to refuse the others.
	q.isOverloaded = len(q.pending.usage) > 0 && q.pending.total-slices.Max(q.pending.usage) > overloadFactor*q.admittedPendingBytes
	if p.isSaturated() {
		admittedRate = min(admittedRate, max(q.rate.total/2, minAdmittedRate))
	}
	q.rate.admissionLevel = q.computeLevel(&q.rate, admittedRate)
	q.pending.admissionLevel = q.computeLevel(&q.pending, q.admittedPendingBytes)
	q.updateThrottles(now, elapsed, decay)
}
